"""One contract for both catalogs, then how each of them fails."""

import json
import resource
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest
from etcd_cluster import etcd_cluster, patiently

from shardline.catalog import ABSENT, Catalog, Entry, EtcdCatalog, SqliteCatalog
from shardline.errors import InvalidInputError, UnavailableError, VersionError


@pytest.fixture(scope="module")
def etcd_url(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with etcd_cluster(tmp_path_factory.mktemp("etcd"), 1) as cluster:
        yield cluster.urls["etcd-0"]


@pytest.fixture(params=["sqlite", "etcd"])
def catalog(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Catalog]:
    catalog: Catalog
    if request.param == "sqlite":
        catalog = SqliteCatalog(tmp_path / "not" / "there" / "catalog.db")
    else:
        catalog = EtcdCatalog([request.getfixturevalue("etcd_url")])
        catalog.transact({}, dict.fromkeys(catalog.scan("")))
    with closing(catalog):
        yield catalog


def commit(catalog: Catalog, expect: dict[str, int], write: dict[str, bytes | None]) -> int:
    revision = catalog.transact(expect, write)
    assert revision is not None
    return revision


@pytest.mark.parametrize("value", [b"", bytes(range(256)), bytes(1_000_000)], ids=len)
def test_a_value_comes_back_with_its_revision(catalog: Catalog, value: bytes) -> None:
    assert catalog.get("clé") is None
    revision = commit(catalog, {"clé": ABSENT}, {"clé": value})
    assert revision > ABSENT
    assert catalog.get("clé") == Entry(value, revision)


def test_one_failed_expectation_stops_every_write(catalog: Catalog) -> None:
    old = commit(catalog, {}, {"a": b"1", "b": b"1"})
    new = commit(catalog, {"a": old, "b": old, "c": ABSENT}, {"b": b"2"})
    for wrong in ({"b": old}, {"b": ABSENT}, {"b": new + 1}, {"c": new}):
        assert catalog.transact({"a": old} | wrong, {"a": None, "c": b"3"}) is None
    assert catalog.scan("") == {"a": Entry(b"1", old), "b": Entry(b"2", new)}


def test_a_revision_is_never_given_twice(catalog: Catalog) -> None:
    created = commit(catalog, {}, {"key": b"same"})
    rewritten = commit(catalog, {"key": created}, {"key": b"same"})
    deleted = commit(catalog, {"key": rewritten}, {"key": None})
    assert catalog.get("key") is None
    assert created < rewritten < deleted < commit(catalog, {"key": ABSENT}, {"key": b"same"})


def test_a_transaction_that_changes_nothing_only_checks(catalog: Catalog) -> None:
    revision = commit(catalog, {}, {"key": b""})
    assert catalog.transact({"key": revision}, {}) == revision
    assert catalog.transact({}, {"missing": None}) == revision
    assert catalog.transact({"key": ABSENT}, {}) is None


def test_a_scan_returns_exactly_the_prefix(catalog: Catalog) -> None:
    inside = ["run/", "run/a", "run/a/b", "run/\U0010ffff"]
    commit(catalog, {}, dict.fromkeys([*inside, "run", "run0", "RUN/a", "a/run/"], b""))
    assert list(catalog.scan("run/")) == inside
    assert catalog.scan("r%") == {}


def test_racing_threads_lose_no_update_and_see_no_half_transaction(catalog: Catalog) -> None:
    commit(catalog, {}, {"count": b"", "copy": b""})

    def append_twenty_times(letter: bytes) -> None:
        while True:
            with suppress(UnavailableError):
                seen = catalog.scan("co")
                assert seen["count"] == seen["copy"]
                value, revision = seen["count"]
                if value.count(letter) == 20:
                    return
                catalog.transact({"count": revision}, dict.fromkeys(seen, value + letter))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(append_twenty_times, [b"a", b"b", b"c", b"d"]))
    assert sorted(catalog.scan("")["count"].value) == sorted(b"abcd" * 20)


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


def test_etcd_refuses_an_oversized_transaction_for_good(etcd_url: str) -> None:
    with pytest.raises(InvalidInputError, match="too many operations"):
        EtcdCatalog([etcd_url]).transact({}, {str(i): b"" for i in range(129)})


@contextmanager
def member_that_hangs_up(version: str) -> Iterator[tuple[str, list[str]]]:
    """Yield the URL of a server that tells its version and drops every call, and the calls that it got."""
    calls: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"etcdserver": version}).encode())

        def do_POST(self) -> None:
            calls.append(self.path)

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}", calls
        server.shutdown()


def test_etcd_repeats_a_read_but_not_a_write_in_doubt(etcd_url: str) -> None:
    with member_that_hangs_up("3.5.6") as (url, calls):
        assert EtcdCatalog([url, etcd_url]).get("in doubt") is None
        catalog = EtcdCatalog([url, etcd_url])
        with pytest.raises(UnavailableError):
            catalog.transact({}, {"in doubt": b""})
        assert catalog.get("in doubt") is None
    assert calls == ["/v3/kv/range", "/v3/kv/txn"]


@pytest.mark.parametrize("version", ["3.3.27", "3.4.21", "3.5.0", "3.5.5"])
def test_an_etcd_that_can_lose_writes_gets_none(version: str) -> None:
    with member_that_hangs_up(version) as (url, calls), pytest.raises(VersionError, match=version):
        EtcdCatalog([url]).transact({}, {"key": b""})
    assert not calls
