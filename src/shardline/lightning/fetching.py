"""Notes how each pass over the training data began and how far training has got in it, and takes it there again."""

import copy
import itertools
from collections.abc import Iterator
from typing import Any, TypedDict

from lightning.fabric.utilities.types import _Stateful
from lightning.pytorch.loops.fetchers import _PrefetchDataFetcher
from lightning.pytorch.utilities.combined_loader import _SUPPORTED_MODES, _MaxSizeCycle
from torch.utils.data import IterableDataset

from shardline.lightning.draws import Draws, Generators
from shardline.lightning.marks import Marks, digest_of, marks_of

FINISHED = "_iterator_finished"


class Order(TypedDict, total=False):
    """What decides the order of a pass, besides its epoch. A sampler draws at `iter`, or else at the first batch."""

    at_iter: Draws
    at_first_batch: Draws
    at_save: Draws
    """Of the loaders' own generators, which go on into the next pass."""
    had_workers: list[bool]
    """A loader draws no seed for workers that it has kept from its last pass."""
    last_fetch: Marks
    """Of the fetch that handed out the last trained batch."""
    batch: dict[str, int]
    """The "rows" that all ranks together take from their loaders at once, and the "accumulation" of such batches."""
    place: Marks
    """Of the loaders' states in an earlier release's snapshot between epochs. They may still be in the saved pass."""


class Fetcher(_PrefetchDataFetcher):
    def __init__(self, waits: bool) -> None:
        super().__init__()
        self.waits = waits
        """Whether `iter` begins no pass. Lightning calls it before the samplers of a resumed job know their epoch."""
        self.has_loaded_states = False
        """Whether a resume has loaded the loaders' states since `iter` last began a pass."""
        self._order = Order()
        self._states: dict[int, Any] = {}
        """The states of torchdata's loaders before they gave the batch that has been fetched ahead."""
        self._given: Any = None
        """The batch that was handed out last, if a loader with a state is read ahead."""
        self._saved_fetch = Marks()
        self._may_be_in_saved_pass = False

    @property
    def generators(self) -> Generators:
        return Generators(self.combined_loader.flattened)

    def __iter__(self) -> "Fetcher":
        combined, self._given = self.combined_loader, None
        if self.waits:  # The length is asked of this iterator.
            combined._iterator = _SUPPORTED_MODES[combined._mode]["iterator"](combined.flattened, combined.limits)
        else:
            self.end_resumed_pass()
            combined.__dict__.pop("_state_dicts", None)
            had_workers = [_keeps_workers(each) and each._iterator is not None for each in combined.flattened]
            with self.generators.watched() as drawn:
                self.iterator = iter(combined)
            self._order = Order(at_iter=drawn, had_workers=had_workers)
        self.reset()
        if not self.waits:
            self._fetch_ahead()
        return self

    def __next__(self) -> Any:
        """A stream that counts a batch after its `yield` resumes with the saved job's last fetch, which is left out."""
        if self.iterator is None:  # Lightning has entered the ended epoch again, and no pass has begun yet.
            return self._fetch()
        saved, self._saved_fetch = self._saved_fetch, Marks()
        may_be_in_saved_pass, self._may_be_in_saved_pass = self._may_be_in_saved_pass, False
        try:
            batch = self._fetch()
            if saved and saved.items() & self.last_fetch().items():
                self.fetched -= 1
                return self._fetch()
            if "place" not in saved or not self._has_ended_at(saved["place"]):
                return batch
        except StopIteration:
            if not may_be_in_saved_pass:
                raise
        return iter(self)._fetch()

    def _has_ended_at(self, place: bytes) -> bool:
        """Whether the pass has ended with its first batch and the saved states. The saved job began a new one there."""
        if self.batches or self.length == 1 or place != place_in([each.state_dict() for each in self._stateful()]):
            return False
        if self.length is None or (ahead := next(batches := self.iterator, None)) is None:
            return True
        self.iterator = itertools.chain([ahead], iter(lambda: next(batches), None))  # `iter` would begin it again.
        return False

    def _fetch(self) -> Any:
        self._given = None
        asked = self._stateful() if self.batches else []  # A stream may have no state before its first batch.
        self._states = {number: _state_of(each) for number, each in enumerate(asked) if is_torchdata_s(each)}
        if "at_first_batch" in self._order:
            batch = super().__next__()
        else:
            with self.generators.watched() as self._order["at_first_batch"]:
                batch = super().__next__()
        self._given = batch[0] if asked else None
        return batch

    def last_fetch(self) -> Marks:
        """Batches tell a fetch though a state counts its loads, and states tell it though batches are random."""
        if self._given is None:
            return Marks()
        if not self.batches:
            return marks_of({"end": ([self._given], [])})
        if not self._states:
            return Marks()
        before = [_of_streams(each) for each in self._states.values()]
        after = [_of_streams(self._stateful()[number].state_dict()) for number in self._states]
        return marks_of({"batches": (self._given, self.batches[0][0]), "states": (before, after)})

    def follow_pass(self, order: Order) -> None:
        """Note that a new epoch is due, while the loaded states may still be in the pass that had this order."""
        self._saved_fetch = {name: mark for name, mark in order.get("last_fetch", {}).items() if name == "end"}
        self._saved_fetch |= order.get("place", {})
        self._may_be_in_saved_pass = self.length is None or "place" in order

    def stay_after_pass(self, states: list[Any]) -> None:
        """Until the next pass, a save gets the loaded states. A stream may have none before it has given a batch."""
        self.done, self.combined_loader._state_dicts = True, states.copy

    def order(self) -> Order:
        generators = self.generators
        return self._order | Order(at_save=generators.states(generators.own))

    def states(self) -> list[Any]:
        """Return the loaders' states, with torchdata's as after the last batch handed out, if those have gone on."""
        if not (self.batches and (kept := self._states)):
            return []
        return [kept[number] if number in kept else each.state_dict() for number, each in enumerate(self._stateful())]

    def begin_again(self, order: Order, trained: int, has_states: bool) -> None:
        """Begin the pass that had this order, and leave out the trained batches of loaders that loaded no state."""
        generators, first, skipped = self.generators, order.get("at_first_batch", {}), 0 if has_states else trained
        self.start_workers(order.get("had_workers", []) if skipped else [])
        if not (self.batches and skipped):  # A stream that has begun may not give its first batch twice.
            generators.set(first | order.get("at_iter", {}))
            self.iterator = iter(self.combined_loader)
            self.reset()
            generators.set({name: first[name] for name in first if skipped or name not in generators.own})
            self._skip_in_plain_loaders(trained - skipped)
            if has_states:
                self._resume_cycles(trained)
            self._fetch_ahead()
        count = sum(1 for _ in itertools.islice(iter(self._fetch, None), skipped))
        self.fetched -= count  # Lightning adds them by itself.
        self._order |= order
        self._saved_fetch = order.get("last_fetch", {}) if has_states else {}

    def end_resumed_pass(self) -> None:
        for loader in self._stateful() if self.has_loaded_states else []:
            _forget_lasting_state(loader)
        self.has_loaded_states = False

    def start_workers(self, which: list[bool]) -> None:
        """Start those that loaders keep between passes, so that their seed is not drawn before the samplers' order."""
        for loader, is_wanted in zip(self.combined_loader.flattened, which, strict=False):
            is_cold = is_wanted and _keeps_workers(loader) and loader._iterator is None
            if is_cold and not isinstance(loader.dataset, IterableDataset):
                iter(loader)

    def _stateful(self) -> list[Any]:
        return [each for each in self.combined_loader.flattened if isinstance(each, _Stateful)]

    def _skip_in_plain_loaders(self, count: int) -> None:
        mode = self.combined_loader._iterator
        for number, loader in enumerate(mode.iterables):
            for _ in range(0 if isinstance(loader, _Stateful) else count):
                if next(mode.iterators[number], mode) is mode and isinstance(mode, _MaxSizeCycle):
                    mode._consumed[number], mode.iterators[number] = True, iter(loader)
                    next(mode.iterators[number])

    def _resume_cycles(self, trained: int) -> None:
        """Lightning begins a shorter loader again by itself, until each loader has ended once."""
        mode = self.combined_loader._iterator
        if not isinstance(mode, _MaxSizeCycle):
            return
        has_ended = list(mode._consumed)
        for number, loader in enumerate(mode.iterables):
            if is_torchdata_s(loader):
                has_ended[number] = 0 < getattr(mode.iterators[number], "_num_yielded", trained) < trained
                if _has_lasting_state(loader) and len(mode.iterables) > 1:
                    mode.iterators[number] = _forgetting_at_end(loader, mode.iterators[number])
        if not all(has_ended):  # Counts begin anew in a state that was taken after `fit`.
            mode._consumed = has_ended

    def _fetch_ahead(self) -> None:
        """Without a length, only that tells which batch is the last."""
        if self.length is None:
            self.batches: list[Any] = list(itertools.islice(iter(self._fetch, None), 1))


def _keeps_workers(loader: Any) -> bool:
    return bool(getattr(loader, "persistent_workers", False)) and hasattr(loader, "_iterator")


def is_torchdata_s(loader: Any) -> bool:
    """Any other loader may itself allow for the batch that Lightning fetches ahead."""
    return any(each.__module__.startswith("torchdata.") for each in type(loader).__mro__)


def _has_lasting_state(loader: Any) -> bool:
    """A Hugging Face stream begins every pass at the state that it once loaded, as do its copies in kept workers."""
    return type(getattr(loader, "dataset", None)).__module__ == "datasets.iterable_dataset"


def _forgetting_at_end(loader: Any, batches: Iterator[Any]) -> Iterator[Any]:
    yield from batches
    _forget_lasting_state(loader)


def _forget_lasting_state(loader: Any) -> None:
    if _has_lasting_state(loader):
        loader.dataset.load_state_dict(None)
        loader._iterator, loader._initial_iter_for_state_dict, loader.next_iter_state = None, False, None


def place_in(states: list[Any]) -> bytes:
    """Torchdata's counts differ between two passes that have ended at the same place."""
    return digest_of([_of_streams(each) if isinstance(each, dict) and each.get(FINISHED) else each for each in states])


def _of_streams(state: Any) -> Any:
    """Leave out the counts of torchdata's own, which go up for a repeated batch too."""
    if not isinstance(state, dict):  # A subclass may return anything.
        return None
    readers = state["_snapshot"]["_worker_snapshots"].values() if "_snapshot" in state else [state]
    return [(each.get("dataset_state"), each.get("fetcher_state")) for each in readers]


def _state_of(loader: Any) -> Any:
    """A dataset in this process may go on changing what it has returned."""
    return loader.state_dict() if getattr(loader, "num_workers", 0) else copy.deepcopy(loader.state_dict())
