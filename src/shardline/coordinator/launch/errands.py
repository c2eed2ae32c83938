"""Answers those who wait for a run's snapshots and have no launch: a flush, and a reader that needs the names first.

Such a wait can outlast one request, so the leader keeps it for as long as somebody asks.
"""

import asyncio
from collections.abc import Collection, Hashable, Iterable

from shardline.coordinator.launch.rescue import Caller, Launches, Rescue
from shardline.coordinator.launch.saves import Saves
from shardline.coordinator.launch.succession import stands_by
from shardline.coordinator.records import rules
from shardline.errors import NotFoundError, NotSavedError
from shardline.format.records import Checkpoint, Run
from shardline.limits import CONTROL_SECONDS, RETRY_SECONDS
from shardline.protocol.operator_api import RESCUE_HOLD_SECONDS, Flush, Flushed
from shardline.protocol.query_api import HeldListing
from shardline.runtime import clock

_IF_GONE = "If no agent runs on those hosts any more, what they held is gone, and waiting longer will not help."


class Errands:
    def __init__(self) -> None:
        self._rescues: dict[Hashable, tuple[Rescue, float]] = {}

    async def await_rescue(self, run: str, step: int | None, launches: Launches) -> Flushed:
        rescue = self._take_up((run, step), launches, Caller(step=step), until := clock.now() + RESCUE_HOLD_SECONDS)
        while not (is_over := rescue.is_over(True, clock.now())) and clock.now() < until:
            await asyncio.sleep(RETRY_SECONDS)
        return Flushed(is_over, reason=rescue.warning if is_over else rescue.hindrance)

    def flush(self, request: Flush, run: Run, launches: Launches, hears_a_host: bool) -> Flushed:
        """Have the newest snapshot or save that all ranks have staged committed, and say how far that has come.

        A leader that hears no host at all, of any run, is taken to be cut off itself.
        """
        if not (run.launches or run.checkpoints):
            raise NotFoundError(f"There is no run {run.name!r}. `shardline ls` lists those that have checkpoints.")
        key, target, now = (run.name, request.id, "flush"), request.target, clock.now()
        rescue, states = self._take_up(key, launches, Caller(is_flush=True), now), launches()
        able = {token for token, each in states.items() if _can_be_flushed(run, each, states.values(), now)}
        awaited = {each.token for each in rescue.waits if not each.is_over}
        owed = awaited | ({target[0]} if target and not _is_committed(run, target) else set())
        heirs = {each for each in able if states[each].ledger.has_new_work() or _is_committed(run, (each, 1))}
        if owed - able and heirs:  # A restart has taken over meanwhile, so the newest work is now its own.
            target = None
            if heirs - awaited:
                del self._rescues[key]
                rescue = self._take_up(key, launches, Caller(is_flush=True), now)
        rescue.is_over(hears_a_host, now)
        waits = [each for each in rescue.waits if _can_be_flushed(run, each.saves, states.values(), now)]
        target = target or next(((each.token, each.enough) for each in waits if each.enough), None)
        record = rules.find_launch(run, target[0]) if target else None
        is_saved = not target or _is_committed(run, target)
        for wait in (each for each in waits if not each.is_over):
            silent = f"Some hosts of launch {wait.token!r} have not told the leader what they hold. {_IF_GONE}"
            opened = wait.saves.ledger.opened()
            upload = "Its upload stands still." if opened and opened.stands_still(now) else ""
            is_heard = wait.choice.is_final and not any(each.lost_ranks(now) for each in wait.saves.ledger.in_flight())
            return Flushed(False, target, reason=wait.hindrance or (upload if is_heard else silent))
        done = f"Step {run.checkpoints[-1].step} is committed. " if target and is_saved and run.checkpoints else ""
        causes = [f"{each.lost.reason} {done}{_IF_GONE}" for each in waits if each.lost and each.lost.step is not None]
        blind = (each.token for each in waits if each.choice.lacks_word or (each.lost and each.lost.step is None))
        causes += [f"The hosts of launch {each!r} may have one, and do not answer. {done}{_IF_GONE}" for each in blind]
        if not is_saved and target:
            failures = launches()[target[0]].ledger.outcomes() if target[0] in launches() else []
            causes += [rules.why_fenced(run, record), *(each.reason for each in reversed(failures))]
            causes.append("The job has rewound the run, or its hosts do not answer.")
        for cause in filter(None, causes):
            raise NotSavedError(f"The newest snapshot or save of run {run.name!r} cannot be committed. {cause}")
        return Flushed(True, target, run.checkpoints[-1].step if run.checkpoints else None)

    def _take_up(self, key: Hashable, launches: Launches, caller: Caller, until: float) -> Rescue:
        now, kept = clock.now(), self._rescues.items()
        self._rescues = {name: each for name, each in kept if now < each[1] + CONTROL_SECONDS and not each[0].has_ended}
        rescue = self._rescues[key][0] if key in self._rescues else Rescue(launches, caller, now)
        self._rescues[key] = rescue, until
        return rescue


def _can_be_flushed(run: Run, saves: Saves, launches: Collection[Saves], now: float) -> bool:
    return rules.may_commit(run, saves.ledger.record) and not stands_by(saves, launches, now)


def _is_committed(run: Run, target: tuple[str, int]) -> bool:
    """The target is a launch's token, and a sequence."""
    return (record := rules.find_launch(run, target[0])) is not None and record.committed_sequence >= target[1]


def list_newest(launches: Iterable[Saves]) -> HeldListing:
    """For a reader that must know the names before it can join a launch, as `dcp.load` must."""
    for saves in sorted(launches, key=lambda saves: rules.seniority(saves.ledger.record), reverse=True):
        for snapshot in reversed(saves.ledger.uncommitted_snapshots()):
            if plan := snapshot.plan:
                record, index = saves.ledger.record, plan.page_index
                found = Checkpoint(0, snapshot.attempt.step, record.epoch, record.world_size, 0, ())
                return HeldListing(found, index.pages[: len(index.root.first_names)])
    return HeldListing()
