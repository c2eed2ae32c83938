"""Which checkpoints a run has behind it, even long retired ones. Pure. journal/descent.md has the reasons.

Those are the ones that have led to its latest, and the ones that a user has left by a rewind or an overwrite.

The commits that one launch makes in a row are a line, which has a random id. So two numbers stand for all of them. A
store that is put back or copied goes on with another launch, and cannot come by a line that it has missed.
"""

import msgspec

from shardline.format.records import Checkpoint, Run

Lines = dict[int, int]
"""By the id of each line, oldest first, the last place in it."""

LINES_MAX = 256
"""They take 3 kB of the run's record. An archive that has missed more launches than this refuses the job."""
_COPIES_MAX = 8
"""For how many copies below the latest a run remembers the lines."""


def lines_of(run: Run) -> Lines:
    """A removed run has none. A record from before format 7 has only those that it lists, and that were its latest."""
    if not run.checkpoints:
        return {}
    listed = (each for each in run.checkpoints if each.number or not each.original or each is run.checkpoints[-1])
    return run.lines or dict(map(_mark, sorted(listed, key=lambda each: each.serial)))


def includes(lines: Lines, checkpoint: Checkpoint) -> bool:
    line, place = _mark(checkpoint)
    return place <= lines.get(line, -1)


def has_line_of(lines: Lines, checkpoint: Checkpoint) -> bool:
    return _mark(checkpoint)[0] in lines


def up_to(lines: Lines, checkpoint: Checkpoint) -> Lines:
    """Leave out what came after this checkpoint."""
    (line, place), ids = _mark(checkpoint), list(lines)
    return {each: lines[each] for each in ids[: ids.index(line) if line in lines else 0]} | {line: place}


def give_up(run: Run, lost: list[Checkpoint]) -> None:
    """A rewind from a step that is lost must not pass for one that has left it, since an archive may have it whole."""
    lines = lines_of(run)
    if any(up_to(lines, each) == lines for each in lost):
        rest = (up_to(lines, each) for each in run.checkpoints if each not in lost and includes(lines, each))
        run.lines, run.history = max(rest, key=lambda each: list(each.values()), default={}), 0


def placed(run: Run, checkpoint: Checkpoint) -> Checkpoint:
    """Put a commit behind the run's latest, if that is the last that its launch has made. A copy keeps its place."""
    if checkpoint.original or not run.checkpoints or (latest := run.checkpoints[-1]).epoch != checkpoint.epoch:
        return checkpoint
    line, place = _mark(latest)
    is_last = list(run.lines.items())[-1:] == [(line, place)] and not latest.original
    return msgspec.structs.replace(checkpoint, line=(line, place + _stride(run, checkpoint))) if is_last else checkpoint


def note(run: Run, checkpoint: Checkpoint) -> None:
    """Call this just before the checkpoint becomes the latest. A known one keeps its place, which `up_to` needs."""
    run.lines = lines = lines_of(run)
    if not includes(lines, checkpoint):
        brought = run.lines_of_copies.get(checkpoint.serial, {})
        news = {line: place for line, place in brought.items() if place > lines.get(line, -1)}
        run.lines = _newest(_joined(lines, news, dict([_mark(checkpoint)])))


def set_aside(run: Run, checkpoint: Checkpoint, lines: Lines) -> None:
    """A copy has been added below the latest. What has led to it counts only once a user rewinds to it."""
    if not includes(lines_of(run), checkpoint):
        serials = {each.serial for each in run.checkpoints}
        listed = (each for each in run.lines_of_copies.items() if each[0] in serials)
        run.lines_of_copies = dict([*listed, (checkpoint.serial, lines)][-_COPIES_MAX:])


def inherit(run: Run, lines: Lines) -> None:
    """A copy has become the latest. What the run had before has not led to it, unless these lines say so."""
    run.lines = _newest(lines)


def note_copy(run: Run, lines: Lines) -> None:
    """Call this before the copy is added. One that is fetched back brings only lines that the run has had."""
    known = lines_of(run)
    news = {line: place for line, place in lines.items() if place > known.get(line, -1)}
    run.inherited = _newest(_joined(run.inherited, news))


def _stride(run: Run, checkpoint: Checkpoint) -> int:
    """Count the job's calls since its last commit here. They include those that a store has lost by being put back."""
    for launch in run.launches:
        if launch.open and launch.open.serial == checkpoint.serial:
            return max(1, launch.open.sequence - launch.committed_sequence)
    return 1


def _mark(checkpoint: Checkpoint) -> tuple[int, int]:
    return checkpoint.line or (checkpoint.identity if checkpoint.manifest else 0, 0)


def _joined(*parts: Lines) -> Lines:
    lines: Lines = {}
    for line, place in (each for part in parts for each in part.items()):
        lines[line] = max(place, lines.pop(line, 0))
    return lines


def _newest(lines: Lines) -> Lines:
    return dict(list(lines.items())[-LINES_MAX:])
