"""The commits of a job's snapshots take one arena between them, so a rank that has every outcome skips nothing."""

import asyncio

import pytest

from shardline.coordinator.launch import uploads
from shardline.coordinator.launch.save import StateOnLeader
from shardline.coordinator.records.store import Records
from simulation.cases.test_from_memory import start
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.scenario import play


@pytest.mark.parametrize("restores", [0, 1])
def test_no_commit_begins_while_one_that_a_restore_has_closed_still_has_its_arena(restores, monkeypatch):
    """The write of each snapshot's commit is slow, and the pin of the job's restore overtakes the first."""

    async def note_commit(context, run, launch, save, *rest):
        saves[asyncio.current_task()] = save
        await commit(context, run, launch, save, *rest)

    async def update_slowly(*arguments, **options):
        save = saves.get(asyncio.current_task())
        if save and save.is_snapshot and save.state is StateOnLeader.RECORDING:
            await asyncio.sleep(20)
        return await update(*arguments, **options)

    async def script(cluster, history):
        actions = [Action("save"), Action("snapshot", 2), *[Action("restore", 2)] * restores]
        job = start(cluster, history, cluster.hosts, [*actions, *[Action("snapshot", 1)] * 5, FOR_GOOD], commit_every=1)
        assert await outcomes(job, 7) == ["committed", *["held"] * 6]
        await asyncio.sleep(60)
        assert history.commits[-1].attempt.step == 7 - restores

    saves, commit, update = {}, uploads.commit, Records.update
    monkeypatch.setattr(uploads, "commit", note_commit)
    monkeypatch.setattr(Records, "update", update_slowly)
    play(script, Shape(domains=3, hosts=2))
