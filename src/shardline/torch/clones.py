"""The clone that an overlapped save takes on a device. It is kept with its views, which are slow to make."""

import math
from collections import defaultdict
from typing import NamedTuple

import torch

from shardline.adapter import Cloned
from shardline.torch.devices import has_room, note_use

_WORDS = {1: torch.uint8, 2: torch.int16, 4: torch.int32}
"""Integers, since a kernel may pass floats through another type, which changes a NaN's bits."""
_ITEMS_MAX = 1 << 30
"""In older releases, the kernel that copies many tensors counts their items in 32 bits."""


class Source(NamedTuple):
    view: torch.Tensor
    form: tuple[torch.dtype, bool]
    """The view's dtype, and whether one kernel can copy it with others."""


def source_of(part: torch.Tensor) -> Source:
    """Take a view whose last axis is along each item's bytes. Wider words take a kernel fewer turns."""
    if is_flat := part.is_contiguous():
        part = part.view(-1)
    words = part.view(_WORDS[math.gcd(4, part.shape[-1], int(part.storage_offset()), part.data_ptr())])
    return Source(words, (words.dtype, is_flat and words.numel() <= _ITEMS_MAX))


class _Group(NamedTuple):
    numbers: list[int]
    targets: list[torch.Tensor]
    is_at_once: bool


Copies = list[tuple[_Group, list[torch.Tensor]]]
"""Each group with its sources."""


class CloneMemory:
    def __init__(self, device: torch.device) -> None:
        self._device, self._size = device, 0
        self.bytes: torch.Tensor | None = None
        self._views: tuple[object, object, list[_Group]] = None, None, []

    def reserve(self, size: int) -> bool:
        """This fails too once the trainer has come to need the room. The caller then drops the clone."""
        if not has_room(self._device, max(size - self._size, 0)):
            return False
        if size > self._size:
            self.bytes, self._size, self._views = None, 0, (None, None, [])
            try:
                with torch.inference_mode(False):
                    self.bytes, self._size = torch.empty(size, 1, dtype=torch.uint8, device=self._device), size
            except torch.OutOfMemoryError:
                return False
        return True

    def copies_of(self, sources: list[Source], parts: list[Cloned]) -> Copies:
        assert self.bytes is not None
        forms = [source.form for source in sources]
        if self._views[0] is not parts or self._views[1] != forms:
            self._views = parts, forms, _groups(self.bytes.view(-1), sources, parts)
        return [(group, [sources[number].view for number in group.numbers]) for group in self._views[2]]

    def fill(self, copies: Copies) -> None:
        """Copy on the trainer's own stream, where every later kernel and replay of a graph comes after that."""
        assert self.bytes is not None
        note_use(self.bytes)
        for (_, targets, is_at_once), views in copies:
            if is_at_once:
                torch._foreach_copy_(targets, views)
            else:
                for target, view in zip(targets, views, strict=True):
                    target.view(view.shape).copy_(view)


def _groups(memory: torch.Tensor, sources: list[Source], parts: list[Cloned]) -> list[_Group]:
    by_form = defaultdict[tuple[torch.dtype, bool], list[int]](list)
    for number, source in enumerate(sources):
        by_form[source.form].append(number)
    groups = []
    for (dtype, is_at_once), numbers in by_form.items():
        words, width = memory.view(dtype), dtype.itemsize
        places = ((parts[number].start // width, math.prod(parts[number].shape) // width) for number in numbers)
        groups.append(_Group(numbers, [words.narrow(0, *place) for place in places], is_at_once))
    return groups
