"""An agent lets a closed launch go, though it has been fenced."""

import asyncio

from shardline.protocol.coordinator_api import HostStatus
from shardline.protocol.messages import Message
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Process
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.snapshot_checks import launches_on


def test_an_agent_stops_repeating_that_a_rank_has_closed_once_its_launch_is_fenced() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def count(sender: Process, _: str, message: Message) -> None:
            if isinstance(message, HostStatus) and sender.machine == "host0":
                statuses.append(message)

        statuses: list[HostStatus] = []
        cluster.hosts = ["host0", "host1"]
        actions = [Action("save"), Action("restore", ends=0, only_by=0), FOR_GOOD]
        old = Job(cluster, history, MODEL, Program(actions, 4, uses_all_hosts=True, is_in_lockstep=False))
        await outcomes(old, 1)
        await asyncio.sleep(5)
        cluster.hosts = ["host2"]
        assert await outcomes(Job(cluster, history, MODEL, Program([Action("restore"), Action("save")], 1)), 1)
        cluster.taps.append(count)
        old._ranks[1].process.kill()
        await asyncio.sleep(10)
        assert len(statuses) < 5 and not launches_on(cluster, "host0")

    play(script, Shape(domains=3, hosts=3))
