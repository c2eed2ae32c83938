"""The ranks of peers.py and pytorch.py: one state of DTensors, two libraries that save it, and one stopwatch."""

import logging
import os
import secrets
import shutil
import socket
import time
from collections.abc import Callable, Container, Iterator
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import numpy as np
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

Mesh = tuple[int, int]
"""Data-parallel by tensor-parallel."""
Seconds = dict[str, list[float]]
"""Each figure of each repeat, on the slowest rank."""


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


@dataclass(frozen=True)
class Dcp:
    storage: Storage
    blocking: bool = False

    def make_cold(self) -> None:
        """It keeps nothing in memory."""

    @contextmanager
    def join(self, state: State) -> Iterator[Client]:
        stager = BlockingAsyncStager(cache_staged_state_dict=True)
        options: dict[str, Any] = {"planner": dcp.DefaultSavePlanner(enable_plan_caching=True)}

        def prepare() -> None:
            if not self.blocking:  # a private call, because the public way pins memory and so needs an accelerator
                stager.state_dict_cache = _create_cpu_state_dict(state.dtensors, share_memory=True)
                options.update(async_stager=stager, async_checkpointer_type=AsyncCheckpointerType.PROCESS)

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
        for host in {_host(rank) for rank in range(self.workers_max)}:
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
            host=_host(rank),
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
    """Run `job(state, *arguments)` in a new process for each rank, and return rank 0's result."""
    listener = socket.create_server((HOST, 0))  # a TCPStore's own would listen on every interface
    port = listener.getsockname()[1]
    _meeting_point = dist.TCPStore(
        HOST, port, is_master=True, wait_for_workers=False, master_listen_fd=listener.detach()
    )
    # DCP's background processes meet there too.
    os.environ.update(MASTER_ADDR=HOST, MASTER_PORT=str(port), DCP_USE_PREFIX_STORE="1")
    os.environ.update(GLOO_SOCKET_IFNAME="lo", OMP_NUM_THREADS="1", AWS_EC2_METADATA_DISABLED="true")
    result = torch.multiprocessing.get_context("spawn").SimpleQueue()
    torch.multiprocessing.spawn(_run_rank, (mesh, rows, port, result, job, arguments), nprocs=mesh[0] * mesh[1])
    return result.get()


def _run_rank(
    rank: int, mesh: Mesh, rows: int, port: int, result: Any, job: Callable[..., Any], arguments: tuple[object, ...]
) -> None:
    dist.init_process_group("gloo", store=dist.TCPStore(HOST, port), rank=rank, world_size=mesh[0] * mesh[1])
    mine = job(State(mesh, rows), *arguments)
    if rank == 0:
        result.put(mine)
    dist.barrier()
    dist.destroy_process_group()


def start_together() -> float:
    dist.barrier()
    return time.perf_counter()


def record(seconds: Seconds, **mine: float) -> None:
    slowest = torch.tensor(list(mine.values()), dtype=torch.float64)
    dist.all_reduce(slowest, dist.ReduceOp.MAX)
    for name, value in zip(mine, slowest.tolist(), strict=True):
        seconds.setdefault(name, []).append(value)


def _host(rank: int) -> str:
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


def drop_page_cache(folder: Path) -> None:
    os.sync()  # dirty pages would stay
    for path in filter(Path.is_file, folder.rglob("*")):
        with suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
