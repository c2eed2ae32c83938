"""Moves checkpoints into and out of the store, from one process and in bounded memory."""
