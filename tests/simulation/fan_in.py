"""What one failing agent costs a restore in which every host wants a strip of every block.

    cd tests && python -m simulation.fan_in --hosts 192 --seeds 4

Partitions and caches are scaled down alike, to the proportions of 5 TB on 192 hosts: each home has 20 partitions, and
holds 3.2. A run on 192 hosts makes 737,280 requests, as the real restore does, and takes a quarter of an hour of one
core.
"""

import asyncio
import contextlib
import statistics
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from typing import Annotated, Any, NamedTuple
from unittest.mock import patch

import numpy as np
import typer

from shardline import Shard
from shardline.agent.restore import cache
from shardline.limits import BLOCK_BYTES
from shardline.plan.restore import owners, relays
from shardline.protocol.messages import Message
from shardline.protocol.node_api import GetRecords
from shardline.protocol.peer_api import GetBlocks
from shardline.tiers.interface import EXTENTS_AT_ONCE
from simulation.cluster import Cluster, Shape
from simulation.faults import next_message
from simulation.history import History, box_of
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play

PARTITIONS_PER_OWNER, PARTITIONS_HELD = 20, 3.2
PASSING_FAULTS = "paused", "cut off", "killed"
"""The agent is back after the fault, or its workers start another. All hosts must finish."""
LASTING_FAULTS = "paused for good", "cut off for good"
"""The other hosts must finish."""
_LOAD_FRACTION = 1 / 8
"""Reading a partition from storage takes this much of the time that serving it does: 0.4 s of 3 s at 5 TB."""


class Trial(NamedTuple):
    hosts: int
    fault: str = ""
    seed: int = 0
    pace_seconds: float = 2.0
    """About how long the restore takes with no fault. The simulator has no bandwidth, so this sets its latency."""
    fault_seconds: float = 3.0
    workers: int = 1
    """On each host."""


class Cost(NamedTuple):
    checkpoints_read: float
    seconds: float

    def is_within_limits(self, healthy: "Cost") -> bool:
        return self.checkpoints_read <= 1.25 * healthy.checkpoints_read and self.seconds <= 1.5 * healthy.seconds + 5


class _Matrix(Model):
    """Has a block for each row. `Model` would build the whole matrix for every rank."""

    def state(self, axis: int, rank: int, world_size: int, version: int) -> dict[str, Any]:
        sides = [np.arange(size) for size in self.shape]
        sides[axis] = np.array_split(sides[axis], world_size)[rank]
        values = sides[0][:, None] * self.shape[1] + sides[1] + box_of((1, 1), 0, 0, 1, version).data
        return {"w": Shard(values, self.shape, (int(sides[0][0]), int(sides[1][0])))}


@contextlib.contextmanager
def _partitions_of_one_block() -> Iterator[None]:
    with (
        patch.multiple(owners, PARTITION_BYTES=BLOCK_BYTES, WIDE_PARTITION_BYTES_MIN=0),
        patch.multiple(relays, _COLUMN_BYTES_MAX=BLOCK_BYTES),
        patch.multiple(cache, PARTITION_BYTES=BLOCK_BYTES, HELD_BYTES_MAX=int(PARTITIONS_HELD * BLOCK_BYTES)),
    ):
        yield


def measure(trial: Trial) -> Cost:
    """The seed chooses the agent, and the moment of its fault. The simulator checks every byte that a rank restores.

    With every fourth seed the fault comes while the hosts still plan, before the partitions have been dealt.
    """
    blocks, ranks = trial.hosts * PARTITIONS_PER_OWNER, trial.hosts * trial.workers
    model = _Matrix("main", (blocks, BLOCK_BYTES // 8))

    async def script(cluster: Cluster, history: History) -> Cost:
        victim, fraction = cluster.random.choice(cluster.hosts), cluster.random.uniform(0.02, 0.9)
        requests, blocks_read, is_time = 0, 0.0, asyncio.Event()

        def look(_: object, target: str, message: Message) -> None:
            nonlocal requests, blocks_read
            if isinstance(message, GetRecords) and message.fragment.segment.size >= 4 * BLOCK_BYTES:  # not the manifest
                blocks_read += len(message.blocks) / message.fragment.segment.k
            elif isinstance(message, GetBlocks):
                if (requests := requests + 1) > fraction * blocks * trial.hosts:
                    is_time.set()
                if requests % 20_000 == 0:
                    cluster.loop.forget_finished()

        writers = Job(cluster, history, model, Program([Action("save")], 8, axes=(0, 1), uses_all_hosts=True))
        assert await writers.changed.until(lambda: writers.is_over, 60) and not writers.errors
        cluster.network.latency = trial.pace_seconds / (2 * blocks / EXTENTS_AT_ONCE)
        for server in cluster.nodes.values():
            cluster.network.delays[server] = _LOAD_FRACTION * trial.pace_seconds / PARTITIONS_PER_OWNER / 2
        cluster.taps.append(look)
        program = Program([Action("restore")], ranks, read_only=True, axes=(0, 1), uses_all_hosts=True)
        readers = Job(cluster, history, model, program)
        await (next_message(cluster, "GetManifestHeader", 60) if trial.seed % 4 == 3 else is_time.wait())
        await _inflict(trial, cluster, victim)
        due = ranks - trial.workers * (trial.fault in LASTING_FAULTS)
        assert await readers.changed.until(lambda: sum(bool(each.version) for each in history.restores) >= due, 3000)
        assert not readers.errors
        done = [each for each in history.restores if each.version]
        return Cost(blocks_read / blocks, max(each.ended for each in done) - min(each.began for each in done))

    with _partitions_of_one_block():
        return play(script, Shape(domains=3, hosts=trial.hosts), trial.seed)


async def _inflict(trial: Trial, cluster: Cluster, host: str) -> None:
    agent, network = cluster.processes[f"agent@{host}"], cluster.network
    if trial.fault == "killed":
        agent.kill()
    elif trial.fault.startswith("paused"):
        agent.pause()
    elif trial.fault.startswith("cut off"):
        network.cuts += [({host}, set(cluster.machines())), (set(cluster.machines()), {host})]
    if trial.fault in PASSING_FAULTS:
        await asyncio.sleep(trial.fault_seconds)
        agent.resume()
        network.cuts.clear()
        network.retransmit()


def main(
    hosts: int = 192,
    seeds: int = 4,
    fault: Annotated[list[str] | None, typer.Option(help=f"Any of {PASSING_FAULTS + LASTING_FAULTS}.")] = None,
    pace_seconds: Annotated[float, typer.Option(help="About how long the healthy restore takes.")] = 2.0,
    fault_seconds: Annotated[float, typer.Option(help="How long a pause or a cut lasts.")] = 3.0,
    workers: Annotated[int, typer.Option(help="On each host.")] = 1,
    jobs: Annotated[int, typer.Option(help="How many processes to use. Each needs 8 GiB for 192 hosts.")] = 4,
) -> None:
    """Exit with 1 if a fault costs over 1.25 times the reads from storage, or 1.5 times the time plus 5 s."""
    is_missed = False
    with ProcessPoolExecutor(jobs, max_tasks_per_child=1) as pool:
        trial = Trial(hosts, "", 0, pace_seconds, fault_seconds, workers)
        without_fault = pool.submit(measure, trial)
        runs = {
            name: [pool.submit(measure, trial._replace(fault=name, seed=seed)) for seed in range(seeds)]
            for name in fault or PASSING_FAULTS
        }
        healthy = without_fault.result()
        print(f"{hosts} hosts, no fault: storage read {healthy.checkpoints_read:.3f} times, in {healthy.seconds:.1f} s")
        for name, futures in runs.items():
            costs = [each.result() for each in futures]
            reads, seconds = zip(*costs, strict=True)
            misses = sum(not cost.is_within_limits(healthy) for cost in costs)
            print(
                f"{name}: read {statistics.mean(reads):.3f} times (worst {max(reads):.3f}), "
                f"in {statistics.mean(seconds):.1f} s (worst {max(seconds):.1f}); {misses} of {seeds} over the limits",
                flush=True,
            )
            is_missed |= misses > 0
    raise typer.Exit(is_missed)


if __name__ == "__main__":
    typer.run(main)
