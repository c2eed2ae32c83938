"""Storage serves each block once, and the hosts pass it on."""

import contextlib
import subprocess
import sys
import time
import tracemalloc
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import numpy as np
import pytest
from harness import PATIENCE, Cluster, Job, eventually, split, tensor_of
from hypothesis import given
from hypothesis import strategies as st

from shardline import Shard
from shardline.bench.meters import peak_memory_bytes
from shardline.limits import BLOCK_BYTES, EXTENT_BLOCKS, MIB
from shardline.plan.restore.fetches import FEW_READERS, NO_PARTITION, Fetch, plan_fetches, size_of
from shardline.plan.restore.owners import (
    STRIPS_FRACTION_MAX,
    DemandedRuns,
    HostDemand,
    demands_of,
    partitions_for,
    share_out,
)
from shardline.rpc.host_channel import agent_pid, agent_traffic

WHOLE = tensor_of(1, (2048, 8192))  # 64 MiB
HOSTS = 8


def wants_of_blocks(*runs: tuple[int, int]) -> DemandedRuns:
    start, stop = np.array(runs, np.int64).reshape(-1, 2).T * BLOCK_BYTES
    return DemandedRuns(start, stop, stop - start)


def blocks_of(start: int, stop: int) -> set[int]:
    return set(range(start // BLOCK_BYTES, stop // BLOCK_BYTES))


def blocks_in(fetch: Fetch) -> list[int]:
    return sorted(block for run in fetch.runs for block in blocks_of(*run))


edges = st.lists(st.integers(0, 700), unique=True, max_size=12).map(sorted)


@given(st.lists(edges.map(lambda at: wants_of_blocks(*zip(at[::2], at[1::2], strict=False))), min_size=1, max_size=6))
def test_every_host_gets_all_that_it_wants_and_storage_serves_it_about_once(hosts: list[DemandedRuns]) -> None:
    partitions = share_out(list(map(HostDemand, hosts)))
    everything: set[int] = set()
    read_alone = 0
    for demands in hosts:
        wanted, mine = set().union(*map(blocks_of, demands.start, demands.stop)), partitions_for(partitions, demands)
        fetched: list[int] = []
        for fetch in plan_fetches(demands, mine, Random(0)):
            is_for_many = fetch.partition != NO_PARTITION and mine.readers[fetch.partition] > FEW_READERS
            assert (is_for_many or not fetch.is_wide) and len(blocks_in(fetch)) <= EXTENT_BLOCKS
            if fetch.partition == NO_PARTITION:
                read_alone += len(blocks_in(fetch))
            else:
                partition = partitions[partitions.number == mine.number[fetch.partition]]
                assert set(blocks_in(fetch)) <= set().union(*map(blocks_of, partition.start, partition.stop))
            fetched += blocks_in(fetch)
        assert sorted(fetched) == sorted(wanted)
        everything |= wanted
    assert (
        len(everything)
        <= read_alone + (partitions.stop - partitions.start).sum() // BLOCK_BYTES
        <= 1.02 * len(everything)
    )


def test_a_hot_tensor_is_served_by_all_hosts_alike() -> None:
    """All want the same hot blocks, and pairs of hosts share forty times as many cold ones."""
    hosts = [wants_of_blocks((0, 2048), (4096 + host // 2 * 2560, 6656 + host // 2 * 2560)) for host in range(64)]
    partitions = share_out(list(map(HostDemand, hosts)))
    held, served = np.bincount(partitions.owner, partitions.stop - partitions.start, 64), np.zeros(64)
    for fetch in (fetch for demands in hosts for fetch in plan_fetches(demands, partitions, Random(0))):
        served[partitions.owner[fetch.partition]] += size_of(fetch.runs)
    assert held.max() <= 1.3 * held.mean()
    assert served.max() <= 1.3 * served.mean()


@pytest.mark.parametrize("hot_density", [0.3, 0.4, 0.9])
def test_strips_are_served_by_all_hosts_alike_when_some_are_wide(hot_density: float) -> None:
    """Every host wants some of every block: next to nothing of most, and much of a few in each segment."""
    hosts, blocks = 64, np.arange(16 * EXTENT_BLOCKS)
    segment, position = np.divmod(blocks, EXTENT_BLOCKS)
    density = np.where(position < 48 * (segment % 3), hot_density, 0.002)
    demand = DemandedRuns(blocks * BLOCK_BYTES, (blocks + 1) * BLOCK_BYTES, (density * BLOCK_BYTES).astype(np.int64))
    demands = demands_of([demand], np.arange(16))
    assert len(demands) <= 2 * 16

    partitions = share_out([HostDemand(demands)] * hosts)

    served = np.zeros(hosts)
    for fetch in plan_fetches(demands, partitions, Random(0)):
        fraction = density[blocks_in(fetch)].mean()
        served[partitions.owner[fetch.partition]] += len(blocks_in(fetch)) * (
            1 if fraction > STRIPS_FRACTION_MAX else fraction
        )
    assert served.max() <= 1.5 * served.mean()


@pytest.mark.parametrize("hosts", [192, 384])
def test_a_strip_of_every_block_of_5_tb_takes_few_requests_and_little_memory_to_plan(hosts: int) -> None:
    size = 5 * 10**12 // BLOCK_BYTES * BLOCK_BYTES
    demands = DemandedRuns(*np.array([[0], [size], [size // hosts]]))
    tracemalloc.start()
    try:
        partitions = share_out([HostDemand(demands)] * hosts)
        fetches = plan_fetches(demands, partitions_for(partitions, demands), Random(0))
        assert tracemalloc.get_traced_memory()[1] < 100 * MIB
    finally:
        tracemalloc.stop()
    assert len(fetches) <= 5000
    assert sum(size_of(fetch.runs) for fetch in fetches) == size
    # Every host takes a home's partitions in the same order, or the home would have to hold them all.
    due = [partitions.due_from[fetch.partition] for fetch in fetches if partitions.owner[fetch.partition] == 0]
    assert len(due) >= 10 and due == sorted(due)


def test_columns_of_rows_that_are_longer_than_a_block_are_few_runs() -> None:
    start = np.arange(10_000) * 8 * MIB
    demand = DemandedRuns(start + BLOCK_BYTES, start + 8 * MIB, np.full(len(start), 40_000))
    assert len(demands_of([demand], sections := np.arange(2500))) == 1
    assert len(demands_of([demand[:100]], sections)) == 100  # a small read reads no block that it does not want


def copies(rank: int, size: int) -> Shard:
    return Shard(np.zeros_like(WHOLE), WHOLE.shape, (0, 0))  # nothing says that they are replicas


def columns(rank: int, size: int) -> Shard:
    return split(np.zeros_like(WHOLE), rank, size, axis=1)


def bytes_out_of_nodes(cluster: Cluster) -> int:
    eventually(lambda: cluster.bytes_out_of_nodes() >= WHOLE.nbytes)
    time.sleep(2)  # the counters come with the next polls
    return cluster.bytes_out_of_nodes()


def allocate(layout: Callable[[int, int], Shard], readers: int) -> list[Shard]:
    return [layout(rank, readers) for rank in range(readers)]


def restore_and_check(job: Job, shards: list[Shard]) -> None:
    assert job.each(lambda ckpt: ckpt.restore({"w": shards[ckpt.rank]})) == [1] * job.size
    for shard in shards:
        assert np.array_equal(shard.data, WHOLE[:, shard.offset[1] :][:, : shard.data.shape[1]])


@pytest.fixture
def saved(cluster: Cluster) -> Cluster:
    with cluster.launch("run", 4) as job:
        job.commit(1, WHOLE)
    cluster.stop_agents()
    return cluster


@pytest.mark.parametrize(("layout", "delivered"), [(copies, HOSTS), (columns, 1)])
def test_storage_serves_each_block_once(saved: Cluster, layout: Callable[[int, int], Shard], delivered: int) -> None:
    with saved.launch("run", HOSTS, hosts=HOSTS, read_only=True) as job:
        restore_and_check(job, allocate(layout, HOSTS))
    assert bytes_out_of_nodes(saved) <= 1.05 * WHOLE.nbytes
    served = [agent_traffic(saved.store, f"host-{host}").bytes_out for host in range(HOSTS)]
    assert sum(served) <= delivered * WHOLE.nbytes
    assert max(served) <= 1.5 * np.mean(served)


@pytest.mark.parametrize("layout", [copies, columns])
@pytest.mark.parametrize(
    "ailment", ["dead", "frozen", "crawling", "forever loading", "cut off from storage", "corrupting"]
)
def test_an_ailing_peer_does_not_send_its_readers_to_storage(
    saved: Cluster, ailment: str, layout: Callable[[int, int], Shard]
) -> None:
    host = saved.host(f"host-{HOSTS - 1}")
    script = Path(__file__).parents[2].joinpath("support", "ailing_agent.py")
    command = [sys.executable, str(script), ailment, "agent", "--store", saved.store, "--host", host]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as agent:
        try:
            eventually(lambda: agent_pid(saved.store, host) == agent.pid)
            job = saved.launch("run", HOSTS, hosts=HOSTS, read_only=True)
            # This can take seconds. If a host had asked already, the leader would stop waiting for the others.
            shards = allocate(layout, HOSTS - 1)
            # Its own rank wants nothing, and may be left waiting for its frozen agent. It is a home like any other.
            with ThreadPoolExecutor(1) as bystander:
                bystander.submit(job.ranks[-1].restore, {})
                try:
                    restore_and_check(Job(job.ranks[:-1]), shards)
                finally:
                    agent.kill()
            job.close()
        finally:
            agent.kill()
        assert agent.stdout is not None
        assert f"asked for {'blocks' if layout is copies else 'strips'}" in agent.stdout.read()
    # Its eighth is read again by one stand-in each, and not by all seven readers.
    assert bytes_out_of_nodes(saved) <= 1.3 * WHOLE.nbytes


def test_a_host_that_does_not_share_still_restores(saved: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SHARDLINE_PEER_PORTS", "off")
    with saved.launch("run", 3, hosts=3, read_only=True) as job:
        restore_and_check(job, allocate(copies, 3))
    assert bytes_out_of_nodes(saved) >= 3 * WHOLE.nbytes


def test_columns_of_many_small_chunks_take_an_agent_no_more_than_a_fixed_window(cluster: Cluster) -> None:
    """Each of the 256 columns has a piece of each of the 8,192 rows. Held all at once, those two million take 1 GiB."""
    whole = tensor_of(1, (8192, 2048))
    with cluster.launch("run", 1, stall_limit=PATIENCE) as job:
        rows = [Shard(whole[row : row + 1], whole.shape, (row, 0)) for row in range(len(whole))]
        assert job.ranks[0].save(1, {"w": rows}).wait(PATIENCE).status == "committed"
    with cluster.launch("run", 2, site="reader", hosts=1, read_only=True) as job:
        shards = [split(np.zeros_like(whole), column, 256, axis=1) for column in range(256)]
        job.each(lambda ckpt: ckpt.restore({"w": shards[ckpt.rank :: 2]}))
    assert np.array_equal(np.hstack([shard.data for shard in shards]), whole)
    assert peak_memory_bytes(cluster.agent("reader-0")) < 350 * MIB


def test_an_agent_holds_its_share_and_a_window_whatever_it_delivers(cluster: Cluster) -> None:
    """At worst, an agent has its whole share at once, and 8 MiB in each of 12 slots and 8 buffers for fragments."""
    whole = np.arange(1 << 26, dtype=np.int64).reshape(1 << 13, -1)  # 512 MiB
    with cluster.launch("run", 1, stall_limit=PATIENCE) as job:
        job.commit(1, whole)
    with cluster.launch("run", 4, hosts=4, site="reader", read_only=True) as job:
        agents = [cluster.agent(f"reader-{host}") for host in range(4)]
        idle = np.array([peak_memory_bytes(agent) for agent in agents])
        copies = [np.zeros_like(whole) for _ in range(4)]
        job.each(lambda ckpt: ckpt.restore({"w": copies[ckpt.rank]}))
    assert all(np.array_equal(copy, whole) for copy in copies)
    beyond_share = np.array([peak_memory_bytes(agent) for agent in agents]) - whole.nbytes / 4
    heap = 16 * MIB
    assert max(beyond_share - idle) < (12 + 8) * 8 * MIB + heap
    assert beyond_share.mean() < 200 * MIB


def test_a_host_reads_once_what_its_ranks_read_aside_one_after_the_other(cluster: Cluster) -> None:
    with cluster.launch("run", 1) as job:
        assert job.save(1, lambda _: {"a": "first", "b": "second"}).status == "committed"
    with cluster.launch("run", 3, site="reader", hosts=1) as job, contextlib.ExitStack() as stack:
        pins = [stack.enter_context(each.pin()) for each in job.ranks]
        assert pins[0] and pins[0].read_aside("a") == {"a": "first"}
        with cluster.frozen(*(node.name for node in cluster.processes("node"))):
            assert [each.read_aside("a") for each in pins[1:] if each] == [{"a": "first"}] * 2
        assert [each.read_aside("b") for each in pins if each] == [{"b": "second"}] * 3
