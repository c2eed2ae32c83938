"""`status --check` fails whenever a live job's work has stopped becoming safe, and passes again once it does."""

import asyncio

import pytest

from shardline.agent.save.saves import HostSaves
from shardline.protocol.operator_api import GetStatus, Status
from simulation.cases.test_kept import call
from simulation.cases.test_slow_hosts import train
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.scenario import play
from simulation.serverless.cluster import FAR_DESK, NEAR_DESK
from simulation.serverless.story import tell

SHAPE = Shape(domains=3, hosts=3, coordinators=1)


async def judged(cluster):
    (run,) = (await call(cluster, GetStatus(), Status)).runs
    return run


@pytest.mark.parametrize("desk", [NEAR_DESK, FAR_DESK])
def test_a_restart_whose_saves_all_fail_is_at_risk(desk):
    async def script(story):
        await story.commit(ranks=2)
        saves = Action("save", left_out_by=1), Action("save", 100), Action("save", 9999)
        restart = story.job(Action("restore"), *saves, ranks=2, save_deadline=5, is_in_lockstep=False)
        await story.until(lambda: restart.outcomes, 30, "the failure")
        (run,) = (await story.operator.run(lambda router: router.call(GetStatus(), Status), desk)).runs
        assert [each.code for each in run.risks] == ["commits_failing"] and run.steps_at_risk == 1

    tell(script)


@pytest.mark.parametrize("cut_off", [1, 3])
def test_a_job_whose_hosts_do_not_reach_their_leader_is_at_risk(cut_off):
    async def script(cluster, history):
        await train(cluster, history)
        assert not (await judged(cluster)).risks
        hosts = set(cluster.hosts[:cut_off])
        others = {each.machine for each in cluster.processes.values()} - hosts
        cluster.network.cuts += [(hosts, others), (others, hosts)]
        await asyncio.sleep(25)
        for _ in range(20):
            assert (await judged(cluster)).risks
            await asyncio.sleep(5)
        cluster.network.cuts.clear()
        await asyncio.sleep(60)
        assert not (await judged(cluster)).risks

    play(script, SHAPE)


def test_a_job_is_not_at_risk_for_the_lost_host_of_a_launch_that_has_only_restored():
    async def script(story):
        story.job(*[Action("save", 5)] * 99, hosts=["host0"])
        await asyncio.sleep(10)
        story.job(Action("restore"), Action("restore", 9999), hosts=["host1"])
        await asyncio.sleep(10)
        story.cluster.power_off("host1")
        for _ in range(15):
            await asyncio.sleep(5)
            (run,) = (await story.operator.run(lambda router: router.call(GetStatus(), Status), NEAR_DESK)).runs
            assert not run.risks

    tell(script)


def test_a_job_that_skips_every_snapshot_is_at_risk(monkeypatch):
    async def never(*_):
        pass

    async def script(cluster, history):
        await train(cluster, history)
        with monkeypatch.context() as patch:
            patch.setattr(HostSaves, "pack", never)
            await asyncio.sleep(120)  # the leader first commits what the hosts hold
            run = await judged(cluster)
        assert "keeps skipping" in run.risks[0].cause and run.steps_at_risk >= 8
        await asyncio.sleep(40)
        assert not (await judged(cluster)).risks

    play(script, SHAPE)
