"""Finds out, through a run's records alone, whether a coordinator that cannot be reached is alive.

A record calls it. Every coordinator looks at the records every few seconds, and answers with one of its own. The caller
times the wait on its own clock. A wrong verdict can cost a reader its pin or a job its run, but never a right answer.
So the waits are those of a store with servers: a minute for a job, and as long as a pin lasts for a reader.
"""

import asyncio
from collections.abc import Callable, Collection
from functools import partial

from shardline.coordinator.launch.state import IDLE_SECONDS
from shardline.coordinator.records import rules
from shardline.coordinator.run.records import LogRecords
from shardline.format.run_log import GONE, SILENT, Entry
from shardline.runtime import clock

_LOOK_SECONDS = 0.5


async def call_roll(
    records: LogRecords,
    coordinators: Collection[int],
    seconds: float = IDLE_SECONDS,
    verdict: int = SILENT,
    is_binding: bool = True,
    is_needless: Callable[[], bool] = lambda: False,
) -> bool:
    """Wait until each has answered, or the records have that verdict on it. One that is `GONE` is `SILENT` too.

    Say whether the time ran out. Unless the call `is_binding`, that records no verdict.
    """

    def call(entry: Entry) -> dict[int, int]:
        return {each: entry.called.setdefault(each, entry.number + 1) for each in sorted(coordinators)}

    def is_open(mark: int | None, number: int) -> bool:
        return mark in (number, SILENT) and mark != verdict

    def unanswered(entry: Entry) -> list[int]:
        return [each for each, number in calls.items() if number > verdict and is_open(entry.called.get(each), number)]

    def conclude(entry: Entry) -> bool:
        if (silent := unanswered(entry)) and is_binding:
            entry.called.update(dict.fromkeys(silent, verdict))
        return bool(silent)

    calls = await records.change(call)
    deadline = clock.now() + seconds
    while unanswered(records.entry) and clock.now() < deadline:
        await asyncio.sleep(max(_LOOK_SECONDS, seconds / 300))
        await records.confirm()
        if is_needless():
            return False
    return await records.change(conclude)


def silent_in(entry: Entry, verdict: int = SILENT) -> set[int]:
    """They include 0, for the launches of a run that has no leader."""
    return {0, *(each for each, number in entry.called.items() if number <= verdict)}


def launches_of(entry: Entry, coordinators: Collection[int]) -> set[str]:
    return {each.token for each in entry.run.launches if entry.coordinator_of(each.token) in coordinators}


async def watch_guest(records: LogRecords, guest: int, pin_seconds: float) -> None:
    """Return once that coordinator serves no launch. If it has died, its launches fall to us, the leader."""
    while True:
        await asyncio.sleep(pin_seconds / 10)
        if guest not in records.entry.guests.values():
            return
        await call_roll(records, [guest], pin_seconds, GONE)
        await records.change(partial(_dismiss_if_silent, guest))


def _dismiss_if_silent(guest: int, entry: Entry) -> None:
    if guest in silent_in(entry, GONE):
        rules.release_all_pins(entry.run, tokens := launches_of(entry, [guest]))
        entry.guests = {token: each for token, each in entry.guests.items() if token not in tokens}
