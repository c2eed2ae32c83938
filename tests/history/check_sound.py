"""The rules for steps with NaNs. Pure."""

from collections import Counter
from collections.abc import Iterator

from history.model import Model, Restore, Save, Violation

WENT_BACK = "sound: restores that passed over a committed NaN"


def violations(model: Model) -> Iterator[Violation]:
    for restore in model.restores.values():
        asked = restore.launch.restores[restore.number]
        for answer in restore.answers[:1] if restore.is_sound or asked is not None else ():
            got = model.saves.get(answer.stamps[0]) if answer.stamps else None
            later = _last_writers_saves(model, restore, answer.at)
            sound = [each for each in later if not each.has_nan]
            newest = next((each for each in reversed(sound) if each.known < restore.began), None)
            if restore.is_sound and got and got.has_nan:
                yield Violation("sound", f"{restore} got {got}, which has a NaN")
            elif restore.is_sound and newest and not (got in sound and got.step >= newest.step):
                yield Violation("sound", f"{restore} got {got or 'nothing'}, though {newest} was committed and sound")
            elif newest and not got and newest is sound[-1] and asked == newest.step:
                yield Violation("sound", f"{restore} found nothing, though {newest} was the newest sound step")


def figures(model: Model) -> Counter[str]:
    counts = Counter[str]()
    for restore in (each for each in model.restores.values() if each.is_sound and each.answers):
        saves = [
            each for each in _last_writers_saves(model, restore, restore.answers[0].at) if each.known < restore.began
        ]
        counts["sound: restores"] += 1
        counts[WENT_BACK] += bool(saves) and saves[-1].has_nan and not all(each.has_nan for each in saves)
    return counts


def _last_writers_saves(model: Model, restore: Restore, at: float) -> list[Save]:
    """Those that may have committed by then, in order, and after which no other launch can have.

    Launches use each other's steps, so another launch may have replaced any earlier one.
    """
    saves = [each for each in model.saves_of[restore.launch.run] if each.possible < at]
    last = max((each.launch.number for each in saves), default=None)
    own, others = ([each for each in saves if (each.launch.number == last) == is_own] for is_own in (True, False))
    if model.rewinds_of[restore.launch.run]:
        return []
    return sorted(
        (each for each in own if all(model.precedes(other, each) for other in others)), key=lambda each: each.order
    )
