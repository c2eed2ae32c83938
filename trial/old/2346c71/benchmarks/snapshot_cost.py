"""What one overlapped snapshot costs a trainer, and how many full garbage collections the calls add.

    python benchmarks/snapshot_cost.py                         # 16 ranks, 294 FSDP2 tensors and 98 step counters
    python benchmarks/snapshot_cost.py --ranks 2 --layers 238  # 1,904 tensors in all
    python benchmarks/snapshot_cost.py --verb save

A job's step waits for its slowest rank, so each figure is of the slowest rank at each step. A rank's cost is the time
in the call, plus the time for which other threads then keep it from running. To find the second, the rank issues tiny
operations for a fixed time, as a trainer that is bound by Python does, and takes its CPU time from the wall time. That
needs spare cores. The same steps are run without any call first, which shows what the machine itself adds.
"""

import argparse
import gc
import multiprocessing
import os
import secrets
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from shardline.local import LocalStore
from shardline.torch import Checkpointer, tensors

WIDTH, WARM_UP_STEPS, BUSY_SECONDS = 128, 5, 0.05


class Costs(NamedTuple):
    """One rank's, with a number of seconds for each step."""

    lost: list[float]
    in_call: list[float]
    cpu_in_call: list[float]
    cpu_of_other_threads: list[float]
    full_collections: int


def seconds_kept_from_running() -> float:
    counter, started, cpu = torch.zeros(1), time.perf_counter(), time.thread_time()
    while time.perf_counter() - started < BUSY_SECONDS:
        counter.add_(1)
    return time.perf_counter() - started - (time.thread_time() - cpu)


def full_collections() -> int:
    return int(gc.get_stats()[2]["collections"])


def train(model: nn.Module, optimizer: torch.optim.Optimizer) -> None:
    model(torch.randn(4, WIDTH)).square().mean().backward()
    optimizer.step()
    optimizer.zero_grad()


def measure(model: nn.Module, optimizer: torch.optim.Optimizer, call: Any, steps: range) -> Costs:
    rows = np.zeros((len(steps), 4))
    gc.collect()
    collections = full_collections()
    for row, step in zip(rows, steps, strict=True):
        dist.barrier()
        started, cpu, all_cpu = time.perf_counter(), time.thread_time(), time.process_time()
        handle = call and call(step, {"model": model, "optimizer": optimizer, "step": step}, overlap=True)
        in_call, cpu_in_call = time.perf_counter() - started, time.thread_time() - cpu
        lost = in_call + seconds_kept_from_running()
        row[:] = lost, in_call, cpu_in_call, time.process_time() - all_cpu - (time.thread_time() - cpu)
        train(model, optimizer)
        if handle:  # A call that is skipped costs less, so none may be.
            assert (outcome := handle.wait(120)).status in ("committed", "held"), outcome
    return Costs._make([*rows.T.tolist(), full_collections() - collections])


def run_rank(rank: int, options: argparse.Namespace, folder: str, store: str, run: str) -> tuple[Costs, Costs]:
    torch.set_num_threads(1)
    if options.by_torch:
        tensors.is_on_host = lambda tensor: False
    dist.init_process_group("gloo", f"file://{folder}/group", world_size=options.ranks, rank=rank)
    model = nn.Sequential(*(nn.Linear(WIDTH, WIDTH) for _ in range(options.layers)))
    fully_shard(model, mesh=init_device_mesh("cpu", (options.ranks,)))
    train(model, optimizer := torch.optim.AdamW(model.parameters(), foreach=True))
    with Checkpointer(store, run, host=f"{run}-{rank // 8}") as ckpt:
        ckpt.wait_before_step(optimizer)
        call = getattr(ckpt, options.verb)
        measure(model, optimizer, call, range(WARM_UP_STEPS))
        steps = range(WARM_UP_STEPS, WARM_UP_STEPS + options.steps)
        result = measure(model, optimizer, None, steps), measure(model, optimizer, call, steps)
    dist.destroy_process_group()
    return result


def report(title: str, ranks: tuple[Costs, ...]) -> None:
    print(title)
    for field in Costs._fields[:-1]:
        slowest = 1000 * np.max([getattr(rank, field) for rank in ranks], axis=0)
        print(f"  {field.replace('_', ' '):22} mean {slowest.mean():6.1f} ms, worst {slowest.max():6.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--ranks", type=int, default=16)
    parser.add_argument("--layers", type=int, default=49, help="each has 6 FSDP2 tensors and 2 step counters")
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--verb", default="snapshot" if hasattr(Checkpointer, "snapshot") else "save")
    parser.add_argument("--by-torch", action="store_true", help="copy the tensors as if they were on a device")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, LocalStore(Path(folder, "store"), nodes=3) as local:
        os.environ.update(local.env, SHARDLINE_AGENT_IDLE_SECONDS="2", SHARDLINE_LOG_DIR=folder)
        os.environ["GLOO_SOCKET_IFNAME"] = "lo"
        arguments = options, folder, local.store, secrets.token_hex(8)
        with ProcessPoolExecutor(options.ranks, multiprocessing.get_context("spawn")) as pool:
            futures = [pool.submit(run_rank, rank, *arguments) for rank in range(options.ranks)]
            without, with_calls = zip(*(future.result() for future in futures), strict=True)
    report("With no calls:", without)
    report(f"With {options.verb}(overlap=True), slowest of {options.ranks} ranks, {options.steps} steps:", with_calls)
    added = max(b.full_collections - a.full_collections for a, b in zip(without, with_calls, strict=True))
    print(f"Full garbage collections added, on the worst rank: {added}")


if __name__ == "__main__":
    main()
