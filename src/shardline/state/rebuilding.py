"""Decides which entries each branch of a restored state gets, and builds it once its leaves are read."""

import copy
import logging
from abc import ABC, abstractmethod
from collections import Counter, OrderedDict
from collections.abc import Callable, Container, Iterator, MutableMapping
from enum import Enum, auto
from itertools import chain, compress, islice
from typing import Any

from shardline.errors import InvalidInputError, NotFoundError
from shardline.state.names import gains_keys, items_of, prefixes_above
from shardline.state.saved import Saved
from shardline.state.tree import ITSELF, Branch

log = logging.getLogger("shardline")

_COUNTED_MAX = 1000
"""A rank of a large model passes over nearly all names, and would need seconds to count them."""

Later = Callable[[], Any]
"""Returns a restored entry. It is called once, when the leaves have been read."""


class Mode(Enum):
    CHOSEN = auto()
    """The program's own container, which is filled in place. If it is a dict with keys, it asks for only those."""
    WHOLE = auto()
    """It is filled in place too, but gets just what was saved."""
    NEW = auto()
    """An object's state. The object gets what was saved in new containers, and its own only supply arrays to fill."""


class Rebuilder(ABC):
    """Walks a state beside the saved tree. A subclass knows its library's leaves."""

    def __init__(self, saved: Saved, skips_missing: bool) -> None:
        self.saved, self.skips_missing = saved, skips_missing
        self.needs_all: dict[str, bool] = {}
        """For each branch by its prefix, whether it is an error if it has no place for a saved entry."""
        self.watched: set[str] = set()
        """The prefixes under which such an entry is at least worth a warning."""
        self.objects: Container[str] = ()
        """The names of the objects that the state has."""
        self._firsts: dict[str, Any] = {}

    @abstractmethod
    def is_branch(self, name: str, held: Any) -> bool: ...

    @abstractmethod
    def leaf(self, name: str, held: Any, mode: Mode) -> Later: ...

    @abstractmethod
    def can_make_leaf(self, name: str) -> bool:
        """Whether the saved leaf can be restored though the state has nothing in its place."""

    def takes_leaf(self, name: str, held: Any, mode: Mode) -> bool:
        """Whether the saved leaf may take the place of a branch."""
        return mode is not Mode.CHOSEN

    def takes(self, prefix: str, held: Any, key: Any) -> bool:
        """Whether a branch that may grow gets this saved key, which it lacks."""
        return True

    def gives_up(self, prefix: str, held: Any, key: Any) -> bool:
        """Whether a branch that may shrink loses this key, which was not saved. Otherwise that is a missing name."""
        return True

    def entry(self, name: str, held: Any, mode: Mode) -> Later:
        """`held` is what the state has under this name, or None."""
        prefix, saved = f"{name}.", self.saved
        forms = saved.branches(prefix)
        if self.is_branch(name, held):
            is_leaf = saved.has_leaf(name) and (name in saved.leaves or not saved.listing.has_under(prefix))
            if forms or not (is_leaf and self.takes_leaf(name, held, mode)):
                return self.branch(prefix, held, forms, mode)
        elif forms and not saved.has_leaf(name) and (mode is not Mode.CHOSEN or held is None):
            if self.can_make(name):
                return self.branch(prefix, None, forms, Mode.NEW)
            if held is None and not self.skips_missing:
                raise _no_place_error(name)
        elif held is None and mode is Mode.NEW and self._lacks_object(name):
            raise _no_place_error(name)
        return self.leaf(name, held, mode)

    def can_make(self, name: str) -> bool:
        if self._lacks_object(name):
            return False
        if self.saved.has_leaf(name) or not (forms := self.saved.branches(f"{name}.")):
            return self.can_make_leaf(name)
        return all(map(self.can_make, {f"{name}.{key}" for form in forms for key in form.keys}))

    def branch(self, prefix: str, held: Any, forms: list[Branch], mode: Mode) -> Later:
        is_sequence = isinstance(held, list | tuple)
        if not (alike := [form for form in forms if form.is_sequence == is_sequence]) and forms:
            alike, mode = ([], mode) if held and mode is Mode.CHOSEN else (forms, Mode.NEW)
        if prefix and gains_keys(held) and mode is Mode.CHOSEN:
            mode = Mode.WHOLE
        is_short = is_sequence or not held
        self.needs_all[prefix] = mode is not Mode.CHOSEN and (is_short or (gains_keys(held) and not alike))
        if any(len(form.keys) == len(held or ()) for form in alike):  # Some rank saved it as short as it is.
            self.needs_all[prefix] = False
        if mode is not Mode.CHOSEN or (is_short and prefix) or gains_keys(held):
            self.watched.add(prefix)
        items = self._items(prefix, held, alike, mode) if alike else dict(items_of(held))
        # In order of name, since objects may use collectives, and ranks may have built their dicts in any order.
        later = {key: self.entry(f"{prefix}{key}", items[key], mode) for key in sorted(items, key="{}".format)}

        def finish() -> Any:
            restored = items | {key: each() for key, each in later.items()}
            if mode is not Mode.NEW:
                return _filled(prefix, held, restored)
            return self.shared(prefix + ITSELF, _made(prefix, alike[0].empty if alike else None, held, restored))

        return finish

    def shared(self, name: str, made: Any) -> Any:
        """What was one object at the save is one again."""
        first = self._firsts.setdefault(self.saved.same[name], made) if name in self.saved.same else made
        return first if type(first) is type(made) else made

    def passed_over(self, is_unasked: Callable[[str], bool]) -> list[str]:
        """Return the first saved names for which the state should have had a place. Raise if it needs one."""

        def lost_under(prefixes: set[str]) -> Iterator[str]:
            outermost = (each for each in prefixes if not each or prefixes.isdisjoint(prefixes_above(each[:-1])))
            names = chain.from_iterable(map(self.saved.names_that_may_be_own, sorted(outermost)))
            return (
                name for name in filter(is_unasked, names) if not self.saved.is_entry_of_others(name, self.needs_all)
            )

        for name in lost_under({prefix for prefix, needs_all in self.needs_all.items() if needs_all}):
            if self.needs_all[prefix := next(filter(self.needs_all.__contains__, prefixes_above(name)))]:
                raise InvalidInputError(
                    f"The state has no place for {name!r}, and the checkpoint does not say how to make one on this "
                    f"rank. Give {prefix[:-1]!r} the entries that this rank should get."
                )
        return list(islice(lost_under(self.watched), _COUNTED_MAX + 1))

    def _lacks_object(self, name: str) -> bool:
        """Only an object's state is saved, and not the object."""
        return f"{name}.{ITSELF}" in self.saved.notes and name not in self.objects

    def _items(self, prefix: str, held: Any, forms: list[Branch], mode: Mode) -> dict[Any, Any]:
        """Return the keys that the branch gets, each with what it holds there now.

        If ranks saved different forms, a key that only some had goes only to the ranks that have a place for it.
        """
        own = {f"{key}": (key, item) for key, item in items_of(() if held is None else held)}
        if mode is Mode.CHOSEN and own and not forms[0].is_sequence and type(held) is not OrderedDict:
            return dict(items_of(held))
        all_keys = list(chain.from_iterable(form.keys for form in forms))
        texts = list(map(format, all_keys))
        if mode is Mode.CHOSEN and own and not forms[0].is_sequence:
            return dict(map(own.__getitem__, texts) if own.keys() == set(texts) else items_of(held))
        if forms[1:] and not forms[0].is_sequence:  # What all ranks have saved, the first has.
            may_count = list(map({*own, *map(format, forms[0].keys)}.__contains__, texts))
            all_keys, texts = list(compress(all_keys, may_count)), list(compress(texts, may_count))
        keys, counts, items = dict(zip(texts, all_keys, strict=True)), Counter(texts), {}
        for text, key in keys.items():
            if text in own:
                items[key if self.saved.is_exact else own[text][0]] = own[text][1]
            elif counts[text] == len(forms) and self.takes(prefix, held, key) and self.can_make(prefix + text):
                items[key] = None
            elif forms[0].is_sequence:
                break
        may_shrink = mode is not Mode.CHOSEN and not self.skips_missing
        for text, (key, item) in own.items():
            if text not in keys and not (may_shrink and self.gives_up(prefix, held, key)):
                items[key] = item
        return items


def warn_of_passed_over(names: list[str]) -> None:
    """This is no error, since a restore may ask for any subset, as a stage of a pipeline does."""
    if names:
        log.warning(
            "%r and %s more were saved, but their object, list or dict has no place for them on this rank. "
            "Unless another rank holds them, they have not been restored.",
            names[0],
            len(names) - 1 if len(names) <= _COUNTED_MAX else f"at least {_COUNTED_MAX:,}",
        )


def _no_place_error(name: str) -> NotFoundError:
    return NotFoundError(
        f"{name!r} was saved with an object, a Shard or a tensor of another class, which a restore cannot make. "
        "Give the state one in that place."
    )


def _filled(prefix: str, held: Any, items: dict[Any, Any]) -> Any:
    before = dict(items_of(held))
    changed = {key: item for key, item in items.items() if key not in before or before[key] is not item}
    if not changed and list(before) == list(items):
        return held
    if isinstance(held, tuple):
        return tuple.__new__(type(held), items.values())
    if isinstance(held, list):
        held[:] = items.values()
    elif not isinstance(held, MutableMapping):
        raise InvalidInputError(f"'{prefix}{next(iter(changed), '')}' is in a read-only container, and cannot be set.")
    elif list(before) == list(items):
        _put(held, changed)
    else:
        held.clear()
        _put(held, items)
    return held


def _made(prefix: str, empty: Any, held: Any, items: dict[Any, Any]) -> Any:
    """No class is ever looked up by a saved name, so one that is no plain value must come from the state."""
    if empty is None or empty == type(held).__qualname__:
        empty = held
    elif isinstance(empty, str):
        log.warning("%r was a %s, and comes back as a dict, since the state has none there.", prefix[:-1], empty)
        return items
    if isinstance(empty, tuple):
        return tuple.__new__(type(empty), items.values())
    if not isinstance(empty, list | MutableMapping):
        return type(empty)(items)
    return _filled(prefix, copy.copy(empty), items)


def _put(mapping: Any, items: dict[Any, Any]) -> None:
    """The `update` of a Counter would add."""
    for key, item in items.items():
        mapping[key] = item
