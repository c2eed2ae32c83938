"""Both ports of our etcd members are closed to all but holders of the operator's token."""

import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any

import pytest
from etcd_cluster import TOKEN, EtcdCluster, etcd_cluster, patiently, wait_for
from history.roles import children
from proxy import Proxy, tap

from shardline.catalog import EtcdCatalog
from shardline.catalog.gateway import Gateway, encode
from shardline.errors import UnavailableError
from shardline.local.etcd.certificate import PeerTls
from shardline.local.etcd.gate import UNAUTHENTICATED_MAX
from shardline.local.etcd.member import HANDOVER_SECONDS, find_etcd, is_serving
from shardline.local.etcd.rules import StartDecision
from shardline.local.ports import HOST, Ports
from shardline.local.processes import Children
from shardline.rpc.auth.tokens import job_token

A, B, C = EVERYONE = ("etcd-0", "etcd-1", "etcd-2")
OTHER_TOKENS = ["", "mistyped", job_token(TOKEN)]
KEY = {"key": encode(b"shardline/key")}
CALLS: dict[str, Any] = {
    "kv/range": KEY,
    "kv/put": KEY,
    "kv/deleterange": KEY,
    "kv/txn": {"success": [{"request_delete_range": KEY}]},
    "kv/compaction": {"revision": 2},
    "watch": {"create_request": KEY},
    "lease/grant": {"TTL": 60},
    "maintenance/alarm": {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": 1},
    "maintenance/status/../../kv/deleterange": KEY,
    "cluster/member/add": {"peerURLs": ["http://127.0.0.1:1"]},
    "auth/user/add": {"name": "root", "password": "mine"},
    **{f"maintenance/{verb}": {} for verb in ("snapshot", "defragment", "hash", "transfer-leadership")},
    **{f"cluster/member/{verb}": {} for verb in ("list", "remove", "update", "promote")},
}


@pytest.fixture(scope="module")
def shared(tmp_path_factory: pytest.TempPathFactory) -> Iterator[EtcdCluster]:
    with etcd_cluster(tmp_path_factory.mktemp("etcd"), 1) as cluster:
        patiently(lambda: cluster.catalog().transact({}, {"key": b"secret"}))
        yield cluster
        assert value(cluster.catalog()) == b"secret"


def value(catalog: EtcdCatalog) -> bytes | None:
    entry = patiently(lambda: catalog.get("key"))
    return entry.value if entry else None


def exchange(port: int, request: bytes) -> bytes:
    """Return all that comes back."""
    reply = b""
    with socket.create_connection((HOST, port), 60) as sock, suppress(ConnectionError):
        sock.sendall(request)
        while chunk := sock.recv(1 << 16):
            reply += chunk
    return reply


def assert_peer_port_is_closed(cluster: EtcdCluster, name: str) -> None:
    port = cluster.ports[f"{name}-peer"]

    def answers(connection: HTTPConnection) -> bool:
        with closing(connection), suppress(OSError, HTTPException):
            connection.request("GET", "/members")
            return connection.getresponse().status == 200
        return False

    def answers_to(token: str) -> bool:
        context = PeerTls(token, [f"https://{HOST}:{port}"]).client if token else ssl.create_default_context()
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE  # so that only the member can refuse
        return answers(HTTPSConnection(HOST, port, timeout=60, context=context))

    wait_for(lambda: answers_to(TOKEN))
    assert not any(map(answers_to, OTHER_TOKENS))
    assert not answers(HTTPConnection(HOST, port, timeout=60))


@pytest.mark.parametrize("token", OTHER_TOKENS, ids=["none", "wrong", "job"])
def test_no_call_is_open_to_another_token(shared: EtcdCluster, token: str) -> None:
    for method, request in CALLS.items():
        with Gateway(shared.urls[A], token, 60) as gateway, pytest.raises(UnavailableError, match="operator's token"):
            gateway.call(method, request)


@pytest.mark.parametrize("probe", ["GET /health", "GET /version", "GET /metrics", "POST /v3/maintenance/status"])
def test_probes_need_no_token_and_open_nothing(shared: EtcdCluster, probe: str) -> None:
    with closing(HTTPConnection(HOST, shared.ports[A], timeout=60)) as connection:
        verb, path = probe.split()
        connection.request(verb, path, b"{}" if verb == "POST" else None)
        response = connection.getresponse()
        assert response.status == 200
        assert any(map(response.read().__contains__, [b'"health"', b'"etcdserver"', b"etcd_server_", b'"leader"']))
        connection.request("POST", "/v3/kv/range", json.dumps(KEY))
        assert connection.getresponse().status == 401


def test_grpc_junk_and_idle_strangers_get_nowhere(shared: EtcdCluster) -> None:
    port, lengthy = shared.ports[A], b"POST /v3/maintenance/status HTTP/1.1\r\nContent-Length: %s\r\n\r\n"
    assert exchange(port, b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").startswith(b"HTTP/1.1 401")
    for junk in (
        bytes(1 << 20),
        lengthy % b"-1",
        b'GET /version HTTP/1.0\r\nContent-Type: multipart/slow; a="' + b";" * 60_000 + b"\r\n\r\n",
        lengthy % b"\xff",
        b"GET / HTTP/1.1\r\n" + b"a: b\r\n" * 999 + b"\r\n",
    ):
        assert exchange(port, junk) == b""
    with ExitStack() as stack:
        idle = [stack.enter_context(socket.create_connection((HOST, port), 20)) for _ in range(UNAUTHENTICATED_MAX + 1)]
        assert idle[0].recv(1) == b""
        assert value(shared.catalog()) == b"secret"
    assert "Traceback" not in shared.log(A)


def test_a_flood_from_one_host_pushes_out_nobody_else(shared: EtcdCluster) -> None:
    address = (HOST, shared.ports[A])
    with ExitStack() as stack:
        early = stack.enter_context(socket.create_connection(address, 20))
        flood = [
            stack.enter_context(socket.create_connection(address, 20, ("127.0.0.2", 0)))
            for _ in range(UNAUTHENTICATED_MAX)
        ]
        assert flood[0].recv(1) == b""
        early.sendall(b"GET /version HTTP/1.1\r\n\r\n")
        assert early.recv(12) == b"HTTP/1.1 200"


def test_what_is_overheard_opens_nothing(shared: EtcdCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    seen = tap(monkeypatch)
    with closing(Proxy(shared.ports[A])) as proxy:
        assert value(EtcdCatalog([f"http://{proxy.address}"], TOKEN)) == b"secret"
    heard = b"".join(seen)
    assert exchange(shared.ports[A], heard[heard.rindex(b"POST") :]).startswith(b"HTTP/1.1 401")
    assert TOKEN not in heard.decode() + shared.log(A) + Path(f"/proc/{shared.members[A].pid}/cmdline").read_text()
    assert Path(f"/proc/{shared.members[A].pid}/cwd").stat().st_mode & 0o777 == 0o700


def test_the_peer_port_is_closed_while_a_member_runs_and_while_it_waits(tmp_path: Path) -> None:
    with etcd_cluster(tmp_path, 3) as cluster:
        assert_peer_port_is_closed(cluster, A)
        cluster.kill(*EVERYONE)
        cluster.start(A)
        assert_peer_port_is_closed(cluster, A)


def test_the_token_is_changed_by_starting_all_with_the_new_one(tmp_path: Path) -> None:
    with etcd_cluster(tmp_path, 3) as cluster, ExitStack() as stack:
        patiently(lambda: cluster.catalog().transact({}, {"key": b"kept"}))
        renewed = Children(tmp_path / "renewed", {"SHARDLINE_TOKEN": "new"})
        stack.callback(renewed.stop)
        cluster.kill(A)
        renewed.start(cluster.members[A])
        wait_for(lambda: StartDecision.AWAIT_SILENT.value in (tmp_path / "renewed" / f"{A}.log").read_text())

        cluster.kill(B, C)
        for name in (B, C):
            renewed.start(cluster.members[name])
        wait_for(lambda: all(is_serving(url, "new") for url in cluster.urls.values()))
        assert value(EtcdCatalog([cluster.urls[A]], "new")) == b"kept"
        assert not any(is_serving(url, TOKEN) for url in cluster.urls.values())


def folder_of(cluster: EtcdCluster) -> Path:
    return Path(f"/proc/{cluster.members[A].pid}/cwd").readlink()


def test_a_member_and_its_gate_end_together_and_leave_nothing(tmp_path: Path) -> None:
    with etcd_cluster(tmp_path, 1) as cluster:
        member = cluster.members[A]
        folder, (gate,) = folder_of(cluster), children(member.pid)
        os.kill(gate, signal.SIGSTOP)
        cluster.kill(A)
        wait_for(lambda: not folder.exists())

        member.argv.insert(0, "setsid")
        cluster.start(A)
        cluster.await_serving(A)
        folder = folder_of(cluster)
        os.killpg(member.pid, signal.SIGKILL)
        wait_for(lambda: A in cluster.children.reap() and not folder.exists())

        cluster.start(A)
        cluster.await_serving(A)
        folder, (gate,) = folder_of(cluster), children(member.pid)
        os.kill(gate, signal.SIGKILL)
        wait_for(lambda: A in cluster.children.reap())
        cluster.start(A)
        wait_for(lambda: not folder.exists())


@pytest.mark.parametrize("port", [A, f"{A}-peer"])
def test_a_member_waits_for_its_last_life_to_let_go_of_a_port(tmp_path: Path, port: str) -> None:
    with etcd_cluster(tmp_path, 1) as cluster:
        cluster.kill(A)
        wait_for(lambda: not listens(cluster.ports[A]))
        with socket.create_server((HOST, cluster.ports[port])):
            cluster.start(A)
            time.sleep(HANDOVER_SECONDS / 2)
        cluster.await_serving(A)


def listens(port: int) -> bool:
    with socket.socket() as sock:
        return sock.connect_ex((HOST, port)) == 0


def test_a_member_outlives_its_temporary_folder(tmp_path: Path) -> None:
    with etcd_cluster(tmp_path, 1) as cluster:
        patiently(lambda: cluster.catalog().transact({}, {"key": b"kept"}))
        shutil.rmtree(folder_of(cluster))
        assert value(cluster.catalog()) == b"kept"


def test_a_proxy_in_the_environment_is_not_asked_for_the_socket(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for name, setting in {"HTTPS_PROXY": f"http://{HOST}:1", "NO_PROXY": "example.org"}.items():
        monkeypatch.setenv(name, setting)
    with etcd_cluster(tmp_path, 1) as cluster:
        assert value(cluster.catalog()) is None


def test_members_founded_without_tls_say_what_to_do(tmp_path: Path) -> None:
    with etcd_cluster(tmp_path, 3) as cluster:
        cluster.kill(*EVERYONE)
        wait_for(lambda: not any(listens(cluster.ports[name]) for name in EVERYONE))
        peer_urls = {name: f"http://{HOST}:{cluster.ports[f'{name}-peer']}" for name in EVERYONE}
        for name, member in cluster.members.items():
            shutil.rmtree(member.dir)
            argv = [str(find_etcd()), f"--name={name}", f"--data-dir={member.dir}"]
            argv += [f"--{kind}-client-urls={cluster.urls[name]}" for kind in ("listen", "advertise")]
            argv += [f"--{kind}-peer-urls={peer_urls[name]}" for kind in ("listen", "initial-advertise")]
            argv += ["--initial-cluster=" + ",".join(map("=".join, peer_urls.items()))]
            cluster.children.start(replace(member, argv=argv))
        cluster.await_serving(*EVERYONE)
        cluster.kill(*EVERYONE)
        cluster.start(*EVERYONE)
        wait_for(lambda: any("shardline recover" in cluster.log(name) for name in cluster.children.reap()))


def test_an_etcd_with_no_gate_serves_as_a_catalog(tmp_path: Path) -> None:
    with closing(Ports()) as ports:
        url, peer_url = (f"http://{HOST}:{ports.claim_any()}" for _ in range(2))
        options = [f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--listen-peer-urls={peer_url}"]
        with subprocess.Popen([find_etcd(), *options], cwd=tmp_path) as etcd:
            try:
                catalog = EtcdCatalog([url], TOKEN, needs_gate=False)
                patiently(lambda: catalog.transact({}, {"key": b"open"}))
                assert value(catalog) == b"open"
            finally:
                etcd.kill()
