"""A storage server is lost along with the job. The restart must not pay for that with waits that gain nothing."""

import asyncio

import pytest

from shardline.limits import LOST_HOST_SECONDS
from shardline.protocol.node_api import PutFragment
from simulation.cases.test_from_memory import start
from simulation.cases.test_late_commits import delay_uploads
from simulation.cases.test_outages import step_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Shape
from simulation.faults import next_message
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.stories import Story

SHAPE = Shape(domains=3, hosts=3)
OLD = ["host0", "host1"]


@pytest.mark.parametrize("upload_seconds", [5, 5.25])  # The leader counts fragments twice a second.
def test_the_commit_of_the_held_snapshot_does_not_begin_the_wait_for_a_lost_host_anew(upload_seconds, monkeypatch):
    async def script(cluster, history):
        delay_uploads(monkeypatch, {2: upload_seconds})
        job = start(cluster, history, OLD, [Action("save"), Action("snapshot"), Action("snapshot", 5), FOR_GOOD])
        await outcomes(job, 2)
        cluster.kill("node2")
        assert await next_message(cluster, "BeginMirror", 10)
        cluster.power_off("host1")
        job.kill()
        restart = start(cluster, history, ["host2"], [Action("restore")])
        assert await step_of(restart, history, LOST_HOST_SECONDS + 3) == 2

    play(script, SHAPE)


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_commit_waits_for_a_lost_node_only_if_it_holds_up_no_rescue(is_lost, monkeypatch):
    """Step 2 is uploaded. If step 3 is not held, it may be lost, and so step 2 must outlast the node's restart."""

    async def script(cluster, history):
        def is_manifest(sender, message):
            return sender == "coordinator0" and isinstance(message, PutFragment)

        delay_uploads(monkeypatch, {2: 3})
        actions = [Action("save"), Action("snapshot"), Action("snapshot", 1), FOR_GOOD]
        await outcomes(job := start(cluster, history, OLD, actions, commit_every=0.01, mirror=not is_lost), 3)
        await Story(cluster, history, None).until_sent(is_manifest, cluster.processes["node2"].pause)
        cluster.kill("node2")
        if is_lost:
            cluster.power_off("host1")
        job.kill()
        await asyncio.sleep(8)
        assert [each.attempt.step for each in history.commits] == ([1] if is_lost else [1, 3])
        cluster.start("node2")
        restart = start(cluster, history, ["host2"], [Action("restore")])
        assert await step_of(restart, history, 15) == (2 if is_lost else 3)

    play(script, SHAPE)


def test_another_run_s_commits_do_not_begin_the_wait_for_a_lost_host_anew():
    async def script(cluster, history):
        actions = [Action("save"), Action("snapshot"), Action("snapshot", 2), FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True))
        assert await outcomes(job, 2) == ["committed", "held"]
        cluster.network.cuts.append(({lost := cluster.hosts.pop()}, set(cluster.hosts)))
        cluster.power_off("server0")
        for number in range(4):
            Job(cluster, history, MODEL._replace(run=f"busy{number}"), Program([Action("save", number / 3)] * 99, 1))
        await asyncio.sleep(3)
        cluster.network.delays.update(dict.fromkeys(cluster.nodes.values(), 0.3))
        cluster.power_off(lost)
        job.kill()
        new = Job(cluster, history, MODEL, Program([Action("restore")], 1))
        assert await new.changed.until(lambda: new.is_over, 45) and history.restores[-1].version.step == 2
        assert history.restores[-1].ended - history.restores[-1].began < LOST_HOST_SECONDS + 3

    play(script, Shape(domains=3, hosts=2))
