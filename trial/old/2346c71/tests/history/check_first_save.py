"""A job's first save must continue the run, and the store may refuse only one that does not. Pure.

Each rank is a process of its own here, so no launch takes over the step of another.
"""

from collections.abc import Iterator
from math import inf

from history.model import NEEDS_OVERWRITE, Change, Model, Restore, Rewind, Save, Violation

_STALE_COMMITS = 3


def violations(model: Model, save: Save) -> Iterator[Violation]:
    is_refused = save.failed_for(NEEDS_OVERWRITE)
    if not is_refused and (save.known == inf or save.launch.overwrite):
        return
    own = [each for each in model.saves_of[save.launch.run] if each.launch is save.launch and each.order <= save.order]
    if save.known < inf and not any(_may_be_accepted(model, each) for each in own):
        yield Violation("fresh", f"{save} committed with no `overwrite`, though it did not continue the run")
    if is_refused:
        # A save may quote the refusal of an earlier one, so the lowest step is what needs a cause.
        must_accept = _must_be_accepted(model, save, min(each.step for each in own))
        if save.launch.overwrite or must_accept or any(each.known < save.began for each in own):
            yield Violation("fresh", f"{save} was refused for no cause: {sorted(save.reasons)}")


def _may_be_accepted(model: Model, save: Save) -> bool:
    confirmed = [each for each in _changes_by_others(model, save) if each.known < save.began]
    for _, got in _restores_before(model, save):
        since = confirmed
        if got:
            rewinds = (each for each in model.rewinds_of[save.launch.run] if each.step == got.step)
            causes: list[Change] = [got, *(each for each in rewinds if each.possible < inf)]
            since = [each for each in confirmed if all(model.precedes(cause, each) for cause in causes)]
        if _is_high_enough(save.step, got) and not _is_too_much(since):
            return True
    return not confirmed


def _must_be_accepted(model: Model, save: Save, step: int) -> bool:
    possible = [each for each in _changes_by_others(model, save) if each.possible < save.answered]
    for restore, got in _restores_before(model, save):
        is_latest = save.launch.restores[restore.number] is None or restore.number == save.launch.rewind
        since = [each for each in possible if each is not got and not (got and model.precedes(each, got))]
        since = [each for each in since if not (is_latest and each.over < restore.began)]
        if len(restore.answers) == len(save.launch.hosts) and _is_high_enough(step, got) and not _is_too_much(since):
            return True
    return not possible


def _changes_by_others(model: Model, save: Save) -> list[Change]:
    return [each for each in model.changes_of(save.launch.run) if each.launch is not save.launch]


def _restores_before(model: Model, save: Save) -> Iterator[tuple[Restore, Save | None]]:
    """Yield those that returned on some rank, each with the save that it got."""
    for number, asked in enumerate(save.launch.restores[: save.rollbacks + 1]):
        if (restore := model.restores.get((save.launch.number, number))) and restore.answers:
            if stamps := restore.answers[0].stamps:
                yield restore, model.saves.get(stamps[0])
            elif asked is None:
                yield restore, None


def _is_high_enough(step: int, got: Save | None) -> bool:
    return got is None or step >= got.step


def _is_too_much(changes: list[Change]) -> bool:
    return len(changes) >= _STALE_COMMITS or any(isinstance(each, Rewind) for each in changes)
