"""Troubles that cost more time than they must, or need an operator. These are open bugs."""

import asyncio

import pytest
from open_bugs import beside_a_control, demand

from simulation import stories
from simulation.cases.test_snapshots import outcomes
from simulation.cluster import Shape
from simulation.faults import next_message
from simulation.network import Pipe
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play
from simulation.serverless.story import tell


@beside_a_control("rate", 1e9, 1e3, reason="A peer is judged only by the rate that this restore has seen so far.")
def test_a_restore_turns_to_the_storage_if_its_only_peer_crawls(rate, monkeypatch):
    """The simulator's own slow links deliver a payload whole, so such a peer would seem silent instead."""

    async def trickle(pipe, into, on_arrival):
        if pipe.there.startswith("host") and pipe.here.startswith("host"):
            await asyncio.sleep(into.size / rate)
        await read_payload(pipe, into, on_arrival)

    async def script(cluster, history):
        def start(verb):
            program = Program([Action(verb)], 2, axes=(0, 1), uses_all_hosts=True)
            return Job(cluster, history, Model("main", (1536, 1536)), program)

        writer = start("save")
        assert await writer.changed.until(lambda: writer.is_over, 10) and writer.outcomes == ["committed"] * 2
        monkeypatch.setattr(Pipe, "_read_payload", trickle)
        monkeypatch.setattr(Pipe, "bytes_moved", lambda _: int(cluster.loop.now * rate))
        reader = start("restore")
        assert await next_message(cluster, "GetBlocks", 10)
        demand(await reader.changed.until(lambda: reader.is_over, 60), "the restore has waited a minute for its peer")
        assert not reader.errors

    read_payload = Pipe._read_payload
    play(script, Shape(domains=3, hosts=2))


@beside_a_control("is_old", False, True, reason="No disk is left that knows the last leader.")
def test_three_voters_serve_again_after_one_gets_an_old_disk_and_another_an_empty_one(is_old):
    async def script(story):
        await story.begin()
        old = story.image("node0")
        story.kill("node2")
        story.restart("coordinator0")
        await story.commit()
        story.kill("coordinator0")
        story.replace_disk("node0", old if is_old else story.image("node0"))
        story.replace_disk("node1")
        story.start(*story.servers)
        await asyncio.sleep(60)
        demand(await story.commits(3), "all servers are up, and nothing commits")

    stories.tell(script, Shape(domains=3), is_audited=False)


@pytest.mark.parametrize("commits", [0, 1, 5])
def test_they_do_if_the_old_disk_knows_the_last_leader_and_lacks_only_a_run_s_change(commits):
    async def script(story):
        await story.begin(keep_last=2, keep_hourly=0)
        old = story.image("node0")
        story.kill("node2")
        await story.restore()
        for _ in range(commits):
            await story.commit(keep_last=2, keep_hourly=0)
        await asyncio.sleep(2)
        steps = await story.steps()
        story.kill("coordinator0")
        story.replace_disk("node0", old)
        story.replace_disk("node1")
        story.start(*story.servers)
        await asyncio.sleep(30)
        if commits == 5:  # the later steps went with the two disks, so the retired one is all that is left
            assert 1 not in steps and story.serials_on("node0") == story.serials_on("node2") == {1}
            assert "may come from a backup" in (await story.problems())["waiting_for_nodes"]
        else:
            assert await story.steps() == steps and await story.restore(1) == 1
            assert await story.commits(3)

    stories.tell(script, Shape(domains=3), is_audited=not commits)


@beside_a_control("has_committed", True, False, reason="The guard for backups compares only versions.")
@pytest.mark.parametrize("is_leader_new", [False, True])
def test_old_disks_on_all_voters_stop_the_store_only_if_they_have_other_steps(is_leader_new, has_committed):
    async def script(story):
        await story.begin()
        old = {name: story.image(name) for name in stories.nodes(0, 1, 2)}
        await (story.commit() if has_committed else story.restore())
        await asyncio.sleep(2)
        for name, disk in old.items():
            story.replace_disk(name, disk)
        if is_leader_new:
            story.restart("coordinator0")
        story.start(*old)
        await asyncio.sleep(30)
        if has_committed:
            assert "catalog_lost" in await story.problems() and story.serials_on("node0") == {1}
        else:
            demand("catalog_lost" not in await story.problems(), "the store has stopped")
            assert await story.steps() == [1] and await story.restore(1) == 1
            assert await story.commits(3)

    stories.tell(script, Shape(domains=3), is_audited=False)


@pytest.mark.parametrize("old_disks", [1, 2])
def test_four_voters_serve_again_after_some_get_old_disks_and_another_has_missed_a_commit(old_disks):
    async def script(story):
        await story.begin()
        old = {name: story.image(name) for name in stories.nodes(*range(old_disks))}
        story.kill("node3")
        await story.commit()
        story.kill("coordinator0")
        for name, disk in old.items():
            story.replace_disk(name, disk)
        story.start("coordinator0", "node3", *old)
        await asyncio.sleep(30)
        assert await story.steps() == [1, 2]

    stories.tell(script, Shape(domains=4), is_audited=False)


@beside_a_control("domains", 3, 2, reason="One of two voters is no majority, so the other cannot catch up.")
def test_a_store_serves_again_after_one_disk_has_been_replaced(domains):
    async def script(story):
        await story.begin()
        story.replace_disk("node1")
        story.start("node1")
        await asyncio.sleep(60)
        demand(await story.commits(2), "all servers are up, and nothing commits")

    stories.tell(script, Shape(domains))


@pytest.mark.parametrize("verb", ["save", "restore"])
@beside_a_control("deadline", 30, 600, reason="Only the deadline ends a call that waits for a full quota.")
def test_a_call_under_a_full_quota_soon_fails(verb, deadline):
    async def script(story):
        actions = Action("save"), Action("snapshot"), Action(verb, 5)
        job = story.job(*actions, save_deadline=deadline, timeout=deadline)
        assert await outcomes(job, 2) == ["committed", "held"]
        story.cluster.quota_objects = 1
        await asyncio.sleep(120)
        demand(job.outcomes[2:] or job.errors, f"the {verb} has waited for two minutes")
        assert "quota" in str(job.outcomes + job.errors)

    tell(script, hosts=1)


@beside_a_control("lag", 0, 10, reason="Each rank skips by itself, so ranks that are apart stage different steps.")
def test_ranks_that_are_some_steps_apart_hold_snapshots(lag):
    async def script(cluster, history):
        actions = [Action("save"), *[Action("snapshot", 1, waits=False)] * 60]
        job = Job(cluster, history, Model("main"), Program(actions, 2, is_in_lockstep=False, uses_all_hosts=True))
        await outcomes(job, 3)
        (slow := job._ranks[1].process).pause()
        await asyncio.sleep(lag)
        slow.resume()
        assert await job.changed.until(lambda: job.is_over, 700)
        demand(job.outcomes.count("held") >= 60, f"only {job.outcomes.count('held') // 2} of 60 snapshots were held")

    play(script, Shape(domains=3, hosts=2))
