"""Every change that a run's record can undergo. `Records.update` applies each in one catalog transaction.

    save:  open -> committed -> retired
                -> aborted

A save's bytes live exactly as long as its serial is in `live_serials`, and serials are never used again.

Joining and restoring change nothing for other launches. A launch takes the run over, and fences the older ones, only
when it opens a save or rewinds. Its first save must continue the run (`require_continuation`).
"""

from collections.abc import Collection, Iterable
from itertools import pairwise
from typing import NamedTuple

import msgspec

from shardline.coordinator.records import retention
from shardline.errors import InvalidInputError, LaunchError, NotFoundError, RefusedError
from shardline.format.records import (
    Attempt,
    Checkpoint,
    GivenPin,
    Launch,
    Muster,
    OpenSave,
    Pin,
    ResumePoint,
    Retention,
    RetentionChange,
    Run,
    SaveOutcome,
    Turn,
    Unsaved,
    describer_of,
)
from shardline.format.resuming import STALE_COMMITS, why_not_continuing

_LAUNCHES_KEPT = 64
_LAUNCHES_IN_FULL = 4
_FAILURES_KEPT = 8
_PINS_MAX, _SPARE_PINS_MAX = 1024, 64
"""A launch has few pins that repeat an answer, or that keep a retired checkpoint on the disks."""
_UNASKED_MAX = 64
_REWINDS_KEPT = 64
_CHANGE_IDS_KEPT = 16
_TURNS_KEPT = 16
_KEPT_STEPS_MAX = 1000
"""The kept steps are listed in the run's record, and etcd takes at most 1.5 MiB in one write."""


class Intent(NamedTuple):
    """What the ranks of a launch have resumed from, and the options with which they save."""

    resumed: Collection[tuple[ResumePoint, ...]] = ((),)
    """What each rank has resumed from. Ranks that agree need only one entry."""
    overwrite: bool = False
    is_import: bool = False
    retention: RetentionChange = RetentionChange()


class NotContinuingError(InvalidInputError):
    """A launch's first save would not continue the run."""


def find_launch(run: Run, token: str) -> Launch | None:
    return next((launch for launch in run.launches if launch.token == token), None)


def find_step(run: Run, step: int | None) -> Checkpoint | None:
    return next((each for each in reversed(run.checkpoints) if step in (None, each.step)), None)


def require_step(run: Run, step: int | None) -> Checkpoint:
    if checkpoint := find_step(run, step):
        return checkpoint
    if not run.checkpoints:
        raise NotFoundError(f"Run {run.name!r} has no checkpoint. `shardline ls` lists those that have.")
    raise NotFoundError(f"Run {run.name!r} has no step {step}; its latest is {run.checkpoints[-1].step}.")


def why_fenced(run: Run, launch: Launch | None) -> str:
    if launch is None:
        return f"This launch of run {run.name!r} is so old that the store has forgotten it."
    if not launch.read_only and _seniority(launch) < (run.writer_job or run.writer_epoch, run.writer_epoch):
        return f"Launch {launch.token!r} is fenced: a newer launch or a rewind has taken over run {run.name!r}."
    return ""


def why_undone(launch: Launch, attempt: Attempt) -> str:
    """Say why a restore by the same launch has cancelled this attempt, or return "".

    A restore discards the launch's earlier snapshots, unless it failed before it had chosen a checkpoint. A rewind
    aborts the launch's earlier saves too. If the restore then raises on all ranks, `release_pins` undoes the former.
    """
    if attempt.restores < launch.rewound:
        return f"The launch rewound the run before step {attempt.step} had committed."
    if attempt.is_snapshot and attempt.restores < launch.restores - launch.fruitless:
        return f"The launch restored, which discards its snapshot of step {attempt.step}."
    return ""


def may_be_given_back(launch: Launch, attempt: Attempt, rolled_back: int) -> bool:
    """Whether no restore since this snapshot is known to have returned. See `LaunchMember.rolled_back`."""
    return attempt.is_snapshot and attempt.restores >= max(launch.rewound, rolled_back)


def may_have_staged_work(run: Run, launch: Launch) -> bool:
    """Whether its hosts may hold a save or a snapshot that can still commit."""
    return launch.roster is not None and not (launch.read_only or launch.has_ended or why_fenced(run, launch))


def successors(run: Run, launch: Launch) -> list[Launch]:
    """The launches of newer jobs that have joined, and that will fence this one when they save."""
    return [each for each in run.launches if _job_of(each) > _job_of(launch) and may_have_staged_work(run, each)]


def begin_launch(run: Run, token: str, world_size: int, read_only: bool, active: Collection[str]) -> None:
    if find_launch(run, token):
        return
    # A launch is remembered while anyone may yet ask what became of its saves or restores.
    needed = {run.writer_epoch, *(checkpoint.epoch for checkpoint in run.checkpoints)}
    # A silent launch may only be cut off. A writer's `has_ended` does not rule that out, as a reader's does.
    silent = [old for old in run.launches if old.roster is not None and old.token not in active]
    needed.update([old.epoch for old in silent if old.read_only and not old.has_ended][-_LAUNCHES_KEPT:])
    needed.update([old.epoch for old in silent if not (old.read_only or why_fenced(run, old))][-_LAUNCHES_KEPT:])
    run.launches[:-_LAUNCHES_KEPT] = [
        old for old in run.launches[:-_LAUNCHES_KEPT] if old.epoch in needed or old.pins or old.token in active
    ]
    for old in run.launches[:-_LAUNCHES_IN_FULL]:
        if old.epoch != run.writer_epoch and (old.token not in active or why_fenced(run, old)):
            _drop_texts(old)
    run.launches.append(Launch(token, run.next_epoch, world_size, read_only))
    run.next_epoch += 1


def complete_launch(run: Run, token: str, roster: int, marks: bytes = b"") -> None:
    _unfenced(run, token).marks = marks
    _unfenced(run, token).roster = roster


def require_continuation(run: Run, launch: Launch, step: int, intent: Intent) -> None:
    """Raise unless the launch's first save or snapshot continues the run. It changes nothing.

    Every rank must pass, because a job whose restore raised on one rank may well have started afresh on all.
    """
    if launch.is_accepted or not run.checkpoints:
        return
    if intent.is_import:  # the command has checked this too, but a job may have committed since
        if step <= (highest := max(each.step for each in run.checkpoints)) and not intent.overwrite:
            raise NotContinuingError(f"Run {run.name!r} has reached step {highest}. Choose a higher --step.")
        if find_step(run, step):
            raise NotContinuingError(f"Run {run.name!r} has a step {step}. Choose another --step.")
        return
    for points in () if intent.overwrite else sorted(intent.resumed, key=len):
        judged = [msgspec.structs.replace(each, is_stale=_is_stale(run, launch, each.serial)) for each in points]
        if reason := why_not_continuing(run.name, step, judged):
            raise NotContinuingError(reason)


def accept(run: Run, token: str, attempt: Attempt, intent: Intent) -> bool:
    """Let a save or a snapshot take the run over, or raise.

    A launch joins the oldest job whose checkpoints its processes remember. Return False if that job is fenced. Raising
    would discard the change to the record, and the workers would never hear of the fence.
    """
    launch = _unfenced(run, token)
    _require_not_undone(launch, attempt)
    if not launch.is_accepted:
        # If the run is empty, any checkpoint that a process remembers was of an earlier run with this name.
        points = (each for points in intent.resumed for each in points if run.checkpoints or not each.serial)
        launch.job = min([_job_of(launch), *(each.job for each in points if each.job)])
        if why_fenced(run, launch):
            return False
    require_continuation(run, launch, attempt.step, intent)
    launch.is_accepted, launch.marks = True, b""
    launch.takes_snapshots |= attempt.is_snapshot
    _take_over(run, launch.job, launch.epoch)
    return True


def open_save(
    run: Run,
    token: str,
    attempt: Attempt,
    deadline_seconds: float,
    intent: Intent,
    sequence: int = 0,
    is_rescue: bool = False,
) -> int | None:
    """Let the upload of a save or a snapshot begin. Return the serial to store it under, or None as `accept` explains.

    A launch has one open save at a time, so this aborts any other.
    """
    if not accept(run, token, attempt, intent):
        return None
    require_replaceable(run, attempt.step, intent)
    launch = _unfenced(run, token)
    if launch.committed_sequence and sequence <= launch.committed_sequence:
        raise RefusedError(f"Step {attempt.step} is not committed, since a later save or snapshot has been.")
    if launch.open and launch.open.attempt != attempt:
        # A save is opened only once every rank has staged it, so each has given any earlier save up.
        abort_save(run, token, SaveOutcome(launch.open.attempt, "failed", "The ranks went on to another save."))
    if launch.open is None:
        launch.open = OpenSave(attempt, run.next_serial, deadline_seconds, sequence, is_rescue)
        run.next_serial += 1
    return launch.open.serial


def commit_save(run: Run, token: str, checkpoint: Checkpoint, warnings: tuple[str, ...], intent: Intent) -> None:
    launch = _unfenced(run, token)
    if launch.open is None or launch.open.serial != checkpoint.serial:
        raise LaunchError("The save was aborted before it could commit.")
    _require_not_undone(launch, launch.open.attempt)
    require_replaceable(run, step := checkpoint.step, intent)
    if run.checkpoints and run.checkpoints[-1].step < step:  # the step was trained again, so forget the rewind to it
        run.rewinds.pop(step, None)
    if (replaced := find_step(run, step)) and not replaced.is_rescue:  # a rescue must not cost an ordinary checkpoint
        checkpoint = msgspec.structs.replace(checkpoint, is_rescue=False)
    _note_turn(run, Turn(checkpoint.serial))
    run.checkpoints = [*(old for old in run.checkpoints if old.step != step), checkpoint]
    if not intent.is_import:
        run.retention = retention.changed(run.retention, intent.retention)
        warnings += _keep_if_periodic(run, step)
        run.checkpoints = retention.survivors(run)
    _set_abandoned(run, sorted({each.serial for each in run.checkpoints}.intersection(run.abandoned)))
    point = ResumePoint(step, checkpoint.serial, _job_of(launch))
    outcome = SaveOutcome(launch.open.attempt, "committed", warnings=warnings, point=point).abridged()
    if outcome.attempt.is_snapshot:
        launch.last_snapshot_commit = outcome
        if outcome.attempt.restores < launch.restores:
            launch.overtaken = launch.restores
    else:
        launch.last_commit, launch.last_snapshot_commit = outcome, None
    launch.committed_sequence, launch.open = launch.open.sequence, None


def beside_commit(before: Run, changed: Run, committed: Run) -> Run | None:
    """Combine a change and a save's commit, each made to `before`, as if the change had come first.

    Return None unless the change is confined to other launches, as joining and restoring are, or removes older
    checkpoints, which may be what makes room for the commit.
    """
    removed = {each.serial for each in before.checkpoints} - {each.serial for each in changed.checkpoints}
    if changed.checkpoints[-1:] != before.checkpoints[-1:]:
        return None
    before, committed = _without(before, removed), _without(committed, removed)
    writer = writer_of(committed)
    is_confined = msgspec.structs.replace(changed, launches=before.launches, next_epoch=before.next_epoch) == before
    if not is_confined or find_launch(changed, writer.token) != find_launch(before, writer.token):
        return None
    launches = [writer if each.epoch == writer.epoch else each for each in changed.launches]
    combined = msgspec.structs.replace(committed, launches=launches, next_epoch=changed.next_epoch)
    return _retire_anew(before, combined) if removed else combined


def _retire_anew(before: Run, committed: Run) -> Run:
    """Take back what the commit has retired, if retention has room for it now that other checkpoints are removed."""
    latest = committed.checkpoints[-1]
    whole = msgspec.structs.replace(
        committed,
        checkpoints=[*(each for each in before.checkpoints if each.step != latest.step), latest],
        abandoned=before.abandoned,
        kept_abandoned=before.kept_abandoned,
    )
    staying = {each.serial for each in (*committed.checkpoints, *retention.survivors(whole))}
    if len(staying) == len(committed.checkpoints):
        return committed
    whole.checkpoints = [each for each in whole.checkpoints if each.serial in staying]
    _set_abandoned(whole, sorted(staying.intersection(before.abandoned)))
    return whole


def writer_of(run: Run) -> Launch:
    """The launch that has saved the latest checkpoint."""
    return next(each for each in run.launches if each.epoch == run.checkpoints[-1].epoch)


def set_kept(run: Run, step: int, is_kept: bool) -> None:
    serial = require_step(run, step).serial
    if is_kept:
        _keep(run, step)
    elif step in run.kept_steps:
        run.kept_steps.remove(step)
    run.kept_abandoned = [each for each in run.abandoned if (is_kept if each == serial else each in run.kept_abandoned)]
    if step in run.periodic_steps:
        run.periodic_steps.remove(step)


def remove_checkpoints(
    run: Run, serials: Collection[int], gives_up: bool = False, vanished: Collection[str] = ()
) -> None:
    """With `gives_up`, an operator has agreed that kept steps and the latest may go too.

    `vanished` has the tokens of the launches whose jobs have long been gone. Their open saves do not prevent that.
    """
    readers = {pin.checkpoint.serial: launch.token for launch in run.launches for pin in launch.pins if pin.checkpoint}
    doomed = [each for each in run.checkpoints if each.serial in serials]
    for checkpoint in doomed:
        what = f"Nothing was removed: step {checkpoint.step} of run {run.name!r}"
        if checkpoint is run.checkpoints[-1] and not gives_up:
            raise RefusedError(
                f"{what} is the latest, which a restart would resume from. To undo it, use `shardline rewind`. "
                "If it is lost, add --lost. To remove the whole run, use --all."
            )
        if checkpoint.serial in readers:
            raise RefusedError(f"{what} is being read by launch {readers[checkpoint.serial]!r}.")
        if checkpoint.step in run.kept_steps and not gives_up:
            raise RefusedError(f"{what} is kept. Release it with `shardline keep --undo` first.")
    if doomed and doomed[-1] is run.checkpoints[-1]:
        _give_up_latest(run, [each for each in run.checkpoints if each.serial not in serials], vanished)
    rest = _without(run, serials)
    run.checkpoints, run.kept_steps, run.periodic_steps = rest.checkpoints, rest.kept_steps, rest.periodic_steps


def remove_run(run: Run, serials: Collection[int], vanished: Collection[str] = ()) -> None:
    """Remove all checkpoints, which must be among those that the operator saw, and what the run had been told to keep.

    The record itself stays for good. It tells a node that was away to delete the run. And since serials and epochs go
    on counting, a new run of this name meets none of the old one's folders, and the old launches stay fenced.
    """
    if unseen := [each.step for each in run.checkpoints if each.serial not in serials]:
        raise RefusedError(f"Run {run.name!r} is being written: it has just committed step {unseen[-1]}.")
    if run.checkpoints:  # otherwise the request is a repeat, and a new run may be starting
        remove_checkpoints(run, serials, gives_up=True, vanished=vanished)
        if readable(run):
            raise RefusedError(f"Nothing was removed: a retired step of run {run.name!r} is still being read.")
        run.retention, run.rewinds = Retention(), {}
        _set_abandoned(run, [])
    elif not serials and has_parked_parts(run, vanished):
        _give_up_latest(run, [], vanished)
        run.retention = Retention()


def has_parked_parts(run: Run, vanished: Collection[str]) -> bool:
    """Whether a dead job has left the commit of a snapshot open."""
    return any(each.open and each.open.attempt.is_snapshot and each.token in vanished for each in run.launches)


def is_removed(run: Run) -> bool:
    """Whether an operator has removed the run's last checkpoint, and no job has begun to save in it since."""
    is_taken_over = run.writer_epoch > 0 and all(each.epoch != run.writer_epoch for each in run.launches)
    return is_taken_over and not run.checkpoints


def abort_save(run: Run, token: str, outcome: SaveOutcome) -> None:
    launch = find_launch(run, token)
    if launch is None or any(known.attempt == outcome.attempt for known in outcomes(launch)):
        return
    if launch.open and launch.open.attempt == outcome.attempt:
        launch.open = None
    if not outcome.attempt.is_snapshot:  # a snapshot outlives a failed commit, and may be opened again
        launch.failures = [*launch.failures, outcome][-_FAILURES_KEPT:]


def set_ended(run: Run, token: str, has_ended: bool, unsaved: Unsaved | None = None) -> None:
    if launch := find_launch(run, token):
        launch.has_ended, launch.unsaved = has_ended, unsaved


def has_left_unsaved(run: Run, launch: Launch) -> bool:
    """Whether it has ended with a snapshot that a restart must wait for, or warn of."""
    return launch.unsaved is not None and not why_fenced(run, launch)


def warn_restore(run: Run, token: str, number: int, warning: str) -> None:
    if launch := find_launch(run, token):
        warned = (msgspec.structs.replace(pin, warning=warning) if pin.number == number else pin for pin in launch.pins)
        launch.pins = list(warned)


def outcomes(launch: Launch) -> list[SaveOutcome]:
    """The outcomes of the launch's saves.

    One commit is enough: no later save commits until all ranks have heard of it.
    """
    return [launch.last_commit, *launch.failures] if launch.last_commit else launch.failures


def pin_restore(
    run: Run,
    token: str,
    number: int,
    step: int | None,
    rewinds: bool = False,
    overwrite: bool = False,
    store_refusal: str = "",
) -> None:
    """Choose and pin the checkpoint for a launch's n-th restore. This happens once, even if the pin has since gone.

    `store_refusal` says why the store has just refused to record this restore's rewind.
    """
    launch = find_launch(run, token)
    if launch is None or (number < launch.restores and number not in launch.unasked):
        return
    checkpoint = find_step(run, step) or (None if rewinds else _find_described(run, launch, step))
    refusal = store_refusal or (_rewind_launch(run, launch, number, step, overwrite) if rewinds else "")
    found, serial = (checkpoint.step, checkpoint.serial) if checkpoint else (0, 0)
    point = ResumePoint(found, serial, _job_of(launch), _is_stale(run, launch, serial))
    pin = Pin(number, step, None if refusal else checkpoint, rewinds, refusal, point, bool(store_refusal))
    _add_pin(run, launch, pin)
    unasked = [*launch.unasked, *range(launch.restores, number)[-_UNASKED_MAX:]]
    launch.unasked = [each for each in unasked if each != number][-_UNASKED_MAX:]
    discarding = max(launch.restores - launch.fruitless, 0 if pin.is_fruitless else number + 1)
    launch.restores = max(launch.restores, number + 1)
    launch.fruitless = launch.restores - discarding
    if launch.open and launch.open.attempt.is_snapshot and why_undone(launch, launch.open.attempt):
        launch.open = None


def put_back_pins(run: Run, token: str, given: Iterable[GivenPin]) -> None:
    """Make up for a rollback of the catalog that has undone pins, so that no rank gets another answer than the rest.

    A pin need not reach the witnesses, so such a rollback can go unnoticed. If the answer cannot be given again, or no
    rank remembers it, the restore counts as one whose pin has expired.
    """
    if (launch := find_launch(run, token)) is None:
        return
    for pin in given:
        if pin.number < launch.restores and pin.number not in launch.unasked:
            continue
        checkpoint = readable(run).get(pin.point.serial)
        if not pin.is_refused and (checkpoint or not pin.point.serial):
            again = Pin(pin.number, pin.asked_step, checkpoint, pin.is_rewind, "", pin.point)
            _add_pin(run, launch, again)
        launch.unasked = [each for each in launch.unasked if each != pin.number]
        added = max(pin.number + 1 - launch.restores, 0)
        launch.restores, launch.fruitless = launch.restores + added, launch.fruitless + added


def note_muster(run: Run, token: str, term: int) -> None:
    if (launch := find_launch(run, token)) and launch.world_size > 1:
        launch.muster = Muster(term, max((each.serial for each in run.checkpoints), default=0))


def closed_ranks(launch: Launch) -> set[int]:
    return {8 * index + bit for index, byte in enumerate(launch.closed) for bit in range(8) if byte >> bit & 1}


def note_closed(run: Run, token: str, ranks: Iterable[int], given: Iterable[GivenPin]) -> None:
    """These ranks restore no more, so once the record has their last pins, no later leader needs to hear them."""
    put_back_pins(run, token, given)
    if launch := find_launch(run, token):
        bits = sum(1 << rank for rank in closed_ranks(launch).union(ranks))
        launch.closed = bits.to_bytes((bits.bit_length() + 7) // 8, "little")


def may_have_had_another_answer(
    run: Run, token: str, number: int, step: int | None, rewinds: bool, term: int, commit_term: int
) -> bool:
    """Whether a rank that this leader has not heard may have had another answer to this restore than it would get now.

    That takes a pin which a rollback has undone, and a rollback ends the term. One that undoes a commit is noticed, so
    the answer can differ only if a later term has made or settled one. But a rewind may also have been refused.
    """
    launch = find_launch(run, token)
    if launch is None or launch.world_size == 1 or (number < launch.restores and number not in launch.unasked):
        return False
    if rewinds:
        return launch.muster.term < term
    if launch.epoch == run.writer_epoch or commit_term <= launch.muster.term:  # its own commits had all of its ranks
        return False
    return step is None or any(each.step == step and each.serial > launch.muster.serial for each in run.checkpoints)


def expire_restore(run: Run, token: str, number: int) -> None:
    """Every rank that comes to this restore gets `PinExpiredError`."""
    put_back_pins(run, token, [GivenPin(number, None, False, ResumePoint(), is_refused=True)])


def rewind(run: Run, step: int, overwrite: bool) -> None:
    """An operator's rewind. It takes an epoch of its own, which fences every launch so far."""
    _make_latest(run, require_step(run, step), run.next_epoch, overwrite)
    _take_over(run, 0, run.next_epoch)
    run.next_epoch += 1


def note_change(run: Run, change_id: int) -> None:
    run.change_ids = [*run.change_ids, change_id][-_CHANGE_IDS_KEPT:]


def is_fenced_by_a_rewind(before: Run, run: Run) -> bool:
    """Whether a launch's rewind has just fenced another. Even one that has ended may only be cut off."""
    rewound = {each.epoch: each.rewound for each in before.launches}
    return any(each.rewound > rewound.get(each.epoch, 0) for each in run.launches) and any(
        why_fenced(run, each) and not why_fenced(before, each) for each in before.launches
    )


def release_pins(run: Run, token: str, numbers: Collection[int], rolled_back: int | None = None) -> None:
    """`rolled_back` is given if these restores have ended on every rank. Later snapshots then stay after all."""
    if launch := find_launch(run, token):
        launch.pins = [pin for pin in launch.pins if pin.number not in numbers]
        if rolled_back is not None:
            launch.marks = b""
        if rolled_back is not None and all(pin.is_fruitless for pin in launch.pins):
            give_back(run, token, rolled_back, has_ended=True)


def let_return(run: Run, token: str, restores: int) -> None:
    """Let that restore of the launch return, counted from 1. It bars again any snapshot that was given back."""
    if (launch := find_launch(run, token)) and restores > launch.overtaken:
        launch.returning = max(launch.returning, restores)
        launch.fruitless = min(launch.fruitless, max(launch.restores - restores, 0))
        if launch.open and launch.open.attempt.is_snapshot and why_undone(launch, launch.open.attempt):
            launch.open = None


def give_back(run: Run, token: str, rolled_back: int, has_ended: bool) -> None:
    """Let the snapshots commit again that no restore has discarded by returning, whatever silent ranks have done.

    `has_ended` says that no rank is silent or still restores, so a leave to return that none has used is void.
    """
    if launch := find_launch(run, token):
        if has_ended:
            launch.returning = min(launch.returning, rolled_back)
        launch.fruitless = max(launch.fruitless, launch.restores - max(rolled_back, launch.rewound, launch.returning))


def readable(run: Run) -> dict[int, Checkpoint]:
    """The checkpoints that may be read, by serial. A pinned one stays readable after retention has retired it."""
    pinned = (pin.checkpoint for launch in run.launches for pin in launch.pins if pin.checkpoint)
    return {checkpoint.serial: checkpoint for checkpoint in (*run.checkpoints, *pinned)}


def open_serials(run: Run) -> list[int]:
    return [launch.open.serial for launch in run.launches if launch.open]


def live_serials(run: Run) -> tuple[int, ...]:
    return (*readable(run), *open_serials(run))


def _add_pin(run: Run, launch: Launch, pin: Pin) -> None:
    """Make room by folding two equal answers in a row into one pin. Beyond the bounds, the oldest pins go."""
    pins, replace = list(launch.pins), msgspec.structs.replace
    for place, (old, new) in enumerate(pairwise(pins) if len(pins) >= _SPARE_PINS_MAX else ()):
        is_next = old.number + 1 == new.number - new.repeats
        if is_next and replace(old, number=new.number, repeats=new.repeats) == new:
            pins[place : place + 2] = [replace(new, repeats=old.repeats + 1 + new.repeats)]
            break
    listed = {each.serial for each in run.checkpoints}
    pinned = dict.fromkeys(each.checkpoint.serial for each in (*pins, pin) if each.checkpoint)
    doomed = [serial for serial in pinned if serial not in listed][:-_SPARE_PINS_MAX]
    pins = [each for each in pins if not (each.checkpoint and each.checkpoint.serial in doomed)]
    launch.pins = [*pins, pin][-_PINS_MAX:]
    if pin.is_rewind and not pin.is_fruitless:  # in a run with no checkpoint, it goes back to the start
        launch.rewound = max(launch.rewound, pin.number + 1)


def _find_described(run: Run, launch: Launch, step: int | None) -> Checkpoint | None:
    """A checkpoint that the launch has described stays pinned for its next restore, even if it has been retired."""
    pins = (pin for each in run.launches if each.token.startswith(describer_of(launch.epoch)) for pin in each.pins)
    return next((pin.checkpoint for pin in pins if pin.checkpoint and pin.checkpoint.step == step), None)


def _rewind_launch(run: Run, launch: Launch, number: int, step: int | None, overwrite: bool) -> str:
    """Return the reason if the launch may not rewind."""
    if reason := "A read-only launch cannot rewind." if launch.read_only else why_fenced(run, launch):
        return reason
    saves = [each.attempt for each in (launch.open, launch.last_commit, launch.last_snapshot_commit) if each]
    if number < launch.restores or any(attempt.restores > number for attempt in saves):
        return "The launch has gone on since it asked for this rewind."
    if checkpoint := find_step(run, step):
        try:
            _make_latest(run, checkpoint, _job_of(launch), overwrite)
        except RefusedError as error:
            return str(error)
    if checkpoint or step is None:  # in a run with no checkpoint, it goes back to the start
        _take_over(run, launch.job, launch.epoch)
    return ""


def _make_latest(run: Run, checkpoint: Checkpoint, job: int, overwrite: bool) -> None:
    step = checkpoint.step
    progress = [each.step for each in run.checkpoints if each.serial >= run.rewinds.get(step, run.next_serial)]
    if progress and not overwrite:
        raise RefusedError(
            f"Run {run.name!r} was rewound to step {step} before, and has since committed step {progress[-1]}. "
            "A script that rewinds at every start would discard its progress each time. Take the rewind out, or "
            "if you do want to go back again, pass `overwrite=True` (to `shardline rewind`, --overwrite)."
        )
    _note_turn(run, Turn(checkpoint.serial, job))
    run.checkpoints = [*(each for each in run.checkpoints if each != checkpoint), checkpoint]
    # A rewind to an abandoned checkpoint undoes an earlier one, so the steps that led up to it count again.
    before = set() if checkpoint.serial in run.abandoned else set(run.abandoned)
    past = (
        each for each in run.checkpoints if each.serial > checkpoint.serial or each.step > step or each.serial in before
    )
    _set_abandoned(run, [each.serial for each in past])
    others = [each for each in run.rewinds.items() if each[0] != step]
    run.rewinds = dict([*others, (step, run.next_serial)][-_REWINDS_KEPT:])


def _set_abandoned(run: Run, serials: list[int]) -> None:
    run.abandoned, run.kept_abandoned = serials, [each for each in serials if each in run.kept_abandoned]


def _without(run: Run, serials: Collection[int]) -> Run:
    steps = {each.step for each in run.checkpoints if each.serial in serials}
    return msgspec.structs.replace(
        run,
        checkpoints=[each for each in run.checkpoints if each.serial not in serials],
        kept_steps=[step for step in run.kept_steps if step not in steps],
        periodic_steps=[step for step in run.periodic_steps if step not in steps],
    )


def _give_up_latest(run: Run, remaining: list[Checkpoint], vanished: Collection[str]) -> None:
    """Like an operator's rewind this fences every launch so far, in case one that seemed to have ended was cut off."""
    present = (each for each in run.launches if each.token not in vanished)
    if writers := [each.token for each in present if each.open or may_have_staged_work(run, each)]:
        raise RefusedError(
            f"Nothing was removed: run {run.name!r} is being written by launch {writers[-1]!r}. Stop that job first. "
            "If its hosts are gone, try again in a minute."
        )
    if remaining:
        history = [each for each in remaining if each.serial not in run.abandoned]
        newest = max(history, key=lambda each: each.serial, default=remaining[-1])  # rewinds reorder the list
        _make_latest(run, newest, run.next_epoch, overwrite=True)
    _take_over(run, 0, run.next_epoch)
    run.next_epoch += 1


def _take_over(run: Run, job: int, epoch: int) -> None:
    run.writer_job, run.writer_epoch = job, epoch
    for launch in run.launches:
        if why_fenced(run, launch):
            launch.open, launch.failures = None, []


def _drop_texts(launch: Launch) -> None:
    """A host that was cut off may yet ask what became of a save. But the warnings of many restarts would fill etcd."""
    launch.last_commit = launch.last_commit and launch.last_commit.in_brief()
    launch.last_snapshot_commit = launch.last_snapshot_commit and launch.last_snapshot_commit.in_brief()
    launch.failures, launch.marks = [each.in_brief() for each in launch.failures], b""


def _require_not_undone(launch: Launch, attempt: Attempt) -> None:
    if reason := why_undone(launch, attempt):
        raise LaunchError(reason)


def _job_of(launch: Launch) -> int:
    return launch.job or launch.epoch


def _seniority(launch: Launch) -> tuple[int, int]:
    return _job_of(launch), launch.epoch


def _turns(run: Run) -> list[Turn]:
    """List the run's latest checkpoints over time, from serial 0 for none. Older records lack `turns`, so derive it."""
    return run.turns if run.turns and run.checkpoints else [Turn(0), *(Turn(each.serial) for each in run.checkpoints)]


def _note_turn(run: Run, turn: Turn) -> None:
    """Drop an equal turn first, so that a script which repeats one rewind does not push the others out of the list."""
    run.turns = [*(each for each in _turns(run) if each != turn), turn][-_TURNS_KEPT:]


def _is_stale(run: Run, launch: Launch, serial: int) -> bool:
    """Whether the run has had too many commits, or somebody else's rewind, since this checkpoint was its latest.

    Rescued commits count too. A job that is preempted more often than it commits makes all its progress by them.
    """
    commits = 0
    for turn in reversed(_turns(run)):
        if turn.serial == serial:
            return False
        commits += not turn.rewound_by
        if commits >= STALE_COMMITS or turn.rewound_by not in (0, _job_of(launch)):
            break
    return True


def is_protected(run: Run, step: int) -> bool:
    """Whether an operator has kept this step, so that only a job with `overwrite` may replace it."""
    old = find_step(run, step) if step in run.kept_steps and step not in run.periodic_steps else None
    return old is not None and (old.serial not in run.abandoned or old.serial in run.kept_abandoned)


def require_replaceable(run: Run, step: int, intent: Intent) -> None:
    if is_protected(run, step) and not intent.overwrite:
        would_a_rewind_help = require_step(run, step).serial not in run.abandoned
        raise RefusedError(
            f"An operator has kept step {step} of run {run.name!r}, and this save would replace it. To allow that, "
            f"release it with `shardline keep --undo`{', or rewind to an earlier step' * would_a_rewind_help}."
        )


def _keep_if_periodic(run: Run, step: int) -> tuple[str, ...]:
    """Return the warnings for the save."""
    if run.retention.keep_every and step % run.retention.keep_every == 0 and step not in run.kept_steps:
        try:
            _keep(run, step)
        except RefusedError as error:
            return (f"`keep_every` was not obeyed. {error}",)
        run.periodic_steps.append(step)
    return ()


def _keep(run: Run, step: int) -> None:
    if step not in run.kept_steps:
        if len(run.kept_steps) >= _KEPT_STEPS_MAX:
            raise RefusedError(f"A run can keep {_KEPT_STEPS_MAX} steps. Release some with `shardline keep --undo`.")
        run.kept_steps.append(step)


def _unfenced(run: Run, token: str) -> Launch:
    launch = find_launch(run, token)
    if (reason := why_fenced(run, launch)) or launch is None:
        raise LaunchError(reason)
    return launch
