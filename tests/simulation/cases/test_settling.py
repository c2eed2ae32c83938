"""An aftermath's faults stay within the promises only if the store has got over the storm when they strike."""

import asyncio

import pytest

from shardline.coordinator import leader
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Drain
from simulation.cluster import Shape
from simulation.operators import Operator
from simulation.progress import Aftermath, Progress
from simulation.stories import MODEL, Story, tell


def test_a_node_whose_drain_is_undone_gets_its_seat_before_a_domain_is_lost(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(leader, "_LOOK_SECONDS", 3.0)

    async def script(story: Story) -> None:
        async def lose_another_domain(_: Progress) -> None:
            story.kill("node2")
            await story.commit()

        cluster, history, auditor = story.cluster, story.history, story.auditor
        assert auditor
        await story.begin()
        await story.call(Drain("node0", True), Done)
        await asyncio.sleep(4)
        assert await story.voters() == ["node1", "node2"]
        progress = Progress(cluster, history, auditor, Operator(cluster, history, auditor, [MODEL]), MODEL)
        await progress.check([], "dead domain", Aftermath(lose_another_domain, 1))
        assert await story.steps() == [1, 2]

    tell(script, Shape(domains=3))
