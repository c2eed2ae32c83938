"""Which boxes a rank holds, in few bytes.

Two meshes of one size may give every rank the same names, and yet other roles. A rank shows that it is in its old place
by asking only for boxes such as it saved. The marks leave the names out, so a model has only a few, a `rename` changes
none, and any part of a state can be judged.
"""

import hashlib
from collections.abc import Iterable
from typing import Protocol

_MARK_BYTES = 8


class HeldBox(Protocol):
    @property
    def name(self) -> str: ...
    @property
    def global_shape(self) -> tuple[int, ...]: ...
    @property
    def offset(self) -> tuple[int, ...]: ...
    @property
    def shape(self) -> tuple[int, ...]: ...


def marks_of(boxes: Iterable[HeldBox]) -> bytes:
    return b"".join(sorted(_marks(boxes)))


def are_among(boxes: Iterable[HeldBox], marks: bytes) -> bool:
    return _marks(boxes) <= {marks[start : start + _MARK_BYTES] for start in range(0, len(marks), _MARK_BYTES)}


def _marks(boxes: Iterable[HeldBox]) -> set[bytes]:
    """Splitters disagree on where an empty box is."""
    kinds = {(*box.global_shape, *box.offset, *box.shape) for box in boxes if all(box.shape)}
    return {hashlib.sha256(repr([*map(int, kind)]).encode()).digest()[:_MARK_BYTES] for kind in kinds}
