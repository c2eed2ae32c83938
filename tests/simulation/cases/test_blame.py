"""A new leader does not blame a sound job for a snapshot whose end some of its hosts have missed."""

import asyncio

import pytest
from open_bugs import beside_a_control, demand

from shardline.agent.save.saves import HostSaves
from shardline.agent.save.state import HostSaveState
from shardline.errors import UnavailableError
from simulation.cases.test_outages import change_leader, cut_off
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.programs import Action, Job, Program
from simulation.scenario import play

SHAPE = Shape(domains=3, hosts=2)


async def miss_the_news_and_change_the_leader(cluster: Cluster) -> None:
    """Only host1 hears the old leader, and host0 is the first to call the new one."""
    cut_off(cluster, ["host0"])
    await asyncio.sleep(10)
    heal(cluster)
    cut_off(cluster, ["host1"])
    change_leader(cluster)
    await asyncio.sleep(8)
    heal(cluster)


def test_a_rank_hears_the_true_cause_though_the_other_host_told_only_the_old_leader() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("snapshot"), Action("snapshot", 5, overrun_by=1), Action("snapshot", 1), FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True, is_in_lockstep=False))
        await outcomes(job, 1)
        await miss_the_news_and_change_the_leader(cluster)
        await outcomes(job, 3)
        assert [each for each in job.outcomes if each != "held"] == ["failed The copy overran."] * 2

    play(script, SHAPE)


def test_the_job_goes_on_though_only_the_old_leader_knew_why_two_snapshots_failed(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def fail_on_rank_1(self: HostSaves, part: HostSaveState) -> bool:
            if 1 in part.stagings and part.attempt.step in (2, 3):
                raise UnavailableError("This host has a passing trouble.")
            return True

        monkeypatch.setattr(HostSaves, "_has_room", fail_on_rank_1)
        actions = [Action("snapshot"), Action("snapshot", 5, waits=False), *[Action("snapshot", 1)] * 2, Action("save")]
        job = Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True, is_in_lockstep=False))
        await outcomes(job, 1)
        await miss_the_news_and_change_the_leader(cluster)
        assert await job.changed.until(lambda: job.is_over, 30) and not job.errors
        assert job.outcomes[-2:] == ["committed"] * 2

    play(script, SHAPE)


def test_a_slow_rank_is_not_blamed_for_snapshots_that_failed_before_a_change_of_leader(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def fail_on_rank_1(self: HostSaves, part: HostSaveState) -> bool:
            if 1 in part.stagings and part.attempt.step in (2, 3):
                raise UnavailableError("This host has a passing trouble.")
            return True

        monkeypatch.setattr(HostSaves, "_has_room", fail_on_rank_1)
        early, late = [Action("snapshot", only_by=1)] * 2, [Action("snapshot", 15, only_by=0)] * 2
        actions = [Action("snapshot"), *early, *late, Action("save")]
        job = Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True, is_in_lockstep=False))
        assert await job.on_outcome.until(lambda: len(job.outcomes) == 4, 10)
        change_leader(cluster)
        assert await job.changed.until(lambda: job.is_over, 60) and not job.errors
        assert [each.split()[0].rstrip(":") for each in job.outcomes[2:]] == ["failed"] * 4 + ["committed"] * 2

    play(script, SHAPE)


@beside_a_control("seconds", 3, 8, reason="The leader gives a rank only 5 s to follow the others' rollback.")
def test_a_rank_may_follow_a_rollback_some_seconds_after_the_other_has_saved_again(seconds: float) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        quick = [Action("restore", only_by=0), Action("save", only_by=0)]
        slow = [Action("save", 3, waits=False, only_by=1), Action("restore", seconds, only_by=1)]
        actions = [Action("save"), *quick, *slow, Action("save", only_by=1)]
        job = Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True, is_in_lockstep=False))
        assert await job.changed.until(lambda: job.is_over, 30)
        seen.extend(job.outcomes)

    seen: list[str] = []
    play(script, SHAPE)
    demand(seen[-2:] == ["committed"] * 2, f"the second try has not committed: {seen}")
