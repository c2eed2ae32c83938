"""Shardline for DeepSpeed's ZeRO, stages 1 to 3. Needs the `deepspeed` extra."""

from shardline.deepspeed.checkpointer import Checkpointer

__all__ = ["Checkpointer"]
