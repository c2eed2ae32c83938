"""The repair of a dead node at the real size: 500 checkpoints of 5 TB in 20 runs, on 64 servers.

    PYTHONPATH=tests python benchmarks/repair.py --disks 1

The placement, and the leader's repair, node registry, manifest store and fragment map, are the product's. They run on
the simulator's virtual time, in which the leader's own work takes none, so its CPU time is given beside it. The nodes
are a model without payloads: a rebuild occupies the links of its server and of the first k holders, at 25 Gbit/s each
way.
"""

import asyncio
import json
import resource
import statistics
import time
from collections import Counter, defaultdict
from functools import cache
from typing import Any
from unittest import mock

import typer
from simulation.loop import Loop

from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.nodes.manifests import ManifestStore, _Summary
from shardline.coordinator.nodes.registry import NodeRegistry
from shardline.coordinator.upkeep.repair import Repair
from shardline.format.records import Checkpoint, Run, SaveId
from shardline.format.segments import Segment
from shardline.limits import NODE_POLL_SECONDS
from shardline.protocol.listing import pack_holding
from shardline.protocol.node_api import Rebuild
from shardline.rpc.config import split_named
from shardline.runtime import clock
from shardline.storage.placement import Stripe, placement_order

SERVERS, RUNS, SEGMENTS, SAVE_BYTES = 64, 20, 2560, 5 * 10**12
STRIPE = Stripe(8, 2, 1)
LINK_BYTES_PER_SECOND = 25e9 / 8


class Store:
    """Stands in for the record store, and for the client that calls the nodes."""

    def __init__(self, disks: int, kept_per_run: int) -> None:
        self.runs = {f"run{number}": Run(f"run{number}") for number in range(RUNS)}
        self.store = mock.Mock(draining=[])
        self.registry = NodeRegistry(mock.Mock(), mock.Mock())
        self.domains = {f"node{number}": f"server{number // disks}" for number in range(SERVERS * disks)}
        self.registry.nodes = {
            name: NodeState(name, name, True, domain=domain) for name, domain in self.domains.items()
        }
        records: Any = self
        self.manifest_store = ManifestStore(mock.Mock(), records, self.registry, len(self.domains))
        self.repair = Repair(records, records, self.registry, self.manifest_store)
        self.bytes_read = Counter[str]()
        self.finished: list[tuple[float, SaveId]] = []
        self._free_at = defaultdict[tuple[str, str], float](float)
        self._unsurveyed: list[tuple[str, Rebuild]] = []
        self._stripes = cache(self._deal)
        for serial in range(1, kept_per_run + 1):
            for run in self.runs.values():
                self._commit(run, serial)

    def _deal(self, seed: str) -> list[list[str]]:
        """A run's checkpoints share one deal here, since 500 would take long to work out."""
        orders = (placement_order(self.domains, {}, STRIPE, seed, number) for number in range(SEGMENTS))
        return [order[: STRIPE.k + STRIPE.m] for order in orders]

    def run(self, name: str) -> Run:
        return self.runs[name]

    async def call(self, address: str, request: Rebuild, *_: object, **__: object) -> None:
        (node, _address), segment, ends = split_named(address), request.fragment.segment, []
        sources = [split_named(source)[0] for _, source in request.holders[: segment.k]]
        uses = [(source, "out", segment.fragment_size) for source in sources]
        for name, way, size in [*uses, (node, "in", segment.k * segment.fragment_size)]:
            link = self.domains[name], way
            self._free_at[link] = max(self._free_at[link], clock.now()) + size / LINK_BYTES_PER_SECOND
            ends.append(self._free_at[link])
        await asyncio.sleep(max(ends) - clock.now())
        self.bytes_read.update(dict.fromkeys(sources, segment.fragment_size))
        self.finished.append((clock.now(), request.fragment.save))
        self._unsurveyed.append((node, request))

    async def keep_surveying(self) -> None:
        while True:
            await asyncio.sleep(NODE_POLL_SECONDS)
            while self._unsurveyed:
                name, request = self._unsurveyed.pop()
                node, fragment = self.registry.nodes[name], request.fragment
                added = pack_holding([(fragment.segment.id, fragment.index, True)])
                self.registry.set_holding(node, fragment.save, node.holdings.get(fragment.save, b"") + added)

    def _commit(self, run: Run, serial: int) -> None:
        save, held, stripes = SaveId(run.name, serial), defaultdict(list), self._stripes(run.name)
        segments = [Segment(clock.new_id(), SAVE_BYTES // SEGMENTS, STRIPE.k, STRIPE.m) for _ in stripes]
        for segment, stripe in zip(segments, stripes, strict=True):
            for index, node in enumerate(stripe):
                held[node].append((segment.id, index, True))
        for node, fragments in held.items():
            self.registry.set_holding(self.registry.nodes[node], save, pack_holding(fragments))
        run.checkpoints.append(Checkpoint(serial, serial, 1, 2048, SAVE_BYTES, ()))
        self.manifest_store._summaries[save] = _Summary(segments=segments)


async def measure(disks: int, kept_per_run: int, seconds: float) -> dict[str, float]:
    async def cpu_share(seconds: float) -> float:
        began = time.process_time()
        await asyncio.sleep(seconds)
        assert not any(task.done() and task.result() for task in tasks)
        return (time.process_time() - began) / seconds

    store = Store(disks, kept_per_run)
    tasks = [asyncio.create_task(job) for job in (store.repair.run(), store.keep_surveying())]
    await asyncio.sleep(20)
    idle = await cpu_share(20)
    dead, began = store.registry.nodes["node0"], clock.now()
    dead.up = False  # it was last seen long ago, so repair does not wait for it
    working = await cpu_share(seconds)
    reads = [store.bytes_read[name] for name in store.domains if name != dead.name]
    newest = [when for when, save in store.finished if save.serial == kept_per_run]
    is_whole = not any(each.lacking for save, each in store.repair.health.items() if save.serial == kept_per_run)
    takers = SERVERS - (disks == 1)
    return {
        "fragments_per_second": len(store.finished) / seconds,
        "share_of_links": sum(reads) / seconds / (takers * LINK_BYTES_PER_SECOND),
        "busiest_reads_over_mean": max(reads) / statistics.mean(reads),
        "newest_of_all_runs_whole_after_seconds": max(newest) - began if is_whole else float("nan"),
        "still_lacking": sum(each.lacking for each in store.repair.health.values()),
        "cpu_share_idle": idle,
        "cpu_share_repairing": working,
        "peak_memory_mib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024,
    }


def main(disks: int = 1, kept_per_run: int = 25, seconds: float = 150) -> None:
    figures = Loop(0).run(measure(disks, kept_per_run, seconds))
    print(json.dumps({name: round(value, 3) for name, value in figures.items()}))


if __name__ == "__main__":
    typer.run(main)
