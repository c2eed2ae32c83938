"""Bugs that the simulator must find. Each is planted in a copy of the source, and `breaks` matches its violations."""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from history import planted
from history.planted import Bug

from simulation import planted_voters
from simulation.crash_loops import CRASH_LOOP
from simulation.drills import DRILLS_AFTER_A_STORM, DRILLS_ALONE, DRILLS_WITH_LATE_HOSTS
from simulation.serverless import planted as serverless
from simulation.serverless.scenario import NO_SERVERS

BUGS = {
    "no-fencing": planted.BUGS["no-fencing"]._replace(breaks="^fence"),
    "no-pin": planted.BUGS["no-pin"]._replace(breaks="^pin"),
    "no-fsync": planted.BUGS["no-fsync"]._replace(breaks="unsafe commit|survives"),
    "no-redundancy-check": Bug(
        "unsafe commit",
        "coordinator/launch/commit.py",
        {"await context.keeper.confirm(stored_as, [*segments, *manifest], is_rushed)": "pass"},
    ),
    "sealed-early-without-fsync": Bug(
        "unsafe commit",
        "node/disk.py",
        {"            partial.file.sync()": "            partial.next_blocks or partial.file.sync()"},
    ),
    "manifest-not-checked": Bug(
        "unsafe commit", "coordinator/launch/commit.py", {"[*segments, *manifest], is_rushed)": "segments)"}
    ),
    "stale-surveys-trusted": Bug(
        "unsafe commit", "coordinator/nodes/registry.py", {"if job.done() and node.up": "if node.up"}
    ),
    "kept-steps-retired": Bug("retention", "coordinator/records/retention.py", {"set(run.kept_steps)": "set[int]()"}),
    "sound-step-retired": planted.BUGS["sound-step-retired"],
    "sound-is-the-oldest": Bug("sound", "format/soundness.py", {"reversed([*others,": "list([*others,"}),
    "nodes-told-first": Bug(
        "wrong deletion|false catalog loss",
        "coordinator/records/store.py",
        {
            "await self.stored.write(record_copy)\n            except TooLargeError": (
                "await self.fence.make_durable(record_copy); await self.stored.write(record_copy)\n"
                "            except TooLargeError"
            )
        },
    ),
    "any-restore-will-do": Bug("first save", "format/resuming.py", {"each.step <= step": "True"}),
    "stale-job-takes-over": Bug(
        "first save", "coordinator/records/rules/rewinds.py", {"commits >= STALE_COMMITS or": ""}
    ),
    "age-not-taken-over": Bug(
        "^fence", "coordinator/records/rules/saves.py", {"for each in points if each.job)": "for each in ())"}
    ),
    "retention-of-each-launch": Bug(
        "retention", "coordinator/records/retention.py", {"structs.replace(retention,": "structs.replace(Retention(),"}
    ),
    "stranger-elected": Bug("stranger", "coordinator/election/leadership.py", {"if not may_challenge():": "if False:"}),
    "unread-failure": planted.BUGS["unread-failure"]._replace(breaks="silent failure"),
    "blend-after-rollback": Bug(
        "one step|final outcome", "worker/link/protocol.py", {"self._attempts.after_restore()": "self._attempts"}
    ),
}
_SNAPSHOT_BUGS = {
    "only-whole-snapshot-overwritten": Bug(
        "fifth promise",
        "coordinator/launch/snapshots.py",
        {"each.outcome and each not in kept)": "each.outcome and each not in kept[-1:])"},
    ),
    "snapshot-takes-a-kept-arena": Bug(
        "arena taken|fifth promise",
        "worker/save/flights.py",
        {"all(each.slot != slot for each in self._in_arenas())": "all(each.slot != slot for each in self.undecided())"},
    ),
    "held-without-a-mirror": Bug(
        "held too soon",
        "coordinator/launch/mirroring.py",
        {"is_sealed(self._has_mirrors(snapshot))": "is_sealed(False)"},
    ),
    "partner-in-the-same-rack": Bug("held too soon", "plan/partners.py", {'rack in ("", crowded)': "True"}),
    "mirror-not-checked-at-upload": Bug(
        "bytes|one step",
        "agent/save/upload.py",
        {"sealed.require_intact(each.segment.address, each.checksums)": "pass"},
    ),
    "mirror-not-checked-on-arrival": Bug(
        "wrong bytes in a mirror",
        "agent/save/mirror.py",
        {"if arriving.checksums() != request.checksums": "if False"},
    ),
    "parts-not-found": Bug("fifth promise", "agent/server.py", {"in find_parts(folder)": "in ()"}),
    "spilled-bytes-lost": Bug(
        "fifth promise", "agent/save/moving.py", {"await copy.fill(source, is_sealed=sealed is not None)": "pass"}
    ),
    "partner-never-uploads": Bug(
        "fifth promise|restart", "agent/save/saves.py", {" or part.layout_digest in view.fallbacks": ""}
    ),
    "new-leader-awaits-no-hosts": Bug(
        "fifth promise",
        "coordinator/launch/chooser.py",
        {"is_awaited = any(silence < seconds for silence in count.silences.values())": "is_awaited = False"},
    ),
    "rescue-retires": Bug(
        "retention",
        "coordinator/records/retention.py",
        {"if not each.is_rescue]": "]", " or (latest.is_rescue and not each.is_rescue)": ""},
    ),
    "rewind-keeps-snapshots": Bug(
        "rollback",
        "coordinator/records/rules/rewinds.py",
        {"if attempt.restores < launch.rewound:": "if attempt.restores < launch.rewound and not attempt.is_snapshot:"},
    ),
    "timer-ignores-restores": Bug(
        "timer", "coordinator/launch/saves.py", {"restores = self.ledger.record.restores": "restores = 0"}
    ),
    "late-commit-retires": Bug(
        "timer|went back to",
        "coordinator/launch/uploads.py",
        {"follows_a_failure or has_restored_since": "follows_a_failure"},
    ),
    "restore-discards-snapshots": Bug(
        "fifth promise", "coordinator/records/rules/pins.py", {"if pin.is_rewind and not pin.is_fruitless:": "if True:"}
    ),
    "save-skipped-for-snapshots": Bug(
        "save skipped",
        "worker/save/flights.py",
        {"if not self.has_room():": "if not self.free_slots()[not flight.attempt.is_snapshot :]:"},
    ),
}
"""These are hunted only among seeds that have snapshots and end with drills."""
_BUGS_FROM_MEMORY = {
    "two-steps-from-memory": planted.BUGS["two-steps-from-memory"]._replace(breaks="one step"),
    "early-return": Bug(
        "assert",
        "coordinator/records/rules/pins.py",
        {"is_tentative=held is not None": 'is_tentative=held is not None and pin.want == "held"'},
    ),
    "nothing-adopted": Bug(
        "assert", "coordinator/records/rules/saves.py", {"old.adopted, old.failures = _ANY_SEQUENCE, []": "pass"}
    ),
    "adopted-outlasts-a-newer-commit": Bug(
        "stale restore|memory given back|fifth promise",
        "coordinator/records/rules/saves.py",
        {"if seniority(each) < seniority(launch) or (each is launch": "if (each is launch"},
    ),
}
_CASES = {
    "early-return": "test_from_memory.py::test_by_default_no_rank_returns_a_step_whose_commit_fails_for_good",
    "nothing-adopted": "test_from_memory.py::test_a_second_crash_finds_the_adopted_snapshot_again",
}
"""Crash loops find these too, but only after 50 to 100 seeds."""
BUGS |= _BUGS_FROM_MEMORY | _SNAPSHOT_BUGS | planted_voters.BUGS | serverless.BUGS
_AFTERMATHS = dict.fromkeys(_SNAPSHOT_BUGS, DRILLS_AFTER_A_STORM) | planted_voters.AFTERMATHS
_AFTERMATHS |= dict.fromkeys(serverless.BUGS, NO_SERVERS) | dict.fromkeys(_BUGS_FROM_MEMORY, CRASH_LOOP)
# In the usual drills, the old hosts find a new leader as soon as the restart does.
_AFTERMATHS["new-leader-awaits-no-hosts"] = DRILLS_WITH_LATE_HOSTS
_CASES |= planted_voters.CASES | serverless.CASES
_CASES |= {  # Random seeds take minutes to find these.
    "stale-surveys-trusted": "test_fresh_surveys.py",
    "stranger-elected": "test_intruder.py",
    "late-commit-retires": "test_raised_restores.py::test_only_a_rewind_ends_the_commit_that_a_timer_has_begun",
    "mirror-not-checked-on-arrival": "test_damaged_mirrors.py",
    **dict.fromkeys(["any-restore-will-do", "stale-job-takes-over", "retention-of-each-launch"], "test_first_save.py"),
}
_CHOOSER, _CENSUS, _UPLOADS = (f"coordinator/launch/{each}.py" for each in ("chooser", "census", "uploads"))
_BREACHES = {
    "silent-holders-get-ten-seconds": (
        "test_a_restart_waits_for_holders_that_are_cut_off",
        Bug("assert", _CHOOSER, {"Stage.HELD:\n        return SILENT_HOLDER": "Stage.HELD:\n        return LOST_HOST"}),
    ),
    "each-wait-begins-the-minute": (
        "test_restarts_that_are_cut_short_add_up_to_the_minute",
        Bug("assert", _CENSUS, {"self.silences.get(rank, 0) + seconds": "now - streak.since"}),
    ),
    "a-call-ends-no-silence": (
        "test_holders_that_have_called_in_between_get_a_new_minute",
        Bug("assert", _CENSUS, {"self._context.silences.get(self._launch, {}).pop(rank, None)": "pass"}),
    ),
    "an-outage-counts-as-silence": (
        "test_an_outage_is_no_part_of_the_minute",
        Bug("assert", "coordinator/launch/rescue.py", {"saves.is_readable(caller.step)) and is_heard": "True)"}),
    ),
    "dead-agents-get-a-minute": (
        "test_a_restart_does_not_wait_the_minute_for_agents_that_died_on_its_hosts_with_no_memory_folder",
        Bug("assert", _CENSUS, {"if host.address in dead and": "if False and"}),
    ),
    "full-disks-cost-the-snapshot": (
        "test_a_held_snapshot_outlasts_full_disks[True-True]",
        Bug("assert", _UPLOADS, {"if not any(self.can_be_tried(each, now) for each in wanted):": "if True:"}),
    ),
    "agents-time-a-snapshot-out": (
        "test_a_held_snapshot_outlasts_full_disks[True-False]",
        Bug(
            "assert",
            "agent/launch.py",
            {
                "self._seconds_refused < self": "clock.now() - left < self",
                "return self._has_finished and self._has_snapshots()": "return False",  # or it would keep its files
            },
        ),
    ),
    "shut-out-holders-get-for-ever": (
        "test_holders_that_call_but_reach_no_node_get_five_minutes",
        Bug("assert", _UPLOADS, {"is_serving and self._are_holders_at_fault(now)": "False"}),
    ),
}
"""One for each part of the rule for giving a held snapshot up, with the case that catches it."""
BUGS |= {name: bug for name, (_, bug) in _BREACHES.items()}
_CASES |= {name: f"test_given_up_too_soon.py::{case}" for name, (case, _) in _BREACHES.items()}
_WRONG_CENSUSES = {
    "one-pass-of-questions": (
        "test_census.py::test_answers_from_before_and_after_a_snapshot_was_held_are_taken_again",
        Bug("assert", _CHOOSER, {"and missed.sequence > count.newest_whole": "and False"}),
    ),
    "only-a-mark-shows-a-held-one": (
        "test_census.py::test_hosts_that_only_an_earlier_leader_has_told_held_get_the_minute",
        Bug("assert", _CHOOSER, {"if may_be_mirrored and not": "if False and not"}),
    ),
    "a-shared-folder-counts-as-empty": (
        "test_census.py::test_an_agent_does_not_call_its_host_empty_while_another_holds_parts_in_their_folder",
        Bug("assert", "agent/server.py", {"each.names_in_use() <= own for": "True for"}),
    ),
    "mirrored-while-it-may-fail": (
        "test_census.py::test_no_rank_hears_failed_of_a_snapshot_whose_mirror_may_still_be_committed",
        Bug(
            "VIOLATION of one outcome",
            "agent/save/saves.py",
            {
                "if part.status or (part.attempt.is_snapshot and": "if (False and",
                "if part.status and (part.status.outcome or": "if False and (part.status.outcome or",
            },
        ),
    ),
    "first-snapshot-passed-over": (
        "test_first_commits.py::test_a_restore_of_held_waits_for_the_mirror_of_its_own_launch_s_first_snapshot",
        Bug("assert", "coordinator/launch/rescue.py", {"if has_nothing and any(": "if False and any("}),
    ),
    "keep-ignores-snapshots": (
        "test_snapshots_of_kept_steps.py::test_keep_is_refused_rather_than_cost_a_held_snapshot",
        Bug("assert|DID NOT", "coordinator/launch/keeping.py", {"if each.may_overwrite is False": "if False"}),
    ),
}
"""Tempting versions of the census. journal/a-census-of-the-holders.md names the others."""
BUGS |= {name: bug for name, (_, bug) in _WRONG_CENSUSES.items()}
_CASES |= {name: case for name, (case, _) in _WRONG_CENSUSES.items()}
_AFTERMATHS |= dict.fromkeys(["only-whole-snapshot-overwritten", "parts-not-found", "spilled-bytes-lost"], DRILLS_ALONE)
SCRIPTED = [name for name in BUGS if name in _CASES]
"""`hunt` runs one scripted case for each of these, and searches random seeds for the others."""
_TESTS = Path(__file__).parents[1]


def hunt(name: str, seeds: int, jobs: int, first: int = 0, may_use_case: bool = True) -> tuple[bool, str]:
    """Run seeds, or the bug's scripted case, on source that has the bug. Say whether that found it, and how."""
    breaks, case = BUGS[name].breaks, _CASES.get(name) if may_use_case else None
    if case:
        command = ["pytest", "-xq", "--tb=short", "-p", "no:cacheprovider", f"{_TESTS}/simulation/cases/{case}"]
    else:
        command = ["simulation", "find", breaks, f"--seeds={seeds}", f"--first={first}", f"--jobs={jobs}"]
        command.append(f"--aftermath={_AFTERMATHS.get(name, '')}")
    with tempfile.TemporaryDirectory() as folder:
        planted.plant(name, Path(folder), BUGS)
        env = os.environ | {"PYTHONPATH": os.pathsep.join([folder, str(_TESTS)])}
        search = subprocess.run([sys.executable, "-m", *command], env=env, capture_output=True, text=True)
    if case and (failure := re.search(rf"^E +(.*(?:{breaks}).*)", search.stdout, re.MULTILINE)):
        return True, f"{case} ({failure[1]})"
    is_found = not case and search.returncode == 0
    return is_found, search.stdout.strip() + search.stderr * (not is_found)
