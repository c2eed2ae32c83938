"""One rank of a scaled job of lost_time.py. It obeys a JSON command on each line of its input, and answers each.

Its state is a function of the step and the global position, so that a rank of any layout can check every byte.
"""

import argparse
import contextlib
import itertools
import json
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

from shardline import Checkpointer, Shard
from shardline.bench import content
from shardline.bench.workload import WeightPiece
from shardline.worker.pinned import Pinned

TENSORS, SHAPE = 24, (1020, 1020)
STATE_BYTES = TENSORS * SHAPE[0] * SHAPE[1] * 4
_JOIN_SECONDS = 1.0
"""Joining is part of the restart, as the making of DCP's process group is."""


@dataclass(frozen=True)
class Place:
    call: str
    store: str
    """For DCP, the folder."""
    launch: str
    host: str
    rank: int
    world_size: int
    axis: int
    scaled_step: float
    steps_between_calls: int
    scaled_interval: float


class Restored(NamedTuple):
    step: int | None
    chosen_at: float
    """On the monotonic clock, which all processes of a machine share."""
    committed_at: float
    """On the calendar's clock."""


class Library(Protocol):
    def join(self) -> None: ...
    def restore(self) -> Restored: ...
    def begin(self, step: int) -> None: ...
    def commit(self, step: int) -> None: ...
    def wait(self) -> None: ...


class _TimedCheckpointer(Checkpointer):
    """Notes where a restore's wait for a rescue ends and its transfer begins."""

    moments = 0.0, 0.0

    @contextlib.contextmanager
    def pin(self, step: int | None = None, *, rewind: bool = False) -> Iterator[Pinned | None]:
        with super().pin(step, rewind=rewind) as pinned:
            if pinned:
                self.moments = time.monotonic(), pinned.committed_at
            yield pinned


class Shardline:
    def __init__(self, place: Place, arrays: dict[WeightPiece, content.Array]) -> None:
        self._place = place
        self._state = {piece.name: Shard(array, SHAPE, piece.offset) for piece, array in arrays.items()}

    def join(self) -> None:
        place = self._place
        self._ckpt = _TimedCheckpointer(
            place.store,
            "lost-time",
            rank=place.rank,
            world_size=place.world_size,
            launch=place.launch,
            host=place.host,
            keep_last=1,
            commit_every=place.scaled_interval,
            mirror=place.call == "held",
        )

    def restore(self) -> Restored:
        return Restored(self._ckpt.restore(self._state), *self._ckpt.moments)

    def begin(self, step: int) -> None:
        (self._ckpt.save if self._place.call == "save" else self._ckpt.snapshot)(step, self._state)

    def commit(self, step: int) -> None:
        self._ckpt.commit(step, self._state)

    def wait(self) -> None:
        self._ckpt.wait()


class Rank:
    def __init__(self, place: Place) -> None:
        wholes = (WeightPiece(f"tensor{number}", 4, SHAPE, (0, 0), SHAPE) for number in range(TENSORS))
        pieces = (whole.cut(place.axis, place.rank, place.world_size) for whole in wholes)
        self._place = place
        self._arrays = {piece: content.allocate(piece) for piece in pieces}
        self._library: Library
        if place.call == "dcp":
            from lost_time_dcp import Dcp  # only these ranks pay for importing torch

            self._library = Dcp(place, self._arrays)
        else:
            self._library = Shardline(place, self._arrays)

    def fill(self, step: int) -> None:
        for piece, array in self._arrays.items():
            content.fill(array, piece, 0, step)

    def restore(self, at: float) -> tuple[Restored, float]:
        self.fill(-1)
        sleep_until(at - _JOIN_SECONDS)
        self._library.join()
        sleep_until(at)
        restored, ended = self._library.restore(), time.monotonic()
        for piece, array in self._arrays.items():
            if restored.step is not None and (position := content.first_wrong(array, piece, 0, restored.step)):
                raise RuntimeError(f"Step {restored.step} has a wrong byte in {piece.name} at {position}.")
        return restored, ended

    def commit(self, step: int) -> None:
        self._library.commit(step)

    def snapshot(self, step: int) -> None:
        self._library.begin(step)
        self._library.wait()

    def train(self, first: int, began: float) -> None:
        """Steps end by the clock, since the stalls are measured apart, at the real size. Only a kill ends this."""
        every = self._place.steps_between_calls
        for steps in itertools.count(every, every):
            self.fill(first + steps)
            sleep_until(began + steps * self._place.scaled_step)
            self._library.begin(first + steps)


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.monotonic()))


def answer(value: Any) -> None:
    print(json.dumps(value), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("place", type=json.loads, help="as JSON, from lost_time_job.py")
    rank = Rank(Place(**parser.parse_args().place))
    answer("ready")
    for verb, *arguments in map(json.loads, sys.stdin):
        answer(getattr(rank, verb)(*arguments))
