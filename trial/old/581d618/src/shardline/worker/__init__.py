"""The library that trainers call. It describes and copies bytes, and talks only to its host's agent."""

from shardline.worker.checkpointer import Checkpointer
from shardline.worker.outcome import Outcome, Save
from shardline.worker.state import PerRank, Shard

__all__ = ["Checkpointer", "Outcome", "PerRank", "Save", "Shard"]
