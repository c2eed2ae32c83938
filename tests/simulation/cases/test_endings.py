"""A leader dies when only some hosts have heard how a snapshot ended. They tell the next, which blames on proof."""

import asyncio
from itertools import product

import pytest

from shardline.agent.save.sealed import CopyLostError
from shardline.agent.save.upload import Uploader
from simulation.cases.test_from_memory import start
from simulation.cases.test_half_told import keep_the_outcome_from
from simulation.cases.test_outages import change_leader, cut_off
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, outcomes, restored_step
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.scenario import play

SHAPE = Shape(domains=3, hosts=3)
DECISIONS = {"held": {}, "failed": {"spoilt_by": 0}, "refused": {"overrun_by": 0}}
SEQUELS = {
    "nothing": [],
    "rollback": [Action("snapshot", waits=False), Action("restore")],
    "rewind": [Action("snapshot", waits=False), Action("rewind", step=1)],
}


def statuses_of(history, step):
    versions = (each for each in history.versions.values() if (each.restores, each.step) == (0, step))
    return {call.status.replace("staged", "held") for each in versions for call in each.calls}


async def half_tell(cluster, history, decision, told, then, **options):
    """Return the job once those ranks have heard of step 2, and have gone on as far as they can alone."""
    actions = [Action("save"), Action("snapshot", 3, **DECISIONS[decision]), *then]
    await outcomes(job := start(cluster, history, cluster.hosts, actions, is_in_lockstep=False, **options), 1)
    for rank in {0, 1, 2}.difference(told):
        keep_the_outcome_from(cluster, f"host{rank}", 2)
    await asyncio.sleep(8)
    return job


async def change_the_leader(cluster, late, seconds=3):
    cut_off(cluster, [f"host{rank}" for rank in late])
    change_leader(cluster)
    await asyncio.sleep(seconds)
    heal(cluster)


@pytest.mark.parametrize("agents_die", [False, True])
@pytest.mark.parametrize("told", [(0,), (1, 2)])
@pytest.mark.parametrize(("decision", "sequel"), list(product(DECISIONS, SEQUELS)))
def test_all_ranks_soon_hear_the_same_and_a_sound_job_gets_no_error(decision, sequel, told, agents_die):
    async def script(cluster, history):
        job = await half_tell(cluster, history, decision, told, [*SEQUELS[sequel], Action("snapshot"), Action("save")])
        for rank in told if agents_die else ():
            cluster.kill(f"agent@host{rank}")
        await change_the_leader(cluster, late={0, 1, 2}.difference(told))
        assert await job.changed.until(lambda: job.is_over or job.errors, 40) and not job.errors
        assert job.outcomes[-3:] == ["committed"] * 3 and len(statuses_of(history, 2)) == 1
        assert not any("different numbers" in each or "went on to" in each for each in job.outcomes)

    play(script, SHAPE)


@pytest.mark.parametrize("lost", ["host0", "host1"])
@pytest.mark.parametrize("decision", DECISIONS)
def test_a_restart_without_one_host_gets_the_snapshot_only_if_it_was_held(decision, lost):
    async def script(cluster, history):
        job = await half_tell(cluster, history, decision, [0], [FOR_GOOD])
        cluster.power_off(lost), job.kill(), change_leader(cluster)
        assert await restored_step(cluster, history) == 1 + (decision == "held")

    play(script, SHAPE)


@pytest.fixture
def damaged_step_2(monkeypatch):
    async def fail_on_rank_0(self, part, digest):
        if (part.ranks, part.attempt.step) == ([0], 2):
            await asyncio.sleep(0.3)
            raise CopyLostError("Its memory is damaged.")
        return await seal(self, part, digest)

    seal = Uploader.seal
    monkeypatch.setattr(Uploader, "seal", fail_on_rank_0)


@pytest.mark.usefixtures("damaged_step_2")
def test_a_snapshot_that_one_host_has_dropped_does_not_take_the_place_of_the_one_before():
    async def script(cluster, history):
        actions = [Action("snapshot"), Action("snapshot", 3), FOR_GOOD]
        await outcomes(job := start(cluster, history, cluster.hosts, actions, mirror=False), 1)
        keep_the_outcome_from(cluster, "host1", 2)
        await asyncio.sleep(8)
        cluster.memory_losses.append((cluster.loop.now, "host0"))
        change_leader(cluster)
        await outcomes(job, 2)
        job.kill()
        assert await restored_step(cluster, history) == 1

    play(script, SHAPE)


@pytest.mark.usefixtures("damaged_step_2")
def test_a_snapshot_that_a_host_has_yet_to_report_to_a_new_leader_does_not_take_the_place_of_the_one_before():
    async def script(cluster, history):
        actions = [Action("snapshot"), Action("snapshot", 3), FOR_GOOD]
        await outcomes(job := start(cluster, history, cluster.hosts, actions, mirror=False), 1)
        for host in "host1", "host2":
            keep_the_outcome_from(cluster, host, 2)
        await asyncio.sleep(8)
        cluster.memory_losses.append((cluster.loop.now, "host0"))
        job.kill()
        await change_the_leader(cluster, late=[0], seconds=15)
        await asyncio.sleep(3)
        assert await restored_step(cluster, history) == 1

    play(script, SHAPE)


@pytest.mark.parametrize(("is_damaged", "mirror"), [(False, False), (True, False), (False, True), (True, True)])
def test_a_snapshot_that_a_silent_host_has_yet_to_seal_does_not_take_the_place_of_the_one_before(
    monkeypatch, is_damaged, mirror
):
    async def script(cluster, history):
        async def fall_silent(self, part, digest):
            if (part.ranks, part.attempt.step) == ([0], 2):
                cut_off(cluster, ["host0"])
                if is_damaged:
                    cluster.memory_losses.append((cluster.loop.now, "host0"))
                    raise CopyLostError("Its memory is damaged.")
            return await seal(self, part, digest)

        monkeypatch.setattr(Uploader, "seal", fall_silent)
        actions = [Action("snapshot"), Action("snapshot", 3), FOR_GOOD]
        if mirror:  # but no host reaches a partner
            cluster.network.cuts += [({host}, set(cluster.hosts) - {host}) for host in cluster.hosts]
        job = start(cluster, history, cluster.hosts, actions, mirror=mirror)
        assert await job.changed.until(lambda: job.outcomes == ["staged"] * 5, 30)
        monkeypatch.undo(), heal(cluster)
        await outcomes(job, 2)
        job.kill()
        assert await restored_step(cluster, history) == (1 if is_damaged else 2)

    seal = Uploader.seal
    play(script, SHAPE)


def test_a_rank_that_has_waited_for_a_leader_is_not_blamed_for_the_deadlines_that_it_has_missed():
    async def script(cluster, history):
        then = [Action("snapshot", 2, waits=False), Action("snapshot"), Action("snapshot"), FOR_GOOD]
        job = await half_tell(cluster, history, "held", [0], then, save_deadline=10)
        cluster.kill("coordinator0")
        await asyncio.sleep(20)
        cluster.start("coordinator0")
        await outcomes(job, 5)
        assert not job.errors and job.outcomes[-3:] == ["held"] * 3

    play(script, SHAPE)


@pytest.mark.parametrize("verb", ["snapshot", "save"])
def test_a_rank_that_has_rolled_back_is_not_blamed_for_one_that_has_missed_a_deadline(verb):
    async def script(cluster, history):
        quick = [Action(verb, only_by=0), Action("restore", only_by=0), Action(verb, waits=False, only_by=0)]
        late = [Action(verb, only_by=1), Action("restore", 3, only_by=1), Action(verb, only_by=1)]
        actions = [Action("save"), *quick, *late, Action("save", 1)]
        job = start(cluster, history, cluster.hosts[:2], actions, save_deadline=10)
        assert await job.changed.until(lambda: job.is_over or job.errors, 40) and not job.errors
        assert job.outcomes[-2:] == ["committed"] * 2

    play(script, SHAPE)


def test_a_job_is_not_blamed_for_more_endings_than_its_hosts_remember():
    async def script(cluster, history):
        rollbacks = [Action("snapshot", waits=False)] * 3 + [Action("restore")]
        quick = [Action(each.verb, waits=False, only_by=0) for each in rollbacks * 4]
        slow = [Action(each.verb, only_by=1) for each in rollbacks * 4]
        slow[0].after_seconds = 30
        actions = [Action("save"), *quick, *slow, Action("save")]
        job = start(cluster, history, cluster.hosts[:2], actions)
        assert await job.changed.until(lambda: job.action > len(quick), 60)
        change_leader(cluster)
        assert await job.changed.until(lambda: job.is_over or job.errors, 90) and not job.errors
        assert job.outcomes[-2:] == ["committed"] * 2

    play(script, SHAPE)


@pytest.mark.parametrize("verb", ["snapshot", "save"])
def test_a_new_leader_tells_all_ranks_at_once_that_their_restores_do_differ(verb):
    async def script(cluster, history):
        actions = [Action(verb), Action("save"), Action("restore", only_by=1), Action(verb, 2), Action(verb), FOR_GOOD]
        job = start(cluster, history, cluster.hosts, actions, is_in_lockstep=False)
        assert await job.changed.until(lambda: job.action == 3, 20)
        cluster.kill("coordinator0")
        await asyncio.sleep(3)
        cluster.start("coordinator0")
        assert await job.changed.until(lambda: job.is_over, 15)
        assert ["different numbers of restores" in each for each in job.errors] == [True] * 3

    play(script, SHAPE)
