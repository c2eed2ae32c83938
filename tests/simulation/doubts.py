"""Decides whether a leader had cause to say that the catalog is lost.

There are three causes. Each excuses that answer from when it arises until it is gone and a leader has written a new
record, which shows that it believes the catalog again.
"""

from collections.abc import Callable

from shardline.format.records import STORE_KEY
from shardline.format.store import RecordCopy
from shardline.limits import TRANSFER_SECONDS
from simulation.cluster import Cluster
from simulation.copies import COPY
from simulation.majorities import Majorities, durable_note, note_in

LOST, CLONE, FORGOTTEN = (
    "lost catalog",
    "node of a clone at a leader's start",
    "term or change that no voter has any more",
)


class Doubts:
    def __init__(self, cluster: Cluster, majorities: Majorities, voters: Callable[[], list[str]]) -> None:
        self.causes: dict[str, None] = {}
        self._has_stopped_the_store = False
        self._cluster, self._majorities, self._voters = cluster, majorities, voters
        self._last_ended = -TRANSFER_SECONDS

    @property
    def needs_recovery(self) -> bool:
        """A clone's node costs one only if a leader has heard it at its start."""
        return bool(self.causes.keys() - {CLONE}) or self._has_stopped_the_store

    def judge(self, sender: str) -> None:
        """Call this when a process says that the catalog is lost."""
        cluster = self._cluster
        if self._is_forgotten():
            self.causes[FORGOTTEN] = None
        if any(cluster.excuses(cause, True) for cause in self.causes):
            self._has_stopped_the_store |= sender == cluster.leader()
            return
        is_recent = cluster.loop.now - self._last_ended < TRANSFER_SECONDS
        if not cluster.excuses("late word of a lost catalog", is_recent and sender != cluster.leader()):
            cluster.violate("progress", "false catalog loss", f"{sender} takes an intact catalog for lost")

    def note_write(self) -> None:
        """Call this when a leader has written a new record."""
        self._has_stopped_the_store = False
        lasts: dict[str, Callable[[], bool]] = {
            LOST: self._may_a_node_know_more,
            CLONE: lambda: self._cluster.is_alive(COPY),
            FORGOTTEN: self._is_forgotten,
        }
        for cause in [cause for cause in self.causes if not lasts[cause]()]:
            del self.causes[cause]
            self._last_ended = self._cluster.loop.now

    def _notes(self, nodes: list[str], key: str) -> list[RecordCopy]:
        files = (durable_note(self._cluster.drives[name].root, key) for name in nodes)
        return [note_in(file.data) for file in files if file and not file.is_rotten]

    def _may_a_node_know_more(self) -> bool:
        """What an earlier term than the catalog's has left must stop nothing.

        A leader that has yet to notice the loss still sends the nodes what it had written.
        """
        catalog = self._majorities.catalog
        if STORE_KEY not in catalog:
            return True
        lost = (each for each in self._majorities.written_at if each.term.number >= catalog[STORE_KEY].term.number)
        return any(
            each.term != catalog[STORE_KEY].term or each.key not in catalog or catalog[each.key].version < each.version
            for each in lost
        )

    def _is_forgotten(self) -> bool:
        return self._is_term_forgotten() or any(map(self._has_every_voter_gone_back, self._majorities.stored.values()))

    def _has_every_voter_gone_back(self, stored: RecordCopy) -> bool:
        """That takes at least two old disks, and looks like a backup. An empty or a rotten disk does not count."""
        voters = self._voters()
        files = [durable_note(self._cluster.drives[name].root, stored.key) for name in voters]
        lack_it = all(
            not file or (not file.is_rotten and note_in(file.data).version < stored.version) for file in files
        )
        return stored.key != STORE_KEY and lack_it and len(self._notes(voters, STORE_KEY)) == len(voters) > 1

    def _is_term_forgotten(self) -> bool:
        """The catalog then looks like a clone's."""
        if (stored := self._majorities.stored.get(STORE_KEY)) is None:
            return False
        return all(each.term.number < stored.term.number for each in self._notes(self._voters(), STORE_KEY))
