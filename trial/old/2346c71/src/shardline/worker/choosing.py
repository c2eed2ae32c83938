"""Has the leader choose and pin the checkpoint for each of a rank's restores.

`describe` begins a restore early. The next restore takes that over, and so reads the step that was described.
"""

import contextlib
import logging
import threading
from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

from shardline.errors import NotFoundError
from shardline.format.records import GivenPin, Pin
from shardline.plan.layout import Layout
from shardline.protocol import agent_api as api
from shardline.worker.agent_client import AgentClient
from shardline.worker.pinned import Description, Pinned

log = logging.getLogger("shardline")


class _Described(NamedTuple):
    step: int | None
    pin: Pin | None
    """The pin of a restore that has not ended yet, or None if another launch has described the step."""
    release: Callable[[], None] = lambda: None
    """Closes that other launch, whose pin keeps the step until then."""


class Chooser:
    def __init__(self, run: str, link: AgentClient, timeout: float) -> None:
        self._run, self._link, self._timeout = run, link, timeout
        self._described: _Described | None = None

    def describe(self, step: int | None, check: Callable[[], None]) -> Description | None:
        try:
            pinned = self._pinned(pin := self._resolve(step, False, check), lambda _: None)
            description = pinned.describe() if pinned else None
        except BaseException:
            self._link.locked(self._link.protocol.end_description)
            raise
        self._described = _Described(pinned.step if pinned else None, pin)
        return description

    def remember(self, description: Description, release: Callable[[], None]) -> None:
        """Have the next restore name the step that another launch has described, and then release that."""
        self._described = _Described(description.step, None, release)

    def forget_description(self) -> None:
        described, self._described = self._described, None
        if described and described.pin:
            self._link.locked(self._link.protocol.end_description)
        elif described:
            described.release()

    @contextlib.contextmanager
    def pin(
        self, step: int | None, rewind: bool, check: Callable[[], None], expect: Callable[[Layout], None]
    ) -> Iterator[Pinned | None]:
        """`expect` is told the layout of each state that is about to be filled."""
        pin, point = None, None
        if (described := self._described) and step in (None, described.step):
            step, pin = described.step, None if rewind else described.pin
        if pin or (described and not described.pin):
            self._described = None
        self.forget_description()
        try:
            pin = pin or self._resolve(step, rewind, check)
            yield self._pinned(pin, expect)
            if self._link.protocol.must_ask_to_return(pin):
                self._link.ask_to_return(self._timeout)
            point = pin.point
        finally:
            self._link.locked(partial(self._link.protocol.end_restore, point, threading.current_thread()))
            self._link.tell_of_restore()
            if described:
                described.release()

    def _resolve(self, step: int | None, rewind: bool, check: Callable[[], None]) -> Pin:
        """`check` runs once the restore has begun, since a call that raises must count on every rank alike."""
        number = self._link.protocol.begin_restore()
        check()
        resolve = partial(api.Resolve, number=number, step=None if step is None else int(step), rewind=bool(rewind))
        pin = self._link.ask_for(resolve, api.Resolved, self._timeout).pin
        self._link.protocol.member.last_pin = GivenPin.of(pin)  # for the next agent, if this one dies
        if pin.warning:
            log.warning("%s", pin.warning)
        if pin.checkpoint is None and step is not None:
            raise NotFoundError(
                f"Run {self._run!r} has no committed step {step}. Omit `step` to restore the latest, "
                "or call `steps()` to see what is kept."
            )
        return pin

    def _pinned(self, pin: Pin, expect: Callable[[Layout], None]) -> Pinned | None:
        return Pinned(pin.checkpoint, pin.number, self._link, self._timeout, expect) if pin.checkpoint else None
