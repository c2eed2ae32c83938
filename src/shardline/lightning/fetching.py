"""Notes how each pass over the training data began and how far training has got in it, and takes it there again."""

import copy
import itertools
from typing import Any, TypedDict

from lightning.fabric.utilities.types import _Stateful
from lightning.pytorch.loops.fetchers import _PrefetchDataFetcher
from lightning.pytorch.utilities.combined_loader import _SUPPORTED_MODES, _MaxSizeCycle
from torch.utils.data import IterableDataset

from shardline.lightning.draws import Draws, Generators
from shardline.lightning.streams import is_torchdata_s, reads_a_stream, repeat_nothing_within, without_repeat


class Order(TypedDict, total=False):
    """What decides the order of a pass, besides its epoch. A sampler draws at `iter`, or else at the first batch."""

    at_iter: Draws
    at_first_batch: Draws
    at_save: Draws
    """Of the loaders' own generators, which go on into the next pass."""
    had_workers: list[bool]
    """A loader draws no seed for workers that it has kept from its last pass."""


class Fetcher(_PrefetchDataFetcher):
    def __init__(self, waits: bool, loaded: list[Any]) -> None:
        super().__init__()
        self.waits = waits
        """Whether `iter` begins no pass. Lightning calls it before the samplers of a resumed job know their epoch."""
        self._order = Order()
        self.loaded = loaded
        """Copies of the states from which the next pass begins, if those were taken just after a trained batch."""
        self._states: list[Any] = []
        """The loaders' states before the next batch, if that has been fetched ahead or they were just loaded."""
        self._before_last: list[Any] = []

    @property
    def generators(self) -> Generators:
        return Generators(self.combined_loader.flattened)

    def __iter__(self) -> "Fetcher":
        combined = self.combined_loader
        if self.waits:  # The length is asked of this iterator.
            combined._iterator = _SUPPORTED_MODES[combined._mode]["iterator"](combined.flattened, combined.limits)
        else:
            had_workers = [_keeps_workers(each) and each._iterator is not None for each in combined.flattened]
            with self.generators.watched() as drawn:
                self._begin()
            self._order = Order(at_iter=drawn, had_workers=had_workers)
        self.reset()
        if not self.waits:
            self._fetch_ahead()
        return self

    def __next__(self) -> Any:
        if self.batches:  # A stream may have no state before its first batch.
            self._before_last, self._states = self._states, [_state_of(each) for each in self._stateful()]
        elif self.length is not None:
            if self.fetched and self.fetched + 1 == self.length:
                self._before_last = self._states or [_state_of(each) for each in self._stateful()]
            self._states = []
        if "at_first_batch" in self._order:
            return super().__next__()
        with self.generators.watched() as self._order["at_first_batch"]:
            return super().__next__()

    def order(self) -> Order:
        generators = self.generators
        return self._order | Order(at_save=generators.states(generators.own))

    def trained_states(self) -> list[Any] | None:
        """Return the states just after the last batch handed out: [] if the loaders are there, None if unknown."""
        return (self._states or None) if self.batches else []

    def states_before_last(self) -> list[Any]:
        """Return the states before the pass's last batch, once that is handed out. Only a stream needs its own."""
        pairs = zip(self._stateful(), self._before_last if self.done else [], strict=False)
        return [state if reads_a_stream(each) or not is_torchdata_s(each) else None for each, state in pairs]

    def begin_again(self, order: Order, trained: int, has_states: bool) -> None:
        """Begin the pass that had this order, and leave out the trained batches of loaders that loaded no state."""
        generators, first, skipped = self.generators, order.get("at_first_batch", {}), 0 if has_states else trained
        self.start_workers(order.get("had_workers", []) if skipped else [])
        if not (self.batches and skipped):  # A stream that has begun may not give its first batch twice.
            generators.set(first | order.get("at_iter", {}))
            self._begin()
            self.reset()
            generators.set({name: first[name] for name in first if skipped or name not in generators.own})
            self._skip_in_plain_loaders(trained - skipped)
            self._fetch_ahead()
        count = sum(1 for _ in itertools.islice(iter(self.__next__, None), skipped))
        self.fetched -= count  # Lightning adds them by itself.
        self._order |= order

    def start_workers(self, which: list[bool]) -> None:
        """Start those that loaders keep between passes, so that their seed is not drawn before the samplers' order."""
        for loader, is_wanted in zip(self.combined_loader.flattened, which, strict=False):
            is_cold = is_wanted and _keeps_workers(loader) and loader._iterator is None
            if is_cold and not isinstance(loader.dataset, IterableDataset):
                iter(loader)

    def _begin(self) -> None:
        combined = self.combined_loader
        self._states, self.loaded, self._before_last = self.loaded, [], []
        numbered = ((number, each) for number, each in enumerate(combined.flattened) if isinstance(each, _Stateful))
        resumed = list(zip(numbered, self._states, strict=False))
        for (_, loader), _ in resumed:
            repeat_nothing_within(loader)
        self.iterator = iter(combined)
        passes = combined._iterator.iterators
        for (number, loader), state in resumed:
            passes[number] = without_repeat(loader, passes[number], state)

    def _stateful(self) -> list[Any]:
        return [each for each in self.combined_loader.flattened if isinstance(each, _Stateful)]

    def _skip_in_plain_loaders(self, count: int) -> None:
        mode = self.combined_loader._iterator
        for number, loader in enumerate(mode.iterables):
            for _ in range(0 if isinstance(loader, _Stateful) else count):
                if next(mode.iterators[number], mode) is mode and isinstance(mode, _MaxSizeCycle):
                    mode._consumed[number], mode.iterators[number] = True, iter(loader)
                    next(mode.iterators[number])

    def _fetch_ahead(self) -> None:
        """Without a length, only that tells which batch is the last."""
        if self.length is None:
            self.batches: list[Any] = list(itertools.islice(iter(self.__next__, None), 1))


def _keeps_workers(loader: Any) -> bool:
    return bool(getattr(loader, "persistent_workers", False)) and hasattr(loader, "_iterator")


def _state_of(loader: Any) -> Any:
    """A dataset in this process may go on changing what it has returned."""
    state = loader.state_dict()
    return state if is_torchdata_s(loader) and loader.num_workers else copy.deepcopy(state)
