"""Records have room set aside, so all but saves works on full disks. On read-only disks everything waits."""

import asyncio
import logging

import pytest

from shardline.coordinator.launch.rescue import Rescue
from shardline.protocol import node_api
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Remove, Rewind
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.cluster import Shape
from simulation.disk import Folder
from simulation.faults import commits_serial
from simulation.programs import Action, Job, Program
from simulation.stories import MODEL, Story, tell


async def fail_disks_in_the_commit(story: Story, serial: int, **ailment: bool) -> None:
    """The catalog has the commit by then, and no node has."""
    await story.until_sent(
        lambda _, message: commits_serial(message, serial), lambda: story.set_disks(story.cluster.nodes, **ailment)
    )


@pytest.mark.parametrize("dead", [[], ["node0"]])
@pytest.mark.parametrize("restarts", [False, True])
def test_restores_rewinds_and_removals_work_with_no_free_block(
    dead: list[str], restarts: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        await story.commit()
        await story.commit()
        story.set_disks(story.cluster.nodes, is_full=True)
        story.restart(*story.servers * restarts)
        story.kill(*dead)
        assert [await story.restore() for _ in range(20)] == [3] * 20
        await story.call(Rewind("main", 2, False), Done)
        await story.call(Remove("main", [1], False), Done)
        assert await story.restore() == 2
        await asyncio.sleep(5)
        await story.call(Remove("main", [2, 3], False, "run"), Done)
        await asyncio.sleep(10)
        assert not story.serials_on(*story.cluster.nodes.keys() - dead)

    def size_in_blocks(folder: Folder) -> int:
        sizes = (size_in_blocks(each) if isinstance(each, Folder) else each.size() for each in folder.entries.values())
        return sum(-(-size // 4096) * 4096 for size in sizes)

    monkeypatch.setattr(Folder, "room_taken", size_in_blocks)
    tell(script, Shape(domains=6))


@pytest.mark.parametrize("changes_leader", [False, True])
def test_a_commit_goes_through_if_the_disks_fill_in_it(changes_leader: bool) -> None:
    async def script(story: Story) -> None:
        story.start(*story.servers)
        job = story.job(*[Action("save")] * 4, keep_last=3)
        await fail_disks_in_the_commit(story, 4, is_full=True)
        story.restart(*["coordinator0"] * changes_leader)
        assert await story.finish(job) == ["committed"] * 4
        await story.call(Remove("main", [3], False), Done)
        await asyncio.sleep(10)
        assert await story.steps() == [2, 4] and story.serials_on(*story.cluster.nodes) == {2, 4}

    tell(script, Shape(domains=3))


def test_a_full_node_catches_up(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(story: Story) -> None:
        def notes_on(node: str) -> dict[str, bytes]:
            return {path: data for path, data in story.files(node).items() if "/notes/" in path}

        await story.begin()
        story.kill("node0")
        await story.finish(Job(story.cluster, story.history, MODEL._replace(run="other"), Program([Action("save")], 1)))
        await story.call(Remove("main", [1], False, "run"), Done)
        story.set_disks(["node0"], is_full=True)
        story.start("node0")
        await asyncio.sleep(20)
        assert len(notes_on("node0")) == 3 and notes_on("node0") == notes_on("node1")
        assert not story.serials_on("node0")

    monkeypatch.setattr(node_api, "RECORD_BATCH_BYTES", 1)
    tell(script, Shape(domains=3))


@pytest.mark.parametrize("changes_leader", [False, True])
@pytest.mark.parametrize("verb", ["save", "snapshot"])
def test_a_commit_that_no_disk_takes_is_neither_shown_nor_failed_until_they_do(verb: str, changes_leader: bool) -> None:
    """It retires the step before it, whose bytes must stay meanwhile."""

    async def script(story: Story) -> None:
        story.start(*story.servers)
        job = story.job(Action("save"), Action(verb, 2), FOR_GOOD, ranks=2, keep_last=1, commit_every=0.01)
        await fail_disks_in_the_commit(story, 2, is_read_only=True)
        story.set_disks(["node0"], is_read_only=False)
        story.restart(*["coordinator0"] * changes_leader)
        await asyncio.sleep(40)
        assert await story.restore() is None and await story.steps() in (None, [1])
        assert len(job.outcomes) == (2 if verb == "save" else 4) and story.serials_on("node0") == {1, 2}
        story.set_disks(story.cluster.nodes, is_read_only=False)
        await asyncio.sleep(10)
        assert (await outcomes(job, 2))[1] == ("committed" if verb == "save" else "held")
        assert await story.restore() == 2

    tell(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("changes_leader", [False, True])
def test_a_dead_job_s_snapshot_outlasts_any_wait_for_such_disks(changes_leader: bool) -> None:
    async def script(story: Story) -> None:
        story.start(*story.servers)
        job = story.job(Action("save"), Action("snapshot", 2), FOR_GOOD, ranks=2)
        assert await outcomes(job, 2) == ["committed", "held"]
        job.kill()
        await fail_disks_in_the_commit(story, 2, is_read_only=True)
        story.restart(*["coordinator0"] * changes_leader)
        restart = story.job(Action("restore"), Action("save"), ranks=2, timeout=1000)
        assert not await restart.changed.until(lambda: restart.is_over, 700)
        story.set_disks(story.cluster.nodes, is_read_only=False)
        assert await story.finish(restart, 45) == ["committed"] * 2
        assert story.restored(restart) == [2, 2]

    tell(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("full", [[], ["node0"]])
def test_the_check_does_not_take_the_leader_s_word_that_it_cannot_commit(
    monkeypatch: pytest.MonkeyPatch, full: list[str]
) -> None:
    def give_up(*_: object) -> bool:
        logging.getLogger("shardline").warning("A restore did not wait: the store cannot commit it.")
        return True

    async def script(story: Story) -> None:
        story.start(*story.servers)
        job = story.job(Action("save"), Action("snapshot", 2), FOR_GOOD, ranks=2)
        await outcomes(job, 2)
        story.set_disks(full, is_full=True)
        story.cluster.network.delays.update(dict.fromkeys(story.cluster.nodes.values(), 0.5))
        job.kill()
        await story.finish(restart := story.job(Action("restore"), ranks=2), 60)
        assert story.restored(restart) == [1, 1]

    monkeypatch.setattr(Rescue, "is_over", give_up)
    with pytest.raises(AssertionError, match="fifth promise"):
        tell(script, Shape(domains=3, hosts=2))
