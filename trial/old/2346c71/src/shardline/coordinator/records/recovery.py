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
from shardline.format.records import (
    CHANGE_MARK_KEY,
    RUN_KEY_PREFIX,
    STORE_KEY,
    Checkpoint,
    Quorum,
    RecordCopy,
    Run,
    Store,
)
from shardline.protocol.operator_api import Deletion

CopiesByKey = Mapping[str, RecordCopy]


class ChangeMark(Run):
    """The body of the change mark. All other code takes it for an empty run."""

    quorum: Quorum = Quorum()
    """The one that the change brought in. It has no witnesses if an earlier version wrote the mark."""


class RecordHolder(NamedTuple):
    """A node that has answered. Two may have the same name."""

    name: str
    address: str
    record_copies: CopiesByKey

    def nodes(self) -> dict[str, str]:
        """The addresses by name in its copy of the store's record."""
        return _store_of(self.record_copies[STORE_KEY]).nodes if STORE_KEY in self.record_copies else {}


class Retirement(NamedTuple):
    """Steps that a run's newest record has retired, though most nodes still list them.

    Those nodes may only lag. But if their disks come from a backup, these steps may be all that can still be read. So
    they count as deletions unless the latest checkpoint can be read.
    """

    run: str
    latest: Checkpoint
    deletions: list[Deletion]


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
    retirements: Sequence[Retirement] = ()

    @property
    def runs(self) -> list[str]:
        return sorted(
            record_copy.key.removeprefix(RUN_KEY_PREFIX)
            for record_copy in self.changes
            if record_copy.key not in (STORE_KEY, CHANGE_MARK_KEY)
        )

    @property
    def marked_quorum(self) -> Quorum | None:
        """The quorum in a newer change mark, if the store's record that came with it has been overwritten."""
        changes = {record_copy.key: record_copy for record_copy in self.changes}
        if CHANGE_MARK_KEY not in changes or STORE_KEY in changes:
            return None
        return msgspec.msgpack.decode(changes[CHANGE_MARK_KEY].body, type=ChangeMark).quorum

    def rivals(self) -> list[RecordHolder]:
        """The witnesses that keep another history, if they are so many that the next leader would believe them."""
        witnesses = self.store.quorum.witnesses.keys() if self.store else set[str]()
        unheard = witnesses - {each.name for each in self.heard}
        rivals = [each for each in self.left_out if each.name in unheard]
        others = witnesses - {each.name for each in rivals}
        return [] if lineage.is_majority(len(others), len(witnesses)) else rivals


def plan(catalog: CopiesByKey, holders: Sequence[RecordHolder], is_catalog_foreign: bool, force: bool) -> RecoveryPlan:
    if STORE_KEY in catalog:
        holders = [each for each in holders if _are_all_of(catalog[STORE_KEY].store_id, each.record_copies)]
    source = _choose_source({} if is_catalog_foreign else catalog, holders, force)
    if source is None:  # with no lineage to go by, the nodes can only be told apart by their store
        stores = Counter(
            id_
            for each in holders
            for id_ in sorted({record_copy.store_id for record_copy in each.record_copies.values()})
        )
        store_id = max(stores, key=stores.__getitem__, default="")
        believed = [each for each in holders if _are_all_of(store_id, each.record_copies)]
    else:
        believed = [each for each in holders if _fits(source, each.record_copies)]
    held = [record_copy for each in believed for record_copy in each.record_copies.values()]
    usable = [
        record_copy for record_copy in catalog.values() if source is None or _is_of(source[STORE_KEY], record_copy)
    ]
    newest = {
        record_copy.key: record_copy
        for record_copy in sorted([*held, *usable], key=lambda record_copy: record_copy.version)
    }
    if source and catalog and STORE_KEY not in newest:
        # A node that has a run's record of a term, but not yet the store's, does not fit even itself. Wait for others.
        return RecoveryPlan(None, [], [], [], list(holders), [])
    if source:
        newest |= {key: _blank_run(key, newest[STORE_KEY]) for key in catalog if key not in newest}
    changes = sorted(
        (record_copy for record_copy in newest.values() if record_copy != catalog.get(record_copy.key)), key=_store_last
    )
    superseded = dict.fromkeys(
        record_copy for record_copy in (*catalog.values(), *held) if record_copy != newest[record_copy.key]
    )
    outdated = sorted({old.key for old in superseded})
    retirements = [each for key in outdated for each in _retirements(newest[key], believed)]
    deletions = {each for old in superseded for each in _deletions(old, newest, catalog, believed)}
    store = _store_of(newest[STORE_KEY]) if STORE_KEY in newest else None
    left_out = [each for each in holders if each not in believed]
    heard = believed + [each for each in left_out if store and _adds_nothing(each, store, newest)]
    if force and store:  # otherwise the nodes that were heard must include a witness of every commit
        deletions.update(each for holder in left_out for each in _known_only_to(holder, newest))
    return RecoveryPlan(store, changes, sorted(deletions), believed, left_out, heard, retirements)


def lists_nothing_new(record_copy: RecordCopy, known: CopiesByKey) -> bool:
    """Whether the known records have each checkpoint and kept step of this one, and the same latest checkpoint."""
    if record_copy.key == STORE_KEY or record_copy.key not in known:
        return record_copy.key == STORE_KEY or not _run_of(record_copy).checkpoints
    theirs, ours = _run_of(record_copy), _run_of(known[record_copy.key])
    is_within = set(theirs.checkpoints) <= set(ours.checkpoints) and set(theirs.kept_steps) <= set(ours.kept_steps)
    return is_within and theirs.checkpoints[-1:] == ours.checkpoints[-1:]


def witnesses_in(record_copy: RecordCopy) -> set[str]:
    quorums = _store_of(record_copy).quorums if record_copy.key == STORE_KEY else []
    return {name for quorum in quorums for name in quorum.witnesses}


def _adds_nothing(holder: RecordHolder, store: Store, newest: CopiesByKey) -> bool:
    """Whether this is one of the store's own nodes, and knows of no checkpoint that the plan lacks.

    If a leader reached only a few nodes before its catalog was lost, those nodes know a term that the others do not.
    Recovery uses none of their records, since a clone's disk looks the same. But it must count them as having answered,
    or it would wait for them for ever.
    """
    is_ours = store.nodes.get(holder.name) == holder.address and _are_all_of(
        newest[STORE_KEY].store_id, holder.record_copies
    )
    return is_ours and all(_is_covered(each, newest) for each in holder.record_copies.values())


def _is_covered(record_copy: RecordCopy, newest: CopiesByKey) -> bool:
    if record_copy.key != STORE_KEY and record_copy.key in newest and _is_of(newest[STORE_KEY], record_copy):
        ours = newest[record_copy.key]
        return record_copy.version <= ours.version and not _have_diverged(record_copy, ours)
    return lists_nothing_new(record_copy, newest)


def _known_only_to(holder: RecordHolder, newest: CopiesByKey) -> Iterator[Deletion]:
    """The checkpoints that are given up with a node that is left out. It may be a clone's, or a commit's witness."""
    if STORE_KEY in holder.record_copies and not _lists_itself(holder):
        return
    for key, record_copy in holder.record_copies.items():
        if record_copy.store_id == newest[STORE_KEY].store_id and not _is_covered(record_copy, newest):
            yield from _checkpoints_beyond(record_copy, newest.get(key))


def _checkpoints_beyond(record_copy: RecordCopy, other: RecordCopy | None) -> Iterator[Deletion]:
    kept = {checkpoint.manifest for checkpoint in _run_of(other).checkpoints} if other else set()
    run = _run_of(record_copy)
    return (Deletion(run.name, each.step) for each in run.checkpoints if each.manifest not in kept)


def _choose_source(catalog: CopiesByKey, holders: Sequence[RecordHolder], force: bool) -> CopiesByKey | None:
    """Return the records, of one node or of the catalog, whose history agrees with the most nodes."""
    voters = [each for each in holders if STORE_KEY in each.record_copies]
    voters = [each for each in voters if not _has_been_drained(each, voters)]
    source = _vote(catalog, voters, force)
    if force and (passed := [each for each in voters if _records_of_its_drain(each, voters)]):
        rest = [each for each in voters if each not in passed]
        other = _vote(catalog, rest, force)
        if source and other and not _is_of(source[STORE_KEY], other[STORE_KEY]):
            raise RefusedError(
                f"Nothing was changed. The records of {_named(rest)} say that {_named(passed)} were drained, but those "
                "outnumber them. Stop the nodes that were drained. If none was, stop the others, which come from a "
                "clone of this store. Then run `shardline recover` again."
            )
    return source


def _vote(catalog: CopiesByKey, voters: Sequence[RecordHolder], force: bool) -> CopiesByKey | None:
    listed = list(filter(_lists_itself, voters))
    candidates = listed if listed or STORE_KEY in catalog else voters
    distinct = {frozenset(each.record_copies.values()): each.record_copies for each in candidates}.values()
    sources = [record_copies for record_copies in distinct if not _is_outvoted(record_copies[STORE_KEY], voters, force)]
    if STORE_KEY in catalog:
        sources = [
            *(record_copies for record_copies in sources if _may_replace(catalog, record_copies, voters)),
            catalog,
        ]
    if not sources:
        if voters:
            raise _undecidable(voters)
        return None
    backers = [{each[:2] for each in voters if _fits(source, each.record_copies)} for source in sources]
    most = max(map(len, backers))
    # In a tie between two histories the catalog decides, if it has one of them.
    winners = backers[-1] if STORE_KEY in catalog and len(backers[-1]) == most else None
    if winners is None:
        winners, *others = (each for each in backers if len(each) == most)
        if any(each != winners for each in others):
            raise _undecidable(voters)
    best = (source for source, each in zip(sources, backers, strict=True) if each == winners)
    return max(best, key=lambda source: source[STORE_KEY].version)


def _has_been_drained(holder: RecordHolder, voters: Sequence[RecordHolder]) -> bool:
    """Such a node has no vote. It hears of no later term, and so would vote against them all.

    One later record that says so could be a clone's. So the node's own record must show it on its way out, or else most
    of the later record's witnesses must say so too.
    """
    own, later = _store_of(holder.record_copies[STORE_KEY]), _records_of_its_drain(holder, voters)
    if holder.name in own.draining and not own.is_witness(holder.name):
        return bool(later)
    electorates = (store.quorum.witnesses.keys() for store in later.values())
    return any(lineage.is_majority(len(each & later.keys()), max(len(each), 2)) for each in electorates)


def _records_of_its_drain(holder: RecordHolder, voters: Sequence[RecordHolder]) -> dict[str, Store]:
    """The later records of this node's history that show it drained, by the names of the nodes that have them."""
    own = holder.record_copies[STORE_KEY]
    theirs = ((each.name, each.record_copies[STORE_KEY]) for each in voters)
    later = ((name, _store_of(each)) for name, each in theirs if each.version > own.version and _is_of(each, own))
    return {name: store for name, store in later if holder.name in store.drained}


def _named(holders: Sequence[RecordHolder]) -> str:
    return ", ".join(f"{each.name} at {each.address}" for each in holders)


def _lists_itself(holder: RecordHolder) -> bool:
    """A node that its own store record does not list is no witness, so no commit relies on it. It may be a clone's."""
    return holder.name in holder.nodes()


def _may_replace(catalog: CopiesByKey, record_copies: CopiesByKey, voters: Sequence[RecordHolder]) -> bool:
    """A history that diverges from the catalog's needs most of the catalog's witnesses behind it, even with `force`.

    Otherwise one node of a cloned store would replace an intact catalog whenever the real nodes are down.
    """
    if _fits(record_copies, catalog) or _fits(catalog, record_copies):
        return True
    store = _store_of(catalog[STORE_KEY])
    electorate = (store.quorum.witnesses or store.nodes).keys()
    backers = {each.name for each in voters if _fits(record_copies, each.record_copies)}
    return lineage.is_majority(len(electorate & backers), len(electorate))


def _undecidable(voters: Sequence[RecordHolder]) -> RefusedError:
    return RefusedError(
        f"The nodes ({', '.join(each.name for each in voters)}) hold different histories, and none has a majority. "
        "Stop those that come from another store or from a clone of this one, and run `shardline recover` again."
    )


def _is_outvoted(store_copy: RecordCopy, voters: Sequence[RecordHolder], force: bool) -> bool:
    """Whether most of the witnesses have never heard of this record's term. With `force`, most nodes that answered."""
    electorate = {each.name for each in voters} if force else _store_of(store_copy).quorum.witnesses.keys()
    against = {each.name for each in voters if not _is_of(each.record_copies[STORE_KEY], store_copy)}
    return lineage.is_majority(len(electorate & against), len(electorate))


def _fits(source: CopiesByKey, other: CopiesByKey) -> bool:
    """Whether the other records come from the source's history. They may be older or newer."""
    return all(
        _is_of(source[STORE_KEY], record_copy) and not (key in source and _have_diverged(source[key], record_copy))
        for key, record_copy in other.items()
    )


def _is_of(store_copy: RecordCopy, record_copy: RecordCopy) -> bool:
    return record_copy.store_id == store_copy.store_id and lineage.includes(store_copy.lineage, record_copy.term)


def _are_all_of(store_id: str, record_copies: CopiesByKey) -> bool:
    return all(record_copy.store_id == store_id for record_copy in record_copies.values())


def _have_diverged(one: RecordCopy, other: RecordCopy) -> bool:
    """Whether neither record of a run can have led to the other. A run never gives out an epoch or a serial twice."""
    if one.key == STORE_KEY or one == other:
        return False
    old, new = map(_run_of, sorted((one, other), key=lambda record_copy: record_copy.version))
    tokens = {launch.epoch: launch.token for launch in new.launches}
    checkpoints = {checkpoint.serial: checkpoint for checkpoint in new.checkpoints}
    return (
        old.next_epoch > new.next_epoch
        or old.next_serial > new.next_serial
        or any(tokens.get(launch.epoch, launch.token) != launch.token for launch in old.launches)
        or any(checkpoints.get(each.serial, each).manifest != each.manifest for each in old.checkpoints)
    )


def _deletions(
    old: RecordCopy,
    newest: CopiesByKey,
    catalog: CopiesByKey,
    believed: Collection[RecordHolder],
) -> Iterator[Deletion]:
    """The checkpoints of an older record that recovery gives up, but not those that the store itself had retired."""
    if old.key == STORE_KEY:
        return
    new = newest[old.key]
    is_ancestor = (STORE_KEY not in newest or _is_of(newest[STORE_KEY], old)) and not _have_diverged(old, new)
    if not (is_ancestor and _is_corroborated(new, old, catalog, believed)):
        yield from _checkpoints_beyond(old, new)


def _retirements(new: RecordCopy, believed: Collection[RecordHolder]) -> Iterator[Retirement]:
    if new.key == STORE_KEY or not (run := _run_of(new)).checkpoints:
        return
    copies = [each.record_copies[new.key] for each in believed if new.key in each.record_copies]
    listed = Counter[Deletion]()
    for old, count in Counter(copies).items():
        listed.update(dict.fromkeys(_checkpoints_beyond(old, new), count))
    if deletions := [each for each, count in listed.items() if lineage.is_majority(count, len(copies))]:
        yield Retirement(run.name, run.checkpoints[-1], deletions)


def _is_corroborated(
    new: RecordCopy, old: RecordCopy, catalog: CopiesByKey, believed: Collection[RecordHolder]
) -> bool:
    """Whether to trust what `new` has retired. A term that only one node knows may have run in a cloned store."""
    store_copies = [each.record_copies[STORE_KEY] for each in believed if STORE_KEY in each.record_copies]
    is_in_catalog = STORE_KEY in catalog and _is_of(catalog[STORE_KEY], new)
    return new.term == old.term or is_in_catalog or sum(_is_of(each, new) for each in store_copies) > 1


def _blank_run(key: str, store_copy: RecordCopy) -> RecordCopy:
    """Stands in for the record of a run that only a foreign catalog knows."""
    body = msgspec.msgpack.encode(Run(key.removeprefix(RUN_KEY_PREFIX)))
    return RecordCopy(store_copy.store_id, key, store_copy.version, body, term_id=store_copy.term_id)


def _store_last(record_copy: RecordCopy) -> bool:
    return record_copy.key == STORE_KEY


def _store_of(record_copy: RecordCopy) -> Store:
    return msgspec.msgpack.decode(record_copy.body, type=Store)


def _run_of(record_copy: RecordCopy) -> Run:
    return msgspec.msgpack.decode(record_copy.body, type=Run)
