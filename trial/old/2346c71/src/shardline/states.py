"""The one check that every change of a save's state goes through, in the worker, the agent and the leader."""

from collections.abc import Collection, Mapping
from enum import Enum
from typing import TypeVar

S = TypeVar("S", bound=Enum)


def transition(table: Mapping[S, Collection[S]], old: S, new: S) -> S:
    """Return the new state. A change that the table lacks is a bug, and going on with it could break a promise."""
    if new not in table[old]:
        raise RuntimeError(f"A save cannot go from {old.name} to {new.name}")
    return new
