"""Dotted names, and the list of those that a checkpoint has."""

import zlib
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import cached_property
from typing import Any, Self

from msgspec.structs import replace

from shardline.errors import InvalidInputError
from shardline.plan.boxes import OUTLINE, Tensor

Page = Mapping[str, Tensor]
"""Entries as they were saved, by the names that they have now."""


class Listing:
    """A checkpoint's tensors and plain values, under the names that they have after any `rename`.

    A rank needs a thousandth of a large model's names, so a page of them is read only once it is asked about.
    """

    def __init__(self, first_names: list[str], read_page: Callable[[int], Page], may_be_renamed: bool) -> None:
        self._first_names, self._read_page, self.may_be_renamed = first_names, read_page, may_be_renamed
        self._pages: dict[int, list[str]] = {}
        self._read: dict[str, Tensor] = {}

    @classmethod
    def of(cls, entries: Page, may_be_renamed: bool = False) -> Self:
        return cls([""], lambda _: entries, may_be_renamed)

    def __contains__(self, name: object) -> bool:
        if isinstance(name, str) and name not in self._read and (after := bisect_right(self._first_names, name)):
            self._names_on(after - 1)
        return name in self._read

    @cached_property
    def new_names(self) -> dict[str, str]:
        """By the saved names. It lacks those that a renamed entry hides."""
        return {self._read[name].name: name for name in self.each_name_under("")}

    def saved_name(self, name: str) -> str:
        if name not in self:
            raise KeyError(name)
        return self._read[name].name

    def get(self, name: str) -> Tensor | None:
        found = self._read.get(name) or (self._read[name] if name in self else None)
        return found if found is None or found.name == name else replace(found, name=name)

    def each_name_under(self, prefix: str) -> Iterator[str]:
        """Those that begin so, in order."""
        firsts, end = self._first_names, f"{prefix}\U0010ffff"
        for names in map(self._names_on, range(max(bisect_right(firsts, prefix) - 1, 0), bisect_left(firsts, end))):
            yield from map(names.__getitem__, range(bisect_left(names, prefix), bisect_left(names, end)))

    def names_under(self, prefix: str) -> list[str]:
        return list(self.each_name_under(prefix))

    def has_under(self, prefix: str) -> bool:
        return next(self.each_name_under(prefix), None) is not None

    def has_array_under(self, prefix: str) -> bool:
        return any(self._read[name].is_array for name in self.each_name_under(prefix))

    def under(self, prefix: str) -> list[Tensor]:
        return [replace(self._read[name], name=name) for name in self.each_name_under(prefix)]

    def _names_on(self, page: int) -> list[str]:
        if page not in self._pages:
            self._read.update(entries := self._read_page(page))
            self._pages[page] = sorted(entries)
        return self._pages[page]


def items_of(branch: Any) -> Iterable[tuple[Any, Any]]:
    return branch.items() if isinstance(branch, Mapping) else enumerate(branch)


def beginnings(name: str) -> Iterator[str]:
    """Yield "a.b.c", "a.b" and "a"."""
    while name:
        yield name
        name = name.rpartition(".")[0]


def prefixes_above(name: str) -> list[str]:
    """Return "a.b.", "a." and "" for "a.b.c"."""
    return [*(f"{each}." for each in beginnings(name.rpartition(".")[0])), ""]


def renamed(rename: Mapping[str, str], name: str) -> str:
    """The longest key that is the name or a dotted prefix of it decides."""
    return next((f"{rename[old]}{name.removeprefix(old)}" for old in beginnings(name) if old in rename), name)


def gains_keys(value: object) -> bool:
    """The keys of a Counter or a defaultdict are data, so a restore must not skip those that a fresh one lacks."""
    return isinstance(value, Counter | defaultdict)


def outline_key(names: Iterable[str]) -> str:
    """The key of an entry that Shardline has saved for itself, about the entries with these names."""
    return f"{OUTLINE}{zlib.crc32(ascii(sorted(names)).encode()):08x}"


def is_outline(name: str) -> bool:
    """Whether Shardline has saved this entry for itself. No state needs a place for it."""
    return name.rpartition(".")[2].startswith((OUTLINE, "shardline_parameter_order"))


def same_name_error(name: str) -> InvalidInputError:
    return InvalidInputError(f"Two entries of the state are both named {name!r}.")
