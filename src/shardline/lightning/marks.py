"""Digests by which a resumed job knows a fetch that the saved job has already made."""

import dataclasses
import hashlib
import os
from collections import UserDict
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch

Marks = dict[str, bytes]


def marks_of(changes: dict[str, tuple[Any, Any]]) -> Marks:
    """Return a mark for each value before and after a fetch. One that has not changed could fit any fetch."""
    digests = {name: (digest_of(before), digest_of(after)) for name, (before, after) in changes.items()}
    return {name: before + after for name, (before, after) in digests.items() if before != after}


def digest_of(value: Any) -> bytes:
    digest = hashlib.sha256()
    for part in _parts(value, ()):
        digest.update(part)
    return digest.digest()


def _parts(value: Any, within: tuple[int, ...]) -> Iterator[Any]:
    yield b"("
    if type(value) is torch.Tensor and _is_dense(value):
        packed = torch.empty(value.shape, dtype=value.dtype, device="cpu").copy_(value.detach())
        yield packed.view(-1).view(torch.uint8).numpy()
    elif isinstance(value, np.ndarray | np.generic) and not value.dtype.hasobject:
        yield value.tobytes()
    elif isinstance(value, bytes):
        yield value
    elif isinstance(value, str | int | float | None):
        yield (hex(value) if isinstance(value, int) else ascii(value)).encode()
    elif id(value) not in within and (members := _members(value)) is not None:
        for each in members:
            yield from _parts(each, (*within, id(value)))
    else:
        yield os.urandom(16)  # What cannot be read equals nothing.
    yield b")"


def _is_dense(tensor: torch.Tensor) -> bool:
    return tensor.layout == torch.strided and not (tensor.is_nested or tensor.is_quantized or tensor.is_meta)


def _members(value: Any) -> Any:
    if isinstance(value, dict | UserDict):
        return value.values()
    if dataclasses.is_dataclass(value):
        return [getattr(value, each.name, None) for each in dataclasses.fields(value)]
    return value if isinstance(value, list | tuple) else None
