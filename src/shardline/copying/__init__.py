"""Copies a committed checkpoint from one store to another. The verb `copy` and a job's archive both build on this."""
