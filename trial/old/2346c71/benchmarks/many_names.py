"""What torchtitan's 405B state, with its 14,400 names on every rank, costs the leader. Exits with 1 on a missed limit.

    python benchmarks/many_names.py
    python benchmarks/many_names.py --stages 8      # each pipeline stage has its own eighth of the names

As in `headroom.py`, the store and the agents' code are real, a process plays many hosts, and there are no workers. The
names and shapes are those of `shardline bench --model torchtitan`, with one byte for each row of a tensor. Every host
also has a name of its own, as torchtitan's data loader does. Each size runs with the tiny entries and without them.
"""

import asyncio
import os
import time
from dataclasses import replace
from functools import cache, partial
from typing import Any

import headroom
import numpy as np
import typer
from headroom import PATIENCE, heartbeats, launched, order

from shardline.admin.client import Admin
from shardline.agent import calls
from shardline.agent.save.host_layout import HostLayout
from shardline.agent.save.state import Staging
from shardline.agent.worker_channel import Call
from shardline.bench import meters
from shardline.bench.figures import Figures
from shardline.bench.job import own_store, unwind_on_signals
from shardline.bench.rank import optimizer_entries
from shardline.bench.workload import Model, Workload, WorkloadLayout
from shardline.format.records import Attempt
from shardline.format.tables import pack_layout
from shardline.plan.boxes import VALUE, Tensor
from shardline.plan.layout import Layout, arena_offsets, sizes_of
from shardline.protocol import agent_api as api
from shardline.protocol.coordinator_api import LaunchId, LaunchMember
from shardline.rpc.config import parse_address
from shardline.rpc.host_channel import Arena
from shardline.worker.state import Box, layout_of

FIRST_SAVE_SECONDS, PEAK_MIB, RATIO, ADDED_SECONDS, SMALL_JOB = 5.0, 1536, 2.0, 1.0, 256
HEARTBEAT_SECONDS = 1.0
"""A standby takes over after this much silence."""


@cache
def whole_layout(stage: int, stages: int, has_tiny: bool) -> Layout:
    """Return the layout of a rank that has all of a stage to itself."""
    pieces = Workload(Model.TORCHTITAN, 5 * 10**12, 2048).pieces(WorkloadLayout(1), 0)
    boxes = [Box(each.name, "uint8", (each.shape[0], 1), (0, 0), (each.shape[0], 1), 1) for each in pieces]
    tiny = [
        Box(name, "float32", (), (), (), 4) if isinstance(value, np.ndarray) else Box(name, VALUE, (), (), (), 9)
        for name, value in optimizer_entries(0).items()
    ]
    own = [some[len(some) * stage // stages : len(some) * (stage + 1) // stages] for some in (boxes, tiny * has_tiny)]
    return layout_of([*own[0], *own[1], Box("~loader", VALUE, (), (), (), 100)], 0)[0]


class Host(headroom.Host):
    def __init__(self, *arguments: Any, stages: int, has_tiny: bool, **options: Any) -> None:
        super().__init__(*arguments, **options)
        layouts = [self._layout_of(rank, stages, has_tiny, options["writers"]) for rank in self.ranks]
        self.layouts, self.rows = list(map(pack_layout, layouts)), [len(each.boxes) for each in layouts]
        self.arena = Arena.create("arena", max(arena_offsets(sizes_of(each.boxes))[1] for each in layouts))
        if self.world_size == options["writers"]:  # or one host's packing would stall the others of this process
            self.launch.saves._layout = HostLayout(self.ranks, self.layouts)

    def _layout_of(self, rank: int, stages: int, has_tiny: bool, writers: int) -> Layout:
        stage, part = divmod(rank, parts := self.world_size // stages)
        whole = whole_layout(stage, stages, has_tiny)
        is_sharded = np.array([bool(tensor.shape) for tensor in whole.tensors])
        lo, hi = whole.boxes.lo.copy(), whole.boxes.hi.copy()
        lo[is_sharded, 0], hi[is_sharded, 0] = (hi[is_sharded, 0] * edge // parts for edge in (part, part + 1))
        boxes = replace(whole.boxes, lo=lo, hi=hi, rank=whole.boxes.rank + rank)
        loader = Tensor(f"~loader.{self.ranks[0] % writers}", VALUE, ())
        return Layout([*whole.tensors[:-1], loader], boxes[boxes.volumes() > 0])

    async def join(self) -> None:
        members = [
            LaunchMember(each + 1, each, self.world_size, False, overwrite=True, mirror=False) for each in self.ranks
        ]
        self.workers = [self.launch.add(member, self.channel) for member in members]
        self.running = asyncio.create_task(self.launch.run())
        await calls.join(self.launch, self.workers[0], Call(self.channel, 0), PATIENCE)

    async def save(self, step: int, is_snapshot: bool = False) -> None:
        attempt, now = Attempt(step, 0, is_snapshot=is_snapshot), time.monotonic()
        for worker, layout, rows in zip(self.workers, self.layouts, self.rows, strict=True):
            staged = api.Staged(
                attempt, layout, bytes(8 * rows), now + PATIENCE, False, (), copied=(now, now), sequence=step
            )
            self.launch.stage(worker, Staging(self.channel, staged, self.arena))
        if is_snapshot:
            while (status := (await self._next(api.Whole)).status).attempt != attempt or not status.outcome:
                pass
        else:
            while (outcome := (await self._next(api.Decided)).outcome).attempt != attempt:
                pass
            assert outcome.status == "committed" and not outcome.warnings, outcome


def measure(writers: int, stages: int, has_tiny: bool, processes: int, restores: bool) -> Figures:
    figures: Figures = {}
    host: Any = partial(Host, stages=stages, has_tiny=has_tiny)
    with own_store(etcd=3) as store, heartbeats(store, figures):
        port = parse_address(Admin(store.store, timeout=PATIENCE).status().leader)[1]
        leader = next(each.pid for each in store.processes if each.role == "coordinator" and each.port == port)

        def phase(name: str, *words: object) -> None:
            with meters.cpu(figures, name, [leader]):
                order(pipes, *words)
            figures[f"{name}_peak"] = meters.peak_memory_bytes(leader) / 2**20

        with launched(store.store, LaunchId("run", "writers"), writers, writers, processes, host) as pipes:
            order(pipes, "join")
            phase("first", "save", 1)
            phase("snapshot", "save", 2, True)
            phase("later", "save", 3)
            order(pipes, "leave")
        if restores:
            with launched(store.store, LaunchId("run", "readers"), writers * 3 // 2, writers, processes, host) as pipes:
                order(pipes, "join")
                phase("restore", "plan_restore")
                figures["host_planning_seconds"] = order(pipes[:1], "time_planning")
    return figures


def main(writers: int = 2048, stages: int = 1, processes: int = headroom.PROCESSES, restores: bool = True) -> None:
    unwind_on_signals()
    small, small_plain = (measure(SMALL_JOB, stages, has_tiny, processes, False) for has_tiny in (True, False))
    full, plain = measure(writers, stages, True, processes, restores), measure(writers, stages, False, processes, False)
    first = "first_cpu_seconds"
    rows = [
        ("Leader's CPU for a first save (s)", full[first], FIRST_SAVE_SECONDS),
        ("... over the same without the tiny entries", full[first] / plain[first], RATIO),
        (f"... what they add at {SMALL_JOB} ranks (s)", small[first] - small_plain[first], ADDED_SECONDS),
        ("Leader's peak memory in a first save (MiB)", full["first_peak"], PEAK_MIB),
        ("... over the same without the tiny entries", full["first_peak"] / plain["first_peak"], RATIO),
        ("Leader's CPU for a later save (s)", full["later_cpu_seconds"], None),
        ("Leader's CPU for a later snapshot, unmirrored (s)", full["snapshot_cpu_seconds"], None),
        ("Slowest answer to a heartbeat (s)", full["slowest_heartbeat_seconds"], HEARTBEAT_SECONDS),
        ("Changes of leader", full["changes_of_leader"], 0),
    ]
    if restores:
        rows += [
            (f"Leader's CPU to plan a restore on {writers * 3 // 2} ranks (s)", full["restore_cpu_seconds"], None),
            ("One host's CPU for its lookup (s)", full["host_planning_seconds"], None),
            ("Leader's peak memory in all of this (MiB)", full["restore_peak"], PEAK_MIB),
        ]
    print(f"{writers} writers in {stages} stages, load {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")
    print("| | Measured | Limit |\n|---|--:|--:|")
    misses = [limit is not None and value > limit for _, value, limit in rows]
    for (name, value, limit), is_miss in zip(rows, misses, strict=True):
        print(f"| {name} | {value:.2f} | {'' if limit is None else limit}{' MISSED' * is_miss} |")
    raise typer.Exit(1 if any(misses) else 0)


if __name__ == "__main__":
    typer.run(main)
