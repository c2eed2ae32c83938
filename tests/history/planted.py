"""Bugs that the checker must catch, planted in a copy of the source."""

import shutil
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import shardline


class Bug(NamedTuple):
    breaks: str
    """The promise, as `check` names it."""
    file: str
    edits: dict[str, str]
    elsewhere: Mapping[str, Mapping[str, str]] = {}
    """Edits to other files, without which the bug would only make the store hang."""


_FRESH_CHECKSUMS = {
    "import Blocks,": "import Blocks, checksum_blocks,",
    "    return part.checksums[": """    if WHEN and isinstance(part.content, InMemory):
        start, size = _span_of(segment, blocks)
        fresh = checksum_blocks(part.seal.id, start, part.content.spans(start, size))
        return fresh[[each - blocks[0] for each in blocks]].tobytes()
    return part.checksums[""",
}
_UNWATCHED = {
    "worker/save/staging.py": {"self.watch.first_changed()) is not None:": "self.watch.first_changed()) and False:"}
}
"""Otherwise a write during the copy fails the save, and no wrong bytes show."""

BUGS = {
    "no-fencing": Bug(
        "fence",
        "coordinator/records/rules/launches.py",
        {"if not launch.read_only and seniority(launch) <": "if False and seniority(launch) <"},
    ),
    "no-pin": Bug(
        "pin", "coordinator/records/rules/steps.py", {"in (*run.checkpoints, *pinned)}": "in run.checkpoints}"}
    ),
    "no-checksum": Bug(
        "bytes",
        "format/segments.py",
        {"*map(_at, decoded),\n    )\n": "*map(_at, decoded),\n    )\n    decoded.intact[:] = True\n"},
    ),
    "latest-alone": Bug(
        "one step",
        "worker/checkpointer.py",
        {
            "self.rank, self.world_size, bool(read_only)": "*((0, 1) if read_only else (rank, world_size)), read_only",
            "LaunchId(run, launch)": "LaunchId(run, f'{launch}/{rank}' if read_only else launch)",
        },
    ),
    "staged-early": Bug("bytes", "worker/save/outcome.py", {"self._copy_is_over.wait()": "pass"}, _UNWATCHED),
    "skip-staged-early": Bug(
        "bytes",
        "worker/save/saving.py",
        {"if running := [each": "if running := [] and [each"},
        _UNWATCHED,
    ),
    "no-overlap": Bug("stall", "worker/save/saving.py", {"if not overlap:": "if True:"}),
    "no-stall-limit": Bug("stall", "worker/save/saving.py", {"copy.make(limit)": "copy.make(1e18)"}),
    "overwritten-memory": Bug(
        "bytes",
        "agent/save/warm_cache.py",
        {
            "not any(part.content.is_overwritten for part in self.parts)": "True",
            " and not part.content.is_overwritten": "",
            "if content.is_overwritten:": "if False:",
            **{old: new.replace("WHEN", "part.content.is_overwritten") for old, new in _FRESH_CHECKSUMS.items()},
        },
    ),
    "rotten-memory": Bug(
        "bytes", "agent/save/warm_cache.py", {old: new.replace("WHEN", "True") for old, new in _FRESH_CHECKSUMS.items()}
    ),
    "blend-after-rollback": Bug(
        "final", "worker/link/protocol.py", {"self._attempts.after_restore()": "self._attempts"}
    ),
    "restore-leaves-partial-save": Bug(
        "rollback", "agent/calls.py", {"not launch.has_unaccepted_save(worker, request.number)": "True"}
    ),
    "copies-only-warn": Bug("copies", "plan/copies.py", {"if arrays := [": "if arrays := [] and ["}),
    "fence-at-joining": Bug(
        "bystander",
        "coordinator/records/rules/launches.py",
        {
            "    unfenced(run, token).roster = roster\n": """    (launch := unfenced(run, token)).roster = roster
    if not launch.read_only:
        take_over(run, launch.job, launch.epoch)
"""
        },
    ),
    "no-fresh-start-guard": Bug("fresh", "format/resuming.py", {"    if any(not": "    if not points or any(not"}),
    "any-restore-will-do": Bug("fresh", "format/resuming.py", {"each.step <= step": "True"}),
    "stale-job-takes-over": Bug("fresh", "coordinator/records/rules/rewinds.py", {"commits >= STALE_COMMITS or": ""}),
    "sound-step-retired": Bug(
        "sound", "coordinator/records/retention.py", {"to_spare(run) if any(": "to_spare(run) if False and any("}
    ),
    "retention-of-each-launch": Bug(
        "kept", "coordinator/records/retention.py", {"structs.replace(retention,": "structs.replace(Retention(),"}
    ),
    "rewind-not-durable": Bug(
        "rewind",
        "coordinator/records/rules/rewinds.py",
        {"run.checkpoints = [*(each for each in run.checkpoints if each != checkpoint), checkpoint]": "pass"},
    ),
    "rewind-at-every-start": Bug(
        "rewind", "coordinator/records/rules/rewinds.py", {"if progress and not (": "if False and not ("}
    ),
    "silent-close": Bug(
        "told", "worker/closing.py", {"error := self.close(waits=True):": "self.close(True) and False:"}
    ),
    "unread-failure": Bug("told", "worker/link/protocol.py", {"len(self._faults) == _FAULTS_MAX": "False"}),
    "no-rescue": Bug(
        "rescue",
        "coordinator/launch/snapshots.py",
        {"is_ending = has_died or ": "is_ending = "},
        {"coordinator/launch/rescue.py": {"if rules.is_void(saves.ledger.run, record) or": "if True or"}},
    ),
    # This loses a snapshot only if the job dies at the wrong moment, but the agent notices every overwritten one.
    "snapshot-overwrites-the-last": Bug(
        "skip",
        "worker/save/flights.py",
        {"        self._committed.pop(flight.slot": "        flight.slot = 0\n        self._committed.pop(flight.slot"},
    ),
    # All parts but the first are located in another of the job's snapshots, whose checksums are right for its bytes.
    "two-steps-from-memory": Bug(
        "bytes",
        "coordinator/launch/lending.py",
        {
            "        self._planner = planner\n": "        self._planner, membership.ledger = planner, ledger\n",
            "        if (part := barrier.parts.get(digest))": (
                "        others = [each.barrier for each in membership.ledger.snapshots() if each.outcome]\n"
                "        others = [each for each in others if each is not barrier and digest != self._part_of[0]]\n"
                "        if (part := (barrier := [barrier, *others][-1]).parts.get(digest))"
            ),
        },
    ),
    "restart-does-not-wait": Bug(
        "rescue", "coordinator/launch/rescue.py", {"if rules.is_void(saves.ledger.run, record) or": "if True or"}
    ),
    "held-without-a-mirror": Bug(
        "rescue", "coordinator/launch/mirroring.py", {"is_sealed(self._has_mirrors(snapshot))": "is_sealed(False)"}
    ),
    "partner-in-the-same-rack": Bug("rescue", "plan/partners.py", {'rack in ("", crowded)': "True"}),
    "restore-discards-snapshots": Bug(
        "rescue", "coordinator/records/rules/pins.py", {"pin.is_rewind and not pin.is_f": "not pin.is_f"}
    ),
    "save-skipped-for-a-snapshot": Bug(
        "skip", "worker/save/flights.py", {"self._flights if not each.attempt.is_snapshot)": "self.undecided())"}
    ),
    "held-is-saved": Bug(
        "latest",
        "worker/link/protocol.py",
        {"self._last_whole = flight if": "self.last_commit, self._last_whole = Commit(flight.save.step, 0), flight if"},
    ),
    "restore-ignores-describe": Bug(
        "describe",
        "worker/restore/choosing.py",
        {"if described and self.is_described(step) and": "if (described := None) and"},
    ),
    "describe-discards-snapshots": Bug(
        "rescue",
        "worker/checkpointer.py",
        {"if self._protocol.has_taken_snapshots:": "if False:"},
        {"coordinator/records/rules/pins.py": {"pin.is_rewind and not pin.is_f": "not pin.is_f"}},
    ),
    "missing-step-discards-snapshots": Bug(
        "rescue", "coordinator/records/rules/pins.py", {"pin.is_rewind and not pin.is_f": "pin.is_rewind or pin.is_f"}
    ),
    "bundle-out-of-order": Bug(
        "bytes", "plan/bundles.py", {"Contents(tensors, ": "Contents(tensors[:: -1 if tensors[0].is_array else 1], "}
    ),
    "cast-not-copied": Bug(
        "bytes", "worker/restore/fitting.py", {"self.target[corner] = items.view(self.target.dtype)": "pass"}
    ),
    # Only a store with several nodes in a domain shows this one.
    "no-domains": Bug("survives", "node/server.py", {"self._domain = domain or name": "self._domain = name"}),
    # Only a real power cut shows this one.
    "no-fsync": Bug(
        "survives",
        "node/disk.py",
        {"partial.file.sync()": "pass"},
        elsewhere={"node/folder.py": {"sync=True": "sync=False", "self.files.sync_folder(": "str("}},
    ),
}


LOW_LIMITS = {
    "plan/restore/overlaps.py": {"PIECES_AT_ONCE = ": "PIECES_AT_ONCE = 4  # "},
    "coordinator/nodes/registry.py": {"_SEGMENTS_ON_THE_LOOP_MAX = ": "_SEGMENTS_ON_THE_LOOP_MAX = 0  # "},
}
"""These are no bugs. They send the checker's small states down the paths that only large ones take."""


def plant(name: str, folder: Path, bugs: dict[str, Bug] = BUGS) -> None:
    """Make `folder` an entry for PYTHONPATH that has the bug."""
    copy_with({bugs[name].file: bugs[name].edits, **bugs[name].elsewhere}, folder)


def copy_with(edits_by_file: Mapping[str, Mapping[str, str]], folder: Path) -> None:
    package = shutil.copytree(Path(shardline.__file__).parent, folder / "shardline", dirs_exist_ok=True)
    for file, edits in edits_by_file.items():
        (package / file).write_text(edited(file, edits))


def edited(file: str, edits: Mapping[str, str]) -> str:
    source = (Path(shardline.__file__).parent / file).read_text()
    for old, new in edits.items():
        if old not in source:
            raise LookupError(f"A planted bug no longer applies: {file} lacks {old!r}.")
        source = source.replace(old, new)
    return source
