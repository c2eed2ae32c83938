"""Every change that a run's record can undergo. `Records.update` applies each in one catalog transaction.

    save:  open -> committed -> retired
                -> aborted

A save's bytes live exactly as long as its serial is in `live_serials`, and serials are never used again.

Joining and restoring change nothing for other launches. A launch takes the run over, and fences the older ones, only
when it opens a save or rewinds. Its first save must continue the run (`require_continuation`). If it has
restored a snapshot from memory, it then adopts that one, which can still commit until a newer commit or a rewind.
"""

from collections.abc import Collection
from itertools import pairwise
from typing import NamedTuple

import msgspec

from shardline.coordinator.records import retention
from shardline.errors import InvalidInputError, LaunchError, NotFoundError, RefusedError
from shardline.format.records import (
    Attempt,
    Checkpoint,
    Held,
    Launch,
    OpenSave,
    Pin,
    ResumePoint,
    Retention,
    RetentionChange,
    Run,
    SaveOutcome,
    Turn,
    Unsaved,
    Want,
    abridge,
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
    if not launch.read_only and seniority(launch) < (run.writer_job or run.writer_epoch, run.writer_epoch):
        return f"Launch {launch.token!r} is fenced: a newer launch or a rewind has taken over run {run.name!r}."
    return ""


def is_void(run: Run, launch: Launch) -> bool:
    """Whether it can commit nothing more: it is fenced, and no newer launch has adopted a snapshot of it."""
    return bool(why_fenced(run, launch)) and not launch.adopted


def why_undone(launch: Launch, attempt: Attempt) -> str:
    """A rewind aborts its launch's earlier saves and snapshots. Any other restore only reads."""
    if attempt.restores < launch.rewound:
        return f"The launch rewound the run before step {attempt.step} had committed."
    return ""


def may_have_staged_work(run: Run, launch: Launch) -> bool:
    """Whether its hosts may hold a save or a snapshot that can still commit."""
    return launch.roster is not None and not (launch.read_only or launch.has_ended or is_void(run, launch))


def successors(run: Run, launch: Launch) -> list[Launch]:
    """The launches of newer jobs that have joined, and that will fence this one when they save."""
    return [each for each in run.launches if _job_of(each) > _job_of(launch) and may_have_staged_work(run, each)]


def begin_launch(run: Run, token: str, world_size: int, read_only: bool, active: Collection[str]) -> None:
    if find_launch(run, token):
        return
    # A launch is remembered while anyone may yet ask what became of its saves or restores.
    needed = {run.writer_epoch, *(checkpoint.epoch for checkpoint in run.checkpoints)}
    needed.update(old.epoch for old in run.launches if old.adopted)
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
        judged = [
            msgspec.structs.replace(each, is_stale=_is_stale(run, launch, _serial_of(run, each))) for each in points
        ]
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
    if not launch.is_accepted:
        _adopt(run, launch, [each for points in intent.resumed for each in points])
    launch.is_accepted, launch.marks, launch.restored = True, b"", None
    launch.takes_snapshots |= attempt.is_snapshot
    _fence(run, launch.job, launch.epoch)
    return True


def disown(run: Run, token: str) -> None:
    """Give up the launch's adopted snapshot."""
    if (launch := find_launch(run, token)) and launch.adopted:
        launch.adopted, launch.open = 0, None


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
    if not (launch := _with_adopted(run, token, attempt, sequence)):
        if not accept(run, token, attempt, intent):
            return None
        launch = _unfenced(run, token)
    require_replaceable(run, attempt.step, intent)
    if launch.committed_sequence and sequence <= launch.committed_sequence:
        raise RefusedError(f"Step {attempt.step} is not committed, since a later save or snapshot has been.")
    if launch.open and launch.open.attempt != attempt:
        # A save is opened only once every rank has staged it, so each has given any earlier save up.
        abort_save(run, token, SaveOutcome(launch.open.attempt, "failed", "The ranks went on to another save."))
    if launch.open is None:
        launch.open = OpenSave(attempt, run.next_serial, deadline_seconds, sequence, is_rescue)
        run.next_serial += 1
    return launch.open.serial


def commit_save(
    run: Run, token: str, checkpoint: Checkpoint, warnings: tuple[str, ...], intent: Intent, plan_digest: bytes = b""
) -> None:
    if not ((launch := find_launch(run, token)) and launch.adopted):
        launch = _unfenced(run, token)
    if launch.open is None or launch.open.serial != checkpoint.serial:
        raise LaunchError("The save was aborted before it could commit.")
    _require_not_undone(launch, launch.open.attempt)
    require_replaceable(run, step := checkpoint.step, intent)
    warnings += add_checkpoint(run, checkpoint, intent)
    checkpoint = run.checkpoints[-1]
    point = ResumePoint(step, checkpoint.serial, _job_of(launch))
    outcome = SaveOutcome(launch.open.attempt, "committed", warnings=warnings, point=point).abridged()
    if outcome.attempt.is_snapshot:
        launch.last_snapshot_commit = outcome
    else:
        launch.last_commit, launch.last_snapshot_commit = outcome, None
    launch.committed_sequence, launch.open = launch.open.sequence, None
    for each in run.launches:
        each.pins = [_with_commit(pin, checkpoint, launch.committed_sequence, plan_digest) for pin in each.pins]
        if seniority(each) < seniority(launch) or (each is launch and launch.committed_sequence >= launch.adopted):
            disown(run, each.token)


def add_checkpoint(run: Run, checkpoint: Checkpoint, intent: Intent) -> tuple[str, ...]:
    """Make it the latest, apply retention, and return the warnings."""
    step, warnings, history = checkpoint.step, tuple[str, ...](), history_of(run)
    if run.checkpoints and run.checkpoints[-1].step < step:  # the step was trained again, so forget the rewind to it
        run.rewinds.pop(step, None)
    if (replaced := find_step(run, step)) and not replaced.is_rescue:  # a rescue must not cost an ordinary checkpoint
        checkpoint = msgspec.structs.replace(checkpoint, is_rescue=False)
    if run.highest_step is None or step > run.highest_step:
        run.highest_step = step
    else:
        checkpoint = msgspec.structs.replace(checkpoint, is_redone=True)
    _note_turn(run, Turn(checkpoint.serial))
    run.checkpoints = [*(old for old in run.checkpoints if old.step != step), checkpoint]
    # A job that goes on in an archive parts from the run that was archived there, which must not replace its steps.
    run.history, run.is_archive = checkpoint.identity if run.is_archive else history, False
    if not intent.is_import:
        warnings += retention.adopt(run, intent.retention)
        warnings += _keep_if_periodic(run, step)
        run.checkpoints = retention.survivors(run)
    _set_abandoned(run, sorted({each.serial for each in run.checkpoints}.intersection(run.abandoned)))
    return warnings


def history_of(run: Run) -> int:
    """The `identity` of the run's first checkpoint, or 0 while it has none. In an older record, its oldest will do."""
    stored = (each for each in run.checkpoints if each.manifest)
    oldest = min(stored, key=lambda each: each.serial, default=None)
    return (run.history or oldest.identity) if oldest else 0


def writers(run: Run, vanished: Collection[str]) -> list[str]:
    """The tokens of the launches that may be saving."""
    present = (each for each in run.launches if each.token not in vanished)
    return [each.token for each in present if each.open or may_have_staged_work(run, each)]


def take_over_for_operator(run: Run) -> None:
    """Take an epoch of no launch, which fences every launch so far."""
    _take_over(run, 0, run.next_epoch)
    run.next_epoch += 1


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
        run.retention, run.earlier_retentions, run.rewinds = Retention(), [], {}
        run.arrivals = []
        _set_abandoned(run, [])
    elif not serials and may_have_left_work(run, vanished):
        _give_up_latest(run, [], vanished)
        run.retention, run.arrivals = Retention(), []


def may_have_left_work(run: Run, vanished: Collection[str]) -> bool:
    """Whether a dead job may have left a snapshot in its hosts, or anybody half an upload or copy."""
    dead = (each for each in run.launches if each.token in vanished and not is_void(run, each))
    return bool(run.arrivals) or any(each.takes_snapshots or each.open for each in dead)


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


def note_archive(run: Run, token: str, trouble: str) -> None:
    for launch in run.launches:
        launch.archive_trouble = abridge(trouble) if launch.token == token else ""


def has_left_unsaved(run: Run, launch: Launch) -> bool:
    """Whether it has ended with a snapshot that a restart must wait for, or warn of."""
    return launch.unsaved is not None and not is_void(run, launch)


def warn_restore(run: Run, token: str, number: int, warning: str) -> None:
    if warning and (launch := find_launch(run, token)):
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
    want: Want = "commit",
    held: Held | None = None,
) -> None:
    """Choose and pin the checkpoint for a launch's n-th restore. This happens once, even if the pin has since gone.

    `store_refusal` says why the store has just refused to record this restore's rewind.
    """
    launch = find_launch(run, token)
    if launch is None or (number < launch.restores and number not in launch.unasked):
        return
    checkpoint = find_step(run, step) or (None if rewinds else _find_described(run, launch, step))
    refusal = store_refusal or (_rewind_launch(run, launch, number, step, overwrite) if rewinds else "")
    pin = Pin(number, step, None, rewinds, refusal, is_refused_by_store=bool(store_refusal), want=want)
    _add_pin(run, launch, _answered(run, launch, pin, checkpoint, held))
    unasked = [*launch.unasked, *range(launch.restores, number)[-_UNASKED_MAX:]]
    launch.unasked = [each for each in unasked if each != number][-_UNASKED_MAX:]
    launch.restores = max(launch.restores, number + 1)
    if launch.open and launch.open.attempt.is_snapshot and launch.open.attempt.restores <= number:
        launch.open = None  # The snapshot stays, and is opened again unless it was a timer that began this commit.


def settle_pin(run: Run, token: str, number: int, refusal: str = "") -> None:
    """Let all ranks return the snapshot that they have read, or with a `refusal` have all raise."""
    for launch, place, pin in _tentative(run, token, number):
        launch.pins[place] = msgspec.structs.replace(
            pin, is_tentative=False, refusal=refusal, is_refused_by_store=bool(refusal)
        )


def pin_anew(run: Run, token: str, number: int, held: Held | None, warning: str) -> None:
    """Answer a tentative restore with this snapshot, or else with the latest commit.

    If that is the commit of what the ranks have been reading, they keep their bytes.
    """
    for launch, place, pin in _tentative(run, token, number):
        assert pin.held
        latest, replace = find_step(run, None), msgspec.structs.replace
        if held is None and latest is None:
            refusal = (
                f"The snapshot of step {pin.held.step} was lost while it was being read, and run {run.name!r} has no "
                f"commit. The state may have been overwritten in part, so make it anew. {warning}"
            )
            settle_pin(run, token, number, refusal.strip())
        elif held is None and latest and pin.checkpoint and pin.checkpoint.serial == latest.serial:
            launch.pins[place] = replace(_answered(run, launch, pin, latest, None), held=pin.held, warning=warning)
        elif held != pin.held:
            if pin.want == "held" and not warning:
                warning = (
                    f"A restore did not wait for the snapshot of step {pin.held.step}, which was lost or taken back."
                )
            launch.pins[place] = replace(
                _answered(run, launch, pin, latest, held), round=pin.round + 1, warning=warning
            )


def find_held(run: Run, serial: int) -> Pin | None:
    return next((pin for each in run.launches for pin in each.pins if pin.held and pin.held.serial == serial), None)


def pinned_snapshots(run: Run, lender: Launch) -> list[Held]:
    """Those of the launch's snapshots that restores read, and can find nowhere but in the hosts' memory."""
    return _in_memory([pin for launch in run.launches for pin in launch.pins], lender)


def adoptable_snapshots(run: Run, lender: Launch) -> list[Held]:
    """Those that a newer launch which may save has asked for as "held". Its fence would void all the others."""
    heirs = [each for each in run.launches if seniority(each) > seniority(lender) and may_have_staged_work(run, each)]
    restored = (each.restored for each in heirs if each.restored and each.restored.epoch == lender.epoch)
    being_read = _in_memory([pin for heir in heirs for pin in heir.pins if pin.want == "held"], lender)
    return [*being_read, *(each for each in restored if each.sequence > lender.committed_sequence)]


def _in_memory(pins: list[Pin], lender: Launch) -> list[Held]:
    read = (pin.held for pin in pins if pin.held and not (pin.checkpoint or pin.refusal))
    return [each for each in read if each.epoch == lender.epoch]


def described_snapshot(run: Run, launch: Launch) -> Held | None:
    return next((pin.held for pin in _described(run, launch) if pin.held), None)


def rewind(run: Run, step: int, overwrite: bool) -> None:
    """An operator's rewind. It takes an epoch of its own, which fences every launch so far."""
    checkpoint = require_step(run, step)
    if not overwrite and (launch := _started_since_the_same_rewind(run, checkpoint)):
        raise RefusedError(
            f"Run {run.name!r} has been rewound to step {step} already, and launch {launch.token!r} has started since. "
            "To fence that launch too, and discard its snapshots, pass --overwrite."
        )
    _make_latest(run, checkpoint, run.next_epoch, overwrite)
    take_over_for_operator(run)


def note_change(run: Run, change_id: int) -> None:
    run.change_ids = [*run.change_ids, change_id][-_CHANGE_IDS_KEPT:]


def release_pins(run: Run, token: str, numbers: Collection[int], have_ended: bool = False) -> None:
    """`have_ended` says that these restores have ended on every rank, so that all know that they are admitted."""
    if launch := find_launch(run, token):
        launch.pins = [pin for pin in launch.pins if pin.number not in numbers]
        if have_ended:
            launch.marks = b""


def readable(run: Run) -> dict[int, Checkpoint]:
    """The checkpoints that may be read, by serial. A pinned one stays readable after retention has retired it."""
    pinned = (pin.checkpoint for launch in run.launches for pin in launch.pins if pin.checkpoint)
    return {checkpoint.serial: checkpoint for checkpoint in (*run.checkpoints, *pinned)}


def open_serials(run: Run) -> list[int]:
    return [launch.open.serial for launch in run.launches if launch.open]


def live_serials(run: Run) -> tuple[int, ...]:
    return (*readable(run), *open_serials(run), *(each.serial for each in run.arrivals))


def _add_pin(run: Run, launch: Launch, pin: Pin) -> None:
    """Make room by folding two equal answers in a row into one pin. Beyond the bounds, the oldest pins go."""
    pins, replace = list(launch.pins), msgspec.structs.replace
    for place, (old, new) in enumerate(pairwise(pins) if len(pins) >= _SPARE_PINS_MAX else ()):
        is_next = old.number + 1 == new.number - new.repeats
        if is_next and not new.held and replace(old, number=new.number, repeats=new.repeats) == new:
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
    pins = _described(run, launch)
    return next((pin.checkpoint for pin in pins if pin.checkpoint and pin.checkpoint.step == step), None)


def _described(run: Run, launch: Launch) -> list[Pin]:
    return [pin for each in run.launches if each.token.startswith(describer_of(launch.epoch)) for pin in each.pins]


def _tentative(run: Run, token: str, number: int) -> list[tuple[Launch, int, Pin]]:
    """Find the pin and its place, if it is still tentative."""
    pins = (
        (launch, place, pin)
        for launch in run.launches
        if launch.token == token
        for place, pin in enumerate(launch.pins)
    )
    return [(launch, place, pin) for launch, place, pin in pins if pin.number == number and pin.is_tentative]


def _answered(run: Run, launch: Launch, pin: Pin, checkpoint: Checkpoint | None, held: Held | None) -> Pin:
    """Return the pin with the snapshot to read, or else the checkpoint. A snapshot may have just been committed."""
    found, serial = (checkpoint.step, checkpoint.serial) if checkpoint else (0, 0)
    point = ResumePoint(found, serial, _job_of(launch), _is_stale(run, launch, serial))
    if held:
        point = msgspec.structs.replace(point, step=held.step, epoch=held.epoch, sequence=held.sequence)
        if checkpoint and _serial_of(run, msgspec.structs.replace(point, serial=0)) == checkpoint.serial:
            return _answered(run, launch, pin, checkpoint, None)
        if pin.want == "held" and not (launch.read_only or launch.is_accepted):
            launch.restored = held
    readable = None if held or pin.refusal else checkpoint
    return msgspec.structs.replace(pin, checkpoint=readable, point=point, held=held, is_tentative=held is not None)


def _with_commit(pin: Pin, checkpoint: Checkpoint, sequence: int, plan_digest: bytes) -> Pin:
    """Once a snapshot is committed its bytes cannot be lost, so its readers need not wait for each other."""
    held = pin.held
    if held is None or (held.epoch, held.sequence, held.plan_digest) != (checkpoint.epoch, sequence, plan_digest):
        return pin
    return msgspec.structs.replace(pin, checkpoint=checkpoint, is_tentative=pin.is_tentative and pin.want == "early")


def _serial_of(run: Run, point: ResumePoint) -> int:
    """A snapshot that was restored from memory counts as its own commit, if it has one by now."""
    for lender in (each for each in run.launches if each.epoch == point.epoch):
        commit = lender.last_snapshot_commit
        if commit and commit.point and lender.committed_sequence == point.sequence:
            return commit.point.serial
    return point.serial


def _adopt(run: Run, heir: Launch, points: list[ResumePoint]) -> None:
    """Spare the snapshot that the heir has restored from its fence, and what that snapshot's launch had adopted."""
    lenders = [each for each in run.launches if seniority(each) < seniority(heir) and not is_void(run, each)]
    restored = [
        (lender, point.sequence)
        for lender in lenders
        for point in points
        if point.epoch == lender.epoch
        and lender.committed_sequence < point.sequence <= (lender.adopted or point.sequence)
    ]
    parent, sequence = max(restored, key=lambda each: (seniority(each[0]), each[1]), default=(None, 0))
    for launch in run.launches:
        if parent is None or seniority(launch) > seniority(parent):
            disown(run, launch.token)
    if parent:
        parent.adopted, parent.failures = sequence, []
        if parent.open and (parent.open.sequence, parent.open.attempt.is_snapshot) != (sequence, True):
            parent.open = None


def _with_adopted(run: Run, token: str, attempt: Attempt, sequence: int) -> Launch | None:
    """Return the launch if this is its adopted snapshot, or the one that stands in for that."""
    launch = find_launch(run, token)
    return launch if launch and attempt.is_snapshot and 0 < sequence <= launch.adopted else None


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


def _started_since_the_same_rewind(run: Run, checkpoint: Checkpoint) -> Launch | None:
    """An operator who has missed a rewind's answer asks again, and does not mean the job that has restarted since."""
    last = _turns(run)[-1]
    if last.serial != checkpoint.serial or last.rewound_by in (0, *map(_job_of, run.launches)):
        return None
    return next((each for each in run.launches if may_have_staged_work(run, each) or has_left_unsaved(run, each)), None)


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
    if tokens := writers(run, vanished):
        raise RefusedError(
            f"Nothing was removed: run {run.name!r} is being written by launch {tokens[-1]!r}. Stop that job first. "
            "If its hosts are gone, try again in a minute."
        )
    if remaining:
        history = [each for each in remaining if each.serial not in run.abandoned]
        newest = max(history, key=lambda each: each.serial, default=remaining[-1])  # rewinds reorder the list
        _make_latest(run, newest, run.next_epoch, overwrite=True)
    take_over_for_operator(run)


def _take_over(run: Run, job: int, epoch: int) -> None:
    for launch in run.launches:
        disown(run, launch.token)
    _fence(run, job, epoch)


def _fence(run: Run, job: int, epoch: int) -> None:
    run.writer_job, run.writer_epoch = job, epoch
    for launch in run.launches:
        if is_void(run, launch):
            launch.open, launch.failures, launch.restored = None, [], None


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


def seniority(launch: Launch) -> tuple[int, int]:
    return _job_of(launch), launch.epoch


def _turns(run: Run) -> list[Turn]:
    """List the run's latest checkpoints over time, from serial 0 for none."""
    return run.turns if run.checkpoints else [Turn(0)]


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
