"""Faults inside one worker, at moments too brief to hit from outside."""

import contextlib
import mmap
import os
import random
import signal
import time
from collections.abc import Callable
from pathlib import Path
from unittest import mock

from history.record import STALL_LIMIT, Copying
from shardline.native.copy import Copies
from shardline.worker.save.staging import Copy

_SPARED_BYTES = 8
"""An arena ends with its count of copies."""


class Meddler:
    """Stops the copy that the next call leaves behind, after its first box. Left alone, it is over in a millisecond."""

    def __init__(self, draw: random.Random, now: Callable[[], float]) -> None:
        self.next: Copying = "plain"
        self._last_halt = 0.0, 0.0
        self._is_making = False
        make, run = Copy.make, Copies.run

        def make_haltingly(copy: Copy, deadline: float) -> bytes | None:
            self._is_making = True
            try:
                return make(copy, deadline)
            finally:
                self._is_making = False

        def run_haltingly(copies: Copies, deadline: float) -> bool:
            if self.next == "plain" or not self._is_making:
                return run(copies, deadline)
            copying, self.next = self.next, "plain"
            run(copies[:1], deadline)
            if copying == "dies":
                die()
            began = now()
            time.sleep(STALL_LIMIT + 0.05 if copying == "overruns" else draw.choice([0, 0.02, 0.2]))
            self._last_halt = began, now()
            return run(copies[1:], deadline)

        mock.patch.object(Copy, "make", make_haltingly).start()
        mock.patch.object(Copies, "run", run_haltingly).start()

    def seconds_halted_after(self, moment: float) -> float:
        began, ended = self._last_halt
        return max(ended - max(began, moment), 0)


def die() -> None:
    os.kill(os.getpid(), signal.SIGKILL)


def rot_arena(draw: random.Random) -> None:
    """Only with no save in flight: checksums begin in this memory, so nothing is promised of it until then."""
    for path in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if "shardline-arena" in os.readlink(path):
                with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
                    for _ in range(draw.choice([1, 20])):
                        memory[draw.randrange(len(memory) - _SPARED_BYTES)] ^= 1 << draw.randrange(8)
                return
