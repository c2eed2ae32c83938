"""A rank in a process of its own, which a test can pause or kill."""

import contextlib
import multiprocessing
import os
import signal
from concurrent.futures import Future, ProcessPoolExecutor
from typing import Any

import numpy as np
from harness import PATIENCE, Cluster, split, tensor_of

from shardline import Checkpointer, linux

_joined: list[Checkpointer] = []


class Trainer:
    """It starts to join at once, and then does what it is asked in order."""

    def __init__(self, cluster: Cluster, run: str, rank: int, world_size: int, host: str, **options: Any) -> None:
        self._process = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
        self.pid = self._process.submit(os.getpid).result(PATIENCE)
        self._handle = linux.pidfd_open(self.pid)
        cluster.closing(self)
        options |= {"rank": rank, "world_size": world_size, "launch": "trainers", "host": cluster.host(host)}
        self.joined = self._process.submit(_join, cluster.store, run, options)

    def save_and_die(self, step: int) -> Future[None]:
        return self._process.submit(_save_and_die, step)

    def restore(self, shape: tuple[int, ...]) -> Future[tuple[int | None, bool]]:
        """Restore all of the tensor. Give the step, and whether the bytes are that step's."""
        return self._process.submit(_restore, shape)

    def kill(self) -> None:
        if self._handle >= 0:
            with contextlib.suppress(ProcessLookupError):
                linux.pidfd_send_signal(self._handle, signal.SIGKILL)
            os.close(self._handle)
            self._handle = -1
            self._process.shutdown()

    close = kill


def _join(store: str, run: str, options: dict[str, Any]) -> None:
    _joined.append(Checkpointer(store, run, timeout=PATIENCE, **options))


def _save_and_die(step: int) -> None:
    (ckpt,) = _joined
    ckpt.save(step, {"w": split(tensor_of(step), ckpt.rank, ckpt.world_size)})
    os.kill(os.getpid(), signal.SIGKILL)


def _restore(shape: tuple[int, ...]) -> tuple[int | None, bool]:
    restored = np.zeros(shape, np.int32)
    step = _joined[0].restore({"w": restored})
    return step, step is not None and np.array_equal(restored, tensor_of(step, shape))
