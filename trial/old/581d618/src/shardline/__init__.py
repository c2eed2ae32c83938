"""Shardline: a checkpoint store for very long training runs. Start with `Checkpointer`."""

from typing import TYPE_CHECKING

from shardline.errors import (
    AuthenticationError,
    CatalogLostError,
    DataLossError,
    InvalidInputError,
    LaunchError,
    NotFoundError,
    PinExpiredError,
    ShardlineError,
    StagingError,
    UnavailableError,
    VersionError,
)

if TYPE_CHECKING:
    from shardline.worker import Checkpointer, Outcome, PerRank, Save, Shard
else:

    def __getattr__(name: str) -> object:
        # Loaded on first use, so that the servers do not carry the worker's library.
        if name not in __all__:
            raise AttributeError(f"module 'shardline' has no attribute {name!r}")
        from importlib import import_module

        return getattr(import_module("shardline.worker"), name)


__all__ = [
    "AuthenticationError",
    "CatalogLostError",
    "Checkpointer",
    "DataLossError",
    "InvalidInputError",
    "LaunchError",
    "NotFoundError",
    "Outcome",
    "PerRank",
    "PinExpiredError",
    "Save",
    "Shard",
    "ShardlineError",
    "StagingError",
    "UnavailableError",
    "VersionError",
]
