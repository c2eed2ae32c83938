"""Works out what `shardline recover` would do, from the record copies in the catalog and on the nodes. Pure.

The nodes may hold more than one history, since a node can come from another store or from a clone of this one. So the
highest version of a record need not be the right one. Recovery first picks the history that most nodes share, and then
the newest copy of each record within it.
"""

from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from shardline.coordinator.records import lineage
from shardline.errors import RefusedError
from shardline.format.records import RUN_KEY_PREFIX, STORE_KEY, RecordCopy, Run, Store
from shardline.protocol.operator_api import Deletion

Notes = Mapping[str, RecordCopy]


class RecordHolder(NamedTuple):
    """A node that has answered. Two may have the same name."""

    name: str
    address: str
    notes: Notes


@dataclass(frozen=True)
class RecoveryPlan:
    store: Store | None
    """None if nobody has a copy of the store's record."""
    changes: list[RecordCopy]
    """What to write to the catalog. The store's record comes last, so that an interrupted recovery can be noticed."""
    deletions: list[Deletion]
    believed: list[RecordHolder]
    left_out: list[RecordHolder]
    heard: list[RecordHolder]
    """The nodes that count as having answered: those believed, and those left out that know of no further commit."""

    @property
    def runs(self) -> list[str]:
        return sorted(note.key.removeprefix(RUN_KEY_PREFIX) for note in self.changes if note.key != STORE_KEY)


def plan(catalog: Notes, holders: Sequence[RecordHolder], is_catalog_foreign: bool, force: bool) -> RecoveryPlan:
    if STORE_KEY in catalog:
        holders = [each for each in holders if _are_all_of(catalog[STORE_KEY].store_id, each.notes)]
    source = _choose_source({} if is_catalog_foreign else catalog, holders, force)
    if source is None:  # with no lineage to go by, the nodes can only be told apart by their store
        stores = Counter(id_ for each in holders for id_ in sorted({note.store_id for note in each.notes.values()}))
        store_id = max(stores, key=stores.__getitem__, default="")
        believed = [each for each in holders if _are_all_of(store_id, each.notes)]
    else:
        believed = [each for each in holders if _fits(source, each.notes)]
    held = [note for each in believed for note in each.notes.values()]
    usable = [note for note in catalog.values() if source is None or _is_of(source[STORE_KEY], note)]
    newest = {note.key: note for note in sorted([*held, *usable], key=lambda note: note.version)}
    if source:
        newest |= {key: _blank_run(key, newest[STORE_KEY]) for key in catalog if key not in newest}
    changes = sorted((note for note in newest.values() if note != catalog.get(note.key)), key=_store_last)
    superseded = dict.fromkeys(note for note in (*catalog.values(), *held) if note != newest[note.key])
    deletions = {each for old in superseded for each in _deletions(old, newest, catalog, believed)}
    store = _store_of(newest[STORE_KEY]) if STORE_KEY in newest else None
    left_out = [each for each in holders if each not in believed]
    heard = believed + [each for each in left_out if store and _adds_nothing(each, store, newest)]
    return RecoveryPlan(store, changes, sorted(deletions), believed, left_out, heard)


def lists_nothing_new(note: RecordCopy, known: Notes) -> bool:
    """Whether the known notes have each checkpoint and kept step of this one, and the same latest checkpoint."""
    if note.key == STORE_KEY or note.key not in known:
        return note.key == STORE_KEY or not _run_of(note).checkpoints
    theirs, ours = _run_of(note), _run_of(known[note.key])
    is_within = set(theirs.checkpoints) <= set(ours.checkpoints) and set(theirs.kept_steps) <= set(ours.kept_steps)
    return is_within and theirs.checkpoints[-1:] == ours.checkpoints[-1:]


def _adds_nothing(holder: RecordHolder, store: Store, newest: Notes) -> bool:
    """Whether this is one of the store's own nodes, and knows of no checkpoint that the plan lacks.

    If a leader reached only a few nodes before its catalog was lost, those nodes know a term that the others do not.
    Recovery uses none of their records, since a clone's disk looks the same. But it must count them as having answered,
    or it would wait for them for ever.
    """

    def is_covered(note: RecordCopy) -> bool:
        if note.key != STORE_KEY and note.key in newest and _is_of(newest[STORE_KEY], note):
            return note.version <= newest[note.key].version and not _have_diverged(note, newest[note.key])
        return lists_nothing_new(note, newest)

    is_ours = store.nodes.get(holder.name) == holder.address and _are_all_of(newest[STORE_KEY].store_id, holder.notes)
    return is_ours and all(map(is_covered, holder.notes.values()))


def _choose_source(catalog: Notes, holders: Sequence[RecordHolder], force: bool) -> Notes | None:
    """Return the records, of one node or of the catalog, whose history agrees with the most nodes."""
    voters = [each for each in holders if STORE_KEY in each.notes]
    # A node that its own store record does not list is no witness, so no commit relies on it. It may be from a clone.
    listed = [each for each in voters if each.name in _store_of(each.notes[STORE_KEY]).nodes]
    candidates = listed if listed or STORE_KEY in catalog else voters
    distinct = {frozenset(each.notes.values()): each.notes for each in candidates}.values()
    sources = [notes for notes in distinct if not _is_outvoted(notes[STORE_KEY], voters, force)]
    if STORE_KEY in catalog:
        sources = [*(notes for notes in sources if _may_replace(catalog, notes, voters)), catalog]
    if not sources:
        if voters:
            raise _undecidable(voters)
        return None
    backers = [{each[:2] for each in voters if _fits(source, each.notes)} for source in sources]
    most = max(map(len, backers))
    # In a tie between two histories the catalog decides, if it has one of them.
    winners = backers[-1] if STORE_KEY in catalog and len(backers[-1]) == most else None
    if winners is None:
        winners, *others = (each for each in backers if len(each) == most)
        if any(each != winners for each in others):
            raise _undecidable(voters)
    best = (source for source, each in zip(sources, backers, strict=True) if each == winners)
    return max(best, key=lambda source: source[STORE_KEY].version)


def _may_replace(catalog: Notes, notes: Notes, voters: Sequence[RecordHolder]) -> bool:
    """A history that diverges from the catalog's needs most of the catalog's witnesses behind it, even with `force`.

    Otherwise one node of a cloned store would replace an intact catalog whenever the real nodes are down.
    """
    if _fits(notes, catalog) or _fits(catalog, notes):
        return True
    store = _store_of(catalog[STORE_KEY])
    electorate = (store.quorum.witnesses or store.nodes).keys()
    backers = {each.name for each in voters if _fits(notes, each.notes)}
    return lineage.is_majority(len(electorate & backers), len(electorate))


def _undecidable(voters: Sequence[RecordHolder]) -> RefusedError:
    return RefusedError(
        f"The nodes ({', '.join(each.name for each in voters)}) hold different histories, and none has a majority. "
        "Stop those that come from another store or from a copy of this one, and run `shardline recover` again."
    )


def _is_outvoted(store_note: RecordCopy, voters: Sequence[RecordHolder], force: bool) -> bool:
    """Whether most of the witnesses have never heard of this record's term. With `force`, most nodes that answered."""
    electorate = {each.name for each in voters} if force else _store_of(store_note).quorum.witnesses.keys()
    against = {each.name for each in voters if not _is_of(each.notes[STORE_KEY], store_note)}
    return lineage.is_majority(len(electorate & against), len(electorate))


def _fits(source: Notes, other: Notes) -> bool:
    """Whether the other records come from the source's history. They may be older or newer."""
    return all(
        _is_of(source[STORE_KEY], note) and not (key in source and _have_diverged(source[key], note))
        for key, note in other.items()
    )


def _is_of(store_note: RecordCopy, note: RecordCopy) -> bool:
    return note.store_id == store_note.store_id and lineage.includes(store_note.lineage, note.term)


def _are_all_of(store_id: str, notes: Notes) -> bool:
    return all(note.store_id == store_id for note in notes.values())


def _have_diverged(one: RecordCopy, other: RecordCopy) -> bool:
    """Whether neither record of a run can have led to the other. A run never gives out an epoch or a serial twice."""
    if one.key == STORE_KEY or one == other:
        return False
    old, new = map(_run_of, sorted((one, other), key=lambda note: note.version))
    tokens = {launch.epoch: launch.token for launch in new.launches}
    checkpoints = {checkpoint.serial: checkpoint for checkpoint in new.checkpoints}
    return (
        old.next_epoch > new.next_epoch
        or old.next_serial > new.next_serial
        or any(tokens.get(launch.epoch, launch.token) != launch.token for launch in old.launches)
        or any(checkpoints.get(each.serial, each).manifest != each.manifest for each in old.checkpoints)
    )


def _deletions(
    old: RecordCopy, newest: Notes, catalog: Notes, believed: Collection[RecordHolder]
) -> Iterator[Deletion]:
    """The checkpoints of an older record that recovery gives up, but not those that the store itself had retired."""
    if old.key == STORE_KEY:
        return
    new = newest[old.key]
    is_ancestor = (STORE_KEY not in newest or _is_of(newest[STORE_KEY], old)) and not _have_diverged(old, new)
    if not (is_ancestor and _is_corroborated(new, old, catalog, believed)):
        kept = {checkpoint.manifest for checkpoint in _run_of(new).checkpoints}
        run = _run_of(old)
        yield from (Deletion(run.name, each.step) for each in run.checkpoints if each.manifest not in kept)


def _is_corroborated(new: RecordCopy, old: RecordCopy, catalog: Notes, believed: Collection[RecordHolder]) -> bool:
    """Whether to trust what `new` has retired. A term that only one node knows may have run in a cloned store."""
    store_notes = [each.notes[STORE_KEY] for each in believed if STORE_KEY in each.notes]
    is_in_catalog = STORE_KEY in catalog and _is_of(catalog[STORE_KEY], new)
    return new.term == old.term or is_in_catalog or sum(_is_of(each, new) for each in store_notes) > 1


def _blank_run(key: str, store_note: RecordCopy) -> RecordCopy:
    """Stands in for the record of a run that only a foreign catalog knows."""
    body = msgspec.msgpack.encode(Run(key.removeprefix(RUN_KEY_PREFIX)))
    return RecordCopy(store_note.store_id, key, store_note.version, body, term_id=store_note.term_id)


def _store_last(note: RecordCopy) -> bool:
    return note.key == STORE_KEY


def _store_of(note: RecordCopy) -> Store:
    return msgspec.msgpack.decode(note.body, type=Store)


def _run_of(note: RecordCopy) -> Run:
    return msgspec.msgpack.decode(note.body, type=Run)
