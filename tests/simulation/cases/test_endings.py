"""A leader dies when only some hosts have heard how a snapshot ended. They tell the next, which blames on proof."""

import asyncio
from itertools import product

import pytest

from simulation.cases.test_from_memory import start
from simulation.cases.test_half_told import keep_the_outcome_from
from simulation.cases.test_outages import change_leader, cut_off
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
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
        job = start(cluster, history, cluster.hosts, actions)
        assert await job.changed.until(lambda: job.action == 3, 20)
        cluster.kill("coordinator0")
        await asyncio.sleep(3)
        cluster.start("coordinator0")
        assert await job.changed.until(lambda: job.is_over, 15)
        assert ["different numbers of restores" in each for each in job.errors] == [True] * 3

    play(script, SHAPE)
