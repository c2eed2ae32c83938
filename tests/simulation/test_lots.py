"""Rows become columns on six hosts, with lots and shelves so small that a home holds a third of its share."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

import pytest

from shardline.agent import shelf
from shardline.limits import BLOCK_BYTES
from shardline.plan import overlaps, sharing
from shardline.wire.messages import Message
from shardline.wire.node_api import GetRecords
from shardline.wire.peer_api import GetBlocks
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
def small_lots(monkeypatch: pytest.MonkeyPatch) -> None:
    for module in (sharing, shelf):
        monkeypatch.setattr(module, "LOT_BYTES", 5 * BLOCK_BYTES)
    monkeypatch.setattr(sharing, "WIDE_LOT_BYTES_MIN", 0)
    monkeypatch.setattr(shelf, "HELD_BYTES_MAX", HELD_BYTES_MAX)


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
                seen.most_held = max(seen.most_held, cluster.agent(host)[1]._services.home._shelf.size)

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


@pytest.mark.parametrize("seed", range(4))
def test_readers_that_are_gone_are_waited_for_once(seed: int) -> None:
    async def kill_one_host_s_workers(cluster: Cluster, launch: str) -> None:
        cluster.kill(f"{launch}/0")
        cluster.kill(f"{launch}/1")

    seen = restore_with(kill_one_host_s_workers, seed)
    assert seen.restored == RANKS - 2
    assert seen.seconds < 1.5 * shelf.KEEP_SECONDS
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
