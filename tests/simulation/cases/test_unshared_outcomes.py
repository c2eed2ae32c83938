"""All ranks hear one outcome of a snapshot, and none waits for it longer than the store's doubt lasts."""

import asyncio

import pytest
from open_bugs import beside_a_control, demand

from shardline.protocol import operator_api
from shardline.protocol.messages import Done
from shardline.rpc.client import Client, LeaderClient
from simulation.cases.test_from_memory import start
from simulation.cases.test_half_told import SHAPE, keep_the_outcome_from
from simulation.cases.test_outages import change_leader, cut_off
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import TOKEN, Shape
from simulation.history import Rewind
from simulation.programs import Action, Job, Program
from simulation.scenario import play


async def tell_only_host0(cluster, history, snapshot):
    await outcomes(job := start(cluster, history, cluster.hosts, [Action("save"), snapshot, FOR_GOOD]), 1)
    keep_the_outcome_from(cluster, "host1", 2)
    assert await job.on_outcome.until(lambda: len(job.outcomes) == 3, 10)
    return job


@pytest.mark.parametrize("silent_seconds", [3, 30, 55, 90, 500])
def test_all_ranks_hear_one_outcome_of_a_snapshot_across_a_change_of_leader(silent_seconds):
    async def script(cluster, history):
        job = await tell_only_host0(cluster, history, Action("snapshot", 3))
        cut_off(cluster, ["host0"])
        change_leader(cluster)
        await asyncio.sleep(silent_seconds)
        heal(cluster)
        await outcomes(job, 2)
        assert job.outcomes[2:] == ["held", "held"]

    play(script, SHAPE)


@pytest.mark.parametrize(
    ("ending", "seconds"), [("the deadline", 610), ("a stop", 25), ("a rewind", 5), ("a death", 15)]
)
def test_a_rank_is_told_no_guess_if_only_a_silent_host_has_heard_held(ending, seconds):
    async def script(cluster, history):
        actions = [Action("save"), Action("snapshot", 3), FOR_GOOD]
        await outcomes(job := start(cluster, history, cluster.hosts, actions), 1)
        for host in "host1", "host2":
            keep_the_outcome_from(cluster, host, 2)
        assert await job.on_outcome.until(lambda: job.outcomes[3:] == ["held"], 10)
        cut_off(cluster, ["host0"])
        change_leader(cluster)
        await asyncio.sleep(5)
        if ending == "a stop":
            cluster.stop_agent("host1")
        elif ending == "a death":
            cluster.kill(f"{job.launch}/2")
        elif ending == "a rewind":
            await rewind(cluster, history)
        assert await job.on_outcome.until(lambda: job.outcomes[4:], seconds)
        heal(cluster)
        await asyncio.sleep(20)
        assert set(job.outcomes[4:]) == {"unknown"}

    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize("changes_leader", [False, True])
def test_nor_is_a_host_that_was_cut_off_during_a_rewind(changes_leader):
    async def script(cluster, history):
        job = await tell_only_host0(cluster, history, Action("snapshot", 3))
        cut_off(cluster, ["host1"])
        await rewind(cluster, history)
        if changes_leader:
            change_leader(cluster)
        else:  # the leader drops the launch once its other host has gone
            cluster.kill(f"{job.launch}/0")
        await asyncio.sleep(100)
        heal(cluster)
        await outcomes(job, 2)
        assert job.outcomes[2:] == ["held", "unknown"]

    play(script, SHAPE)


async def rewind(cluster, history):
    history.rewinds.append(Rewind(MODEL.run, 1, None, cluster.loop.now))
    leader = LeaderClient(Client(TOKEN), cluster.store, patience=30)
    await cluster.new_process("rewind", "desk").spawn(leader.call(operator_api.Rewind(MODEL.run, 1, False), Done))


def test_snapshots_that_a_slower_rank_has_left_out_do_not_get_all_later_ones_skipped():
    """They take the arenas of rank 0, whose skips then end each attempt before the leader hears of it from rank 1."""

    async def script(cluster, history):
        left_out = [Action("snapshot", 1, waits=False, left_out_by=1)] * 2
        actions = [Action("snapshot"), *left_out, *[Action("snapshot", 2, waits=False)] * 10, FOR_GOOD]
        await outcomes(job := start(cluster, history, cluster.hosts, actions), 1)
        cluster.network.delays["host1"] = 0.2
        assert await job.on_outcome.until(lambda: sum("which went on to" in each for each in job.outcomes) == 2, 20)

    play(script, SHAPE)


@pytest.mark.parametrize(("is_lost", "seconds"), [(False, 20), (True, 620)])
def test_a_failure_that_only_one_host_was_told_reaches_the_other_or_stays_unknown(is_lost, seconds):
    async def script(cluster, history):
        job = await tell_only_host0(cluster, history, Action("snapshot", 3, spoilt_by=0))
        if is_lost:
            cluster.power_off("host0")
        change_leader(cluster)
        assert await job.on_outcome.until(lambda: len(job.outcomes) == 4, seconds)
        assert job.outcomes[3] == ("unknown" if is_lost else job.outcomes[2])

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
