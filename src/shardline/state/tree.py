"""The form of one rank's state, which is saved beside its leaves.

Dotted names do not tell a list from a dict or the key 0 from "0", and they have no order and no trace of an empty dict.
The tree has all that. It is a plain value, so reading it runs no code, and a reader that ignores it finds every leaf.
"""

import hashlib
import zlib
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cache
from itertools import islice
from typing import Any, NamedTuple

import msgspec

from shardline.errors import InvalidInputError
from shardline.format.values import Unreadable, from_tree, pack_value, unpack_value
from shardline.plan.boxes import OWN_COPIES

HIDDEN_PREFIX = "shardline_"
TREES = f"{HIDDEN_PREFIX}tree"
"""The name of the PerRank value that has a `RankEntry`. A tree's name is this, a dash and its hash."""
SOURCE = f"{HIDDEN_PREFIX}source/"
"""Begins the names under which an import keeps its source's side files and headers."""
RENAMED = f"{HIDDEN_PREFIX}renamed-"
"""Begins the names under which a branch keeps the `rename` that its job has restored with."""
ARRAY, PLACED, OBJECT = "array", "placed", "object"
"""Kinds of notes: a NumPy array, a leaf whose place on a rank only the program can say, and an object's state."""
ITSELF = "\0"
"""After a prefix, it names the branch or the object itself, and not one of its entries."""
_PARTS_MAX = 32

Path = tuple[Any, ...]
Note = tuple[Any, ...]
"""The kind of a leaf, and then whatever its library needs to make such a leaf again."""


class Branch(NamedTuple):
    empty: Any
    """An empty container of its type, or only the name of its class if that is no plain value."""
    keys: tuple[Any, ...]

    @property
    def is_sequence(self) -> bool:
        return isinstance(self.empty, list | tuple)


class RankEntry(NamedTuple):
    trees: tuple[str, ...]
    """The names of the parts of the rank's tree."""
    values: Sequence[Any] = ()
    """It is a list, even an empty one, if the rank has saved its own copies."""
    positions: bytes = b""
    """For each number in a tree's `own`, the position of its value in `values`, as an int32."""
    boxes: bytes | None = None
    """The marks of the rank's boxes, if it has saved its own copies with this release or a later one."""

    def to_save(self) -> tuple[Any, ...]:
        return tuple(self) if self.boxes is not None else self[:-1]

    @classmethod
    def unpack(cls, data: bytes | memoryview) -> "RankEntry":
        """A reader need not know the types of the values that it does not ask for."""

        def build(tree: Any) -> RankEntry:
            _, trees, (kind, *values), positions, *boxes = tree
            return cls(from_tree(trees), list(map(_readable, values)) if kind == "list" else (), positions, *boxes[:1])

        entry: RankEntry = unpack_value(data, build)
        return entry


def _readable(tree: Any) -> Any:
    try:
        return from_tree(tree)
    except ValueError:
        return Unreadable(tree)


@dataclass
class Tree:
    branches: dict[str, Branch] = field(default_factory=dict)
    """By the prefix of their entries' names, which is "" for the root and otherwise ends in a dot."""
    notes: dict[str, Note] = field(default_factory=dict)
    """By name."""
    same: dict[str, str] = field(default_factory=dict)
    """For each name of an object that the state has several times, the first of its names."""
    own: dict[str, int] = field(default_factory=dict)
    """Numbers the plain values of which each rank saves its own copy too, since they may differ."""
    is_exact: bool = True
    """Whether it was taken from the state itself. DCP has only paths, with strings for the keys of all dicts."""

    @classmethod
    def of_paths(cls, paths: Iterable[Sequence[str | int]]) -> "Tree":
        """In a path of DCP's, an integer is a position in a list."""
        keys: dict[str, dict[str | int, None]] = {}
        for path in paths:
            prefix = ""
            for key in path:
                keys.setdefault(prefix, {})[key] = None
                prefix = f"{prefix}{key}."
        branches = {
            prefix: Branch([], tuple(sorted(own))) if {*map(type, own)} == {int} else Branch({}, tuple(own))
            for prefix, own in keys.items()
        }
        return cls(branches, is_exact=False)

    @classmethod
    def joined(cls, trees: Iterable["Tree"]) -> "Tree":
        """Return a tree whose branches have the keys of all."""
        joined, keys = cls(is_exact=False), dict[str, dict[Any, None]]()
        for tree in trees:
            for prefix, branch in tree.branches.items():
                joined.branches.setdefault(prefix, branch)
                keys.setdefault(prefix, {}).update(dict.fromkeys(branch.keys))
        joined.branches = {prefix: each._replace(keys=tuple(keys[prefix])) for prefix, each in joined.branches.items()}
        return joined

    def parts(self) -> list["Tree"]:
        """Give each of the root's branches a tree of its own.

        Each rank's loader may have another form. The far larger tree of the model is then still stored only once.
        """
        firsts = {prefix[:-1] for prefix in self.branches if prefix.count(".") == 1}
        if len(firsts) > _PARTS_MAX:
            return [self]
        parts = {first: Tree() for first in sorted(firsts | {""})}
        for table in ("branches", "notes", "same", "own"):
            for name, row in getattr(self, table).items():
                getattr(parts.get(name.partition(".")[0], parts[""]), table)[name] = row
        return list(parts.values())

    def paths(self) -> dict[str, Path]:
        """Return the keys that lead to each leaf, by its name."""
        found, pending = dict[str, Path](), [("", Path())] if "" in self.branches else []
        for prefix, path in pending:
            for key in self.branches[prefix].keys:
                if (name := f"{prefix}{key}") not in found:
                    found[name] = *path, key
                    pending += [(f"{name}.", found[name])] if f"{name}." in self.branches else []
        return {name: path for name, path in found.items() if f"{name}." not in self.branches}

    def leaves(self) -> Iterator[str]:
        names = (f"{prefix}{key}" for prefix, branch in self.branches.items() for key in branch.keys)
        return (name for name in names if f"{name}." not in self.branches)

    def entries(self) -> dict[str, bytes]:
        """Return the plain value to save, under its name. Ranks that have equal trees so hold copies of one value."""
        names_by_note: dict[Note, list[str]] = {}
        for name, note in self.notes.items():
            names_by_note.setdefault(note, []).append(name)
        branches = {prefix: tuple(branch) for prefix, branch in self.branches.items()}
        packed = pack_value((branches, names_by_note, self.same, self.own, self.is_exact))
        return {f"{TREES}-{hashlib.sha256(packed).hexdigest()[:32]}": zlib.compress(packed, 1)}

    @classmethod
    def unpack(cls, data: bytes) -> "Tree":
        return cls.unpack_all([data])[0]

    @classmethod
    def unpack_all(cls, trees: Iterable[bytes]) -> list["Tree"]:
        """A large job has a tree for each rank. They have a million names, and few different forms of branches."""
        read_branch, read_note = cache(_branch_in), cache(_note_in)

        def build(fields: _Fields) -> Tree:
            notes: dict[str, Note] = {}
            for note, names in map(_NOTE.decode, fields.notes[1:]):
                notes |= dict.fromkeys(islice(names, 1, None), read_note(bytes(note)))
            pairs = map(_BRANCH.decode, fields.branches[1:])
            branches = {prefix: read_branch(bytes(form)) or Branch(*_value_in(form)) for prefix, form in pairs}
            same, own = fields.same[1:] and from_tree(fields.same), fields.own[1:] and from_tree(fields.own)
            return cls(branches, notes, dict(same), dict(own), fields.is_exact)

        try:
            return [unpack_value(zlib.decompress(each), build, _FIELDS.decode) for each in trees]
        except (zlib.error, TypeError) as error:
            raise InvalidInputError(f"The checkpoint's tree cannot be read: {error}") from error


class _Fields(NamedTuple):
    """A tree as `pack_value` has written it. Each list begins with the name of its type."""

    kind: str
    branches: list[msgspec.Raw]
    notes: list[msgspec.Raw]
    same: list[Any]
    own: list[Any]
    is_exact: bool


_FIELDS = msgspec.msgpack.Decoder(_Fields)
_BRANCH = msgspec.msgpack.Decoder(tuple[str, msgspec.Raw])
_NOTE = msgspec.msgpack.Decoder(tuple[msgspec.Raw, list[str]])


def _value_in(data: bytes | msgspec.Raw) -> Any:
    return from_tree(msgspec.msgpack.decode(data))


def _note_in(data: bytes) -> Note:
    return tuple(_value_in(data))


def _branch_in(data: bytes) -> Branch | None:
    """Return None unless it is a plain dict with plain keys. Those have no attributes, so they can share a form."""
    _, empty, (_, *keys) = msgspec.msgpack.decode(data)
    return Branch({}, tuple(keys)) if empty == ["dict"] and list not in map(type, keys) else None


def is_tree(name: str) -> bool:
    return name == TREES or name.startswith(f"{TREES}-")


def is_hidden(name: str) -> bool:
    """Whether the entry is none of the program's."""
    return is_tree(name) or name.startswith((SOURCE, RENAMED)) or name == OWN_COPIES
