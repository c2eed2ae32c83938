"""Has a loader go on after the item that it gave last, from a state that was taken just after that item.

A generator that counts after its `yield` has not counted that item yet, and so gives it again. That shows in its state,
which stays as it was loaded for one item and changes with the next.
"""

import copy
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import numpy as np
import torch
from torch.utils.data import IterableDataset
from torch.utils.data._utils.fetch import _IterableDatasetFetcher

FINISHED = "_iterator_finished"
"""A key in each state of a `StatefulDataLoader`."""
_StreamState = tuple[Any, Any]
"""The states of a dataset and of its iterator."""


class _WithoutRepeat(Iterator[Any]):
    def __init__(self, items: Iterator[Any], state_now: Callable[[], Any], loaded: Any) -> None:
        self._items, self._state_now, self._loaded = items, state_now, loaded
        self._first: list[Any] | None = None

    @property
    def has_begun(self) -> bool:
        """Whether it only passes items on from now."""
        return self._first == []

    def __next__(self) -> Any:
        if self._first is None:
            self._first = []
            first = [next(self._items)]
            if _are_equal(self._state_now(), self._loaded):
                first.append(next(self._items))
                if not _are_equal(self._state_now(), self._loaded):  # One that never changes says nothing of the place.
                    del first[0]
            self._first, self._loaded = first, None
        return self._first.pop(0) if self._first else next(self._items)


def is_torchdata_s(loader: Any) -> bool:
    return any(each.__module__.startswith("torchdata.stateful_dataloader.stateful") for each in type(loader).__mro__)


def reads_a_stream(loader: Any) -> bool:
    return is_torchdata_s(loader) and isinstance(loader.dataset, IterableDataset)


def torchdata_loaders(loader: Any) -> list[Any]:
    """Return the loader if it is a `StatefulDataLoader`, and otherwise those that it wraps."""
    return (
        [loader] if is_torchdata_s(loader) else list(filter(is_torchdata_s, getattr(loader, "__dict__", {}).values()))
    )


def repeat_nothing_within(loader: Any) -> None:
    """Call this before `iter`. A `StatefulDataLoader` would put the repeated item in a batch with new ones."""
    for each in filter(reads_a_stream, torchdata_loaders(loader)):
        each._get_iterator = partial(_resumed_iterator, each)


def without_repeat(loader: Any, batches: Iterator[Any], loaded: Any) -> Iterator[Any]:
    return batches if is_torchdata_s(loader) else _WithoutRepeat(batches, loader.state_dict, loaded)


def read_to_the_end(loader: Any, before_last: Any, at_end: Any, has_length: bool) -> bool:
    """End a pass again from the state before its last batch, and return whether that has led to the same state.

    To load the later state would not do, since a stream may keep that for its next pass, which would then be empty.
    """
    if _are_equal(before_last, at_end):
        return False
    loader.load_state_dict(copy.deepcopy(before_last))
    repeat_nothing_within(loader)
    batches = without_repeat(loader, iter(loader), before_last)
    for _ in range(1 if has_length else 2):  # Without a length, Lightning has asked once more.
        next(batches, None)
        if _are_equal(loader.state_dict(), at_end):
            return True
    return False


def _resumed_iterator(loader: Any) -> Any:
    del loader._get_iterator
    if not (state := loader.next_iter_state) or state[FINISHED]:
        return loader._get_iterator()
    if "_snapshot" not in state:
        loaded, batches = _stream_state(state, state["_num_yielded"] > 0), loader._get_iterator()
        _repeat_nothing_in(batches._dataset_fetcher, loaded)
        return batches
    given, own = state["_snapshot"]["_snapshot_step"], loader.worker_init_fn
    workers = {each["worker_id"]: each for each in state["_snapshot"]["_worker_snapshots"].values()}
    states = {number: _stream_state(each, number < given) for number, each in workers.items()}
    loader.worker_init_fn = partial(_start_worker, own, states)
    try:
        return loader._get_iterator()
    finally:
        loader.worker_init_fn = own


def _stream_state(reader: dict[str, Any], has_given: bool) -> _StreamState | None:
    fetcher = reader["fetcher_state"] or {}
    states = reader["dataset_state"], fetcher.get("dataset_iter_state")
    is_within = has_given and not fetcher.get("fetcher_ended") and any(each is not None for each in states)
    return copy.deepcopy(states) if is_within else None


def _start_worker(own: Callable[[int], None] | None, states: dict[int, _StreamState | None], number: int) -> None:
    """This runs in the loader's own process, which makes its fetcher afterwards and shows it to nobody."""
    if own:
        own(number)
    kind: Any = _IterableDatasetFetcher
    usual = kind.fetch

    def fetch(fetcher: Any, index: Any) -> Any:
        kind.fetch = usual
        _repeat_nothing_in(fetcher, states.get(number))
        return fetcher.fetch(index)

    kind.fetch = fetch


def _repeat_nothing_in(fetcher: Any, loaded: _StreamState | None) -> None:
    if loaded is None:
        return
    pairs = list(zip((fetcher.dataset, items := fetcher.dataset_iter), loaded, strict=True))
    rest = _WithoutRepeat(items, lambda: [None if was is None else each.state_dict() for each, was in pairs], loaded)

    def fetch(index: Any) -> Any:
        fetcher.dataset_iter = rest
        try:
            return type(fetcher).fetch(fetcher, index)
        finally:
            fetcher.dataset_iter = items  # The loader asks this for its state.
            if rest.has_begun:
                del fetcher.fetch

    fetcher.fetch = fetch


def _are_equal(one: Any, other: Any) -> bool:
    if isinstance(one, dict) and isinstance(other, dict):
        return one.keys() == other.keys() and all(_are_equal(one[key], other[key]) for key in one)
    if isinstance(one, list | tuple) and isinstance(other, list | tuple):
        return len(one) == len(other) and all(map(_are_equal, one, other))
    if isinstance(one, torch.Tensor) and isinstance(other, torch.Tensor):
        return torch.equal(one.cpu(), other.cpu())
    if isinstance(one, np.ndarray) and isinstance(other, np.ndarray):
        return np.array_equal(one, other)
    if type(one) is not type(other):
        return False
    if one is not other and hasattr(one, "__dict__"):  # A program's own class may have no `__eq__`, or have arrays.
        return _are_equal(vars(one), vars(other))
    return bool(one == other)
