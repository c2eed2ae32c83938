"""`Checkpointer`, through which a training loop saves and restores its state."""

import contextlib
import logging
import math
import numbers
import os
import secrets
import socket
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple, Self, TypeVar, Unpack

from shardline.errors import (
    InvalidInputError,
    LaunchError,
    NotSavedError,
    ShardlineError,
    StagingError,
    UnavailableError,
)
from shardline.format.records import SaveOutcome, check_run_name, describer_of
from shardline.format.values import check_time
from shardline.limits import ARENAS, LAUNCH_CHARACTERS_MAX, WORLD_SIZE_MAX
from shardline.plan.layout import Layout
from shardline.protocol import agent_api as api
from shardline.protocol.coordinator_api import LaunchId, LaunchMember, Steps
from shardline.protocol.messages import Done
from shardline.rpc.auth.tls import tls_from_environment
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.config import parse_store, token_from_environment
from shardline.worker.agent_client import AgentClient
from shardline.worker.choosing import Chooser
from shardline.worker.continuity import InvalidSaveError
from shardline.worker.copy_thread import CopyThread
from shardline.worker.exits import exception_on_its_way, is_crash, note_exceptions_in_progress, note_failed_close
from shardline.worker.fitting import RestoreOptions, RestoreReport, check_restore_options
from shardline.worker.flights import Flight
from shardline.worker.outcome import Commit, Outcome, Save, log_trouble, require_process
from shardline.worker.patterns import Patterns
from shardline.worker.pinned import Description, Pinned, warn_of_passed_over
from shardline.worker.staging import Copy, Stager
from shardline.worker.state import State

T = TypeVar("T")

log = logging.getLogger("shardline")

_OUTCOME_SECONDS = 2.0
"""How long `commit` and `close` wait for a save's outcome after its deadline has passed."""
_STEPS_SECONDS_MAX = 30.0
_EVICTION_SECONDS_MAX = 60.0
"""The kernel frees about 2.5 GB a second, and an agent may have 60 GB to spare."""
_LOOK_SECONDS = 0.01
_INT64 = range(-(1 << 63), 1 << 63)
_PERIODS = range(1001)
"""These are limited because the run's record lists each checkpoint, and etcd stores at most 1.5 MiB in one."""


@dataclass
class _Copying:
    """The local copy of a save that was not skipped."""

    save: Save
    started: float
    copier: threading.Lock = field(default_factory=threading.Lock)
    """The thread that makes or cancels the copy takes this and never releases it, so only one of those happens."""
    has_returned: bool = False
    """Whether `save` has returned. A signal handler that waited for a save which it had interrupted would hang."""

    @property
    def can_be_waited_for(self) -> bool:
        return self.has_returned or self.copier.locked()


class _OverrunError(Exception):
    """The `stall_limit` has passed while plain values were encoded."""


class _Ending(NamedTuple):
    """What `close` has found. A signal handler's `close` and the one that it has interrupted both report it."""

    error: NotSavedError | None
    undecided: list[Flight]


class Checkpointer:
    """Saves and restores one rank's part of a run. Each rank makes one, and uses it from one thread at a time.

        with Checkpointer(store, "llama-400b", rank=rank, world_size=n, launch=launch) as ckpt:
            last = ckpt.restore(state)
            for step in range((last or 0) + 1, end):
                train(state)
                if step % 100 == 0:
                    ckpt.save(step, state)
            ckpt.commit(end, state)

    The constructor returns when all ranks have joined. All times are in seconds.

    store: the coordinators, as `shardline://host:port,...`. The token comes from `SHARDLINE_TOKEN`.
    run: the name of the training run, which stays the same when the job restarts.
    launch: a name that is equal on all ranks and new for each start of the job. Once a launch has saved, older launches
        can commit nothing more.
    host: the name under which workers share an agent; by default, the machine's name.
    read_only: the launch may only restore, and does not disturb a job that is saving the run.
    overwrite: lets the first save do something other than continue the run, such as begin it again.
    keep_last: how many of the newest checkpoints retention keeps. A new run keeps 3.
    keep_every: also keep the steps that are multiples of this, until an operator releases them.
    keep_hourly, keep_daily: also keep the last checkpoint of each of that many hours or days. These two and
        `keep_every` are off at 0. The run remembers all four, so one that is left out keeps its last value.
    commit_every: how often the store commits a snapshot while nothing fails.
    mirror: whether each host's part of a snapshot is copied to a second host. That takes twice the memory.
    may_differ: glob patterns for the tensors of which one rank's copy will do. Other copies that differ fail the save.
    stall_limit: a save fails if converting the state and copying it to shared memory take longer than this.
    save_deadline: the store aborts a save that is not complete this long after the call.
    timeout: how long to wait for all ranks to join, and for a restore that makes no progress.
    """

    def __init__(
        self,
        store: str,
        run: str,
        *,
        rank: int,
        world_size: int,
        launch: str,
        host: str | None = None,
        # This lets a launch read beside a running job, which it can never fence. It is off because a trainer must save.
        # Turn it on in an evaluator. Its gain was not measured. See journal/jobs-and-runs.md.
        read_only: bool = False,
        # This lets a job begin a run again. It is off because a job that forgot to restore would then replace the run's
        # checkpoints. Turn it on for the one start that means to. Its gain was not measured. See
        # journal/continuing-a-run.md.
        overwrite: bool = False,
        keep_last: int | None = None,
        # These three keep older steps to go back to. They are off in a new run because each such step takes a
        # checkpoint's room. Turn them on for milestones, or if damage to a model may show late. Their gain was not
        # measured. See journal/operators-verbs.md for `keep_every`; the other two have no journal entry.
        keep_every: int | None = None,
        keep_hourly: int | None = None,
        keep_daily: int | None = None,
        commit_every: float = 1200,
        mirror: bool = True,
        # This saves one rank's copy of tensors whose copies differ. It is off because such copies usually mean a wrong
        # sharding, which would lose data. Name only tensors for which any copy will do. Its gain was not measured. See
        # journal/comparing-copies.md.
        may_differ: Iterable[str] = (),
        stall_limit: float = 30,
        save_deadline: float = 600,
        timeout: float = 600,
    ) -> None:
        parse_store(store)
        self.run = check_run_name(run)
        self.world_size = _integer("world_size", world_size, range(1, WORLD_SIZE_MAX + 1))
        self.rank = _integer("rank", rank, range(self.world_size))
        if not isinstance(launch, str) or not 0 < len(launch) <= LAUNCH_CHARACTERS_MAX:
            raise InvalidInputError(f"`launch` must be 1 to {LAUNCH_CHARACTERS_MAX} characters, and is {launch!r}.")
        self._stall_limit = _seconds("stall_limit", stall_limit)
        self._save_deadline = _seconds("save_deadline", save_deadline)
        self._timeout = timeout = _seconds("timeout", timeout)

        member = LaunchMember(
            secrets.randbits(63), self.rank, self.world_size, bool(read_only), overwrite=bool(overwrite)
        )
        member.keep_last = _if_named("keep_last", keep_last, range(1, _INT64.stop))
        member.keep_every = _if_named("keep_every", keep_every, range(_INT64.stop))
        member.keep_hourly = _if_named("keep_hourly", keep_hourly, _PERIODS)
        member.keep_daily = _if_named("keep_daily", keep_daily, _PERIODS)
        member.commit_every, member.mirror = _seconds("commit_every", commit_every), bool(mirror)
        member.save_deadline = self._save_deadline
        self._may_differ = patterns = Patterns("may_differ", may_differ)
        token = job_token(token_from_environment())
        tls_from_environment()  # bad certificates would otherwise show only in the log of an agent that cannot start
        self._copy_thread = CopyThread()
        self._stager = Stager(
            self.rank, self.world_size, self._copy_thread, patterns, lambda job: self._link.aside(job)
        )
        self._copyings: list[_Copying] = []
        self._called_at = -math.inf
        """When the program last called `save` or `snapshot`."""
        self.last_restore: RestoreReport | None = None
        """The step of the last restore that returned, and the names that it passed over."""
        self._open_reader = partial(
            Checkpointer, store, run, rank=rank, world_size=world_size, host=host, read_only=True, timeout=timeout
        )
        self._readers_opened = 0
        self._ending: _Ending | None = None
        """Set once `close` has stopped waiting. Until then a signal handler may still save."""
        self._has_closed = False
        self._pid = os.getpid()
        self._link = AgentClient(
            store, host or socket.gethostname(), token, LaunchId(run, launch), member, self._stager
        )
        self._protocol = self._link.protocol
        self._chooser = Chooser(run, self._link, timeout)
        try:
            self._protocol.admit(self._link.ask_for(partial(api.Join, timeout=timeout), api.Admitted, timeout))
        except BaseException:
            self.close()
            raise

    @property
    def last_commit(self) -> Commit | None:
        """This launch's newest committed step and its time. Reading it never blocks."""
        return self._protocol.last_commit

    def prepare(self, state: State) -> None:
        """Allocate the shared memory for this state now, so that the first save is as quick as the rest."""
        self._require_open()
        self._prepare(self.adapt(state, False))

    # `overlap` hides the copy behind the next pass: a save then blocked for 4 to 6 ms, against 70 to 100 ms. It is off
    # because the program must then leave its arrays alone until `wait_staged` returns. Turn it on if the loop can wait
    # there before its optimizer steps. Under PyTorch it gains little for many small tensors: 56 to 67 ms, against 60 to
    # 77. See journal/overlap-and-warm-restores.md and journal/guarding-overlapped-saves.md.
    def save(self, step: int, state: State, *, overlap: bool = False) -> Save:
        """Copy the state to shared memory and return, while the agent uploads it. All ranks call this.

        The save is skipped if the previous one is still in flight, or if snapshots need all arenas. A failure in the
        store does not raise here, but shows in the outcome of the returned `Save`.

        This raises `LaunchError` if a newer launch has fenced this one, and `InvalidInputError` if the state cannot be
        saved. Some mistakes, such as shards that leave a gap, show only once all ranks have saved. After two such
        failures in a row the next call raises, unless the program has read the `status` of either.

        With `overlap`, this returns before the arrays are copied, so do not change them until `Save.wait_staged()` has
        returned. Plain values may be changed at once.
        """
        return self._save(step, state, overlap, is_snapshot=False)

    # `overlap` is off for the reasons that `save` gives.
    def snapshot(self, step: int, state: State, *, overlap: bool = False) -> Save:
        """Copy the state as `save` does, but leave it in the hosts' memory. This is cheap enough for every step.

        The outcome is "held" once a second host has each host's part too, and otherwise "staged". Neither means saved.
        A job on one host is held without a mirror, and so its snapshots do not survive the loss of that host.
        The store commits the newest snapshot every `commit_every` seconds, at `close`, and when the job fails.
        """
        return self._save(step, state, overlap, is_snapshot=True)

    def commit(self, step: int, state: State) -> None:
        """Save the state and wait for its commit. All ranks call this for a step that must not be missed.

        It first waits for a save in flight, and for an arena. It raises `NotSavedError` unless it hears that the step
        is committed.
        """
        self._require_writer("commit")
        self._call_off_interrupted_save()
        self._wait_within_deadline(snapshots=False)
        self._wait_for_an_arena()
        # Earlier failures must not stop this save, which may succeed.
        self._link.locked(self._protocol.forget_failures)
        try:
            save = self.save(step, state)
        except ShardlineError as error:
            kind = InvalidSaveError if isinstance(error, InvalidInputError) else NotSavedError
            raise kind(f"Step {step} did not commit (failed). {error}") from error
        if save._outcome is None:
            self._wait_within_deadline(snapshots=False)
        # Another thread takes the save out of flight, and only then gives it its outcome.
        if why := self._link.locked(save._why_not_committed):
            save._has_raised = True
            raise self._protocol.continuity.not_saved(f"Step {step} {why}")

    def describe(self, step: int | None = None) -> Description | None:
        """Return what a checkpoint holds, or None for a run with no checkpoint. All ranks call this.

        They all get the same step: the latest, unless `step` names one. A `restore` that follows before the next save
        reads that step, unless it names another. It does not count as resuming. `wait` first for a save in flight.
        """
        self._require_open()
        self._chooser.forget_description()
        if self._protocol.has_taken_snapshots:
            # This launch's own pin would roll its snapshots back, so a read-only launch of the same ranks looks.
            self._readers_opened += 1
            with contextlib.ExitStack() as stack:
                reader = self._open_reader(launch=f"{describer_of(self.epoch)}{self._readers_opened}")
                stack.callback(reader.close)
                if description := reader.describe(step):
                    self._chooser.remember(description, stack.pop_all().close)
            return description
        return self._chooser.describe(step, partial(self._before_choosing, step, False))

    # `rewind` makes a rollback outlast a crash. It is off because it aborts the run's saves and fences older launches.
    # Turn it on to go back for good, as after a spike in the loss. Its gain was not measured. See
    # journal/jobs-and-runs.md.
    def restore(
        self, state: State, step: int | None = None, *, rewind: bool = False, **options: Unpack[RestoreOptions]
    ) -> int | None:
        """Fill the state in place and return its step, or None for a run with no checkpoint.

        All ranks call this, and all get the same step: the latest, unless `step` names one. If it raises, the arrays
        hold no usable state. The ranks' calls are matched by count, so after an error all must try again, or none.

        With `rewind` the step also becomes the run's latest, so that a crash does not undo the rollback. That aborts
        the run's uncommitted saves, and fences older launches.

        The options `missing`, `unexpected`, `cast`, `rename` and `resize` are for a state that differs from the saved
        one. `RestoreOptions` describes them, and `last_restore` then has the names that were passed over.
        """
        check_restore_options(**options)
        with self.pin(step, rewind=rewind) as pinned:
            if pinned:
                passed_over = pinned.passed_over(state, **options)
                pinned.fill_from_values_too(state, **options)
                warn_of_passed_over(passed_over)
        self.prepare_adapted(state)
        return pinned.step if pinned else None

    def wait(self, timeout: float | None = None) -> Outcome | None:
        """Return when no save is in flight, with the outcome of the last one that was not skipped.

        Once every rank has waited, the next save is not skipped. Raise `TimeoutError` while the outcome is unknown.
        """
        self._require_open()
        deadline = None if timeout is None else time.monotonic() + timeout
        for copying in self._copyings_in_flight():
            seconds = None if deadline is None else max(deadline - time.monotonic(), 0)
            if not (copying.can_be_waited_for and copying.save._until_over(seconds)):
                raise TimeoutError(f"The outcome of step {copying.save.step} is not known yet.")
        # The thread that has taken a save out of flight may not have given it its outcome yet.
        save = self._link.locked(lambda: self._protocol.last_not_skipped)
        return save.wait(0) if save else None

    def wait_staged(self) -> None:
        """Return when no save or snapshot is copying the state any more."""
        for copying in self._copyings_in_flight():
            if copying.can_be_waited_for:
                copying.save.wait_staged()

    def steps(self) -> list[int]:
        """The committed steps, latest last."""
        self._require_open()
        return self._link.ask_for(api.AskSteps, Steps, min(self._timeout, _STEPS_SECONDS_MAX)).steps

    def close(self) -> None:
        """Wait for a save in flight, up to its deadline, and commit the newest snapshot if the last commit is older.

        Raise `NotSavedError` unless that commit succeeds within `save_deadline`, or if the step of the last save or
        snapshot is not committed and the program has not read its `status`. If some ranks stopped before the last
        snapshot, this only logs a warning, since the snapshot before it is committed instead. Python ignores an error
        under `atexit`, so there the process is made to exit with 1.

        If the program is leaving with an exception other than `sys.exit(0)`, this waits only for a local copy, so that
        the job can restart, and the agent finishes the upload. But a save made after the exception is waited for.
        """
        self._finish(exception_on_its_way())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, *_: object) -> None:
        if kind is None:
            self.close()
        elif error is None:
            self._close(waits=False)
        else:
            self._finish(error)

    # An adapter for another library's state overrides `adapt` and `restore`, and builds on the calls below.

    def adapt(self, state: State, overlap: bool) -> State:
        """Turn the program's state into Shards, arrays and plain values. Every save, snapshot and `prepare` calls this.

        It runs even for a save that is then skipped, so it may use collectives. If it raises, the other ranks are told.
        """
        return state

    @contextlib.contextmanager
    # `rewind` is off for the reasons that `restore` gives.
    def pin(self, step: int | None = None, *, rewind: bool = False) -> Iterator[Pinned | None]:
        """Choose a checkpoint as `restore` does, and keep it readable for the `with` block. All ranks call this.

        The block counts as one restore, which has succeeded unless the block raises.
        """
        self._require_open()
        check = partial(self._before_choosing, step, rewind)
        with self._chooser.pin(step, rewind, check, self._begin_preparing) as pinned:
            yield pinned
            self.last_restore = pinned.report if pinned else None

    def prepare_adapted(self, state: State) -> None:
        """Do what `prepare` does for a state that is adapted already, but only warn if the host lacks the memory."""
        try:
            self._prepare(state)
        except StagingError as error:
            log.warning("Saves will fail: %s", error)

    def let_differ(self, names: frozenset[str]) -> None:
        """Treat these tensors as if `may_differ` named them, in place of those of the last call."""
        self._stager.let_differ(names)

    def error_for(self, outcome: Outcome) -> ShardlineError:
        """Return the error to raise for a save that did not commit, for a trainer whose saves return no outcome."""
        if self._protocol.fenced:
            return LaunchError(self._protocol.fenced)
        return self._protocol.continuity.not_saved(
            f"Step {outcome.step} is not saved ({outcome.status}). {outcome.reason}"
        )

    @property
    def epoch(self) -> int:
        """The number that the store has given this launch. A later launch of the run has a higher one."""
        return self._protocol.member.epoch

    def _before_choosing(self, step: int | None, rewind: bool) -> None:
        if rewind:
            self._require_writer("rewind")
        _if_named("step", step, _INT64)
        self.wait_staged()

    def _begin_preparing(self, layout: Layout) -> None:
        if self._may_touch_arena():
            with contextlib.suppress(StagingError):  # `prepare` will say so
                self._stager.begin_preparing(layout)

    def _adapt_or_decline(self, step: int, state: State, overlap: bool, is_snapshot: bool) -> State:
        """If `adapt` raises, fail the attempt, so that the other ranks do not wait for it."""
        try:
            return self.adapt(state, overlap)
        except BaseException as error:
            is_invalid = isinstance(error, InvalidInputError)
            self._link.locked(partial(self._protocol.decline, Save(step), is_snapshot, error, is_invalid))
            raise

    def _prepare(self, state: State) -> None:
        self._require_open()
        if self._may_touch_arena():
            try:
                self._stager.prepare(state)
            except StagingError:
                with contextlib.suppress(UnavailableError):
                    self._link.ask_for(api.EvictWarmCache, Done, min(self._timeout, _EVICTION_SECONDS_MAX))
                self._stager.prepare(state)

    def _may_touch_arena(self) -> bool:
        return not self._protocol.member.read_only and self._protocol.flights.is_free(0)

    def _save(self, step: int, state: State, overlap: bool, is_snapshot: bool) -> Save:
        self._called_at = started = time.monotonic()
        note_exceptions_in_progress(self._called_at)
        self._require_writer("save")
        self._protocol.continuity.thread = threading.current_thread()
        self._chooser.forget_description()
        step = _integer("step", step, _INT64)
        # A signal handler's save must not be held to the limit of the save that it has interrupted.
        state = _checking_time(lambda: None, partial(self._adapt_or_decline, step, state, overlap, is_snapshot))
        copying = _Copying(save := Save(step), started)
        try:
            earlier, flight = self._link.locked(partial(self._begin_save, copying, is_snapshot))
            if isinstance(flight, SaveOutcome):
                log_trouble(flight)
                save._copy_is_over.set()
                # A skipped save's `wait_staged` must wait for an earlier save that is still copying the state.
                if running := [each for each in earlier if each.has_returned]:
                    save._copy_is_over = running[-1].save._copy_is_over
                return save
            try:
                copy = self._plan(state, flight, started + self._stall_limit)
            except _OverrunError:
                self._fail_copy(flight, self._overrun())
                save._copy_is_over.set()
                return save
            flight.stall_seconds = time.monotonic() - self._called_at if overlap else 0
            self._copy_thread.run(partial(self._stage, copying, flight, copy))
            if not overlap:
                save._copy_is_over.wait()
            copying.has_returned = True
        except BaseException as error:
            self._abandon(copying, error)
            raise
        return save

    def _begin_save(self, copying: _Copying, is_snapshot: bool) -> tuple[list[_Copying], Flight | SaveOutcome]:
        self._require_open()  # A signal handler may have closed it since, and nothing would then end this save.
        earlier = self._copyings_in_flight()
        self._copyings = [*earlier, copying]
        return earlier, self._protocol.begin_save(copying.save, is_snapshot)

    def _plan(self, state: State, flight: Flight, deadline: float) -> Copy:
        def require_time() -> None:
            if time.monotonic() > deadline:
                raise _OverrunError

        try:
            return _checking_time(
                require_time, partial(self._stager.plan, state, flight.attempt.step, deadline, flight.slot)
            )
        except StagingError as error:
            if not flight.attempt.is_snapshot:
                raise
            raise StagingError(
                f"{error} For snapshots a rank needs that {ARENAS} times, and its host as much again for the mirror, "
                "which `mirror=False` turns off."
            ) from None

    def _copyings_in_flight(self) -> list[_Copying]:
        saves = [flight.save for flight in self._protocol.flights.undecided()]
        return [copying for copying in self._copyings if copying.save in saves]

    def _stage(self, copying: _Copying, flight: Flight, copy: Copy) -> None:
        if not copying.copier.acquire(blocking=False):
            return
        try:
            if (samples := copy.make(copying.started + self._stall_limit)) is None:
                raise self._overrun()
            deadline, copied = copying.started + self._save_deadline, (copying.started, time.monotonic())
            flight.stall_seconds = flight.stall_seconds or copied[1] - self._called_at
            with self._link.lock:
                self._protocol.stage(flight, copy.layout, samples, copy.arena, deadline, copied)
                outcomes = self._protocol.fail_if_unsent()
            for outcome in outcomes:
                log_trouble(outcome)
        except Exception as error:
            self._fail_copy(flight, error)
        finally:
            copying.save._copy_is_over.set()

    def _overrun(self) -> TimeoutError:
        return TimeoutError(f"overran the stall_limit of {self._stall_limit:g} s")

    def _fail_copy(self, flight: Flight, error: Exception) -> None:
        """The store cannot cause this failure, so count it against the program. Repeats then raise."""
        self._give_up(flight, f"On rank {self.rank}, the local copy failed: {str(error).rstrip('.')}.", is_invalid=True)

    def _abandon(self, copying: _Copying, error: BaseException) -> None:
        """Before `save` raises, cancel its copy and tell the other ranks. If the copy has begun, wait for it."""
        if isinstance(error, StagingError):
            self._link.locked(partial(self._link.send, api.EvictWarmCache(call=0)))
        copying.save._note_raising(error)
        for flight in self._link.locked(self._protocol.flights.undecided):  # it waits for a `_begin_save` under way
            if flight.save is copying.save:
                if copying.copier.acquire(blocking=False):
                    copying.save._copy_is_over.set()
                    self._give_up(flight, self._protocol.blame(error), isinstance(error, InvalidInputError))
                copying.has_returned = True
                copying.save._copy_is_over.wait()

    def _call_off_interrupted_save(self) -> None:
        """Cancel a save that a signal handler has interrupted. It would make the handler's `commit` be skipped."""
        for copying in self._link.locked(self._copyings_in_flight):
            flight = next((each for each in self._protocol.flights.undecided() if each.save is copying.save), None)
            if flight and not (flight.attempt.is_snapshot or copying.has_returned) and copying.copier.acquire(False):
                copying.save._copy_is_over.set()
                outcome = SaveOutcome(flight.attempt, "skipped", f"On rank {self.rank}, a commit took its place.")
                self._link.locked(partial(self._protocol.give_up, outcome))

    def _give_up(self, flight: Flight, reason: str, is_invalid: bool) -> None:
        """Fail a save that is still copying. A staged one is left alone, since the leader may commit it."""
        if flight.is_copying:
            log_trouble(outcome := SaveOutcome(flight.attempt, "failed", reason, is_invalid=is_invalid))
            self._link.locked(partial(self._protocol.give_up, outcome))

    def _wait_within_deadline(self, snapshots: bool) -> None:
        """Wait for the save in flight, and for snapshots if asked. Their outcomes may still be unknown afterwards."""
        saves = [each.save for each in self._protocol.flights.undecided() if snapshots or not each.attempt.is_snapshot]
        for copying in self._copyings_in_flight():
            if copying.save in saves and copying.can_be_waited_for:
                copying.save.wait_staged()
                copying.save._until_over(copying.started + self._save_deadline + _OUTCOME_SECONDS - time.monotonic())

    def _wait_for_an_arena(self) -> None:
        deadline = time.monotonic() + self._save_deadline
        while not self._protocol.flights.slots_for_a_save() and time.monotonic() < deadline:
            time.sleep(_LOOK_SECONDS)

    def _finish_saves(self) -> None:
        self._wait_within_deadline(snapshots=True)
        if closing := self._link.locked(lambda: None if self._ending else self._protocol.begin_closing()):
            closing._until_over(self._save_deadline + _OUTCOME_SECONDS)

    def _finish(self, leaving: BaseException | None) -> None:
        if is_crash(leaving, self._called_at):
            self._close(waits=False)
        elif error := self._close(waits=True):
            note_failed_close(error)
            raise error

    def _close(self, waits: bool) -> NotSavedError | None:
        # A forked child has nothing to close. In a `__del__` at exit, the threads that this would wait for have gone.
        if self._has_closed or os.getpid() != self._pid or sys.is_finalizing():
            return None
        try:
            while not self._ending:
                called_at = self._called_at
                self._finish_saves() if waits else self.wait_staged()
                self._link.locked(partial(self._end_unless_saved_since, called_at))
        finally:
            error, undecided = self._link.locked(self._end)
            self._link.close()
            self._chooser.forget_description()
            self._stager.release()
            self._copy_thread.close()
            for flight in undecided:
                log.warning("Closed before the outcome of step %d was known.", flight.save.step)
            self._has_closed = True
        if waits and not error and (step := self._protocol.unsaved_snapshot) is not None:
            log.warning(
                "The job ends without its last snapshot, of step %d. %s. Use `commit` for the last step.",
                step,
                f"Its last commit is step {self.last_commit.step}" if self.last_commit else "It has committed nothing",
            )
        return error

    def _end_unless_saved_since(self, called_at: float) -> None:
        """A save that a signal handler has made while `close` waited must be waited for too."""
        if self._called_at == called_at:
            self._end()

    def _end(self) -> _Ending:
        if self._ending is None:
            undecided = self._protocol.flights.undecided()
            self._ending = _Ending(self._protocol.close(), undecided)
        return self._ending

    def _require_open(self) -> None:
        require_process(self._pid)
        if self._ending:
            raise InvalidInputError("This Checkpointer is closed.")

    def _require_writer(self, verb: str) -> None:
        self._require_open()
        if self._protocol.member.read_only:
            raise InvalidInputError(f"This launch of run {self.run!r} is read-only, and cannot {verb}.")


def _checking_time(check: Callable[[], None], job: Callable[[], T]) -> T:
    before = check_time.get()
    try:
        check_time.set(check)
        return job()
    finally:
        check_time.set(before)


def _integer(name: str, value: object, allowed: range) -> int:
    if not isinstance(value, numbers.Integral) or int(value) not in allowed:
        raise InvalidInputError(f"`{name}` must be an integer from {allowed[0]} to {allowed[-1]}, and is {value!r}.")
    return int(value)


def _if_named(name: str, value: object, allowed: range) -> int | None:
    return None if value is None else _integer(name, value, allowed)


def _seconds(name: str, value: object) -> float:
    if not isinstance(value, numbers.Real) or not float(value) > 0:
        raise InvalidInputError(f"`{name}` must be a positive number of seconds, and is {value!r}.")
    return min(float(value), 1e9)
