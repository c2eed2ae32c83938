"""An archive keeps whatever is in doubt. Pure. journal/archives-in-doubt.md has the reasons.

A source notes a random id for each offer before it makes it, and the archive notes the last that it has heard. While
the source still vouches for that id, it has let go on purpose of whatever it no longer lists, and the archive does the
same. Otherwise the archive may have the only copies, which then stay until an operator removes them.
"""

from collections.abc import Collection, Iterable

from shardline.format import history
from shardline.format.records import Bond, Checkpoint, Run

_OFFERS_MAX = 16


def note_offer(run: Run, seen: int, offer: int) -> None:
    """The id that the archive shows moves to the end, so that no number of failed tries pushes it out."""
    shown: dict[int, Bond] = {seen: run.offers.pop(seen)} if seen in run.offers else {}
    offers = run.offers | shown | {offer: run.offers.get(offer, "unbroken")}
    run.offers = dict(list(offers.items())[-_OFFERS_MAX:])


def note_departure(run: Run) -> None:
    """The run has left some steps, perhaps because it has lost them. It may save them again."""
    run.offers = {offer: "turned" for offer, bond in run.offers.items() if bond != "moved"}


def note_loss(run: Run, lost: Collection[Checkpoint]) -> None:
    """No new save may replace an archive's copy of a kept step, and no job pass over that of the furthest."""
    progress = history.progress(run)
    highest = max(progress.values(), default=0)
    kept = set(run.kept_steps).difference(run.periodic_steps)
    if any(progress[each.serial] == highest or each.step in kept for each in lost):
        run.offers = {}
    elif lost:
        note_departure(run)


def judge(run: Run, bond: Bond | None, listed: Collection[int]) -> None:
    """The run is an archive, and has an offer from a source that lists these identities."""
    if bond == "turned":
        _doubt(run, {each.serial: run.doubted.get(each.serial, True) for each in run.checkpoints})
    elif bond != "unbroken":
        marked = {*run.spared_steps, *run.kept_for_source}
        keep_for_good(run, (each for each in run.checkpoints if bond is None or each.step in marked), listed)
        unlisted = {each.step for each in run.checkpoints if each.identity not in listed}
        run.kept_for_source = [step for step in run.kept_for_source if step not in unlisted]


def keep_for_good(run: Run, checkpoints: Iterable[Checkpoint], listed: Collection[int]) -> None:
    """They may be of other work than the source's, so its saves replace only those that it has too."""
    _doubt(run, {each.serial: each.identity in listed for each in checkpoints})


def pass_on(run: Run, old: Checkpoint, new: Checkpoint) -> None:
    """A step that is copied anew stays in doubt, so that what the archive keeps does not depend on a copy's timing."""
    if old.serial in run.doubted:
        run.doubted[new.serial] = run.doubted.pop(old.serial)


def _doubt(run: Run, more: dict[int, bool]) -> None:
    doubted = run.doubted | more
    run.doubted = {each.serial: doubted[each.serial] for each in run.checkpoints if each.serial in doubted}
    note_departure(run)
