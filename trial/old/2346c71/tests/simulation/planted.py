"""Bugs that the simulator must find. Each is planted in a copy of the source, and `breaks` matches its violations."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from history import planted
from history.planted import Bug

from simulation.drills import DRILLS_AFTER_A_STORM, DRILLS_WITH_LATE_HOSTS

BUGS = {
    "no-fencing": planted.BUGS["no-fencing"]._replace(breaks="^fence"),
    "no-pin": planted.BUGS["no-pin"]._replace(breaks="^pin"),
    "no-fsync": planted.BUGS["no-fsync"]._replace(breaks="unsafe commit|survives"),
    "no-redundancy-check": Bug(
        "unsafe commit",
        "coordinator/launch/commit.py",
        {"await _require_redundancy(context, stored_as, [*segments, *manifest], is_parked)": "pass"},
    ),
    "sealed-early-without-fsync": Bug(
        "unsafe commit",
        "node/disk.py",
        {"            partial.file.sync()": "            partial.next_blocks or partial.file.sync()"},
    ),
    "manifest-not-checked": Bug(
        "unsafe commit", "coordinator/launch/commit.py", {"[*segments, *manifest], ": "segments, "}
    ),
    "stale-surveys-trusted": Bug(
        "unsafe commit", "coordinator/nodes/registry.py", {"if job.done() and node.up": "if node.up"}
    ),
    "no-witnesses-awaited": Bug(
        "unwitnessed commit",
        "coordinator/records/store.py",
        {"await self._until_safe(is_witnessed, patience)": "True"},
    ),
    "two-witnesses-always-enough": Bug(
        "unwitnessed commit",
        "coordinator/records/quorum.py",
        {"return is_spread and all(": "return is_spread or all("},
    ),
    "inherited-commit-not-witnessed": Bug(
        "unwitnessed commit",
        "coordinator/records/store.py",
        {"until(lambda: not unwitnessed(), seconds)": "until(lambda: True, seconds)"},
    ),
    "deleted-before-settled": Bug(
        "wrong deletion", "coordinator/records/store.py", {"live = tuple(sorted({*live, *old.live_serials}))": "pass"}
    ),
    "leader-hears-too-few": Bug(
        "deaf leader",
        "coordinator/records/quorum.py",
        {"len(unknown) <= store.quorum.silent_max": "len(unknown) <= store.quorum.silent_max + 1"},
    ),
    "emptied-witness-counts": Bug(
        "deaf leader",
        "coordinator/records/quorum.py",
        {" for node in heard if STORE_KEY in node.record_versions}": " for node in heard}"},
    ),
    "former-quorum-forgotten": Bug(
        "unsafe quorum", "coordinator/records/quorum.py", {"return (wanted, current) if": "return (wanted, None) if"}
    ),
    "former-quorum-let-go-early": Bug(
        "unsafe quorum",
        "coordinator/records/quorum.py",
        {" or not is_change_held(store, record_copies[STORE_KEY], nodes)": ""},
    ),
    "kept-steps-retired": Bug("retention", "coordinator/records/retention.py", {"set(run.kept_steps)": "set[int]()"}),
    "nodes-told-first": Bug(
        "wrong deletion|false catalog loss",
        "coordinator/records/store.py",
        {
            "await self._write(record_copy)\n        self._registry.replicate(record_copy)": (
                "self._registry.replicate(record_copy)\n        await self._write(record_copy)"
            )
        },
    ),
    "copy-believed": Bug(
        "wrong deletion|false catalog loss",
        "coordinator/nodes/admission.py",
        {"return lineage.outside(self.lineage, origin.terms)": "return []"},
    ),
    "any-restore-will-do": Bug("first save", "format/resuming.py", {"each.step <= step": "True"}),
    "stale-job-takes-over": Bug("first save", "coordinator/records/rules.py", {"commits >= STALE_COMMITS or": ""}),
    "age-not-taken-over": Bug(
        "^fence", "coordinator/records/rules.py", {"for each in points if each.job)": "for each in ())"}
    ),
    "retention-of-each-launch": Bug(
        "retention", "coordinator/records/retention.py", {"structs.replace(retention,": "structs.replace(Retention(),"}
    ),
    "stranger-elected": Bug("stranger", "coordinator/election/leadership.py", {"if not may_challenge():": "if False:"}),
    "unread-failure": planted.BUGS["unread-failure"]._replace(breaks="silent failure"),
    "blend-after-rollback": Bug(
        "one step|final outcome", "worker/protocol.py", {"self._attempts.after_restore()": "self._attempts"}
    ),
}
_SNAPSHOT_BUGS = {
    "only-whole-snapshot-overwritten": Bug(
        "fifth promise",
        "coordinator/launch/snapshots.py",
        {"each.outcome and each not in kept)": "each.outcome and each not in kept[-1:])"},
    ),
    "snapshot-takes-a-kept-arena": Bug(
        "fifth promise",
        "worker/flights.py",
        {"all(each.slot != slot for each in self._flights)": "all(each.slot != slot for each in self.undecided())"},
    ),
    "held-without-a-mirror": Bug(
        "held too soon", "coordinator/launch/snapshots.py", {"min(2, len(barrier.parts))": "1"}
    ),
    "mirror-not-checked-at-upload": Bug("bytes|one step", "agent/save/saves.py", {"or not is_intact": ""}),
    "mirror-not-checked-on-arrival": Bug(
        "bytes|one step",
        "agent/save/mirror.py",
        {
            "if checksum != request.checksum": "if False",
            "part.checksums[piece] = request.checksum": "part.checksums[piece] = crc64(data)",
        },
    ),
    "partner-never-uploads": Bug(
        "fifth promise|restart", "agent/save/saves.py", {" or part.layout.digest in view.fallbacks": ""}
    ),
    "new-leader-awaits-no-hosts": Bug(
        "fifth promise",
        "coordinator/launch/saves.py",
        {
            "self._hosts_due = math.inf if self.record.takes_snapshots else now + LOST_HOST_SECONDS": "pass",
            "return not (self._are_hosts_given_up or self.membership.has_some_host_told(before))": "return False",
        },
    ),
    "rescue-retires": Bug(
        "retention",
        "coordinator/records/retention.py",
        {"if not each.is_rescue]": "]", " or (latest.is_rescue and not each.is_rescue)": ""},
    ),
    "rollback-keeps-snapshots": Bug(
        "rollback",
        "coordinator/records/rules.py",
        {"if attempt.is_snapshot and attempt.restores < launch.restores - launch.fruitless:": "if False:"},
    ),
    "save-skipped-for-snapshots": Bug(
        "save skipped", "worker/flights.py", {"else free or for_a_save": "else free[1:]"}
    ),
}
"""These are hunted only among seeds that have snapshots and end with drills."""
BUGS |= _SNAPSHOT_BUGS
_LONGER_DRILLS = {"new-leader-awaits-no-hosts": DRILLS_WITH_LATE_HOSTS}
"""In the usual drills, the old hosts find a new leader as soon as the restart does."""


def hunt(name: str, seeds: int, jobs: int) -> subprocess.CompletedProcess[str]:
    """Run `python -m simulation find` on source that has the bug."""
    with tempfile.TemporaryDirectory() as folder:
        planted.plant(name, Path(folder), BUGS)
        command = [sys.executable, "-m", "simulation", "find", BUGS[name].breaks, f"--seeds={seeds}", f"--jobs={jobs}"]
        command += [f"--aftermath={_LONGER_DRILLS.get(name, DRILLS_AFTER_A_STORM)}"] * (name in _SNAPSHOT_BUGS)
        path = os.pathsep.join([folder, str(Path(__file__).parents[1])])
        return subprocess.run(command, env=os.environ | {"PYTHONPATH": path}, capture_output=True, text=True)
