"""Disks that are emptied, old, rotten or full, and nodes that stay away."""

import contextlib
import errno
import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
from harness import PATIENCE, Cluster, eventually, in_background, tensor_of

from shardline import DataLossError
from shardline.coordinator.upkeep.repair_plan import assign
from shardline.format.segments import Segment

WHOLE = tensor_of(1, (2048, 5000))  # two hosts of one segment each


def tolerates(cluster: Cluster) -> list[int | None]:
    return [each.tolerates for each in cluster.listing("run")]


def save_whole(cluster: Cluster) -> None:
    with cluster.launch("run", 4) as job:
        job.commit(1, WHOLE)
    eventually(lambda: tolerates(cluster) == [2])


def contents(cluster: Cluster, node: str) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in cluster.fragments("run", node)}


def assert_needs_no_more_than(cluster: Cluster, *lost: str, step: int = 1) -> None:
    for name in lost:
        cluster.local.kill(name)
    cluster.assert_restores("run", step, WHOLE)


def test_a_rotten_spare_is_rewritten_too(cluster: Cluster) -> None:
    """Repair leaves spares behind, when a node comes back whose fragments were rebuilt elsewhere."""
    save_whole(cluster)
    original = cluster.fragments("run", "node-0")[0]
    spare = cluster.folder("node-5") / original.relative_to(cluster.folder("node-0"))
    spare.write_bytes(b"rot")
    eventually(lambda: spare.read_bytes() == original.read_bytes())


def test_every_disk_can_be_emptied_in_turn(cluster: Cluster) -> None:
    save_whole(cluster)
    for number in range(6):
        cluster.restart(f"node-{number}", emptied=True)
        eventually(lambda: len(cluster.fragments("run")) == 18 and tolerates(cluster) == [2])
    assert_needs_no_more_than(cluster, "node-0", "node-1")


def empty_under_its_node(folder: Path) -> None:
    """Every file goes. A folder may stay, since the node can begin to refill it before we are done."""

    def bear_with_the_node(_: object, __: object, failure: tuple[object, BaseException, object]) -> None:
        if getattr(failure[1], "errno", None) not in (errno.ENOTEMPTY, errno.ENOENT):
            raise failure[1]

    shutil.rmtree(folder, onerror=bear_with_the_node)


def test_a_disk_emptied_under_a_running_node_is_refilled(cluster: Cluster) -> None:
    save_whole(cluster)
    empty_under_its_node(cluster.folder("node-2"))
    eventually(lambda: len(cluster.fragments("run", "node-2")) == 3)
    eventually(lambda: (cluster.folder("node-2") / "notes/store").exists())
    assert_needs_no_more_than(cluster, "node-0", "node-1")


def test_an_emptied_node_gets_what_is_lost_and_not_what_a_silent_node_still_has(cluster: Cluster) -> None:
    save_whole(cluster)
    names = {node: {path.name for path in cluster.fragments("run", node)} for node in ("node-2", "node-3")}
    # The one with the higher indexes is emptied, or repair would pick its fragments merely for coming first.
    silent, emptied = sorted(names, key=lambda node: min(names[node])[-1])
    with cluster.frozen(silent):
        eventually(lambda: tolerates(cluster) == [1])
        empty_under_its_node(cluster.folder(emptied))
        eventually(lambda: len(cluster.fragments("run", emptied)) == 3)
        assert {path.name for path in cluster.fragments("run", emptied)} == names[emptied]


def test_an_emptied_node_is_not_counted(cluster: Cluster) -> None:
    """With a third of the nodes also down nothing can be rebuilt, so the count must stay low."""
    save_whole(cluster)
    for node in ("node-0", "node-1", "node-2"):
        cluster.local.kill(node)
    shutil.rmtree(cluster.folder("node-2"))
    cluster.local.start("node-2")
    eventually(lambda: (cluster.folder("node-2") / "notes/store").exists())
    assert tolerates(cluster) == [-1]


def test_an_old_disk_drops_what_is_dead_and_gets_what_is_new(cluster: Cluster, tmp_path: Path) -> None:
    with cluster.launch("run", 4, keep_last=1) as job:
        job.commit(1, WHOLE + 1)
        cluster.local.kill("node-2")
        shutil.copytree(cluster.folder("node-2"), tmp_path / "old")
        cluster.local.start("node-2")
        job.commit(2, WHOLE)
    cluster.local.kill("node-2")
    shutil.rmtree(cluster.folder("node-2"))
    shutil.move(tmp_path / "old", cluster.folder("node-2"))
    cluster.local.start("node-2")
    eventually(lambda: cluster.stored_serials("run") == {2} and len(cluster.fragments("run", "node-2")) == 3)
    assert_needs_no_more_than(cluster, "node-0", "node-1", step=2)


def test_a_node_that_stays_away_is_rebuilt_on_the_others(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=11) as cluster:
        save_whole(cluster)
        holders = [f"node-{number}" for number in range(11) if len(cluster.fragments("run", f"node-{number}")) == 3]
        cluster.local.kill(holders[0])
        eventually(lambda: len(cluster.fragments("run")) == 33 and tolerates(cluster) == [2])
        assert_needs_no_more_than(cluster, *holders[1:3])


def flip_a_bit(paths: list[Path]) -> None:
    for path in paths:
        with path.open("r+b") as file:
            middle = path.stat().st_size // 2
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, middle)[0] ^ 4]), middle)


def truncate(paths: list[Path]) -> None:
    for path in paths:
        os.truncate(path, path.stat().st_size - 1)


def swap(paths: list[Path]) -> None:
    first, second = sorted(paths, key=lambda path: path.stat().st_size)[-2:]
    one, other = first.read_bytes(), second.read_bytes()
    first.write_bytes(other)
    second.write_bytes(one)


@pytest.mark.parametrize("rot", [flip_a_bit, truncate, swap])
def test_rot_is_found_and_rewritten_though_nobody_reads(cluster: Cluster, rot: Callable[[list[Path]], None]) -> None:
    save_whole(cluster)
    before = contents(cluster, "node-1")
    with cluster.frozen("node-1"):
        rot(list(before))
        assert contents(cluster, "node-1") != before
    eventually(lambda: contents(cluster, "node-1") == before)


@pytest.mark.parametrize("rot", [flip_a_bit, truncate, swap])
def test_a_restore_reads_around_rot_on_two_nodes(cluster: Cluster, rot: Callable[[list[Path]], None]) -> None:
    save_whole(cluster)
    for node in ("node-1", "node-2"):
        rot(cluster.fragments("run", node))
    cluster.assert_restores("run", 1, WHOLE)


def test_rot_beyond_repair_is_an_error_and_never_wrong_bytes(cluster: Cluster) -> None:
    save_whole(cluster)
    with cluster.frozen(*(f"node-{number}" for number in range(3))):
        for number in range(3):
            flip_a_bit([path for path in cluster.fragments("run", f"node-{number}") if path.stat().st_size > 1e6])
    with cluster.launch("run", 1) as job, pytest.raises(DataLossError):
        job.ranks[0].restore({"w": np.zeros_like(WHOLE)})


def test_a_damaged_copy_is_overwritten_in_place_and_no_node_gets_two() -> None:
    held, domains = {0: "a", 1: "b", 2: "c", 4: "d"}, {node: node for node in "abcdefg"}
    assert assign(Segment(0, 1, 4, 2), held, {5: "e"}, list(domains), domains) == {5: "e", 3: "f"}
    assert assign(Segment(0, 1, 4, 2), held, {5: "a"}, list("abcde"), domains) == {5: "e"}


def test_full_disks_fail_the_save_and_retention_still_frees_them(small_disks: Cluster) -> None:
    """There is room for two saves of `WHOLE`, and not for three."""
    cluster = small_disks
    with cluster.launch("run", 1) as job:
        job.commit(1, WHOLE + 1)
        job.commit(2, WHOLE + 2)
        outcome = job.save_tensor(3, WHOLE)
        assert outcome.status == "failed"
        assert "No space left" in outcome.reason
    eventually(lambda: cluster.stored_serials("run") == {1, 2})
    cluster.assert_restores("run", 2, WHOLE + 2)

    with cluster.launch("run", 1, keep_last=1) as job:
        assert job.ranks[0].restore({}) == 2
        job.commit(4)
        eventually(lambda: cluster.stored_serials("run") == {4})
        job.commit(5, WHOLE)
    cluster.assert_restores("run", 5, WHOLE)


def test_a_disk_with_no_byte_free_still_deletes_what_is_retired(small_disks: Cluster) -> None:
    cluster = small_disks
    with cluster.launch("run", 1, keep_last=1) as job:
        job.commit(1, WHOLE + 1)
        with pytest.raises(OSError, match="No space"):
            (cluster.folder("node-0") / "filler").write_bytes(bytes(32 << 20))
        job.commit(2, WHOLE)
    eventually(lambda: cluster.stored_serials("run") == {2})
    cluster.assert_restores("run", 2, WHOLE)


def test_a_silent_node_that_a_new_leader_has_never_heard_from_is_waited_for(cluster: Cluster) -> None:
    """It may hold the fragment that is lacking, so nothing is lost yet."""
    with cluster.launch("run", 2) as job:
        job.commit(1)
    eventually(lambda: tolerates(cluster) == [2])
    cluster.local.kill("coordinator-0")
    for path in (*cluster.fragments("run", "node-2"), *cluster.fragments("run", "node-3")):
        path.unlink()
    with contextlib.ExitStack() as readers:
        with cluster.frozen("node-1"):
            cluster.local.start("coordinator-0")
            job = readers.enter_context(cluster.launch("run", 1, read_only=True))
            restoring = in_background(lambda: job.restore_tensor(tensor_of(1)))
            time.sleep(6)
        assert np.array_equal(restoring.result(PATIENCE)[1], tensor_of(1))
