"""Decides whether a leader had cause to say that the catalog is lost.

docs/limits.md allows three causes. Each excuses that answer from when it arises until it is gone and a leader has
written a new record, which shows that it believes the catalog again.
"""

from collections.abc import Callable

import msgspec

from shardline.format.records import STORE_KEY, RecordCopy, Store, Term
from shardline.limits import TRANSFER_SECONDS
from shardline.protocol.coordinator_api import NodeHeartbeat
from shardline.protocol.node_api import NodeReport
from simulation.cluster import Cluster
from simulation.copies import COPY
from simulation.witnesses import durable_note, note_in

LOST, COPY_BELIEVED, ROLLED_BACK = "lost catalog", "copy not outvoted", "most witnesses rolled back"


class Doubts:
    def __init__(self, cluster: Cluster, store: Callable[[], Store], draining: set[str]) -> None:
        self.causes: dict[str, None] = {}
        self._cluster, self._store, self._draining = cluster, store, draining
        self._record_copies: dict[str, RecordCopy] = {}
        self._answers: dict[str, NodeReport] = {}
        """The last one of each node."""
        self._versions: dict[str, dict[str, int]] = {}
        """By process, what its reports add up to."""
        self._good_answers: dict[tuple[str, str], int] = {}
        self._last_ended = -TRANSFER_SECONDS
        self._has_been_lost = False

    def judge(self, sender: str, is_recovering: bool = False) -> None:
        """Call this when a process says that the catalog is lost. `recover --force` writes before it is done."""
        cluster = self._cluster
        if any(cluster.excuses(cause, True) for cause in self.causes):
            return
        is_recent = cluster.loop.now - self._last_ended < TRANSFER_SECONDS
        if not cluster.excuses(
            "late word of a lost catalog", is_recent and (is_recovering or sender != cluster.leader())
        ):
            cluster.violate("progress", "false catalog loss", f"{sender} takes an intact catalog for lost")

    def note_catalog_loss(self, record_copies: list[RecordCopy]) -> None:
        self._record_copies, self._has_been_lost, self.causes[LOST] = (
            {each.key: each for each in record_copies},
            True,
            None,
        )

    def note_rollback(self) -> None:
        if self._are_most_rolled_back():
            self.causes[ROLLED_BACK] = None

    def note_write(self, note: RecordCopy, is_recovered: bool) -> None:
        self._record_copies[note.key] = note
        if not is_recovered:
            lasts: dict[str, Callable[[], bool]] = {
                LOST: lambda: any(map(self._is_ahead, self._answers.values())),
                COPY_BELIEVED: lambda: self._cluster.is_alive(COPY),
                ROLLED_BACK: self._are_most_rolled_back,
            }
            for cause in [cause for cause in self.causes if not lasts[cause]()]:
                del self.causes[cause]
                self._last_ended = self._cluster.loop.now

    def note_message(self, sender: str, leader: str, message: NodeReport | NodeHeartbeat) -> None:
        """The node of a copy is outvoted only by a majority that has the store's notes.

        A node counts from its second good answer on, since the leader may not have got the first.
        """
        if isinstance(message, NodeReport):
            before = self._versions.get(sender, {}) if message.lists_changes else {}
            listed = before | {STORE_KEY: 0} | message.record_versions
            self._versions[sender] = {key: version for key, version in listed.items() if version}
            message = msgspec.structs.replace(message, record_versions=self._versions[sender])
            is_own = sender in self._cluster.nodes and sender not in self._cluster.foreign_drives
            count = self._good_answers.get((leader, message.name), 2) + 1
            self._good_answers[leader, message.name] = count if is_own and STORE_KEY in message.record_versions else 0
            if self._has_been_lost and (is_own or sender == "twin node"):
                self._answers[message.name] = message
                if self._is_ahead(message):  # it was away when the catalog was recovered, or when that seemed sound
                    self.causes[LOST] = None
        if sender == COPY:
            nodes = self._store().nodes
            if 2 * sum(self._good_answers.get((leader, name), 2) >= 2 for name in nodes) <= len(nodes):
                self.causes[COPY_BELIEVED] = None

    def _is_ahead(self, answer: NodeReport) -> bool:
        record_copies = self._record_copies
        lineage = record_copies[STORE_KEY].lineage if STORE_KEY in record_copies else ()
        is_newer = any(
            key not in record_copies or record_copies[key].version < each
            for key, each in answer.record_versions.items()
        )
        return is_newer or any(term not in lineage for term in answer.origin.terms)

    def _are_most_rolled_back(self) -> bool:
        """If most witnesses have never heard of the catalog's term, the store must take the catalog for a copy's."""
        term = max((note.term for note in self._record_copies.values()), default=Term(0, 0))
        voters = self._store().quorum.witnesses
        files = (durable_note(self._cluster.drives[name].root, STORE_KEY) for name in voters)
        outdated = sum(note_in(file.data).term.number < term.number for file in files if file and not file.is_rotten)
        return 2 * outdated > sum(name not in self._draining for name in voters)
