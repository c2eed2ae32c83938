"""Decides which coordinator leads, and when the leader steps down."""
