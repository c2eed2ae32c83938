"""All ranks hear one outcome of a snapshot, and none waits for it longer than the store's doubt lasts."""

import asyncio

import pytest
from open_bugs import beside_a_control, demand, open_bug

from simulation.cases.test_from_memory import start
from simulation.cases.test_half_told import SHAPE, keep_the_outcome_from
from simulation.cases.test_outages import change_leader, cut_off
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.programs import Action, Job, Program
from simulation.scenario import play


async def tell_only_host0(cluster, history, snapshot):
    await outcomes(job := start(cluster, history, cluster.hosts, [Action("save"), snapshot, FOR_GOOD]), 1)
    keep_the_outcome_from(cluster, "host1", 2)
    assert await job.on_outcome.until(lambda: len(job.outcomes) == 3, 10)
    return job


GIVEN_UP = open_bug("After a minute, a new leader decides anew what only a silent host was told.")


@pytest.mark.parametrize("silent_seconds", [3, 30, 55, pytest.param(90, marks=GIVEN_UP)])
def test_all_ranks_hear_one_outcome_of_a_snapshot_across_a_change_of_leader(silent_seconds):
    async def script(cluster, history):
        job = await tell_only_host0(cluster, history, Action("snapshot", 3))
        cut_off(cluster, ["host0"])
        change_leader(cluster)
        await asyncio.sleep(silent_seconds)
        heal(cluster)
        await outcomes(job, 2)
        demand(job.outcomes[2:] == ["held", "held"], f"the ranks heard {job.outcomes[2:]}")

    play(script, SHAPE)


def test_a_rank_does_not_wait_until_its_deadline_for_a_lost_host_that_has_heard_held():
    async def script(cluster, history):
        job = await tell_only_host0(cluster, history, Action("snapshot", 3))
        cluster.power_off("host0")
        change_leader(cluster)
        assert await job.on_outcome.until(lambda: len(job.outcomes) == 4, 90)

    play(script, SHAPE)


def test_snapshots_that_a_slower_rank_has_left_out_do_not_get_all_later_ones_skipped():
    """They take the arenas of rank 0, whose skips then end each attempt before the leader hears of it from rank 1."""

    async def script(cluster, history):
        left_out = [Action("snapshot", 1, waits=False, left_out_by=1)] * 2
        actions = [Action("snapshot"), *left_out, *[Action("snapshot", 2, waits=False)] * 10, FOR_GOOD]
        await outcomes(job := start(cluster, history, cluster.hosts, actions), 1)
        cluster.network.delays["host1"] = 0.2
        assert await job.on_outcome.until(lambda: sum("which went on to" in each for each in job.outcomes) == 2, 20)

    play(script, SHAPE)


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_rank_soon_hears_of_a_failure_that_only_a_lost_host_was_told(is_lost):
    async def script(cluster, history):
        job = await tell_only_host0(cluster, history, Action("snapshot", 3, spoilt_by=0))
        if is_lost:
            cluster.power_off("host0")
        change_leader(cluster)
        assert await job.on_outcome.until(lambda: len(job.outcomes) == 4, 300), "rank 1 has waited for five minutes"

    play(script, SHAPE)


@beside_a_control("left_out_by", None, 1, reason="The other rank may only be slow to make its own restore.")
def test_a_rank_that_has_made_one_restore_more_soon_hears_that_its_save_has_failed(left_out_by):
    async def script(cluster, history):
        alone = Action("restore", only_by=0), Action("save", left_out_by=left_out_by)
        await outcomes(job := start(cluster, history, cluster.hosts, [Action("save"), *alone, FOR_GOOD]), 1)
        demand(await job.on_outcome.until(lambda: job.outcomes[2:], 300), "rank 0 has waited for five minutes")
        assert job.outcomes[2].startswith("failed")

    play(script, SHAPE)


def test_a_rank_that_is_slow_to_make_its_restore_still_joins_the_save():
    """For five minutes the store sees just what it does in the test above."""

    async def script(cluster, history):
        restores = Action("restore", only_by=0), Action("restore", 400, only_by=1)
        actions = [Action("save"), restores[0], Action("save", only_by=0), restores[1], Action("save", only_by=1)]
        program = Program([*actions, FOR_GOOD], 2, is_in_lockstep=False, uses_all_hosts=True)
        job = Job(cluster, history, MODEL, program)
        assert await job.on_outcome.until(lambda: len(job.outcomes) == 4, 500)
        assert job.outcomes == ["committed"] * 4

    play(script, SHAPE)
