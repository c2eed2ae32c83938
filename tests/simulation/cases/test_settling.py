"""An aftermath's faults stay within the promises only if the store has got over the storm when they strike."""

import asyncio

import pytest

from shardline.coordinator import leader
from shardline.coordinator.launch.state import IDLE_SECONDS
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Drain
from simulation.cases.test_foreign_disks import start_stray
from simulation.cluster import Shape
from simulation.copies import COPY, rehearsed
from simulation.operators import Operator
from simulation.programs import Action
from simulation.progress import AFTERMATHS, Aftermath, Progress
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


@pytest.mark.parametrize("is_clone_heard_at_the_start", [False, True])
def test_a_clone_beside_an_empty_voter_takes_force_only_if_it_has_stopped_the_store(
    is_clone_heard_at_the_start: bool,
) -> None:
    async def script(story: Story) -> None:
        cluster, history, auditor = story.cluster, story.history, story.auditor
        assert auditor
        auditor.may_lose_catalog = True  # or the operator would force some recoveries for no reason
        await story.begin()
        story.replace_disk("node1")
        start_stray(story, COPY, "spare", rehearsed(story.image("node0"), cluster.random))
        if is_clone_heard_at_the_start:
            story.kill(*story.servers)
            story.start("coordinator0")
        await asyncio.sleep(5)
        story.kill(COPY)
        story.start(*story.servers)
        operator = Operator(cluster, history, auditor, [MODEL])
        operator.has_started_all_nodes = True
        assert not operator._must_force()
        await Progress(cluster, history, auditor, operator, MODEL).check([], "all healed", AFTERMATHS["all healed"])
        assert auditor.majorities.has_been_forced == is_clone_heard_at_the_start

    tell(script, Shape(domains=3))


@pytest.mark.parametrize("has_writes", [False, True])
def test_a_store_is_calm_though_it_records_the_ends_of_vanished_launches(has_writes: bool) -> None:
    async def script(story: Story) -> None:
        cluster, history, auditor = story.cluster, story.history, story.auditor
        assert auditor
        await story.begin()
        for _ in range(3):
            story.job(Action("restore"), Action("save", 999), host="host0", save_deadline=10)
        await asyncio.sleep(2)
        cluster.power_off("host0")
        await asyncio.sleep(IDLE_SECONDS - 15)
        if has_writes:
            story.job(Action("restore"), *[Action("save", 2)] * 20, host="host1")
        progress = Progress(cluster, history, auditor, Operator(cluster, history, auditor, [MODEL]), MODEL)
        await progress.check([], "idle", Aftermath(Progress._stays_calm, 1))
        assert [each.name for each in cluster.violations] == ["idle: calm"] * has_writes
        cluster.violations.clear()

    tell(script, Shape(domains=3, hosts=2))


def test_no_aftermath_begins_while_an_interrupted_drain_is_on_its_way_into_the_catalog() -> None:
    async def script(story: Story) -> None:
        async def lose_another_domain(_: Progress) -> None:
            await asyncio.sleep(5)
            story.kill("node2")
            await story.commit()

        cluster, history, auditor = story.cluster, story.history, story.auditor
        assert auditor
        await story.begin()
        operator, cluster.etcd.write_seconds = Operator(cluster, history, auditor, [MODEL]), 4
        drain = asyncio.create_task(operator.drain("node0"))
        await asyncio.sleep(0.1)
        drain.cancel()
        cluster.etcd.write_seconds = 0
        await Progress(cluster, history, auditor, operator, MODEL).check([], "dead", Aftermath(lose_another_domain, 1))
        assert await story.steps() == [1, 2]

    tell(script, Shape(domains=3))
