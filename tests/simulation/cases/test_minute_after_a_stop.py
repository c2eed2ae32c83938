"""A job whose agents have stopped in good order, with everything committed, leaves nothing to wait for."""

import asyncio

import pytest

from simulation.cases.test_roll_calls import JOB_HOSTS
from simulation.cases.test_snapshots import FOR_GOOD
from simulation.programs import Action
from simulation.serverless.story import tell


@pytest.mark.parametrize("is_reader", [False, True])
@pytest.mark.parametrize("workers_die_first", [True, False])
def test_a_restart_does_not_wait_for_agents_that_have_stopped_with_all_committed(workers_die_first, is_reader):
    async def script(story):
        job = story.job(Action("snapshot"), Action("save", 2), FOR_GOOD, ranks=2, hosts=JOB_HOSTS)
        await asyncio.sleep(10)
        assert story.steps()[-1] == 2
        if workers_die_first:
            job.kill()
            await asyncio.sleep(2)
        for host in list(story.cluster.living_agents()):
            story.cluster.stop_agent(host)
        job.kill()
        await asyncio.sleep(5)
        assert not story.cluster.living_agents()
        new = story.job(Action("restore", is_held=is_reader), hosts=["host2"], read_only=is_reader)
        await story.finish(new, 30)
        assert story.restored(new) == [2]

    tell(script, hosts=3)
