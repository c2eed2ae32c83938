"""Restores that read a held snapshot from the hosts' memory, while its commit is slow or never comes."""

import asyncio
import contextlib
import math

import pytest

from shardline.agent.link import HostLink
from shardline.agent.save.upload import Uploader
from shardline.coordinator.launch.barrier import SaveBarrier
from shardline.coordinator.launch.lending import Lending
from shardline.limits import MIB
from shardline.protocol import operator_api
from shardline.protocol.messages import Done
from shardline.protocol.node_api import PutFragment
from simulation.cases.test_kept import call
from simulation.cases.test_outages import change_leader, flush, warnings_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Shape
from simulation.faults import rot_snapshot, slow_down
from simulation.history import Rewind
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play
from simulation.snapshot_checks import launches_on

SHAPE = Shape(domains=3, hosts=6)
OLD, SPARES = ["host0", "host1", "host2", "host3"], ["host4", "host5"]
HELD = Action("restore", is_held=True)


@pytest.fixture
def upload_seconds(monkeypatch):
    """Its one item is how long each upload of a snapshot takes."""

    async def upload_slowly(self, grant, part):
        await asyncio.sleep(min(seconds[0], 1e6) * grant.attempt.is_snapshot)
        return await upload(self, grant, part)

    upload, seconds = Uploader.upload, [100]
    monkeypatch.setattr(Uploader, "upload", upload_slowly)
    return seconds


def start(cluster, history, hosts, actions, **options):
    everyone, cluster.hosts = cluster.hosts, hosts
    job = Job(cluster, history, MODEL, Program(actions, len(hosts), keep_last=9, uses_all_hosts=True, **options))
    cluster.hosts = everyone
    return job


async def crash_after_step_3(cluster, history, first="save"):
    job = start(cluster, history, OLD, [Action(first), Action("snapshot"), Action("snapshot"), FOR_GOOD])
    assert (await outcomes(job, 3))[1:] == ["held", "held"]
    job.kill()
    return job


async def restored(job, history, seconds):
    """Wait for the first restore to end on all ranks, and return each rank's step."""

    def calls():
        return [each for each in history.restores if each.launch is job.launch and each.stopped < math.inf]

    for _ in range(int(seconds * 10)):
        if len(calls()) >= job.launch.world_size:
            return [each.version and each.version.step for each in calls()]
        await asyncio.sleep(0.1)
    raise AssertionError(f"{job.launch} has not restored in {seconds} s")


def commits(history):
    return [each.attempt.step for each in history.commits]


def snapshots_on(cluster, host):
    return {part.attempt.step for launch in launches_on(cluster, host) for part in launch.saves.parts()}


def cut_from_peers(cluster, host):
    cluster.network.cuts += [({host}, set(cluster.hosts)), (set(cluster.hosts), {host})]


@pytest.mark.parametrize("lost", [[], ["host1"]])
@pytest.mark.parametrize("changes_leader", [False, True])
def test_a_restart_trains_again_long_before_the_commit(upload_seconds, lost, changes_leader):
    async def script(cluster, history):
        await crash_after_step_3(cluster, history)
        for host in lost:
            cluster.power_off(host)
        hosts = [SPARES[0] if host in lost else host for host in OLD]
        new = start(cluster, history, hosts, [HELD, *[Action("snapshot", 1)] * 200])
        assert await restored(new, history, 1) == [3] * 4
        assert await outcomes(new, 5) == ["held"] * 5 and commits(history) == [1]
        if changes_leader:
            change_leader(cluster)
        await asyncio.sleep(150)
        assert commits(history) == [1, 3] and history.commits[-1].is_rescue
        assert not any(3 in snapshots_on(cluster, host) for host in hosts)

    play(script, SHAPE)


def test_by_default_it_reads_beside_the_rescue_and_returns_with_the_commit(upload_seconds):
    async def script(cluster, history):
        await crash_after_step_3(cluster, history)
        new = start(cluster, history, SPARES, [Action("restore")], timeout=20)
        await asyncio.sleep(5)
        reads = []
        cluster.taps.append(
            lambda sender, _, message: reads.extend(
                [message] * ("Get" in type(message).__name__ and sender.machine in SPARES)
            )
        )
        await asyncio.sleep(90)
        assert all(each.stopped == math.inf for each in history.restores)
        assert await restored(new, history, 10) == [3, 3] and commits(history) == [1, 3] and not reads

    play(script, SHAPE)


def test_by_default_no_rank_returns_a_step_whose_commit_fails_for_good(upload_seconds):
    async def script(cluster, history):
        await crash_after_step_3(cluster, history)
        new = start(cluster, history, SPARES, [Action("restore")])
        await asyncio.sleep(5)
        cluster.power_off("host0"), cluster.power_off("host2")
        assert await restored(new, history, 70) == [1, 1] and len(warnings_of(cluster, new)) == 2

    play(script, SHAPE)


@pytest.mark.parametrize("leader_changes_after", [None, 0, 5, 10.5, 12])
@pytest.mark.parametrize("first", ["save", "snapshot"])
def test_a_part_that_is_lost_in_the_middle_makes_all_fall_back_or_all_raise(
    upload_seconds, first, leader_changes_after
):
    async def script(cluster, history):
        await crash_after_step_3(cluster, history, first)
        cut_from_peers(cluster, "host5")
        new = start(cluster, history, SPARES, [HELD])
        await asyncio.sleep(3)
        assert any(each.member.has_read for launch in launches_on(cluster, "host4") for each in launch.present())
        cluster.power_off("host0"), cluster.power_off("host2")
        if leader_changes_after is not None:
            await asyncio.sleep(leader_changes_after)
            change_leader(cluster)
        if first == "save":
            assert await restored(new, history, 90) == [1, 1] and len(warnings_of(cluster, new)) == 2
        else:
            assert await restored(new, history, 90) == [None, None]
            assert ["make it anew" in each for each in new.errors + refusals(cluster)] == [True, True]

    play(script, SHAPE)


def refusals(cluster):
    return [text for _, _, text in cluster.trace if text.startswith("goes on after RefusedError")]


def test_no_rank_returns_if_another_ends_without_its_bytes(upload_seconds):
    async def script(cluster, history):
        await crash_after_step_3(cluster, history)
        cut_from_peers(cluster, "host5")
        new = start(cluster, history, SPARES, [HELD])
        await asyncio.sleep(3)
        cluster.processes[f"{new.launch}/1"].kill()
        assert await restored(new, history, 2) == [None, None] and "ended on rank 1" in refusals(cluster)[0]

    play(script, SHAPE)


def test_storage_stands_in_for_the_hosts_once_the_commit_is_done(upload_seconds):
    async def script(cluster, history):
        upload_seconds[0] = 10
        await crash_after_step_3(cluster, history)
        cut_from_peers(cluster, "host5")
        new = start(cluster, history, SPARES, [HELD])
        assert await restored(new, history, 30) == [3, 3] and commits(history) == [1, 3]
        assert not any("falls back" in text for _, _, text in cluster.trace)

    play(script, SHAPE)


@pytest.mark.parametrize("in_mirror", [False, True])
def test_a_damaged_copy_is_passed_over_for_the_other(upload_seconds, in_mirror):
    async def script(cluster, history):
        await crash_after_step_3(cluster, history)
        for host in OLD:
            rot_snapshot(cluster, host, in_mirror=in_mirror)
        assert await restored(start(cluster, history, OLD, [HELD]), history, 3) == [3] * 4

    play(script, SHAPE)


@pytest.mark.parametrize("cause", ["commit", "rewind", "operator's rewind"])
def test_an_adopted_snapshot_is_dropped_after_a(upload_seconds, cause):
    async def script(cluster, history):
        await crash_after_step_3(cluster, history)
        then = {"commit": [Action("save", 5)], "rewind": [Action("rewind", 5, step=1)]}.get(cause, [])
        new = start(cluster, history, SPARES, [HELD, Action("snapshot"), *then, FOR_GOOD])
        assert await outcomes(new, 1) == ["held"] and snapshots_on(cluster, "host0") == {3}
        if not then:
            history.rewinds.append(Rewind(MODEL.run, 1, None, cluster.loop.now))
            await call(cluster, operator_api.Rewind(MODEL.run, 1, False), Done)
        await asyncio.sleep(10)
        assert not any(snapshots_on(cluster, host) for host in OLD)
        await asyncio.sleep(200)
        assert 3 not in commits(history)

    play(script, SHAPE)


@pytest.mark.parametrize("changes_leader", [False, True])
@pytest.mark.parametrize("is_held", [False, True])
def test_a_second_crash_finds_the_adopted_snapshot_again(upload_seconds, is_held, changes_leader):
    async def script(cluster, history):
        old = await crash_after_step_3(cluster, history)
        new = start(cluster, history, SPARES, [HELD, Action("snapshot", 2, waits=False), FOR_GOOD])
        assert await restored(new, history, 1) == [3, 3]
        cut_from_peers(cluster, "host5")
        await asyncio.sleep(3)
        assert not new.outcomes and all(each.view.fenced for each in launches_on(cluster, "host0"))
        cluster.power_off("host5"), new.kill(), cluster.power_off("host1")
        if changes_leader:
            change_leader(cluster)
        third = start(cluster, history, ["host0", "host4"], [Action("restore", is_held=is_held)])
        assert await restored(third, history, 20 if is_held else 150) == [3, 3]
        assert history.restores[-1].version.launch is old.launch

    play(script, SHAPE)


def test_a_crash_loop_keeps_few_snapshots_and_still_commits(upload_seconds):
    async def script(cluster, history):
        await crash_after_step_3(cluster, history)
        for step in range(3, 43, 2):
            job = start(cluster, history, OLD, [HELD, Action("snapshot", 3), Action("snapshot", 3), FOR_GOOD])
            assert await restored(job, history, 1) == [step] * 4 and await outcomes(job, 2) == ["held"] * 2
            await asyncio.sleep(1)
            assert len(snapshots_on(cluster, "host0")) <= 2 and len(launches_on(cluster, "host0")) <= 3
            job.kill()
        assert commits(history) == [1, 3]

    play(script, SHAPE)


def test_an_adopted_snapshot_is_not_dropped_for_a_newer_one_that_needs_a_lost_host(upload_seconds):
    async def script(cluster, history):
        await crash_after_step_3(cluster, history)
        unmirrored = start(cluster, history, OLD, [HELD, Action("snapshot"), FOR_GOOD], mirror=False)
        assert await outcomes(unmirrored, 1) == ["staged"]
        unmirrored.kill()
        newest = start(cluster, history, SPARES, [HELD, Action("snapshot", 2), FOR_GOOD])
        assert await restored(newest, history, 1) == [4, 4]
        cut_from_peers(cluster, SPARES[0])
        await asyncio.sleep(3)
        cluster.power_off(SPARES[0]), newest.kill()
        assert await restored(start(cluster, history, OLD, [Action("restore")]), history, 150) == [4] * 4

    play(script, SHAPE)


def test_the_held_snapshot_stands_in_for_an_adopted_one_that_has_no_mirror(upload_seconds):
    async def script(cluster, history):
        old = start(cluster, history, OLD, [Action("save"), Action("snapshot"), Action("snapshot", 5), FOR_GOOD])
        await outcomes(old, 2)
        cut_from_peers(cluster, "host1")
        await asyncio.sleep(6)
        old.kill()
        new = start(cluster, history, OLD, [HELD, Action("snapshot", waits=False), FOR_GOOD], axes=old._axes[:1] * 2)
        assert await restored(new, history, 1) == [3] * 4
        await asyncio.sleep(1)
        cluster.power_off("host1"), new.kill()
        assert await restored(start(cluster, history, SPARES, [Action("restore")]), history, 150) == [2, 2]

    play(script, SHAPE)


@pytest.mark.parametrize("commit_every", [1200, 5])
def test_readers_cost_a_live_job_no_snapshot_however_slow_or_dead(upload_seconds, commit_every):
    async def script(cluster, history):
        upload_seconds[0] = 2
        job = start(
            cluster, history, OLD, [Action("save"), *[Action("snapshot", 0.5)] * 500], commit_every=commit_every
        )
        await outcomes(job, 3)
        cut_from_peers(cluster, "host5")
        stuck = []
        for _ in range(3):
            stuck.append(start(cluster, history, ["host5"], [HELD], read_only=True))
            await asyncio.sleep(3)
            stuck[0]._ranks[0].process.pause()
        newest = len(job.outcomes) // 4
        reader = start(cluster, history, ["host4"], [HELD], read_only=True)
        assert (await restored(reader, history, 200))[0] >= newest
        assert set(job.outcomes) == {"committed", "held"}
        assert all(len(snapshots_on(cluster, host)) <= 3 for host in OLD)
        for each in (job, *stuck):
            each.kill()

    play(script, SHAPE)


def test_commits_for_a_reader_count_as_rescues_and_put_off_none_of_the_job_s_own():
    async def script(cluster, history):
        actions = [Action("save"), *[Action("snapshot", 0.5)] * 500]
        await outcomes(job := start(cluster, history, OLD, actions, commit_every=15), 3)
        cut_from_peers(cluster, "host5")
        reader = start(cluster, history, ["host5"], [HELD] * 100, read_only=True)
        await asyncio.sleep(10)
        assert [each.is_rescue for each in history.commits][:3] == [False, True, True]
        await asyncio.sleep(12)
        assert [each.is_rescue for each in history.commits].count(False) == 2
        for each in (job, reader):
            each.kill()

    play(script, SHAPE)


@pytest.mark.parametrize(("is_dead", "serves_from"), [(True, 0), (True, 1), (False, 0)])
def test_a_rescue_gives_way_to_a_restore_and_a_live_job_does_not(is_dead, serves_from):
    async def script(cluster, history):
        def note(sender, _, message):
            if isinstance(message, PutFragment) and sender.machine == "host0":
                puts.append(cluster.loop.now - began)

        job = start(cluster, history, OLD, [Action("snapshot"), FOR_GOOD], mirror=False)
        await outcomes(job, 1)
        for machine in cluster.nodes.values():
            slow_down(cluster, machine, "receiving", 1.2)
        puts, began = [], cluster.loop.now
        cluster.taps.append(note)
        cluster.loop.call_later(0.1, job.kill if is_dead else lambda: flush(cluster))
        await asyncio.sleep(serves_from)
        with cluster.living_agents()["host0"]._context.link.serving_a_restore(MIB):
            await asyncio.sleep(9 - serves_from)
            assert commits(history) == ([] if is_dead else [1])
        await asyncio.sleep(9)
        assert commits(history) == [1]
        assert (min(puts) < 9, max(puts) > 9) == (bool(serves_from) or not is_dead, is_dead)

    play(script, SHAPE)


@pytest.mark.parametrize("replies", [3, 30])
def test_a_rescue_gives_way_again_after_a_gap_but_not_for_ever(replies):
    async def script(cluster, history):
        job = start(cluster, history, OLD, [Action("snapshot"), FOR_GOOD], mirror=False)
        await outcomes(job, 1)
        for machine in cluster.nodes.values():
            slow_down(cluster, machine, "receiving", 1.2)
        job.kill()
        for _ in range(replies):
            await asyncio.sleep(0.3)
            with cluster.living_agents()["host0"]._context.link.serving_a_restore(MIB):
                await asyncio.sleep(2.7)
        assert commits(history) == ([] if replies == 3 else [1])
        await asyncio.sleep(9)
        assert commits(history) == [1]

    play(script, SHAPE)


@pytest.mark.parametrize("is_held", [True, False])
def test_a_host_s_own_restore_goes_first_unless_it_waits_for_the_rescue(upload_seconds, monkeypatch, is_held):
    monkeypatch.setattr(HostLink, "serving_a_restore", lambda *_: contextlib.nullcontext())

    async def script(cluster, history):
        await crash_after_step_3(cluster, history)
        taken = asyncio.create_task(cluster.living_agents()["host0"]._context.link.until_taken())
        job = start(cluster, history, OLD, [Action("restore", is_held=is_held), FOR_GOOD])
        assert await restored(job, history, 120) == [3] * len(OLD)
        assert taken.done() == is_held
        taken.cancel()

    play(script, SHAPE)


def test_a_restore_that_reaches_no_holder_does_not_starve_the_rescue_that_it_needs():
    async def script(cluster, history):
        model, others = Model("main", (1200, 1200)), {"host1", "host2"}
        actions = [Action("save"), Action("snapshot"), FOR_GOOD]
        job = Job(cluster, history, model, Program(actions, 3, uses_all_hosts=True, axes=(0, 0), mirror=False))
        await outcomes(job, 2)
        cluster.network.cuts += [({"host0"}, others), (others, {"host0"})]
        cluster.network.delays.update(dict.fromkeys(cluster.nodes.values(), 0.05))
        job.kill()
        job = Job(cluster, history, model, Program([HELD, FOR_GOOD], 3, uses_all_hosts=True, axes=(1, 1)))
        await asyncio.sleep(15)
        assert commits(history) == [1, 2]
        assert await restored(job, history, 60) == [2] * 3

    play(script, Shape(domains=3, hosts=3, section_blocks=1))


def test_no_host_s_rescue_gives_way_while_another_host_must_stop(upload_seconds):
    async def script(cluster, history):
        upload_seconds[0] = 1
        await crash_after_step_3(cluster, history)
        cluster.stop_agent("host1")
        with cluster.living_agents()["host0"]._context.link.serving_a_restore(MIB):
            await asyncio.sleep(3)
            assert commits(history) == [1, 3]

    play(script, SHAPE)


def test_a_readers_request_does_not_go_through_all_parts_once_a_holder_has_failed(upload_seconds, monkeypatch):
    """With thousands of hosts, that would keep the leader from hearing them."""
    asked, visited, find, able_holders = [], [], Lending.find, SaveBarrier.able_holders
    monkeypatch.setattr(SaveBarrier, "able_holders", lambda *given: visited.append(1) or able_holders(*given))

    def find_after_a_failure(lending, sequence):
        if not asked:
            barrier = find(lending, sequence).barrier
            barrier.note_release(next(iter(barrier.parts.values())).owners[0])
        visited.clear()
        found = find(lending, sequence)
        asked.append(len(visited))
        return found

    monkeypatch.setattr(Lending, "find", find_after_a_failure)

    async def script(cluster, history):
        await crash_after_step_3(cluster, history)
        assert await restored(start(cluster, history, OLD, [HELD, FOR_GOOD]), history, 5) == [3] * 4
        assert len(asked) > len(OLD) == sum(asked)

    play(script, SHAPE)
