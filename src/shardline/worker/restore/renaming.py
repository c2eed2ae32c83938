"""What is left of a branch's `rename` for one of its own checkpoints.

The option is written for the parent's step, and stays in the script. A restart must not apply it a second time. So each
checkpoint of a branch has the pairs of names that its job has restored with, and a restore leaves those out.
"""

import hashlib
import zlib
from collections.abc import Callable, Collection, Mapping

import msgspec

from shardline.errors import InvalidInputError
from shardline.state.names import Listing, beginnings
from shardline.state.tree import RENAMED
from shardline.worker.restore.fitting import Rename
from shardline.worker.restore.pinned import Pinned
from shardline.worker.state import AnyCopy

Pairs = set[tuple[str, str]]
"""Each has a saved name and its new one."""


def left_to_rename(rename: Rename, pinned: Pinned, names: Callable[[], Collection[str]]) -> Rename | None:
    """`names` gives those of the state's leaves, and of the objects that may want any name below their own.

    A function does not show its pairs, so it also counts as done if it would give the state no further name.
    """
    saved, done = pinned.contents(), _stored_in(pinned)
    if isinstance(rename, Mapping) and done is not None:
        return {old: new for old, new in rename.items() if (old, new) not in done}
    wanted = names()
    if isinstance(rename, Mapping):
        return {old: new for old, new in rename.items() if not _seems_done(old, new, saved, wanted)}

    def left(name: str) -> str:
        new = rename(name)
        return name if done and isinstance(new, str) and _pair_of(name, new) in done else new

    renamed = pinned.contents(rename=left)
    kept = {name for name in wanted if _has(saved, name)}
    return None if kept and all(name in kept for name in wanted if _has(renamed, name)) else left


def pairs_in_effect(rename: Rename | None, applied: Rename | None, pinned: Pinned) -> Pairs:
    """Return those that the state has behind it, after a restore with `rename` of which `applied` was left."""
    earlier = (None if pinned.is_of_parent else _stored_in(pinned)) or set()
    if not callable(rename):
        return {(f"{old}", f"{new}") for old, new in (rename or {}).items()} | earlier
    new_names = pinned.contents(rename=applied).new_names if applied else {}
    return {_pair_of(old, new) for old, new in new_names.items() if old != new} | earlier


def entry_for(pairs: Pairs) -> dict[str, AnyCopy]:
    """Ranks may have renamed differently. Those that agree hold copies of one value."""
    data = msgspec.msgpack.encode(sorted(pairs))
    return {f"{RENAMED}{hashlib.sha256(data).hexdigest()[:32]}": AnyCopy(zlib.compress(data, 1))}


def _stored_in(pinned: Pinned) -> Pairs | None:
    """Return None if an earlier release saved it, or a job that has not restored with `start_from`."""
    if not (entries := pinned.hidden_values(RENAMED)):
        return None
    try:
        return Pairs().union(*(msgspec.msgpack.decode(zlib.decompress(each), type=Pairs) for each in entries))
    except (zlib.error, TypeError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"The checkpoint's list of new names cannot be read: {error}") from error


def _pair_of(old: str, new: str) -> tuple[str, str]:
    """Leave out the end that both names have, as a dict would."""
    olds, news = old.split("."), new.split(".")
    while olds[1:] and news[1:] and olds[-1] == news[-1]:
        del olds[-1], news[-1]
    return ".".join(olds), ".".join(news)


def _seems_done(old: str, new: str, saved: Listing, names: Collection[str]) -> bool:
    def is_wanted(name: str) -> bool:
        return any(f"{each}.".startswith(f"{name}.") or name.startswith(f"{each}.") for each in names)

    if _has(saved, new):
        return not (new in beginnings(old) and _has(saved, old))  # "model.policy" alone makes a "model"
    return is_wanted(old) and not is_wanted(new)  # It has put the parent's entry aside, so this one is the branch's.


def _has(saved: Listing, name: str) -> bool:
    return name in saved or saved.has_under(f"{name}.")
