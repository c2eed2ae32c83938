"""Tells this store's history from that of a clone of it. Pure.

A clone of a store's disks has the same store id, names and version numbers. But it can write nothing until a leader has
begun a term in it, and each term has a random id. Every record names the term that wrote it, and the store's record
lists the terms so far. That list is the store's lineage.

If a node has a record from a term outside the catalog's lineage, either the node comes from a clone, or the catalog was
rolled back to before that term. The other nodes decide which. No term commits until half of the witnesses hold the
store record that it wrote, so a term that most of them have never heard of has committed nothing in this store.
"""

from collections.abc import Iterable, Sequence

from shardline.format.records import Term

TERMS_MAX = 1024
"""A store forgets older terms, which keeps its record under 16 KiB."""


def extend(lineage: Sequence[Term], term: Term) -> tuple[Term, ...]:
    return (*lineage, term)[-TERMS_MAX:]


def includes(lineage: Sequence[Term], term: Term) -> bool:
    """A term from before the lineage begins counts as part of it, since a very old disk must still rejoin."""
    if not lineage or term.number < lineage[0].number:
        return term.id == 0 or len(lineage) == TERMS_MAX
    return term in reversed(lineage)


def outside(lineage: Sequence[Term], terms: Iterable[Term]) -> list[Term]:
    return [term for term in terms if not includes(lineage, term)]


def is_majority(count: int, of: int) -> bool:
    return 2 * count > of
