"""Who hosts a run's coordinator. Many hosts must not storm the storage, and hosts that are apart must not duel."""

import asyncio

import pytest

from shardline.coordinator.run.coordinator import RunCoordinator
from shardline.hosting.follower import _HAIL_SECONDS
from shardline.hosting.seats import unpack_seat
from simulation.faults import slow_down
from simulation.objects import FakeObjects, Weather
from simulation.programs import Action
from simulation.serverless.cluster import FAR_HOSTS, NEAR_DESK
from simulation.serverless.story import RUN, tell


def leading_host(story):
    return unpack_seat(story.entry.seat).host


def saving(count, seconds):
    return [Action("restore"), *(Action("save", after_seconds=seconds) for _ in range(count))]


def test_many_hosts_replace_a_coordinator_once_and_with_few_requests():
    hosts = 48

    async def script(story):
        cluster, requests = story.cluster, story.cluster.bucket.requests
        job = story.job(Action("restore"), Action("save"), Action("save", after_seconds=30), ranks=hosts)
        await story.until(lambda: len(job.outcomes) == hosts, 30, "the first commit")
        assert story.entry.term == 1
        before, names = requests.total(), []
        await asyncio.sleep(10)
        assert requests.total() - before < 30, "only the coordinator looks while all is well"
        cluster.storage_taps.append(lambda _, verb, name: names.append(name))
        before = requests.total()
        cluster.kill(f"agent@{leading_host(story)}")
        await asyncio.sleep(10)
        assert story.entry.term == 2
        assert requests.total() - before < 30 * hosts
        assert len({name for name in names if "/proofs/" in name}) <= 1, "the others keep their token"
        assert set(await story.finish(job, 60)) == {"committed"}

    tell(script, hosts)


@pytest.mark.parametrize("seed", range(3))
def test_slow_storage_deposes_no_coordinator(seed):
    async def script(story):
        story.cluster.bucket.weather = Weather(seconds=(1, 2))
        await story.commit(ranks=4, seconds=600)
        assert story.entry.term == 1

    tell(script, 4, seed)


@pytest.mark.parametrize("seed", range(3))
def test_a_restart_gets_going_beside_an_old_job_that_it_cannot_reach(seed):
    async def script(story):
        old = story.job(*saving(60, 5), ranks=2)
        await story.until(lambda: old.outcomes, 30, "the first commit")
        story.cluster.training_hosts += FAR_HOSTS
        await story.commit(3, seconds=45, ranks=2, hosts=FAR_HOSTS)
        term = story.entry.term
        await story.until(lambda: old.is_over, 120, "the end of the fenced job")
        assert old.launch.fenced < story.cluster.loop.now and story.entry.term == term <= 4

    tell(script, 2, seed)


def test_an_old_job_takes_the_run_back_from_a_newer_one_that_has_died_out_of_reach():
    async def script(story):
        old = story.job(*saving(30, 5), ranks=2)
        await story.until(lambda: old.outcomes, 30, "the first commit")
        story.cluster.training_hosts += FAR_HOSTS
        story.job(Action("restore", after_seconds=99), ranks=2, hosts=FAR_HOSTS)
        await story.until(
            lambda: leading_host(story) in FAR_HOSTS and len(story.entry.run.launches) == 2, 30, "a rival"
        )
        for host in FAR_HOSTS:
            story.cluster.power_off(host)
        assert set(await story.finish(old, 300)) == {"committed"}

    tell(script)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("cuts_the_leader", [False, True])
def test_a_snapshot_is_rescued_while_one_host_reaches_only_the_storage(seed, cuts_the_leader):
    async def script(story):
        job = story.job(Action("restore"), Action("snapshot"), Action("snapshot", after_seconds=999), ranks=4)
        await story.until(lambda: job.outcomes.count("held") == 4, 30, "the snapshot")
        hosts = story.cluster.hosts
        lone = {next(host for host in hosts if (host == leading_host(story)) == cuts_the_leader)}
        story.cluster.network.cuts += [(lone, set(hosts) - lone), (set(hosts) - lone, lone)]
        job.kill()
        await story.until(story.steps, 99, "the rescue")
        await asyncio.sleep(900)
        assert story.entry.term < 20

    tell(script, 4, seed)


async def hold_two_steps(story, mirror_seconds=0):
    """On all hosts but one, which is a spare. Return just after the third snapshot is staged."""
    hosts, snapshots = story.cluster.training_hosts[:-1], [Action("snapshot", 10, waits=False) for _ in range(3)]
    job = story.job(Action("restore"), *snapshots, Action("save", 999), ranks=len(hosts), hosts=hosts)
    await story.until(lambda: job.outcomes.count("held") == 2 * len(hosts), 30, "two snapshots")
    for host in hosts if mirror_seconds else ():
        slow_down(story.cluster, host, "sending", mirror_seconds)
    await asyncio.sleep(11)
    return job


@pytest.mark.parametrize(("is_silent", "seconds"), [(False, 2), (True, 5)])
@pytest.mark.parametrize(("is_held", "mirror_seconds", "step"), [(False, 0, 3), (True, 0, 3), (True, 7, 2)])
def test_a_restart_does_not_wait_for_the_lost_host_of_the_coordinator(
    is_silent, seconds, is_held, mirror_seconds, step, monkeypatch
):
    async def put_slowly(*arguments):
        await asyncio.sleep(30 * is_held)
        await put(*arguments)

    put = FakeObjects.put
    monkeypatch.setattr(FakeObjects, "put", put_slowly)

    async def script(story):
        cluster, job, lost = story.cluster, await hold_two_steps(story, mirror_seconds), leading_host(story)
        cluster.power_off(lost) if is_silent else cluster.kill(f"agent@{lost}")
        job.kill()
        cluster.network.slow_senders.clear()
        hosts = [each for each in cluster.training_hosts if each != lost]
        new = story.job(Action("restore", is_held=is_held), ranks=4, hosts=hosts)
        await story.until(lambda: story.restored(new) == [step] * 4, seconds, "the restore")

    tell(script, hosts=5)


def test_nor_does_a_restore_of_the_held_snapshot_if_that_is_committed_before_it_asks():
    async def script(story):
        cluster, job, lost = story.cluster, await hold_two_steps(story, 7), leading_host(story)
        cluster.power_off(lost)
        job.kill()
        cluster.network.slow_senders.clear()
        await story.until(story.steps, 15, "the rescue")
        hosts = [each for each in cluster.training_hosts if each != lost]
        new = story.job(Action("restore", is_held=True), ranks=4, hosts=hosts)
        await story.until(lambda: story.restored(new) == [2] * 4, 3, "the restore")

    tell(script, hosts=5)


def test_a_restart_still_waits_for_a_late_host_that_has_the_rest_of_a_newer_snapshot():
    async def script(story):
        cluster, job, leader = story.cluster, await hold_two_steps(story, 7), leading_host(story)
        job.kill()
        late = cluster.processes[f"agent@{next(each for each in cluster.training_hosts if each != leader)}"]
        late.pause()
        seat = story.entry.seat
        await story.operator.run(lambda router: RunCoordinator.take_over(router.objects, RUN, 1, seat), NEAR_DESK)
        cluster.network.slow_senders.clear()
        new = story.job(Action("restore"), hosts=cluster.training_hosts[-1:])
        await asyncio.sleep(8)
        late.resume()
        await story.finish(new)
        assert story.restored(new) == [3] and story.entry.term > 2

    tell(script, hosts=5)


@pytest.mark.parametrize("is_held", [False, True])
def test_a_held_snapshot_is_not_given_up_while_the_storage_keeps_a_host_from_finding_the_new_leader(is_held):
    async def script(story):
        cluster, job, lost = story.cluster, await hold_two_steps(story), leading_host(story)
        *living, spare = (each for each in cluster.training_hosts if each != lost)
        cluster.power_off(lost)
        job.kill()
        cluster.cut_from_storage += living[:1]
        new = story.job(Action("restore", is_held=is_held), hosts=[spare])
        await asyncio.sleep(30)
        cluster.cut_from_storage.clear()
        await story.finish(new)
        assert story.restored(new) == [3]

    tell(script, hosts=4)


@pytest.mark.parametrize(("has_ended", "hails"), [(True, 1), (False, 2)])
def test_a_lost_coordinator_gets_a_second_hail_only_if_its_job_may_be_running(has_ended, hails):
    async def script(story):
        cluster, (old, new) = story.cluster, story.cluster.training_hosts
        job = story.job(*saving(1 if has_ended else 9, 5), hosts=[old])
        await story.until(lambda: job.outcomes and story.entry.run.launches[0].has_ended == has_ended, 30, "the job")
        cluster.power_off(old)
        began = cluster.loop.now
        story.job(Action("restore"), hosts=[new])
        await story.until(lambda: story.entry.term == 2, 30, "the takeover")
        assert (cluster.loop.now - began) // _HAIL_SECONDS == hails

    tell(script)
