"""What the PyTorch layer adds to a stall, and how long a restore that agents share takes.

    python benchmarks/pytorch.py [--gib 4]

16 ranks on 4 hosts hold 300 DTensors each. The ways take turns, each save has new bytes, and each way's last save is
restored and checked. The timed restores are cold and onto HSDP, with a whole replica on each host. Prints JSON.
"""

import json
from contextlib import ExitStack
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from time import perf_counter
from typing import Any
from unittest import mock

import torch.distributed as dist
import typer
from peer_ranks import DTYPES, ROW_BYTES, Seconds, State, drop_page_cache, launch, record, start_together

import shardline
from shardline.bench.job import own_store, unwind_on_signals
from shardline.rpc.host_channel import stop_agent
from shardline.torch import Checkpointer, tensors

HOSTS, RANKS_PER_HOST = MESH = 4, 4
WAYS = "shards", "dtensors", "dtensors-by-torch"


def join(store: str, run: str, read_only: bool = False) -> Checkpointer:
    return Checkpointer(store, run, host=f"host{dist.get_rank() // RANKS_PER_HOST}", keep_last=1, read_only=read_only)


def stop_agents(store: str) -> None:
    for host in range(HOSTS):
        stop_agent(store, f"host{host}")


def time_stalls(state: State, store: str, saves: int) -> Seconds:
    seconds: Seconds = {}
    with ExitStack() as stack:
        checkpointers = {way: stack.enter_context(join(store, way)) for way in WAYS}
        for turn in range(saves + 1):  # the first gets the memory ready, and is not counted
            for number, (way, ckpt) in enumerate(checkpointers.items()):
                state.fill(step := turn * len(WAYS) + number)
                is_on_host = (lambda _: False) if way == "dtensors-by-torch" else tensors.is_on_host
                base: Any = super(Checkpointer, ckpt)
                front, held = (base, state.shards) if way == "shards" else (ckpt, state.dtensors)
                with mock.patch.object(tensors, "is_on_host", is_on_host):
                    start = start_together()
                    save = front.save(step, held)
                    stall = perf_counter() - start
                if (outcome := save.wait()) != shardline.Outcome("committed"):
                    raise RuntimeError(outcome)
                record(seconds if turn else {}, **{f"stall, {way}": stall})
                if turn == saves:
                    state.spoil(step)
                    front.restore(held)
                    state.check(step)
    return seconds


def time_restores(store: str, files: Path, rows: int, restores: int) -> Seconds:
    seconds: Seconds = {}
    state = State(MESH, rows, replicated=DTYPES)
    with join(store, "dtensors", read_only=True) as ckpt:
        (step,) = ckpt.steps()
    for _ in range(restores):
        state.spoil(step)
        dist.barrier()
        if dist.get_rank() == 0:
            stop_agents(store)
            drop_page_cache(files)
        dist.barrier()
        with join(store, "dtensors", read_only=True) as ckpt:
            start = start_together()
            ckpt.restore(state.dtensors)
            record(seconds, **{"restore, agents": perf_counter() - start})
        state.check(step)
    return seconds


def measure(state: State, store: str, files: Path, rows: int, saves: int, restores: int) -> Seconds:
    return time_stalls(state, store, saves) | time_restores(store, files, rows, restores)


def main(gib: float = 4, saves: int = 5, restores: int = 2) -> None:
    unwind_on_signals()
    rows = 16 * max(1, round(gib * 2**30 / ROW_BYTES / 16))
    with TemporaryDirectory(prefix="pytorch-") as folder, own_store(Path(folder)) as local:
        try:
            seconds: Seconds = launch(MESH, rows, measure, local.store, Path(folder), rows, saves, restores)
        finally:
            stop_agents(local.store)
    ratios = {way: median(seconds[f"stall, {way}"]) / median(seconds["stall, shards"]) for way in WAYS[1:]}
    print(json.dumps({"unique_bytes": rows * ROW_BYTES, "seconds": seconds, "stall_over_shards": ratios}))


if __name__ == "__main__":
    typer.run(main)
