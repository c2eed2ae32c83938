"""Lets the types in Megatron-LM's `args` and in its rerun state be plain values."""

from enum import Enum
from operator import attrgetter
from pathlib import PosixPath
from types import SimpleNamespace

from megatron.core.safe_globals import SAFE_GLOBALS

from shardline import register_type


def register_types() -> None:
    """Megatron lists the types that its own checkpoints may hold, and its enums differ from version to version."""
    register_type(PosixPath, "pathlib.PosixPath", str, PosixPath)
    register_type(SimpleNamespace, "types.SimpleNamespace", vars, lambda attributes: SimpleNamespace(**attributes))
    for kind in SAFE_GLOBALS:
        if isinstance(kind, type) and issubclass(kind, Enum):
            register_type(kind, f"megatron.{kind.__name__}", attrgetter("name"), kind.__members__.__getitem__)
