"""How each catalog fails. What they have in common is in tests/contract."""

import json
import resource
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest
from contract.test_catalog import commit
from etcd_cluster import TOKEN, etcd_cluster, patiently, wait_for

from shardline.catalog import Entry, EtcdCatalog, SqliteCatalog
from shardline.errors import UnavailableError, VersionError
from shardline.local.etcd.member import find_etcd, is_serving
from shardline.local.ports import Ports


@pytest.fixture(scope="module")
def etcd_url(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    """An etcd without a gate."""
    with closing(Ports()) as ports:
        url, peer_url = (f"http://127.0.0.1:{ports.claim_any()}" for _ in range(2))
        argv = [str(find_etcd()), f"--listen-client-urls={url}", f"--advertise-client-urls={url}"]
        with subprocess.Popen([*argv, f"--listen-peer-urls={peer_url}"], cwd=tmp_path_factory.mktemp("etcd")) as etcd:
            try:
                wait_for(lambda: is_serving(url, TOKEN))
                yield url
            finally:
                etcd.kill()


def test_sqlite_keeps_what_a_killed_process_wrote(tmp_path: Path) -> None:
    program = """
import os, pathlib, sys
from shardline.catalog import SqliteCatalog
catalog = SqliteCatalog(pathlib.Path(sys.argv[1]))
catalog.transact({}, {"kept": b"1", "gone": b"1"})
print(catalog.transact({}, {"gone": None}), flush=True)
os.kill(os.getpid(), 9)
"""
    last = int(subprocess.run([sys.executable, "-c", program, tmp_path / "db"], capture_output=True).stdout)
    with closing(SqliteCatalog(tmp_path / "db")) as catalog:
        assert list(catalog.scan("")) == ["kept"]
        assert commit(catalog, {}, {"next": b""}) > last


def test_sqlite_refuses_a_write_that_does_not_fit_and_carries_on(tmp_path: Path) -> None:
    with closing(SqliteCatalog(tmp_path / "db")) as catalog:
        revision = commit(catalog, {}, {"key": b"old"})
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.setrlimit(resource.RLIMIT_FSIZE, (500_000, limits[1]))
        try:
            with pytest.raises(UnavailableError):
                catalog.transact({}, {"key": bytes(1_000_000)})
            assert catalog.get("key") == Entry(b"old", revision)
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        commit(catalog, {"key": revision}, {"key": bytes(1_000_000)})


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=lambda fault: fault.name)
def test_etcd_is_used_through_another_member_when_the_leader_fails(tmp_path: Path, fault: int) -> None:
    with etcd_cluster(tmp_path, 3) as cluster:
        leader = cluster.status("etcd-0")["leader"]
        names = sorted(cluster.members, key=lambda name: cluster.status(name)["header"]["member_id"] != leader)
        catalog = cluster.catalog(*names)
        before = patiently(lambda: commit(catalog, {}, {"key": b"1"}))
        cluster.children.signal(names[0], fault)
        assert patiently(lambda: catalog.get("key")) == Entry(b"1", before)
        assert patiently(lambda: commit(catalog, {}, {"key": b"2"})) > before

        cluster.kill(names[1])
        with pytest.raises(UnavailableError):
            catalog.get("key")


@contextmanager
def member_that_hangs_up(version: str, answers_reads: bool = False) -> Iterator[tuple[str, list[str]]]:
    """Yield the URL of a server that tells its version and drops calls, and the calls that it dropped."""
    calls: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"etcdserver": version}).encode())

        def do_POST(self) -> None:
            if answers_reads and self.path == "/v3/kv/range":
                self.rfile.read(int(self.headers["Content-Length"]))
                self.do_GET()
            else:
                calls.append(self.path)

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}", calls
        server.shutdown()


def test_etcd_repeats_a_read_but_not_a_write_in_doubt(etcd_url: str) -> None:
    with member_that_hangs_up("3.5.6") as (url, calls):
        assert EtcdCatalog([url, etcd_url], TOKEN, needs_gate=False).get("in doubt") is None
    assert calls == ["/v3/kv/range"]
    with member_that_hangs_up("3.5.6", answers_reads=True) as (url, calls):
        catalog = EtcdCatalog([url, etcd_url], TOKEN, needs_gate=False)
        with pytest.raises(UnavailableError):
            catalog.transact({}, {"in doubt": b""})
        assert catalog.get("in doubt") is None
    assert calls == ["/v3/kv/txn"]


def test_no_write_is_sent_to_a_member_that_cannot_read(etcd_url: str) -> None:
    with member_that_hangs_up("3.5.6") as (url, calls):
        assert EtcdCatalog([url, etcd_url], TOKEN, needs_gate=False).transact({}, {"elsewhere": b""})
    assert calls == ["/v3/kv/range"]


@pytest.mark.parametrize("version", ["3.3.27", "3.4.21", "3.5.0", "3.5.5"])
def test_an_etcd_that_can_lose_writes_gets_none(version: str) -> None:
    with member_that_hangs_up(version) as (url, calls), pytest.raises(VersionError, match=version):
        EtcdCatalog([url], TOKEN, needs_gate=False).transact({}, {"key": b""})
    assert not calls
