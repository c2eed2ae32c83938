"""Lets the ranks agree that all have come so far, through the process group's key-value store.

A collective would not do. A rank that has failed cannot know which one the others are in, and NCCL cannot call one off.
"""

import contextlib
from datetime import timedelta

import torch.distributed as dist

from shardline import DataLossError, InvalidInputError, NotFoundError, RefusedError, UnavailableError
from shardline.torch.insides import store_of

_PASSED = "passed"
_KINDS = {each.__name__: each for each in (DataLossError, InvalidInputError, NotFoundError, RefusedError)}
"""The other ranks raise these as they are, so that all handle them alike."""


class Votes:
    """One restore's votes, in order. The first verdict that is written for a vote stands, so all ranks get the same."""

    def __init__(self, group: dist.ProcessGroup, name: str, timeout: float) -> None:
        self._store, self._name, self._timeout = store_of(group), name, timeout
        self._rank, self._size = group.rank(), group.size()
        self._passed = 0

    def agree(self) -> None:
        """Return once all ranks have called this. Raise as soon as one has objected, or if one does not come."""
        store, key = self._store, self._key()
        if store.add(f"{key}/count", 1) == self._size:
            store.compare_set(key, "", _PASSED)
        patience = min(timedelta(seconds=self._timeout), store.timeout or timedelta.max)  # type: ignore[attr-defined]
        with contextlib.suppress(RuntimeError):  # which is how each kind of store times out
            store.wait([key], patience)
        late = f":Some rank has not kept up with this restore for {patience.total_seconds():g} s."
        if (verdict := store.compare_set(key, "", late).decode()) != _PASSED:
            kind, _, reason = verdict.partition(":")
            raise _KINDS.get(kind, UnavailableError)(reason)
        self._passed += 1

    def object(self, error: BaseException) -> None:
        """Make the next vote fail on all ranks. This waits for none of them."""
        verdict = f"{type(error).__name__}:On rank {self._rank}: {str(error) or type(error).__name__}"
        with contextlib.suppress(RuntimeError):  # If the store has gone, the others' votes fail too.
            self._store.compare_set(self._key(), "", verdict)

    def abstain(self) -> None:
        """Tell any ranks that broadcast that this one does not. It needs no answer, so a silent store delays nobody."""
        reason = f"Rank {self._rank} restores without `broadcast=True`. Give it to all ranks or to none."
        with contextlib.suppress(RuntimeError):
            self._store.set(self._key(), f"{InvalidInputError.__name__}:{reason}")

    def _key(self) -> str:
        return f"shardline/{self._name}/{self._passed}"
