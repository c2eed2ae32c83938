"""Shardline beside PyTorch DCP at its best and beside the hardware, as ratios of medians within one run.

    python -m benchmarks.ratios [fsdp hsdp ddp many tiny columns uneven] [--stores folder,nodes] [--scale 1]

Every save has new bytes, every restored byte is checked, and a time is the slowest rank's. Eight ranks share a host,
which is a name and an agent. Each workload prints a line of JSON with its medians in ms, and then the ratios follow.

    copy, read_all           a plain copy of the rank's share of the unique bytes; one pass over all that it holds
    raw_write, raw_read      the unique bytes with direct I/O and fsync, and cold
    dcp_*                    the stall of async_save with a process and a cache; save; load, cold and cached
    STORE_stall, _commit     `save` until it returns, and until it is committed; `_first` is a launch's first
    STORE_snap, _held        `snapshot` until it returns, and until it is mirrored
    turns_snap               the same with `compare_in_turns`
    STORE_memory, unique     MB of shared memory on a host after the snapshots; MB of unique bytes
    STORE_call, _staged      `snapshot(overlap=True)` until it returns, and until it is copied
    STORE_mem_same, _mem     a restore from the hosts' memory on the writers' layout, and on the readers'
    STORE_cold               a restore on the readers' layout, with new agents and no page cache
    ..._join                 the constructor before that restore
"""

import json
import math
import os
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from statistics import median
from typing import Annotated, Any, NamedTuple

import numpy as np
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
import typer

from benchmarks.rivals.ranks import (
    Folder,
    Seconds,
    Shardline,
    async_options,
    drop_page_cache,
    host_of,
    record,
    run_ranks,
    scratch,
    start_together,
)
from benchmarks.rivals.storage import PlainFiles, time_plain
from benchmarks.rivals.tiny_job import time_tiny_jobs
from benchmarks.rivals.workloads import Layout, Tensors, Workload, workloads
from shardline.bench.job import own_store, unwind_on_signals
from shardline.torch import Checkpointer

_SPOILT = 999


class Ratio(NamedTuple):
    title: str
    above: str
    below: str
    """The medians that are added up, with spaces between them."""
    goals: dict[str, float]
    """By workload."""
    is_limit: bool = False
    factor: float = 1


RATIOS = [
    Ratio("DCP's stall over ours", "dcp_stall", "folder_snap", {"hsdp": 2, "ddp": 2}),
    Ratio("... with replicas compared in turns", "dcp_stall", "turns_snap", {"hsdp": 3, "ddp": 3}),
    Ratio("A host's shared memory over the unique bytes", "folder_memory", "unique", {"ddp": 4}, is_limit=True),
    Ratio("Our stall over one plain read", "folder_stall", "read_all", {"hsdp": 1.3, "ddp": 1.3}, is_limit=True),
    Ratio("DCP's stall over our call with overlap", "dcp_stall", "folder_call", {"fsdp": 16, "hsdp": 25}),
    Ratio("A commit to a folder, of plain writes", "raw_write", "folder_commit", {"fsdp": 0.9, "ddp": 0.7}),
    Ratio(
        "A commit to nodes, of plain writes with parity", "raw_write", "nodes_commit_first", {"fsdp": 0.9}, factor=1.5
    ),
    Ratio("A cold restore from a folder, of plain reads", "raw_read", "folder_cold", {"fsdp": 0.85}),
    Ratio("A cold restore from nodes, of plain reads", "raw_read", "nodes_cold", {"fsdp": 0.75}),
    Ratio("DCP's cold load over our cold resume", "dcp_cold", "folder_cold_join folder_cold", {"fsdp": 1.3, "hsdp": 2}),
    Ratio("DCP's cached load over our resume", "dcp_cached", "folder_mem_join folder_mem", {"fsdp": 2.5, "hsdp": 2}),
    Ratio("A restore from memory over a stall", "folder_mem_same", "folder_stall", {"many": 5}, is_limit=True),
    Ratio("A job that saves, over DCP's", "ours_save_all", "dcp_save_all", {"tiny": 1.25}, is_limit=True),
    Ratio("A job that loads, over DCP's", "ours_load_all", "dcp_load_all", {"tiny": 1.25}, is_limit=True),
]


@contextmanager
def _stopwatch(seconds: Seconds) -> Iterator[Callable[[str], None]]:
    """The ranks compare their laps only at the end, so that none waits for another in between."""
    laps, start = {}, start_together()
    yield lambda name: laps.update({name: time.perf_counter() - start})
    record(seconds, **laps)


def _on_rank_0(call: Callable[..., object], *arguments: object) -> None:
    dist.barrier()
    if dist.get_rank() == 0:
        call(*arguments)


def _settle(pause: float = 0.5) -> None:
    os.sync()
    time.sleep(pause)


def _shared_gb() -> float:
    return int(Path("/proc/meminfo").read_text().partition("Shmem:")[2].split()[0]) * 1024 / 1e9


def _join(store: str, **options: Any) -> Checkpointer:
    return Checkpointer(store, "run", host=host_of(dist.get_rank()), keep_last=1, **options)


def time_floors(state: Tensors, folder: Path, size: int, tries: int) -> Seconds:
    disk = time_plain(state, PlainFiles(folder, os.O_DIRECT), folder, size, tries, settle_seconds=0.5)
    seconds = {"raw_write": disk["commit"], "raw_read": disk["restore"]}
    source, target = (np.full(size // dist.get_world_size(), value, np.uint8) for value in (1, 2))
    for step in range(tries):
        state.fill(step)
        with _stopwatch(seconds) as lap:
            np.copyto(target, source)
            lap("copy")
        with _stopwatch(seconds) as lap:
            max(each.max(initial=0) for each in state.views)
            lap("read_all")
    return seconds


def time_dcp_saves(state: Tensors, folder: Path, tries: int, kinds: list[str]) -> Seconds:
    """Leaves step 0."""
    seconds, planner = {}, dcp.DefaultSavePlanner(enable_plan_caching=True)
    options = async_options(state.flat) if "stalls" in kinds else {}
    for number in range(tries + 1 if options else 0):
        state.fill(number)
        _on_rank_0(_settle)
        with _stopwatch(seconds) as lap:
            future = dcp.async_save(state.flat, storage_writer=Folder(folder).writer(0), planner=planner, **options)
            lap("dcp_stall" if number else "dcp_stall_first")
            future.result()
        _on_rank_0(shutil.rmtree, folder / "0")
    for step in reversed(range(tries if "stalls" in kinds else 1)):
        state.fill(step)
        _on_rank_0(shutil.rmtree, folder / str(step + 1), True)
        _on_rank_0(_settle)
        with _stopwatch(seconds) as lap:
            dcp.save(state.flat, storage_writer=Folder(folder).writer(step), planner=planner)
            lap("dcp_save")
    return seconds


def time_dcp_loads(state: Tensors, folder: Path, tries: int) -> Seconds:
    seconds = {}
    for name in ["dcp_cold", "dcp_cached"] * tries:
        state.fill(_SPOILT)
        if name == "dcp_cold":
            _on_rank_0(drop_page_cache, folder)
        with _stopwatch(seconds) as lap:
            dcp.load(state.flat, storage_reader=Folder(folder).reader(0))
            lap(name)
        state.check(0)
    return seconds


def time_our_saves(state: Tensors, kind: str, store: str, calls: list[tuple[str, str, bool]]) -> Seconds:
    """Each call has the names of its two laps, and whether it only warms up. The steps count from 1."""
    seconds, before = {}, _shared_gb()
    with _join(store, compare_in_turns=kind == "turns") as ckpt:
        ckpt.restore(state.ours)
        ckpt.prepare(state.ours)
        for step, (early, late, is_first) in enumerate(calls, 1):
            state.fill(step)
            _on_rank_0(_settle if early == "stall" else partial(time.sleep, 0.1))
            with _stopwatch(seconds) as lap:
                handle = (ckpt.save if early == "stall" else ckpt.snapshot)(step, state.ours, overlap=early == "call")
                lap(f"{kind}_{early}{'_first' * is_first}")
                ckpt.wait_staged() if early == "call" else handle.wait()
                lap(f"{kind}_{late}{'_first' * is_first}")
                assert handle.wait().status == ("committed" if early == "stall" else "held"), handle.wait()
        hosts = len(set(map(host_of, range(dist.get_world_size()))))
        record(seconds, **{f"{kind}_memory": (_shared_gb() - before) / hosts})
    return seconds


def time_our_restores(state: Tensors, name: str, ours: Shardline, folder: Path, step: int, tries: int) -> Seconds:
    seconds = {}
    for _ in range(tries):
        state.fill(_SPOILT)
        if name.endswith("cold"):
            _on_rank_0(ours.make_cold)
            _on_rank_0(drop_page_cache, folder)
        with _stopwatch(seconds) as lap:
            ckpt = _join(ours.store)
            lap(f"{name}_join")
        with ckpt, _stopwatch(seconds) as lap:
            assert ckpt.restore(state.ours) == step
            lap(name)
        state.check(step)
    return seconds


@contextmanager
def _store(kind: str, folder: Path) -> Iterator[str]:
    if kind == "folder":
        yield str(folder)
        return
    with own_store(folder) as local:
        yield local.store
    for name in local.env:
        del os.environ[name]


def measure(workload: Workload, stores: list[str], parts: list[str], tries: int, parent: Path | None) -> Seconds:
    seconds, (shapes, writers, readers) = {"unique": [workload.unique_bytes / 1e9]}, workload

    def run(layout: Layout, job: Callable[..., Seconds], *arguments: Any) -> None:
        seconds.update(run_ranks(math.prod(layout.mesh), partial(Tensors, shapes, layout), job, *arguments))

    with scratch(parent, settle_seconds=0) as folder:
        if "floors" in parts:
            run(writers, time_floors, folder, workload.unique_bytes, tries)
        if "dcp" in parts:
            run(writers, time_dcp_saves, folder, tries, parts)
        if "dcp" in parts and "restores" in parts:
            run(readers, time_dcp_loads, folder, tries)
    for kind in stores:
        calls = [("stall", "commit", number == 0) for number in range(tries + 1)]
        if is_first := kind == stores[0]:
            calls += [("snap", "held", number < 3) for number in range(tries + 5)] * ("stalls" in parts)
            calls += [("call", "staged", number == 0) for number in range(tries + 3)] * ("stalls" in parts)
        with scratch(parent, settle_seconds=0) as folder, _store(kind, folder) as store:
            ours = Shardline(store, math.prod(writers.mesh))
            restores = [("mem_same", writers), ("mem", readers)] * is_first + [("cold", readers)]
            try:
                run(writers, time_our_saves, kind, store, calls)
                for name, layout in restores * ("restores" in parts):
                    run(layout, time_our_restores, f"{kind}_{name}", ours, folder, len(calls), tries)
            finally:
                ours.make_cold()
    if "turns" in parts:
        with scratch(parent, settle_seconds=0) as folder:
            calls = [("snap", "held", number < 3) for number in range(tries + 5)]
            try:
                run(writers, time_our_saves, "turns", str(folder), calls)
            finally:
                Shardline(str(folder), math.prod(writers.mesh)).make_cold()
    return seconds


def ratios_of(workload: str, medians: dict[str, float]) -> Iterator[str]:
    for title, above, below, goals, is_limit, factor in RATIOS:
        with suppress(KeyError):
            value, goal = factor * medians[above] / sum(medians[each] for each in below.split()), goals[workload]
            is_met = value <= goal if is_limit else value >= goal
            verdict = f"{'<=' if is_limit else '>='} {goal:g}{'' if is_met else ', MISSED'}"
            yield f"{workload}: {title}: {value:.2f} ({verdict})"


def main(
    names: Annotated[list[str] | None, typer.Argument(help="By default fsdp, hsdp, ddp, many and tiny.")] = None,
    stores: Annotated[str, typer.Option(help="folder, nodes or both. Snapshots use the first.")] = "folder",
    parts: Annotated[str, typer.Option(help="Leave some out for a shorter run.")] = "floors,dcp,stalls,turns,restores",
    scale: Annotated[float, typer.Option(help="At 1, fsdp and hsdp have 4 GB, and ddp has 1.9 GB on each rank.")] = 1,
    ranks: Annotated[int, typer.Option(min=4, help="The writers. Three quarters as many read.")] = 16,
    tries: Annotated[int, typer.Option(min=1)] = 3,
    parent: Annotated[Path | None, typer.Option("--dir", help="A folder on the disk to use.")] = None,
    every_try: Annotated[bool, typer.Option(help="Print every try, and not only the medians.")] = False,
) -> None:
    unwind_on_signals()
    os.environ["SHARDLINE_ADDRESS"] = "127.0.0.1"
    lines, known = [], workloads(scale, ranks)
    names = names or ["fsdp", "hsdp", "ddp", "many", "tiny"]
    if unknown := set(names) - {*known, "tiny"}:
        raise typer.BadParameter(f"There is no workload {min(unknown)!r}. Choose from {', '.join(known)} and tiny.")
    for name in names:
        if name == "tiny":
            seconds = time_tiny_jobs(tries)
        else:
            seconds = measure(known[name], stores.split(","), parts.split(","), tries, parent)
        medians = {key: median(each) for key, each in seconds.items()}
        shown = {
            key: np.round(1000 * np.array(seconds[key] if every_try else each)).astype(int).tolist()
            for key, each in medians.items()
        }
        print(json.dumps({"workload": name, **shown}, separators=(",", ":")), flush=True)
        lines += ratios_of(name, medians)
    print(*lines, sep="\n")


if __name__ == "__main__":
    typer.run(main)
