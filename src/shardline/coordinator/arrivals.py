"""Answers those who copy a checkpoint into this store. They write its bytes and its manifest themselves."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from shardline.coordinator.context import LeaderContext
from shardline.coordinator.launch.keeping import why_not_kept
from shardline.coordinator.launch.stakes import Count
from shardline.coordinator.records import arrivals, marks, rules
from shardline.coordinator.records.interface import copy_of
from shardline.errors import DataLossError, RefusedError, UnavailableError
from shardline.format.manifest import head_size
from shardline.format.records import Run, check_run_name
from shardline.limits import RETRY_SECONDS, RETURN_SECONDS
from shardline.protocol.copy_api import CommitCopy, CopyState, NoteCopy, Offer, OpenCopy, ToTarget
from shardline.runtime import clock

T = TypeVar("T")

_CENSUS_SECONDS = RETURN_SECONDS + 1
"""Within this time its hosts have answered, and a job that has just closed is recorded as ended."""


class Arrivals:
    def __init__(
        self,
        context: LeaderContext,
        write_off: Callable[[Run], set[str]],
        call_roll: Callable[[], Awaitable[None]],
        count: Count,
        require_not_remade: Callable[[Run, int, str], Awaitable[None]],
    ) -> None:
        """`write_off` names the launches whose jobs are known to be gone, and `call_roll` looks for more."""
        self._context, self._records = context, context.records
        self._write_off, self._call_roll = write_off, call_roll
        self._count, self._require_not_remade = count, require_not_remade

    async def serve(self, request: ToTarget) -> CopyState:
        match request:
            case OpenCopy(name):
                serial = await self._open(request)
            case NoteCopy(save, copied):
                name, serial = save.run, save.serial
                await self._records.update(name, lambda run: arrivals.note(run, serial, copied), caller_repeats=True)
            case CommitCopy(save):
                name, serial = save.run, save.serial
                await self._commit(request)
        arrival = arrivals.require_open(run := self._records.run(name), serial)
        state = CopyState(serial, not arrival, False, self._context.keeper.targets())
        state.is_latest = not arrival and run.checkpoints[-1].serial == serial
        state.copied = arrival.copied if arrival and isinstance(request, OpenCopy) else {}
        return state

    async def _open(self, request: OpenCopy) -> int:
        name, offer = check_run_name(request.run), request.offer
        if reason := self._context.keeper.why_saves_are_refused():
            raise RefusedError(reason)
        return await self._update(name, offer, lambda run, gone: arrivals.open_copy(run, offer, gone))

    async def _update(self, name: str, offer: Offer, change: Callable[[Run, set[str]], T]) -> T:
        """`change` is also given the launches whose jobs are gone.

        A copy brings its source's `keep`, which must bar no held snapshot, as launch/keeping.py explains.
        """
        step, began = offer.checkpoint.step, clock.now()

        def gone(run: Run) -> set[str]:
            return self._write_off(run) | {each.launch.token for each in self._count(run, began) if each.has_stopped}

        def is_written(run: Run) -> bool:
            return arrivals.becomes_latest(run, offer) and bool(rules.writers(run, gone(run)))

        def is_in_doubt(run: Run) -> bool:
            is_at_stake = arrivals.becomes_latest(run, offer) or _brings_a_keep(run, offer)
            return is_written(run) or (is_at_stake and any(each.is_unheard for each in self._count(run, began)))

        while is_in_doubt(self._records.run(name)) and clock.now() < began + _CENSUS_SECONDS:
            await asyncio.sleep(RETRY_SECONDS)
        if is_written(self._records.run(name)):
            await self._call_roll()
        if _brings_a_keep(known := self._records.run(name), offer):
            await self._require_not_remade(known, step, "is not copied, since it would be kept in the target too")

        def checked(run: Run) -> T:
            may_bar, stakes = _brings_a_keep(run, offer), self._count(run, began)
            ends_them = offer.purpose == "copy" and arrivals.becomes_latest(run, offer)
            result = change(run, gone(run))
            for stake in stakes if ends_them else ():
                for left in [*sorted((each.step for each in stake.staged), reverse=True), *[None] * stake.is_unheard]:
                    arrivals.require_not_ended_by(run, stake.launch.token, left, step)
            if may_bar and rules.is_protected(run, step):
                if reason := why_not_kept(stakes, step):
                    raise RefusedError(
                        f"Step {step} of run {name!r} would be kept in the target too, but {reason} Copy it again once "
                        "that job has gone on, or discard its snapshots with `shardline rewind`."
                    )
                self._context.steps_being_kept[checked] = name, step
            return result

        try:
            return await self._records.update(name, checked, caller_repeats=True)
        finally:
            self._context.steps_being_kept.pop(checked, None)

    async def _commit(self, request: CommitCopy) -> None:
        context, save, original = self._context, request.save, request.offer.checkpoint
        if not arrivals.require_open(self._records.run(save.run), save.serial):
            return
        nodes = set(context.node_addresses())
        try:
            await context.keeper.confirm(save, segments := [*request.segments, *request.manifest])
        except DataLossError as error:
            await self._records.update(save.run, lambda run: arrivals.abort(run, save.serial))
            if save.serial in rules.readable(self._records.run(save.run)):  # a twin has committed it, and tidied up
                return
            raise DataLossError(f"{error} The copy was given up, and another try begins anew.") from None
        checkpoint = msgspec.structs.replace(
            original,
            serial=save.serial,
            epoch=0,
            manifest=request.manifest,
            head_size=head_size(request.segments),
            is_redone=False,
            original=original.identity,
        )

        def commit(run: Run, gone: set[str]) -> None:
            if not nodes <= context.node_addresses().keys():  # a drain waits for no copy
                raise UnavailableError("a node has been drained since the copy was checked")
            arrivals.commit(run, request.offer, checkpoint, gone)

        await self._update(save.run, request.offer, commit)
        if any(each.manifest == request.manifest for each in self._records.run(save.run).checkpoints):
            await context.keeper.drop_orphans(save, segments)


def _brings_a_keep(run: Run, offer: Offer) -> bool:
    """Whether the copy would protect a step that a job may be making again."""
    if offer.purpose != "copy" or arrivals.becomes_latest(run, offer) or rules.is_protected(run, offer.checkpoint.step):
        return False
    marks.bring(trial := copy_of(run), offer)
    return rules.is_protected(trial, offer.checkpoint.step)
