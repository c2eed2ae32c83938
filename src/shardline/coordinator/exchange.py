"""The one exchange of a restore: hosts say what they want, and learn the homes of what others want too."""

import asyncio
import contextlib
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from shardline import runtime
from shardline.errors import InvalidInputError
from shardline.format.tables import pack_table, unpack_table
from shardline.limits import MIB
from shardline.plan.sharing import Candidates, Wants, share_out
from shardline.wire.coordinator_api import Homes, Want
from shardline.wire.tasks import Background, Pulse, in_thread, wait_for_event

_HOMES_PER_LOT = 3
_WANTS_BYTES_MAX = 64 * MIB
_ANSWERS_SECONDS = 30.0
_LINGERS_MAX = 6
"""For hosts that say they are coming. One that wants strips and is left out may read the whole checkpoint alone."""


def linger_seconds(world_size: int, checkpoint_size: int) -> float:
    """How long the hosts that have asked wait for a further one. It is not worth much for a small checkpoint."""
    return min(2 + world_size / 512, 0.5 + checkpoint_size / (8 * MIB))


def answer(wants: Sequence[Want]) -> dict[int, Homes]:
    """By nonce. Hosts that do not share, or that talk nonsense, are left out of it altogether."""
    sharing, tables = [], []
    for want in wants:
        with contextlib.suppress(InvalidInputError):
            if want.address and want.runs and (table := unpack_table(Wants, want.runs, _WANTS_BYTES_MAX)).are_sound():
                sharing.append(want)
                tables.append(table)
    answers = {want.nonce: Homes(is_ready=True) for want in wants}
    if len(sharing) < 2:
        return answers
    lots, rows_by_host = share_out(tables)
    # Each lot has its own stand-ins, so the lots of a lost home go to different hosts.
    step = 1 + lots.number * 0x9E3779B1 % (len(sharing) - 1)
    others = (step[:, None] - 1 + np.arange(min(_HOMES_PER_LOT, len(sharing)) - 1)) % (len(sharing) - 1) + 1
    homes = np.column_stack([lots.home, (lots.home[:, None] + others) % len(sharing)])
    for host, (want, read) in enumerate(zip(sharing, rows_by_host, strict=True)):
        is_told = lots.home == host
        is_told[read] = True
        if is_told.any():
            theirs = homes[is_told]
            is_named = np.bincount(theirs.ravel(), minlength=len(sharing)) > 0
            addresses = [sharing[other].address for other in np.flatnonzero(is_named).tolist()]
            candidates = Candidates((np.cumsum(is_named) - 1)[theirs])
            answers[want.nonce] = Homes(True, pack_table(lots[is_told]), pack_table(candidates), addresses)
    return answers


@dataclass
class _Cohort:
    wants: dict[int, Want] = field(default_factory=dict)
    answers: dict[int, Homes] = field(default_factory=dict)
    is_answered: asyncio.Event = field(default_factory=asyncio.Event)


class Exchange:
    """Hosts that come too late for one cohort form the next, so that a straggler holds nobody up."""

    def __init__(self, world_size: int, linger: float, background: Background) -> None:
        self._world_size = world_size
        self._linger = linger
        self._background = background
        self._ranks: set[int] = set()
        self._forming: _Cohort | None = None
        self._cohorts: dict[int, _Cohort] = {}
        self._last_arrival = self._last_word = 0.0
        self._is_complete = Pulse()

    async def ask(self, want: Want) -> Homes:
        if want.runs is None:
            self._last_word = runtime.now()
            return Homes(is_ready=False)
        if want.nonce not in self._cohorts:
            if self._forming is None:
                self._forming = _Cohort()
                self._background.spawn(self._conduct(self._forming))
            self._forming.wants[want.nonce], self._cohorts[want.nonce] = want, self._forming
            self._ranks.update(want.ranks)
            self._last_arrival = self._last_word = runtime.now()
            if len(self._ranks) >= self._world_size:
                self._is_complete.fire()
        cohort = self._cohorts[want.nonce]
        await wait_for_event(cohort.is_answered, min(want.hold_seconds, _ANSWERS_SECONDS))
        return cohort.answers.get(want.nonce) or Homes(is_ready=cohort.is_answered.is_set())

    def _deadline(self) -> float:
        return min(self._last_word + self._linger, self._last_arrival + _LINGERS_MAX * self._linger)

    async def _conduct(self, cohort: _Cohort) -> None:
        while len(self._ranks) < self._world_size and (left := self._deadline() - runtime.now()) > 0:
            await self._is_complete.until(lambda: len(self._ranks) >= self._world_size, left)
        self._forming = None
        try:
            cohort.answers = await in_thread(answer, list(cohort.wants.values()))
        finally:
            cohort.is_answered.set()
        await asyncio.sleep(_ANSWERS_SECONDS)
        for nonce in cohort.wants:
            del self._cohorts[nonce]
