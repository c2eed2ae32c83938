"""A host may fail a save without the leader. The other ranks must hear of that, whatever becomes of its agent."""

import asyncio

from simulation.cases.test_outages import cut_off
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, outcomes, start
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.programs import Action
from simulation.scenario import play


def test_all_ranks_hear_of_a_failure_though_its_agent_died_before_it_could_tell_the_leader() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(job := start(cluster, history, [Action("save"), Action("save", 1), FOR_GOOD]), 1)
        cluster.network.cuts.append(({"host1"}, set(cluster.nodes.values())))
        await asyncio.sleep(2)
        cut_off(cluster, ["host1"])
        assert await job.on_outcome.until(lambda: len(job.outcomes) == 3, 200)
        cluster.kill("agent@host1")
        await asyncio.sleep(1)
        cluster.network.reset("coordinator0")  # or what the dead agent had sent would still arrive
        heal(cluster)
        await asyncio.sleep(10)
        assert [each.startswith("failed The upload of rank 1") for each in job.outcomes[2:]] == [True, True]

    play(script, Shape(domains=3, hosts=2))
