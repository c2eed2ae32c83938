"""One rank of a scaled job. It obeys a JSON command on each line of its input, and answers each.

Its state is a function of the step and the global position, so that a rank of any layout can check every byte.
"""

import itertools
import json
import sys
import time
from typing import NamedTuple

from shardline import Checkpointer, Shard
from shardline.bench import content
from shardline.bench.workload import WeightPiece

SHAPE = 1440, 1440
TENSOR_BYTES = SHAPE[0] * SHAPE[1] * 4


class Place(NamedTuple):
    store: str
    launch: str
    host: str
    rank: int
    world_size: int
    axis: int
    tensors: int
    replicated_tensors: int


class Rank:
    """Moments are on the monotonic clock, which all processes of a machine share."""

    def __init__(self, place: Place) -> None:
        self._place, self._arrays, self._state = place, dict[WeightPiece, content.Array](), dict[str, Shard]()
        for number in range(place.tensors):
            piece, replica = WeightPiece(f"tensor{number}", 4, SHAPE, (0, 0), SHAPE), (place.rank, place.world_size)
            if number >= place.replicated_tensors:
                piece, replica = piece.cut(place.axis, *replica), (0, 1)
            self._arrays[piece] = content.allocate(piece)
            self._state[piece.name] = Shard(self._arrays[piece], SHAPE, piece.offset, *replica)
        self._fill(-1)

    def restore(self, at: float, held: bool) -> tuple[int | None, float]:
        """Join and restore at that moment. Return the step, and when the restore returned."""
        place = self._place
        sleep_until(at)
        identity = {"rank": place.rank, "world_size": place.world_size, "launch": place.launch, "host": place.host}
        self._ckpt = Checkpointer(place.store, "lost-time", **identity)
        step, ended = self._ckpt.restore(self._state, "held" if held else None), time.monotonic()
        for piece, array in self._arrays.items():
            if step is not None and (position := content.first_wrong(array, piece, 0, step)):
                raise RuntimeError(f"Step {step} has a wrong byte in {piece.name} at {position}.")
        return step, ended

    def commit(self, step: int) -> None:
        self._fill(step)
        self._ckpt.commit(step, self._state)

    def snapshot(self, step: int) -> None:
        self._fill(step)
        self._ckpt.snapshot(step, self._state).wait()

    def train(self, first: int, at: float, seconds: float) -> None:
        """Steps end by the clock, since the calls are measured apart, at the real size. Only a kill ends this."""
        for steps in itertools.count():
            self._fill(first + steps)
            sleep_until(at + steps * seconds)
            self._ckpt.snapshot(first + steps, self._state)

    def _fill(self, step: int) -> None:
        for piece, array in self._arrays.items():
            content.fill(array, piece, 0, step)


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.monotonic()))


def obey(place: str) -> None:
    rank = Rank(Place(*json.loads(place)))
    print("null", flush=True)
    for verb, *arguments in map(json.loads, sys.stdin):
        print(json.dumps(getattr(rank, verb)(*arguments)), flush=True)


if __name__ == "__main__":
    obey(sys.argv[1])
