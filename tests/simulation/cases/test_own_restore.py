"""A launch's own restore only reads, even after one of its ranks has died. The next launch still gets its snapshot."""

import pytest

from simulation.cases.test_late_commits import delay_uploads
from simulation.cases.test_outages import change_leader, restart, step_of, warnings_of
from simulation.cases.test_snapshots import MODEL, outcomes
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.programs import Action, Job, Program
from simulation.scenario import play


@pytest.mark.parametrize("dies", ["the rank", "its host"])
@pytest.mark.parametrize("changes_leader", [False, True])
def test_the_survivors_get_the_last_commit_and_the_restart_gets_the_snapshot(dies: str, changes_leader: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        assert await outcomes(Job(cluster, history, MODEL, Program([Action("save")], 1)), 1) == ["committed"]
        actions = [Action("restore"), Action("snapshot"), Action("restore", after_seconds=0.5), Action("snapshot")]
        job = Job(cluster, history, MODEL, Program(actions, 3, uses_all_hosts=True, is_in_lockstep=False))
        assert await outcomes(job, 1) == ["held"]
        cluster.network.slow_senders.update(dict.fromkeys(cluster.hosts, 30.0))  # so the rescue outlasts the restore
        cluster.power_off("host2") if dies == "its host" else job._ranks[2].process.kill()
        if changes_leader:
            change_leader(cluster)

        assert await job.changed.until(lambda: min(rank.action for rank in job._ranks[:2]) == 3, 20)
        again = [each for each in history.restores if each.launch is job.launch and each.number == 1]
        assert [each.version and each.version.step for each in again] == [1, 1]
        assert [each.attempt.step for each in history.commits] == [1]

        cluster.network.slow_senders.clear()
        cluster.hosts = ["host0", "host1"]
        new = restart(cluster, history)
        assert await step_of(new, history, 60) == 2 and not warnings_of(cluster, new)

    play(script, Shape(domains=3, hosts=3, is_warm=False))


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("restore", [Action("restore", 0.5), Action("restore", 0.5, is_held=True)])
def test_it_waits_for_its_own_save_that_all_ranks_have_staged(ranks: int, restore: Action, monkeypatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        delay_uploads(monkeypatch, {2: 20})
        job = Job(cluster, history, MODEL, Program([Action("save"), Action("save", waits=False), restore], ranks))
        assert await job.changed.until(lambda: job.is_over, 60)
        assert [each.version.step for each in history.restores] == [2] * ranks

    play(script, Shape(domains=3, hosts=2))
