"""A real store, and launches whose ranks are threads."""

import contextlib
import os
import secrets
import shutil
import signal
import socket
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, Protocol, Self, TypeVar
from unittest import mock

import numpy as np
import pytest
from numpy.typing import NDArray

from shardline import Checkpointer, LaunchError, Outcome, Save, Shard
from shardline.admin.client import Admin
from shardline.local import LocalStore
from shardline.local.processes import Process
from shardline.protocol.coordinator_api import CheckpointInfo
from shardline.protocol.operator_api import Status
from shardline.rpc.host_channel import agent_pid, stop_agent
from shardline.worker import continuity


class Closable(Protocol):
    def close(self) -> None: ...


T = TypeVar("T")
C = TypeVar("C", bound=Closable)
State = dict[Any, Any]

PATIENCE = 120.0
"""Bounds waits that should be short, so that a hang fails on a machine of any speed and nothing else does."""
COMMITTED = Outcome("committed")


def eventually(condition: Callable[[], object], seconds: float = PATIENCE) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)


def on_every_rank(ranks: Sequence[int], action: Callable[[int], T]) -> list[T]:
    with ThreadPoolExecutor(len(ranks)) as threads:
        return list(threads.map(action, ranks))


def in_background(action: Callable[[], T]) -> Future[T]:
    threads = ThreadPoolExecutor(1)
    try:
        return threads.submit(action)
    finally:
        threads.shutdown(wait=False)


def as_in_a_new_process() -> None:
    """Launches from now on take over no step that this process has restored or committed so far."""
    continuity._memories.clear()


def outcome_of(saves: Sequence[Save]) -> Outcome:
    outcomes = [save.wait(PATIENCE) for save in saves]
    assert len({outcome.status for outcome in outcomes}) == 1, outcomes
    return outcomes[0]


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
        return outcome_of(self.each(lambda ckpt: ckpt.save(step, state_of(ckpt.rank))))

    def begin(self, step: int, whole: NDArray[Any] | None = None, ranks: Sequence[int] | None = None) -> list[Save]:
        """Call `save`, on all ranks or some, and do not wait."""
        saved = tensor_of(step) if whole is None else whole
        chosen = range(self.size) if ranks is None else ranks
        return [self.ranks[rank].save(step, {"w": split(saved, rank, self.size)}) for rank in chosen]

    def save_tensor(self, step: int, whole: NDArray[Any] | None = None) -> Outcome:
        saved = tensor_of(step) if whole is None else whole
        return self.save(step, lambda rank: {"w": split(saved, rank, self.size)})

    def commit(self, step: int, whole: NDArray[Any] | None = None) -> None:
        assert self.save_tensor(step, whole) == COMMITTED

    def restore_tensor(self, like: NDArray[Any], step: int | None = None) -> tuple[int | None, NDArray[Any]]:
        """Restore by columns what `save_tensor` saved by rows."""
        shards = [split(np.zeros_like(like), rank, self.size, axis=1) for rank in range(self.size)]
        (found,) = set(self.each(lambda ckpt: ckpt.restore({"w": shards[ckpt.rank]}, step)))
        return found, np.hstack([shard.data for shard in shards])

    def assert_is_fenced(self) -> None:
        eventually(lambda: all(ckpt._protocol.fenced for ckpt in self.ranks))
        for rank in range(self.size):
            with pytest.raises(LaunchError, match="newer launch"):
                self.begin(666, ranks=[rank])

    def close(self) -> None:
        self.each(Checkpointer.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Cluster:
    def __init__(self, folder: Path, warm: bool = False, **options: Any) -> None:
        """Restores are cold unless a test asks, or agents' memory would hide what is wrong with the nodes."""
        self._warm = warm
        self.local = LocalStore(folder, **options)
        self._folder = folder
        self._hosts = {socket.gethostname()}
        self._cleanup = contextlib.ExitStack()

    def __enter__(self) -> Self:
        self._cleanup.callback(self._remove_data)
        self._cleanup.enter_context(self.local)
        self.store = self.local.store
        self.env = self.local.env | {"SHARDLINE_LOG_DIR": str(self._folder / "logs"), "SHARDLINE_WARM": str(self._warm)}
        self.token = self.env["SHARDLINE_TOKEN"]
        self._cleanup.enter_context(mock.patch.dict(os.environ, self.env))
        self._cleanup.callback(self.stop_agents)
        return self

    def __exit__(self, *_: object) -> None:
        self._cleanup.close()

    def host(self, name: str) -> str:
        """Every made-up host's name goes through here, so that no agent is left behind."""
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

    def status(self) -> Status:
        return Admin(self.store, self.token, PATIENCE).status()

    def bytes_out_of_nodes(self) -> int:
        return sum(node.bytes_out for node in self.status().nodes)

    def listing(self, run: str) -> list[CheckpointInfo]:
        return [each for each in Admin(self.store, self.token, PATIENCE).checkpoints() if each.run == run]

    def steps(self, run: str) -> list[int]:
        return [each.step for each in self.listing(run)]

    def closing(self, thing: C) -> C:
        self._cleanup.callback(thing.close)
        return thing

    def processes(self, role: str) -> list[Process]:
        return [each for each in self.local.processes if each.role == role]

    def leader_and_standby(self) -> tuple[str, str]:
        address = self.status().leader
        leader, standby = sorted(self.processes("coordinator"), key=lambda each: not address.endswith(f":{each.port}"))
        return leader.name, standby.name

    def restart(self, name: str, emptied: bool = False) -> None:
        self.local.kill(name)
        if emptied:
            shutil.rmtree(self.folder(name))
        self.local.start(name)

    def until_nodes_are_up(self) -> None:
        eventually(lambda: all(node.up for node in self.status().nodes))

    def until_full_width(self, run: str) -> None:
        eventually(lambda: {each.tolerates for each in self.listing(run)} == {2})

    def log(self, name: str) -> str:
        return (self.local.dir / "logs" / f"{name}.log").read_text()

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
