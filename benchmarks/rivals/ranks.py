"""The ranks of the comparisons with DCP: one state of DTensors, two libraries that save it, and one stopwatch."""

import gc
import logging
import math
import os
import secrets
import shutil
import signal
import socket
import sys
import time
from collections.abc import Callable, Container, Iterator
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple, Protocol

import numpy as np
import psutil
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from numpy.typing import NDArray
from torch.distributed import tensor as dtensor
from torch.distributed._state_dict_utils import _create_cpu_state_dict
from torch.distributed.checkpoint.staging import BlockingAsyncStager
from torch.distributed.checkpoint.state_dict_saver import AsyncCheckpointerType
from torch.distributed.tensor._utils import compute_local_shape_and_global_offset

from shardline import Checkpointer, Save, Shard
from shardline.local.ports import HOST
from shardline.rpc.host_channel import stop_agent

# DCP would spend time on two warnings for each tensor of each save. Its background processes import this file too.
logging.disable(logging.WARNING)

LAYERS, COLUMNS = 75, 1920
DTYPES = {"weight": torch.bfloat16, "master": torch.float32, "mean": torch.float32, "variance": torch.float32}
ROW_BYTES = LAYERS * COLUMNS * sum(dtype.itemsize for dtype in DTYPES.values())
WORKERS_PER_HOST = 8
SETTLE_SECONDS = 2  # a disk stays busy for a while after a deletion
HUNG_SECONDS = 300

_last_lap: Any = None
"""When a rank last began a lap, in memory that its launcher watches."""

Mesh = tuple[int, int]
"""Data-parallel by tensor-parallel."""
Seconds = dict[str, list[float]]
"""Each figure of each repeat, on the slowest rank."""


@dataclass(frozen=True)
class Settings:
    rows: int
    writers: Mesh
    readers: list[Mesh]
    saves: int
    restores: int

    @property
    def workers_max(self) -> int:
        return max(map(math.prod, [self.writers, *self.readers]))


class State:
    """The same memory as DTensors and as Shards. The `replicated` kinds are alike on all data-parallel ranks."""

    def __init__(self, mesh_shape: Mesh, rows: int, replicated: Container[str] = ("weight",)) -> None:
        mesh, shape = dist.init_device_mesh("cpu", mesh_shape), (rows, COLUMNS)
        self.dtensors: dict[str, Any] = {}
        self.shards: dict[str, Shard] = {}
        for layer in range(LAYERS):
            for kind, dtype in DTYPES.items():
                name, is_replicated = f"layer{layer}.{kind}", kind in replicated
                placements = [dtensor.Replicate() if is_replicated else dtensor.Shard(0), dtensor.Shard(layer % 2)]
                self.dtensors[name] = dtensor.zeros(shape, dtype=dtype, device_mesh=mesh, placements=placements)
                array = self.dtensors[name].to_local().view(torch.uint8).numpy().view(f"u{dtype.itemsize}")
                _, offset = compute_local_shape_and_global_offset(shape, mesh, placements)
                replica, replicas = (mesh.get_local_rank(0), mesh.size(0)) if is_replicated else (0, 1)
                self.shards[name] = Shard(array, shape, offset, replica, replicas)

    def fill(self, step: int) -> None:
        for _, array, content in self._contents(step):
            array[:] = content

    def spoil(self, step: int) -> None:
        for _, array, content in self._contents(step):
            np.invert(content, out=array)

    def check(self, step: int) -> None:
        for name, array, content in self._contents(step):
            if not np.array_equal(array, content):
                raise RuntimeError(f"Rank {dist.get_rank()} restored wrong bytes in {name}.")

    def _contents(self, step: int) -> Iterator[tuple[str, NDArray[Any], NDArray[Any]]]:
        """Noise that depends on the step, the tensor and the global position alone."""
        for number, (name, shard) in enumerate(self.shards.items()):
            random = np.random.default_rng([step, number])
            row_keys, column_keys = (
                random.integers(1 << 32, size=whole, dtype=np.uint32)[start : start + size] | 1
                for whole, start, size in zip(shard.global_shape, shard.offset, shard.data.shape, strict=True)
            )
            noise = np.outer(row_keys, column_keys)
            noise ^= noise >> 16
            yield name, shard.data, noise.astype(shard.data.dtype, copy=False)


class Storage(Protocol):
    def create(self, step: int) -> None: ...
    def delete(self, step: int) -> None: ...
    def writer(self, step: int) -> Any: ...
    def reader(self, step: int) -> Any: ...


@dataclass(frozen=True)
class Folder:
    path: Path

    def create(self, step: int) -> None:
        (self.path / str(step)).mkdir()

    def delete(self, step: int) -> None:
        shutil.rmtree(self.path / str(step))

    def writer(self, step: int) -> Any:
        return dcp.FileSystemWriter(self.path / str(step), sync_files=True)

    def reader(self, step: int) -> Any:
        return dcp.FileSystemReader(self.path / str(step))


HasCommitted = Callable[[float], bool]
"""Waits for so many seconds at most, and raises if the save has failed."""


class Client(NamedTuple):
    """One rank's calls to a library. Only `save` and `restore` are timed."""

    prepare: Callable[[], object]
    before_save: Callable[[int], object]
    save: Callable[[int], HasCommitted]
    restore: Callable[[int], object]


def async_options(tensors: dict[str, Any]) -> dict[str, Any]:
    """It makes a private call, because the public way pins memory and so needs an accelerator."""
    stager = BlockingAsyncStager(cache_staged_state_dict=True)
    stager.state_dict_cache = _create_cpu_state_dict(tensors, share_memory=True)
    return {"async_stager": stager, "async_checkpointer_type": AsyncCheckpointerType.PROCESS}


@dataclass(frozen=True)
class Dcp:
    storage: Storage
    blocking: bool = False

    def make_cold(self) -> None:
        """It keeps nothing in memory."""

    @contextmanager
    def join(self, state: State) -> Iterator[Client]:
        options: dict[str, Any] = {"planner": dcp.DefaultSavePlanner(enable_plan_caching=True)}

        def prepare() -> None:
            if not self.blocking:
                options.update(async_options(state.dtensors))

        def before_save(step: int) -> None:
            options["storage_writer"] = self.storage.writer(step)
            if dist.get_rank() == 0:
                if step > 1:
                    self.storage.delete(step - 1)
                self.storage.create(step)

        def save(_: int) -> HasCommitted:
            if self.blocking:
                dcp.save(state.dtensors, **options)
                return lambda _: True
            future: Any = dcp.async_save(state.dtensors, **options)
            return lambda seconds: _is_done(future, seconds)

        def restore(step: int) -> None:
            dcp.load(state.dtensors, storage_reader=self.storage.reader(step))

        yield Client(prepare, before_save, save, restore)


@dataclass(frozen=True)
class Shardline:
    store: str
    workers_max: int

    def make_cold(self) -> None:
        for host in {host_of(rank) for rank in range(self.workers_max)}:
            stop_agent(self.store, host)

    @contextmanager
    def join(self, state: State) -> Iterator[Client]:
        rank, launch = dist.get_rank(), [secrets.token_hex()]
        dist.broadcast_object_list(launch)
        with Checkpointer(
            self.store,
            "peers",
            rank=rank,
            world_size=dist.get_world_size(),
            launch=launch[0],
            host=host_of(rank),
            keep_last=1,
            overwrite=True,
        ) as checkpointer:

            def save(step: int) -> HasCommitted:
                handle = checkpointer.save(step, state.shards)
                return lambda seconds: _is_committed(handle, seconds)

            yield Client(
                prepare=lambda: checkpointer.prepare(state.shards),
                before_save=lambda _: None,
                save=save,
                restore=lambda step: checkpointer.restore(state.shards, step),
            )


System = Dcp | Shardline


def time_saves(state: State, system: System, idle_saves: int) -> Seconds:
    """Save while the trainer sleeps, and then once more while it runs a loop of pure Python."""
    seconds: Seconds = {}
    with system.join(state) as client:
        client.prepare()
        for step in range(1, idle_saves + 2):
            client.before_save(step)
            state.fill(step)
            if dist.get_rank() == 0:
                os.sync()
                time.sleep(SETTLE_SECONDS)
            start = start_together()
            has_committed = client.save(step)
            returned, on_core = time.perf_counter(), time.thread_time()
            if step <= idle_saves:
                while not has_committed(60):
                    pass
                record(seconds, stall=returned - start, commit=time.perf_counter() - start)
            else:
                while not has_committed(0):
                    sum(number * number for number in range(20_000))
                on_core, end = time.thread_time() - on_core, time.perf_counter()
                record(seconds, slowdown=max(0, end - returned - on_core), busy_commit=end - start)
    return seconds


def time_restores(state: State, systems: list[System], files: Path, step: int, repeats: int) -> list[Seconds]:
    """Restore with each setting of a system in turn, from `files` that are in no cache of this machine."""
    results: list[Seconds] = [{} for _ in systems]
    for system, seconds in [*zip(systems, results, strict=True)] * repeats:
        state.spoil(step)
        if dist.get_rank() == 0:
            system.make_cold()
            drop_page_cache(files)
        launched = start_together()
        with system.join(state) as client:
            start = start_together()
            client.restore(step)
            record(seconds, join=start - launched, restore=time.perf_counter() - start)
        state.check(step)
    return results


def launch(mesh: Mesh, rows: int, job: Callable[..., Any], *arguments: object) -> Any:
    return run_ranks(math.prod(mesh), partial(State, mesh, rows), job, *arguments)


def run_ranks(count: int, make_state: Callable[[], Any], job: Callable[..., Any], *arguments: object) -> Any:
    """Run `job(make_state(), *arguments)` in a new process for each rank, and return rank 0's result.

    The ranks are forked from a server that has only imported the libraries, and never from a process with threads.
    """
    listener = socket.create_server((HOST, 0))  # a TCPStore's own would listen on every interface
    port = listener.getsockname()[1]
    _meeting_point = dist.TCPStore(
        HOST, port, is_master=True, wait_for_workers=False, master_listen_fd=listener.detach()
    )
    # DCP's background processes meet there too.
    os.environ.update(MASTER_ADDR=HOST, MASTER_PORT=str(port), DCP_USE_PREFIX_STORE="1")
    os.environ.update(
        SHARDLINE_ADDRESS=HOST, GLOO_SOCKET_IFNAME="lo", OMP_NUM_THREADS="1", AWS_EC2_METADATA_DISABLED="true"
    )
    os.environ.update(PYTHONFAULTHANDLER="1", BENCHMARK_OF=str(os.getpid()))  # agents are nobody's children
    context = torch.multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([__name__, "shardline.torch"])
    result, last_lap = context.SimpleQueue(), context.Value("d", time.monotonic())
    given = count, dict(os.environ), result, last_lap, make_state, job, arguments
    ranks = torch.multiprocessing.start_processes(_run_rank, given, count, join=False, start_method="forkserver")
    try:
        while not ranks.join(1):
            if time.monotonic() - last_lap.value > HUNG_SECONDS:
                _dump_stacks()
                raise TimeoutError(f"No lap began in {HUNG_SECONDS} s. The agents' stacks are in their logs.")
    finally:
        for each in ranks.processes:
            each.kill()
    return result.get()


def _run_rank(
    rank: int,
    count: int,
    environment: dict[str, str],
    result: Any,
    last_lap: Any,
    make_state: Callable[[], Any],
    job: Callable[..., Any],
    arguments: tuple[object, ...],
) -> None:
    global _last_lap
    _last_lap = last_lap
    os.environ.clear()
    os.environ.update(environment)
    dist.init_process_group(
        "gloo", store=dist.TCPStore(HOST, int(os.environ["MASTER_PORT"])), rank=rank, world_size=count
    )
    state = make_state()
    gc.collect()  # after a fork, the first one copies pages
    mine = job(state, *arguments)
    if rank == 0:
        result.put(mine)
    dist.barrier()
    for each in torch.multiprocessing.active_children():  # DCP's
        each.kill()
    dist.destroy_process_group()


def _dump_stacks() -> None:
    """With PYTHONFAULTHANDLER, a process writes the stacks of all its threads as it aborts."""
    ours = []
    for process in psutil.process_iter():
        with suppress(psutil.Error):
            if process.pid != os.getpid() and process.environ().get("BENCHMARK_OF") == str(os.getpid()):
                process.suspend()  # or the first one's death would move the others on
                ours.append(process)
    for process in sorted(ours, key=psutil.Process.create_time, reverse=True):  # ranks die with their parent
        with suppress(psutil.Error):
            print(f"Process {process.pid}:", file=sys.stderr, flush=True)
            process.send_signal(signal.SIGABRT)
            process.resume()
            time.sleep(0.1)


def start_together() -> float:
    _last_lap.value = time.monotonic()
    dist.barrier()
    return time.perf_counter()


def record(seconds: Seconds, **mine: float) -> None:
    slowest = torch.tensor(list(mine.values()), dtype=torch.float64)
    dist.all_reduce(slowest, dist.ReduceOp.MAX)
    for name, value in zip(mine, slowest.tolist(), strict=True):
        seconds.setdefault(name, []).append(value)


def host_of(rank: int) -> str:
    return f"peers-host{rank // WORKERS_PER_HOST}"


def _is_done(future: Future[Any], seconds: float) -> bool:
    with suppress(TimeoutError):
        future.exception(seconds)
    if not future.done():
        return False
    future.result()
    return True


def _is_committed(save: Save, seconds: float) -> bool:
    try:
        outcome = save.wait(seconds)
    except TimeoutError:
        return False
    if outcome.status != "committed":
        raise RuntimeError(f"The save of step {save.step} was {outcome.status}: {outcome.reason}")
    return True


@contextmanager
def scratch(parent: Path | None, settle_seconds: float = SETTLE_SECONDS) -> Iterator[Path]:
    """A folder that leaves the disk empty and at rest for the next system."""
    with TemporaryDirectory(prefix="peers-", dir=parent) as folder:
        yield Path(folder).resolve()
    os.sync()
    time.sleep(settle_seconds)


def drop_page_cache(folder: Path) -> None:
    os.sync()  # dirty pages would stay
    for path in (Path(parent, name) for parent, _, names in os.walk(folder) for name in names):
        with suppress(OSError), path.open("rb") as file:  # it may have been deleted, or be a socket
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
