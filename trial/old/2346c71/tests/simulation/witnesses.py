"""Checks that every commit would be found again if the catalog were lost, by looking at the notes on the disks.

It uses none of the leader's own rules (coordinator/records/quorum.py), and takes its numbers from docs/limits.md.
"""

import math
from collections import Counter, defaultdict

import msgspec

from shardline.format.checksums import without_crc
from shardline.format.records import STORE_KEY, Quorum, RecordCopy, Store
from shardline.protocol.node_api import NodeReport
from simulation.cluster import ROOT, Cluster
from simulation.disk import File, Folder


def note_in(value: bytes) -> RecordCopy:
    return msgspec.msgpack.decode(without_crc(value) or b"", type=RecordCopy)


def durable_note(disk: Folder, key: str) -> File | None:
    return disk.durable_file(f"{ROOT}/notes/{key}")


class Witnesses:
    def __init__(self, cluster: Cluster) -> None:
        self.recoveries = Counter[bool]()
        """The operator's `recover` commands that may yet take effect, by whether they have `--force`."""
        self._cluster = cluster
        self._record_copies: dict[str, RecordCopy] = {}
        """The newest in the catalog, by key."""
        self._lost: dict[tuple[str, str], float] = {}
        """The versions that nodes held before they lost their notes, by node and key."""
        self._quorums_since: dict[str, list[Store]] = {}
        """For each commit that is not yet settled, the store's records since it was written."""
        self._changes: dict[str, RecordCopy] = {}
        """The store's note that last replaced each quorum."""
        self._store = Store()
        self._heard: defaultdict[str, dict[str, bool]] = defaultdict(dict)
        """For each coordinator, the nodes that have answered it since its election, and whether they had notes."""

    def note_loss(self, node: str) -> None:
        """Call this before a node loses notes. The leader may rightly count what the node has told it until then."""
        for key in self._record_copies:
            self._lost[node, key] = self._version_on(node, key)

    def note_election(self, coordinator: str) -> None:
        self._heard[coordinator].clear()

    def note_answer(self, coordinator: str, answer: NodeReport) -> None:
        heard = self._heard[coordinator]
        heard[answer.name] = heard.get(answer.name, False) or STORE_KEY in answer.record_versions

    def reread(self, record_copies: list[RecordCopy]) -> None:
        """The catalog has been emptied or rolled back, and now has these."""
        self._record_copies, self._quorums_since, self._store = {}, {}, Store()
        for note in record_copies:
            self.check(note, is_recovered=True)

    def check(self, note: RecordCopy, is_recovered: bool) -> None:
        """Call this for each write to the catalog. A recovered note is one that the catalog has had before."""
        before, self._record_copies[note.key] = self._record_copies.get(note.key), note
        if note.key == STORE_KEY:
            store = msgspec.msgpack.decode(note.body, type=Store)
            if before and not is_recovered:
                if note.term != before.term:
                    self._check_new_leader()
                self._check_quorums(store, note)
            self._store = store
            for stores in self._quorums_since.values():
                stores.append(store)
        elif not note.is_settled:
            self._quorums_since[note.key] = [self._store]
        elif (stores := self._quorums_since.pop(note.key, [])) and before and not is_recovered:
            self._check_settling(before, stores, is_inherited=note.term != before.term)

    def _check_settling(self, commit: RecordCopy, stores: list[Store], is_inherited: bool) -> None:
        holders, nodes = self._holders(commit), self._cluster.nodes

        def is_met(quorum: Quorum) -> bool:
            """A new leader may do without `silent_max` domains, also for the commit that it has inherited."""
            most = len(set(quorum.witnesses.values())) - quorum.silent_max if is_inherited else math.inf
            return _domains(quorum, holders) >= min(quorum.needed, most)

        def is_enough(store: Store) -> bool:
            """The leader need not wait for the catalog to record that the former quorum has seen its replacement."""
            former = store.former_quorum
            return is_met(store.quorum) and (not former or is_met(former) or self._has_seen_the_change(former))

        is_spread = is_inherited or len({nodes[name] for name in holders}) >= 2
        if not (is_spread and any(map(is_enough, stores))):
            self._violate("unwitnessed commit", f"{commit.key} is settled with notes on {holders}, under {stores[-1]}")

    def _check_new_leader(self) -> None:
        heard, quorum = self._heard[self._cluster.leader()], self._store.quorum
        silent = [name for name in quorum.witnesses if not heard.get(name)]
        if _domains(quorum, silent) > quorum.silent_max and not self._store.nodes.keys() <= heard.keys():
            self._violate("deaf leader", f"a term begins with no word from {silent}, under {quorum}")

    def _check_quorums(self, store: Store, note: RecordCopy) -> None:
        old, new = self._store, store.quorum
        domains = len(set(new.witnesses.values()))
        if domains >= 2 and (new.needed, new.silent_max) != ((2, 1) if domains <= 6 else (4, 2)):
            self._violate("unsafe quorum", f"{new} is not what is promised for {domains} domains")
        if (former := old.former_quorum) and store.former_quorum != former and not self._has_seen_the_change(former):
            self._violate("unsafe quorum", f"{former} is let go before it has seen its replacement")
        if store.former_quorum and store.former_quorum not in (old.quorum, old.former_quorum):
            self._changes[_name(store.former_quorum)] = note  # `recover --force` can make and replace one in one write
        if new != old.quorum:
            self._changes[_name(old.quorum)] = note
            if old.quorum.witnesses and store.former_quorum != old.quorum:
                self._violate("unsafe quorum", f"{old.quorum} is replaced, and binds no commit until it has seen that")

    def _has_seen_the_change(self, former: Quorum) -> bool:
        return _domains(former, self._holders(self._changes[_name(former)])) >= former.needed

    def _violate(self, name: str, detail: str) -> None:
        if not self._cluster.excuses("witnesses given up with --force", self.recoveries[True] > 0):
            self._cluster.violate("safety", name, detail)

    def _holders(self, note: RecordCopy) -> list[str]:
        return [name for name in self._cluster.nodes if self._version_on(name, note.key) >= note.version]

    def _version_on(self, node: str, key: str) -> float:
        file = durable_note(self._cluster.drives[node].root, key)
        version = note_in(file.data).version if file and not file.is_rotten else 0
        return max(version, self._lost.get((node, key), 0))


def _domains(quorum: Quorum, nodes: list[str]) -> int:
    return len({quorum.witnesses[name] for name in nodes if name in quorum.witnesses})


def _name(quorum: Quorum) -> str:
    """Equal quorums have one name, in whatever order they list their witnesses."""
    return str((sorted(quorum.witnesses.items()), quorum.needed, quorum.silent_max))
