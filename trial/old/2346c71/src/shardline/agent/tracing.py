"""Times a host's part in one save or restore."""

from collections.abc import Iterable, Sequence
from itertools import pairwise

from shardline.format.timeline import NAME_LENGTH_MAX, HostTrace, Phase, Span
from shardline.runtime import clock
from shardline.storage.stats import NodeStats


class SpanRecorder:
    def __init__(self) -> None:
        self.stats = NodeStats()
        self.size = 0
        """The bytes that have been uploaded or fetched."""
        self._marks: dict[Phase, float] = {}
        self._finished: float | None = None
        self._longest_copy = 0.0

    def begin(self, doing: Phase) -> None:
        self._marks[doing], self._finished = clock.now(), None

    def finish(self) -> None:
        self._finished = clock.now()

    def note_copies(self, copies: Sequence[tuple[float, float]], are_all: bool) -> None:
        """Take the start and end of each worker's local copy. The one that ended last stands for the host."""
        self._marks["gathering"] = min(start for start, _ in copies)
        self._longest_copy = max(end - start for start, end in copies)
        if are_all:
            self._marks["copying"], self._marks["waiting"] = max(copies, key=lambda copy: copy[1])

    def host_trace(self, host: str, ranks: Iterable[int]) -> HostTrace:
        now = clock.now()
        marks = sorted(self._marks.items(), key=lambda mark: mark[1])
        times = pairwise([*(at for _, at in marks), self._finished or now])
        spans = [Span(doing, start, end) for (doing, _), (start, end) in zip(marks, times, strict=True)]
        name, is_finished = host[:NAME_LENGTH_MAX], self._finished is not None
        return HostTrace(
            name, sorted(ranks), now, spans, is_finished, self.size, *self.stats.pack(), self._longest_copy
        )
