"""The caller's state: nested dicts of shards, arrays and plain values."""

import operator
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardline.errors import InvalidInputError
from shardline.limits import DIMENSIONS_MAX
from shardline.plan.boxes import EMPTY_LIST, PER_RANK, VALUE, Tensor, padded
from shardline.plan.layout import Holdings, Layout

State = Mapping[Any, Any]
Array = NDArray[Any]


@dataclass(slots=True, eq=False)
class Shard:
    """The box of a tensor that starts at `offset`. `replicas` workers hold it, and this is number `replica`."""

    data: Array
    global_shape: Sequence[int]
    offset: Sequence[int]
    replica: int = 0
    replicas: int = 1


@dataclass(slots=True)
class PerRank:
    """A plain value that differs by rank, such as the state of a random generator. `restore` sets `value`.

    On another world size there is no rank to take it from, so `restore` raises, unless there is a `merge`.
    That is then given the values of all saved ranks, in order, and returns this rank's.
    """

    value: Any
    merge: Callable[[list[Any]], Any] | None = None


class Slot(NamedTuple):
    """Where a plain value is in the state."""

    name: str
    parent: Any
    key: Any

    @property
    def value(self) -> Any:
        return self.parent[self.key]

    @property
    def kind(self) -> str:
        if isinstance(self.value, PerRank):
            return PER_RANK
        return EMPTY_LIST if isinstance(self.value, list) and not self.value else VALUE


class Box(NamedTuple):
    """All about a shard but its bytes. Cheap to compare, to see that a layout has not changed."""

    name: str
    dtype: str
    global_shape: tuple[int, ...]
    offset: tuple[int, ...]
    shape: tuple[int, ...]
    itemsize: int
    replica: int = 0
    replicas: int = 1


class Flat:
    """A state's leaves, under dotted names. `arrays[i]` holds the bytes of `boxes[i]`."""

    def __init__(self, state: State) -> None:
        self.boxes: list[Box] = []
        self.arrays: list[Array] = []
        self.slots: list[Slot] = []
        self._names: set[str] = set()
        if not isinstance(state, Mapping):
            raise InvalidInputError(f"The state must be a dict, and is a {type(state).__name__}.")
        self._descend("", state)

    def _descend(self, prefix: str, parent: Any) -> None:
        for key, value in parent.items() if isinstance(parent, Mapping) else enumerate(parent):
            name = f"{prefix}{key}"
            if isinstance(value, Shard):
                self._add(name, value)
            elif isinstance(value, np.ndarray):
                self._add(name, Shard(value, value.shape, (0,) * value.ndim))
            elif isinstance(value, list | tuple) and value and all(isinstance(each, Shard) for each in value):
                for shard in value:
                    self._add(name, shard)
            elif isinstance(value, Mapping) or (isinstance(value, list | tuple) and _holds_leaves(value)):
                self._descend(f"{name}.", value)
                continue
            else:
                self.slots.append(Slot(name, parent, key))
            if name in self._names:
                raise InvalidInputError(f"Two entries of the state are both named {name!r}.")
            self._names.add(name)

    def _add(self, name: str, shard: Shard) -> None:
        data = shard.data
        if not isinstance(data, np.ndarray | np.generic) or data.dtype.hasobject:
            raise InvalidInputError(f"The data of {name!r} must be a NumPy array with items of a fixed size.")
        try:
            place = tuple(shard.global_shape), tuple(shard.offset)
        except TypeError:
            raise InvalidInputError(f"The global shape and offset of {name!r} must be tuples.") from None
        self.boxes.append(
            Box(name, _name_of(data.dtype), *place, data.shape, data.itemsize, shard.replica, shard.replicas)
        )
        self.arrays.append(data if isinstance(data, np.ndarray) else _as_read_only_array(data))


def layout_of(boxes: Sequence[Box], rank: int) -> tuple[Layout, list[int]]:
    """Check the boxes. Return their layout, and for each of its rows the box that it stands for."""
    tensors: dict[str, Tensor] = {}
    for box in boxes:
        tensor = _check(box, rank)
        if tensors.setdefault(box.name, tensor) != tensor:
            views = f"{tensors[box.name].describe()} and {tensor.describe()}"
            raise InvalidInputError(f"The boxes of {box.name!r} on rank {rank} disagree: they are {views}.")
    numbers = {name: number for number, name in enumerate(sorted(tensors))}
    rows = sorted((row for row, box in enumerate(boxes) if all(box.shape)), key=lambda row: numbers[boxes[row].name])
    held = [boxes[row] for row in rows]
    dimensions = max([1, *(len(tensor.shape) for tensor in tensors.values())])
    lo = padded([box.offset for box in held], dimensions, 0)
    hi = lo + padded([box.shape for box in held], dimensions, 1)
    columns = [(numbers[box.name], box.itemsize, rank, box.replica, box.replicas) for box in held]
    tensor_column, *others = np.array(columns, np.int64).reshape(-1, 5).T
    return Layout([tensors[name] for name in numbers], Holdings(tensor_column, lo, hi, *others)), rows


def locate(arrays: Sequence[Array], dimensions: int) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the arrays' pointers and strides."""
    pointers = np.array([array.ctypes.data for array in arrays], np.int64)
    return pointers, padded([array.strides for array in arrays], dimensions, 0)


def _check(box: Box, rank: int) -> Tensor:
    what = f"{box.name!r} on rank {rank}"
    try:
        shape, offset = tuple(map(operator.index, box.global_shape)), tuple(map(operator.index, box.offset))
        replica, replicas = operator.index(box.replica), operator.index(box.replicas)
    except TypeError:
        raise InvalidInputError(f"The global shape, offset and replica numbers of {what} must be integers.") from None
    if not len(shape) == len(offset) == len(box.shape) <= DIMENSIONS_MAX:
        raise InvalidInputError(
            f"The data {box.shape}, offset {offset} and global shape {shape} of {what} must have the same "
            f"number of dimensions, and at most {DIMENSIONS_MAX}."
        )
    # An empty box may start anywhere: splitters disagree on where the ones past the end belong.
    fits = all(0 <= start <= whole - size for start, size, whole in zip(offset, box.shape, shape, strict=True))
    if not all(0 <= whole < 1 << 62 for whole in shape) or (all(box.shape) and not fits):
        raise InvalidInputError(f"{what} is out of bounds: {box.shape} at offset {offset} does not fit in {shape}.")
    if not 0 <= replica < replicas < 1 << 31:
        raise InvalidInputError(f"{what} is replica {replica} of {replicas}. Replicas count from 0.")
    return Tensor(box.name, box.dtype, shape)


def _holds_leaves(value: object, in_tuple: bool = False) -> bool:
    """A sequence is one plain value unless something in it must be filled in place. Tuples stay whole if they can."""
    if isinstance(value, Mapping):
        value = list(value.values())
    if not isinstance(value, list | tuple):
        return isinstance(value, Shard | PerRank) or (isinstance(value, np.ndarray) and not in_tuple)
    return any(_holds_leaves(item, in_tuple or isinstance(value, tuple)) for item in value)


@cache
def _name_of(dtype: np.dtype[Any]) -> str:
    return str(dtype)


def _as_read_only_array(scalar: np.generic) -> Array:
    """Indexing a 0-d array gives a scalar. That can be saved, but there is nothing to restore into."""
    return np.broadcast_to(scalar, ())
