"""A verb may be refused, but must not cost a held snapshot that it cannot see."""

import asyncio
import contextlib

import pytest

from shardline.admin.access import Storage, open_access
from shardline.admin.transfer.copying import copy
from shardline.coordinator.launch.uploads import Uploads
from shardline.errors import RefusedError
from shardline.format.records import SaveId
from shardline.objects.patient import Patient
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Keep, Remove
from simulation import stories
from simulation.cases.test_late_commits import delay_uploads
from simulation.cases.test_outages import change_leader, cut_off, restart, step_of
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.cluster import TOKEN, Shape
from simulation.objects import FakeBucket
from simulation.programs import Action
from simulation.serverless.cluster import FAR_DESK, NEAR_DESK
from simulation.serverless.story import RUN, tell


@pytest.mark.parametrize("desk", [NEAR_DESK, FAR_DESK])
def test_keep_from_a_machine_that_cannot_reach_the_job_costs_no_held_snapshot(desk):
    async def script(story):
        again = Action("restore older", step=1), Action("snapshot"), Action("snapshot"), FOR_GOOD
        job = story.job(*[Action("save")] * 3, *again, ranks=2, keep_last=5)
        assert (await outcomes(job, 5))[-1] == "held"
        held = story.history.version(job.launch, 1, 3)
        await asyncio.sleep(5)
        with contextlib.suppress(RefusedError):
            await story.operator.run(lambda router: router.call(Keep(RUN, 3, True), Done), desk)
        job.kill()
        await story.finish(story.job(Action("restore")), 120)
        got = story.history.restores[-1].version
        assert got is held

    tell(script)


@pytest.mark.parametrize("has_gone_back", [False, True])
def test_such_a_keep_works_beside_a_job_that_is_past_the_step(has_gone_back):
    async def script(story):
        again = [Action("restore older", step=1), *[Action("save")] * 3] if has_gone_back else [Action("restore")]
        job = story.job(*[Action("save")] * 3, *again, Action("snapshot"), FOR_GOOD, ranks=2, keep_last=5)
        await story.until(lambda: "held" in job.outcomes, 60, "the snapshot")
        await story.operator.run(lambda router: router.call(Keep(RUN, 3, True), Done), FAR_DESK)
        assert story.entry.run.kept_steps == [3]

    tell(script)


@pytest.mark.parametrize("desk", [NEAR_DESK, FAR_DESK])
def test_such_a_keep_costs_no_snapshot_of_a_job_that_has_gone_back_from_its_own_memory(desk):
    async def script(story):
        job = story.job(*[Action("save")] * 3, Action("snapshot", 5), Action("snapshot"), FOR_GOOD, keep_last=5)
        await outcomes(job, 3)
        for rank in job._ranks:
            rank.step = 1
        assert (await outcomes(job, 5))[-1] == "held"
        with contextlib.suppress(RefusedError):
            await story.operator.run(lambda router: router.call(Keep(RUN, 3, True), Done), desk)
        job.kill()
        await asyncio.sleep(20)
        assert story.history.commits[-1].attempt.is_snapshot, "the held snapshot has not been committed"

    tell(script)


def test_a_snapshot_is_not_held_before_the_leader_has_recorded_such_a_rollback(monkeypatch):
    async def record_late(uploads):
        if any(each.awaits_admission for each in uploads._ledger.live.values()):
            await asyncio.sleep(10)
        await admit_snapshots(uploads)

    async def script(story):
        job = story.job(*[Action("save")] * 3, Action("snapshot"), Action("snapshot", 5), FOR_GOOD, keep_last=5)
        assert (await outcomes(job, 4))[-1] == "held"
        for rank in job._ranks:
            rank.step = 1
        await asyncio.sleep(7)
        await story.operator.run(lambda router: router.call(Keep(RUN, 2, True), Done), FAR_DESK)
        assert "An operator has kept step 2" in (await outcomes(job, 5))[-1]
        job.kill()
        await asyncio.sleep(20)
        assert story.steps() == [1, 2, 3, 4]

    admit_snapshots = Uploads.admit_snapshots
    monkeypatch.setattr(Uploads, "admit_snapshots", record_late)
    tell(script)


def test_nor_can_it_be_barred_by_a_keep_of_the_step_whose_commit_the_job_has_gone_back_from(monkeypatch):
    async def script(story):
        delay_uploads(monkeypatch, {2: 5})
        again = Action("restore older", step=1), Action("snapshot"), FOR_GOOD
        job = story.job(Action("save"), Action("snapshot", 12), *again, commit_every=10)
        assert await outcomes(job, 3) == ["committed", "held", "held"]
        await story.until(lambda: story.steps() == [1, 2], 10, "the commit")
        assert story.entry.run.launches[-1].went_back_to == 1, "a keep could come before the next record"
        with pytest.raises(RefusedError, match="may be making it again"):
            await story.operator.run(lambda router: router.call(Keep(RUN, 2, True), Done), FAR_DESK)

    tell(script)


async def copy_step_2(cluster, bucket, is_back):
    async def command():
        ends = open_access(cluster.store, TOKEN, 120), Storage(Patient(bucket.client()), 120)
        source, target = reversed(ends) if is_back else ends
        async with source.connect() as leader:
            await copy(leader, target, RUN, 2, lambda *_: None)

    await cluster.new_process(f"copy{cluster.loop.now}", "desk").spawn(command())


@pytest.mark.parametrize("hosts", ["heard", "unheard", "one answers"])
def test_a_copy_of_an_earlier_step_does_not_end_a_dead_job_s_snapshot(hosts):
    async def script(story):
        cluster, history = story.cluster, story.history
        await story.begin()
        await story.commit()
        await copy_step_2(cluster, bucket := FakeBucket(cluster.random, "s3://simulated/other"), is_back=False)
        job = story.job(Action("rewind", step=1), *[Action("snapshot")] * 4, FOR_GOOD, ranks=3)
        assert await outcomes(job, 4) == ["held"] * 4
        await story.call(Remove(RUN, [2], False), Done)
        assert await story.steps() == [1]
        cut_off(cluster, cluster.hosts[1:] if hosts == "one answers" else cluster.hosts)
        job.kill()
        if hosts == "unheard":
            change_leader(cluster)
        await asyncio.sleep(90)
        with contextlib.suppress(RefusedError):
            await copy_step_2(cluster, bucket, is_back=True)
        heal(cluster)
        await asyncio.sleep(20)
        step = await step_of(restart(cluster, history), history, 120)
        assert step == 5

    stories.tell(script, Shape(domains=3, hosts=3), is_audited=False)


def test_nor_does_it_without_servers_if_the_leader_has_gone_with_the_job():
    async def script(story):
        cluster, other = story.cluster, FakeBucket(story.cluster.random, "s3://simulated/other")

        async def copy_between(*buckets):
            source, target = (Storage(Patient(each.client()), 120) for each in buckets)
            async with source.connect() as leader:
                await copy(leader, target, RUN, 2, lambda *_: None)

        await story.commit(2)
        await cluster.new_process("copy out", NEAR_DESK).spawn(copy_between(cluster.bucket, other))
        job = story.job(Action("rewind", step=1), *[Action("snapshot")] * 4, FOR_GOOD, ranks=2)
        assert await outcomes(job, 4) == ["held"] * 4
        await story.operator.run(lambda router: router.call(Remove(RUN, [2], False), Done), NEAR_DESK)
        for agent in (agents := [cluster.processes[f"agent@{host}"] for host in cluster.training_hosts]):
            agent.pause()
        job.kill()
        with pytest.raises(RefusedError, match="may have left a later snapshot"):
            await cluster.new_process("copy back", NEAR_DESK).spawn(copy_between(other, cluster.bucket))
        for agent in agents:
            agent.resume()
        await story.finish(new := story.job(Action("restore")), 120)
        assert story.restored(new) == [5]

    tell(script)


@pytest.mark.parametrize("snapshots", [2, 1])
def test_a_copy_does_not_end_a_dead_job_s_snapshot_of_the_same_step(snapshots):
    async def script(story):
        cluster, history = story.cluster, story.history
        await story.begin()
        await story.commit()
        await copy_step_2(cluster, bucket := FakeBucket(cluster.random, "s3://simulated/other"), is_back=False)
        job = story.job(Action("rewind", step=1), *[Action("snapshot")] * snapshots, FOR_GOOD, ranks=3)
        assert await outcomes(job, snapshots) == ["held"] * snapshots
        await story.call(Remove(RUN, [2], False), Done)
        cut_off(cluster, cluster.hosts)
        job.kill()
        await asyncio.sleep(90)
        with contextlib.suppress(RefusedError):
            await copy_step_2(cluster, bucket, is_back=True)
        heal(cluster)
        await asyncio.sleep(20)
        assert await step_of(restart(cluster, history), history, 120) == 1 + snapshots
        assert history.restores[-1].version.launch is job.launch, "the restart has the copy, and not the snapshot"

    stories.tell(script, Shape(domains=3, hosts=3), is_audited=False)


def test_nor_does_it_end_a_save_of_which_silent_hosts_have_not_told():
    async def script(story):
        cluster, history = story.cluster, story.history
        await story.begin()
        await story.commit()
        await copy_step_2(cluster, bucket := FakeBucket(cluster.random, "s3://simulated/other"), is_back=False)
        job = story.job(Action("rewind", step=1), Action("save", 3), FOR_GOOD, ranks=3)
        await asyncio.sleep(2)
        await story.call(Remove(RUN, [2], False), Done)
        cut_off(cluster, cluster.hosts)
        await asyncio.sleep(2)
        job.kill()
        await asyncio.sleep(90)
        with pytest.raises(RefusedError, match="may have left a later snapshot or save"):
            await copy_step_2(cluster, bucket, is_back=True)
        heal(cluster)
        await asyncio.sleep(20)
        assert await step_of(restart(cluster, history), history, 20) == 2
        assert history.restores[-1].version.launch is job.launch

    stories.tell(script, Shape(domains=3, hosts=3), is_audited=False)


def test_a_copy_of_a_kept_step_does_not_bar_a_held_snapshot_of_that_step():
    async def script(story):
        cluster, history = story.cluster, story.history
        await story.begin()
        await story.commit()
        await story.commit()
        await story.call(Keep(RUN, 2, True), Done)
        await copy_step_2(cluster, bucket := FakeBucket(cluster.random, "s3://simulated/other"), is_back=False)
        await story.call(Keep(RUN, 2, False), Done)
        await story.call(Remove(RUN, [2], False), Done)
        job = story.job(Action("restore older", step=1), Action("snapshot"), FOR_GOOD, ranks=3)
        assert await outcomes(job, 1) == ["held"]
        with pytest.raises(RefusedError, match="holds a snapshot of it"):
            await copy_step_2(cluster, bucket, is_back=True)
        job.kill()
        assert await step_of(restart(cluster, history), history, 120) == 2

    stories.tell(script, Shape(domains=3, hosts=3), is_audited=False)


@pytest.mark.parametrize("desk", [NEAR_DESK, FAR_DESK])
def test_nor_does_it_from_a_machine_that_cannot_reach_the_job(desk):
    async def script(story):
        cluster, other = story.cluster, FakeBucket(story.cluster.random, "s3://simulated/other")

        async def copy_out():
            async with Storage(Patient(cluster.bucket.client()), 120).connect() as leader:
                await copy(leader, Storage(Patient(other.client()), 120), RUN, 2, lambda *_: None)

        async def keep_and_copy_back():
            async with Storage(Patient(other.client()), 120).connect() as leader:
                await leader.call(Keep(RUN, 2, True), Done)
                await copy(leader, Storage(Patient(cluster.bucket.client()), 120), RUN, 2, lambda *_: None)

        await story.commit(3, keep_last=5)
        await cluster.new_process("copy out", NEAR_DESK).spawn(copy_out())
        job = story.job(Action("restore older", step=1), Action("snapshot"), FOR_GOOD, ranks=2, keep_last=5)
        assert await outcomes(job, 1) == ["held"]
        with contextlib.suppress(RefusedError):
            await cluster.new_process("copy back", desk).spawn(keep_and_copy_back())
        job.kill()
        await asyncio.sleep(20)
        assert story.history.commits[-1].attempt.is_snapshot, "the held snapshot has not been committed"

    tell(script)


def test_a_copy_does_not_wait_for_a_job_whose_agents_have_stopped_with_all_committed():
    async def script(story):
        cluster, other = story.cluster, FakeBucket(story.cluster.random, "s3://simulated/other")

        async def copy_between(*buckets):
            source, target = (Storage(Patient(each.client()), 120) for each in buckets)
            async with source.connect() as leader:
                await copy(leader, target, RUN, 3, lambda *_: None)

        await story.commit(3, keep_last=5)
        await cluster.new_process("copy out", NEAR_DESK).spawn(copy_between(cluster.bucket, other))
        job = story.job(Action("rewind", step=1), Action("snapshot"), FOR_GOOD, ranks=2, keep_last=5)
        await outcomes(job, 1)
        story.auditor.removals[SaveId(RUN, serial := story.entry.run.checkpoints[-2].serial)] += 1
        await story.operator.run(lambda router: router.call(Remove(RUN, [serial], False), Done), NEAR_DESK)
        job._ranks[0].process.kill()
        await story.until(lambda: story.entry.run.launches[-1].is_drained, 20, "the rescue")
        for process in story.processes_on(*cluster.training_hosts):
            process.kill()
        story.cluster.bucket.on_change = lambda *_: None  # The auditor knows no copies.
        copying = cluster.new_process("copy back", NEAR_DESK).spawn(copy_between(other, cluster.bucket))
        await story.until(copying.done, 5, "the copy")
        copying.result()

    tell(script)


@pytest.mark.parametrize(("step", "is_refused"), [(2, False), (3, True)])
def test_keep_goes_by_the_answers_of_one_host_while_the_others_do_not_find_a_new_leader(step, is_refused):
    async def script(story):
        story.start(*story.servers)
        again = Action("restore older", step=1), Action("snapshot"), Action("snapshot"), FOR_GOOD
        job = story.job(*[Action("save")] * 3, *again, ranks=3, keep_last=5)
        assert (await outcomes(job, 5))[-1] == "held"
        await asyncio.sleep(1)
        cut_off(story.cluster, story.cluster.hosts[1:])
        change_leader(story.cluster)
        with pytest.raises(RefusedError, match="holds a snapshot") if is_refused else contextlib.nullcontext():
            await story.call(Keep(RUN, step, True), Done)

    stories.tell(script, Shape(domains=3, hosts=3), is_audited=False)
