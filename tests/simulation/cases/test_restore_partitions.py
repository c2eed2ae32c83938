"""Rows become columns on six hosts, with partitions and caches so small that a home holds a third of its share."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

import numpy as np
import pytest

from shardline.agent.restore import cache, peer_server
from shardline.coordinator.launch.owners import SILENT_SECONDS_MAX
from shardline.limits import BLOCK_BYTES
from shardline.plan.restore import overlaps, owners
from shardline.protocol.messages import Message
from shardline.protocol.node_api import GetRecords
from shardline.protocol.peer_api import GetBlocks
from simulation import fan_in
from simulation.cluster import Cluster, Shape
from simulation.faults import next_message
from simulation.history import History
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play

HOSTS, RANKS, BLOCKS = 6, 12, 288
MODEL = Model("main", (1536, 1536))
HELD_BYTES_MAX = 16 * BLOCK_BYTES

Fault = Callable[[Cluster, str], Awaitable[None]]
"""It is given the name of the launch that restores."""


@dataclass
class Seen:
    checkpoints_read: float = 0
    wide_requests: int = 0
    most_held: int = 0
    seconds: float = 0
    restored: int = 0


@pytest.fixture(autouse=True)
def small_partitions(monkeypatch: pytest.MonkeyPatch) -> None:
    for module in (owners, cache):
        monkeypatch.setattr(module, "PARTITION_BYTES", 5 * BLOCK_BYTES)
    monkeypatch.setattr(owners, "WIDE_PARTITION_BYTES_MIN", 0)
    monkeypatch.setattr(cache, "HELD_BYTES_MAX", HELD_BYTES_MAX)


def restore_with(fault: Fault, seed: int = 0, is_warm: bool = False) -> Seen:
    """The simulator checks every byte that a rank restores."""
    seen = Seen()

    async def script(cluster: Cluster, history: History) -> None:
        def start(action: Action, ranks: int) -> Job:
            return Job(cluster, history, MODEL, Program([action], ranks, axes=(0, 1), uses_all_hosts=True))

        def look(_: object, target: str, message: Message) -> None:
            if isinstance(message, GetRecords) and message.fragment.segment.size > BLOCK_BYTES:  # not the manifest
                seen.checkpoints_read += len(message.blocks) / message.fragment.segment.k / BLOCKS
            seen.wide_requests += isinstance(message, GetBlocks) and len(message.segments.placements) > 1
            for host in (host for host in cluster.hosts if cluster.is_alive(f"agent@{host}")):
                (context,) = cluster.agent(host)[1]._leaders.contexts()
                seen.most_held = max(seen.most_held, context.peer_server._cache.size)

        writers = start(Action("save"), 8)
        assert await writers.changed.until(lambda: writers.is_over, 60)
        cluster.taps.append(look)
        readers = start(Action("restore"), RANKS)
        assert await next_message(cluster, "GetBlocks", 60)
        began = cluster.loop.now
        await fault(cluster, readers.launch.name)
        assert await readers.changed.until(lambda: readers.is_over, 300)
        assert not readers.errors
        seen.seconds, seen.restored = cluster.loop.now - began, sum(bool(each.version) for each in history.restores)

    play(script, Shape(domains=3, hosts=HOSTS, is_warm=is_warm), seed)
    assert 0 < seen.most_held <= HELD_BYTES_MAX
    return seen


async def pause(cluster: Cluster, name: str, seconds: float) -> None:
    cluster.processes[name].pause()
    await asyncio.sleep(seconds)
    cluster.processes[name].resume()


@pytest.mark.parametrize("late_seconds", [0, 8])
def test_homes_that_cannot_hold_their_shares_wait_for_a_slow_reader_and_read_nothing_twice(late_seconds: int) -> None:
    seen = restore_with(lambda cluster, launch: pause(cluster, f"{launch}/0", late_seconds))
    assert seen.restored == RANKS
    assert seen.checkpoints_read == pytest.approx(1)
    assert seen.wide_requests


@pytest.mark.parametrize("seed", [2, 3])
@pytest.mark.parametrize("fault", fan_in.PASSING_FAULTS)
def test_one_failing_agent_costs_little_with_the_real_proportions_of_partitions(fault: str, seed: int) -> None:
    """`python -m simulation.fan_in` does this on 192 hosts. With seed 3 the fault comes while the hosts plan."""
    cost = fan_in.measure(fan_in.Trial(16, fault, seed, workers=2))
    assert cost.is_within_limits(fan_in.Cost(checkpoints_read=1, seconds=2)), cost


def test_a_host_that_is_silent_for_good_is_waited_for_once() -> None:
    cost = fan_in.measure(fan_in.Trial(12, "paused for good", 1))
    assert cost.checkpoints_read < 1.25 and cost.seconds < 1.2 * SILENT_SECONDS_MAX


@pytest.mark.parametrize("seed", range(6))
def test_a_new_leader_does_not_release_partitions_that_a_paused_host_still_wants(seed: int) -> None:
    async def pause_and_restart_the_leader(cluster: Cluster, launch: str) -> None:
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        await pause(cluster, "agent@host0", 15)

    seen = restore_with(pause_and_restart_the_leader, seed)
    assert seen.restored == RANKS
    assert seen.checkpoints_read < 1.25


@pytest.mark.parametrize("seed", range(4))
def test_a_worker_that_was_left_behind_does_not_copy_the_bytes_of_later_fills(seed: int) -> None:
    """It is not sent again what it has copied, so garbage from a slot that was reused meanwhile would stay."""
    assert restore_with(lambda cluster, launch: pause(cluster, f"{launch}/0", 15), seed).restored == RANKS


def test_a_busy_worker_is_not_left_behind_while_another_of_its_host_still_catches_up() -> None:
    async def keep_one_host_s_workers_busy(cluster: Cluster, launch: str) -> None:
        await asyncio.gather(pause(cluster, f"{launch}/0", 12), pause(cluster, f"{launch}/1", 6))

    seen = restore_with(keep_one_host_s_workers_busy)
    assert seen.restored == RANKS
    assert seen.checkpoints_read == pytest.approx(1)


@pytest.mark.parametrize("seed", range(4))
def test_readers_that_are_gone_are_waited_for_once(seed: int) -> None:
    async def kill_one_host_s_workers(cluster: Cluster, launch: str) -> None:
        cluster.kill(f"{launch}/0")
        cluster.kill(f"{launch}/1")

    seen = restore_with(kill_one_host_s_workers, seed)
    assert seen.restored == RANKS - 2
    assert seen.seconds < 1.5 * cache.KEEP_SECONDS
    assert seen.checkpoints_read < 1.1


def test_hosts_that_cannot_reach_each_other_cut_their_strips_out_of_what_storage_sends() -> None:
    async def cut_hosts_off_from_each_other(cluster: Cluster, _: str) -> None:
        cluster.network.cuts.append((set(cluster.hosts), set(cluster.hosts)))

    seen = restore_with(cut_hosts_off_from_each_other)
    assert seen.restored == RANKS
    assert seen.checkpoints_read > 2


@pytest.mark.parametrize("seed", range(12))
def test_every_rank_gets_its_columns_whatever_befalls_the_homes(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(overlaps, "PIECES_AT_ONCE", [1, 20, 1 << 16][seed % 3])

    async def storm(cluster: Cluster, launch: str) -> None:
        random, pauses = cluster.random, []
        for host in random.sample(cluster.hosts, random.randint(1, 4)):
            await asyncio.sleep(random.expovariate(100))
            if random.random() < 0.5:
                cluster.kill(f"agent@{host}")
            else:
                pauses.append(asyncio.create_task(pause(cluster, f"agent@{host}", random.choice([1, 5, 50]))))
        cluster.kill("node0")
        await asyncio.gather(*pauses)

    assert restore_with(storm, seed, is_warm=seed % 2 == 1).restored == RANKS


def test_peers_that_are_busy_but_alive_cause_no_further_reads_of_storage() -> None:
    async def keep_half_of_the_agents_busy(cluster: Cluster, _: str) -> None:
        await asyncio.gather(*(pause(cluster, f"agent@{host}", 2.9) for host in cluster.hosts[::2]))

    seen = restore_with(keep_half_of_the_agents_busy)
    assert seen.restored == RANKS
    assert seen.checkpoints_read == pytest.approx(1)


def test_an_owner_vouches_for_no_strips_of_blocks_that_have_changed_in_its_memory(monkeypatch) -> None:
    def cut_from_damaged(request, parts):
        if damaged:
            return cut(request, parts)
        damaged.extend(np.asarray(part) for _, part in parts)
        for each in damaged:
            each ^= 1
        return cut(request, parts)

    cut, damaged = peer_server._cut, []
    monkeypatch.setattr(peer_server, "_cut", cut_from_damaged)
    assert restore_with(lambda *_: asyncio.sleep(0)).restored == RANKS and damaged
