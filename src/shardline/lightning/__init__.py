"""Shardline for Lightning's Trainer. Needs the `lightning` extra."""

from shardline.lightning.paths import LATEST
from shardline.lightning.strategies import ShardlineDDPStrategy, ShardlineStrategy

__all__ = ["LATEST", "ShardlineDDPStrategy", "ShardlineStrategy"]
