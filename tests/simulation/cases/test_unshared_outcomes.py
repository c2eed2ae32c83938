"""Ranks that hear different outcomes of one snapshot, or none for ten minutes. These are open bugs."""

import asyncio

from open_bugs import beside_a_control, demand

from simulation.cases.test_from_memory import start
from simulation.cases.test_half_told import SHAPE, keep_the_outcome_from
from simulation.cases.test_outages import change_leader, cut_off
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.programs import Action
from simulation.scenario import play


async def tell_only_host0(cluster, history, snapshot):
    await outcomes(job := start(cluster, history, cluster.hosts, [Action("save"), snapshot, FOR_GOOD]), 1)
    keep_the_outcome_from(cluster, "host1", 2)
    assert await job.on_outcome.until(lambda: len(job.outcomes) == 3, 10)
    return job


@beside_a_control("silent_seconds", 3, 30, reason="A new leader decides anew what only a silent host was told.")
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


@beside_a_control("is_lost", False, True, reason="Nobody is left who knows how the snapshot ended.")
def test_a_rank_soon_hears_of_a_failure_that_only_a_lost_host_was_told(is_lost):
    async def script(cluster, history):
        job = await tell_only_host0(cluster, history, Action("snapshot", 3, spoilt_by=0))
        if is_lost:
            cluster.power_off("host0")
        change_leader(cluster)
        demand(await job.on_outcome.until(lambda: len(job.outcomes) == 4, 300), "rank 1 has waited for five minutes")

    play(script, SHAPE)


@beside_a_control("left_out_by", None, 1, reason="The other rank may only be slow to make its own restore.")
def test_a_rank_that_has_made_one_restore_more_soon_hears_that_its_save_has_failed(left_out_by):
    async def script(cluster, history):
        alone = Action("restore", only_by=0), Action("save", left_out_by=left_out_by)
        await outcomes(job := start(cluster, history, cluster.hosts, [Action("save"), *alone, FOR_GOOD]), 1)
        demand(await job.on_outcome.until(lambda: job.outcomes[2:], 300), "rank 0 has waited for five minutes")
        assert job.outcomes[2].startswith("failed")

    play(script, SHAPE)
