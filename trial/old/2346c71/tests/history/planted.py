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


_STORED = "kept.segments[segment].checksums[list(blocks)].tobytes()"
_FRESH = "_checksum_anew(segment, kept.segments[segment].spans)[list(blocks)].tobytes()"
_CHECKSUM_ANEW = {
    "class WarmCache:": """def _checksum_anew(segment, spans):
    from shardline.format.segments import checksums_in, encode
    fragments = [memoryview(bytearray(segment.fragment_size)) for _ in range(segment.width)]
    encode(segment, spans, fragments)
    return checksums_in(segment, fragments[0])

class WarmCache:"""
}

BUGS = {
    "no-fencing": Bug(
        "fence",
        "coordinator/records/rules.py",
        {"if not launch.read_only and _seniority(launch) <": "if False and _seniority(launch) <"},
    ),
    "no-pin": Bug("pin", "coordinator/records/rules.py", {"in (*run.checkpoints, *pinned)}": "in run.checkpoints}"}),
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
    "staged-early": Bug("bytes", "worker/outcome.py", {"self._copy_is_over.wait()": "pass"}),
    "skip-staged-early": Bug(
        "bytes",
        "worker/checkpointer.py",
        {"if running := [each": "if running := [] and [each"},
    ),
    "no-overlap": Bug("stall", "worker/checkpointer.py", {"if not overlap:": "if True:"}),
    "no-stall-limit": Bug(
        "stall", "worker/checkpointer.py", {"copy.make(copying.started + self._stall_limit)": "copy.make(1e18)"}
    ),
    "overwritten-memory": Bug(
        "bytes",
        "agent/save/warm_cache.py",
        _CHECKSUM_ANEW
        | {
            " and kept.is_unchanged": "",
            "if kept.is_unchanged and not": "if not",
            "if kept.is_unchanged else None": f"if kept.is_unchanged else {_FRESH}",
        },
    ),
    "rotten-memory": Bug("bytes", "agent/save/warm_cache.py", _CHECKSUM_ANEW | {_STORED: _FRESH}),
    "blend-after-rollback": Bug("final", "worker/protocol.py", {"self._attempts.after_restore()": "self._attempts"}),
    "restore-leaves-partial-save": Bug(
        "rollback", "agent/calls.py", {"not launch.has_unaccepted_save(worker, request.number)": "True"}
    ),
    "copies-only-warn": Bug("copies", "plan/copies.py", {"if arrays := [": "if arrays := [] and ["}),
    "fence-at-joining": Bug(
        "bystander",
        "coordinator/records/rules.py",
        {
            "    _unfenced(run, token).roster = roster\n": """    (launch := _unfenced(run, token)).roster = roster
    if not launch.read_only:
        _take_over(run, launch.job, launch.epoch)
"""
        },
    ),
    "no-fresh-start-guard": Bug("fresh", "format/resuming.py", {"    if any(not": "    if not points or any(not"}),
    "any-restore-will-do": Bug("fresh", "format/resuming.py", {"each.step <= step": "True"}),
    "stale-job-takes-over": Bug("fresh", "coordinator/records/rules.py", {"commits >= STALE_COMMITS or": ""}),
    "retention-of-each-launch": Bug(
        "kept", "coordinator/records/retention.py", {"structs.replace(retention,": "structs.replace(Retention(),"}
    ),
    "rewind-not-durable": Bug(
        "rewind",
        "coordinator/records/rules.py",
        {"run.checkpoints = [*(each for each in run.checkpoints if each != checkpoint), checkpoint]": "pass"},
    ),
    "rewind-at-every-start": Bug(
        "rewind", "coordinator/records/rules.py", {"if progress and not overwrite:": "if False:"}
    ),
    "silent-close": Bug(
        "told", "worker/checkpointer.py", {"error := self._close(waits=True):": "self._close(True) and False:"}
    ),
    "unread-failure": Bug("told", "worker/protocol.py", {"len(self._faults) == _FAULTS_MAX": "False"}),
    "snapshot-overwrites-the-last": Bug(
        "rescue",
        "worker/flights.py",
        {"        self._committed.pop(flight.slot": "        flight.slot = 0\n        self._committed.pop(flight.slot"},
    ),
    "restart-does-not-wait": Bug(
        "rescue", "coordinator/launch/rescue.py", {"or not wanted or len(": "or True or len("}
    ),
    "held-without-a-mirror": Bug("rescue", "coordinator/launch/snapshots.py", {"min(2, len(barrier.parts))": "1"}),
    "rollback-keeps-snapshots": Bug(
        "rollback",
        "coordinator/records/rules.py",
        {"if attempt.is_snapshot and attempt.restores < launch.restores - launch.fruitless:": "if False:"},
        {"agent/calls.py": {"not launch.has_unaccepted_save(worker, request.number)": "True"}},
    ),
    "save-skipped-for-a-snapshot": Bug(
        "skip", "worker/flights.py", {"self._flights if not each.attempt.is_snapshot)": "self.undecided())"}
    ),
    "held-is-saved": Bug(
        "latest",
        "worker/protocol.py",
        {"self._last_whole = flight if": "self.last_commit, self._last_whole = Commit(flight.save.step, 0), flight if"},
    ),
    "restore-ignores-describe": Bug(
        "describe", "worker/choosing.py", {"if (described := self._described) and": "if (described := None) and"}
    ),
    "describe-discards-snapshots": Bug(
        "rescue", "worker/checkpointer.py", {"if self._protocol.has_taken_snapshots:": "if False:"}
    ),
    "missing-step-discards-snapshots": Bug(
        "rescue", "coordinator/records/rules.py", {"0 if pin.is_fruitless else number + 1": "number + 1"}
    ),
    "bundle-out-of-order": Bug(
        "bytes", "plan/bundles.py", {"Contents(tensors, ": "Contents(tensors[:: -1 if tensors[0].is_array else 1], "}
    ),
    "cast-not-copied": Bug(
        "bytes", "worker/fitting.py", {"self.target[corner] = items.view(self.target.dtype)": "pass"}
    ),
    # Only a store with several nodes in a domain shows this one.
    "no-domains": Bug("survives", "node/server.py", {"self._domain = domain or name": "self._domain = name"}),
    # Only a real power cut shows this one.
    "no-fsync": Bug(
        "survives",
        "node/disk.py",
        {"sync=True": "sync=False", "partial.file.sync()": "pass", "self._files.sync_folder(": "str("},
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
        source = (package / file).read_text()
        for old, new in edits.items():
            if old not in source:
                raise LookupError(f"An edit in {__file__} no longer applies: {file} lacks {old!r}.")
            source = source.replace(old, new)
        (package / file).write_text(source)
