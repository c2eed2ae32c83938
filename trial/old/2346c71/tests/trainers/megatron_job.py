"""A Megatron job whose ranks are processes that a test can drive and kill. This module does not import Megatron."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from multiprocessing import Pipe
from pathlib import Path
from typing import Any, Self

from harness import PATIENCE


class MegatronJob:
    def __init__(self, world_size: int) -> None:
        self._cleanup = contextlib.ExitStack()
        folder = self._cleanup.enter_context(tempfile.TemporaryDirectory())
        self._cleanup.callback(self.kill)
        tests = Path(__file__).parents[1]
        paths = os.pathsep.join(filter(None, [str(tests), str(tests / "support"), os.environ.get("PYTHONPATH")]))
        env = os.environ | {"PYTHONPATH": paths, "GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
        self._processes, self._pipes = [], []
        for rank in range(world_size):
            ours, theirs = Pipe()
            words = [sys.executable, "-m", "trainers.megatron_rank", theirs.fileno(), folder, rank, world_size]
            with theirs:
                process = subprocess.Popen(list(map(str, words)), env=env, pass_fds=[theirs.fileno()], process_group=0)
            self._processes.append(process)
            self._pipes.append(self._cleanup.enter_context(ours))

    def call(self, method: str, *arguments: Any, **options: Any) -> list[Any]:
        """Run a method of `megatron_rank.Rank` on all ranks, and return their results."""
        for pipe in self._pipes:
            pipe.send((method, arguments, options))
        results = []
        for pipe in self._pipes:
            assert pipe.poll(PATIENCE), f"{method} hangs"
            results.append(pipe.recv())
        for result in results:
            if isinstance(result, Exception):
                raise result
        return results

    def train(self, *steps: int) -> list[float]:
        return [self.call("train", step)[0] for step in steps]

    def kill(self) -> None:
        """Kill each rank's whole group, since Megatron's own save starts processes that would outlive the rank."""
        for process in self._processes:
            os.killpg(process.pid, signal.SIGKILL)
        while self._processes:
            self._processes.pop().wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._cleanup.close()
