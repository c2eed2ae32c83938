"""Notes the tree of a state while a save walks it.

A job may save after every step, and its tree seldom changes. So the walk only gathers a few flat lists, and the tree is
built again only if those differ from the last save's.
"""

import copy
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import chain, compress, count
from operator import is_not
from typing import Any

import msgspec

from shardline.errors import InvalidInputError
from shardline.format.values import pack_value
from shardline.state.names import items_of, prefixes_above, same_name_error
from shardline.state.tree import ITSELF, Branch, Note, Tree

PLAIN_MAPPINGS = dict, OrderedDict, Counter, defaultdict
_USUAL_KEYS = frozenset((str, int))


class Recorder:
    """One save's."""

    def __init__(self, last: "Recorder | None" = None) -> None:
        self._prefixes: list[str] = []
        self._branches: list[Any] = []
        self._are_whole: list[bool] = []
        self._made: tuple[object, dict[str, bytes]] = last._made if last else (None, {})
        """The last tree's entries, after all that they were made from."""

    def __len__(self) -> int:
        return len(self._prefixes)

    def add(self, prefix: str, branch: Any, is_whole: bool = False) -> None:
        """A branch `is_whole` if a restore must be able to build it from the tree alone."""
        self._prefixes.append(prefix)
        self._branches.append(branch)
        self._are_whole.append(is_whole)

    def items(self) -> Iterator[tuple[str, Any]]:
        for prefix, branch in zip(self._prefixes, self._branches, strict=True):
            yield from ((f"{prefix}{key}", item) for key, item in items_of(branch))

    def entries(
        self,
        notes: Callable[[], dict[str, Note]],
        evidence: object,
        mutable_leaves: Mapping[str, object] | None = None,
        own: Sequence[list[str]] = (),
    ) -> dict[str, bytes]:
        """Return the tree's parts under their names. `evidence` has all that the `notes` depend on."""
        keys = list(chain.from_iterable([each for each in self._branches if not isinstance(each, list | tuple)]))
        if not _USUAL_KEYS.issuperset(map(type, keys)):  # Others can be equal and yet differ, as 1 and True do.
            keys = list(map(repr, keys))
        kinds = [dict if type(each) is dict else _kind_of(each) for each in self._branches]
        same = {} if mutable_leaves is None else self._same(mutable_leaves)
        evidence = self._prefixes, self._are_whole, list(map(len, self._branches)), keys, kinds, same, own, evidence
        if self._made[0] != evidence:
            tree = Tree(self._forms(), notes(), same, dict(zip(chain.from_iterable(own), count())))
            self._made = evidence, {name: data for part in tree.parts() for name, data in part.entries().items()}
        return self._made[1]

    def release(self) -> None:
        """Keep nothing of the state alive."""
        self._branches = []

    def _same(self, leaves: Mapping[str, object]) -> dict[str, str]:
        ids = list(map(id, chain(leaves.values(), self._branches)))
        if len(set(ids)) == len(ids):
            return {}
        names = [*leaves, *(prefix + ITSELF for prefix in self._prefixes)]
        firsts = list(map(dict[int, str]().setdefault, ids, names))
        later = dict(compress(zip(names, firsts, strict=True), map(is_not, names, firsts)))
        return later | {first: first for first in later.values()}

    def _forms(self) -> dict[str, Branch]:
        """Refuse a whole branch that cannot be described. Any other is left out, and a restore fills it by name."""
        forms, counts = dict[str, Branch](), Counter(name for name, _ in self.items())
        for prefix, branch, is_whole in zip(self._prefixes, self._branches, self._are_whole, strict=True):
            keys = tuple(key for key, _ in items_of(branch))
            if _USUAL_KEYS.issuperset(map(type, keys)) or not (reason := _why_not_plain(keys)):
                forms[prefix] = Branch(empty_like(branch), keys)
            elif is_whole:
                raise InvalidInputError(
                    f"A key of {prefix[:-1]!r} cannot be saved, since nothing is pickled: {reason}. Use strings or "
                    "numbers, or give its class to `shardline.register_type`."
                )
        wholes = set(compress(self._prefixes, self._are_whole))
        for name in (name for name, times in counts.items() if times > 1):
            for prefix in prefixes_above(f"{name}."):
                if prefix in wholes:
                    raise same_name_error(name)
                forms.pop(prefix, None)
        return forms


def _kind_of(branch: Any) -> object:
    attributes = msgspec.msgpack.encode(vars(branch), enc_hook=repr) if type(branch) is OrderedDict else None
    return type(branch), repr(branch.default_factory) if type(branch) is defaultdict else attributes


def empty_like(branch: Any) -> Any:
    if isinstance(branch, list | tuple):
        return [] if isinstance(branch, list) else ()
    if type(branch) in PLAIN_MAPPINGS:
        (empty := copy.copy(branch)).clear()  # This keeps a default factory, and the `_metadata` of a module's state.
        if not _why_not_plain(empty):
            return empty
    return type(branch).__qualname__


def _why_not_plain(value: object) -> str:
    try:
        pack_value(value)
    except (TypeError, ValueError) as error:
        return str(error)
    return ""
