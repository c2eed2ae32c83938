"""Tells the records that have led to the catalog's from any others. Pure.

A clone of a store has the same store id, names and version numbers, and so has the part of its history that a rollback
has undone. But each term has a random id, and the store's record lists the terms so far, which is its lineage. Each
record also lists its own last version in each of them.
"""

from collections.abc import Mapping, Sequence

from shardline.format.records import STORE_KEY
from shardline.format.store import TERM_SHIFT, RecordCopy, Stamp, Term
from shardline.runtime import clock

TERMS_MAX = 1024
"""A store forgets older terms, which keeps its record under 16 KiB."""
_FOLLOWS_MAX = 16

Copies = Mapping[str, RecordCopy]


def extend(lineage: Sequence[Term], term: Term) -> tuple[Term, ...]:
    return (*lineage, term)[-TERMS_MAX:]


def includes(lineage: Sequence[Term], term: Term) -> bool:
    """A term from before the lineage begins counts as part of it, since a very old disk must still rejoin."""
    if not lineage or term.number < lineage[0].number:
        return term.id == 0 or len(lineage) == TERMS_MAX
    return term in reversed(lineage)


def following(old: RecordCopy | None, term: Term) -> tuple[int, ...]:
    """Return `follows` for the copy that replaces `old` in this term."""
    if old is None:
        return (0,)
    return old.follows if old.term == term else (*old.follows, old.version)[-_FOLLOWS_MAX:]


def durable_before(record_copy: RecordCopy) -> int:
    """The record's version that a majority held when this one was written, or 0."""
    if not record_copy.is_term_known:
        return 0
    return record_copy.version - 1 if record_copy.version % (1 << TERM_SHIFT) else max(record_copy.follows, default=0)


def unknown(ours: Copies, stamps: Mapping[str, Stamp]) -> dict[str, Stamp]:
    """Return the stamps of the copies that are neither ours nor have led to ours."""
    return {key: stamp for key, stamp in stamps.items() if not knows(ours, key, stamp)}


def knows(ours: Copies, key: str, stamp: Stamp) -> bool:
    if (own := ours.get(key)) is None or STORE_KEY not in ours:
        return False
    if own.version == stamp.version:
        return own.term_id == stamp.term_id
    first, *later = *own.follows, own.version
    is_earlier = stamp.version <= first or any(
        each >> TERM_SHIFT << TERM_SHIFT <= stamp.version <= each for each in later
    )
    return is_earlier and includes(ours[STORE_KEY].lineage, stamp.term)


def new_store_id(former: str | None = None) -> str:
    """The id after a forced recovery begins with the store's first, so that clients still know the store."""
    return f"{first_id(former)}+{clock.new_name(8)}" if former else clock.new_name(8)


def first_id(store_id: str) -> str:
    return store_id.partition("+")[0]
