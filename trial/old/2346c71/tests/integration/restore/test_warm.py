"""Agents serve the last save from the memory where it was staged, and only while it is still that save."""

import asyncio
import contextlib
import mmap
import os
import random
import signal
import threading
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from harness import PATIENCE, Cluster, eventually, outcome_of, tensor_of
from proxy import PUT, before_nodes, holding
from trainer import Trainer

from shardline.agent.save import warm_cache as keeper_module
from shardline.agent.save.warm_cache import StagedSegment, WarmCache
from shardline.format.records import SaveId
from shardline.format.segments import Segment, spans_of
from shardline.protocol.coordinator_api import LaunchId
from shardline.rpc.host_channel import Arena, agent_traffic, stop_agent
from shardline.worker import arenas

WHOLE = tensor_of(1, (3000, 4000))
LAUNCH, SAVE = LaunchId("run", "launch"), SaveId("run", 1)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path, warm=True) as warm:
        yield warm


def arenas_of(agent: int) -> list[Path]:
    found = []
    for path in Path(f"/proc/{agent}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # the agent has closed it meanwhile
            found += [path] * ("shardline-arena" in str(path.readlink()))
    return found


def zero_storage(cluster: Cluster) -> None:
    for path in cluster.fragments("run"):
        if path.parent.name == "1":
            path.write_bytes(bytes(path.stat().st_size))


def test_agents_whose_trainers_died_serve_a_launch_on_other_hosts_with_no_help_from_storage(cluster: Cluster) -> None:
    trainers = [Trainer(cluster, "run", rank, 2, f"host-{rank}") for rank in range(2)]
    for trainer in trainers:
        trainer.save_and_die(1)
    eventually(lambda: cluster.steps("run") == [1])
    zero_storage(cluster)
    cluster.assert_restores("run", 1)


@pytest.mark.parametrize("fate", ["killed", "paused"])
def test_storage_serves_only_the_share_of_a_host_that_is_lost(cluster: Cluster, fate: str) -> None:
    with cluster.launch("run", 4, hosts=4) as job:
        job.commit(1, WHOLE)
    if fate == "killed":
        stop_agent(cluster.store, "host-3")
    with cluster.frozen(*([cluster.agent("host-3")] if fate == "paused" else [])), cluster.launch("run", 3, 3) as job:
        step, restored = job.restore_tensor(WHOLE)
    assert step == 1
    assert np.array_equal(restored, WHOLE)
    eventually(lambda: cluster.bytes_out_of_nodes() >= WHOLE.nbytes / 4)
    assert cluster.bytes_out_of_nodes() < WHOLE.nbytes / 2


def test_a_job_that_goes_on_saving_spares_the_memory_that_its_successor_is_about_to_restore(cluster: Cluster) -> None:
    nodes = before_nodes(cluster)
    with cluster.launch("run", 2) as old, contextlib.ExitStack() as stack:
        with holding(nodes, PUT) as upload:
            last = old.begin(1, WHOLE)
            upload.wait()
            new = stack.enter_context(cluster.launch("run", 2, site="elsewhere"))
            eventually(lambda: all(ckpt._stager.is_ready(1) for ckpt in old.ranks))
        assert outcome_of(last).status == "committed"
        old.commit(2, ~WHOLE)
        zero_storage(cluster)
        step, restored = new.restore_tensor(WHOLE, step=1)
    assert step == 1 and np.array_equal(restored, WHOLE)


def test_memory_that_a_failed_save_has_overwritten_is_not_served(cluster: Cluster) -> None:
    with cluster.launch("run", 2) as job:
        job.commit(1, WHOLE)
        cluster.assert_restores("run", 1, WHOLE)  # so that the leader counts on both agents
        partial = job.begin(2, ~WHOLE, ranks=[0])
        cluster.assert_restores("run", 1, WHOLE)
        job.ranks[1].close()
        assert outcome_of(partial).status == "failed"


def test_a_launch_that_is_fenced_leaves_its_last_commit_in_memory_for_its_successor(cluster: Cluster) -> None:
    nodes = before_nodes(cluster)
    with cluster.launch("run", 2) as old:
        with holding(nodes, PUT) as upload:
            last = old.begin(1)
            upload.wait()
            new = cluster.launch("run", 2, site="elsewhere")
        assert outcome_of(last).status == "committed"
        with new:
            assert new.each(lambda ckpt: ckpt.restore({}, rewind=True)) == [1, 1]
            old.assert_is_fenced()
            zero_storage(cluster)
            assert np.array_equal(new.restore_tensor(tensor_of(1))[1], tensor_of(1))


def test_a_commit_stays_in_memory_until_the_next_launch_has_committed(cluster: Cluster) -> None:
    nodes = before_nodes(cluster)
    with cluster.launch("run", 1) as job:
        job.commit(1)
    zero_storage(cluster)
    with cluster.launch("run", 1) as job, holding(nodes, PUT, let_pass=1) as manifest:
        job.begin(2)
        manifest.wait(len(nodes))
        cluster.assert_restores("run", 1, named=True)


@pytest.mark.parametrize("site", ["host", "elsewhere"])
@pytest.mark.parametrize("readers", [1, 4], ids=["blocks", "strips"])
def test_memory_that_has_rotted_is_read_around(cluster: Cluster, site: str, readers: int) -> None:
    with cluster.launch("run", 2) as job:
        job.commit(1, WHOLE)
    with arenas_of(cluster.agent("host-0"))[0].open("r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        memory[1_000_000] ^= 1
    with cluster.launch("run", readers, readers, site) as job:
        assert np.array_equal(job.restore_tensor(WHOLE)[1], WHOLE)


def test_an_agent_keeps_one_save_of_a_run_however_many_launches_it_has_seen(cluster: Cluster) -> None:
    for step in range(4):
        with cluster.launch("run", 2, hosts=1) as job:
            job.commit(step)
    eventually(lambda: len({path.stat().st_ino for path in arenas_of(cluster.agent("host-0"))}) == 2)


def test_a_lone_keeper_does_not_serve_every_host_itself(cluster: Cluster) -> None:
    with cluster.launch("run", 1) as job:
        job.commit(1, WHOLE)
    copies = [np.zeros_like(WHOLE) for _ in range(6)]
    with cluster.launch("run", 6, 6, "elsewhere") as job:
        job.each(lambda ckpt: ckpt.restore({"w": copies[ckpt.rank]}))
    assert all(np.array_equal(copy, WHOLE) for copy in copies)
    assert WHOLE.nbytes <= agent_traffic(cluster.store, "host-0").bytes_out < 1.5 * WHOLE.nbytes


def test_a_worker_that_is_short_of_memory_gets_what_the_agent_has_kept(cluster: Cluster) -> None:
    with cluster.launch("run", 1) as job:
        job.commit(1)
    agent = cluster.agent("host-0")
    with cluster.launch("run", 1) as job:
        assert arenas_of(agent)
        with mock.patch.object(arenas, "available_bytes", lambda: 0 if arenas_of(agent) else 1 << 40):
            job.ranks[0].prepare({"w": WHOLE})


def test_it_waits_for_an_agent_that_needs_some_seconds_to_free_that(cluster: Cluster) -> None:
    with cluster.launch("run", 1) as job:
        job.commit(1)
    agent = cluster.agent("host-0")
    with cluster.launch("run", 1) as job:
        assert arenas_of(agent)
        os.kill(agent, signal.SIGSTOP)
        (waking := threading.Timer(4, os.kill, (agent, signal.SIGCONT))).start()
        try:
            with mock.patch.object(arenas, "available_bytes", lambda: 0 if arenas_of(agent) else 1 << 40):
                job.ranks[0].prepare({"w": WHOLE})
        finally:
            waking.join()


def kept_save() -> tuple[WarmCache, Arena, Segment]:
    warm_cache, arena, segment = WarmCache(), Arena.create("test", 200_000), Segment(1, 100_000, 1, 1)
    arena.view[: segment.size] = random.randbytes(segment.size)
    staged = StagedSegment(spans_of(arena.view[: segment.size]), np.zeros(2, np.uint64))
    warm_cache.keep(LAUNCH, SAVE, [arena], {segment: staged})
    return warm_cache, arena, segment


def test_a_copy_that_begins_in_the_middle_of_a_read_voids_it(monkeypatch: pytest.MonkeyPatch) -> None:
    warm_cache, arena, segment = kept_save()
    out = memoryview(bytearray(segment.size))
    assert asyncio.run(warm_cache.read(SAVE, segment, [0, 1], out))
    assert out == arena.view[: segment.size]
    monkeypatch.setattr(keeper_module, "gather", lambda *_: arena.begin_overwriting())
    assert asyncio.run(warm_cache.read(SAVE, segment, [0, 1], out)) is None


@pytest.mark.parametrize(("seconds", "available"), [(0, 1 << 40), (PATIENCE, 300_000)], ids=["old", "short of memory"])
def test_a_save_whose_workers_have_gone_is_let_go(
    seconds: float, available: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    warm_cache, _, _ = kept_save()
    monkeypatch.setattr(keeper_module, "available_bytes", lambda: available)
    warm_cache.forget_spent(seconds)
    assert warm_cache.has(SAVE)
    warm_cache.mark_launch_ended(LAUNCH)
    warm_cache.forget_spent(seconds)
    assert not warm_cache.has(SAVE)
