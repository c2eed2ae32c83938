"""Somebody rehearses on a copy of a store's disks, and later one of the copy's disks turns up in the real store."""

import contextlib
import json
import os
import pty
import shutil
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

import pytest
from commands import argv, serving, shardline, shardline_json
from harness import PATIENCE, Cluster, eventually
from proxy import before_nodes, holding

from shardline.admin.client import Admin
from shardline.local.ports import Ports
from shardline.protocol.operator_api import Deletion

NODES = 5


def commit(cluster: Cluster, steps: Sequence[int]) -> None:
    with cluster.launch("run", 1, keep_last=2) as job:
        job.ranks[0].restore({})
        for step in steps:
            job.commit(step)


def rehearse(real: Cluster, steps: Sequence[int]) -> Path:
    """Copy the store, commit these steps in the copy, and return the folder that has the copy's disks."""
    copy, disks, names = real.local.dir.with_name("copy"), real.local.dir.with_name("disks"), names_of(real)
    for node in real.processes("node"):  # the copy's catalog has their addresses, and must not reach them
        real.local.kill(node.name)
    with real.frozen("coordinator-0"):
        shutil.copytree(real.local.dir, copy)
    identity = json.loads((copy / "identity.json").read_text())
    (copy / "identity.json").write_text(json.dumps(identity | {"ports": {}}))
    with Cluster(copy, nodes=len(names) - 1) as rehearsal:
        commit(rehearsal, steps)
        for name in names:
            rehearsal.local.kill(name)
        shutil.copytree(copy, disks)
    for node in real.processes("node"):
        real.local.start(node.name)
    real.until_nodes_are_up()
    return disks


def names_of(cluster: Cluster) -> list[str]:
    return [each.name for each in cluster.local.processes]


@pytest.fixture
def real(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path / "real", nodes=NODES) as cluster:
        commit(cluster, [1, 2])
        yield cluster


@contextlib.contextmanager
def stray_node(cluster: Cluster, folder: Path, name: str) -> Iterator[str]:
    address = f"127.0.0.1:{cluster.closing(Ports()).claim_any()}"
    with serving(cluster, "node", "--dir", folder, "--name", name, "--domain", name, "--listen", address):
        yield address


def put_in_place(cluster: Cluster, name: str, disks: Path) -> None:
    cluster.local.kill(name)
    shutil.rmtree(cluster.folder(name))
    shutil.copytree(disks / name, cluster.folder(name))
    cluster.local.start(name)


def until_refused(cluster: Cluster, name: str, address: str) -> None:
    def reasons() -> list[str]:
        return [each.reason for each in cluster.status().refused if (each.name, each.address) == (name, address)]

    eventually(lambda: "clone of this store" in str(reasons()))
    assert f"{name} at {address} is refused" in cluster.log("coordinator-0")
    assert f"REFUSED: {name} at {address}" in shardline(cluster, "status")


def files_of(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for each in ("notes", "saves") for path in (folder / each).rglob("*.*")}


@pytest.mark.parametrize("since", [[], [3, 4]], ids=["idle", "busy"])
@pytest.mark.parametrize("name", ["spare", "node-0", "node-4"], ids=["new name", "live name", "dead name"])
def test_a_node_from_a_copy_is_refused_and_the_store_goes_on(real: Cluster, name: str, since: list[int]) -> None:
    disk = rehearse(real, range(11, 15)) / "node-0"
    commit(real, since) if since else None
    before, steps = files_of(disk), real.steps("run")
    if name == "node-4":
        real.local.kill(name)
    with stray_node(real, disk, name) as address:
        until_refused(real, name, address)
        assert "No longer leading" not in real.log("coordinator-0")
        assert shardline(real, "recover") == "Serving.\n"
        real.restart("coordinator-0")
        shardline(real, "recover", "--timeout", PATIENCE)  # the node stops the new leader, if that hears it in time
        until_refused(real, name, address)
        assert real.steps("run") == steps
        real.assert_restores("run", steps[-1])
        commit(real, [5])
    assert files_of(disk) == before
    eventually(lambda: not real.status().refused)
    assert len(real.status().nodes) == NODES


def test_a_copy_s_disk_in_a_real_node_is_refused_until_it_is_emptied(real: Cluster) -> None:
    put_in_place(real, "node-0", disks := rehearse(real, range(11, 15)))
    until_refused(real, "node-0", f"127.0.0.1:{real.local.process('node-0').port}")
    commit(real, [3])
    assert (real.steps("run"), real.status().nodes[0].up) == ([2, 3], False)
    assert len(files_of(real.folder("node-0"))) == len(files_of(disks / "node-0"))
    real.restart("node-0", emptied=True)
    real.until_full_width("run")


def test_a_node_that_heard_of_a_lost_leader_but_of_no_commit_rejoins_under_a_later_one(real: Cluster) -> None:
    """A catalog that is rolled back just after a change of leader can leave such a disk too."""
    put_in_place(real, "node-0", rehearse(real, []))
    # A leader that began before it had heard the node might give its term the lost leader's number, and be no later.
    for name in ("coordinator-0", "node-1", "node-2"):
        real.local.kill(name)
    logged = len(real.log("coordinator-0"))
    real.local.start("coordinator-0")
    eventually(lambda: "node-0 is up" in real.log("coordinator-0")[logged:])
    for name in ("node-1", "node-2"):
        real.local.start(name)
    shardline(real, "recover", "--timeout", PATIENCE)
    commit(real, [3])
    real.until_nodes_are_up()
    real.until_full_width("run")
    assert "No longer leading" not in real.log("coordinator-0")


@pytest.mark.parametrize("since", [[], [3, 4]], ids=["idle", "busy"])
@pytest.mark.parametrize("name", ["spare", "node-0"])
def test_a_node_from_a_copy_does_not_outvote_the_others_in_a_recovery(
    real: Cluster, name: str, since: list[int]
) -> None:
    disk = rehearse(real, range(11, 15)) / "node-0"
    commit(real, since) if since else None
    steps = real.steps("run")
    for each in ("coordinator-0", "node-0"):
        real.local.kill(each)
    logged = len(real.log("coordinator-0"))
    real.restart("coordinator-0", emptied=True)
    with stray_node(real, disk, name) as address:
        eventually(lambda: f"{name} is up" in real.log("coordinator-0")[logged:])
        real.local.start("node-0")  # after the stray node, which may have taken its name
        assert f"Ignoring {name} at {address}" in shardline(real, "recover", "--timeout", PATIENCE)
        assert real.steps("run") == steps
        real.assert_restores("run", steps[-1])


@pytest.mark.parametrize("rehearsed", [[], [11, 12]], ids=["restored", "trained"])
def test_a_copy_s_catalog_deletes_nothing_on_the_real_nodes(real: Cluster, rehearsed: list[int]) -> None:
    disks = rehearse(real, rehearsed)
    commit(real, [3, 4])
    put_in_place(real, "coordinator-0", disks)
    assert "shardline recover" in shardline(real, "status", "--timeout", PATIENCE, exits=8)
    shardline(real, "recover", "--yes", "--timeout", PATIENCE)
    assert real.steps("run") == [3, 4]
    real.assert_restores("run", 3, named=True)


@pytest.fixture
def overrun(real: Cluster) -> Cluster:
    """Most nodes have the copy's disks, so a recovery would give up the real store's steps 3 and 4."""
    disks = rehearse(real, [11, 12])
    commit(real, [3, 4])
    real.local.kill("coordinator-0")
    for number in range(NODES - 1):
        put_in_place(real, f"node-{number}", disks)
    real.local.start("coordinator-0")
    return real


def answer_on_a_terminal(cluster: Cluster, answer: bytes) -> int:
    keyboard, terminal = pty.openpty()
    try:
        os.write(keyboard, answer)
        return subprocess.run(argv(cluster, "recover"), stdin=terminal, timeout=PATIENCE).returncode
    finally:
        os.close(keyboard)
        os.close(terminal)


@pytest.mark.parametrize("consent", ["--yes", "prompt"])
def test_a_recovery_that_would_delete_checkpoints_shows_them_and_needs_consent(overrun: Cluster, consent: str) -> None:
    plan = shardline_json(overrun, "recover", "--dry-run", "--yes", "--timeout", PATIENCE)
    assert plan["deleted"] == [{"run": "run", "step": 3}, {"run": "run", "step": 4}]
    said = shardline(overrun, "recover", exits=6)
    assert "Would delete step 3 of run.\nWould delete step 4 of run." in said and "--yes" in said
    assert answer_on_a_terminal(overrun, b"n\n") == 6
    for_another_plan = [Deletion("run", 3)]
    assert not Admin(overrun.store, overrun.token, PATIENCE).recover(consent=for_another_plan).is_done
    shardline(overrun, "status", exits=8)

    if consent == "prompt":
        assert answer_on_a_terminal(overrun, b"y\n") == 0
    else:
        assert "Deleted step 4 of run." in shardline(overrun, "recover", "--yes")
    assert overrun.steps("run") == [11, 12]


@pytest.mark.parametrize("fault", ["lost", "rolled back"])
def test_steps_that_later_leaders_retired_are_no_deletions(real: Cluster, tmp_path: Path, fault: str) -> None:
    for name in ("coordinator-0", "node-0"):
        real.local.kill(name)
        shutil.copytree(real.folder(name), tmp_path / "old" / name)
        real.local.start(name)
    for steps in ([3, 4], [5, 6]):
        real.restart("coordinator-0")
        commit(real, steps)
    real.local.kill("coordinator-0")
    put_in_place(real, "node-0", tmp_path / "old")
    if fault == "lost":
        real.restart("coordinator-0", emptied=True)
    else:
        put_in_place(real, "coordinator-0", tmp_path / "old")
    assert shardline_json(real, "recover", "--dry-run", "--timeout", PATIENCE) == {
        "recovered": ["run"],
        "dry_run": True,
    }
    shardline(real, "status", exits=8)
    assert shardline_json(real, "recover") == {"recovered": ["run"]}
    assert real.steps("run") == [5, 6]
    real.until_full_width("run")


def test_a_leader_whose_record_most_nodes_lack_does_not_serve(real: Cluster) -> None:
    """If it did, and the catalog were then rolled back, a recovery would take its term for a clone's."""
    with holding(before_nodes(real)[:3], b"PutRecordCopies"):
        real.restart("coordinator-0")
        shardline(real, "ls", "--timeout", 5, exits=3)
    commit(real, [3])
