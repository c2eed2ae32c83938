"""Orders an operator's `keep` and a job's snapshot of the same step. Whichever comes first wins.

A job that has gone back makes steps again that the run still has. Its snapshot of a kept step fails, and the one before
stays. But once a snapshot is held, the one before is gone. So `keep` must not bar it then, and waits until the job has
moved on.
"""

import asyncio
from collections.abc import Callable

from shardline.coordinator.context import LeaderContext
from shardline.coordinator.launch.stakes import Count, Stake
from shardline.coordinator.records import rules
from shardline.errors import RefusedError
from shardline.format.records import Checkpoint, Run, Seen
from shardline.limits import CONTROL_SECONDS, RETRY_SECONDS, TRANSFER_SECONDS
from shardline.protocol.operator_api import Keep
from shardline.runtime import clock

Rule = Callable[[Run], None]


def why_not_kept(stakes: list[Stake], step: int) -> str:
    """Say whose snapshot might never commit if the step were kept now."""
    for stake in (each for each in stakes if each.may_overwrite is False):
        if any(each.is_snapshot and each.step == step for each in stake.staged):
            return f"launch {stake.launch.token!r} has made that step again, and holds a snapshot of it."
        if stake.may_hide_a_snapshot:
            return f"the hosts of launch {stake.launch.token!r} have not said what they hold."
    return ""


class Keeping:
    """One request to keep a step."""

    def __init__(self, request: Keep, count: Count, context: LeaderContext) -> None:
        self._request, self._step, self._count, self._context = request, request.step, count, context
        self._began = clock.now()
        self._checkpoint = rules.find_step(context.records.run(request.run), self._step)

    async def carry_out(self, guarded: Callable[[Rule], Rule]) -> None:
        """Wait for nearly as long as the operator does. The change itself needs the rest of that time."""
        until = clock.now() + min(self._request.wait_seconds, TRANSFER_SECONDS) - CONTROL_SECONDS / 2
        while self._hindrance() and clock.now() < until:
            await asyncio.sleep(RETRY_SECONDS)
        try:
            await self._context.records.update(self._request.run, guarded(self._apply), caller_repeats=True)
        finally:
            self._context.steps_being_kept.pop(self, None)

    def _apply(self, run: Run) -> None:
        what = f"Step {self._step} of run {run.name!r} is not kept"
        found, seen = rules.require_step(run, self._step), self._request.seen
        if seen and not _is_meant(run, found, seen):
            raise RefusedError(
                f"{what}: the run has another save of it than this rank has seen. To keep that one, restore it first."
            )
        if self._checkpoint and found.serial != self._checkpoint.serial:
            raise RefusedError(f"{what}: a job has just replaced it. To keep the new one, ask again.")
        if hindrance := self._hindrance():
            raise RefusedError(
                f"{what}: {hindrance} Keeping it now could cost that job all since its last commit. Ask again once the "
                "job has gone on, or discard its snapshots with `shardline rewind`."
            )
        rules.set_kept(run, self._step, True)
        self._context.steps_being_kept[self] = run.name, self._step

    def _hindrance(self) -> str:
        run = self._context.records.run(self._request.run)
        return why_not_kept(self._count(run, self._began), self._step) if self._checkpoint else ""


def _is_meant(run: Run, checkpoint: Checkpoint, seen: Seen) -> bool:
    """A try that has no serial yet stands for a commit of that same try, but not for one that a rewind has left."""
    if seen.epoch and checkpoint.serial not in run.abandoned:
        is_same_try = (checkpoint.epoch, checkpoint.restores, checkpoint.generation) == (seen.epoch, *seen.tried)
        return is_same_try and checkpoint.serial >= seen.serial
    return checkpoint.serial == seen.serial
