"""All of a job's processes are killed, and new agents find what is on the hosts' own disks."""

import asyncio

import pytest

from shardline.agent.save.upload import Uploader
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Remove, Rewind
from simulation import history as record
from simulation.cases.test_kept import call
from simulation.cases.test_little_memory import slow_uploads
from simulation.cases.test_outages import change_leader, cut_off, restart, step_of
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, start
from simulation.cluster import Shape
from simulation.faults import set_read_only
from simulation.footings import TWO_OF_EACH
from simulation.local_disks import (
    AILMENTS,
    ENDS,
    HARMS,
    Kill,
    begin_ailment,
    complete_steps,
    end_ailment,
    kill_all,
    play_kill,
    put_back,
    start_on,
    take_image,
)
from simulation.programs import Action, Program
from simulation.scenario import play
from simulation.serverless.story import tell

SAVE, SNAPSHOT = Action("save"), Action("snapshot", 1)


def shape(hosts=3, **options):
    return Shape(domains=3, hosts=hosts, has_local_disks=True, **options)


def kill(plot, store, hosts=3, shares_a_disk=False, **options):
    async def script(cluster, history, model=MODEL):
        cluster.host_folders.disks |= dict.fromkeys(cluster.hosts, "host0") if shares_a_disk else {}
        steps.append(await play_kill(cluster, history, model, plot))

    steps = []
    if store == "servers":
        play(script, shape(hosts, **options))
    else:
        tell(lambda story: script(story.cluster, story.history, story.model), hosts, has_local_disks=True, **options)
    return steps[0]


@pytest.fixture(params=["servers", "bucket"])
def store(request):
    return request.param


@pytest.mark.parametrize("end", ENDS)
def test_a_restart_on_the_same_disks_gets_the_newest_snapshot_at_once(store, end):
    assert kill(Kill(end, changes_leader=end == "power cut"), store) >= 8


def test_so_does_one_whose_pods_have_shared_a_disk(store):
    assert kill(Kill("new pods"), store, shares_a_disk=True) >= 8


def test_so_does_one_that_finds_the_parts_in_memory_too(store):
    assert kill(Kill(), store, keeps_files=True) >= 8


@pytest.mark.parametrize("hosts", [2, 3])
def test_a_mirror_stands_in_for_a_lost_host(store, hosts):
    assert kill(Kill("new pods", loses_a_host=True), store, hosts) >= 8


@pytest.mark.parametrize("harm", HARMS)
def test_a_mirror_stands_in_for_a_damaged_disk(store, harm):
    assert kill(Kill("power cut", harm=harm), store) >= 8


@pytest.mark.parametrize("ailment", AILMENTS)
def test_a_sick_disk_stops_no_snapshot(store, ailment):
    assert kill(Kill(ailment=ailment, seconds=6), store) >= 2


async def hold_step_3_with_2_on_the_disks(cluster, history):
    job = start(cluster, history, [SAVE, SNAPSHOT, SNAPSHOT, FOR_GOOD])
    await outcomes(job, 2)
    await asyncio.sleep(0.5)
    for host in cluster.hosts:
        begin_ailment(cluster, host, "full")
    assert await outcomes(job, 3) == ["committed", "held", "held"]
    await asyncio.sleep(0.5)
    for host in cluster.hosts:
        end_ailment(cluster, host)
    assert complete_steps(cluster, job, cluster.hosts) == {2}
    return job


@pytest.mark.parametrize("changes_leader", [False, True])
def test_nobody_waits_for_a_lost_host_that_cannot_have_all_the_rest(changes_leader):
    async def script(cluster, history):
        await hold_step_3_with_2_on_the_disks(cluster, history)
        kill_all(cluster, cluster.hosts)
        cluster.power_off(cluster.hosts.pop())
        if changes_leader:
            change_leader(cluster)
        new = start_on(cluster, history, MODEL, cluster.hosts, Program([Action("restore")], len(cluster.hosts)))
        assert await step_of(new, history, 20) == 2

    play(script, shape(hosts=6))


@pytest.mark.parametrize("has_parts", [False, True])
def test_what_a_disk_lacks_says_nothing_of_a_partner_that_is_cut_off(has_parts):
    async def script(cluster, history):
        job = await hold_step_3_with_2_on_the_disks(cluster, history)
        cut_off(cluster, ["host1"])
        kill_all(cluster, ["host0"])
        job.kill()
        image = take_image(cluster, "host0")
        put_back(cluster, "host0", {path: data for path, data in image.items() if has_parts or "launch" in path.name})
        cluster.memory_losses.pop()
        change_leader(cluster)
        new = start_on(cluster, history, MODEL, ["host0"], Program([Action("restore")], 1))
        await asyncio.sleep(40)
        heal(cluster)
        assert await step_of(new, history, 30) == 3

    play(script, shape(hosts=2))


def test_new_pods_wait_for_nobody_though_no_snapshot_has_reached_their_disks():
    async def script(story):
        cluster, pods = story.cluster, ["pod0", "pod1"]
        for host in cluster.hosts:
            begin_ailment(cluster, host, "full")
        job = story.job(SAVE, SNAPSHOT, FOR_GOOD, ranks=2)
        await story.until(lambda: "held" in job.outcomes, 10, "a snapshot")
        for host in cluster.hosts:
            cluster.power_off(host)
        cluster.training_hosts = [*cluster.hosts, *pods]
        cluster.host_folders.disks |= {"pod0": "host0", "pod1": "host1"}
        await story.finish(new := story.job(Action("restore"), ranks=2, hosts=pods), 10)
        assert story.restored(new) == [1, 1]

    tell(script, has_local_disks=True)


def test_a_snapshot_that_stays_for_the_disk_s_sake_takes_no_arena_from_a_save():
    async def script(cluster, history):
        job = start(cluster, history, [SAVE, SNAPSHOT, SNAPSHOT, Action("snapshot", 1, waits=False), SAVE, FOR_GOOD])
        await outcomes(job, 2)
        await asyncio.sleep(0.5)
        begin_ailment(cluster, "host0", "full")
        assert "skipped" not in await outcomes(job, 5)

    play(script, shape())


@pytest.mark.parametrize("changes_leader", [False, True])
def test_a_commit_that_the_kill_has_cut_short_gives_way_to_the_newest_on_the_disks(changes_leader, monkeypatch):
    async def write_slowly(*arguments):
        await asyncio.sleep(20)
        return await write(*arguments)

    async def script(cluster, history):
        await outcomes(job := start(cluster, history, [SAVE, Action("snapshot", 3), SNAPSHOT, FOR_GOOD], 2), 1)
        monkeypatch.setattr(Uploader, "_write", write_slowly)
        await outcomes(job, 3)
        await asyncio.sleep(0.5)
        assert complete_steps(cluster, job, cluster.hosts) == {2, 3}
        kill_all(cluster, cluster.hosts)
        if changes_leader:
            change_leader(cluster)
        new = start_on(cluster, history, MODEL, cluster.hosts, Program([Action("restore")], 3))
        assert await step_of(new, history, 35) == 3

    write = Uploader._write
    play(script, shape())


def test_another_pod_on_the_disk_does_not_take_living_workers_for_dead():
    async def script(cluster, history):
        cluster.host_folders.disks["host1"] = "host0"
        job = start(cluster, history, [SAVE, SNAPSHOT, Action("snapshot", 12), FOR_GOOD])
        await outcomes(job, 2)
        await asyncio.sleep(1)
        (worker := job._ranks[0].process).pause()
        cluster.kill("agent@host0")
        await asyncio.sleep(4)
        assert not any(each.saves.keeper.departed() for each in cluster.agent("host1")[1]._launches.values())
        worker.resume()
        assert await outcomes(job, 3) == ["committed", "held", "held"]

    play(script, shape(hosts=2))


@pytest.mark.parametrize("since", ["a rewind", "a later job", "a removal"])
def test_disks_that_have_missed_something_change_nothing_and_are_emptied(since):
    async def script(cluster, history):
        await outcomes(start(cluster, history, [SAVE, SNAPSHOT, FOR_GOOD]), 2)
        await asyncio.sleep(1)
        for host in (old := cluster.hosts):
            cluster.power_off(host)
        cluster.hosts = ["spare"]
        await asyncio.sleep(70)
        if since == "a rewind":
            history.rewinds.append(record.Rewind(MODEL.run, 1, None, cluster.loop.now))
            await call(cluster, Rewind(MODEL.run, 1, False), Done)
        elif since == "a removal":
            await call(cluster, Remove(MODEL.run, [1], False, "run"), Done)
            assert "of main is gone" in str(cluster.violations.pop())  # the auditor knows nothing of `rm --all`
        else:
            job = start(cluster, history, [Action("restore"), SAVE])
            assert await job.changed.until(lambda: job.is_over, 90) and not job.errors
        commits = list(history.commits)
        assert len(cluster.host_folders.files("local/*/part-*/bytes")) == 4
        for host in old:
            cluster.power_on(host)
            cluster.agent(host)
        await asyncio.sleep(20)
        assert (history.commits, cluster.host_folders.files("local/**/*")) == (commits, [])

    play(script, shape(hosts=2))


def test_a_job_that_closes_leaves_nothing_though_its_agents_are_killed_at_once():
    async def script(cluster, history):
        job = start(cluster, history, [SAVE, SNAPSHOT, SNAPSHOT])
        assert await job.changed.until(lambda: job.is_over, 30)
        await asyncio.sleep(0.01)
        kill_all(cluster, cluster.hosts)
        assert cluster.host_folders.files("local/**/*") == []

    play(script, shape())


def test_notice_with_no_leader_and_no_storage_puts_the_newest_on_the_disks():
    async def script(cluster, history):
        for host in cluster.hosts:
            cluster.agent(host)[1].wear.writes_a_day = 0
        await outcomes(job := start(cluster, history, [SAVE, SNAPSHOT, SNAPSHOT, FOR_GOOD]), 3)
        cut_off(cluster, cluster.hosts)
        set_read_only(cluster, True)
        await asyncio.sleep(1)
        assert not complete_steps(cluster, job, cluster.hosts)
        for host in cluster.hosts:
            cluster.stop_agent(host)
        await asyncio.sleep(0.1)
        assert complete_steps(cluster, job, cluster.hosts) == {3}
        kill_all(cluster, cluster.hosts)
        set_read_only(cluster, False)
        heal(cluster)
        for host in cluster.hosts:
            cluster.agent(host)
        assert await step_of(restart(cluster, history), history, 20) == 3

    play(script, shape())


def test_a_full_disk_costs_no_snapshot_during_a_long_commit(monkeypatch):
    """Its partner's disk has the whole snapshot, which the leader therefore keeps once it is replaced."""

    async def script(cluster, history):
        slow_uploads(monkeypatch, 60)
        begin_ailment(cluster, "host1", "full")
        job = start(cluster, history, [*[SNAPSHOT] * 12, FOR_GOOD], commit_every=1)
        await outcomes(job, 5)
        begin_ailment(cluster, "host0", "full")
        assert await outcomes(job, 12) == ["held"] * 12
        kill_all(cluster, cluster.hosts)
        monkeypatch.undo()
        new = start_on(cluster, history, MODEL, cluster.hosts, Program([Action("restore")], 2))
        assert await step_of(new, history, 30) == 5

    play(script, shape(2))


def test_nor_does_it_with_two_arenas_and_no_commit():
    async def script(cluster, history):
        begin_ailment(cluster, "host1", "full")
        await outcomes(job := start(cluster, history, [*[SNAPSHOT] * 8, FOR_GOOD]), 3)
        await asyncio.sleep(0.5)
        begin_ailment(cluster, "host0", "full")
        assert await outcomes(job, 8) == ["held"] * 8
        assert complete_steps(cluster, job, cluster.hosts) == {3}

    play(script, shape(2, footings=(TWO_OF_EACH,) * 2))
