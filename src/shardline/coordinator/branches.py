"""Keeps the step that a branch starts from, although no write can change the records of both runs.

The branch's record gets an id first, and only then does the parent's list the branch under that id. So whoever finds a
listed branch whose record has another id, or has a sound checkpoint, knows that it needs the step no more. The parent
looks before it retires or removes anything. So a branch owes its parent no second write, which a crash could lose.
"""

import asyncio
import contextlib
from collections import defaultdict
from functools import partial

from shardline.coordinator.records import rules
from shardline.coordinator.records.interface import RunRecords, copy_of
from shardline.errors import InvalidInputError, ShardlineError
from shardline.format.records import Branch, Run, check_run_name
from shardline.limits import CONTROL_SECONDS, TRANSFER_SECONDS
from shardline.protocol.coordinator_api import StartFrom
from shardline.runtime import clock
from shardline.runtime.tasks import run_all

_LOOKS_AT_ONCE = 16


class Branches:
    def __init__(self, records: RunRecords) -> None:
        self._records = records
        self._turns = defaultdict[str, asyncio.Lock](asyncio.Lock)
        """By run. All ranks ask, and the first does the work."""

    async def start(self, request: StartFrom) -> None:
        records, name, token, parent = self._records, request.launch.run, request.launch.token, request.parent
        if check_run_name(parent.run) == name:
            raise InvalidInputError(f"Run {name!r} cannot start from itself.")
        if records.run(name).checkpoints or rules.has_parent(records.run(name), token, parent):
            return
        async with self._turns[name]:
            if rules.has_parent(records.run(name), token, parent):
                return
            theirs, add = await records.of(parent.run), partial(rules.add_branch, step=parent.step, name=name)
            ended = await _find_ended(records, theirs.run(parent.run))

            def list_branch(branch_id: int, run: Run) -> None:
                rules.drop_branches(run, ended)
                add(run, branch_id=branch_id)

            list_branch(records.run(name).branch_id, copy_of(theirs.run(parent.run)))  # A mistake changes nothing.
            begin = partial(rules.begin_branch, token=token, new_id=clock.new_id() or 1)
            branch_id = await records.update(name, begin, caller_repeats=True)
            await theirs.update(parent.run, partial(list_branch, branch_id), caller_repeats=True)
            await records.update(name, partial(rules.set_parent, token=token, parent=parent), caller_repeats=True)


async def release_ended(records: RunRecords, name: str, is_for_a_verb: bool = False) -> None:
    if ended := await _find_ended(records, records.run(name), TRANSFER_SECONDS if is_for_a_verb else CONTROL_SECONDS):
        await records.update(name, partial(rules.drop_branches, ended=ended), caller_repeats=is_for_a_verb)


async def without_ended(records: RunRecords, run: Run) -> Run:
    """Return the record as `release_ended` would leave it, and write nothing."""
    if ended := await _find_ended(records, run):
        rules.drop_branches(run := copy_of(run), ended)
    return run


async def _find_ended(records: RunRecords, parent: Run, seconds: float = TRANSFER_SECONDS) -> list[Branch]:
    """A branch whose record cannot be read in that time keeps its step."""

    async def look(branch: Branch) -> None:
        with contextlib.suppress(ShardlineError):
            if not rules.is_needed(branch, (await records.of(branch.run)).run(branch.run)):
                ended.append(branch)

    ended: list[Branch] = []
    if parent.branches:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await run_all(map(look, parent.branches), _LOOKS_AT_ONCE)
    return ended
