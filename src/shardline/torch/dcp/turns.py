"""Keeps a process's saves to one run in the order of the program's calls, though `async_save` gives each a thread.

One save runs at a time, and one that a later call has overtaken is refused, since it would become the run's latest.
"""

import sys
import threading
import time
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from types import FrameType

from shardline import NotSavedError

_POLL_SECONDS = 0.01
_SAVE_OF_DCP = "torch.distributed.checkpoint.state_dict_saver", "_save_state_dict"


class Turns:
    """One rank's."""

    def __init__(self) -> None:
        self._lock = threading.RLock()  # A signal handler may save within a save.
        self._last_committed = 0

    @contextmanager
    def of_call(self, number: int) -> Iterator[None]:
        """The block must commit the step or raise."""
        with self._lock:
            if number < self._last_committed:
                raise NotSavedError(
                    "A save that the program called later has committed first, and this one would undo it. To keep "
                    "both, wait for the future of `async_save` before the next save."
                )
            yield
            self._last_committed = max(number, self._last_committed)


class Gate:
    """DCP's coordinator sends out one save's plans at a time, so that all ranks take their turns in the same order."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._holder: tuple[int, int | None] = 0, None
        """A thread and its call of DCP. If that call fails, no hook tells the writer, but the thread's stack does."""

    def enter(self, seconds: float) -> None:
        deadline = time.monotonic() + seconds
        while True:
            with self._lock:
                thread, call = self._holder
                is_held = call and call == _call_of_dcp(sys._current_frames().get(thread))
                if not is_held or thread == threading.get_ident() or time.monotonic() > deadline:
                    self._holder = threading.get_ident(), _call_of_dcp(sys._getframe())
                    return
            time.sleep(_POLL_SECONDS)

    def leave(self) -> None:
        with self._lock:
            if self._holder[0] == threading.get_ident():
                self._holder = 0, None


def _call_of_dcp(innermost: FrameType | None) -> int | None:
    """Return only the frame's id, since the frame would keep the state alive."""
    for frame, _ in traceback.walk_stack(innermost) if innermost else ():
        if (frame.f_globals.get("__name__"), frame.f_code.co_name) == _SAVE_OF_DCP:
            return id(frame)
    return None
