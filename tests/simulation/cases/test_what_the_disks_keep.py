"""The local disks follow the newest held snapshot: at a notice, under a new agent, and after a rollback."""

import asyncio
from typing import Any

import pytest

from shardline.agent.launch import HostLaunch
from shardline.coordinator.launch.planner import Planner
from simulation.cases.test_local_disks import SAVE, SNAPSHOT, shape
from simulation.cases.test_outages import cut_off, restart, step_of
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, outcomes, start
from simulation.cluster import Cluster
from simulation.faults import set_read_only
from simulation.footings import spend_budgets
from simulation.history import History
from simulation.local_disks import complete_steps, kill_all
from simulation.programs import Action
from simulation.scenario import play


async def restart_after_a_kill(cluster: Cluster, history: History) -> int | None:
    kill_all(cluster, cluster.hosts)
    set_read_only(cluster, False)
    heal(cluster)
    for host in cluster.hosts:
        cluster.agent(host)
    return await step_of(restart(cluster, history), history, 100)


def test_at_a_notice_all_write_the_held_snapshot_though_only_some_know_of_a_later_one(monkeypatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def cut_off_host0(self: Planner, save: Any) -> bool:
            if save.attempt.step == 3 and save.barrier.is_complete and not cluster.network.cuts:
                cut_off(cluster, ["host0"])
            return passes(self, save)

        monkeypatch.setattr(Planner, "passes_by_earlier_plan", cut_off_host0)
        for host in cluster.hosts:
            cluster.agent(host)
        spend_budgets(cluster, cluster.hosts)
        job = start(cluster, history, [SAVE, SNAPSHOT, SNAPSHOT, FOR_GOOD])
        assert await job.changed.until(lambda: "staged" in job.outcomes, 60)
        set_read_only(cluster, True)
        for host in cluster.hosts:
            cluster.stop_agent(host)
        await asyncio.sleep(0.5)
        assert complete_steps(cluster, job, cluster.hosts) == {2}
        assert await restart_after_a_kill(cluster, history) == 2

    passes = Planner.passes_by_earlier_plan
    play(script, shape())


def test_a_new_agent_that_has_sealed_a_snapshot_anew_keeps_the_copy_on_the_disk(monkeypatch) -> None:
    def add_late(*arguments: Any) -> None:
        asyncio.get_running_loop().call_later(3, add_found, *arguments)

    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(job := start(cluster, history, [SAVE, SNAPSHOT, FOR_GOOD]), 2)
        await asyncio.sleep(1)
        cluster.kill("agent@host0")
        await asyncio.sleep(10)
        assert len(history.commits) == 1 and complete_steps(cluster, job, cluster.hosts) == {2}
        monkeypatch.undo()
        assert await restart_after_a_kill(cluster, history) == 2

    add_found = HostLaunch.add_found
    monkeypatch.setattr(HostLaunch, "add_found", add_late)
    play(script, shape(hosts=1))


@pytest.mark.parametrize(
    ("restore", "step"), [(Action("restore older", 2, step=1), 1), (Action("restore", 2, is_held=True), 2)]
)
def test_the_disks_keep_no_snapshot_that_the_job_has_gone_back_from(restore: Action, step: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(job := start(cluster, history, [SAVE, SNAPSHOT, restore, SNAPSHOT, FOR_GOOD]), 2)
        await asyncio.sleep(1)
        assert complete_steps(cluster, job, cluster.hosts) == {2}
        spend_budgets(cluster, cluster.hosts)
        assert await outcomes(job, 3) == ["committed", "held", "held"]
        await asyncio.sleep(1)
        assert await restart_after_a_kill(cluster, history) == step

    play(script, shape())
