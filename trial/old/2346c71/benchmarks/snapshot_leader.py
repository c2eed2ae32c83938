"""What a snapshot of 2,048 writers costs the leader, and how long the leader's part of it takes.

    python benchmarks/snapshot_leader.py

As in `headroom.py`, the store and the agents' code are real, a process plays many hosts, and a chunk is three bytes.
First come snapshots back to back, with mirrors that take no time. Then come steps of 20 s, in which the hosts' copies
end within half a second of each other, and each partner holds its mirror up for 9 to 10 s. Last, the job is idle.
"""

import asyncio
import os
import random
import statistics
import time
from collections.abc import Sequence
from multiprocessing.connection import Connection as Pipe

import headroom
import typer
from headroom import PATIENCE, TENSORS, launched, order

from shardline.admin.client import Admin
from shardline.agent.save.state import Staging
from shardline.bench import meters
from shardline.bench.figures import Figures
from shardline.bench.job import own_store, unwind_on_signals
from shardline.format.records import Attempt
from shardline.format.tables import pack_layout, unpack_layout
from shardline.plan.boxes import PER_RANK
from shardline.plan.layout import combine
from shardline.protocol import agent_api as api
from shardline.protocol.coordinator_api import LaunchId
from shardline.protocol.messages import Done
from shardline.protocol.peer_api import BeginMirror, PutMirror
from shardline.rpc.config import parse_address, token_from_environment
from shardline.rpc.connection import Connection
from shardline.rpc.server import listen, sending_keepalives, serve
from shardline.worker.state import Box, layout_of

CPU_LIMIT_SECONDS, HELD_LIMIT_SECONDS = 0.3, 1.0
STEP_SECONDS, MIRROR_SECONDS, COPIES_SECONDS = 20.0, 10.0, 0.5


class Host(headroom.Host):
    async def join(self) -> None:
        listener, requests = listen("127.0.0.1:0"), BeginMirror | PutMirror
        self.context.peer_address = "{}:{}".format(*listener.getsockname())
        self.serving = asyncio.create_task(
            serve(listener, token_from_environment(), requests, self._serve_peer, for_jobs=requests)
        )
        self.samples = [bytes(8 * TENSORS)] * len(self.ranks)  # each worker sends a fingerprint for each of its boxes
        await super().join()

    async def snapshot(self, step: int, copies_seconds: float, mirror_seconds: float) -> None:
        """The first host is the slowest in both, so the caller knows when the last copy and the longest mirror end."""
        lag = random.random() if self.ranks[0] else 1
        self.mirror_seconds = mirror_seconds * (0.9 + 0.1 * lag)
        await asyncio.sleep(copies_seconds * lag)
        attempt = Attempt(step, 0, is_snapshot=True)
        for worker, layout, samples in zip(self.workers, self.layouts, self.samples, strict=True):
            now = time.monotonic()
            staged = api.Staged(attempt, layout, samples, now + PATIENCE, False, (), copied=(now, now), sequence=step)
            self.launch.stage(worker, Staging(self.channel, staged, self.arena))
        while (status := (await self._next(api.Whole)).status).attempt != attempt or not status.outcome:
            pass
        assert status.outcome == "held", status

    async def change_one_layout(self) -> None:
        """As when a PerRank value outgrows its box on one rank."""
        if self.ranks[0] == 0:
            layout = unpack_layout(self.layouts[0])
            value = layout_of([Box("rng", PER_RANK, (self.world_size,), (0,), (1,), 256)], 0)[0]
            self.layouts[0] = pack_layout(combine([layout, value]))
            self.samples[0] += bytes(8)

    async def _serve_peer(self, request: BeginMirror | PutMirror, connection: Connection) -> Done:
        mirrors = self.launch.saves.mirrors
        if isinstance(request, BeginMirror) and self.mirror_seconds:
            async with sending_keepalives(connection):
                await asyncio.sleep(self.mirror_seconds)
        if await (mirrors.begin(request) if isinstance(request, BeginMirror) else mirrors.put(request, connection)):
            self.launch.report_status(urgently=True)
        return Done()


def take(pipes: list[Pipe], leader: int, step: int, is_paced: bool) -> tuple[float, float]:
    """Return the leader's CPU, and the time until held beyond the last copy and the longest delay of a mirror."""
    figures: Figures = {}
    delays, started = (COPIES_SECONDS, MIRROR_SECONDS) if is_paced else (0, 0), time.monotonic()
    with meters.cpu(figures, "leader", [leader]):
        order(pipes, "snapshot", step, *delays)
        beyond = time.monotonic() - started - sum(delays)
        time.sleep(max(0.1, started + STEP_SECONDS * is_paced - time.monotonic()))  # the hosts call once more
    return figures["leader_cpu_seconds"], beyond


def report(name: str, values: Sequence[float], limit: float | None = None) -> bool:
    is_miss = limit is not None and max(values) > limit
    print(f"| {name} | {statistics.mean(values):.2f} | {max(values):.2f} | {limit or ''}{' MISSED' * is_miss} |")
    return is_miss


def main(writers: int = 2048, snapshots: int = 10, steps: int = 3, processes: int = headroom.PROCESSES) -> None:
    unwind_on_signals()
    with own_store(etcd=3) as store:
        port = parse_address(Admin(store.store, timeout=PATIENCE).status().leader)[1]
        leader = next(each.pid for each in store.processes if each.role == "coordinator" and each.port == port)
        with launched(store.store, LaunchId("run", "writers"), writers, writers, processes, Host) as pipes:
            order(pipes, "join")
            first, *quick = (take(pipes, leader, step, False) for step in range(1, snapshots + 2))
            order(pipes, "change_one_layout")
            changed = take(pipes, leader, snapshots + 2, False)
            paced = [take(pipes, leader, snapshots + 3 + step, True) for step in range(steps)]
            idle: Figures = {}
            with meters.cpu(idle, "leader", [leader]):
                time.sleep(STEP_SECONDS * bool(steps))
    print(f"{writers} writers in {processes} processes, load {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")
    print("| Seconds | Mean | Worst | Limit |\n|---|--:|--:|--:|")
    misses = [
        report("Leader's CPU for a snapshot", [cpu for cpu, _ in quick], CPU_LIMIT_SECONDS),
        report("From the last copy until held", [held for _, held in quick], HELD_LIMIT_SECONDS),
    ]
    if paced:
        misses.append(report("The same, beyond a mirror of 10 s", [held for _, held in paced], HELD_LIMIT_SECONDS))
        report("Leader's whole CPU in a step of 20 s", [cpu for cpu, _ in paced])
        report("Leader's whole CPU in 20 s without a snapshot", [idle["leader_cpu_seconds"]])
    report("Leader's CPU for a launch's first snapshot, which it must plan", first[:1])
    report("From the last copy until that one is held", first[1:])
    report("Leader's CPU for a snapshot after one rank's layout has changed", changed[:1])
    report("From the last copy until that one is held", changed[1:])
    raise typer.Exit(1 if any(misses) else 0)


if __name__ == "__main__":
    typer.run(main)
