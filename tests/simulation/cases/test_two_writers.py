"""A launch that may save restores the held snapshot of a job that still runs."""

import asyncio

import pytest

from simulation.cases.test_from_memory import (  # noqa: F401
    HELD,
    OLD,
    SHAPE,
    SPARES,
    crash_after_step_3,
    cut_from_peers,
    restored,
    start,
    upload_seconds,
)
from simulation.cases.test_outages import change_leader, flush
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.programs import Action
from simulation.scenario import play
from simulation.snapshot_checks import launches_on


@pytest.mark.parametrize("changes_leader", [False, True])
def test_a_live_job_skips_nothing_for_a_second_writer_and_keeps_its_newest(upload_seconds, changes_leader):  # noqa: F811
    async def script(cluster, history):
        snapshots = [Action("snapshot", 3), *[Action("snapshot", 2)] * 3]
        old = start(cluster, history, OLD, [Action("save"), Action("snapshot"), *snapshots, FOR_GOOD])
        await outcomes(old, 2)
        new = start(cluster, history, SPARES, [HELD, Action("snapshot", 12, waits=False), FOR_GOOD])
        assert await restored(new, history, 1) == [2, 2]
        await outcomes(old, 3)
        flush(cluster)
        assert [each.split()[0] for each in await outcomes(old, 6)][2:] == ["held"] * 4
        cut_from_peers(cluster, "host5")
        await asyncio.sleep(5)
        assert not new.outcomes and all(each.view.fenced for each in launches_on(cluster, "host0"))
        cluster.power_off("host5"), new.kill(), old.kill()
        if changes_leader:
            change_leader(cluster)
        assert await restored(start(cluster, history, OLD, [HELD]), history, 30) == [6] * 4

    play(script, SHAPE)


@pytest.mark.parametrize("ending", ["the job commits", "the other closes", "the other dies"])
def test_the_job_keeps_no_arena_for_a_writer_that_has_read_it(ending):
    async def script(cluster, history):
        def keeps_step_2():
            launches = (each for host in OLD for each in launches_on(cluster, host))
            return any(part.attempt.step == 2 for each in launches for part in each.saves.parts())

        snapshots = [Action("snapshot"), Action("snapshot", 3), Action("snapshot", 2)]
        await outcomes(old := start(cluster, history, OLD, [Action("save"), *snapshots, FOR_GOOD]), 2)
        new = start(cluster, history, SPARES, [HELD, Action("restore", 12) if "closes" in ending else FOR_GOOD])
        assert await restored(new, history, 1) == [2, 2]
        assert await outcomes(old, 4) == ["committed", *["held"] * 3] and not keeps_step_2()
        if ending == "the job commits":
            assert await flush(cluster) == 4
        elif ending == "the other dies":
            new.kill()
        await asyncio.sleep(15)
        assert not keeps_step_2()

    play(script, SHAPE)


def test_a_launch_that_started_first_and_joined_last_moves_on_from_the_snapshot_that_it_adopts():
    async def script(cluster, history):
        cluster.network.cuts.append((set(SPARES), set(cluster.coordinators)))
        heir = start(cluster, history, SPARES, [HELD, Action("save")])
        await crash_after_step_3(cluster, history)
        cluster.network.cuts.clear()
        assert await outcomes(heir, 1) == ["committed"]
        assert await restored(start(cluster, history, SPARES, [HELD]), history, 15) == [4, 4]

    play(script, SHAPE)
