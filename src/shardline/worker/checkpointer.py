"""The front door for a training loop."""

import contextlib
import logging
import numbers
import secrets
import socket
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import Self

import msgspec

from shardline.errors import InvalidInputError, NotFoundError, StagingError, UnavailableError
from shardline.format.records import Attempt, Verdict, check_run_name
from shardline.limits import CONTROL_SECONDS, LAUNCH_CHARACTERS_MAX, WORLD_SIZE_MAX
from shardline.wire import agent_api as api
from shardline.wire.config import parse_store, token_from_environment
from shardline.wire.coordinator_api import LaunchId, Member, Steps
from shardline.wire.messages import Done
from shardline.wire.tls import tls_from_environment
from shardline.wire.tokens import job_token
from shardline.worker.attempts import Attempts
from shardline.worker.filling import Filling
from shardline.worker.link import AgentLink
from shardline.worker.outcome import Save, log_trouble
from shardline.worker.pinned import Pinned
from shardline.worker.sideline import Sideline
from shardline.worker.staging import Copy, Stager
from shardline.worker.state import State

log = logging.getLogger("shardline")

_VERDICT_SECONDS = 2.0
"""How long after a save's deadline `close` still waits to hear of it."""
_STEPS_SECONDS_MAX = 30.0
_INT64 = range(-(1 << 63), 1 << 63)


@dataclass
class _InFlight:
    attempt: Attempt
    save: Save
    started: float
    deadline: float
    copier: threading.Lock = field(default_factory=threading.Lock)
    """Taken for good by whoever makes the copy, or calls it off."""
    is_handed_over: bool = False
    has_returned: bool = False
    """Until `save` has, only a signal handler can see this, and it must not wait for the call that it interrupted."""


class Checkpointer:
    """One rank's handle on a run. Use it from one thread at a time.

        with Checkpointer(store, "llama-400b", rank=rank, world_size=n, launch=token) as ckpt:
            last = ckpt.restore(state)
            for step in range((last or 0) + 1, end):
                train(state)
                if step % 100 == 0:
                    ckpt.save(step, state)

    The constructor returns when all ranks have joined. Times are seconds.

    store: the coordinators, as `shardline://host:port,...`. The token comes from `SHARDLINE_TOKEN`.
    launch: equal on all workers of one start, and new for each start. A new launch fences older ones.
    host: which agent to use; by default, the machine's name.
    read_only: restores only, and fences nobody.
    keep_last: how many checkpoints remain after each commit of this launch.
    keep_every: steps that are multiples of it remain too, until an operator releases them.
    stall_limit: a local copy that takes longer is given up, and the save has failed.
    save_deadline: a save that is not complete by then is aborted.
    timeout: bounds joining, and a restore that makes no progress.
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
        read_only: bool = False,
        keep_last: int = 3,
        keep_every: int | None = None,
        stall_limit: float = 30,
        save_deadline: float = 600,
        timeout: float = 600,
    ) -> None:
        parse_store(store)
        self.run = check_run_name(run)
        self.world_size = _integer("world_size", world_size, range(1, WORLD_SIZE_MAX + 1))
        self.rank = _integer("rank", rank, range(self.world_size))
        keep_last = _integer("keep_last", keep_last, range(1, _INT64.stop))
        if not isinstance(launch, str) or not 0 < len(launch) <= LAUNCH_CHARACTERS_MAX:
            raise InvalidInputError(f"`launch` must be 1 to {LAUNCH_CHARACTERS_MAX} characters, and is {launch!r}.")
        self._stall_limit = _seconds("stall_limit", stall_limit)
        self._save_deadline = _seconds("save_deadline", save_deadline)
        self._timeout = timeout = _seconds("timeout", timeout)

        self._member = Member(secrets.randbits(63), self.rank, self.world_size, bool(read_only), keep_last)
        if keep_every is not None:
            self._member.keep_every = _integer("keep_every", keep_every, range(1, _INT64.stop))
        token = job_token(token_from_environment())
        tls_from_environment()  # bad certificates would otherwise show only in the log of an agent that cannot start
        self._sideline = Sideline()
        self._stager = Stager(self.rank, self.world_size, self._sideline)
        self._attempts = Attempts()
        self._in_flight: _InFlight | None = None
        self._lock = threading.RLock()
        self._is_closed = False
        hello = api.Hello(LaunchId(run, launch), self._member)
        self._link = AgentLink(store, host or socket.gethostname(), token, hello, self._on_verdict)
        try:
            self._member.epoch = self._link.ask_for(partial(api.Join, timeout=timeout), api.Admitted, timeout).epoch
        except BaseException:
            self.close()
            raise

    def prepare(self, state: State) -> None:
        """Get the staging memory ready, so that the first save is as quick as the rest."""
        self._prepare(state)

    def save(self, step: int, state: State, *, overlap: bool = False) -> Save:
        """Copy the state and return. A state that cannot be saved raises; trouble in the store is an outcome.

        With `overlap` it does not wait for the copy. Plain values are taken now, but leave the arrays alone until
        `Save.wait_staged()` has returned.
        """
        started = time.monotonic()
        self._require_open()
        if self._member.read_only:
            raise InvalidInputError(f"This launch of run {self.run!r} is read-only, and cannot save.")
        save = Save(_integer("step", step, _INT64))
        try:
            with self._lock:
                attempt, is_late = self._attempts.begin(save.step)
                flight = _InFlight(attempt, save, started, started + self._save_deadline)
                self._in_flight = current = self._in_flight or flight
            if current is not flight:
                return self._skip(save, attempt, current)
            copy = self._stager.plan(state)
            staged = api.Staged(attempt, copy.layout, b"", flight.deadline, is_late, self._member.restores_done)
            self._sideline.run(partial(self._stage, flight, copy, staged, started + self._stall_limit))
            if not overlap:
                save._copy_is_over.wait()
            flight.has_returned = True
        except BaseException as error:
            self._abandon(save, error)
            raise
        return save

    def restore(self, state: State, step: int | None = None) -> int | None:
        """Fill the state in place and return its step, or None for a run with no checkpoint.

        All ranks call this, and all get the same step. If it raises, the arrays hold no usable state.
        """
        with self._pinning(step) as pinned:
            if pinned:
                self._fill(pinned, state)
        self._prepare_if_possible(state)
        return pinned.checkpoint.step if pinned else None

    def wait_staged(self) -> None:
        """Return when no save is copying the state any more."""
        if (in_flight := self._in_flight) and (in_flight.has_returned or in_flight.copier.locked()):
            in_flight.save.wait_staged()

    def steps(self) -> list[int]:
        """The committed steps, latest last."""
        self._require_open()
        return self._link.ask_for(api.AskSteps, Steps, min(self._timeout, _STEPS_SECONDS_MAX)).steps

    def close(self) -> None:
        """Wait, within its deadline, for a save in flight."""
        if self._is_closed:
            return
        self._is_closed = True
        try:
            if (in_flight := self._in_flight) and in_flight.has_returned:
                in_flight.save.wait_staged()
                with contextlib.suppress(TimeoutError):
                    in_flight.save.wait(in_flight.deadline + _VERDICT_SECONDS - time.monotonic())
        finally:
            self._link.close()
            self._stager.release()
            self._sideline.close()
            if in_flight := self._in_flight:
                log.warning("Closed before the outcome of step %d was known.", in_flight.save.step)
                in_flight.save._settle(None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    # The next four are not for training loops, but `shardline.torch` and `shardline.transfer` build on them.

    def _prepare_if_possible(self, state: State) -> None:
        try:
            self._prepare(state)
        except StagingError as error:
            log.warning("Saves will fail: %s", error)

    @contextlib.contextmanager
    def _pinning(self, step: int | None) -> Iterator[Pinned | None]:
        """Counts as one restore, however much is read within it."""
        self._require_open()
        step = None if step is None else _integer("step", step, _INT64)
        number = self._member.restores_done
        try:
            self.wait_staged()
            resolve = partial(api.Resolve, number=number, step=step)
            checkpoint = self._link.ask_for(resolve, api.Resolved, self._timeout).pin.checkpoint
            if checkpoint is None and step is not None:
                raise NotFoundError(
                    f"Run {self.run!r} has no committed step {step}. Omit `step` to restore the latest, "
                    "or call `steps()` to see what is kept."
                )
            yield Pinned(checkpoint, number, self._link, self._timeout) if checkpoint else None
        finally:
            self._member.restores_done = number + 1
            self._link.send(api.RestoreDone(number + 1))

    def _fill(self, pinned: Pinned, state: State) -> None:
        filling = Filling(state, self.rank, self.world_size, pinned.checkpoint.world_size)
        if not self._member.read_only and self._in_flight is None:
            with contextlib.suppress(StagingError):  # `prepare` will say so
                self._stager.begin_preparing(filling.layout)
        pinned.fill(filling)

    def _decline(self, step: int, error: BaseException) -> None:
        """For a caller that fails before it gets to `save`. The other ranks must not wait for this one."""
        with self._lock:
            attempt, _ = self._attempts.begin(_integer("step", step, _INT64))
        self._link.refuse(Verdict(attempt, "failed", self._blame(error)))

    def _prepare(self, state: State) -> None:
        self._require_open()
        if not self._member.read_only and self._in_flight is None:
            try:
                self._stager.prepare(state)
            except StagingError:
                with contextlib.suppress(UnavailableError):
                    self._link.ask_for(api.LetGo, Done, CONTROL_SECONDS)
                self._stager.prepare(state)

    def _blame(self, error: BaseException) -> str:
        return f"On rank {self.rank}: {str(error) or type(error).__name__}"

    def _stage(self, flight: _InFlight, copy: Copy, staged: api.Staged, copy_deadline: float) -> None:
        if not flight.copier.acquire(blocking=False):
            return
        try:
            if reason := self._link.fenced:  # the arena has the last commit, which the newer launch is about to want
                self._give_up(flight, reason)
                return
            if (samples := copy.make(copy_deadline)) is None:
                raise TimeoutError(f"overran the stall_limit of {self._stall_limit:g} s")
            flight.is_handed_over = True
            copied = flight.started, time.monotonic()
            self._link.stage(msgspec.structs.replace(staged, samples=samples, copied=copied), copy.arena)
        except Exception as error:
            self._give_up(flight, f"On rank {self.rank}, the local copy failed: {error}.")
        finally:
            flight.save._copy_is_over.set()

    def _abandon(self, save: Save, error: BaseException) -> None:
        """`save` is about to raise. The other ranks must not wait for this one, and its state is about to change."""
        if isinstance(error, StagingError):
            self._link.send(api.LetGo(call=0))
        if (flight := self._in_flight) and flight.save is save:
            if flight.copier.acquire(blocking=False):
                save._copy_is_over.set()
                self._give_up(flight, self._blame(error))
            flight.has_returned = True
            save._copy_is_over.wait()

    def _give_up(self, flight: _InFlight, reason: str) -> None:
        verdict = Verdict(flight.attempt, "failed", reason)
        self._link.refuse(verdict)
        self._conclude(flight, verdict)

    def _skip(self, save: Save, attempt: Attempt, earlier: _InFlight) -> Save:
        reason = f"On rank {self.rank}, the save of step {earlier.save.step} was still in flight."
        verdict = Verdict(attempt, "skipped", reason)
        self._link.refuse(verdict)
        log_trouble(verdict)
        save._settle(verdict)
        save._copy_is_over.set()
        if earlier.has_returned:  # the state may be changed only when that one's copy is over
            save._copy_is_over = earlier.save._copy_is_over
        return save

    def _on_verdict(self, verdict: Verdict) -> None:
        with self._lock:
            flight = self._in_flight
            # A save that is still being copied hears its verdict again once it is staged.
            if flight is None or flight.attempt != verdict.attempt or not flight.is_handed_over:
                return self._attempts.learn(verdict.attempt)
        return self._conclude(flight, verdict)

    def _conclude(self, flight: _InFlight, verdict: Verdict) -> None:
        log_trouble(verdict)
        with self._lock:  # as one step, so that a save is skipped exactly while the last has no outcome
            self._in_flight = None
            flight.save._settle(verdict)

    def _require_open(self) -> None:
        if self._is_closed:
            raise InvalidInputError("This Checkpointer is closed.")


def _integer(name: str, value: object, allowed: range) -> int:
    if not isinstance(value, numbers.Integral) or int(value) not in allowed:
        raise InvalidInputError(f"`{name}` must be an integer from {allowed[0]} to {allowed[-1]}, and is {value!r}.")
    return int(value)


def _seconds(name: str, value: object) -> float:
    if not isinstance(value, numbers.Real) or not float(value) > 0:
        raise InvalidInputError(f"`{name}` must be a positive number of seconds, and is {value!r}.")
    return min(float(value), 1e9)
