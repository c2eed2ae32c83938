"""A reader of "held" that may write should wait for a passing fault or raise, and never go back to the last commit."""

import asyncio

from open_bugs import beside_a_control, demand

from simulation.cases.test_roll_calls import HOLD_STEP_2, JOB_HOSTS, pause
from simulation.programs import Action
from simulation.serverless.story import tell


@beside_a_control("fault", "", "full", "cut", "pause", reason="Its own coordinator knows only of commits.")
def test_a_reader_of_held_gets_the_snapshot_or_an_error(fault):
    async def script(story):
        cluster = story.cluster
        story.job(*HOLD_STEP_2, ranks=2, hosts=JOB_HOSTS)
        await asyncio.sleep(5)
        cluster.quota_objects = 1 if fault == "full" else None
        cluster.network.cuts += [({"host2"}, set(JOB_HOSTS))] * (fault == "cut")
        pause(story, JOB_HOSTS * (fault == "pause"), 25)
        reader = story.job(Action("restore", is_held=True), hosts=["host2"], read_only=True, timeout=15)
        await asyncio.sleep(2)
        cluster.quota_objects = None
        await asyncio.sleep(23)
        cluster.network.cuts[:] = cluster.firewall
        assert await reader.changed.until(lambda: reader.is_over, 60)
        demand(story.restored(reader) == [2] or (fault and reader.errors), f"it gets {story.restored(reader)}")

    tell(script, hosts=3)
