"""Checks the invariants that no client can see at once, by looking into the catalog and the disks.

It also tells the fault injector how much damage the store has promised to survive.
"""

import contextlib
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from functools import partial
from itertools import combinations
from pathlib import Path
from typing import NamedTuple

import msgspec

from shardline.errors import VersionError
from shardline.format.manifest import unpack_manifest
from shardline.format.records import STORE_KEY, Checkpoint, Note, Run, SaveId, Store
from shardline.format.seals import unseal
from shardline.format.segments import M_MAX, Segment, decode
from shardline.wire.coordinator_api import Announce
from shardline.wire.messages import Failure, Message
from shardline.wire.node_api import Inventory, PutFragment
from simulation.cluster import ROOT, Cluster
from simulation.copies import COPY
from simulation.disk import File, Folder, Mount
from simulation.history import History, Launch
from simulation.loop import Process
from simulation.succession import Succession, why_retention_is_wrong

_RECORDS = b"shardline/records/"
_SAVE_PATH = re.compile(rf"{ROOT}/saves(?:/([^/]+)/(\d+)(?:/.*)?)?")
_FRAGMENT_PATH = re.compile(rf"{ROOT}/saves/([^/]+)/(\d+)/(\w{{16}})-(\d+)-(\d)\+(\d)\.(\d)")


class Copy(NamedTuple):
    """A fragment on a disk."""

    save: SaveId
    segment: Segment
    index: int  # type: ignore[assignment]
    node: str
    file: File


class Auditor:
    def __init__(self, cluster: Cluster, history: History) -> None:
        self.store = Store()
        self.runs: dict[str, Run] = {}
        self.segments: dict[SaveId, list[Segment]] = {}
        """Of each save that has committed."""
        self.may_lose_catalog = self.has_lost_catalog = False
        self.asked_to_remove: set[SaveId] = set()
        self.asked_to_release: set[tuple[str, int]] = set()
        self.asked_to_drain: set[str] = set()
        self._cluster, self._history = cluster, history
        self._succession = Succession(history)
        self._term = 0
        self._good_answers: dict[tuple[str, str], int] = {}
        self.may_believe_copy = self._may_doubt_catalog = False
        self._records: set[bytes] = set()
        self._dead: set[SaveId] = set()
        self._first_put: dict[Segment, float] = {}
        self._destroyed: list[tuple[float, Copy]] = []
        cluster.etcd.on_write = self._check_record
        cluster.taps.append(self._check_message)
        for name in cluster.nodes:
            self.watch(name)

    def watch(self, node: str) -> None:
        self._cluster.drives[node].watchers.append(partial(self._check_deletion, node))

    def copies(self, nodes: Collection[str] | None = None) -> Iterator[Copy]:
        """The fragments that would outlast a power cut, rotten or not."""
        for node in self._cluster.nodes if nodes is None else nodes:
            for path, file in self._cluster.drives[node].root.durable_files():
                if match := _FRAGMENT_PATH.fullmatch(path):
                    segment = Segment(int(match[3], 16), *map(int, match.group(4, 5, 6)))
                    yield Copy(SaveId(match[1], int(match[2])), segment, int(match[7]), node, file)

    def can_spare(self, lost: Collection[Copy]) -> bool:
        """Whether every segment that can be read now could still be read without these, and without a draining node."""
        now, after, files = defaultdict(set), defaultdict(set), {each.file for each in lost}
        for copy in self.copies():
            if not copy.file.is_rotten:
                now[copy.segment].add(copy.index)
                if copy.file not in files and copy.node not in self.asked_to_drain:
                    after[copy.segment].add(copy.index)
        hit = (each.segment for each in lost if each.save not in self._dead)
        return all(len(after[segment]) >= segment.k or len(now[segment]) < segment.k for segment in hit)

    def can_rot(self, file: File) -> bool:
        """Nobody notices rot at once, so a segment that is still being written must not get any."""
        copies = list(self.copies())
        if (hit := next((each for each in copies if each.file is file), None)) is None:
            return True
        intact = {each.index for each in copies if each.segment == hit.segment and not each.file.is_rotten}
        return len(intact) > hit.segment.k and self.can_spare([hit])

    def note_rollback(self, node: str, contents: Folder) -> None:
        """If most witnesses have never heard of the catalog's term, the store must take the catalog for a copy's."""
        voters = self.store.quorum.witnesses
        roots = (contents if name == node else self._cluster.drives[name].root for name in voters)
        notes = (dict(root.durable_files()).get(f"{ROOT}/notes/{STORE_KEY}") for root in roots)
        outdated = sum(_note_in(file.data).term.number < self._term for file in notes if file and not file.is_rotten)
        self._may_doubt_catalog |= 2 * outdated > sum(name not in self.asked_to_drain for name in voters)

    def note_loss(self, node: str) -> None:
        """Call this just before a disk loses its contents."""
        self._destroyed += [(self._cluster.loop.now, copy) for copy in self.copies([node])]

    def margins(self, nodes: Collection[str]) -> Iterator[tuple[SaveId, Segment, int]]:
        """How many domains each segment of each checkpoint can lose, if only these nodes count."""
        copies = _by_segment(each for each in self.copies(nodes) if not each.file.is_rotten)
        for run in self.runs.values():
            for save in (SaveId(run.name, checkpoint.serial) for checkpoint in run.checkpoints):
                for segment in self.segments[save]:
                    yield save, segment, self._margin(segment, copies[segment])

    def garbage(self, nodes: Collection[str]) -> Iterator[str]:
        """The folders of dead saves that these nodes still have."""
        for node in nodes:
            files = Mount(self._cluster.drives[node])
            for save in sorted(self._dead, key=str):
                if files.exists(path := Path(ROOT, "saves", save.run, str(save.serial))):
                    yield f"{path} on {node}"

    def whereabouts(self, segment: Segment) -> str:
        return _describe(segment, (each for each in self.copies() if each.segment == segment))

    def reread_catalog(self) -> None:
        """Call this when the catalog has been emptied or rolled back."""
        self.has_lost_catalog = True
        notes = (_note_in(value) for key, (value, _) in self._cluster.etcd.keys.items() if key.startswith(_RECORDS))
        runs = (msgspec.msgpack.decode(note.body, type=Run) for note in notes if note.key != STORE_KEY)
        self.runs = {run.name: run for run in runs}

    def _margin(self, segment: Segment, copies: list[Copy]) -> int:
        held = {(self._cluster.nodes[copy.node], copy.index) for copy in copies}
        for losses in range(M_MAX + 1):
            for lost in combinations({domain for domain, _ in held}, losses):
                if len({index for domain, index in held if domain not in lost}) < segment.k:
                    return losses - 1
        return M_MAX

    def _check_message(self, sender: Process, target: str, message: Message) -> None:
        if isinstance(message, PutFragment):
            self._first_put.setdefault(message.fragment.segment, self._cluster.loop.now)
        elif isinstance(message, Failure) and message.kind == "CatalogLostError" and not self.has_lost_catalog:
            if not (self.may_believe_copy or self._may_doubt_catalog):
                detail = f"{sender.name} takes an intact catalog for lost"
                self._cluster.violate("progress", "false catalog loss", detail)
        elif isinstance(message, Inventory | Announce):
            self._count_vote(sender.name, target, message)

    def _count_vote(self, sender: str, leader: str, message: Inventory | Announce) -> None:
        """The node of a copy is outvoted only by a majority that has the store's notes (docs/promises.md).

        A node counts from its second good answer on, since the leader may not have got the first.
        """
        if isinstance(message, Inventory):
            is_own = sender in self._cluster.nodes and sender not in self._cluster.foreign_drives
            count = self._good_answers.get((leader, message.name), 2) + 1
            self._good_answers[leader, message.name] = count if is_own and STORE_KEY in message.note_versions else 0
        if sender == COPY:
            voters = sum(self._good_answers.get((leader, name), 2) >= 2 for name in self.store.nodes)
            self.may_believe_copy |= 2 * voters <= len(self.store.nodes)

    def _check_deletion(self, node: str, verb: str, path: str) -> None:
        """Invariant 7: bytes are deleted only if the catalog has their save as dead, or as committed without them.

        A surplus copy may go too, if another node has the same file, synced and intact.
        """
        if verb == "remove" and (file := _FRAGMENT_PATH.fullmatch(path)):
            named = self.segments.get(SaveId(file[1], int(file[2])))
            if named and all(segment.id != int(file[3], 16) for segment in named):
                return
            others = (self._cluster.drives[name].root for name in self._cluster.nodes if name != node)
            twins = (dict(root.durable_files()).get(path) for root in others)
            if named and any(twin and not twin.is_rotten for twin in twins):
                return
        match = _SAVE_PATH.fullmatch(path) if verb == "remove" and node not in self.store.drained else None
        if match and not (match[1] and SaveId(match[1], int(match[2])) in self._dead):
            self._cluster.violate("safety", "wrong deletion", f"{node} removes {path}, which is not dead")

    def _check_record(self, key: bytes, value: bytes) -> None:
        if not key.startswith(_RECORDS):
            return
        note, is_recovered = _note_in(value), value in self._records
        self._records.add(value)
        if note.term.number != self._term:
            self._term, self._history.last_election = note.term.number, self._cluster.loop.now
        if note.key == STORE_KEY:
            self.store = msgspec.msgpack.decode(note.body, type=Store)
            return
        run = msgspec.msgpack.decode(note.body, type=Run)
        before, self.runs[run.name] = self.runs.get(run.name, Run(run.name)), run
        live = {each.serial for each in run.checkpoints} | {each.open.serial for each in run.launches if each.open}
        live |= _pinned(run)
        self._dead |= {SaveId(run.name, serial) for serial in range(run.next_serial)}
        self._dead -= {SaveId(run.name, serial) for serial in live}
        if not self.has_lost_catalog:  # which takes commits with it that the account has counted
            for detail in self._succession.follow(before, run):
                self._cluster.violate("safety", "first save", detail)
        if not is_recovered:
            commit = next((each for each in run.checkpoints if each not in before.checkpoints), None)
            if commit:
                self._check_commit(SaveId(run.name, commit.serial), commit)
            for gone in (each for each in before.checkpoints if each not in run.checkpoints):
                if reason := self._why_to_keep(gone, before, run, commit):
                    self._cluster.violate("safety", "retention", f"step {gone.step} of {run.name} is gone, {reason}")

    def _check_commit(self, save: SaveId, checkpoint: Checkpoint) -> None:
        """Invariant 3: data and manifest are fsynced, and can lose any one domain.

        The leader checks this after it has written the manifest. It cannot know of a disk that is lost later still.
        """
        checked_after = self._first_put[checkpoint.manifest[0]]
        copies = _by_segment([*self.copies(), *(copy for when, copy in self._destroyed if when >= checked_after)])
        data, self.segments[save] = bytearray(), list(checkpoint.manifest)
        for segment in checkpoint.manifest:
            intact = {
                each.index: memoryview(bytearray(each.file.data)) for each in copies[segment] if not each.file.is_rotten
            }
            out = bytearray(segment.size)
            with contextlib.suppress(ValueError):
                decode(segment, segment.blocks, dict(list(intact.items())[: segment.k]), memoryview(out))
            data += out
        with contextlib.suppress(ValueError, VersionError):  # its own margin then says why
            self.segments[save] += unpack_manifest(data).segments
        for segment in self.segments[save]:
            if self._margin(segment, copies[segment]) < 1:
                detail = f"step {checkpoint.step} of {save.run} commits with {_describe(segment, copies[segment])}"
                self._cluster.violate("safety", "unsafe commit", detail)

    def _launch_of(self, run: Run, checkpoint: Checkpoint) -> Launch | None:
        """None for an import."""
        name = next(each.token for each in run.launches if each.epoch == checkpoint.epoch)
        return next((each for each in self._history.launches if each.name == name), None)

    def _why_to_keep(self, gone: Checkpoint, before: Run, run: Run, commit: Checkpoint | None) -> str:
        """Invariants 6 and 9."""
        if commit is None:
            if SaveId(run.name, gone.serial) not in self.asked_to_remove:
                return "and nobody asked for that"
            is_needed = (
                gone == before.checkpoints[-1] or gone.step in before.kept_steps or gone.serial in _pinned(before)
            )
            return "though it was the latest, kept or being read" if is_needed else ""
        if reason := why_retention_is_wrong(gone, before, run, self._launch_of(run, commit)):
            return reason
        author = self._launch_of(before, gone)
        is_multiple = author and author.keep_every and gone.step % author.keep_every == 0
        is_kept = gone.step in before.kept_steps or (is_multiple and (run.name, gone.step) not in self.asked_to_release)
        if gone.step != commit.step and is_kept:
            return "though it was kept"
        return ""


def _describe(segment: Segment, copies: Iterable[Copy]) -> str:
    places = ", ".join(f"{each.index} on {each.node}{' (rotten)' * each.file.is_rotten}" for each in copies)
    return f"the {segment.k}+{segment.m} segment {segment.id:x} as fragments {places}"


def _note_in(value: bytes) -> Note:
    return msgspec.msgpack.decode(unseal(value) or b"", type=Note)


def _pinned(run: Run) -> set[int]:
    return {pin.checkpoint.serial for launch in run.launches for pin in launch.pins if pin.checkpoint}


def _by_segment(copies: Iterable[Copy]) -> defaultdict[Segment, list[Copy]]:
    grouped = defaultdict(list)
    for copy in copies:
        grouped[copy.segment].append(copy)
    return grouped
