"""An agent that replaces a dead one must seal its workers' snapshot anew, and for that the leader needs a plan."""

import pytest

from simulation.programs import Action
from simulation.serverless.story import tell


@pytest.mark.parametrize(("hosts", "mirror"), [(["host0"], True), (["host0", "host1"], False)])
def test_a_reader_gets_a_live_job_s_unmirrored_snapshot_after_the_coordinator_s_agent_has_died(hosts, mirror):
    async def script(story):
        actions = Action("restore"), Action("save"), Action("snapshot"), Action("save", 9999)
        job = story.job(*actions, ranks=2, hosts=hosts, mirror=mirror)
        await story.until(lambda: len(job.outcomes) == 4, 30, "the snapshot")
        for host in hosts:
            story.cluster.kill(f"agent@{host}")
        reader = story.job(Action("restore", 3, is_held=True), hosts=["host2"], read_only=True)
        await story.finish(reader)
        assert story.restored(reader) == [2]

    tell(script, hosts=3)
