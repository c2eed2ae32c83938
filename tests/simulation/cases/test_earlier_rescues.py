"""Once a restart holds a snapshot, only the one from which it has gone on can still commit."""

import asyncio

from simulation.cases.test_snapshots import FOR_GOOD, outcomes, start
from simulation.cluster import Shape
from simulation.faults import slow_down
from simulation.programs import Action
from simulation.scenario import play


def test_a_rescue_of_an_earlier_snapshot_gives_way_to_the_restored_one_when_the_restart_holds_its_own():
    async def script(cluster, history):
        for machine in set(cluster.nodes.values()):
            slow_down(cluster, machine, "receiving", 8)
        seems_hung = Action("snapshot", 32)
        old = start(cluster, history, [Action("snapshot"), seems_hung, FOR_GOOD])
        assert await outcomes(old, 2) == ["held", "held"]
        old.kill()
        new = start(cluster, history, [Action("restore", is_held=True), Action("snapshot"), FOR_GOOD])
        assert await outcomes(new, 1) == ["held"] and not history.commits
        cluster.network.slow_receivers.clear()
        await asyncio.sleep(20)
        assert [each.attempt.step for each in history.commits] == [2]

    play(script, Shape(domains=3, hosts=2))


def test_an_earlier_snapshot_is_not_opened_again_in_place_of_a_restored_one_that_its_job_has_freed():
    async def script(cluster, history):
        for machine in set(cluster.nodes.values()):
            slow_down(cluster, machine, "receiving", 8)
        actions = [Action("snapshot", seconds) for seconds in (0, 0, 1, 0, 0)]
        old = start(cluster, history, [*actions, FOR_GOOD], commit_every=0.01)
        assert await outcomes(old, 2) == ["held", "held"]
        new = start(cluster, history, [Action("restore", is_held=True), Action("snapshot", 2), FOR_GOOD])
        assert await outcomes(new, 1) == ["held"] and not history.commits
        cluster.network.slow_receivers.clear()
        await asyncio.sleep(20)
        assert [each.launch for each in history.commits] == [new.launch]

    play(script, Shape(domains=3, hosts=2))
