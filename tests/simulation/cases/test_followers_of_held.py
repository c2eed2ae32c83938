"""A follower of "held" beside a job that loses its hosts, and with them the snapshots that the follower has read."""

import asyncio
from functools import partial

import pytest

from shardline.format.following import Cursor
from shardline.protocol import agent_api as api
from shardline.protocol.coordinator_api import LaunchId, LaunchMember
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Rewind
from shardline.runtime import clock
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.stories import MODEL, tell
from simulation.worker import Worker


def follow(story, host):
    """Return the list that gets each step which the loop would yield."""

    async def loop():
        member, cursor = LaunchMember(clock.new_id(), 0, 1, True), Cursor(1, is_held=True)
        await (worker := Worker(story.cluster, process, LaunchId(MODEL.run, "follower"), member, 1000)).join()
        worker.protocol.set_follows(True)
        while True:
            resolve = partial(
                api.Resolve, number=worker.protocol.begin_restore(), step=None, want="held", cursor=cursor
            )
            worker.protocol.member.note_pin(pin := (await worker._ask(resolve, api.Resolved)).pin)
            while pin.source and (read := await worker._read(MODEL.state(0, 0, 1, 0), pin)).round != pin.round:
                pin = read
            worker.protocol.end_restore(pin := read if pin.source else pin)
            if pin.next_cursor:
                steps.append(pin.source.step)
            cursor = pin.next_cursor or cursor.waiting()

    steps, process = [], story.cluster.new_process("follower", host)
    process.spawn(loop()).add_done_callback(lambda task: task.cancelled() or task.result())
    return steps


@pytest.mark.parametrize(
    ("first", "rewinds", "expected"),
    [("save", False, [1, 2, 3, 4, 5]), ("snapshot", False, [1, 2, 3, 4, 5]), ("save", True, [1, 2, 3, 1, 2, 3, 4, 5])],
)
def test_only_a_rewind_takes_it_back(first, rewinds, expected):
    async def script(story):
        story.start(*story.servers)
        seen, snapshots = follow(story, "host2"), [Action("snapshot", 5) for _ in range(4)]
        job = story.job(Action("restore"), Action(first, 5), *snapshots[:2], FOR_GOOD, host="host0")
        await outcomes(job, 3)
        await asyncio.sleep(5)
        assert seen == [1, 2, 3]
        for each in [each for each in story.cluster.processes.values() if each.is_alive and each.machine == "host0"]:
            each.kill()
        await asyncio.sleep(100)
        if rewinds:
            await story.call(Rewind(MODEL.run, 1, False), Done)
        committed = await story.steps()
        restart = story.job(Action("restore"), *[Action("snapshot", 5)] * (5 - len(committed)), FOR_GOOD, host="host1")
        await asyncio.sleep(150)
        assert (story.restored(restart), seen) == (committed or [None], expected)

    tell(script, Shape(3, hosts=3))
