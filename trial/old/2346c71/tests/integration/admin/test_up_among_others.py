"""`shardline up` and its servers, on a machine with other users, other programs and its own past."""

import json
import os
import socket
import subprocess
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

import pytest
from commands import shardline
from harness import Cluster

from shardline import Admin, InvalidInputError, UnavailableError
from shardline.catalog import SqliteCatalog
from shardline.cli.options import parse_size
from shardline.local import LocalStore, processes

NOBODY = 65534


def test_an_up_that_refuses_leaves_the_cluster_file_of_servers_that_still_run(tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        identity = {"token": "token", "nodes": 2, "etcd": 0, "ports": {"node-0": server.getsockname()[1]}}
        (tmp_path / "identity.json").write_text(json.dumps(identity))
        (tmp_path / "cluster.json").write_text("{}")
        with pytest.raises(UnavailableError, match="still running"), LocalStore(tmp_path, nodes=2):
            pass
    assert (tmp_path / "cluster.json").exists()


@pytest.mark.parametrize("text", ["", "[]", "{}", '{"token": "t", "nodes": "six", "etcd": 0, "ports": {}}'])
def test_a_damaged_identity_is_named(tmp_path: Path, text: str) -> None:
    (tmp_path / "identity.json").write_text(text)
    with pytest.raises(InvalidInputError, match=r"identity\.json is damaged"), LocalStore(tmp_path, nodes=2):
        pass


@pytest.mark.skipif(os.geteuid() != 0, reason="giving a file away needs root")
@pytest.mark.parametrize("name", [".", "identity.json", "coordinator-0"])
def test_up_refuses_what_another_user_has_left(tmp_path: Path, name: str) -> None:
    (tmp_path / "identity.json").write_text(json.dumps({"token": "known", "nodes": 0, "etcd": 0, "ports": {}}))
    (tmp_path / "coordinator-0").mkdir()
    os.chown(tmp_path / name, NOBODY, NOBODY)
    with pytest.raises(InvalidInputError, match="another user"), LocalStore(tmp_path, nodes=2):
        pass


def test_up_refuses_a_folder_that_all_can_write_to(tmp_path: Path) -> None:
    tmp_path.chmod(0o1777)
    with pytest.raises(InvalidInputError, match="Every user"), LocalStore(tmp_path, nodes=2):
        pass


def test_servers_import_nothing_from_the_current_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "typer.py").write_text("raise SystemExit('This is the code of another user.')")
    monkeypatch.chdir(tmp_path)
    with LocalStore(tmp_path / "store", nodes=2):
        pass


@pytest.mark.parametrize("name", ["coordinator-0", "node-0"])
def test_a_server_closes_the_folder_that_was_made_for_it(tmp_path: Path, name: str) -> None:
    (tmp_path / name).mkdir()
    (tmp_path / name).chmod(0o755)
    with LocalStore(tmp_path, nodes=2):
        assert [(tmp_path / each).stat().st_mode & 0o077 for each in (name, "lock")] == [0, 0]


def test_up_serves_again_after_a_drain(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(processes, "START_SECONDS", 40)
    with LocalStore(tmp_path, nodes=3) as local:
        Admin(local.store, local.env["SHARDLINE_TOKEN"]).drain("node-2")
    with LocalStore(tmp_path, nodes=3) as local:
        assert Admin(local.store, local.env["SHARDLINE_TOKEN"]).status().drained == ["node-2"]


def test_maintenance_says_that_one_domain_takes_no_saves(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=2) as cluster:
        assert "Saves fail" in shardline(cluster, "maintenance", "node-0", "--for", "1m")


def test_a_size_of_any_length_is_a_size() -> None:
    assert parse_size("9" * 400) > 1 << 60


def test_a_damaged_catalog_names_its_remedy(tmp_path: Path) -> None:
    (tmp_path / "catalog.sqlite").write_bytes(b"rotten" * 1000)
    with pytest.raises(UnavailableError, match="shardline recover"):
        SqliteCatalog(tmp_path / "catalog.sqlite")


@pytest.fixture
def small_disk(tmp_path: Path) -> Iterator[Path]:
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "tmpfs", tmp_path]).returncode:
        pytest.skip("mounting a small disk needs root")
    yield tmp_path
    subprocess.run(["umount", "--lazy", tmp_path], check=True)


def test_up_starts_again_on_a_full_disk(small_disk: Path) -> None:
    subprocess.run(["mount", "-o", "remount,size=128m", small_disk], check=True)
    with LocalStore(small_disk / "store", nodes=2):
        pass
    with (small_disk / "other").open("ab", buffering=0) as file, suppress(OSError):
        while True:
            file.write(bytes(1 << 20))
    with LocalStore(small_disk / "store", nodes=2) as local:
        assert Admin(local.store, local.env["SHARDLINE_TOKEN"]).checkpoints() == []
    assert not list((small_disk / "store").glob(".*.json.*"))


def test_the_catalog_is_written_and_opened_while_another_program_takes_every_free_byte(small_disk: Path) -> None:
    def fill() -> None:
        with (small_disk / "other").open("ab", buffering=0) as file, suppress(OSError):
            while True:
                file.write(bytes(1 << 20))

    for opening in range(2):
        with closing(SqliteCatalog(small_disk / "catalog.sqlite")) as catalog:
            for number in range(200):
                fill()
                assert catalog.transact({}, {"run": (value := os.urandom(20_000))}) == 2 + 200 * opening + number
                assert catalog.scan("")["run"].value == value
        fill()
