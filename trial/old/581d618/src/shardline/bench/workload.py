"""The benchmark's model, and which box of which tensor each rank holds. Pure: shapes only, no bytes.

Results are compared between versions, so a change here makes all earlier figures incomparable.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from enum import StrEnum
from functools import cached_property
from math import isqrt, prod

WEIGHT_ITEM_BYTES = 2
OPTIMIZER_ITEM_BYTES = 4
OPTIMIZER_STATES = ("master", "mean", "variance")
WEIGHT_FRACTION = 0.16
# Training every weight would make weights 2/14 of the bytes. With this much frozen they are 16%.
EMBEDDING_FRACTION = 1 / 8
MODEL_WAYS_MAX = 32
LAYERS_PER_STAGE = 11
ROWS, COLUMNS = 0, 1
# A layer's matrices: name, relative size, and the axis that tensor parallelism cuts.
ATTENTION = (("query", 2, ROWS), ("key", 1, ROWS), ("value", 1, ROWS), ("out", 2, COLUMNS))
FEED_FORWARD = (("gate", 3, ROWS), ("up", 3, ROWS), ("down", 3, COLUMNS))


class Model(StrEnum):
    DENSE = "dense"
    FSDP = "fsdp"
    MOE = "moe"


@dataclass(frozen=True)
class Layout:
    """A launch: how many workers it has, and what they ask for."""

    workers: int
    weights_only: bool = False
    transposed: bool = False


@dataclass(frozen=True)
class Grid:
    """Ranks count through tensor parallelism first, then pipeline stages, then data-parallel copies."""

    tensor: int
    stages: int
    copies: int


@dataclass(frozen=True, slots=True)
class Piece:
    """The box of one tensor that a rank holds."""

    name: str
    item_bytes: int
    global_shape: tuple[int, ...]
    offset: tuple[int, ...]
    shape: tuple[int, ...]
    replica: int = 0
    replicas: int = 1

    @property
    def nbytes(self) -> int:
        return prod(self.shape) * self.item_bytes

    def cut(self, axis: int, part: int, parts: int) -> "Piece":
        """Return one of `parts` nearly equal slices, which may be empty."""
        axis = min(axis, len(self.shape) - 1)
        offset, shape = list(self.offset), list(self.shape)
        start, stop = shape[axis] * part // parts, shape[axis] * (part + 1) // parts
        offset[axis] += start
        shape[axis] = stop - start
        return replace(self, offset=tuple(offset), shape=tuple(shape))


@dataclass(frozen=True, slots=True)
class Weight:
    name: str
    shape: tuple[int, ...]
    axis: int = ROWS
    expert: int | None = None
    frozen: bool = False


@dataclass(frozen=True)
class Workload:
    """A model of about `size` unique bytes, as deep as the writers' pipeline calls for."""

    model: Model
    size: int
    writers: int

    def grid(self, workers: int) -> Grid:
        if self.model is Model.FSDP:
            return Grid(tensor=workers, stages=1, copies=1)
        ways = _largest_divisor(workers, min(isqrt(workers), MODEL_WAYS_MAX))
        stages_max = isqrt(ways)
        if workers != self.writers:
            # A shallower pipeline moves the tensor cuts too, and gives nobody fewer tensors than a writer.
            stages_max = min(stages_max, max(1, self.grid(self.writers).stages - 1))
        stages = _largest_divisor(ways, stages_max)
        return Grid(tensor=ways // stages, stages=stages, copies=workers // ways)

    @cached_property
    def layers(self) -> int:
        return LAYERS_PER_STAGE * self.grid(self.writers).stages

    @cached_property
    def experts(self) -> int:
        """Experts in a layer: 192 at 2,048 writers, which makes over 100,000 tensors."""
        grid = self.grid(self.writers)
        return grid.tensor * min(max(grid.copies, 2), 24)

    def unique_bytes(self, *, weights_only: bool = False) -> int:
        trained = 0 if weights_only else OPTIMIZER_ITEM_BYTES * len(OPTIMIZER_STATES)
        return sum(
            prod(weight.shape) * (WEIGHT_ITEM_BYTES + (0 if weight.frozen else trained))
            for layer in range(self.layers)
            for weight in self._weights(layer)
        )

    def pieces(self, layout: Layout, rank: int) -> Iterator[Piece]:
        grid = self.grid(layout.workers)
        copy, slot = divmod(rank, grid.tensor * grid.stages)
        stage, part = divmod(slot, grid.tensor)
        layers = range(self.layers * stage // grid.stages, self.layers * (stage + 1) // grid.stages)
        expert_states = 0
        for weight in (weight for layer in layers for weight in self._weights(layer)):
            if weight.expert is not None and weight.expert % grid.tensor != part:
                continue
            origin = (0,) * len(weight.shape)
            held = Piece(f"weights.{weight.name}", WEIGHT_ITEM_BYTES, weight.shape, origin, weight.shape)
            if weight.expert is None:
                held = held.cut(weight.axis ^ layout.transposed, part, grid.tensor)
            yield replace(held, replica=copy, replicas=grid.copies)
            if weight.frozen or layout.weights_only:
                continue
            if weight.expert is None:
                held = held.cut(ROWS ^ layout.transposed, copy, grid.copies)
            for state in OPTIMIZER_STATES:
                # Experts are too small to cut, so their copies take turns at holding a whole state.
                expert_states += weight.expert is not None
                if weight.expert is None or expert_states % grid.copies == copy:
                    yield replace(held, name=f"{state}.{weight.name}", item_bytes=OPTIMIZER_ITEM_BYTES)

    def _weights(self, layer: int) -> Iterator[Weight]:
        items = self.size * WEIGHT_FRACTION / WEIGHT_ITEM_BYTES
        if layer == 0:
            yield Weight("embedding", *self._matrix(items * EMBEDDING_FRACTION, ROWS), frozen=True)
        layer_items = items * (1 - EMBEDDING_FRACTION) / self.layers
        norm_items = max(1, isqrt(int(layer_items)) // 2)
        unit = (layer_items - 2 * norm_items) / sum(share for _, share, _ in ATTENTION + FEED_FORWARD)
        for name in ("attention_norm", "feed_forward_norm"):
            yield Weight(f"layer{layer}.{name}", (norm_items,))
        for name, share, axis in ATTENTION:
            yield Weight(f"layer{layer}.{name}", *self._matrix(unit * share, axis))
        for name, share, axis in FEED_FORWARD:
            if self.model is Model.MOE:
                shape, _ = self._matrix(unit * share / self.experts, axis)
                for expert in range(self.experts):
                    yield Weight(f"layer{layer}.expert{expert}.{name}", shape, expert=expert)
            else:
                yield Weight(f"layer{layer}.{name}", *self._matrix(unit * share, axis))

    def _matrix(self, items: float, axis: int) -> tuple[tuple[int, int], int]:
        """Return a shape and the axis to cut. That axis is long, so that few boxes are empty."""
        short = max(1, isqrt(max(0, int(items)) // 8))
        long = max(1, round(items / short))
        if axis == ROWS or self.model is Model.FSDP:
            return (long, short), ROWS
        return (short, long), COLUMNS


def _largest_divisor(number: int, limit: int) -> int:
    return max(divisor for divisor in range(1, limit + 1) if number % divisor == 0)
