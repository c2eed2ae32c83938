"""The rules for a checkpoint that is copied into a run from another store. Pure.

An arrival belongs to no launch, so it outlives the process that fills it, and the next try goes on with it. No restore
sees it before its commit. It ends with that, with a rival copy of its step, or when an operator removes the run.
"""

from collections.abc import Collection

import msgspec

from shardline.coordinator.records import marks, rules
from shardline.errors import NotSavedError, RefusedError
from shardline.format import ancestry
from shardline.format.records import Arrival, Checkpoint, Retention, RetentionChange, Run
from shardline.protocol.copy_api import Copied, History, Offer

_ARRIVALS_MAX = 4
_KEEP_ALL = Retention(keep_last=1 << 30)
_NOTED_SEGMENTS_MAX = 8192
"""They take 300 kB of the run's record, and are up to 16 TiB. A later try copies any others again."""


def open_copy(run: Run, offer: Offer, vanished: Collection[str]) -> int:
    """Return the serial to store it under, or the one that it has been committed under."""
    wanted, is_archive = offer.checkpoint, offer.purpose != "copy"
    if is_archive:
        marks.keep_lost(run, offer)
    found = rules.find_step(run, wanted.step)
    must_move = is_archive and found and becomes_latest(run, offer) and found is not run.checkpoints[-1]
    is_there = found and found.identity == wanted.identity and not must_move
    if not is_there:
        _require_welcome(run, offer, vanished)
    if is_archive:  # so a job that has been replaced cannot commit after its successor
        run.arrivals = [each for each in run.arrivals if not each.is_archive or each.identity == wanted.identity]
    if found and is_there:
        if offer.purpose == "copy":
            marks.bring(run, offer)
        elif offer.purpose == "earlier":
            marks.follow_for_one(run, offer)
        return found.serial
    if not (arrival := next((each for each in run.arrivals if each.identity == wanted.identity), None)):
        arrival = Arrival(run.next_serial, wanted.step, wanted.identity, is_archive)
        run.arrivals = [*run.arrivals, arrival][-_ARRIVALS_MAX:]
        run.next_serial += 1
    return arrival.serial


def note(run: Run, serial: int, copied: Copied) -> None:
    if arrival := require_open(run, serial):
        room = _NOTED_SEGMENTS_MAX - sum(len(parts) for each in run.arrivals for parts in each.copied.values())
        for number, parts in copied.items():
            if number not in arrival.copied and (room := room - len(parts)) >= 0:
                arrival.copied[number] = parts


def commit(run: Run, offer: Offer, checkpoint: Checkpoint, vanished: Collection[str]) -> None:
    """A copy that becomes the latest fences the run's earlier launches, as an operator's rewind does."""
    if not require_open(run, checkpoint.serial):
        return
    _require_welcome(run, offer, vanished)
    run.arrivals = [each for each in run.arrivals if each.step != checkpoint.step]
    ancestry.note_copy(run, offer.history.lines)
    if offer.purpose == "copy":
        marks.bring(run, offer)
    if offer.purpose == "earlier":
        run.checkpoints = [each for each in run.checkpoints if each.step != checkpoint.step]
        marks.follow_for_one(run, offer)
    if not becomes_latest(run, offer):
        place = sum(each.step < checkpoint.step for each in run.checkpoints[:-1])
        run.checkpoints.insert(place, msgspec.structs.replace(checkpoint, is_redone=True, number=0))
        run.abandoned.append(checkpoint.serial)  # or retention would take it for the newest, by its serial
        ancestry.set_aside(run, checkpoint, offer.history.up_to(offer.checkpoint).lines)
        return
    if offer.purpose == "archive" and not offer.history.continues(History.of(run)):
        # Its record is too old to tell, and its steps may be the only copies. So their retention never lets them go.
        run.retention, run.earlier_retentions = _KEEP_ALL, []
        if _may_have_lost_latest(offer, History.of(run)):
            rules.set_kept(run, run.checkpoints[-1].step, True)
    rules.take_over_for_operator(run)
    if offer.purpose == "copy":
        intent = rules.Intent(is_import=True)
    else:
        run.abandoned += [each.serial for each in run.checkpoints if each.step > checkpoint.step]
        marks.follow(run, offer)
        intent = rules.Intent(retention=RetentionChange(**msgspec.structs.asdict(offer.history.retention)))
    ours = History.of(run)
    # A step that is fetched back only undoes part of a rewind. The steps beyond it are still ones that a user has left.
    is_back = offer.purpose == "copy" and ancestry.includes(ours.lines, checkpoint) and offer.history.continues(ours)
    rules.add_checkpoint(run, checkpoint, intent)
    ancestry.inherit(run, ours.lines if is_back else offer.history.lines)
    run.history = offer.history.id


def abort(run: Run, serial: int) -> None:
    run.arrivals = [each for each in run.arrivals if each.serial != serial]


def require_open(run: Run, serial: int) -> Arrival | None:
    """Return None if it has been committed."""
    arrival = next((each for each in run.arrivals if each.serial == serial), None)
    if not (arrival or any(each.serial == serial for each in run.checkpoints)):
        raise NotSavedError(f"The copy into run {run.name!r} was ended by another, or by `shardline rm`. Try again.")
    return arrival


def becomes_latest(run: Run, offer: Offer) -> bool:
    if offer.purpose == "earlier":
        return False
    return offer.purpose != "copy" or not run.checkpoints or offer.checkpoint.step > run.checkpoints[-1].step


def _may_have_lost_latest(offer: Offer, ours: History) -> bool:
    """A record from before format 7 does not say whether a user has left its highest step, or the store has lost it."""
    is_unproven = offer.purpose == "archive" and not offer.history.continues(ours)
    return is_unproven and ours.latest is not None and ours.latest.step == offer.history.highest_step


def _must_descend(offer: Offer, lines: ancestry.Lines) -> bool:
    """Only a job's first copy may overwrite the run. One that extends a line here is not, whatever the job recalls."""
    if offer.purpose == "overwrite":
        return ancestry.has_line_of(lines, offer.checkpoint) and not ancestry.includes(lines, offer.checkpoint)
    return offer.purpose != "copy"


def require_not_ended_by(run: Run, token: str, left: int | None, step: int) -> None:
    """A copy of this step must not end a snapshot that is further on, or that may be."""
    if left is None or left > step:
        what = "may have left a later snapshot" if left is None else f"has left a snapshot of step {left}"
        raise RefusedError(
            f"In the target, launch {token!r} {what} of run {run.name!r}, which step {step} would end. Commit it with "
            "`shardline flush`. If its hosts are gone, give it up with `shardline rewind`, or with "
            "`shardline rm --all` if the run has no step."
        )


def _require_welcome(run: Run, offer: Offer, vanished: Collection[str]) -> None:
    step, theirs, ours = offer.checkpoint.step, offer.history, History.of(run)
    old = rules.find_step(run, step)
    # An earlier step only takes the place of its older try. Any more room could be what a later commit needs.
    if offer.purpose == "earlier" and not (old and ours.latest and step < ours.latest.step and theirs.continues(ours)):
        raise RefusedError(f"Run {run.name!r} has changed in the archive, which has no place for step {step} now.")
    if old and (offer.purpose == "copy" or (offer.purpose == "earlier" and not marks.is_superseded(run, offer, old))):
        raise RefusedError(
            f"The target has a different checkpoint as step {step} of run {run.name!r}. Nothing was changed. "
            "Remove that one with `shardline rm`, or choose another store."
        )
    if _must_descend(offer, ours.lines) and not (theirs.continues(ours) or theirs.is_ahead_of_older(ours)):
        raise RefusedError(
            f"Step {step} does not descend from the archive's step {run.checkpoints[-1].step}, which is of another run "
            f"named {run.name!r}, or of work that this store has missed. {theirs.advice(run.checkpoints[-1].step)}"
        )
    if _may_have_lost_latest(offer, ours) and step == run.checkpoints[-1].step:
        raise RefusedError(
            f"The archive has the only copy of an earlier step {step} of run {run.name!r}, which this store removed or "
            "lost before its upgrade. It takes any other step. To replace that one, pass `overwrite=True`."
        )
    if old and old.identity != offer.checkpoint.identity and not marks.is_released(run, offer, old):
        rules.require_replaceable(run, step, rules.Intent(overwrite=offer.purpose in ("overwrite", "overwrite_steps")))
    if becomes_latest(run, offer) and (writers := rules.writers(run, vanished)):
        raise RefusedError(
            f"In the target, run {run.name!r} is being written by launch {writers[-1]!r}, and step {step} would become "
            "its latest. Stop that job first. If its hosts are gone, try again in a minute."
        )
    if offer.purpose == "copy" and becomes_latest(run, offer):
        for launch in (each for each in run.launches if rules.may_return_with_a_snapshot(run, each)):
            assert launch.unsaved
            require_not_ended_by(run, launch.token, launch.unsaved.step, step)
