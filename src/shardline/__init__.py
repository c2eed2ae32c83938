"""Shardline: a checkpoint store for very long training runs. Start with `Checkpointer`."""

from typing import TYPE_CHECKING

from shardline.errors import (
    AuthenticationError,
    CatalogLostError,
    DataLossError,
    InternalError,
    InvalidInputError,
    LaunchError,
    NotFoundError,
    NotSavedError,
    PinExpiredError,
    RefusedError,
    ShardlineError,
    StagingError,
    StorageError,
    UnavailableError,
    VersionError,
)

if TYPE_CHECKING:
    from shardline.admin.client import Admin
    from shardline.worker import (
        Checkpointer,
        Commit,
        Description,
        DeviceArray,
        Figures,
        Keyed,
        Outcome,
        PerRank,
        Pinned,
        RestoreOptions,
        RestoreReport,
        Save,
        SavedTensor,
        Shard,
        State,
        Typed,
        check_restore_options,
        register_type,
    )
else:

    def __getattr__(name: str) -> object:
        # Loaded on first use, so that the servers do not carry the worker's library.
        if name not in __all__:
            raise AttributeError(f"module 'shardline' has no attribute {name!r}")
        from importlib import import_module

        return getattr(import_module("shardline.admin.client" if name == "Admin" else "shardline.worker"), name)


__all__ = [
    "Admin",
    "AuthenticationError",
    "CatalogLostError",
    "Checkpointer",
    "Commit",
    "DataLossError",
    "Description",
    "DeviceArray",
    "Figures",
    "InternalError",
    "InvalidInputError",
    "Keyed",
    "LaunchError",
    "NotFoundError",
    "NotSavedError",
    "Outcome",
    "PerRank",
    "PinExpiredError",
    "Pinned",
    "RefusedError",
    "RestoreOptions",
    "RestoreReport",
    "Save",
    "SavedTensor",
    "Shard",
    "ShardlineError",
    "StagingError",
    "State",
    "StorageError",
    "Typed",
    "UnavailableError",
    "VersionError",
    "check_restore_options",
    "register_type",
]
