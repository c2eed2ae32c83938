"""A disk of another store, or of a clone of this one, causes no wrong answer and no deletion, on either side."""

import asyncio
import contextlib

import pytest

from shardline.errors import RefusedError, UnavailableError
from simulation.cluster import Shape
from simulation.copies import COPY, rehearsed
from simulation.disk import Drive, Folder
from simulation.scenario import _foreign_disk
from simulation.stories import Story, nodes, tell


def start_stray(story: Story, process: str, name: str, disk: Folder | None, address: str = "stray:7100") -> Drive:
    assert disk
    drive = Drive()
    drive.root = disk.after_power_cut()
    story.cluster.start_node(process, name, address, drive, story.cluster.store)
    return drive


def is_unchanged(drive: Drive, disk: Folder) -> bool:
    now = {path: file.data for path, file in drive.root.durable_files()}
    return all(now.get(path) == file.data for path, file in disk.durable_files())


def test_a_new_store_begins_by_itself_once_a_node_of_another_store_has_gone() -> None:
    disk = _foreign_disk()

    async def script(story: Story) -> None:
        story.start(*story.servers)
        drive = start_stray(story, "node of another store", "spare", disk)
        await asyncio.sleep(2)
        story.kill("node of another store")
        await asyncio.sleep(15)
        await story.commit()
        assert is_unchanged(drive, disk)

    tell(script, Shape(domains=3, coordinators=2))


@pytest.mark.parametrize("force", [False, True])
@pytest.mark.parametrize("empty", [[1, 2], [1, 2, 3]])
def test_recover_does_not_turn_a_new_store_into_the_one_of_which_a_node_has_a_disk(
    force: bool, empty: list[int]
) -> None:
    disk = _foreign_disk()

    async def script(story: Story) -> None:
        story.cluster.nodes = {name: f"new-{machine}" for name, machine in story.cluster.nodes.items()}
        drive = start_stray(story, "node of another store", "node0", disk, story.cluster.address_of("node0"))
        story.start(*story.cluster.coordinators, *nodes(*empty))
        with contextlib.suppress(RefusedError, UnavailableError):
            assert not (await story.recover(force)).runs
        story.kill("node of another store")
        story.start(*story.servers)
        await asyncio.sleep(15)
        await story.commit()
        assert await story.steps() == [1] and is_unchanged(drive, disk)

    tell(script, Shape(domains=4, spares=1, coordinators=2))


@pytest.mark.parametrize("real_nodes", ["never called", "called and went down", "one answers", "one is empty"])
def test_recover_does_not_rebuild_an_emptied_catalog_from_the_disks_of_another_store(real_nodes: str) -> None:
    disk = _foreign_disk()

    async def script(story: Story) -> None:
        await story.begin()
        story.kill(*story.servers)
        story.put_back({})
        story.start("coordinator0")
        if real_nodes != "never called":
            story.start(*story.servers)
            await asyncio.sleep(3)
            story.kill(*story.cluster.nodes)
        if real_nodes == "one is empty":
            start_stray(story, "empty", "node1", Folder(), story.cluster.address_of("node1"))
        story.start(*["node2"] * (real_nodes == "one answers"))
        drive = start_stray(story, "wrong disk", "node0", disk, story.cluster.address_of("node0"))
        start_stray(story, "stray", "node2", disk)
        await asyncio.sleep(3)
        with pytest.raises((RefusedError, UnavailableError)):
            await story.recover()
        story.kill("stray", "empty")
        story.start(*nodes(1, 2, 3))
        await asyncio.sleep(10)
        assert (await story.recover()).left_out == ["node0 at server0:7100"]
        await story.commit(60)
        assert await story.steps() == [1, 2] and is_unchanged(drive, disk)

    tell(script, Shape(domains=4))


@pytest.mark.parametrize("names", [nodes(4, 5), nodes(0, 1)])
def test_force_does_not_choose_another_store_because_more_of_its_disks_answer(names: list[str]) -> None:
    """Only node0 is left, and two machines have been started on another store's disks, perhaps under its name."""
    disks = []

    async def use_the_other_store(story: Story) -> None:
        await story.begin()
        await story.commit()
        disks.extend(map(story.image, names))

    async def script(story: Story) -> None:
        await story.begin()
        story.kill(*story.servers)
        story.put_back({})
        story.start("coordinator0")
        for name, disk, place in zip(names, disks, nodes(4, 5), strict=True):
            start_stray(story, place, name, disk, story.cluster.address_of(place))
        await asyncio.sleep(5)
        story.start("node0")
        await asyncio.sleep(5)
        with pytest.raises((RefusedError, UnavailableError), match="node0"):
            await story.recover(force=True)
        story.kill(*nodes(4, 5))
        await asyncio.sleep(10)
        assert (await story.recover(force=True)).is_done
        assert await story.steps() == [1]

    tell(use_the_other_store, Shape(domains=6), seed=1)
    tell(script, Shape(domains=6))


@pytest.mark.parametrize("name", ["spare", "node0"])
def test_one_node_of_a_clone_stops_no_leader_that_serves_and_costs_the_next_at_most_a_recovery(name: str) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        story.kill(name)
        address = story.cluster.address_of(name) if name == "node0" else "stray:7100"
        start_stray(story, COPY, name, rehearsed(story.image("node0"), story.cluster.random), address)
        await asyncio.sleep(10)
        await story.commit()
        story.restart("coordinator0")
        await asyncio.sleep(10)
        assert await story.steps() in (None, [1, 2])
        story.kill(COPY)
        await asyncio.sleep(15)
        assert (await story.recover()).is_done
        await story.commit()

    tell(script, Shape(domains=6))


def test_a_term_that_is_slow_to_begin_is_not_ended_by_a_clone_s_node_with_a_voter_s_name() -> None:
    async def script(story: Story) -> None:
        await story.begin()
        story.kill("node0")
        story.put_back({})
        start_stray(story, COPY, "node0", rehearsed(story.image("node0"), story.cluster.random))
        story.start("coordinator0")
        await asyncio.sleep(10)
        story.cluster.etcd.write_seconds = 2
        assert "node0 at stray:7100" in (await story.recover()).left_out
        story.cluster.etcd.write_seconds = 0
        await story.commit()

    tell(script, Shape(domains=5))


@pytest.mark.parametrize("force", [False, True])
@pytest.mark.parametrize(("address", "others"), [("stray:7100", [1]), ("server0:7100", [1]), ("server0:7100", [1, 2])])
@pytest.mark.parametrize("has_moved_on", [False, True])
def test_recover_deletes_nothing_from_an_intact_catalog_on_the_word_of_one_node_of_a_clone(
    force: bool, address: str, others: list[int], has_moved_on: bool
) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        disk = rehearsed(story.image("node0"), story.cluster.random)
        if has_moved_on:
            await story.commit()
        story.kill(*story.servers)
        story.start("coordinator0")
        start_stray(story, COPY, "node0", disk, address)
        await asyncio.sleep(5)
        story.start(*nodes(*others))
        await asyncio.sleep(2)
        with contextlib.suppress(RefusedError, UnavailableError):
            plan = await story.recover(force)
            assert not plan.deletions or (address != "stray:7100" and not plan.is_done)
        story.kill(COPY)
        story.start(*story.servers)
        await asyncio.sleep(15)
        await story.commit()
        assert await story.restore(1) == 1

    tell(script, Shape(domains=3))


async def start_with_a_clone_s_disks(story: Story, names: list[str], has_committed: bool, are_hung: bool) -> None:
    """The store and its clone have each begun a term of the same number."""

    async def run_a_term(commits: bool) -> None:
        story.restart(*story.servers)
        assert not commits or await story.commits(7)
        await asyncio.sleep(10)
        story.kill(*story.servers)

    await story.begin()
    backup, disks = story.backup(), {name: story.image(name) for name in story.cluster.nodes}
    await run_a_term(commits=has_committed)
    clone_s = {name: story.image(name) for name in names}
    story.put_back(backup)
    for name, disk in disks.items():
        story.replace_disk(name, disk)
    await run_a_term(commits=False)
    for name, disk in clone_s.items():
        story.replace_disk(name, disk)
    story.start(*story.cluster.nodes)
    await asyncio.sleep(2)
    story.set_disks(names, is_hung=are_hung)
    story.start("coordinator0")
    await asyncio.sleep(20)


@pytest.mark.parametrize("are_hung", [False, True])
def test_a_recovery_ends_a_tie_with_three_of_six_disks_or_says_which_it_lacks(are_hung: bool) -> None:
    async def script(story: Story) -> None:
        await start_with_a_clone_s_disks(story, nodes(0, 1, 2), has_committed=False, are_hung=are_hung)
        if are_hung:
            with pytest.raises(UnavailableError, match="node0, node1, node2"):
                await asyncio.wait_for(story.recover(), 60)
        assert (await story.recover(force=are_hung)).is_done
        await asyncio.sleep(10)
        assert await story.steps() == [1]

    tell(script, Shape(domains=6), is_audited=False)


def test_status_says_at_once_that_two_disks_of_a_clone_have_stopped_the_start() -> None:
    async def script(story: Story) -> None:
        await start_with_a_clone_s_disks(story, nodes(0, 1), has_committed=True, are_hung=False)
        assert await asyncio.wait_for(story.problems(seconds=120), 30)
        assert (await story.recover()).is_done
        assert await story.steps() == [1]

    tell(script, Shape(domains=6), is_audited=False)


@pytest.mark.parametrize("name", ["node0", "spare"])
def test_force_does_not_hand_the_store_to_a_clone_s_node_that_answers_alone(name: str) -> None:
    async def script(story: Story) -> None:
        story.start(*story.servers)
        assert await story.restore() == 0  # with no checkpoint to give up, nobody is asked to agree
        disk = rehearsed(story.image("node0"), story.cluster.random)
        story.kill(*story.servers)
        story.start("coordinator0")
        drive = start_stray(story, COPY, name, disk)
        await asyncio.sleep(10)
        with pytest.raises(UnavailableError, match=f"Only {name} answers"):
            await story.recover(force=True, seconds=1)
        assert disk and is_unchanged(drive, disk)
        story.kill(COPY)
        story.restart(*story.servers)
        await story.commit()

    tell(script, Shape(domains=3))


@pytest.mark.parametrize("is_catalog_behind", [False, True])
def test_a_store_goes_on_from_one_node_that_has_moved(is_catalog_behind: bool) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        backup = story.backup()
        story.restart("coordinator0")
        await story.commit()
        story.kill(*story.servers)
        start_stray(story, "moved", "node0", story.image("node0"))
        if is_catalog_behind:
            story.put_back(backup)
            start_stray(story, "new", "new", Folder(), "new:7100")
        story.start("coordinator0")
        await asyncio.sleep(10)
        assert (await story.recover(force=True)).is_done
        assert await story.restore() == 2

    tell(script, Shape(domains=2), is_audited=False)
