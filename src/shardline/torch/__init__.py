"""Shardline for PyTorch state: tensors, DTensors and Stateful objects. Needs the `torch` extra."""

from typing import TYPE_CHECKING

from shardline import Keyed, PerRank
from shardline.torch.checkpointer import Checkpointer
from shardline.torch.insides import lacking

if TYPE_CHECKING:
    from shardline.torch.dcp.reader import StorageReader
    from shardline.torch.dcp.writer import StorageWriter
else:

    def __getattr__(name: str) -> object:
        # The DCP backend takes a second to load and is built on private names. The Checkpointer works without it.
        if name not in __all__:
            raise AttributeError(f"module 'shardline.torch' has no attribute {name!r}")
        try:
            from shardline.torch.dcp import reader, writer
        except ImportError as error:
            raise lacking("a private name of DCP's") from error
        return reader.StorageReader if name == "StorageReader" else writer.StorageWriter


__all__ = ["Checkpointer", "Keyed", "PerRank", "StorageReader", "StorageWriter"]
