"""One launch, as the leader sees it. Nothing here is lost with the leader that agents cannot tell again."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Mapping
from functools import partial

import msgspec

from shardline.coordinator import rules
from shardline.coordinator.fleet import Fleet
from shardline.coordinator.ledger import Ledger
from shardline.coordinator.library import Library
from shardline.coordinator.roster import Roster
from shardline.coordinator.saves import Saves
from shardline.errors import LaunchError
from shardline.format.records import Launch
from shardline.wire.coordinator_api import LaunchId, Tell, Told, View, Watch, Watched
from shardline.wire.messages import Failure
from shardline.wire.tasks import Pulse, wait_for_event

_TICK_SECONDS = 0.1
_IDLE_SECONDS = 60.0
_HOLD_SECONDS_MAX = 30.0
_LAST_RANKS_SECONDS = 0.5
_LAST_SAVE_SECONDS = 10.0
"""How long a new launch waits for a save that all workers of the old one had staged."""


class Session:
    def __init__(
        self,
        launch: LaunchId,
        sessions: Mapping[LaunchId, "Session"],
        ledger: Ledger,
        fleet: Fleet,
        library: Library,
        pin_seconds: float,
    ) -> None:
        self._id = launch
        self._sessions = sessions
        self._ledger = ledger
        self._library = library
        self._pin_seconds = pin_seconds
        self._roster = Roster()
        self.saves = Saves(launch, self._roster, ledger, fleet, library)
        self._asked_steps: dict[int, int | None] = {}
        self._agents_heard = self._workers_heard = time.monotonic()
        self._is_known_to_hosts = False
        self._has_news = asyncio.Event()
        self._changed = Pulse()
        if self._launch:
            self.saves.resume(self._launch)
        self._view = self._look(secrets.randbits(63), 0)

    @property
    def _launch(self) -> Launch | None:
        return rules.find_launch(self._ledger.run(self._id.run), self._id.token)

    async def tell(self, tell: Tell) -> Told:
        self._agents_heard = time.monotonic()
        if not self._launch and not tell.epoch and tell.members:
            token, first = self._id.token, tell.members[0]
            active = {other.token for other in self._sessions if other.run == self._id.run}
            await self._ledger.update(
                self._id.run, lambda run: rules.begin_launch(run, token, first.world_size, first.read_only, active)
            )
        self._is_known_to_hosts = True
        self._has_news.set()
        launch, fenced = self._launch, self._why_fenced()
        told = Told(self._view.session, launch.epoch if launch else tell.epoch)
        misfits = {member.nonce: self._roster.add(member, launch) for member in tell.members} if launch else {}
        for member in tell.members:
            if member.epoch or member.left:
                continue
            if reason := misfits.get(member.nonce) or fenced or (launch and self._roster.why_refused(launch)):
                told.refused[member.nonce] = Failure.of(LaunchError(reason))
            elif launch and launch.roster is not None and launch.roster == self._roster.digest:
                told.admitted.append(member.nonce)
            elif launch and tell.asks_who_is_absent:
                told.absent = told.absent or self._roster.absent(launch)
        if launch and not fenced:
            told.unknown_layouts = self.saves.hear(tell, launch)
        if tell.restores:
            self._asked_steps = tell.restores | self._asked_steps
            self._workers_heard = time.monotonic()
        return told

    async def watch(self, watch: Watch) -> Watched:
        self._agents_heard = time.monotonic()
        if watch.workers_are_alive:
            self._workers_heard = self._agents_heard

        def differs() -> bool:
            return (self._view.session, self._view.version) != (watch.session, watch.version)

        has_changed = await self._changed.until(differs, min(watch.hold_seconds, _HOLD_SECONDS_MAX))
        return Watched(self._view if has_changed else None)

    async def run(self) -> None:
        """Return when nobody needs this launch any more."""
        while not self._is_idle():
            await wait_for_event(self._has_news, _TICK_SECONDS)
            self._has_news.clear()
            if self._why_fenced():
                self.saves.gatherings.clear()
            await self._finish_joining()
            await self._settle_pins()
            await self.saves.advance()
            view = self._look(self._view.session, self._view.version)
            if view != self._view:
                self._view = msgspec.structs.replace(view, version=view.version + 1)
                self._changed.fire()

    async def let_last_save_finish(self) -> None:
        gatherings = self.saves.gatherings
        await self._changed.until(lambda: not gatherings or self.saves.upload(), _LAST_RANKS_SECONDS)
        launch = self._launch
        if any(each.is_staged for each in gatherings.values()) or (launch and launch.open):
            await self._changed.until(lambda: not gatherings, _LAST_SAVE_SECONDS)

    async def _finish_joining(self) -> None:
        launch, roster = self._launch, self._roster.digest
        if launch is None or launch.roster is not None or roster is None or self._why_fenced():
            return
        if not launch.read_only:
            for other, session in list(self._sessions.items()):
                if other.run == self._id.run and session is not self:
                    await session.let_last_save_finish()
        with contextlib.suppress(LaunchError):  # fenced meanwhile, which the view will say
            await self._ledger.update(self._id.run, lambda run: rules.complete_launch(run, launch.token, roster))

    async def _settle_pins(self) -> None:
        token = self._id.token
        while self._asked_steps:
            number = min(self._asked_steps)
            pin = partial(rules.pin_restore, token=token, number=number, step=self._asked_steps.pop(number))
            await self._ledger.update(self._id.run, pin)
        if launch := self._launch:
            are_gone = time.monotonic() - self._workers_heard > self._pin_seconds
            numbers = [pin.number for pin in launch.pins]
            if spent := [each for each in numbers if are_gone or self._roster.have_finished_restore(each, launch)]:
                await self._ledger.update(self._id.run, lambda run: rules.release_pins(run, token, spent))

    def _why_fenced(self) -> str:
        launch = self._launch
        # Before any host has spoken, a launch with no record is a new one.
        return rules.why_fenced(self._ledger.run(self._id.run), launch) if launch or self._is_known_to_hosts else ""

    def _is_idle(self) -> bool:
        launch = self._launch
        if self.saves.gatherings or (launch and launch.pins):
            return False
        have_all_left = launch is not None and len(self._roster.departed) == launch.world_size
        return have_all_left or time.monotonic() - self._agents_heard > _IDLE_SECONDS

    def _look(self, session: int, version: int) -> View:
        launch, fenced = self._launch or Launch(self._id.token, 0, 0, False), self._why_fenced()
        return View(
            session,
            version,
            joining_is_over=launch.roster is not None or bool(self._roster.broken or fenced),
            fenced=fenced,
            upload=self.saves.upload(),
            nodes=self._library.nodes(),
            verdicts=self.saves.verdicts(launch),
            restores=launch.restores,
            pins=launch.pins,
        )
