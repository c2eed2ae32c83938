"""Bugs that the checker must catch, planted in a copy of the source."""

import shutil
from pathlib import Path
from typing import NamedTuple

import shardline


class Bug(NamedTuple):
    breaks: str
    """The promise, as `check` names it."""
    file: str
    edits: dict[str, str]


_STORED = "kept.segments[segment].checksums[list(blocks)].tobytes()"
_FRESH = "_checksum_anew(segment, kept.segments[segment].spans)[list(blocks)].tobytes()"
_CHECKSUM_ANEW = {
    "class Keeper:": """def _checksum_anew(segment, spans):
    from shardline.format.segments import checksums_in, encode
    fragments = [memoryview(bytearray(segment.fragment_size)) for _ in range(segment.width)]
    encode(segment, spans, fragments)
    return checksums_in(segment, fragments[0])

class Keeper:"""
}

BUGS = {
    "no-fencing": Bug(
        "fence",
        "coordinator/rules.py",
        {"if not launch.read_only and _seniority(launch) <": "if False and _seniority(launch) <"},
    ),
    "no-pin": Bug("pin", "coordinator/rules.py", {"in (*run.checkpoints, *pinned)}": "in run.checkpoints}"}),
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
        {"if earlier and earlier.has_returned:": "if False:"},
    ),
    "no-overlap": Bug("stall", "worker/checkpointer.py", {"if not overlap:": "if True:"}),
    "no-stall-limit": Bug(
        "stall", "worker/checkpointer.py", {"copy.make(copying.started + self._stall_limit)": "copy.make(1e18)"}
    ),
    "overwritten-memory": Bug(
        "bytes",
        "agent/keeper.py",
        _CHECKSUM_ANEW
        | {
            " and kept.is_unchanged": "",
            "if kept.is_unchanged and not": "if not",
            "if kept.is_unchanged else None": f"if kept.is_unchanged else {_FRESH}",
        },
    ),
    "rotten-memory": Bug("bytes", "agent/keeper.py", _CHECKSUM_ANEW | {_STORED: _FRESH}),
    # Only a real power cut shows this one.
    "no-fsync": Bug("survives", "node/disk.py", {"sync=True": "sync=False", "self._files.sync_folder(": "str("}),
}


def plant(name: str, folder: Path, bugs: dict[str, Bug] = BUGS) -> None:
    """Make `folder` an entry for PYTHONPATH that has the bug."""
    bug = bugs[name]
    path = shutil.copytree(Path(shardline.__file__).parent, folder / "shardline", dirs_exist_ok=True) / bug.file
    source = path.read_text()
    for old, new in bug.edits.items():
        if old not in source:
            raise LookupError(f"The bug {name} can no longer be planted: {bug.file} lacks {old!r}.")
        source = source.replace(old, new)
    path.write_text(source)
