"""What one call of each system costs a trainer at the real size, for lost_time.py. A copy does not scale with links.

The cost is the time in the call, plus the time for which other threads then keep the trainer from running, until the
call has its outcome. The trainer issues tiny operations all the while, as one that is bound by Python does. What the
machine takes from such a loop when there is no call is subtracted, for all systems alike.
"""

import logging
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from statistics import mean, median
from typing import Any

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from lost_time_model import Stall
from peer_ranks import ROW_BYTES, Seconds, State, launch, record, start_together
from torch.distributed._state_dict_utils import _create_cpu_state_dict
from torch.distributed.checkpoint.staging import BlockingAsyncStager, DefaultStager, StagingOptions
from torch.distributed.checkpoint.state_dict_saver import AsyncCheckpointerType
from torch.distributed.checkpoint.storage import WriteResult

from shardline.bench.job import own_store
from shardline.rpc.host_channel import stop_agent
from shardline.torch import Checkpointer

logging.disable(logging.WARNING)

HOSTS, RANKS_PER_HOST = MESH = 2, 2
RANKS = HOSTS * RANKS_PER_HOST
DCP_WAYS = "dcp_blocking", "dcp_background"
CALLS = {"dcp_blocking": (2, 8), "dcp_background": (2, 8), "save": (1, 4), "staged": (3, 12), "held": (3, 12)}
"""How many calls get the memory ready, and how many count."""

Call = Callable[[int], Callable[[], bool]]
"""Begins the save of a step, and returns a function that says whether it has its outcome."""


class _Discarding(dcp.FileSystemWriter):
    """DCP writes in a process of its own, which costs the trainer nothing. So the writing is left out."""

    def write_data(self, plan: Any, planner: Any) -> Any:
        written: Any = torch.futures.Future()
        written.set_result([WriteResult(item.index, 0, None) for item in plan.items])
        return written


@contextmanager
def _dcp(state: State, way: str, folder: Path) -> Iterator[Call]:
    """Both ways have a background process, plan caching, and shared memory that is used again."""
    stager: Any
    if way == "dcp_blocking":
        stager = BlockingAsyncStager(cache_staged_state_dict=True)
        stager.state_dict_cache = _create_cpu_state_dict(state.dtensors, share_memory=True)
    else:
        stager = DefaultStager(StagingOptions(use_pinned_memory=False, use_non_blocking_copy=False))
    save = partial(
        dcp.async_save,
        planner=dcp.DefaultSavePlanner(enable_plan_caching=True),
        async_stager=stager,
        async_checkpointer_type=AsyncCheckpointerType.PROCESS,
    )

    def call(step: int) -> Callable[[], bool]:
        response: Any = save(state.dtensors, storage_writer=_Discarding(folder / str(step)))
        future = getattr(response, "upload_completion", response)
        return lambda: future.done() and bool(future.result())

    yield call
    stager.close()


@contextmanager
def _shardline(state: State, way: str, store: str) -> Iterator[Call]:
    host = f"host{dist.get_rank() // RANKS_PER_HOST}"
    with Checkpointer(store, way, host=host, keep_last=1, mirror=way == "held") as ckpt:

        def call(step: int) -> Callable[[], bool]:
            save = (ckpt.save if way == "save" else ckpt.snapshot)(step, state.dtensors, overlap=True)

            def is_over() -> bool:
                with suppress(TimeoutError):
                    if (outcome := save.wait(0)).status != ("committed" if way == "save" else way):
                        raise RuntimeError(outcome)
                    return True
                return False

            return is_over

        yield call


def _train(is_over: Callable[[], bool]) -> tuple[float, float]:
    """Return how long that took, and how much of it the trainer did not run."""
    counter, began, on_core = torch.zeros(1), time.perf_counter(), time.thread_time()
    while not is_over():
        for _ in range(1000):
            counter.add_(1)
    seconds = time.perf_counter() - began
    return seconds, seconds - (time.thread_time() - on_core)


def _noise() -> float:
    """The share of its time that this machine takes from a trainer anyway."""

    def sample() -> float:
        end = time.perf_counter() + 0.4
        seconds, off_core = _train(lambda: time.perf_counter() > end)
        return off_core / seconds

    return max(0, median(sample() for _ in range(3)))


def _shared_bytes() -> int:
    (line,) = (line for line in Path("/proc/meminfo").read_text().splitlines() if line.startswith("Shmem:"))
    return int(line.split()[1]) * 1024


def _time_calls(_: State, way: str, rows: int, folder: Path, store: str) -> Stall:
    state = State(MESH, rows, replicated=())  # so that each rank copies all that it holds
    for shard in state.shards.values():
        shard.data[:] = 1
    # As in a real trainer, a module owns the tensors. Of tensors with no owner, each overlapped call clones 16 MiB.
    _model = torch.nn.ParameterList(torch.nn.Parameter(each, requires_grad=False) for each in state.dtensors.values())
    seconds: Seconds = {}
    start_together()
    noise, memory_before, (warm_ups, counted) = _noise(), _shared_bytes(), CALLS[way]
    with _dcp(state, way, folder) if way in DCP_WAYS else _shardline(state, way, store) as call:
        for step in range(warm_ups + counted):
            began = start_together()
            is_over = call(step)
            in_call = time.perf_counter() - began
            trained, off_core = _train(is_over)
            record(
                seconds if step >= warm_ups else {}, in_call=in_call, cost=in_call + max(0, off_core - noise * trained)
            )
        memory = (_shared_bytes() - memory_before) / (rows * ROW_BYTES)
        start_together()
    return Stall(mean(seconds["cost"]), max(seconds["cost"]), mean(seconds["in_call"]), memory)


def measure(way: str, worker_gb: float, folder: Path) -> Stall:
    rows = RANKS * max(1, round(worker_gb * 1e9 / ROW_BYTES))
    if way in DCP_WAYS:
        return Stall(*launch(MESH, RANKS, _time_calls, way, rows, folder, ""))
    with own_store(folder) as local:
        try:
            return Stall(*launch(MESH, RANKS, _time_calls, way, rows, folder, local.store))
        finally:
            for host in range(HOSTS):
                stop_agent(local.store, f"host{host}")
