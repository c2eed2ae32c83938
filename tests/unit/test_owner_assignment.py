"""Who the exchange waits for. Its clock is the test's, so none of this depends on the machine's speed."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from shardline.coordinator.launch import owners
from shardline.format.tables import pack_table
from shardline.limits import MIB
from shardline.plan.restore.owners import DemandedRuns
from shardline.protocol.coordinator_api import LaunchId, RestoreId
from shardline.protocol.restore_api import Demand
from shardline.runtime.tasks import TaskScope

RESTORE = RestoreId(LaunchId("run", "launch"), 0, 2)
RUNS = pack_table(DemandedRuns(*np.array([[0], [64 * MIB], [MIB]])))
LINGER = 0.01


@pytest.mark.parametrize(
    ("lingers_late", "says_so", "is_included"), [(4, True, True), (4, False, False), (8, True, False)]
)
def test_a_host_that_is_still_planning_is_waited_for_but_not_for_ever(
    monkeypatch: pytest.MonkeyPatch, lingers_late: int, says_so: bool, is_included: bool
) -> None:
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(owners, "clock", SimpleNamespace(now=lambda: clock.now))

    async def is_given_partitions() -> bool:
        background = TaskScope()
        handlers = owners.OwnerAssignment(2, LINGER, background)
        await handlers.ask([Demand(RESTORE, [0], 1, "early:1", RUNS, 0)])
        for _ in range(2 * lingers_late):
            clock.now += LINGER / 2
            if says_so:
                await handlers.ask([Demand(RESTORE, [], 0, "", None, 0)])
            await asyncio.sleep(2 * LINGER)  # the exchange's own timer is due sooner, so it looks at the clock first
        while not (homes := (await handlers.ask([Demand(RESTORE, [1], 2, "late:1", RUNS, 1)]))[0]).is_ready:
            pass
        await background.close()
        return bool(homes.partitions)

    assert asyncio.run(is_given_partitions()) == is_included
