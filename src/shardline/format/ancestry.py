"""Which checkpoints a run has had, even those that it has long retired. Pure. journal/descent.md has the reasons.

The commits that one launch makes in a row are a line, which has a random id. So two numbers stand for all of them. A
store that is put back or copied goes on with another launch, and cannot come by a line that it has missed.
"""

import msgspec

from shardline.format.records import Checkpoint, Run

Lines = dict[int, int]
"""By the id of each line, oldest first, the last place in it."""

LINES_MAX = 256
"""They take 3 kB of the run's record. An archive that has missed more launches than this refuses the job."""


def lines_of(run: Run) -> Lines:
    """A run that has been removed has had nothing."""
    listed = ({line: place} for line, place in map(_mark, run.checkpoints))
    return _joined(*listed, run.lines) if run.checkpoints else {}


def includes(lines: Lines, checkpoint: Checkpoint) -> bool:
    line, place = _mark(checkpoint)
    return place <= lines.get(line, -1)


def up_to(lines: Lines, checkpoint: Checkpoint) -> Lines:
    """Leave out what came after this checkpoint."""
    (line, place), ids = _mark(checkpoint), list(lines)
    return {each: lines[each] for each in ids[: ids.index(line) if line in lines else 0]} | {line: place}


def placed(run: Run, checkpoint: Checkpoint) -> Checkpoint:
    """Put a commit behind the run's latest, if that is the last that its launch has made. A copy keeps its place."""
    if checkpoint.original or not run.checkpoints or (latest := run.checkpoints[-1]).epoch != checkpoint.epoch:
        return checkpoint
    line, place = _mark(latest)
    is_last = run.lines.get(line) == place and not latest.original
    return msgspec.structs.replace(checkpoint, line=(line, place + 1)) if is_last else checkpoint


def note(run: Run, checkpoint: Checkpoint) -> None:
    """Call this just before the run lists the checkpoint."""
    run.lines = _newest(_joined(lines_of(run), dict([_mark(checkpoint)])))


def inherit(run: Run, lines: Lines) -> None:
    """Add what has led to a copy that the run has just got."""
    run.lines = _newest(_joined(run.lines, lines))


def note_copy(run: Run, lines: Lines) -> None:
    run.inherited = _newest(_joined(run.inherited, lines))


def _mark(checkpoint: Checkpoint) -> tuple[int, int]:
    return checkpoint.line or (checkpoint.identity if checkpoint.manifest else 0, 0)


def _joined(*parts: Lines) -> Lines:
    lines: Lines = {}
    for line, place in (each for part in parts for each in part.items()):
        lines[line] = max(place, lines.pop(line, 0))
    return lines


def _newest(lines: Lines) -> Lines:
    return dict(list(lines.items())[-LINES_MAX:])
