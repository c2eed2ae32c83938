"""A restart finds its snapshot on the local disks, and one of them lists its files but answers no read."""

import asyncio
from typing import Any

import pytest

from shardline.agent.save import sealed
from shardline.limits import DISK_HUNG_SECONDS
from shardline.runtime import clock
from simulation.cases.test_local_disks import SAVE, SNAPSHOT, shape
from simulation.cases.test_outages import step_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Cluster
from simulation.history import History
from simulation.local_disks import kill_all, start_on
from simulation.programs import Action, Program
from simulation.scenario import play


@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize(("hosts", "hung_seconds", "seconds"), [(2, 1000, DISK_HUNG_SECONDS + 10), (1, 100, 130)])
def test_the_reader_goes_on_to_the_mirror_and_waits_for_an_only_copy(
    hosts: int, hung_seconds: float, seconds: float, is_held: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def read_once_mended(*arguments: Any) -> Any:
            if getattr(clock.CURRENT.get(), "machine", "") == "host0":
                clock.sleep(max(mended_at - cluster.loop.now, 0))
            return read(*arguments)

        program = Program([SAVE, SNAPSHOT, FOR_GOOD], hosts, axes=(0, 0))
        await outcomes(start_on(cluster, history, MODEL, cluster.hosts, program), 2)
        await asyncio.sleep(1)
        kill_all(cluster, cluster.hosts)
        mended_at, read = cluster.loop.now + hung_seconds, sealed.read_ranges_of
        monkeypatch.setattr(sealed, "read_ranges_of", read_once_mended)
        program = Program([Action("restore", is_held=is_held)], hosts, axes=(0, 0))
        assert await step_of(start_on(cluster, history, MODEL, cluster.hosts, program), history, seconds) == 2

    play(script, shape(hosts, is_warm=True))
