"""The leader dies just as a reader or a job closes, before the record shows that it has."""

import asyncio

import pytest

from shardline.admin.client import remove_whole_run
from shardline.coordinator.records import rules
from shardline.errors import RefusedError
from shardline.protocol import agent_api as api
from shardline.protocol.coordinator_api import LaunchId, LaunchMember
from shardline.rpc.agentless import while_pinned
from shardline.rpc.client import Client, LeaderClient
from simulation.cases.test_from_memory import start
from simulation.cases.test_outages import cut_off
from simulation.cases.test_snapshots import MODEL, outcomes
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action
from simulation.serverless.story import RUN, tell
from simulation.worker import Worker

HOSTS = ["host0", "host1"]


def play(script):
    async def main():
        cluster.start_servers()
        await script(cluster, History())

    cluster = Cluster(Loop(0), Shape(domains=3, hosts=2))
    cluster.loop.run(main())


async def open_launch(cluster, run, hosts, read_only):
    """Return a function for each rank that closes it. Readers are in the middle of a restore until then."""

    async def join(process, rank):
        async def close():
            worker.protocol.close()
            process.kill()

        member = LaunchMember(1 + rank, rank, len(hosts), read_only)
        await (worker := Worker(cluster, process, LaunchId(run, "closing"), member, 60)).join()
        if read_only:
            number = worker.protocol.begin_restore()
            await worker._ask(lambda call: api.Resolve(call, number=number, step=1), api.Resolved)
        return lambda: process.spawn(close())

    processes = [cluster.new_process(f"closing/{rank}", host) for rank, host in enumerate(hosts)]
    return await asyncio.gather(*(process.spawn(join(process, rank)) for rank, process in enumerate(processes)))


async def open_after_step_1(cluster, history, read_only):
    assert await outcomes(start(cluster, history, HOSTS[:1], [Action("save")]), 1) == ["committed"]
    return await open_launch(cluster, MODEL.run, HOSTS, read_only)


def remove_run(cluster):
    async def remove():
        removed = await remove_whole_run(LeaderClient(Client(TOKEN), cluster.store, 30), MODEL.run, False, 22.5)
        return [each.step for each in removed]

    return cluster.new_process("rm", "desk").spawn(remove())


@pytest.mark.parametrize(("read_only", "seconds_apart"), [(True, 0), (True, 1), (True, 100), (False, 0), (False, 1)])
def test_rm_follows_at_once_though_it_finds_the_new_leader_before_the_hosts_do(read_only, seconds_apart):
    async def script(cluster, history):
        first, last = await open_after_step_1(cluster, history, read_only)
        first()
        await asyncio.sleep(seconds_apart)
        cut_off(cluster, HOSTS), last()
        cluster.kill("coordinator0"), cluster.start("coordinator0")
        asyncio.get_running_loop().call_later(4, cluster.network.cuts.clear)
        assert await remove_run(cluster) == [1]
        await asyncio.sleep(2)
        assert not any(cluster.agent(host)[1]._launches for host in HOSTS)

    play(script)


@pytest.mark.parametrize(("read_only", "why"), [(True, "is being read"), (False, "is being written")])
def test_rm_is_refused_without_a_wait_while_one_rank_goes_on(read_only, why):
    async def script(cluster, history):
        first, _ = await open_after_step_1(cluster, history, read_only)
        first()
        began = cluster.loop.now
        with pytest.raises(RefusedError, match=why):
            await remove_run(cluster)
        assert cluster.loop.now - began < 1

    play(script)


def test_a_verb_leaves_no_pin_with_a_leader_that_hears_it_leave_but_dies_before_recording_that(monkeypatch):
    async def script(cluster, history):
        def change_leader():
            cluster.kill("coordinator0"), cluster.start("coordinator0")
            monkeypatch.setattr(rules, "release_pins", release_pins)

        async def read(_):
            monkeypatch.setattr(rules, "release_pins", lambda *_: None)
            has_read.set()

        assert await outcomes(start(cluster, history, HOSTS[:1], [Action("save")]), 1) == ["committed"]
        leader, has_read = LeaderClient(Client(TOKEN), cluster.store, 30), asyncio.Event()
        verb = cluster.new_process("export", "desk").spawn(while_pinned(leader, MODEL.run, 1, read))
        await has_read.wait()
        await asyncio.sleep(1)
        change_leader()
        await verb
        assert await remove_run(cluster) == [1]

    release_pins = rules.release_pins
    play(script)


def test_rm_in_a_bucket_does_not_wait_for_the_dead_leader_of_a_reader_that_has_closed():
    async def script(story):
        job = story.job(Action("restore"), Action("save"), Action("restore", 5), hosts=["host0"])
        await story.until(lambda: job.outcomes, 20, "the commit")
        (close,) = await open_launch(story.cluster, RUN, ["host1"], read_only=True)
        await story.finish(job)
        await asyncio.sleep(2)
        (agent := story.cluster.processes["agent@host1"]).pause()
        close(), story.cluster.kill("agent@host0")
        asyncio.get_running_loop().call_later(8, agent.resume)
        await asyncio.wait_for(story.remove_run(), 30)
        assert story.steps() == []

    tell(script)
