"""Runs one member of an etcd cluster, and lets an old or empty member catch up before it votes."""
