"""Stall, commit and serving rates, each beside what the machine can do in the same run. Needs 32 cores and 60 GB.

    python benchmarks/hardware.py [stall real-size overlap busy commit back-to-back agent node four-runs]

Prints a line of JSON for each measurement. Lists are one figure for each save or restore, in order.
"""

import asyncio
import json
import os
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from itertools import cycle, islice
from pathlib import Path
from threading import Barrier
from typing import Annotated

import floors
import typer

from shardline.bench.figures import Figures
from shardline.bench.job import BenchJob, BenchSettings, Trainer, own_store, unwind_on_signals
from shardline.bench.machines import Machines
from shardline.bench.workload import Model, Workload, WorkloadLayout
from shardline.format.records import SaveId
from shardline.format.segments import Segment, check, encode, spans_of
from shardline.limits import SECTION_BYTES
from shardline.protocol.messages import Done
from shardline.protocol.node_api import Fragment, GetRecords, PutFragment
from shardline.rpc.client import Client
from shardline.rpc.config import token_from_environment
from shardline.runtime.buffers import carve

GIB = 1 << 30
USUAL = BenchSettings(Workload(Model.DENSE, 4 * GIB, writers=16), readers=(), saves=4, keep_last=1)
IN_MEMORY = Path("/dev/shm")

Listener = Callable[[str], None]
Results = dict[str, Sequence[float]]


@contextmanager
def job_of(settings: BenchSettings, parent: Path | None = None, hear: Listener = lambda _: None) -> Iterator[BenchJob]:
    with own_store(parent) as store, BenchJob(settings, store, Machines(), hear, count_traffic=False) as job:
        yield job
    os.sync()


def saves_of(settings: BenchSettings, hear: Listener = lambda _: None) -> list[Figures]:
    with job_of(settings, hear=hear) as job:
        saves = job.save()
        job.restore(WorkloadLayout(settings.workload.writers))  # checks every byte
    return saves


def stall(settings: BenchSettings = USUAL) -> Results:
    """The last figure is the first save of a launch that has restored."""
    with job_of(settings) as job:
        saves = [*job.save(), job.resume()]
    return {
        "stall_seconds": [save["stall_seconds"] for save in saves],
        "stall_over_copy": [save["stall_seconds"] / save["copy_seconds"] for save in saves],
    }


def real_size() -> Results:
    return stall(replace(USUAL, workload=Workload(Model.DENSE, 4 * 2_440_000_000, writers=4), saves=2))


def overlap() -> Results:
    return stall(replace(USUAL, trainer=Trainer.OVERLAPPING))


def busy() -> Results:
    saves = saves_of(replace(USUAL, trainer=Trainer.BUSY))
    return {
        "slowest_loop_on_its_core": [1 - save["slowest_loop_idle_ratio"] for save in saves],
        "slowest_loop_speed": [1 - save["slowest_loop_loss_ratio"] for save in saves],
        "mean_loop_speed": [1 - save["all_loops_loss"] / save["workers"] for save in saves],
    }


def commit() -> Results:
    """Each save has its own floor, taken just before it. Neither runs while the disk still frees what came before."""
    plain: list[float] = []

    def take_floor(progress: str) -> None:
        if progress.startswith("Saving"):
            _let_disk_settle()
            plain.append(floors.durable_writes(6 * GIB))
            _let_disk_settle()

    saves = saves_of(USUAL, take_floor)
    rates = [save["stored_bytes"] / save["commit_seconds"] for save in saves]
    return {
        "plain_gb_per_second": [rate / 1e9 for rate in plain],
        "commit_seconds": [save["commit_seconds"] for save in saves],
        "of_plain": [rate / floor for rate, floor in zip(rates, plain, strict=True)],
        "agent_cpu_seconds_per_gb": [save["agents_cpu_seconds"] / save["unique_bytes"] * 1e9 for save in saves],
        "node_cpu_seconds_per_gb": [save["nodes_cpu_seconds"] / save["stored_bytes"] * 1e9 for save in saves],
    }


def _let_disk_settle() -> None:
    time.sleep(2)
    os.sync()


def back_to_back() -> Results:
    """Saves come one after another, and each commit retires the one before."""
    before = floors.durable_writes(6 * GIB)
    saves = saves_of(USUAL)
    plain = (before + floors.durable_writes(6 * GIB)) / 2
    return {
        "commit_seconds": [save["commit_seconds"] for save in saves],
        "of_plain": [save["stored_bytes"] / save["commit_seconds"] / plain for save in saves],
    }


def agent() -> Results:
    """One agent feeds 8 workers, from nodes whose files are in memory. Read-only, so they prepare no save."""
    with job_of(replace(USUAL, workload=Workload(Model.DENSE, 12 * GIB, writers=16), saves=1), IN_MEMORY) as job:
        job.save()
        restores = [job.restore(WorkloadLayout(8, read_only=True)) for _ in range(3)]
    raw, rates = floors.loopback(8 * GIB), [each["unique_bytes"] / each["restore_seconds"] for each in restores]
    return {
        "gb_per_second": [rate / 1e9 for rate in rates],
        "of_loopback": [rate / raw for rate in rates],
        "agent_cpu_seconds_per_gb": [each["agents_cpu_seconds"] / each["unique_bytes"] * 1e9 for each in restores],
        "node_cpu_seconds_per_gb": [each["nodes_cpu_seconds"] / each["unique_bytes"] * 1e9 for each in restores],
    }


def node() -> Results:
    """One node, with its files in memory, serves whole fragments to 16 clients that check them."""
    with own_store(IN_MEMORY) as store, ProcessPoolExecutor(16) as clients:
        addresses = [f"127.0.0.1:{store.process('node-0').port}"] * 16
        held = list(clients.map(put_fragments, addresses))
        rates = []
        for _ in range(3):
            started = time.monotonic()
            rates.append(sum(clients.map(get_fragments, addresses, held)) / (time.monotonic() - started))
    raw = floors.loopback(8 * GIB)
    return {"gb_per_second": [rate / 1e9 for rate in rates], "of_loopback": [rate / raw for rate in rates]}


def put_fragments(address: str) -> list[Fragment]:
    async def put(client: Client) -> Fragment:
        fragment = Fragment(SaveId("bench", 1), Segment(int.from_bytes(os.urandom(7)), SECTION_BYTES, 4, 2), 0)
        data, coded = os.urandom(SECTION_BYTES), carve(memoryview(bytearray(2 * SECTION_BYTES)), 6, size_of(fragment))
        encode(fragment.segment, spans_of(data), coded)
        await client.call(address, PutFragment(fragment), Done, payload=coded[0])
        client.close()
        return fragment

    return [asyncio.run(put(Client(token_from_environment()))) for _ in range(8)]


def get_fragments(address: str, fragments: list[Fragment]) -> int:
    async def get(client: Client) -> int:
        records, wanted = memoryview(bytearray(size_of(fragments[0]))), list(islice(cycle(fragments), 64))
        for fragment in wanted:
            await client.call(address, GetRecords(fragment, tuple(fragment.segment.blocks)), Done, into=records)
            assert check(fragment.segment, 0, fragment.segment.blocks, records).all()
        client.close()
        return len(wanted) * len(records)

    return asyncio.run(get(Client(token_from_environment())))


def size_of(fragment: Fragment) -> int:
    return fragment.segment.fragment_size


def four_runs() -> Results:
    """One run saves 4 GiB. Then four save 1 GiB each at once; and again, with a fifth restoring 1 GiB among them."""
    (alone,) = saves_of(replace(USUAL, saves=1))
    small = replace(USUAL, workload=Workload(Model.DENSE, GIB, writers=4), saves=1)
    with own_store() as store, ExitStack() as stack, ThreadPoolExecutor(5) as threads:
        together: Barrier | None = None

        def start_together(progress: str) -> None:
            if together and progress.startswith(("Saving", "Restoring")):
                together.wait()

        reader, *writers = (
            stack.enter_context(BenchJob(small, store.store, Machines(), start_together, count_traffic=False))
            for _ in range(5)
        )
        reader.save()
        restores = [reader.restore(WorkloadLayout(4))]
        together = Barrier(4)
        seconds = max(saves[0]["commit_seconds"] for saves in threads.map(BenchJob.save, writers))
        together = Barrier(5)
        restoring = threads.submit(reader.restore, WorkloadLayout(4))
        among = max(saves[0]["commit_seconds"] for saves in threads.map(BenchJob.save, writers))
        restores.append(restoring.result())
    return {
        "commit_seconds_one_four_and_four_with_a_restore": [alone["commit_seconds"], seconds, among],
        "four_of_one": [alone["commit_seconds"] / seconds],
        "restore_seconds_alone_and_among_them": [restore["restore_seconds"] for restore in restores],
    }


MEASUREMENTS: dict[str, Callable[[], Results]] = {
    each.__name__.replace("_", "-"): each
    for each in (stall, real_size, overlap, busy, commit, back_to_back, agent, node, four_runs)
}


def main(names: Annotated[list[str] | None, typer.Argument(help="By default, all.")] = None) -> None:
    unwind_on_signals()
    for name in names or MEASUREMENTS:
        results = {key: [round(value, 3) for value in values] for key, values in MEASUREMENTS[name]().items()}
        print(json.dumps({"name": name} | results), flush=True)


if __name__ == "__main__":
    typer.run(main)
