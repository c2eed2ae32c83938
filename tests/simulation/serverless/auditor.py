"""Checks each change of the bucket. It keeps its own account of which records are a run's, and which are strays."""

import math
import re
from collections import defaultdict
from unittest.mock import patch

import msgspec

from shardline.format.manifest import unpack_manifest
from shardline.format.records import RUN_KEY_PREFIX, Run, SaveId
from shardline.format.run_log import GONE, Entry, unpack_entry
from shardline.format.segments import decode
from shardline.format.store import RecordCopy
from shardline.hosting.seats import unpack_seat
from shardline.objects import layout
from shardline.runtime import clock
from simulation.auditor import Auditor
from simulation.snapshot_checks import SnapshotChecks

_RECORD = re.compile(r"([^/]+)/records/(\d+)-(\d+)")
_SEGMENT = re.compile(r"([^/]+)/saves/(\d+)/.*")


class _SnapshotChecks(SnapshotChecks):
    """Any host may be the coordinator, so a fault of one can keep all others from being heard."""

    def __init__(self, cluster, history):
        super().__init__(cluster, history)
        self.guests = {}
        """Since when each launch has had a guest."""

    def _is_unserved(self, host):
        return False

    def _faulty_machines(self):
        cluster = self._cluster
        cuts = [cut for cut in cluster.network.cuts if cut not in cluster.firewall]
        parted = {machine for these, those in cuts for machine in these | those}
        return super()._faulty_machines() | parted | set(cluster.cut_from_storage)

    def _is_excused(self, restore, *rest):
        """A reader with a coordinator of its own knows only of commits, and so must not answer "held"."""
        cluster, launch = self._cluster, restore.launch
        is_beside = self.guests.get(launch.name, math.inf) < restore.ended or cluster.may_lack_a_pin(launch)
        return super()._is_excused(restore, *rest) or cluster.excuses(
            "reader beside the leader", is_beside and not restore.is_held
        )


class BucketAuditor(Auditor):
    snapshot_checks = _SnapshotChecks

    def __init__(self, cluster, history):
        super().__init__(cluster, history)
        self.newest: dict[str, Entry] = {}
        self.strays = 0
        self._origins = {}
        self._deleted_by_hand = set()
        self._undone = set()
        """The ids of the records that a backup has undone."""
        self._silenced = defaultdict(lambda: -math.inf)
        """When a roll call last gave up the coordinator of each launch."""
        cluster.bucket.on_change, cluster.excuse = self._check_change, self._excuse

    def expect_removal(self, name):
        self.removed_runs.add(name)
        self.removals.update(SaveId(name, each.serial) for each in self.runs[name].checkpoints)
        self.releases.update((name, step) for step in self.runs[name].kept_steps)

    def delete_by_hand(self, run):
        """As `rm -rf` does."""
        bucket = self._cluster.bucket
        for name in bucket.under(run):
            del bucket.objects[name]
        self._deleted_by_hand.add(self._origins.pop(run))
        del self.newest[run], self.runs[run]
        self.durability.runs.pop(run)
        self._succession.start_over(Run(run))

    def back_up(self, run):
        return dict(self._cluster.bucket.objects), self.newest[run], set(self.durability.dead)

    def put_back(self, backup):
        objects, entry, dead = backup
        name = entry.run.name
        self._undone |= set(self.newest[name].ids) - set(entry.ids)
        self._cluster.bucket.objects, self.newest[name], self.durability.dead = dict(objects), entry, set(dead)
        self.runs[name] = self.durability.runs[name] = entry.run
        self._succession.start_over(entry.run)

    def garbage(self, nodes=()):
        saves = filter(None, map(_SEGMENT.fullmatch, sorted(self._cluster.bucket.objects)))
        return [each[0] for each in saves if SaveId(each[1], int(each[2])) in self.durability.dead]

    def check_outcomes(self):
        self.snapshots.check_record()
        pinning = [each for each in self._history.restores if not self._cluster.may_lack_a_pin(each.launch)]
        with patch.object(self._history, "restores", pinning):
            self.durability.check_what_was_heard()

    def _excuse(self, name, detail):
        """A reader that has no pin may get an error. It must still get no wrong byte."""
        process, excuses = clock.CURRENT.get(), self._cluster.excuses
        if name not in ("survives", "pin"):
            return False
        launch = next(each for each in self._history.launches if each.name == process.name.partition("/")[0])
        return (
            excuses("reader that may not write", name == "pin" and self._cluster.may_lack_a_pin(launch))
            or excuses("reader that missed a roll call", self._silenced[launch.name] >= launch.started)
            or excuses("run deleted by hand", bool(self._deleted_by_hand))
        )

    def _check_change(self, name, data):
        if name.endswith("/records/origin") and data:
            self._origins[name.partition("/")[0]] = int(data)
        elif record := _RECORD.fullmatch(name):
            run, origin, number = record[1], int(record[2]), int(record[3])
            top = self.newest[run].number if run in self.newest else 0
            is_orphan = data and self._undone.intersection(unpack_entry(data, name).ids[-2:-1])
            if data and (origin != self._origins.get(run) or number <= top or is_orphan):
                self.strays += 1
                self._cluster.note(f"{name} is a stray", "bucket")
            elif data:
                self._check_entry(self.newest.get(run), unpack_entry(data, name))
            elif origin == self._origins.get(run) and number == top:
                self._cluster.violate("safety", "wrong deletion", f"{name} is the newest record")
        elif data is None and (segment := _SEGMENT.fullmatch(name)):
            is_of_deleted_run = int(segment[2]) // 10**9 * 10**9 in self._deleted_by_hand
            if SaveId(segment[1], int(segment[2])) not in self.durability.dead and not is_of_deleted_run:
                self._cluster.violate("safety", "wrong deletion", f"{name} is not dead")

    def _check_entry(self, before, entry):
        cluster, run = self._cluster, entry.run
        self._undone.discard(entry.ids[-1])  # a repeated write may bring the backup's own successor back
        before, self.newest[run.name] = before or Entry(Run(run.name)), entry
        if entry.number != before.number + 1 or entry.ids[-2:-1] != before.ids[-1:]:
            cluster.violate("safety", "fork", f"record {entry.number} of {run.name} does not follow the newest")
        if entry.leader != before.leader:
            self._history.last_election, seat = cluster.loop.now, unpack_seat(entry.seat)
            cluster.note(f"{seat.host} leads {run.name} for {seat.launch}, from record {entry.number}", "bucket")
            if seat.host not in cluster.training_hosts:
                cluster.violate("safety", "deposed by a reader", f"{seat.host} has taken the lead")
        self.snapshots.guests = dict.fromkeys(entry.guests, cluster.loop.now) | self.snapshots.guests
        for launch in run.launches:
            if GONE in (each.called.get(each.coordinator_of(launch.token)) for each in (before, entry)):
                self._silenced[launch.token] = cluster.loop.now
        self.follow(run)
        self.durability.note_stored(RecordCopy("", RUN_KEY_PREFIX + run.name, 0, msgspec.msgpack.encode(run)))

    def _check_commit(self, save, checkpoint):
        def stored(segment):
            data = self._cluster.bucket.objects.get(layout.segment(save.run, save.serial, segment.id), b"")
            out = bytearray(segment.size)
            records = {0: memoryview(bytearray(data))}
            if len(data) != segment.fragment_size or not decode(segment, segment.blocks, records, out).intact.all():
                raise LookupError(f"step {checkpoint.step} of {save.run} commits without segment {segment.id:x}")
            return out

        try:
            self.segments[save] = unpack_manifest(b"".join(map(stored, checkpoint.manifest))).segments
            list(map(stored, self.segments[save]))
        except LookupError as error:
            self._cluster.violate("safety", "unsafe commit", str(error))

    def _why_to_keep(self, gone, before, run, commit):
        """A pin no longer counts once a roll call has given its coordinator up."""
        before = msgspec.structs.replace(before)
        before.launches = [
            msgspec.structs.replace(each, pins=[]) if self._silenced[each.token] == self._cluster.loop.now else each
            for each in before.launches
        ]
        return super()._why_to_keep(gone, before, run, commit)
