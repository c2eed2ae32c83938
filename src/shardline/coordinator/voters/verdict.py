"""Judges a new leader's catalog by the records that the nodes have listed. Pure."""

from collections import Counter
from collections.abc import Callable, Collection, Sequence

from shardline.coordinator.records import lineage
from shardline.coordinator.voters import majority
from shardline.coordinator.voters.replicas import Replica
from shardline.format import migration
from shardline.format.records import STORE_KEY
from shardline.format.store import RecordCopy, Store


class Verdict:
    """On a catalog that has the store's record."""

    def __init__(self, catalog: lineage.Copies, store: Store, has_receipt: Callable[[RecordCopy], bool]) -> None:
        self._store, self._store_copy = store, catalog[STORE_KEY]
        self._served = max((each.term.number for each in catalog.values() if each.is_term_known), default=0)
        """The last term that a majority has held, if the catalog is this store's."""
        runs = (each for each in catalog.values() if each.key != STORE_KEY)
        self._durable = {each.key: each.version if has_receipt(each) else lineage.durable_before(each) for each in runs}

    def is_lost(self, replicas: Sequence[Replica]) -> bool:
        """Whether the nodes know more than the catalog, or it is a clone's, or their disks come from a backup.

        An unknown copy from before the catalog's last term was never durable, since that term began without it.
        A change of a run is lost only if every voter lacks it, since one that is silent may have it.
        """
        replicas = [each for each in replicas if each.origin.store_id not in self._store.former_ids]
        voters, last, heard = self._store.voters, self._store_copy.term.number, self._caught_up(replicas)
        return (
            any(each.origin.store_id not in (None, self._store_copy.store_id) for each in replicas)
            or any(stamp.term.number >= last for each in replicas for stamp in each.unknown.values())
            or not majority.has_majority(voters, set(voters) - {each.node.name for each in replicas if each.unknown})
            or majority.has_recovery_quorum(voters, heard - self._caught_up(replicas, self._served))
            or (bool(voters) and heard.issuperset(voters) and not all(self._holders(replicas).values()))
        )

    def forgotten(self, replicas: Sequence[Replica]) -> list[str]:
        """The keys of the runs of which most voters lack a change that a majority has held."""
        voters, heard = self._store.voters, self._caught_up(replicas)
        return [key for key, each in self._holders(replicas).items() if majority.has_majority(voters, heard - each)]

    def unwitnessed(self, replicas: Sequence[Replica]) -> list[str]:
        """Those of them of which no voter has that change."""
        return [key for key, each in self._holders(replicas).items() if not each]

    def agreeing(self, replicas: Sequence[Replica]) -> list[Replica]:
        return [each for each in replicas if not each.unknown and each.origin.store_id not in self._store.former_ids]

    def awaited(self, replicas: Sequence[Replica]) -> list[str]:
        """Name the nodes that a leader must wait for although these may be a majority.

        If none of these holds something that a majority has held, one has an old disk, or the catalog is a clone's.
        """
        heard = self._caught_up(replicas)
        if self.lack_the_last_term(replicas):
            return sorted(set(self._store.voters) - heard)
        return migration.awaited_witnesses(self._store_copy, heard)

    def lack_the_last_term(self, replicas: Sequence[Replica]) -> bool:
        """A backup may be of that very term, so the runs' records count too while some voter has yet to show them."""
        holders = [self._caught_up(replicas, self._served)]
        if set(self._store.voters) - {each.node.name for each in replicas}:
            holders += self._holders(replicas).values()
        return bool(self._served) and any(each.isdisjoint(self._store.voters) for each in holders)

    def _holders(self, replicas: Sequence[Replica]) -> dict[str, set[str]]:
        """By a run's key, name the voters that have the last change which a majority is known to have held."""
        voters = [each for each in replicas if each.origin.caught_up_in and each.node.name in self._store.voters]
        return {
            key: {each.node.name for each in voters if key in each.stamps and each.stamps[key].version >= version}
            for key, version in self._durable.items()
            if version
        }

    def _caught_up(self, replicas: Sequence[Replica], since: int = 0) -> set[str]:
        terms = ((each.node.name, each.origin.caught_up_in) for each in replicas)
        return {name for name, term in terms if term and term.number >= since}


def store_of(store_ids: Collection[str | None], count: int = 0) -> str | None:
    """Which store a blank catalog has lost: the only one that has half of these disks, and half of `count`.

    A few disks among empty ones may be another store's, and nothing may be done to those.
    """
    disks = Counter(lineage.first_id(each) for each in store_ids if each)
    found = [store_id for store_id, own in disks.items() if 2 * own >= max(len(store_ids), count)]
    return found[0] if len(found) == 1 else None
