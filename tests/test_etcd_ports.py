"""All ports of our etcd members are closed to all but holders of the operator's token, but for the one with metrics."""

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
from shardline.catalog.certificate import TokenCertificate, client_port_certificate
from shardline.catalog.gateway import Gateway, encode
from shardline.errors import UnavailableError
from shardline.local.etcd_member import HANDOVER_SECONDS, find_etcd, is_serving
from shardline.local.etcd_rules import Verdict
from shardline.local.ports import HOST, Ports
from shardline.local.processes import Children
from shardline.wire.tokens import job_token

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


def trusting(token: str, host: str = "localhost") -> ssl.SSLContext:
    """A client that shows the token's certificate, and takes any in return, so that only the member can refuse."""
    context = TokenCertificate(token, [host]).client if token else ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


def assert_peer_port_is_closed(cluster: EtcdCluster, name: str, kind: str = "peer") -> None:
    port = cluster.ports[f"{name}-{kind}"]

    def answers(connection: HTTPConnection) -> bool:
        with closing(connection), suppress(OSError, HTTPException):
            connection.request("GET", "/members")
            return connection.getresponse().status == 200
        return False

    def answers_to(token: str) -> bool:
        context = trusting(token, HOST if kind == "peer" else "localhost")
        return answers(HTTPSConnection(HOST, port, timeout=60, context=context))

    wait_for(lambda: answers_to(TOKEN))
    assert not any(map(answers_to, OTHER_TOKENS))
    assert not answers(HTTPConnection(HOST, port, timeout=60))


@pytest.mark.parametrize("token", OTHER_TOKENS, ids=["none", "wrong", "job"])
def test_no_call_is_open_to_another_token(shared: EtcdCluster, token: str) -> None:
    def status_of(method: str, request: object, connection: HTTPConnection) -> int | None:
        with closing(connection), suppress(OSError, HTTPException):
            connection.request("POST", f"/v3/{method}", json.dumps(request))
            return connection.getresponse().status
        return None

    port = shared.ports[A]
    assert status_of("kv/range", KEY, HTTPSConnection(HOST, port, timeout=60, context=trusting(TOKEN))) == 200
    for method, request in CALLS.items():
        assert status_of(method, request, HTTPSConnection(HOST, port, timeout=60, context=trusting(token))) is None
        assert status_of(method, request, HTTPConnection(HOST, port, timeout=60)) is None
    with Gateway(shared.urls[A], token, 60) as gateway, pytest.raises(UnavailableError, match="operator's token"):
        gateway.call("kv/range", KEY)


@pytest.mark.parametrize(("probe", "word"), [("/health", b'"health"'), ("/metrics", b"etcd_server_")])
def test_probes_need_no_token_and_open_nothing(shared: EtcdCluster, probe: str, word: bytes) -> None:
    port = shared.members[A].metrics_port
    assert port
    with closing(HTTPConnection(HOST, port, timeout=60)) as connection:
        connection.request("GET", probe)
        response = connection.getresponse()
        assert response.status == 200 and word in response.read()
        for method, request in CALLS.items():
            connection.request("POST", f"/v3/{method}", json.dumps(request))
            response = connection.getresponse()
            assert response.status in (301, 404) and b"header" not in response.read()


def test_grpc_junk_and_idle_strangers_get_nowhere(shared: EtcdCluster) -> None:
    port, lengthy = shared.ports[A], b"POST /v3/maintenance/status HTTP/1.1\r\nContent-Length: %s\r\n\r\n"
    for junk in (
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
        bytes(1 << 20),
        lengthy % b"-1",
        b'GET /version HTTP/1.0\r\nContent-Type: multipart/slow; a="' + b";" * 60_000 + b"\r\n\r\n",
        lengthy % b"\xff",
        b"GET / HTTP/1.1\r\n" + b"a: b\r\n" * 999 + b"\r\n",
    ):
        assert exchange(port, junk) == b""
    assert "Traceback" not in shared.log(A)


def test_a_flood_from_one_host_pushes_out_nobody_else(shared: EtcdCluster) -> None:
    address = (HOST, shared.ports[A])
    with ExitStack() as stack:
        early = stack.enter_context(socket.create_connection(address, 20))
        for _ in range(257):
            stack.enter_context(socket.create_connection(address, 20, ("127.0.0.2", 0)))
        assert value(shared.catalog()) == b"secret"
        early = stack.enter_context(client_port_certificate(TOKEN).client.wrap_socket(early))
        early.sendall(b"GET /version HTTP/1.1\r\nHost: localhost\r\n\r\n")
        assert early.recv(12) == b"HTTP/1.1 200"


def test_what_is_overheard_opens_nothing(shared: EtcdCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    seen = tap(monkeypatch)
    with closing(Proxy(shared.ports[A])) as proxy:
        assert value(EtcdCatalog([f"https://{proxy.address}"], TOKEN)) == b"secret"
    heard = b"".join(seen)
    assert heard and not any(word in heard for word in (b"POST", encode(b"secret").encode(), TOKEN.encode()))
    assert TOKEN not in shared.log(A) + Path(f"/proc/{shared.members[A].pid}/cmdline").read_text()


def test_the_beacon_port_is_closed(shared: EtcdCluster) -> None:
    assert_peer_port_is_closed(shared, A, "beacon")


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
        wait_for(lambda: Verdict.AWAIT_SILENT.value in (tmp_path / "renewed" / f"{A}.log").read_text())

        cluster.kill(B, C)
        for name in (B, C):
            renewed.start(cluster.members[name])
        wait_for(lambda: all(is_serving(url, "new") for url in cluster.urls.values()))
        assert value(EtcdCatalog([cluster.urls[A]], "new")) == b"kept"
        assert not any(is_serving(url, TOKEN) for url in cluster.urls.values())


def test_a_member_and_its_sidecar_end_together(tmp_path: Path) -> None:
    with etcd_cluster(tmp_path, 1) as cluster:
        member, beacon = cluster.members[A], cluster.ports[f"{A}-beacon"]
        (sidecar,) = children(member.pid)
        os.kill(sidecar, signal.SIGSTOP)
        cluster.kill(A)
        wait_for(lambda: not listens(beacon))

        member.argv.insert(0, "setsid")
        cluster.start(A)
        cluster.await_serving(A)
        assert listens(beacon)
        os.killpg(member.pid, signal.SIGKILL)
        wait_for(lambda: A in cluster.children.reap() and not listens(beacon))

        cluster.start(A)
        cluster.await_serving(A)
        (sidecar,) = children(member.pid)
        os.kill(sidecar, signal.SIGKILL)
        wait_for(lambda: A in cluster.children.reap())


@pytest.mark.parametrize("port", [A, f"{A}-peer", f"{A}-beacon"])
def test_a_member_waits_for_its_last_life_to_let_go_of_a_port(tmp_path: Path, port: str) -> None:
    with etcd_cluster(tmp_path, 1) as cluster:
        cluster.kill(A)
        wait_for(lambda: not listens(cluster.ports[port]))
        with socket.create_server((HOST, cluster.ports[port])):
            cluster.start(A)
            time.sleep(HANDOVER_SECONDS / 2)
        cluster.await_serving(A)


def listens(port: int) -> bool:
    with socket.socket() as sock:
        return sock.connect_ex((HOST, port)) == 0


def test_a_proxy_in_the_environment_is_not_asked_for_the_client_port(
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
            argv += client_port_certificate(TOKEN).etcd_options()
            cluster.children.start(replace(member, argv=argv))
        cluster.await_serving(*EVERYONE)
        cluster.kill(*EVERYONE)
        cluster.start(*EVERYONE)
        wait_for(lambda: any("shardline recover" in cluster.log(name) for name in cluster.children.reap()))


def test_an_operator_s_plain_etcd_serves_as_a_catalog(tmp_path: Path) -> None:
    with closing(Ports()) as ports:
        url, peer_url = (f"http://{HOST}:{ports.claim_any()}" for _ in range(2))
        options = [f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--listen-peer-urls={peer_url}"]
        with subprocess.Popen([find_etcd(), *options], cwd=tmp_path) as etcd:
            try:
                catalog = EtcdCatalog([url], TOKEN)
                patiently(lambda: catalog.transact({}, {"key": b"open"}))
                assert value(catalog) == b"open"
            finally:
                etcd.kill()
