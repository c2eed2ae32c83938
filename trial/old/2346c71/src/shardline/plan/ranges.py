"""Cuts a flat range of a tensor, such as a ZeRO optimizer's, into boxes."""

import math
from collections.abc import Iterator, Sequence


def boxes_of_range(shape: Sequence[int], start: int, stop: int) -> Iterator[tuple[tuple[int, ...], tuple[int, ...]]]:
    """Yield the offset and shape of each box that the items [start, stop) fill, in C order.

    There are at most 2 x ndim - 1 of them: the end of a row, some whole rows, and the beginning of a row.
    """
    if not shape and start < stop:
        yield (), ()
    while shape and start < stop:
        strides = [math.prod(shape[axis + 1 :]) for axis in range(len(shape))]
        offset = tuple(start // stride % length for stride, length in zip(strides, shape, strict=True))
        axis = next(axis for axis, stride in enumerate(strides) if start % stride == 0 and start + stride <= stop)
        count = min((stop - start) // strides[axis], shape[axis] - offset[axis])
        yield offset, (*[1] * axis, count, *shape[axis + 1 :])
        start += count * strides[axis]
