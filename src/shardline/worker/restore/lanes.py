"""Runs the parts of one copy on several threads. One core moves a quarter of what a rank's share of the memory can."""

import contextlib
import threading
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, wait

from shardline.errors import UnavailableError
from shardline.runtime.threads import ThreadPool

LANES = 4
_threads = ThreadPool(4 * LANES)
"""Several ranks may share a process, and a thread that reads from a mount that hangs never comes back."""


class _GivenUpError(Exception):
    pass


class Lane:
    """One thread's part. It may read for as long as it likes, but writes to the state only while its caller waits."""

    def __init__(self, number: int) -> None:
        self.number = number
        self._lock = threading.Lock()
        self.is_given_up = False

    @contextlib.contextmanager
    def writing(self) -> Iterator[None]:
        with self._lock:
            if self.is_given_up:
                raise _GivenUpError
            yield

    def finish_writing(self) -> None:
        with self._lock:
            pass


Job = Callable[[Lane], bool]


def run_in_lanes(jobs: Sequence[Job], seconds: float | None = None) -> bool:
    """Return whether all jobs returned True in time. Once this has returned or raised, none writes any more."""
    left, lanes = deque(jobs), [Lane(number) for number in range(min(LANES, len(jobs)))]

    def work(lane: Lane) -> bool:
        while not lane.is_given_up:
            try:
                job = left.popleft()
            except IndexError:
                return True
            if not job(lane):
                break
        return False

    futures: list[Future[bool]] = []
    own = lanes[0] if lanes and seconds is None else None  # A caller with a deadline cannot take part.
    try:
        with contextlib.suppress(UnavailableError):  # The process is at its limit of threads.
            futures.extend(_threads.submit(work, lane) for lane in lanes if lane is not own)
        if own and not work(own):
            return False
        if own:
            futures = [each for each in futures if not each.cancel()]
        return not wait(futures, seconds).not_done and all(each.result() for each in futures) and not left
    finally:
        for lane in lanes:
            lane.is_given_up = True
        for lane in lanes:
            lane.finish_writing()
