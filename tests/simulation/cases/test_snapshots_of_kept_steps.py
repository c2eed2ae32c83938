"""A snapshot that would replace a step that an operator has kept costs no earlier snapshot."""

import asyncio
from typing import Any
from unittest import mock

import pytest

from shardline.agent.save.upload import Uploader
from shardline.coordinator.launch.keeping import Keeping
from shardline.coordinator.records.store import Records
from shardline.errors import NotSavedError, RefusedError
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Keep
from shardline.protocol.query_api import Checkpoints, ListCheckpoints
from simulation.cases.test_kept import call
from simulation.cases.test_outages import SHAPE, change_leader, cut_off, flush, restart, step_of
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Cluster
from simulation.history import History
from simulation.programs import Action, Job, Program
from simulation.scenario import play


def go_back_and_snapshot_steps_2_and_3(cluster: Cluster, history: History) -> Job:
    again = [Action("restore older", 2, step=1), Action("snapshot"), Action("snapshot", 3), FOR_GOOD]
    return Job(cluster, history, MODEL, Program([*[Action("save")] * 3, *again], 2, keep_last=5, uses_all_hosts=True))


async def keep_despite_a_snapshot(cluster: Cluster, step: int) -> None:
    """A leader does this only if it has given up the hosts that hold the snapshot."""
    with mock.patch.object(Keeping, "_hindrance", return_value=""):
        await call(cluster, Keep(MODEL.run, step, True), Done)


async def go_back_and_hold_step_3(cluster: Cluster, history: History, next_seconds: float, verb: Any = "rewind") -> Job:
    again = [Action(verb, step=1), *[Action("snapshot")] * 2, Action("snapshot", next_seconds), FOR_GOOD]
    job = Job(cluster, history, MODEL, Program([*[Action("save")] * 3, *again], 2, keep_last=5, uses_all_hosts=True))
    assert (await outcomes(job, 5))[-1] == "held"
    return job


def test_keep_waits_until_the_job_has_gone_on_from_the_step() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await go_back_and_hold_step_3(cluster, history, 1)
        await call(cluster, Keep(MODEL.run, 3, True), Done)
        job.kill()
        assert await step_of(restart(cluster, history), history, 20) == 4
        listed = (await call(cluster, ListCheckpoints(), Checkpoints)).checkpoints
        assert [each.step for each in listed if each.kept] == [3]

    play(script, SHAPE)


@pytest.mark.parametrize("why", ["holds a snapshot of it", "have not said what they hold", "has just replaced it"])
@pytest.mark.parametrize("verb", ["rewind", "restore older"])
def test_keep_is_refused_rather_than_cost_a_held_snapshot(why: str, verb: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await go_back_and_hold_step_3(cluster, history, 100, verb)
        if why == "have not said what they hold":
            cut_off(cluster, cluster.hosts)
            change_leader(cluster)
        elif why == "has just replaced it":
            cluster.loop.call_later(0.5, job.kill)
        with pytest.raises(RefusedError, match=why):
            await call(cluster, Keep(MODEL.run, 3, True), Done)
        job.kill()
        heal(cluster)
        assert await step_of(restart(cluster, history), history, 20) == 3

    play(script, SHAPE)


def test_it_fails_too_if_it_comes_while_the_keep_is_being_stored(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def record_slowly(*arguments: Any) -> None:
            await asyncio.sleep(2)
            await record(*arguments)

        record = Records._record
        await outcomes(job := go_back_and_snapshot_steps_2_and_3(cluster, history), 4)
        await asyncio.sleep(2)
        with monkeypatch.context() as patch:
            patch.setattr(Records, "_record", record_slowly)
            await call(cluster, Keep(MODEL.run, 3, True), Done)
        assert (await outcomes(job, 5))[-1].startswith("failed An operator has kept step 3")
        job.kill()
        assert await step_of(restart(cluster, history), history, 20) == 2

    play(script, SHAPE)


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
        await keep_despite_a_snapshot(cluster, 3)
        # The checker cannot see that this test has disabled the guard, and so has lost step 3 itself.
        cluster.memory_losses += [(cluster.loop.now, host) for host in cluster.hosts]
        job.kill()
        assert await step_of(restart(cluster, history), history, 30) == 2
        await flushing

    play(script, SHAPE)


def test_flush_fails_and_says_why() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await go_back_and_hold_step_3(cluster, history, 100, "restore older")
        await keep_despite_a_snapshot(cluster, 3)
        error = await asyncio.wait_for(flush(cluster), 20)
        assert isinstance(error, NotSavedError) and "kept step 3" in str(error)

    play(script, SHAPE)


@pytest.mark.parametrize("changes_leader", [False, True])
def test_after_a_rewind_the_snapshot_is_held_and_the_kept_step_makes_way(changes_leader: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        again = [Action("rewind", 5, step=1), Action("snapshot"), Action("snapshot"), FOR_GOOD]
        job = Job(
            cluster, history, MODEL, Program([*[Action("save")] * 3, *again], 2, keep_last=5, uses_all_hosts=True)
        )
        await outcomes(job, 3)
        await call(cluster, Keep(MODEL.run, 3, True), Done)
        assert (await outcomes(job, 5))[-1] == "held"
        if changes_leader:
            change_leader(cluster)
        job.kill()
        assert await step_of(restart(cluster, history), history, 30) == 3
        assert history.restores[-1].version is history.version(job.launch, 1, 3)
        listed = (await call(cluster, ListCheckpoints(), Checkpoints)).checkpoints
        assert [(each.step, each.saved_as) for each in listed if each.kept] == [(-3, 3)]

    play(script, SHAPE)
