"""Shardline for PyTorch state: tensors, DTensors and Stateful objects. Needs the `torch` extra."""

from typing import TYPE_CHECKING

from shardline import Keyed, PerRank
from shardline.torch.checkpointer import Checkpointer
from shardline.torch.insides import lacking

try:
    from shardline.torch.dcp.reader import StorageReader
    from shardline.torch.dcp.writer import StorageWriter
except ImportError as error:  # The DCP backend is built on private names, and the Checkpointer works without it.
    _cause = error
    if not TYPE_CHECKING:

        def __getattr__(name: str) -> object:
            if name in __all__:
                raise lacking("a private name of DCP's") from _cause
            raise AttributeError(f"module 'shardline.torch' has no attribute {name!r}")


__all__ = ["Checkpointer", "Keyed", "PerRank", "StorageReader", "StorageWriter"]
