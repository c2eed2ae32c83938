"""Two coordinators settle on a leader, and saves commit, while etcd takes seconds over every write."""

import asyncio
from functools import partial
from itertools import count

import pytest

from shardline.catalog.gateway import CALL_SECONDS
from shardline.coordinator.records import rules
from shardline.coordinator.records.store import Records
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Keep
from simulation.cases.test_cases import finish, start
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.programs import Action
from simulation.scenario import play
from simulation.stories import Story, tell

OUTAGE_SECONDS = 30
SHAPE = Shape(domains=3, coordinators=2)


async def restart_all_coordinators(least: float, most: float, cluster: Cluster, history: History) -> float:
    """Return how long it took until a read-only job had joined."""

    async def vary() -> None:
        while True:
            cluster.etcd.write_seconds = cluster.random.uniform(least, most)
            await asyncio.sleep(0.1)

    await finish(start(cluster, history, Action("save")))
    varying, began = asyncio.create_task(vary()), cluster.loop.now
    for name in ("coordinator0", "coordinator1"):
        cluster.kill(name)
        cluster.start(name)
    job = start(cluster, history, Action("restore"), Action("save"))
    assert await job.changed.until(lambda: job.action >= 0, OUTAGE_SECONDS)
    waited = cluster.loop.now - began
    assert await finish(job, OUTAGE_SECONDS) == ["committed"] * 2
    varying.cancel()
    return waited


@pytest.mark.parametrize(("least", "most"), [(1.1, 1.1), (2, 2), (4, 4), (0, 4)])
def test_a_leader_is_found_and_a_save_commits(least: float, most: float) -> None:
    for seed in range(10):
        play(partial(restart_all_coordinators, least, most), SHAPE, seed)


def test_a_write_that_outlasts_the_wait_for_it_is_found_and_costs_no_term() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await finish(start(cluster, history, Action("save")))
        term = cluster.etcd.keys[b"shardline/leader"]
        cluster.etcd.write_seconds = CALL_SECONDS + 0.05
        assert await finish(start(cluster, history, Action("restore")), 120) == []
        assert cluster.etcd.keys[b"shardline/leader"] == term

    play(script, SHAPE)


def test_a_leader_starts_on_a_catalog_that_takes_longer_than_a_request_to_read(monkeypatch: pytest.MonkeyPatch) -> None:
    async def note_records(records: Records, *arguments) -> None:
        found.append(records)
        await begin_term(records, *arguments)

    async def script(story: Story) -> None:
        await story.begin()
        for name in runs:
            adding = found[-1].update(name, lambda run: rules.note_change(run, 1))
            await story.cluster.processes[story.cluster.leader()].spawn(adding)
        story.cluster.etcd.seconds_per_key = 3 * CALL_SECONDS / len(runs)
        old = found[-1]
        story.restart(*story.cluster.coordinators)
        await story.commit(120)
        assert await story.steps() == [1, 2]
        assert found[-1] is not old and found[-1].runs.keys() == {"main", *runs}

    found, runs, begin_term = list[Records](), [f"run-{number}" for number in range(300)], Records.begin_term
    monkeypatch.setattr(Records, "begin_term", note_records)
    tell(script, SHAPE)


def test_a_backlog_of_a_run_s_changes_starves_no_join_restore_or_verb(monkeypatch: pytest.MonkeyPatch) -> None:
    """Those give up their place in the line after 2 s, and the changes of launches that have joined do not."""

    async def note_records(records: Records, *arguments) -> None:
        found.append(records)
        await begin_term(records, *arguments)

    async def change_for_ever() -> None:
        while True:
            await found[-1].update("main", lambda run: rules.note_change(run, next(changes)))

    async def script(story: Story) -> None:
        await story.begin()
        story.cluster.etcd.write_seconds = 0.7
        for _ in range(6):
            story.cluster.processes["coordinator0"].spawn(change_for_ever())
        await asyncio.sleep(5)
        await story.finish(job := story.job(Action("restore"), read_only=True), 40)
        assert story.restored(job) == [1]
        await story.call(Keep("main", 1, True), Done)

    found, changes, begin_term = list[Records](), count(1), Records.begin_term
    monkeypatch.setattr(Records, "begin_term", note_records)
    tell(script, Shape(domains=3))
