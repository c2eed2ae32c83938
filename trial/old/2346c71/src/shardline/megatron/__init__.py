"""Shardline for Megatron Core's sharded state dicts and its distributed optimizer. Needs the `megatron` extra."""

from shardline.megatron.checkpointer import Checkpointer
from shardline.megatron.values import register_types

register_types()

__all__ = ["Checkpointer"]
