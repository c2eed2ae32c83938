"""Compares two checkpoints, for `shardline diff`."""
