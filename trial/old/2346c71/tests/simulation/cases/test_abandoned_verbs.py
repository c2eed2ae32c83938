"""A verb that has given up while the run was busy is not carried out later."""

import asyncio

import pytest

from shardline.errors import UnavailableError
from shardline.protocol.coordinator_api import ListSteps, Steps
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Change, Keep, Remove, Rewind
from shardline.rpc.client import Client, LeaderClient
from simulation.cases.test_cases import MODEL
from simulation.cases.test_kept import call
from simulation.cases.test_snapshots import FOR_GOOD
from simulation.cases.test_stuck_commits import fill_disks_in_the_next_commit, set_full
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program


@pytest.mark.parametrize(
    ("verb", "asked_after"),
    [
        *[(Rewind("main", 1, False), seconds) for seconds in (1, 35)],
        *[(Keep("main", 1, False), seconds) for seconds in (1, 35)],
        (Remove("main", [2], False), 1),
    ],
)
def test_it_changes_nothing_when_the_commit_that_it_waited_for_settles(verb: Change, asked_after: float) -> None:
    """For 30 s a commit that lacks witnesses holds the run's lock, and then it counts as stuck."""

    async def ask() -> None:
        with pytest.raises(UnavailableError):
            await LeaderClient(Client(TOKEN), cluster.store, patience=10).call(verb, Done)

    async def script() -> None:
        cluster.start_servers()
        actions = [Action("save"), Action("save"), Action("save", 2), Action("save", 20), FOR_GOOD]
        job = Job(cluster, History(), MODEL, Program(actions, 1, keep_last=3))
        assert await job.on_outcome.until(lambda: len(job.outcomes) == 2, 20)
        await call(cluster, Keep("main", 1, True), Done)
        await fill_disks_in_the_next_commit(cluster)
        await asyncio.sleep(asked_after)
        await cluster.new_process("command", "desk").spawn(ask())
        await asyncio.sleep(5)
        set_full(cluster, False)
        await asyncio.sleep(40)
        assert (await call(cluster, ListSteps("main"), Steps)).steps == [1, 2, 3, 4]

    cluster = Cluster(Loop(0), Shape(domains=3))
    cluster.loop.run(script())
