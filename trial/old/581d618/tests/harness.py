"""A real store, and launches whose ranks are threads."""

import contextlib
import os
import secrets
import shutil
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self, TypeVar
from unittest import mock

import numpy as np
from numpy.typing import NDArray

from shardline import Checkpointer, Outcome, Shard
from shardline.local import LocalStore
from shardline.wire import operator
from shardline.wire.coordinator_api import CheckpointInfo
from shardline.wire.local import agent_pid, stop_agent

T = TypeVar("T")
State = dict[Any, Any]

PATIENCE = 120.0
"""Bounds waits that should be short, so that a hang fails on a machine of any speed and nothing else does."""


def eventually(condition: Callable[[], object], seconds: float = PATIENCE) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)


def on_every_rank(ranks: Sequence[int], action: Callable[[int], T]) -> list[T]:
    with ThreadPoolExecutor(len(ranks)) as threads:
        return list(threads.map(action, ranks))


def tensor_of(seed: int, shape: tuple[int, ...] = (96, 1000)) -> NDArray[np.int32]:
    return np.random.default_rng(seed).integers(1, 1 << 31, shape, np.int32)


def split(whole: NDArray[Any], rank: int, world_size: int, axis: int = 0) -> Shard:
    start, stop = (whole.shape[axis] * part // world_size for part in (rank, rank + 1))
    offset = [start if each == axis else 0 for each in range(whole.ndim)]
    return Shard(whole.take(range(start, stop), axis), whole.shape, offset)


class Job:
    """All ranks of one launch."""

    def __init__(self, ranks: list[Checkpointer]) -> None:
        self.ranks = ranks
        self.size = len(ranks)

    def each(self, action: Callable[[Checkpointer], T]) -> list[T]:
        return on_every_rank(range(self.size), lambda rank: action(self.ranks[rank]))

    def save(self, step: int, state_of: Callable[[int], State]) -> Outcome:
        outcomes = self.each(lambda ckpt: ckpt.save(step, state_of(ckpt.rank)).wait(PATIENCE))
        assert len({outcome.status for outcome in outcomes}) == 1, outcomes
        return outcomes[0]

    def save_tensor(self, step: int, whole: NDArray[Any] | None = None) -> Outcome:
        saved = tensor_of(step) if whole is None else whole
        return self.save(step, lambda rank: {"w": split(saved, rank, self.size)})

    def commit(self, step: int, whole: NDArray[Any] | None = None) -> None:
        assert self.save_tensor(step, whole) == Outcome("committed")

    def restore_tensor(self, like: NDArray[Any], step: int | None = None) -> tuple[int | None, NDArray[Any]]:
        """Restore by columns what `save_tensor` saved by rows."""
        shards = [split(np.zeros_like(like), rank, self.size, axis=1) for rank in range(self.size)]
        (found,) = set(self.each(lambda ckpt: ckpt.restore({"w": shards[ckpt.rank]}, step)))
        return found, np.hstack([shard.data for shard in shards])

    def close(self) -> None:
        self.each(Checkpointer.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Cluster:
    def __init__(self, folder: Path, **options: Any) -> None:
        self.local = LocalStore(folder, **options)
        self._folder = folder
        self._hosts: set[str] = set()
        self._cleanup = contextlib.ExitStack()

    def __enter__(self) -> Self:
        self._cleanup.callback(self._remove_data)
        self._cleanup.enter_context(self.local)
        self.store = self.local.store
        self.env = self.local.env | {"SHARDLINE_LOG_DIR": str(self._folder / "logs")}
        self.token = self.env["SHARDLINE_TOKEN"]
        self._cleanup.enter_context(mock.patch.dict(os.environ, self.env))
        self._cleanup.callback(self.stop_agents)
        return self

    def __exit__(self, *_: object) -> None:
        self._cleanup.close()

    def host(self, name: str) -> str:
        """Every host's name goes through here, so that no agent is left behind."""
        self._hosts.add(name)
        return name

    def join(self, run: str, rank: int, world_size: int, launch: str, host: str, **options: Any) -> Checkpointer:
        options = {"timeout": PATIENCE, "save_deadline": PATIENCE} | options
        return Checkpointer(
            self.store, run, rank=rank, world_size=world_size, launch=launch, host=self.host(host), **options
        )

    def launch(self, run: str, world_size: int, hosts: int = 2, site: str = "host", **options: Any) -> Job:
        token = secrets.token_hex(4)

        def join(rank: int) -> Checkpointer:
            return self.join(run, rank, world_size, token, f"{site}-{rank * hosts // world_size}", **options)

        return Job(on_every_rank(range(world_size), join))

    def assert_restores(self, run: str, step: int, whole: NDArray[Any] | None = None, named: bool = False) -> None:
        expected = tensor_of(step) if whole is None else whole
        with self.launch(run, 3, site="reader", read_only=True) as readers:
            found, restored = readers.restore_tensor(expected, step if named else None)
        assert found == step
        assert np.array_equal(restored, expected)

    def listing(self, run: str) -> list[CheckpointInfo]:
        return [each for each in operator.checkpoints(self.store, self.token, PATIENCE) if each.run == run]

    def steps(self, run: str) -> list[int]:
        return [each.step for each in self.listing(run)]

    def folder(self, name: str) -> Path:
        return Path(self.local.process(name).dir)

    def fragments(self, run: str, node: str = "*") -> list[Path]:
        nodes = [each.name for each in self.local.processes if each.role == "node" and node in ("*", each.name)]
        walks = (os.walk(self.folder(name) / "saves" / run) for name in nodes)
        return [Path(folder, name) for walk in walks for folder, _, names in walk for name in names]

    def stored_serials(self, run: str) -> set[int]:
        return {int(path.parent.name) for path in self.fragments(run)}

    def agent(self, host: str) -> int:
        pid = agent_pid(self.store, host, self.token)
        assert pid is not None
        return pid

    def stop_agents(self) -> None:
        for host in self._hosts:
            stop_agent(self.store, host, self.token)

    @contextlib.contextmanager
    def frozen(self, *targets: str | int) -> Iterator[None]:
        """Pause servers by name, and other processes by id."""
        pids = [each if isinstance(each, int) else self.local.process(each).pid for each in targets]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGCONT)

    def _remove_data(self) -> None:
        """Logs stay, for when a test has failed."""
        for process in self.local.processes:
            shutil.rmtree(process.dir, ignore_errors=True)
