"""The catalog is put back. Whatever anybody was told is on a majority, so the store notices, and stops."""

import asyncio

import pytest

from shardline.errors import InvalidInputError, UnavailableError
from shardline.protocol.coordinator_api import HostStatus, HostStatusReply, LaunchId
from shardline.protocol.messages import Done, Message
from shardline.protocol.node_api import PutRecordCopies
from shardline.protocol.operator_api import Remove
from simulation.cluster import Shape
from simulation.faults import commits_serial
from simulation.programs import Action
from simulation.stories import Story, nodes, tell


async def require_a_stop_and_recover(story: Story) -> None:
    await asyncio.sleep(10)
    assert await story.steps() is None and "catalog_lost" in await story.problems()
    story.start(*story.cluster.nodes)
    assert (await story.recover()).is_done


@pytest.mark.parametrize("ailment", ["is_full", "is_read_only"])
def test_a_rollback_does_not_undo_a_removal_that_was_confirmed(ailment: str) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        await story.commit()
        await asyncio.sleep(5)
        backup = story.backup()
        story.set_disks(story.cluster.nodes, **{ailment: True})
        if ailment == "is_full":
            await story.call(Remove("main", [1], False), Done)
        else:
            with pytest.raises(UnavailableError):
                await story.call(Remove("main", [1], False), Done)
        story.put_back(backup)
        story.set_disks(story.cluster.nodes, is_read_only=False)
        story.restart(*story.servers)
        if ailment == "is_full":
            await require_a_stop_and_recover(story)
            assert await story.steps() == [2]
        else:
            assert await story.restore(1) == 1

    tell(script, Shape(domains=3))


@pytest.mark.parametrize(
    ("domains", "silent", "old"), [(3, [2], [0]), (5, [3, 4], [0, 1]), (7, [], [0, 1, 2, 3, 4, 5])]
)
def test_one_node_that_knows_more_stops_the_start_though_the_others_have_old_disks(
    domains: int, silent: list[int], old: list[int]
) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        backup, disks = story.backup(), {name: story.image(name) for name in nodes(*old)}
        await story.commit()
        await asyncio.sleep(5)
        story.put_back(backup)
        story.kill(*nodes(*silent))
        for name, disk in disks.items():
            story.replace_disk(name, disk)
        story.start("coordinator0", *disks)
        await asyncio.sleep(10)
        assert await story.steps() is None and "catalog_lost" in await story.problems()

    tell(script, Shape(domains))


def test_nobody_gets_the_step_before_a_commit_if_the_catalog_goes_back_to_it_as_the_disks_fail() -> None:
    """Two of three voters have the commit, and one of those is down."""

    async def script(story: Story) -> None:
        def back_up() -> None:
            backup.update(story.backup())
            story.set_disks(["node2"], is_read_only=True)

        await story.begin()
        backup, actions = story.backup(), [Action("restore", 10, only_by=0), Action("restore", 30, only_by=1, ends=0)]
        reader = story.job(*actions, ranks=2, read_only=True)
        writer = story.job(Action("restore"), Action("save", 2), host="host1")
        await story.until_sent(lambda _, message: commits_serial(message, 2), back_up)
        assert await story.finish(writer) == ["committed"]
        story.set_disks(story.cluster.nodes, is_read_only=True)
        story.kill("node0")
        story.put_back(backup)
        story.start("coordinator0")
        await asyncio.sleep(60)
        assert await story.restore(host="host1") is None and set(story.restored(reader)) <= {None}
        story.set_disks(story.cluster.nodes, is_read_only=False)
        assert await story.restore(host="host1") in (2, None)
        story.start("node0")
        assert (await story.recover()).is_done
        assert await story.restore(host="host1") == 2
        await reader.changed.until(lambda: reader.is_over, 100)
        assert set(story.restored(reader)) <= {2, None}

    tell(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("restarted", [[], ["coordinator0"], nodes(0), nodes(0, 1, 2)])
@pytest.mark.parametrize("is_fellow_gone", [False, True])
def test_a_late_rank_gets_its_fellow_s_step_though_the_catalog_has_lost_the_pin(
    restarted: list[str], is_fellow_gone: bool
) -> None:
    """The disks were full when it was made, and the step is retired before the late rank asks."""

    async def script(story: Story) -> None:
        await story.begin(keep_last=1)
        reader = story.job(Action("restore", 5, only_by=0), Action("restore", 70, only_by=1), ranks=2, read_only=True)
        await asyncio.sleep(3)
        story.set_disks(story.cluster.nodes, is_full=True)
        backup = story.backup()
        await story.until_sent(lambda _, message: isinstance(message, PutRecordCopies), lambda: None)
        story.restart(*restarted)
        await asyncio.sleep(15)
        assert story.restored(reader) == [1]
        if is_fellow_gone:
            story.cluster.power_off("host0")
        story.put_back(backup)
        story.set_disks(story.cluster.nodes, is_full=False)
        story.start("coordinator0")
        await require_a_stop_and_recover(story)
        await story.commit(host="host1", keep_last=1)
        assert await story.steps() == [2]
        await story.finish(reader, 100)
        assert story.restored(reader) == [1, 1]

    tell(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("changes_leader", [False, True])
def test_a_late_node_s_unknown_commit_is_set_aside(changes_leader: bool) -> None:
    """Nobody was told of that commit. It stops nothing, and its files stay."""

    async def script(story: Story) -> None:
        def look(_: str, message: Message) -> bool:
            if isinstance(message, PutRecordCopies) and not commits_serial(message, 2):
                backup.update(story.backup())
            return commits_serial(message, 2)

        await story.begin()
        backup, job = story.backup(), story.job(Action("restore"), Action("save"))
        await story.until_sent(look, lambda: story.set_disks(nodes(0, 1), is_read_only=True))
        await asyncio.sleep(1)
        job.kill()
        story.kill("node2", "agent@host0")
        story.put_back(backup)
        story.set_disks(nodes(0, 1), is_read_only=False)
        story.start("coordinator0")
        assert await story.commits(5)
        story.restart("node2", *["coordinator0"] * changes_leader)
        await asyncio.sleep(10)
        assert "node2" in (await story.problems())["records_set_aside"]
        story.kill("node0")
        story.restart("node2", "coordinator0")
        await story.commit()
        await asyncio.sleep(700)
        assert await story.steps() == [1, 5, 6]
        assert 2 in story.serials_on("node2")

    tell(script, Shape(domains=3))


@pytest.mark.parametrize("force", [False, True])
def test_a_catalog_from_before_most_nodes_were_replaced_is_recovered(force: bool) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        backup = story.backup()
        story.restart("coordinator0")
        for number in range(2):
            story.add_node(f"new{number}", f"new{number}")
            await asyncio.sleep(3)
            await story.drain(f"node{number}")
            story.kill(f"node{number}")
        await story.commit()
        story.put_back(backup)
        story.start("coordinator0")
        await asyncio.sleep(20)
        assert "catalog_lost" in await story.problems()
        assert (await story.recover(force)).is_done
        assert await story.restore() == 2

    tell(script, Shape(domains=3))


def test_no_job_may_use_the_name_of_an_earlier_release_s_change_mark() -> None:
    """Its record would not be read after a change of leader."""

    async def script(story: Story) -> None:
        await story.begin()
        with pytest.raises(InvalidInputError, match="reserved"):
            await story.call(HostStatus(LaunchId("witnesses-6f1d0c9e", "launch"), 0, []), HostStatusReply)

    tell(script, Shape(domains=3))
