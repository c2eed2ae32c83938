"""A restart asks the holders, and so waits only for hosts that may have something."""

import asyncio

import pytest

from shardline.agent.link import HostLink
from shardline.coordinator.launch.chooser import Count, choose
from shardline.format.records import Attempt
from shardline.protocol.census import Copy, Holding, Stage
from shardline.protocol.coordinator_api import Watch
from simulation.cases.test_epilog import kill_all
from simulation.cases.test_from_memory import HELD, restored, snapshots_on, start, upload_seconds  # noqa: F401
from simulation.cases.test_late_hosts import hold_step_3
from simulation.cases.test_outages import change_leader, cut_off, flush, hold_step_2, step_of, warnings_of
from simulation.cases.test_serving import heal
from simulation.cases.test_slow_hosts import newest
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Shape
from simulation.faults import next_message
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.serverless.story import tell
from simulation.snapshot_checks import launches_on

HOSTS = ["host0", "host1"]


def seconds_of_the_last_restore(history):
    return history.restores[-1].ended - history.restores[-1].began


async def kill_with_its_agents_after_a_commit(story):
    job = story.job(Action("snapshot"), Action("save", 1), FOR_GOOD, ranks=2, hosts=HOSTS)
    assert await outcomes(job, 2) == ["held", "committed"]
    await asyncio.sleep(1)
    job.kill()
    for host in HOSTS:
        story.cluster.kill(f"agent@{host}")


@pytest.mark.parametrize(("keeps_files", "seconds"), [(True, 1), (False, 3.5)])
def test_a_restart_does_not_wait_for_hosts_whose_new_agents_find_nothing(keeps_files, seconds):
    async def script(story):
        await kill_with_its_agents_after_a_commit(story)
        await story.finish(new := story.job(Action("restore"), ranks=2, hosts=HOSTS), 10)
        assert story.restored(new) == [2, 2] and seconds_of_the_last_restore(story.history) < seconds

    tell(script, hosts=3, keeps_files=keeps_files)


@pytest.mark.parametrize(("hosts", "seconds"), [(HOSTS, 20), (["host2"], 90)])
def test_a_reader_of_held_gets_the_commit_of_a_job_that_was_killed_with_its_agents(hosts, seconds):
    async def script(story):
        await kill_with_its_agents_after_a_commit(story)
        await story.finish(reader := story.job(HELD, ranks=len(hosts), hosts=hosts, read_only=True), seconds)
        assert set(story.restored(reader)) == {2} and warnings_of(story.cluster, reader)

    tell(script, hosts=3)


def test_an_agent_does_not_call_its_host_empty_while_another_holds_parts_in_their_folder():
    async def script(cluster, history):
        job = await hold_step_2(cluster, history)
        kill_all(cluster, job)
        for host in HOSTS:  # as another agent that is paused would
            stranger = cluster.host_folders.of(cluster.new_process(f"stranger@{host}", host)).memory
            held.append(list(stranger.claim_abandoned_parts()))
        new = Job(cluster, history, MODEL, Program([Action("restore")], 2, uses_all_hosts=True))
        assert not await new.changed.until(lambda: new.is_over, 40)
        held.clear()
        assert await step_of(new, history, 10) == 2

    held = []
    play(script, Shape(domains=3, hosts=2, keeps_files=True))


def test_a_restart_waits_for_no_host_of_the_one_rack_that_is_lost_with_the_leader():
    async def script(cluster, history):
        hosts, actions = list(cluster.hosts), [Action("save"), Action("snapshot"), Action("snapshot", 5), FOR_GOOD]
        await outcomes(job := start(cluster, history, hosts, actions), 2)
        cluster.network.cuts.append((set(hosts), set(hosts)))
        await asyncio.sleep(5.5)  # step 3 is whole, and has no mirrors
        lost = ["host0", "host2"]
        for host in lost:
            cluster.power_off(host)
        job.kill(), change_leader(cluster), heal(cluster)
        new = start(cluster, history, ["host1", "host3"], [HELD])
        assert await restored(new, history, 6) == [2, 2]

    play(script, Shape(domains=3, hosts=4, racks=("a", "b", "a", "b")))


def test_a_snapshot_that_a_restart_has_passed_over_is_not_rescued_beside_it(upload_seconds):  # noqa: F811
    async def script(cluster, history):
        hosts, actions = cluster.hosts[:4], [Action("save"), Action("snapshot"), Action("snapshot", 5), FOR_GOOD]
        await outcomes(job := start(cluster, history, hosts, actions), 2)
        cluster.network.cuts.append(({"host1"}, set(hosts)))
        await asyncio.sleep(5.5)
        cluster.processes["agent@host1"].pause()
        job.kill()
        await asyncio.sleep(3)
        new = start(cluster, history, ["host4"], [HELD, FOR_GOOD])
        assert await restored(new, history, 4) == [2] and "step 3" in warnings_of(cluster, new)[0]
        cluster.processes["agent@host1"].resume(), heal(cluster)
        await asyncio.sleep(30)
        assert [each.attempt.step for each in history.commits] == [1, 2]

    upload_seconds[0] = 10
    play(script, Shape(domains=3, hosts=5))


def test_hosts_that_only_an_earlier_leader_has_told_held_get_the_minute():
    async def script(cluster, history):
        def deafen_host3(sender, _, message):
            own = (part for each in launches_on(cluster, "host3") for part in each.saves.own.values())
            if isinstance(message, Watch) and any(part.status and part.attempt.step == 3 for part in own):
                cluster.network.cuts[:] = [(set(cluster.coordinators), {"host3"})]

        hosts, actions = list(cluster.hosts), [Action("save"), Action("save"), Action("snapshot", 5), FOR_GOOD]
        await outcomes(job := start(cluster, history, hosts, actions), 2)
        cluster.taps.append(deafen_host3)
        await asyncio.sleep(5.5)
        cluster.taps.remove(deafen_host3)
        assert newest(history, job, "held") == 3
        cluster.network.cuts.clear()
        cut_off(cluster, hosts[:3])
        job.kill(), change_leader(cluster)
        new = start(cluster, history, ["spare"], [Action("restore")])
        assert not await new.changed.until(lambda: new.is_over, 45)
        heal(cluster)
        assert await step_of(new, history, 20) == 3

    play(script, Shape(domains=3, hosts=4))


def test_answers_from_before_and_after_a_snapshot_was_held_are_taken_again():
    def answer(rank, step):
        return Holding((rank,), (Copy(Attempt(step, 0, is_snapshot=True), step, Stage.HELD, (rank,)),), True)

    count = Count(2, [answer(0, 1), answer(1, 2)], {}, {0: 0, 1: 1}, newest_whole=1)
    assert choose(count).asks_again and not choose(count).is_final
    assert (again := choose(count._replace(newest_whole=2))).is_final and again.missed.sequence == 2


def test_a_reader_gets_the_held_snapshot_while_the_job_uploads_a_later_save():
    async def script(cluster, history):
        await outcomes(job := start(cluster, history, HOSTS, [Action("snapshot"), Action("save", 1), FOR_GOOD]), 1)
        cluster.network.cuts.append((set(HOSTS), set(cluster.nodes.values())))
        await asyncio.sleep(2)
        assert await restored(start(cluster, history, ["host2"], [HELD], read_only=True), history, 2) == [1]
        job.kill(), heal(cluster)

    play(script, Shape(domains=3, hosts=3))


def test_a_second_writer_costs_a_live_job_no_snapshot_that_is_still_being_mirrored():
    async def script(cluster, history):
        job = start(cluster, history, HOSTS, [Action("save"), Action("snapshot", 1), FOR_GOOD])
        await outcomes(job, 1)
        cluster.network.cuts.append((set(HOSTS), set(HOSTS)))
        await asyncio.sleep(1.2)
        new = start(cluster, history, ["host2"], [HELD])
        assert await restored(new, history, 2) == [1] and not warnings_of(cluster, new)
        heal(cluster)
        assert await outcomes(job, 2) == ["committed", "held"]

    play(script, Shape(domains=3, hosts=3))


def test_a_flush_times_out_if_the_leader_hears_no_host_of_a_save_that_a_restart_has_passed():
    async def script(cluster, history):
        await outcomes(job := start(cluster, history, HOSTS, [Action("save"), Action("save", 1), FOR_GOOD]), 1)
        assert await next_message(cluster, "PutFragment", 2)
        for host in HOSTS:
            cluster.power_off(host)
        job.kill()
        assert await step_of(start(cluster, history, ["host2"], [Action("restore")]), history, 15) == 1
        await asyncio.sleep(5)
        assert "If no agent runs" in str(await asyncio.wait_for(flush(cluster, timeout=5), 15))

    play(script, Shape(domains=3, hosts=3))


def test_a_rescue_gives_way_to_no_reader_while_a_restart_on_its_host_waits(upload_seconds, monkeypatch):  # noqa: F811
    async def script(cluster, history):
        await outcomes(job := start(cluster, history, ["host0"], [Action("snapshot"), FOR_GOOD]), 1)
        job.kill()
        start(cluster, history, ["host0"], [Action("restore")])
        await asyncio.sleep(2)
        assert await restored(start(cluster, history, ["host1"], [HELD], read_only=True), history, 3) == [1]
        assert sizes and not any(sizes)

    sizes, serving = [], HostLink.serving_a_restore
    monkeypatch.setattr(HostLink, "serving_a_restore", lambda link, size: sizes.append(size) or serving(link, size))
    play(script, Shape(domains=3, hosts=2))


def test_a_reader_that_is_frozen_delays_no_other_and_keeps_no_arena():
    async def script(cluster, history):
        await outcomes(job := start(cluster, history, HOSTS, [Action("save"), *[Action("snapshot", 3)] * 30]), 2)
        frozen = start(cluster, history, ["host2"], [HELD], read_only=True)
        assert await next_message(cluster, "GetManifestHeader", 5)
        frozen._ranks[0].process.pause()
        for _ in range(3):
            await asyncio.sleep(4)
            held = newest(history, job, "held")
            assert (await restored(start(cluster, history, ["host3"], [HELD], read_only=True), history, 2))[0] >= held
            assert 2 not in snapshots_on(cluster, "host0")
        assert len(history.commits) <= 2  # the frozen one keeps losing, and so gets one
        frozen.kill(), job.kill()

    play(script, Shape(domains=3, hosts=4))


def test_a_dead_reader_s_pin_ends_on_time_however_often_the_leader_changes():
    async def script(cluster, history):
        await outcomes(start(cluster, history, HOSTS, [Action("save")]), 1)
        reader = start(cluster, history, ["host2"], [Action("restore")], read_only=True)
        assert await next_message(cluster, "GetManifestHeader", 5)
        cluster.power_off("host2"), reader.kill()
        for is_pinned in True, True, False:
            await asyncio.sleep(70)
            assert (history.pinned_until[reader.launch, 0] > cluster.loop.now) == is_pinned
            change_leader(cluster)

    play(script, Shape(domains=3, hosts=3, pin_seconds=150))


@pytest.mark.parametrize("seconds", [0, 40])
def test_a_restart_takes_the_lead_from_a_host_whose_storage_is_slow(seconds):
    async def script(story):
        job, leader, others, spare = await hold_step_3(story)
        story.cluster.slow_mounts[leader] = 6
        await asyncio.sleep(seconds)
        job.kill()
        await story.finish(new := story.job(Action("restore"), ranks=3, hosts=[*others, spare]), 10)
        assert story.restored(new) == [3] * 3

    tell(script, hosts=4)


def test_readers_that_poll_slow_storage_do_not_hold_a_restart_up():
    async def seconds_of_a_restart(story, readers):
        job = story.job(Action("save"), Action("snapshot"), FOR_GOOD, ranks=2, hosts=HOSTS)
        await outcomes(job, 2)
        story.cluster.slow_mounts |= dict.fromkeys(story.cluster.training_hosts, 0.05)
        polling = [story.job(*[Action("restore", 1)] * 99, hosts=["host2"], read_only=True) for _ in range(readers)]
        await asyncio.sleep(12)
        job.kill()
        began, new = story.cluster.loop.now, story.job(Action("restore"), FOR_GOOD, ranks=2, hosts=HOSTS)
        await story.until(lambda: story.restored(new) == [2, 2], 60, "the restart")
        seconds.append(story.cluster.loop.now - began)
        for each in (new, *polling):
            each.kill()

    seconds = []
    for readers in 0, 32:
        tell(lambda story, readers=readers: seconds_of_a_restart(story, readers), hosts=3)
    assert seconds[1] < 1.5 * seconds[0], seconds


@pytest.mark.parametrize("rounds", [1, 3])
def test_a_restore_in_its_last_round_does_not_go_back_behind_a_snapshot_that_can_still_commit(monkeypatch, rounds):
    """A new leader has yet to hear of the snapshot, and the job that has taken it cannot be asked to commit."""

    async def script(cluster, history):
        late = Action("restore", 3, is_held=True)
        job = start(cluster, history, HOSTS, [Action("save"), Action("snapshot"), late, FOR_GOOD], timeout=100)
        assert await outcomes(job, 2) == ["committed", "held"]
        while len(history.restores) < 2:
            await asyncio.sleep(0.0001)
        cluster.power_off("host0")
        await asyncio.sleep(2)
        cluster.processes["agent@host1"].pause()
        change_leader(cluster)
        new = start(cluster, history, ["host2"], [Action("restore")])  # so the leader looks before host1 has called
        await asyncio.sleep(3)
        cluster.processes["agent@host1"].resume()
        assert await step_of(new, history, 60) == 2
        await asyncio.sleep(120)
        assert {each.version.step for each in history.restores if each.version} == {2}

    monkeypatch.setattr("shardline.coordinator.launch.restores._ROUNDS_MAX", rounds)
    play(script, Shape(domains=3, hosts=3))


def test_no_rank_hears_failed_of_a_snapshot_whose_mirror_may_still_be_committed():
    """A host may give its part up only while no other has it. That is why nothing is mirrored before it is whole."""

    async def script(cluster, history):
        job = start(cluster, history, HOSTS, [Action("snapshot"), Action("snapshot", 1), FOR_GOOD], save_deadline=5)
        await outcomes(job, 1)
        await next_message(cluster, "PutMirror", 5)
        cut_off(cluster, ["host1"])
        await asyncio.sleep(15)
        job.kill()
        await asyncio.sleep(30)
        assert history.commits[-1].attempt.step == 2

    play(script, Shape(domains=3, hosts=2))
