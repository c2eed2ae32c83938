"""The library that trainers call. It describes and copies bytes, and talks only to its host's agent."""

from shardline.format.figures import Figures
from shardline.format.values import register_type
from shardline.worker.checkpointer import Checkpointer
from shardline.worker.devices import DeviceArray, Typed
from shardline.worker.restore.fitting import RestoreOptions, RestoreReport, check_restore_options
from shardline.worker.restore.pinned import Description, Pinned, SavedTensor
from shardline.worker.save.outcome import Commit, Outcome, Save
from shardline.worker.state import Keyed, PerRank, Shard, State

__all__ = [
    "Checkpointer",
    "Commit",
    "Description",
    "DeviceArray",
    "Figures",
    "Keyed",
    "Outcome",
    "PerRank",
    "Pinned",
    "RestoreOptions",
    "RestoreReport",
    "Save",
    "SavedTensor",
    "Shard",
    "State",
    "Typed",
    "check_restore_options",
    "register_type",
]
