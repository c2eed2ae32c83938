"""`recover --force` does with the nodes that answer. It asks before it gives up anything that they know of."""

import asyncio
import contextlib
from itertools import count
from pathlib import Path

import msgspec
import pytest

from shardline.errors import RefusedError, UnavailableError
from shardline.format.records import STORE_KEY
from shardline.format.store import Store
from shardline.protocol.coordinator_api import HostStatus
from shardline.protocol.messages import Done
from shardline.protocol.node_api import PutRecordCopies, TakeTerm
from shardline.protocol.operator_api import Drain
from simulation.cluster import ROOT, Shape
from simulation.copies import COPY, rehearsed
from simulation.disk import Drive, Folder, Mount
from simulation.etcd import MEMBERS
from simulation.majorities import note_in
from simulation.programs import Action
from simulation.stories import Story, nodes, tell


def test_the_last_of_three_domains_is_read_after_it_and_the_store_saves_again_once_the_others_return() -> None:
    async def script(story: Story) -> None:
        await story.begin()
        story.kill("node2")
        await asyncio.sleep(10)
        await story.commit()
        story.kill("node1")
        assert await story.restore() is None
        assert (await story.recover(force=True)).is_done
        assert await story.restore() == 2
        story.start(*story.servers)
        await asyncio.sleep(10)
        await story.commit()
        assert await story.voters() == nodes(0, 1, 2) and await story.restore(1) == 1

    tell(script, Shape(domains=3, coordinators=2))


def test_a_save_under_which_five_of_six_disks_hang_fails_with_that_cause_before_its_deadline() -> None:
    async def script(story: Story) -> None:
        await story.begin()
        job = story.job(Action("restore"), Action("save"), ranks=4, save_deadline=30)
        await story.until_sent(
            lambda _, message: isinstance(message, HostStatus) and bool(message.saves),
            lambda: story.set_disks(nodes(*range(5)), is_hung=True),
        )
        while "too_few_witnesses" not in await story.problems():
            await asyncio.sleep(0.05)
        assert (await story.recover(force=True)).is_done
        outcomes = await story.finish(job)
        assert [each.startswith("failed") and "node0 has finished no write" in each for each in outcomes] == [True] * 4

    tell(script, Shape(domains=6, hosts=4))


@pytest.mark.parametrize("coordinators", [1, 2])
def test_nodes_that_were_given_up_keep_their_later_commits(coordinators: int) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        story.kill(*nodes(3, 4))
        story.restart(story.cluster.leader())
        story.add_node("spare", "server9")
        await asyncio.sleep(10)
        assert await story.commits(2)
        story.kill(*story.servers)
        story.put_back({})
        story.start("coordinator0", *nodes(3, 4))
        await asyncio.sleep(5)
        assert (await story.recover(force=True)).is_done
        assert await story.commits(5)
        assert 2 not in story.serials_on(*nodes(3, 4)), "a save's id was used again"
        story.start(*story.servers)
        await asyncio.sleep(10)
        assert "records_set_aside" in await story.problems()
        story.restart(*story.servers)
        await story.commit()
        assert await story.steps() == [1, 5, 6]
        assert all(2 in story.serials_on(name) for name in nodes(0, 1, 2))

    tell(script, Shape(domains=5, coordinators=coordinators))


@pytest.mark.parametrize("messages", range(1, 7))
@pytest.mark.parametrize("is_catalog_lost", [False, True])
def test_it_can_be_run_again_if_the_leader_dies_in_it(messages: int, is_catalog_lost: bool) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        story.kill(*nodes(2, 3))
        if is_catalog_lost:
            story.put_back({})
        story.restart("coordinator0")
        await asyncio.sleep(10)
        recovering, sent = asyncio.create_task(story.recover(force=True)), count(1)
        await story.until_sent(
            lambda _, message: isinstance(message, TakeTerm | PutRecordCopies) and next(sent) == messages,
            story.cluster.processes["coordinator0"].pause,
        )
        await asyncio.sleep(0.1)
        story.restart("coordinator0")
        assert (await recovering).is_done
        assert await story.commits(2)
        story.start(*story.servers)
        assert await story.restore(1) == 1

    tell(script, Shape(domains=4))


@pytest.mark.parametrize("name", ["node0", "spare"])
def test_a_node_of_a_clone_that_has_lost_the_store_s_record_gets_no_vote(name: str) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        cluster, clone = story.cluster, Drive()
        clone.root = rehearsed(cluster.drives["node0"].root, cluster.random) or Folder()
        Mount(clone).remove_file(Path(ROOT, "notes", STORE_KEY))
        story.kill("node0", "node1")
        story.restart("coordinator0")
        cluster.start_node(COPY, name, "stray:7100", clone, cluster.store)
        await asyncio.sleep(10)
        assert (await story.recover(force=True)).left_out == [f"{name} at stray:7100"]
        assert await story.voters() == ["node2"] and await story.steps() == [1]

    tell(script, Shape(domains=3), is_audited=False)


async def leave_step_2_with_node1(story: Story) -> None:
    """node0 misses a whole term, node2 comes back with a disk from before it, and node1 is down."""
    await story.begin()
    disk = story.image("node2")
    story.kill("node0")
    story.restart("coordinator0")
    await story.commit()
    story.kill("coordinator0", "node1")
    story.replace_disk("node2", disk)
    story.start("coordinator0", *nodes(0, 2))
    await asyncio.sleep(5)


@pytest.mark.parametrize("force", [False, True])
def test_two_outdated_nodes_do_not_overrule_an_intact_catalog_while_a_third_is_silent(force: bool) -> None:
    async def script(story: Story) -> None:
        await leave_step_2_with_node1(story)
        with contextlib.suppress(UnavailableError):
            await story.recover(force)
        assert await story.steps() in (None, [1, 2])
        story.start("node1")
        await asyncio.sleep(30)
        assert await story.restore() == 2
        await story.commit()

    tell(script, Shape(domains=3))


def test_if_the_third_has_lost_its_disk_the_store_says_why_it_waits_and_force_ends_that() -> None:
    async def script(story: Story) -> None:
        assert story.auditor
        await leave_step_2_with_node1(story)
        assert not story.auditor.majorities.needs_force(False)
        story.replace_disk("node1")
        story.start("node1")
        await asyncio.sleep(5)
        assert story.auditor.majorities.needs_force(False) and await story.steps() is None
        said = (await story.problems())["waiting_for_nodes"]
        assert all(each in said for each in ("node0, node2", "old disk", "node1 (has not caught up)", "--force"))
        assert (await story.recover(force=True)).is_done
        assert await story.commits(3) and await story.restore(1) == 1

    tell(script, Shape(domains=3))


def test_the_same_holds_if_two_voters_have_lost_a_commit_of_a_term_that_all_know() -> None:
    async def script(story: Story) -> None:
        assert story.auditor
        await story.begin()
        old = story.image("node0")
        story.kill("node2")
        await story.commit()
        await asyncio.sleep(2)
        story.kill("coordinator0", "node1")
        story.replace_disk("node0", old)
        story.start("coordinator0", "node0", "node2")
        await asyncio.sleep(5)
        assert not story.auditor.majorities.needs_force(False)
        story.replace_disk("node1")
        story.start("node1")
        await asyncio.sleep(5)
        assert story.auditor.majorities.needs_force(False) and await story.steps() is None
        assert "--force" in (await story.problems())["waiting_for_nodes"]
        assert (await story.recover(force=True)).is_done
        assert await story.steps() == [1, 2] and await story.restore(1) == 1 and await story.commits(3)

    tell(script, Shape(domains=3))


def test_an_operator_gives_up_such_a_catalog_by_recovering_into_an_empty_one() -> None:
    async def script(story: Story) -> None:
        await leave_step_2_with_node1(story)
        story.put_back({})
        story.start("coordinator0")
        assert (await story.recover(force=True)).is_done
        assert await story.steps() == [1]

    tell(script, Shape(domains=3))


@pytest.mark.parametrize(("hitch", "delay"), [("a slow read", 0.05), ("a pause", 0.1)])
def test_it_hears_the_nodes_that_are_up_though_the_leader_has_only_just_started(hitch: str, delay: float) -> None:
    async def script(story: Story) -> None:
        cluster = story.cluster
        await story.begin()
        backup = story.backup()
        story.kill("node0")
        story.restart("coordinator0")
        await story.commit()
        story.put_back(backup)
        cluster.network.delays.update({f"server{number}": delay for number in range(1, 5)})
        story.start("node0", "coordinator0")
        recovering = asyncio.create_task(story.recover(force=True))
        while cluster.etcd.keys[b"shardline/leader"] == backup[b"shardline/leader"]:
            await asyncio.sleep(0.0005)
        if hitch == "a slow read":
            cluster.network.delays.update(dict.fromkeys(MEMBERS, 0.6))
        else:
            await asyncio.sleep(0.15)
            cluster.processes["coordinator0"].pause()
        await asyncio.sleep(2.55)
        cluster.network.delays.update(dict.fromkeys(MEMBERS, 0))
        cluster.processes["coordinator0"].resume()
        assert (await recovering).is_done
        assert await story.steps() == [1, 2]

    tell(script, Shape(domains=5))


OLD = nodes(*range(6))


@pytest.mark.parametrize(("were_down", "lost"), [(False, [6]), (True, [6]), (True, [6, 7, 8, 9])])
def test_nodes_that_were_drained_long_ago_do_not_outvote_the_real_ones(were_down: bool, lost: list[int]) -> None:
    """The store has moved from six nodes to five. It then loses its catalog and some nodes, and the old ones boot."""

    async def script(story: Story) -> None:
        await story.begin()
        for name in OLD:
            story.kill(*[name] * were_down)
            await asyncio.sleep(10 * were_down)
            await story.drain(name)
        assert await story.voters() == sorted(nodes(*range(6, 11)))
        story.kill(*OLD)
        story.restart("coordinator0")
        await story.commit()
        story.kill(*nodes(*lost))
        story.put_back({})
        story.start(*OLD, "coordinator0")
        await asyncio.sleep(10)
        try:
            assert (await story.recover(force=True)).is_done
        except RefusedError:  # one node alone could be a clone's, so the operator may have to stop the others
            assert len(lost) == 4
            story.kill(*OLD)
            await asyncio.sleep(10)
            assert (await story.recover(force=True)).is_done
        assert await story.steps() == [1, 2]

    tell(script, Shape(domains=11, spares=6))


def test_it_changes_nothing_in_the_record_of_the_store_but_the_voters_the_identity_and_the_maintenance() -> None:
    """A new field of the record must be given a value here, or else be named as one that a forced recovery resets."""
    reset = {"voters", "former_ids", "first_serial", "maintenance"}

    async def script(story: Story) -> None:
        def read() -> tuple[str, dict[str, object]]:
            note = note_in(story.backup()[b"shardline/records/store"][0])
            store = msgspec.structs.asdict(msgspec.msgpack.decode(note.body, type=Store))
            return note.store_id, {name: value for name, value in store.items() if name not in reset}

        await story.begin()
        story.cluster.processes["node7"].pause()
        await asyncio.sleep(5)
        await story.drain("node7")
        await story.call(Drain("node6", True), Done)
        (old_id, before), files = read(), story.files("node7")
        assert all(before.values())
        story.put_back({})
        story.kill(*nodes(0, 1, 2))
        story.start("coordinator0")
        await asyncio.sleep(5)
        assert (await story.recover(force=True)).is_done
        assert read()[0] != old_id and read()[1] == before
        story.cluster.processes["node7"].resume()
        await asyncio.sleep(10)
        assert story.files("node7").keys() >= files.keys()

    tell(script, Shape(domains=8, spares=2))


async def force_twice(story: Story, *returning: str) -> None:
    """The first try hears only node1. Its leader dies when the catalog has its term, and no node has."""
    await asyncio.sleep(5)
    recovering = asyncio.create_task(story.recover(force=True))
    await story.until_sent(
        lambda _, message: isinstance(message, TakeTerm) and bool(message.former_ids),
        lambda: story.kill("coordinator0", "node1"),
    )
    story.start("coordinator0", "node1", *returning)
    assert (await recovering).is_done


def test_a_second_try_does_not_take_the_store_s_record_from_an_old_disk() -> None:
    async def script(story: Story) -> None:
        story.start(*story.servers)
        assert await story.restore() == 0
        disk = story.image("node1")
        await story.drain("node2")
        story.replace_disk("node0")
        story.replace_disk("node1", disk)
        story.restart("coordinator0", "node1")
        await force_twice(story)
        assert (await story.status()).drained == ["node2"]

    tell(script, Shape(domains=3))


@pytest.mark.parametrize("returning", [[0], [0, 2]])
def test_a_second_try_on_an_old_catalog_finds_the_commits_that_the_first_has_missed(returning: list[int]) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        backup = story.backup()
        story.kill("node1")
        story.restart("coordinator0")
        await story.commit()
        story.kill(*story.servers)
        story.put_back(backup)
        story.start("coordinator0", "node1")
        await force_twice(story, *nodes(*returning))
        assert await story.steps() == [1, 2]

    tell(script, Shape(domains=3), is_audited=False)


def test_one_old_disk_does_not_overrule_an_intact_catalog_though_a_first_try_has_made_it_the_only_voter() -> None:
    async def script(story: Story) -> None:
        await story.begin()
        disk = story.image("node1")
        story.restart("coordinator0")
        await story.commit()
        story.kill(*story.servers)
        story.replace_disk("node1", disk)
        story.start("coordinator0", "node1")
        await force_twice(story)
        assert await story.steps() == [1, 2]

    tell(script, Shape(domains=3))
