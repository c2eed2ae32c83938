"""Works out what `shardline recover` would do, from the record copies in the catalog and on the nodes. Pure.

Whoever holds a term's copy of the store's record holds everything that was durable before that term. So recovery finds
the newest term, and takes the newest copy of each record among its holders. A higher version elsewhere is a write that
this term began without, and must not come back.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from shardline.coordinator.records import lineage
from shardline.coordinator.records.lineage import Copies
from shardline.coordinator.voters import majority
from shardline.format.migration import run_in, store_in
from shardline.format.records import RUN_KEY_PREFIX, STORE_KEY, Checkpoint, Run
from shardline.format.store import RecordCopy, Store, Term
from shardline.protocol.operator_api import Deletion

Holders = dict[str, Copies]
"""By the node's name."""


class Retirement(NamedTuple):
    """Steps that a run's newest record has retired, though most nodes still list them.

    Those nodes may only lag. But if their disks come from a backup, these steps may be all that can still be read. So
    they count as deletions unless a commit that they do not list can be read, which no backup of theirs would have.
    """

    run: str
    latest: Checkpoint | None
    """It is None if the run has been removed, or those nodes list its latest too."""
    deletions: list[Deletion]


@dataclass(frozen=True)
class RecoveryPlan:
    newest: Copies
    changes: list[RecordCopy]
    """Those of `newest` that the catalog lacks."""
    deletions: list[Deletion]
    retirements: list[Retirement]
    left_out: list[str]
    """The nodes that hold another history."""

    @property
    def runs(self) -> list[str]:
        return sorted(each.run for each in self.changes if each.key != STORE_KEY)


def plan(catalog: Copies, holders: Holders, force: bool) -> RecoveryPlan:
    """The catalog or some holder must have a record."""
    sources = [catalog, *holders.values()]
    histories = [_history(store_copy, sources) for store_copy in _newest_first(sources)]
    if force and _are_only_behind(holders, catalog):
        histories = [_history(catalog[STORE_KEY], sources)]
    newest = next((each for each in histories if not _was_never_durable(each, holders)), histories[0])
    terms = newest[STORE_KEY].lineage
    newest |= {key: _blank_run(key, newest[STORE_KEY]) for key in catalog if key not in newest}
    left_out = [name for name, each in holders.items() if _has_another_history(each, terms)]
    believed = [each for name, each in holders.items() if name not in left_out]

    deletions = set[Deletion]()
    for old in {each for source in sources for each in source.values() if each.key != STORE_KEY}:
        new = newest.get(old.key)
        if new and lineage.knows(newest, old.key, old.stamp):
            is_in_doubt = new.term != old.term and not _is_corroborated(new, catalog, believed)
        else:  # without `force`, the voters that were heard show that a node's unknown copy was never durable
            is_in_doubt = force or catalog.get(old.key) == old
        deletions.update(_checkpoints_beyond(old, new) if is_in_doubt else ())
    retirements = [each for key in sorted(newest.keys() - {STORE_KEY}) for each in _retirements(newest[key], believed)]
    changes = [each for key, each in sorted(newest.items()) if each != catalog.get(key)]
    return RecoveryPlan(newest, changes, sorted(deletions), retirements, left_out)


def from_elsewhere(catalog: Copies, holders: Holders, addresses: dict[str, str]) -> list[str]:
    """Name the holders of a term that is known only at addresses which it does not list, as a clone's may be.

    A store that has moved looks the same, but one node alone does not show that.
    """
    found = {each[STORE_KEY] for each in holders.values() if STORE_KEY in each}
    listed = {each: store_in(each).nodes.items() & addresses.items() for each in found}
    local = [each for each in found if any(holders[name].get(STORE_KEY) == each for name, _ in listed[each])]
    if STORE_KEY in catalog and (len(holders) == 1 or store_in(catalog[STORE_KEY]).nodes.items() & addresses.items()):
        local.append(catalog[STORE_KEY])
    foreign = [each for each in found if local and not any(_has(ours.lineage, each) for ours in local)]
    names = [name for name, each in holders.items() if each.get(STORE_KEY) in foreign]
    has_moved_here = len(names) >= max(majority.majority_of(len(holders)), 2)
    return [] if has_moved_here else names


def _has_another_history(copies: Copies, terms: Sequence[Term]) -> bool:
    """If a node has lost the store's record, its other copies still show where it comes from."""
    return not all(_has(terms, each) for each in ([copies[STORE_KEY]] if STORE_KEY in copies else copies.values()))


def _newest_first(sources: Sequence[Copies]) -> list[RecordCopy]:
    """Return a copy of the store's record for each term. A forced recovery's counts as later than any without it."""
    found = [each[STORE_KEY] for each in sources if STORE_KEY in each]
    holders = Counter(each.term for each in found)

    def rank(store_copy: RecordCopy) -> tuple[int, ...]:
        return len(store_in(store_copy).former_ids), store_copy.term.number, holders[store_copy.term]

    return sorted({each.term: each for each in found}.values(), key=rank, reverse=True) or [_blank_store(sources)]


def _history(store_copy: RecordCopy, sources: Sequence[Copies]) -> dict[str, RecordCopy]:
    """The records as that term left them. Others supply only a record that its holders have lost altogether."""
    term, everything = store_copy.term, dict.fromkeys(each for source in sources for each in source.values())
    holders = (source for source in sources if STORE_KEY in source and source[STORE_KEY].term == term)
    held = [store_copy, *(each for source in holders for each in source.values())]
    earlier = _by_key(each for each in everything if _has(store_copy.lineage, each))
    return earlier | _by_key([*held, *(each for each in everything if each.term == term)])


def _was_never_durable(history: Copies, holders: Holders) -> bool:
    """Whether its last term never served here: too many voters lack it, or it lacks a copy that a majority has."""
    store_copy, voters = history[STORE_KEY], store_in(history[STORE_KEY]).voters
    caught_up = {name: holders[name] for name in voters if STORE_KEY in holders.get(name, ())}
    others = {name: each for name, each in caught_up.items() if not _has(each[STORE_KEY].lineage, store_copy)}
    shared = Counter(each for copies in others.values() for each in copies.values())
    durable = (each for each, count in shared.items() if count >= majority.majority_of(len(voters)))
    return majority.has_recovery_quorum(voters, others) or not all(
        lineage.knows(history, each.key, each.stamp) for each in durable
    )


def _are_only_behind(holders: Holders, catalog: Copies) -> bool:
    """Whether they know nothing that the catalog lacks, and are too few to show that its later terms never served.

    Their own list of voters decides that. A forced recovery may have cut the catalog's down to one old disk.
    """
    copies = (each for held in holders.values() for each in held.values())
    if STORE_KEY not in catalog or not all(lineage.knows(catalog, each.key, each.stamp) for each in copies):
        return False
    caught_up = {name: each[STORE_KEY] for name, each in holders.items() if STORE_KEY in each}
    newest = max(caught_up.values(), key=lambda each: each.version, default=catalog[STORE_KEY])
    return not majority.has_recovery_quorum(store_in(newest).voters, caught_up)


def _is_corroborated(new: RecordCopy, catalog: Copies, believed: Sequence[Copies]) -> bool:
    """Whether to trust what `new` has retired. A term that only one node knows may have run in a clone."""

    def knows(source: Copies) -> bool:
        return STORE_KEY in source and _has(source[STORE_KEY].lineage, new)

    return knows(catalog) or sum(map(knows, believed)) > 1


def _retirements(new: RecordCopy, believed: Sequence[Copies]) -> Iterator[Retirement]:
    copies, listed = Counter(each[new.key] for each in believed if new.key in each), Counter[Deletion]()
    for old, count in copies.items():
        listed.update(dict.fromkeys(_checkpoints_beyond(old, new), count) if old != new else {})
    most = majority.majority_of(copies.total())
    if deletions := [each for each, count in listed.items() if count >= most]:
        behind = (old for old in copies.elements() if _checkpoints_beyond(old, new))
        known = Counter(each.manifest for old in behind for each in run_in(old).checkpoints)
        latest = next((each for each in run_in(new).checkpoints[-1:] if known[each.manifest] < most), None)
        yield Retirement(new.run, latest, deletions)


def _checkpoints_beyond(old: RecordCopy, new: RecordCopy | None) -> list[Deletion]:
    kept = {checkpoint.manifest for checkpoint in run_in(new).checkpoints} if new else set()
    return [Deletion(old.run, each.step) for each in run_in(old).checkpoints if each.manifest not in kept]


def _has(terms: Sequence[Term], record_copy: RecordCopy) -> bool:
    return lineage.includes(terms, record_copy.term)


def _by_key(record_copies: Iterable[RecordCopy]) -> dict[str, RecordCopy]:
    return {each.key: each for each in sorted(record_copies, key=lambda each: each.version)}


def _blank_run(key: str, store_copy: RecordCopy) -> RecordCopy:
    """Stands in for the record of a run that only a clone's catalog knows."""
    body = msgspec.msgpack.encode(Run(key.removeprefix(RUN_KEY_PREFIX)))
    return RecordCopy(store_copy.store_id, key, store_copy.version, body, term_id=store_copy.term_id, follows=(0,))


def _blank_store(sources: Sequence[Copies]) -> RecordCopy:
    """Stands in for the store's record if only those of runs are left."""
    copies = sorted((each for source in sources for each in source.values()), key=lambda each: each.version)
    last, terms, body = copies[-1], tuple(dict.fromkeys(each.term for each in copies)), msgspec.msgpack.encode(Store())
    return RecordCopy(last.store_id, STORE_KEY, last.version, body, term_id=last.term_id, lineage=terms)
