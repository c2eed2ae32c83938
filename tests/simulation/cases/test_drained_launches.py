"""A new leader gives silent hosts no minute if the record shows that their last snapshot is committed."""

import asyncio

import pytest

from shardline.hosting.seats import unpack_seat
from simulation.cases.test_late_hosts import hold_step_3
from simulation.cases.test_outages import change_leader, restart, step_of, warnings_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Shape
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.serverless.story import tell


def test_one_lost_host_costs_no_minute_once_the_snapshot_is_committed():
    async def script(cluster, history):
        actions = [Action("save"), Action("snapshot"), FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, 3, uses_all_hosts=True))
        assert await outcomes(job, 2) == ["committed", "held"]
        cluster.power_off(cluster.hosts.pop())
        job.kill()
        await asyncio.sleep(15)
        assert history.commits[-1].attempt.step == 2
        change_leader(cluster)
        new = restart(cluster, history)
        assert await step_of(new, history, 25) == 2 and not warnings_of(cluster, new)

    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize("has_led", [False, True])
def test_nor_does_it_without_servers(has_led):
    async def script(story):
        job, leader, others, spare = await hold_step_3(story)
        lost, *survivors = [leader, *others] if has_led else [*others, leader]
        story.cluster.power_off(lost)
        job.kill()
        await story.until(lambda: story.steps()[-1] == 3, 40, "the rescue")
        for host in survivors:
            story.cluster.kill(f"agent@{host}")
        await story.finish(new := story.job(Action("restore"), hosts=[spare]), 25)
        assert story.restored(new) == [3] and not warnings_of(story.cluster, new)

    tell(script, hosts=4)


def test_a_snapshot_that_becomes_whole_after_the_rescue_is_recorded_first():
    async def script(story):
        cluster, actions = story.cluster, (Action("save"), Action("snapshot"), Action("snapshot", 2), FOR_GOOD)
        job = story.job(*actions, ranks=3)
        assert await outcomes(job, 2) == ["committed", "held"]
        late = {min(set(cluster.training_hosts) - {unpack_seat(story.entry.seat).host})}
        others = set(cluster.training_hosts) - late
        cluster.network.cuts += [(late, others), (others, late)]
        cluster.cut_from_storage += late
        await asyncio.sleep(3)
        job.kill()
        await story.until(lambda: story.steps()[-1] == 2, 30, "the rescue")
        assert story.entry.run.launches[0].is_drained
        cluster.network.cuts[:] = cluster.firewall
        cluster.cut_from_storage.clear()
        await story.until(lambda: story.entry.run.launches[0].open, 30, "the next rescue")
        assert not story.entry.run.launches[0].is_drained
        await story.until(lambda: story.steps()[-1] == 3, 30, "its commit")

    tell(script, hosts=3)
