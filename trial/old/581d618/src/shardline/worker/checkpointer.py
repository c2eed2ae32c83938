"""The front door for a training loop."""

import contextlib
import logging
import numbers
import secrets
import socket
import threading
import time
from collections.abc import Callable
from typing import NamedTuple, Self, TypeVar

from shardline.errors import InvalidInputError, NotFoundError, StagingError
from shardline.format.records import Attempt, Checkpoint, Status, Verdict, check_run_name
from shardline.limits import WORLD_SIZE_MAX
from shardline.wire import agent_api as api
from shardline.wire.config import parse_store, token_from_environment
from shardline.wire.coordinator_api import LaunchId, Member, Steps
from shardline.worker.attempts import Attempts
from shardline.worker.filling import Filling
from shardline.worker.link import AgentLink
from shardline.worker.outcome import Save
from shardline.worker.staging import Stager
from shardline.worker.state import State

C = TypeVar("C")

log = logging.getLogger("shardline")

_VERDICT_SECONDS = 2.0
"""How long after a save's deadline `close` still waits to hear of it."""
_STEPS_SECONDS_MAX = 30.0
_INT64 = range(-(1 << 63), 1 << 63)


class _InFlight(NamedTuple):
    attempt: Attempt
    save: Save
    deadline: float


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
        stall_limit: float = 30,
        save_deadline: float = 600,
        timeout: float = 600,
    ) -> None:
        parse_store(store)
        self.run = check_run_name(run)
        self.world_size = _integer("world_size", world_size, range(1, WORLD_SIZE_MAX + 1))
        self.rank = _integer("rank", rank, range(self.world_size))
        keep_last = _integer("keep_last", keep_last, range(1, _INT64.stop))
        if not isinstance(launch, str) or not 0 < len(launch) <= 256:
            raise InvalidInputError(f"`launch` must be a string of 1 to 256 characters, and is {launch!r}.")
        self._stall_limit = _seconds("stall_limit", stall_limit)
        self._save_deadline = _seconds("save_deadline", save_deadline)
        self._timeout = _seconds("timeout", timeout)

        self._member = Member(secrets.randbits(63), self.rank, self.world_size, bool(read_only), keep_last)
        self._stager = Stager(self.rank, self.world_size)
        self._attempts = Attempts()
        self._in_flight: _InFlight | None = None
        self._lock = threading.Lock()
        self._is_closed = False
        hello = api.Hello(LaunchId(run, launch), self._member)
        self._link = AgentLink(store, host or socket.gethostname(), token_from_environment(), hello, self._on_verdict)
        try:
            self._member.epoch = self._ask(lambda call: api.Join(call, self._timeout), api.Admitted).epoch
        except BaseException:
            self.close()
            raise

    def prepare(self, state: State) -> None:
        """Get the staging memory ready, so that the first save is as quick as the rest."""
        self._require_open()
        if not self._member.read_only and self._in_flight is None:
            self._stager.prepare(state)

    def save(self, step: int, state: State) -> Save:
        """Copy the state and return. A state that cannot be saved raises; trouble in the store is an outcome."""
        started = time.monotonic()
        self._require_open()
        if self._member.read_only:
            raise InvalidInputError(f"This launch of run {self.run!r} is read-only, and cannot save.")
        save = Save(_integer("step", step, _INT64))
        with self._lock:
            (attempt, is_late), in_flight = self._attempts.begin(save.step), self._in_flight
        if in_flight:
            reason = f"On rank {self.rank}, the save of step {in_flight.save.step} was still in flight."
            return self._refuse(save, attempt, "skipped", reason)
        try:
            copied = self._stager.stage(state, started + self._stall_limit)
        except BaseException as error:  # the other ranks must not wait for this one
            self._link.refuse(Verdict(attempt, "failed", f"On rank {self.rank}: {error or type(error).__name__}"))
            raise
        if copied is None:
            reason = f"On rank {self.rank}, the local copy overran the stall_limit of {self._stall_limit:g} s."
            return self._refuse(save, attempt, "failed", reason)
        deadline = started + self._save_deadline
        self._in_flight = _InFlight(attempt, save, deadline)
        self._link.stage(api.Staged(attempt, copied.layout, copied.samples, deadline, is_late), copied.arena)
        return save

    def restore(self, state: State, step: int | None = None) -> int | None:
        """Fill the state in place and return its step, or None for a run with no checkpoint.

        All ranks call this, and all get the same step. If it raises, the arrays hold no usable state.
        """
        self._require_open()
        step = None if step is None else _integer("step", step, _INT64)
        number = self._member.restores_done
        try:
            checkpoint = self._ask(lambda call: api.Resolve(call, number, step), api.Resolved).pin.checkpoint
            if checkpoint:
                self._fill(state, checkpoint)
        finally:
            self._member.restores_done = number + 1
            self._link.send(api.RestoreDone(number + 1))
        if checkpoint is None and step is not None:
            raise NotFoundError(
                f"Run {self.run!r} has no committed step {step}. Omit `step` to restore the latest, "
                "or call `steps()` to see what is kept."
            )
        try:
            self.prepare(state)
        except StagingError as error:
            log.warning("Saves will fail: %s", error)
        return checkpoint.step if checkpoint else None

    def steps(self) -> list[int]:
        """The committed steps, latest last."""
        self._require_open()
        return self._ask(api.AskSteps, Steps, min(self._timeout, _STEPS_SECONDS_MAX)).steps

    def close(self) -> None:
        """Wait, within its deadline, for a save in flight."""
        if self._is_closed:
            return
        self._is_closed = True
        try:
            if in_flight := self._in_flight:
                with contextlib.suppress(TimeoutError):
                    in_flight.save.wait(in_flight.deadline + _VERDICT_SECONDS - time.monotonic())
        finally:
            self._link.close()
            self._stager.release()
            if in_flight := self._in_flight:
                log.warning("Closed before the outcome of step %d was known.", in_flight.save.step)
                in_flight.save._settle(None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _fill(self, state: State, checkpoint: Checkpoint) -> None:
        filling = Filling(state, self.rank, self.world_size, checkpoint.world_size)
        answers = self._link.ask(lambda call: api.Read(call, checkpoint.serial, filling.layout), self._timeout)
        for content, window in answers:
            match content:
                case api.Plan() if window:
                    filling.begin(content, window)
                case api.Fill():
                    filling.copy(content)
                case api.Filled():
                    break
        filling.finish()

    def _ask(self, make: Callable[[int], api.Ask], kind: type[C], timeout: float | None = None) -> C:
        answers = self._link.ask(make, timeout or self._timeout)
        return next(content for content, _ in answers if isinstance(content, kind))

    def _refuse(self, save: Save, attempt: Attempt, status: Status, reason: str) -> Save:
        verdict = Verdict(attempt, status, reason)
        self._link.refuse(verdict)
        save._settle(verdict)
        return save

    def _on_verdict(self, verdict: Verdict) -> None:
        with self._lock:
            in_flight = self._in_flight
            if in_flight is None or in_flight.attempt != verdict.attempt:
                return self._attempts.learn(verdict.attempt)
            self._in_flight = None
        return in_flight.save._settle(verdict)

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
