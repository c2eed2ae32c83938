"""Shardline for PyTorch state: tensors, DTensors and Stateful objects. Needs the `torch` extra."""

from shardline import Keyed, PerRank
from shardline.torch.checkpointer import Checkpointer
from shardline.torch.dcp.storage import StorageReader, StorageWriter

__all__ = ["Checkpointer", "Keyed", "PerRank", "StorageReader", "StorageWriter"]
