"""Writes and reads segments on the storage nodes, around those that are slow, dead or wrong."""
