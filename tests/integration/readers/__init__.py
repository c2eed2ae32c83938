"""Evaluators and branches, on each kind of store."""
