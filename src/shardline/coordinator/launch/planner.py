"""Keeps the layouts that a launch's hosts have sent, and the plan that was last made from them.

A plan depends on nothing but the layouts, and each host keeps its own share of it. So while the layouts stay the same,
a new leader needs no plan to compare a snapshot's tallies or to have it sealed. It needs one only to commit or lend,
and reads a large one from the store.
"""

import asyncio
import operator
from collections.abc import Iterable, Sequence, ValuesView

from shardline.coordinator.context import LeaderContext
from shardline.coordinator.launch.save import CachedPlan, LeaderSave, StateOnLeader
from shardline.coordinator.launch.stored_plans import Made, StoredPlans
from shardline.format.planning import plan_layouts
from shardline.limits import MIB
from shardline.plan.tallies import cancel_out
from shardline.protocol.coordinator_api import Fingerprints, LaunchId, Tally
from shardline.runtime import clock
from shardline.runtime.apart import call_apart
from shardline.runtime.tasks import TaskScope, in_thread

_APART_BYTES = STORED_BYTES_MIN = MIB
"""Layouts of this size take about half a second to plan. Starting a process, or reading a plan, takes a quarter."""
UNTALLIED_BYTES_MAX = MIB
"""Fewer fingerprints than this cost the leader next to nothing, so hosts always send them."""
_TALLIED_HERE_MAX = 512
"""The leader tallies the fingerprints of this many hosts itself, which takes 50 ms."""


class Planner:
    def __init__(self, launch: LaunchId, context: LeaderContext) -> None:
        self.layouts: dict[bytes, bytes] = {}
        """By their digests."""
        self._last: CachedPlan | None = None
        self._stored = StoredPlans(launch, context)
        self._to_store: Made | None = None
        """The last plan, if it is large."""
        self._plans_made = 0
        self.have_values_differed = False
        """See `LaunchView.wants_fingerprints`."""
        self._doubted: set[LeaderSave] = set()
        """The saves whose tallies have not cancelled, until their fingerprints have come."""
        self._planning = asyncio.Lock()
        self._catching_up: asyncio.Task[None] | None = None

    def resume(self) -> None:
        """Read the stored plan while the hosts look for this leader."""

        def take_layouts(reading: asyncio.Task[Made | None]) -> None:
            if not reading.cancelled() and (made := reading.result()):
                self.layouts |= made.layouts

        if reading := self._stored.begin_reading():
            reading.add_done_callback(take_layouts)

    def keep_stored(self) -> None:
        """Call this also when a commit has shown that the store works, since the first try may have failed."""
        if self._to_store:
            self._stored.keep(self._to_store)

    @property
    def tallied(self) -> tuple[bytes, int]:
        """See `LaunchView.tallied`."""
        if self._last and is_worth_tallying(self._last) and not self._doubted:
            return self._last.digest, self._plans_made
        return b"", self._plans_made

    @property
    def is_busy(self) -> bool:
        return self._planning.locked()

    def can_compare(self, save: LeaderSave, plan: CachedPlan, found: Sequence[Fingerprints | Tally]) -> bool:
        """Whether the hosts have said enough of their copies. If not, `tallied` has changed, and they will say more.

        Tallies that do not cancel tell nothing of the cause, so the hosts must send that save's fingerprints.
        """
        plans = {each.plan_digest for each in found if isinstance(each, Tally)}
        is_cheap = sum(not isinstance(each, Tally) for each in found) <= _TALLIED_HERE_MAX
        agree = plans == {plan.digest} and is_cheap and plan.tallies_cancel(found, False)
        if agree and not plan.tallies_cancel(found, True):
            self.have_values_differed, agree = True, not save.compares_values
        if agree or not plans:
            self._doubted = {
                each for each in self._doubted if each is not save and each.state is not StateOnLeader.ENDED
            }
            return True
        if self._last and self._last.digest in plans:
            self._doubted.add(save)
        return False

    def passes_by_earlier_plan(self, snapshot: LeaderSave) -> bool:
        """Whether a leader with no plan has tallies of all parts, for just these layouts, and they cancel.

        A host gets the weights for a tally only from a leader that has found those layouts to fit together.
        """
        if self._last or not (snapshot.is_snapshot and snapshot.barrier.is_complete):
            return False
        digest, parts = snapshot.barrier.plan_digest(), snapshot.barrier.parts
        found = map(parts.fingerprints.get, parts)
        sums = [each.sums if isinstance(each, Tally) and each.plan_digest == digest else None for each in found]
        if passes := cancel_out(sums, snapshot.compares_values):
            snapshot.earlier_plan = digest
        return passes

    async def plan_or_catch_up(
        self, save: LeaderSave, live: ValuesView[LeaderSave], background: TaskScope
    ) -> CachedPlan | None:
        """Like `plan`, but return None while an earlier leader's is made again, so that snapshots go on meanwhile."""

        async def catch_up(digest: bytes, layouts: dict[bytes, bytes]) -> None:
            plan = await self._make(digest, layouts)
            for each in live:
                if each.plan_digest == digest:
                    each.plan = plan

        if self._last or not save.plan_digest or (self._catching_up and self._catching_up.done()):
            return await self.plan(save, live)
        if not self._catching_up and (layouts := self._layouts_of(save, live)):
            self._catching_up = background.spawn(catch_up(save.plan_digest, layouts))
        return None

    async def plan(self, save: LeaderSave, live: Iterable[LeaderSave]) -> CachedPlan | None:
        """Give the save its plan. Return None while it lacks some rank, or some host has yet to send its layout.

        When the layouts have changed, those that none of the `live` saves needs are forgotten.
        """
        if not save.barrier.is_complete:
            return None
        digest = save.barrier.plan_digest()
        if save.plan is None or save.plan.digest != digest:
            if self._last and self._last.digest == digest:
                save.plan = self._last
            elif layouts := self._layouts_of(save, live):
                save.plan = await self._make(digest, layouts)
            else:
                return None
        return save.plan

    def _layouts_of(self, save: LeaderSave, live: Iterable[LeaderSave]) -> dict[bytes, bytes] | None:
        if not self.layouts.keys() >= save.barrier.parts.keys():
            return None
        needed = {each for other in live for each in other.barrier.parts}
        self.layouts = {each: layout for each, layout in self.layouts.items() if each in needed}
        return {each: self.layouts[each] for each in save.barrier.layout_digests()}

    async def _make(self, digest: bytes, layouts: dict[bytes, bytes]) -> CachedPlan:
        async with self._planning:
            if self._last is None or self._last.digest != digest:
                if not (made := await self._stored.find(digest)):
                    began = clock.now()
                    made = Made(await in_thread(make_plan, digest, layouts), layouts, clock.now() - began)
                is_large = sum(map(len, layouts.values())) > STORED_BYTES_MIN
                self._last, self._to_store = made.plan, made._replace(layouts=layouts) if is_large else None
                self._plans_made += 1
                self.keep_stored()
            assert self._last
            return self._last


def is_worth_tallying(plan: CachedPlan) -> bool:
    return plan.copy_check.sample_bytes > UNTALLIED_BYTES_MAX


def make_plan(digest: bytes, layouts: dict[bytes, bytes]) -> CachedPlan:
    call = call_apart if sum(map(len, layouts.values())) > _APART_BYTES else operator.call
    shares, copy_check, index, tensor_count = call(plan_layouts, list(layouts.values()))
    size = sum(each.size for each in shares)
    return CachedPlan(digest, dict(zip(layouts, shares, strict=True)), copy_check, index, size, tensor_count)
