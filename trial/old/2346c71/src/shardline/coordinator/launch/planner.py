"""Keeps the layouts that a launch's hosts have sent, and the plan that was last made from them."""

from collections.abc import Iterable
from contextlib import suppress

from shardline.coordinator.launch.save import CachedPlan, LeaderSave
from shardline.errors import InvalidInputError
from shardline.format.manifest import build_index
from shardline.format.tables import unpack_host_layouts
from shardline.plan.save import plan_save
from shardline.runtime.tasks import in_thread


class Planner:
    def __init__(self) -> None:
        self.layouts: dict[bytes, bytes] = {}
        """By their digests."""
        self._last: CachedPlan | None = None

    async def plan(self, save: LeaderSave, live: Iterable[LeaderSave]) -> CachedPlan | None:
        """Give the save its plan. Return None while it lacks some rank, or some host has yet to send its layout.

        When the layouts have changed, those that none of the `live` saves needs are forgotten.
        """
        if not save.barrier.is_complete:
            return None
        digests, digest = save.barrier.layout_digests(), save.barrier.plan_digest()
        if save.plan is None or save.plan.digest != digest:
            if self._last is None or self._last.digest != digest:
                if not self.layouts.keys() >= set(digests):
                    return None
                needed = {each for other in live for each in other.barrier.parts}
                self.layouts = {each: layout for each, layout in self.layouts.items() if each in needed}
                self._last = await in_thread(make_plan, digest, {each: self.layouts[each] for each in digests})
            save.plan = self._last
        return save.plan


def make_plan(digest: bytes, layouts: dict[bytes, bytes]) -> CachedPlan:
    plan = None
    with suppress(InvalidInputError):
        plan = plan_save(unpack_host_layouts(layouts.values()), joins=True)
    # Only the boxes as the ranks hold them can tell a mistake from a copy, and say which ranks have made it.
    plan = plan or plan_save(unpack_host_layouts(layouts.values()))
    assignments = dict(zip(layouts, plan.assignments, strict=True))
    return CachedPlan(digest, assignments, plan.copy_check, build_index(plan.tensors, plan.chunks))
