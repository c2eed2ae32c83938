"""A job goes on holding snapshots while its folder or bucket is out or full. A step takes 10 s."""

import asyncio

import pytest

from shardline.errors import AuthenticationError, StorageError
from shardline.hosting import door
from shardline.hosting.seats import unpack_seat
from simulation.cases.test_slow_hosts import most_steps_at_risk, newest
from simulation.programs import Action
from simulation.serverless.cluster import FAR_HOSTS, NEAR_DESK
from simulation.serverless.story import tell

_REFUSALS = {"full": StorageError("The bucket's quota is full."), "key": AuthenticationError("The key has expired.")}


async def train(story, commit_every, *last):
    snapshots = [Action("snapshot", 10, waits=False) for _ in range(2 if last else 200)]
    job = story.job(Action("restore"), *snapshots, *last, ranks=3, commit_every=commit_every)
    await story.until(lambda: job.outcomes.count("held") == 6, 30, "two snapshots")
    return job


def begin(cluster, kind):
    if kind == "out":
        cluster.cut_from_storage += cluster.training_hosts
    else:
        cluster.bucket.write_error = _REFUSALS[kind]


def end(cluster):
    cluster.cut_from_storage.clear()
    cluster.bucket.write_error = None


def leading_host(story):
    return unpack_seat(story.entry.seat).host


@pytest.mark.parametrize("kind", ["out", "full", "key"])
@pytest.mark.parametrize(("commit_every", "seconds_after"), [(1200, 800), (25, 0), (0.01, 0)])
def test_the_workers_die_in_an_outage(kind, commit_every, seconds_after):
    async def script(story):
        job = await train(story, commit_every)
        begin(story.cluster, kind)
        assert await most_steps_at_risk(story.history, job, 125) <= 1
        job.kill()
        await asyncio.sleep(seconds_after)
        end(story.cluster)
        assert story.restored(await story.commit(seconds=45))[0] >= newest(story.history, job) - 1

    tell(script, hosts=3)


@pytest.mark.parametrize("kind", ["out", "full"])
def test_commits_go_on_afterwards_under_the_same_leader(kind):
    async def script(story):
        job = await train(story, 25)
        begin(story.cluster, kind)
        await asyncio.sleep(120)
        end(story.cluster)
        await asyncio.sleep(45)
        assert story.steps()[-1] >= newest(story.history, job) - 3 and story.entry.term == 1

    tell(script, hosts=3)


@pytest.mark.parametrize("others", [0, 1])
def test_a_leader_that_is_cut_off_from_the_storage_is_replaced_and_all_hosts_follow(others):
    async def script(story):
        cluster, job = story.cluster, await train(story, 25)
        old = leading_host(story)
        cluster.cut_from_storage += [old, *[each for each in cluster.training_hosts if each != old][:others]]
        assert await most_steps_at_risk(story.history, job, 200) <= 1
        assert story.entry.term == 2 and leading_host(story) not in cluster.cut_from_storage
        end(cluster)
        await asyncio.sleep(45)
        assert story.steps()[-1] >= newest(story.history, job) - 3 and story.entry.term == 2

    tell(script, hosts=3)


def test_a_break_in_the_network_during_the_outage_does_not_end_the_snapshots():
    async def script(story):
        cluster, job = story.cluster, await train(story, 1200)
        begin(cluster, "out")
        await asyncio.sleep(50)
        lone = {next(each for each in cluster.training_hosts if each != leading_host(story))}
        cluster.network.cuts += (cuts := [(lone, set(cluster.hosts) - lone), (set(cluster.hosts) - lone, lone)])
        await asyncio.sleep(15)
        for cut in cuts:
            cluster.network.cuts.remove(cut)
        cluster.network.retransmit()
        await asyncio.sleep(60)
        assert await most_steps_at_risk(story.history, job, 60) <= 1

    tell(script, hosts=3)


def test_a_job_that_was_replaced_during_its_outage_commits_nothing_more():
    async def script(story):
        cluster, old = story.cluster, await train(story, 25)
        begin(cluster, "out")
        await asyncio.sleep(60)
        cluster.training_hosts += FAR_HOSTS
        await story.commit(2, seconds=110, hosts=FAR_HOSTS, overwrite=True)
        await asyncio.sleep(60)
        checkpoints = story.entry.run.checkpoints
        end(cluster)
        await story.until(lambda: old.is_over, 90, "the end of the fenced job")
        assert story.entry.run.checkpoints == checkpoints

    tell(script, hosts=3)


def test_a_full_quota_is_named_to_a_new_job_and_stops_no_reader():
    async def script(story):
        await train(story, 0.01)
        await story.until(story.steps, 10, "a commit")
        begin(story.cluster, "full")
        await asyncio.sleep(15)
        await story.finish(reader := story.job(Action("restore"), read_only=True), 15)
        assert story.restored(reader) == story.steps()[-1:]
        new = story.job(Action("restore"))
        await story.until(lambda: new.errors, 5, "an error")
        assert "StorageError" in new.errors[0] and "quota" in new.errors[0]

    tell(script, hosts=3)


@pytest.mark.parametrize("verb", ["save", "restore"])
def test_a_full_quota_is_named_to_a_job_that_takes_snapshots(verb):
    async def script(story):
        job = await train(story, 1200, Action(verb, 5))
        begin(story.cluster, "full")
        await story.until(lambda: "quota" in str([job.outcomes, job.errors]), 999, "an error")

    tell(script, hosts=3)


def test_a_leader_that_nobody_calls_does_not_wait_for_the_storage_for_ever():
    async def script(story):
        job = story.job(Action("save"), Action("save", 5))
        await story.until(lambda: job.outcomes, 5, "a commit")
        seat = unpack_seat(story.entry.seat)
        begin(story.cluster, "out")
        job.kill()
        await asyncio.sleep(150)
        with pytest.raises(ConnectionError):
            await story.operator.run(lambda _: door.hail(seat, 1), NEAR_DESK)

    tell(script)


def test_it_takes_the_runs_token_to_name_a_successor():
    async def script(story):
        await train(story, 25)
        seat = unpack_seat(story.entry.seat)
        with pytest.raises(ConnectionError, match="no proof"):
            await story.operator.run(lambda _: door.name_successor(seat, door.new_token(), seat, 1), NEAR_DESK)
        assert not (await story.operator.run(lambda _: door.hail(seat, 1), NEAR_DESK)).successor

    tell(script, hosts=3)
