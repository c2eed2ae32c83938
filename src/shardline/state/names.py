"""Dotted names, and the list of those that a checkpoint has."""

import zlib
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from functools import cached_property
from typing import Any

from msgspec.structs import replace

from shardline.errors import InvalidInputError
from shardline.plan.boxes import OUTLINE, Tensor


class Listing:
    """A checkpoint's tensors and plain values, under the names that they have after any `rename`."""

    def __init__(self, saved: Mapping[str, Tensor], may_be_renamed: bool = True) -> None:
        self._saved, self._names, self.may_be_renamed = saved, sorted(saved), may_be_renamed

    def __contains__(self, name: object) -> bool:
        return name in self._saved

    @cached_property
    def new_names(self) -> dict[str, str]:
        """By the saved names. It lacks those that a renamed entry hides."""
        return {each.name: name for name, each in self._saved.items()}

    def saved_name(self, name: str) -> str:
        return self._saved[name].name

    def get(self, name: str) -> Tensor | None:
        found = self._saved.get(name)
        return found if found is None or found.name == name else replace(found, name=name)

    def names_under(self, prefix: str) -> list[str]:
        """Those that begin so, in order."""
        return self._names[bisect_left(self._names, prefix) : bisect_left(self._names, f"{prefix}\U0010ffff")]

    def under(self, prefix: str) -> list[Tensor]:
        return [replace(self._saved[name], name=name) for name in self.names_under(prefix)]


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
