"""A commit rests on what the nodes say now."""

import asyncio

from shardline.protocol.node_api import PollNode
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.stories import Story, tell


def test_a_node_that_has_confirmed_and_is_then_lost_does_not_count_at_the_next_try() -> None:
    async def script(story: Story) -> None:
        await story.begin()
        job = story.job(Action("restore"), Action("save"))
        await story.until_sent(lambda _, sent: isinstance(sent, PollNode) and sent.wanted, lambda: story.kill("node1"))
        await asyncio.sleep(0.05)
        story.cluster.power_off(story.cluster.nodes["node0"])
        story.replace_disk("node0")
        story.start("node1")
        (outcome,) = await story.finish(job, 60)
        assert outcome != "committed", "unsafe commit"
        assert "could not survive the loss of another failure domain" in outcome

    tell(script, Shape(domains=3))
