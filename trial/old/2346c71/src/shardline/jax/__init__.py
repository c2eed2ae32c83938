"""Shardline for JAX. Install the `jax` extra, and see docs/jax.md."""

from shardline.jax.checkpointer import Checkpointer

__all__ = ["Checkpointer"]
