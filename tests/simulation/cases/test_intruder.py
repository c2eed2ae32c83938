"""Another store's coordinator is started on this store's etcd."""

import asyncio

from simulation.cluster import Shape
from simulation.stories import Story, tell


def test_it_does_not_take_the_place_of_a_dead_leader() -> None:
    async def script(story: Story) -> None:
        await story.begin()
        story.kill("coordinator0")
        story.cluster.start_coordinator("intruder", etcd := story.cluster.etcd, "intruder:7000", "other")
        for _ in range(300):
            await asyncio.sleep(0.1)
            assert not etcd.keys[b"shardline/leader"][0].startswith(b"intruder:7000"), "a stranger leads"
        story.start("coordinator0")
        await story.commit()

    tell(script, Shape(domains=3))
