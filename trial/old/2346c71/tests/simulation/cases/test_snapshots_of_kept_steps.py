"""A snapshot that would replace a step that an operator has kept costs no earlier snapshot."""

import asyncio
from typing import Any

import pytest

from shardline.agent.save.upload import Uploader
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Keep
from simulation.cases.test_kept import call
from simulation.cases.test_outages import SHAPE, flush, restart, step_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Cluster
from simulation.history import History
from simulation.programs import Action, Job, Program
from simulation.scenario import play


def go_back_and_snapshot_steps_2_and_3(cluster: Cluster, history: History) -> Job:
    again = [Action("restore older", 2, step=1), Action("snapshot"), Action("snapshot", 3), FOR_GOOD]
    return Job(cluster, history, MODEL, Program([*[Action("save")] * 3, *again], 2, keep_last=5, uses_all_hosts=True))


def test_it_fails_and_the_one_before_it_stays() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(job := go_back_and_snapshot_steps_2_and_3(cluster, history), 3)
        await call(cluster, Keep(MODEL.run, 3, True), Done)
        *_, before, last = await outcomes(job, 5)
        job.kill()
        assert await step_of(restart(cluster, history), history, 20) == 2
        assert before == "held" and last.startswith("failed An operator has kept step 3")

    play(script, SHAPE)


def test_a_restart_that_gives_it_up_still_waits_for_the_commit_of_an_earlier_one(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def upload_slowly(*arguments: Any) -> Any:
            await asyncio.sleep(15)
            return await upload(*arguments)

        upload = Uploader.upload
        await outcomes(job := go_back_and_snapshot_steps_2_and_3(cluster, history), 4)
        monkeypatch.setattr(Uploader, "upload", upload_slowly)
        flushing = flush(cluster)
        assert (await outcomes(job, 5))[-1] == "held"
        await call(cluster, Keep(MODEL.run, 3, True), Done)
        job.kill()
        assert await step_of(restart(cluster, history), history, 30) == 2
        await flushing

    play(script, SHAPE)
