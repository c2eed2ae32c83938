"""Faults inside one worker, at moments too brief to hit from outside."""

import contextlib
import mmap
import os
import random
import signal
import time
from pathlib import Path
from unittest import mock

from history.record import STALL_LIMIT, Copying
from shardline.native.copy import Copies

_SPARED_BYTES = 8
"""An arena ends with its count of copies."""


class Meddler:
    """Stops the next local copy after its first box. Left alone, a copy of our size is over in a millisecond."""

    def __init__(self, draw: random.Random) -> None:
        self.next: Copying = "plain"
        run = Copies.run

        def run_haltingly(copies: Copies, deadline: float) -> bool:
            copying, self.next = self.next, "plain"
            if copying == "plain":
                return run(copies, deadline)
            run(copies[:1], deadline)
            if copying == "dies":
                die()
            time.sleep(STALL_LIMIT + 0.05 if copying == "overruns" else draw.choice([0, 0.02, 0.2]))
            return run(copies[1:], deadline)

        mock.patch.object(Copies, "run", run_haltingly).start()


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
