"""Carries the place of one of torchdata's loaders over to another number of data-parallel ranks.

A `DistributedSampler` deals one order of the rows out to its ranks in turn, and the place counts one rank's rows. So
the job has read the first rows of that order, as many as the place times the number of ranks.
"""

import math
from collections.abc import Iterator
from typing import Any

from torch.utils.data import DataLoader, DistributedSampler

from shardline import Pinned
from shardline.adapter import Note, refuse_differing

_COUNTS = "yielded", "samples_yielded"
_STATES = "_snapshot", "_main_snapshot", "_index_sampler_state", "_sampler_iter_state", "sampler_state"


def sampler_of(stateful: Any) -> DistributedSampler[Any] | None:
    """Return None unless the libraries' own code deals out the rows and counts them."""
    if not (isinstance(stateful, DataLoader | DistributedSampler) and _is_stock(stateful, "state_dict")):
        return None
    sampler: Any = stateful
    if isinstance(stateful, DataLoader):
        if (batches := stateful.batch_sampler) is not None and not _is_stock(batches, "__iter__"):
            return None
        sampler = getattr(batches, "sampler", stateful.sampler)
    return sampler if isinstance(sampler, DistributedSampler) and _is_stock(sampler, "__iter__") else None


def shares_of(stateful: Any) -> tuple[int, ...]:
    """Return what the object's note has after its kind: the number of ranks, and the rows in a batch of each."""
    if (sampler := sampler_of(stateful)) is None:
        return ()
    return int(sampler.num_replicas), int(getattr(getattr(stateful, "batch_sampler", None), "batch_size", 1))


def fit_place(name: str, stateful: Any, state: Any, note: Note, pinned: Pinned) -> None:
    """Change the restored `state` in place."""
    sampler: Any = sampler_of(stateful)
    if sampler is None:
        return
    before, now = note[1] if note[1:] else None, sampler.num_replicas
    # A checkpoint with no such note shows only the world size, which says nothing of a sampler over part of the ranks.
    if before == now or (before is None and not pinned.world_size != pinned.reader.world_size == now):
        return
    counts, length = list(_counts_in(state)), len(sampler.dataset)
    # With torch's own `BatchSampler` the place counts only batches, which hold the same rows if the global batch stays.
    if not counts and note[2:] and math.prod(note[1:]) == math.prod(shares_of(stateful)):
        return

    def fitted(count: int) -> int | None:
        if state.get("_iterator_finished") or not (count or state.get("_steps_since_snapshot")):
            return count and len(sampler)
        if before is None or state.get("_steps_since_snapshot"):
            return None
        if count >= (length // before if sampler.drop_last else length / before):
            return len(sampler)
        return None if count * before % now else count * before // now

    places = [fitted(holder[key]) for holder, key in counts]
    if None not in places and (counts or state.get("_iterator_finished")):
        for (holder, key), place in zip(counts, places, strict=True):
            holder[key] = place
    elif not pinned.reader.takes_any_copy(name):
        was = before or f"up to {pinned.world_size}"
        refuse_differing(f"{name!r} was saved within a pass of {was} ranks, and {now} cannot go on at that row.", name)


def _counts_in(state: Any) -> Iterator[tuple[dict[str, Any], str]]:
    if isinstance(state, dict):
        yield from ((state, key) for key in _COUNTS if key in state)
        for key in _STATES:
            yield from _counts_in(state.get(key))


def _is_stock(value: object, method: str) -> bool:
    return str(getattr(getattr(type(value), method, None), "__module__", "")).startswith(("torch.", "torchdata."))
