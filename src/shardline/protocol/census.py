"""What a host answers to a census: the parts that it has of one launch's saves and snapshots, wherever they lie."""

import enum

import msgspec

from shardline.format.records import Attempt, Natural


class Stage(enum.IntEnum):
    """The best that a host has heard of a save or a snapshot."""

    BEGUN = 0
    WHOLE = 1
    """All ranks have staged it. Nothing is mirrored before that."""
    STAGED = 2
    HELD = 3


class Copy(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A host's copy of one part. Without ranks it is only word of that save or snapshot."""

    attempt: Attempt
    sequence: Natural
    stage: Stage
    ranks: tuple[Natural, ...] = ()
    is_mirror: bool = False
    is_damaged: bool = False


class Holding(msgspec.Struct, frozen=True, array_like=True, gc=False):
    ranks: tuple[Natural, ...] = ()
    """Those for which the host speaks."""
    copies: tuple[Copy, ...] = ()
    """They include the *mark*, which is word of the newest held snapshot, and outlives its parts."""
    remembers: bool = False
    """Whether the lack of a part shows that these ranks have not staged it. An agent that has replaced one may not."""
