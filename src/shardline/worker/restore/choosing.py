"""Has the leader choose and pin the checkpoint for each of a rank's restores.

`describe` begins a restore early. The next restore takes that over, and so reads the step that was described.
"""

import contextlib
import logging
import os
import sys
from collections.abc import Callable, Iterator
from functools import partial
from typing import Literal, NamedTuple, TypeVar

from shardline.errors import InvalidInputError, NotFoundError, PinExpiredError
from shardline.format.following import Cursor
from shardline.format.records import Pin, Want
from shardline.protocol import agent_api as api
from shardline.runtime.threads import start_daemon
from shardline.worker.copy_thread import Latch
from shardline.worker.link.agent_client import AgentClient
from shardline.worker.restore.pinned import Description, FallBackError, Pinned
from shardline.worker.restore.tries import settle_other_saves
from shardline.worker.soundness import report_choice, warn_of_restored

T = TypeVar("T")

log = logging.getLogger("shardline")


Asked = int | Literal["held", "sound"] | None
"""A step, the newest held snapshot, the newest commit with no NaN, or None for the latest commit."""


class _Described(NamedTuple):
    step: int | None
    pin: Pin | None
    """The pin of a restore that has not ended yet, or None if another launch has described the step."""
    release: Callable[[], None] = lambda: None
    """Closes that other launch, whose pin keeps the step until then."""
    is_held: bool = False
    is_sound: bool = False
    """Whether that was asked for."""


class Chooser:
    def __init__(self, run: str, link: AgentClient, timeout: float) -> None:
        self._run, self._link, self._timeout = run, link, timeout
        self._described: _Described | None = None
        self._released: Latch | None = None
        self._has_raised = False
        """Whether the last restore has."""
        self.cursor: Cursor | None = None
        """It is set during a restore that `follow` makes."""

    def describe(self, step: Asked, check: Callable[[], None]) -> Description | None:
        try:
            pinned = self._pinned(pin := self._resolve(step, False, False, check))
            description = pinned.describe() if pinned else None
        except BaseException:
            self._has_raised = True
            self._link.locked(self._link.protocol.end_description)
            raise
        self._described = _Described(
            pinned.listed_step if pinned else None, pin, is_held=pin.held is not None, is_sound=step == "sound"
        )
        return description

    def peek(self, step: Asked, read: Callable[[Pinned], T], check: Callable[[], None]) -> T | None:
        self.forget_description()
        try:
            pinned = self._pinned(self._resolve(step, False, False, check))
            return read(pinned) if pinned else None
        except BaseException:
            self._has_raised = True
            raise
        finally:
            self._link.locked(self._link.protocol.end_description)

    def count_a_failure(self) -> None:
        """A restore that follows `describe` has been counted by that."""
        if not self._described:
            self._link.protocol.begin_restore()
            self._has_raised = True
            self._link.locked(self._link.protocol.end_description)

    def follow(self, restore: Callable[[], T], every: int, is_held: bool = False) -> Iterator[T]:
        """Have each call of `restore` read the follower's next step, and yield what it returns."""
        if self._link.protocol.member.follows:
            raise InvalidInputError("This Checkpointer is following its run already. End that loop first.")
        if is_held and every != 1:
            raise InvalidInputError("With held=True a follower gets the newest step each time, so leave `every` out.")
        cursor, pid = Cursor(every, is_held=is_held), os.getpid()
        self._link.locked(partial(self._link.protocol.set_follows, True))
        try:
            while True:
                self.forget_description()
                self.cursor = before = cursor
                try:
                    result = restore()
                except PinExpiredError as error:
                    if (
                        self._link.protocol.member.world_size > 1 or self.cursor == before or is_held
                    ):  # the others may have it
                        raise
                    log.warning("This follower has to skip step %s of run %r. %s", self.cursor.step, self._run, error)
                    continue
                except FallBackError as error:
                    if error.pin.source:
                        raise
                    continue
                finally:
                    cursor, self.cursor = self.cursor, None
                if cursor != before.waiting():
                    yield result
                elif before.commit is None:
                    log.warning("Run %r has no checkpoint yet, so this follower waits for its first.", self._run)
        finally:
            if os.getpid() == pid and not sys.is_finalizing():
                self._link.locked(partial(self._link.protocol.set_follows, False))

    def remember(self, other: "Chooser", release: Callable[[], None]) -> None:
        """Have the next restore ask for what another launch has described, and then release that."""
        assert other._described
        self._described = other._described._replace(pin=None, release=release)

    def forget_description(self) -> None:
        described, self._described = self._described, None
        if described and described.pin:
            self._link.locked(self._link.protocol.end_description)
        elif described:
            described.release()
        if self._released:
            self._released.wait()

    def forget_description_at_once(self) -> None:
        """A save waits for no other process, but closing the launch that has described does."""
        if self._described:
            self._link.aside(self._begin_forgetting)

    def _begin_forgetting(self) -> None:
        def release(close: Callable[[], None], released: Latch) -> None:
            try:
                close()
            finally:
                released.set()

        if (described := self._described) and described.pin:
            self.forget_description()
        elif described:
            job = partial(release, described.release, released := Latch())
            self._described, self._released = None, released
            try:
                start_daemon(job, "shardline-release")
            except RuntimeError:  # the process can start no thread
                job()

    def is_described(self, step: Asked) -> bool:
        """Whether a restore of this step reads what the last `describe` has found."""
        if (described := self._described) is None:
            return False
        return step in (None, "held", described.step) or (step == "sound" and described.is_sound)

    @property
    def has_described_nothing(self) -> bool:
        return self._described is not None and self._described.step is None

    @contextlib.contextmanager
    def pin(self, step: Asked, rewind: bool, is_early: bool, check: Callable[[], None]) -> Iterator[Pinned | None]:
        """With `is_early`, the caller can fall back, and so may be given a snapshot whose rescue is still running."""
        pin, restored, described, promised = None, None, self._described, None
        is_sound = False
        if described and self.is_described(step) and not (rewind and step == "held"):
            step, pin, is_sound = described.step, None if rewind else described.pin, rewind and described.is_sound
            if described.is_held and not (pin or rewind):
                step, promised = "held", described.step
        if pin or (described and not described.pin):
            self._described = None
        self.forget_description()
        try:
            pinned = self._pinned(pin := pin or self._resolve(step, rewind, is_early, check, is_sound))
            if promised is not None and not (pinned and pinned.step == promised):
                raise FallBackError(promised, pin)
            yield pinned
            if pinned:
                pinned.settle()
                warn_of_restored(pinned.pin)
                self.cursor = self.cursor and (pinned.pin.next_cursor or self.cursor)
            settle_other_saves(self._link, self._timeout)  # another thread may have saved meanwhile
            restored = pinned.pin if pinned else None if self.cursor else pin
        except BaseException as error:
            self._has_raised = bool(pin) or not isinstance(error, NotFoundError)  # All ranks hear of an absent step.
            raise
        finally:
            self._link.locked(partial(self._link.protocol.end_restore, restored))
            if described:
                described.release()

    def _resolve(
        self, step: Asked, rewind: bool, can_fall_back: bool, check: Callable[[], None], is_sound: bool = False
    ) -> Pin:
        """`check` runs once the restore has begun, since a call that raises must count on every rank alike."""
        number = self._link.protocol.begin_restore()
        check()
        settle_other_saves(self._link, self._timeout)
        step = "held" if self.cursor and self.cursor.is_held else step
        named = None if step is None or isinstance(step, str) else int(step)
        is_early = can_fall_back and step is None and not (rewind or self._link.protocol.member.read_only)
        want: Want = step if isinstance(step, str) else "sound" if is_sound else "early" if is_early else "commit"
        resolve = partial(api.Resolve, number=number, step=named, rewind=bool(rewind), want=want, cursor=self.cursor)
        pin = self._link.ask_for(
            partial(resolve, is_retry=self._has_raised, is_firm=not can_fall_back), api.Resolved, self._timeout
        ).pin
        self._has_raised = False
        self._link.protocol.member.note_pin(pin)
        if cursor := self.cursor:
            read = None if cursor.is_held else pin.checkpoint
            self.cursor = cursor.at(read.number, read.step) if read else cursor.waiting()
        if pin.warning:
            log.warning("%s", pin.warning)
        if pin.round and want == "held" and not can_fall_back:  # earlier ranks may have been given another step
            raise FallBackError(None, pin)
        if pin.checkpoint is None and named is not None:
            raise NotFoundError(
                f"Run {self._run!r} has no committed step {step}. Omit `step` to restore the latest, "
                "or call `steps()` to see what is kept."
            )
        report_choice(self._run, pin)
        return pin

    def _pinned(self, pin: Pin) -> Pinned | None:
        return Pinned(pin, self._link, self._timeout) if pin.source else None


def until_it_stands(pinned: Pinned, read: Callable[[Pinned], T]) -> T:
    """Read again for as long as the ranks fall back. The leader bounds the number of rounds."""
    while True:
        try:
            return read(pinned)
        except FallBackError as error:
            if not error.pin.source:  # A follower waits for the next snapshot.
                raise
            pinned.fall_back(error.pin)
