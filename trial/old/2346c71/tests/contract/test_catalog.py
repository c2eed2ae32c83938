"""SQLite, etcd, and the simulator's etcd."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import pytest
from etcd_cluster import TOKEN, etcd_cluster
from simulation.etcd import standalone

from shardline.catalog import ABSENT, REQUEST_BYTES_MAX, Catalog, Entry, EtcdCatalog, SqliteCatalog, TooLargeError
from shardline.errors import InvalidInputError, UnavailableError


@pytest.fixture(scope="module")
def etcd_url(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with etcd_cluster(tmp_path_factory.mktemp("etcd"), 1) as cluster:
        yield cluster.urls["etcd-0"]


@pytest.fixture(params=["sqlite", "etcd", "fake etcd"])
def catalog(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Catalog]:
    catalog: Catalog
    if request.param == "sqlite":
        catalog = SqliteCatalog(tmp_path / "not" / "there" / "catalog.db")
    elif request.param == "fake etcd":
        catalog = standalone()
    else:
        catalog = EtcdCatalog([request.getfixturevalue("etcd_url")], TOKEN)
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


@pytest.mark.parametrize("catalog", ["etcd", "fake etcd"], indirect=True)
@pytest.mark.parametrize("size", [REQUEST_BYTES_MAX + 1000, 2 * REQUEST_BYTES_MAX])
def test_etcd_refuses_a_write_that_is_too_large_for_certain(catalog: Catalog, size: int) -> None:
    with pytest.raises(TooLargeError):
        catalog.transact({}, {"key": bytes(size)})
    assert catalog.get("key") is None


def test_one_failed_expectation_stops_every_write(catalog: Catalog) -> None:
    old = commit(catalog, {}, {"a": b"1", "b": b"1"})
    new = commit(catalog, {"a": old, "b": old, "c": ABSENT}, {"b": b"2"})
    for wrong in ({"b": old}, {"b": ABSENT}, {"b": new + 1}, {"c": new}):
        assert catalog.transact({"a": old} | wrong, {"a": None, "c": b"3"}) is None
    assert catalog.scan("") == {"a": Entry(b"1", old), "b": Entry(b"2", new)}


def test_an_entry_expects_both_its_value_and_its_revision(catalog: Catalog) -> None:
    revision = commit(catalog, {}, {"a": b"1"})
    for wrong in ({"a": Entry(b"2", revision)}, {"a": Entry(b"1", revision + 1)}, {"b": Entry(b"", ABSENT)}):
        assert catalog.transact(wrong, {"a": None}) is None
    assert catalog.transact({"a": Entry(b"1", revision)}, {"a": None})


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


@pytest.mark.parametrize("catalog", ["etcd", "fake etcd"], indirect=True)
def test_etcd_refuses_an_oversized_transaction_for_good(catalog: Catalog) -> None:
    with pytest.raises(InvalidInputError, match="too many operations"):
        catalog.transact({}, {str(i): b"" for i in range(129)})
