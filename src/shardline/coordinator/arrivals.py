"""Answers those who copy a checkpoint into this store. They write its bytes and its manifest themselves."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from typing import TypeVar

import msgspec

from shardline.coordinator.context import LeaderContext
from shardline.coordinator.launch.imports import may_hide_a_save, snapshots_beyond
from shardline.coordinator.launch.keeping import why_not_kept
from shardline.coordinator.launch.saves import Saves
from shardline.coordinator.records import arrivals, marks, rules
from shardline.coordinator.records.interface import copy_of
from shardline.errors import DataLossError, RefusedError, UnavailableError
from shardline.format.manifest import head_size
from shardline.format.records import Run, check_run_name
from shardline.limits import RETRY_SECONDS
from shardline.protocol.copy_api import CommitCopy, CopyState, NoteCopy, Offer, OpenCopy, ToTarget
from shardline.runtime import clock

T = TypeVar("T")

_ENDING_SECONDS = 1.5
"""A job that has just closed is recorded as ended within this time."""


class Arrivals:
    def __init__(
        self,
        context: LeaderContext,
        write_off: Callable[[Run], set[str]],
        call_roll: Callable[[], Awaitable[None]],
        launches: Callable[[str], Mapping[str, Saves]],
        require_not_remade: Callable[[Run, int, str], Awaitable[None]],
    ) -> None:
        """`write_off` names the launches whose jobs are known to be gone, and `call_roll` looks for more."""
        self._context, self._records = context, context.records
        self._write_off, self._call_roll = write_off, call_roll
        self._launches, self._require_not_remade = launches, require_not_remade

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
        name, offer, give_up = check_run_name(request.run), request.offer, clock.now() + _ENDING_SECONDS
        if reason := self._context.keeper.why_saves_are_refused():
            raise RefusedError(reason)
        while arrivals.becomes_latest(run := self._records.run(name), offer) and rules.writers(run, ()):
            if clock.now() > give_up:
                await self._call_roll()
                break
            await asyncio.sleep(RETRY_SECONDS)

        def open_copy(run: Run) -> int:
            serial = arrivals.open_copy(run, offer, self._write_off(run))
            self._require_no_later_snapshot(run, offer)
            return serial

        return await self._update(name, offer, open_copy)

    async def _update(self, name: str, offer: Offer, change: Callable[[Run], T]) -> T:
        """A copy brings its source's `keep`, which must bar no held snapshot, as launch/keeping.py explains."""
        step = offer.checkpoint.step
        if _brings_a_keep(known := self._records.run(name), offer):
            await self._require_not_remade(known, step, "is not copied, since it would be kept in the target too")

        def checked(run: Run) -> T:
            may_bar = _brings_a_keep(run, offer)
            result = change(run)
            if may_bar and rules.is_protected(run, step):
                if reason := why_not_kept(lambda: self._launches(name), step):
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

    def _require_no_later_snapshot(self, run: Run, offer: Offer) -> None:
        """The record names a dead job's snapshot only once all its hosts are silent, and only if they told of it."""
        if not (offer.purpose == "copy" and arrivals.becomes_latest(run, offer)):
            return
        watched = self._launches(run.name)
        for token, newest in snapshots_beyond(run, watched, offer.checkpoint.step - 1):
            arrivals.require_not_ended_by(run, token, newest, offer.checkpoint.step)
        for token in may_hide_a_save(run, watched, clock.now()):
            arrivals.require_not_ended_by(run, token, None, offer.checkpoint.step)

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

        def commit(run: Run) -> None:
            if not nodes <= context.node_addresses().keys():  # a drain waits for no copy
                raise UnavailableError("a node has been drained since the copy was checked")
            self._require_no_later_snapshot(run, request.offer)
            arrivals.commit(run, request.offer, checkpoint, self._write_off(run))

        await self._update(save.run, request.offer, commit)
        if any(each.manifest == request.manifest for each in self._records.run(save.run).checkpoints):
            await context.keeper.drop_orphans(save, segments)


def _brings_a_keep(run: Run, offer: Offer) -> bool:
    """Whether the copy would protect a step that a job may be making again."""
    if offer.purpose != "copy" or arrivals.becomes_latest(run, offer) or rules.is_protected(run, offer.checkpoint.step):
        return False
    marks.bring(trial := copy_of(run), offer)
    return rules.is_protected(trial, offer.checkpoint.step)
