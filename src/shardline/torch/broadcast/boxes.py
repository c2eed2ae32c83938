"""The boxes of a rank's state that other ranks can fill."""

from collections import defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
import torch

from shardline import Shard, Typed
from shardline.adapter import Box, Contents, FlatState, Span, boxes_of_range, sharing_memory
from shardline.torch.broadcast.shares import ALIGNMENT
from shardline.torch.tensors import OnDevice, dtype_named


class Wanted(NamedTuple):
    """One array, under one name or under all those of a tied weight."""

    numbers: list[int]
    """Those of its boxes in the flat state."""
    boxes: list[Box]
    array: Any
    content: tuple[Any, ...]
    """Equal on two ranks only if the restore gives both the same bytes."""

    def shards(self, start: int, stop: int) -> Iterator[tuple[str, Shard]]:
        """Ask for these items. That is done under each name, so that the read refuses names whose values differ."""
        for corner, shape in boxes_of_range(self.array.shape, start, stop):
            for box in self.boxes:
                yield box.name, part_of(box, self.array, corner, shape)

    def views(self, start: int, stop: int) -> list[torch.Tensor]:
        """Return the memory of these items, in order. Each view's last axis runs along an item's bytes."""
        array = self.array
        whole = array.as_bytes() if isinstance(array, OnDevice) else torch.from_numpy(array[..., None].view(np.uint8))
        if whole.is_contiguous():
            return [whole.view(-1, array.itemsize)[start:stop]]
        return [whole[_index(*each)] for each in boxes_of_range(array.shape, start, stop)]


def wanted_in(flat: FlatState, contents: Contents) -> list[Wanted]:
    """Each rank reads the other boxes by itself: those that overlap in memory, and arrays that torch cannot view."""
    arrays, by_span = dict[int, Any](), defaultdict[tuple[Span, str], list[int]](list)
    for number, (box, array) in enumerate(zip(flat.boxes, flat.arrays, strict=True)):
        if (saved := contents.get(box.name)) and saved.is_array and len(saved.shape) == len(box.shape):
            # What a resized tensor has beyond the saved shape keeps each rank's own values.
            sides = zip(box.offset, box.shape, saved.shape, strict=True)
            if all(shape := tuple(max(0, min(size, whole - start)) for start, size, whole in sides)):
                is_cut = shape != box.shape and _can_view(array)
                arrays[number] = _view(array, _index((0,) * len(shape), shape)) if is_cut else array
                by_span[Span.of(arrays[number]), box.dtype].append(number)
    overlapping, wanted = sharing_memory(dict(enumerate(span for span, _ in by_span))), []
    for position, numbers in enumerate(by_span.values()):
        if position in overlapping or not all(_can_view(arrays[number]) for number in numbers):
            continue
        boxes, array = [flat.boxes[number] for number in numbers], arrays[numbers[0]]
        places = sorted((contents.saved_name(box.name), box.dtype, list(map(int, box.offset))) for box in boxes)
        wanted.append(Wanted(numbers, boxes, array, (places, array.shape)))
    return wanted


def part_of(box: Box, array: Any, corner: tuple[int, ...], shape: tuple[int, ...]) -> Shard:
    view = _view(array, _index(corner, shape))
    offset = tuple(start + within for start, within in zip(box.offset, corner, strict=True))
    return Shard(view if isinstance(view, OnDevice) else Typed(view, box.dtype), box.global_shape, offset)


def _can_view(array: object) -> bool:
    if not isinstance(array, np.ndarray):
        return isinstance(array, OnDevice)
    is_plain = type(array) is np.ndarray and array.flags.writeable and min(array.strides, default=0) >= 0
    return is_plain and array.itemsize > 0 and ALIGNMENT % array.itemsize == 0


def _view(array: Any, index: Any) -> Any:
    if isinstance(array, OnDevice):
        return OnDevice(array.as_bytes().view(dtype_named(array.dtype, "A tensor")).squeeze(-1)[index])
    return array[index]


def _index(corner: tuple[int, ...], shape: tuple[int, ...]) -> Any:
    return *(slice(start, start + size) for start, size in zip(corner, shape, strict=True)), ...
