"""Shardline for the `Trainer` of Hugging Face Transformers. Needs the `transformers` extra."""

from shardline.transformers.trainer import Trainer

__all__ = ["Trainer"]
