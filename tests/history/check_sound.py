"""The rules for steps with NaNs. Pure."""

from collections import Counter
from collections.abc import Iterator

from history.model import Model, Restore, Save, Violation
from history.record import Launch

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
            elif restore.is_sound and not got and (left := _one_that_leaves_a_sound_step(model, restore, answer.at)):
                yield Violation("sound", f"{restore} found nothing, though nobody has begun again since {left}")


def figures(model: Model) -> Counter[str]:
    counts = Counter[str]()
    for restore in (each for each in model.restores.values() if each.is_sound and each.answers):
        saves = [
            each for each in _last_writers_saves(model, restore, restore.answers[0].at) if each.known < restore.began
        ]
        counts["sound: restores"] += 1
        counts[WENT_BACK] += bool(saves) and saves[-1].has_nan and not all(each.has_nan for each in saves)
    return counts


def _one_that_leaves_a_sound_step(model: Model, restore: Restore, at: float) -> Save | None:
    """A run never loses its last sound step, even to a save of that number. Only a new beginning hides it."""

    def has_resumed(launch: Launch) -> bool:
        restores = (each for each in model.restores.values() if each.launch is launch and each.number == 0)
        steps = [answer.step for each in restores for answer in each.answers]
        is_whole = len(steps) == len(launch.hosts) and None not in steps
        return is_whole and all(each.step >= steps[0] for each in saves if each.launch is launch)

    saves = [each for each in model.saves_of[restore.launch.run] if each.possible < at]
    beginners = [each for each in saves if each.launch.overwrite and not has_resumed(each.launch)]
    sound = (each for each in reversed(saves) if not each.has_nan and each.known < restore.began)
    return next((x for x in sound if all(y.launch is x.launch or model.precedes(y, x) for y in beginners)), None)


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
