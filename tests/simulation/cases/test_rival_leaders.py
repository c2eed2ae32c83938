"""A coordinator is started on a copy of the catalog, beside the leader. At most one of them confirms anything."""

import asyncio
import contextlib
from collections.abc import Collection
from itertools import count

import pytest

from shardline.errors import CatalogLostError, UnavailableError
from shardline.protocol.messages import Done, Message
from shardline.protocol.node_api import GetOrigin, ListRecords, PutRecordCopies, TakeTerm
from shardline.protocol.operator_api import Drain, Keep, Remove
from simulation.cluster import Shape
from simulation.etcd import Etcd
from simulation.programs import Action
from simulation.stories import Story, nodes, tell

OLD, NEW = "coordinator0", "coordinator1"
STAGES = [ListRecords, TakeTerm, GetOrigin, PutRecordCopies]
"""The first message of each stage of a leader's start."""


def pair(domains: int, spares: int = 0) -> Shape:
    return Shape(domains, spares=spares, coordinators=2, hosts=2)


def reach(story: Story, old: Collection[int], new: Collection[int]) -> None:
    """Each coordinator has a host of its own, and these nodes."""
    ours, theirs, everyone = [OLD, "host0"], [NEW, "host1"], story.cluster.nodes.keys()
    story.part((ours, theirs), (ours, everyone - nodes(*old)), (theirs, everyone - nodes(*new)))


async def start_and_pause_the_successor(story: Story, stage: type[Message], messages: int = 1) -> None:
    story.start_on_a_copy(NEW)
    sent = count(1)
    await story.until_sent(
        lambda sender, message: sender == NEW and isinstance(message, stage) and next(sent) == messages,
        story.cluster.processes[NEW].pause,
    )


async def who_commits(story: Story) -> list[str]:
    """The other must name no step either."""
    await asyncio.sleep(20)
    outcomes = {OLD: await story.commits(11, "host0"), NEW: await story.commits(21, "host1")}
    for name, has_committed in outcomes.items():
        assert (await story.steps(name) is not None) == has_committed
    return [name for name, has_committed in outcomes.items() if has_committed]


@pytest.mark.parametrize("seed", range(3))
def test_a_leader_that_wakes_does_not_list_an_older_step_as_the_latest(seed: int) -> None:
    async def script(story: Story) -> None:
        await story.begin(but=[NEW])
        story.cluster.processes[OLD].pause()
        story.start_on_a_copy(NEW)
        await story.commit(40)
        asking = asyncio.create_task(story.steps(OLD))
        await asyncio.sleep(0.1)
        story.cluster.processes[OLD].resume()
        assert await asking is None
        await asyncio.sleep(30)
        assert await story.steps(NEW) == [1, 2], "the old coordinator must not disturb its successor"

    tell(script, pair(3), seed, is_audited=False)


@pytest.mark.parametrize(("domains", "left"), [(3, 1), (3, 3), (6, 2)])
@pytest.mark.parametrize("are_restarted", [False, True])
def test_one_that_is_cut_off_from_its_successor_neither_restores_nor_commits(
    domains: int, left: int, are_restarted: bool
) -> None:
    async def script(story: Story) -> None:
        await story.begin(but=[NEW])
        reader = story.job(Action("restore", 60), host="host0", read_only=True, timeout=10)
        await asyncio.sleep(2)
        reach(story, range(left), range(left % domains, domains))
        story.start_on_a_copy(NEW)
        await story.commit(50, host="host1")
        story.restart(*nodes(*range(left * are_restarted)))
        assert await who_commits(story) == [NEW]
        assert await reader.changed.until(lambda: reader.is_over, 90)
        assert story.restored(reader) == [None]

    tell(script, pair(domains), is_audited=False)


def test_a_lone_coordinator_gives_no_older_step_once_most_of_its_nodes_were_given_to_another() -> None:
    async def script(story: Story) -> None:
        await story.begin()
        reach(story, [0], [1, 2])
        story.cluster.store = f"shardline://{NEW}:7000"
        story.start_on_a_copy(NEW)
        story.restart(*nodes(1, 2))
        await story.commit(60, host="host1")
        assert [await story.steps(OLD), await story.steps(NEW)] == [None, [1, 2]]

    tell(script, Shape(domains=3, hosts=2), is_audited=False)


def test_neither_serves_with_half_of_the_voters_and_one_that_it_has_lost() -> None:
    async def script(story: Story) -> None:
        await story.begin(but=[NEW])
        reach(story, range(4), [0])
        story.start_on_a_copy(NEW)
        await asyncio.sleep(20)
        reach(story, [0, 1], [2, 3])
        assert await who_commits(story) == []

    tell(script, pair(4), is_audited=False)


@pytest.mark.parametrize("stage", STAGES[:2])
def test_a_successor_whose_term_too_few_disks_could_store_never_serves(stage: type[Message]) -> None:
    async def script(story: Story) -> None:
        await story.begin(but=[NEW])
        story.set_disks(nodes(0, 2, 3, 4), is_read_only=True)
        reach(story, range(5), range(5))
        await start_and_pause_the_successor(story, stage, 5)
        await asyncio.sleep(1)
        story.set_disks(story.cluster.nodes, is_read_only=False)
        story.restart(*story.cluster.nodes)
        await story.commit(40, host="host0")
        reach(story, [0, 1], [2, 3, 4])
        story.cluster.processes[NEW].resume()
        assert await who_commits(story) == []
        with pytest.raises(UnavailableError, match="node0, node1"):
            await story.recover(at=NEW)

    tell(script, pair(5), is_audited=False)


@pytest.mark.parametrize("change", [None, Keep("main", 1, True), Remove("main", [1], False), Drain("node3", True)])
def test_a_change_that_is_on_its_way_as_the_successor_begins_is_not_confirmed(change: Message | None) -> None:
    """None stands for a commit. It retires step 1."""

    async def script(story: Story) -> None:
        def is_the_change(_: str, message: Message) -> bool:
            copies = message.record_copies if isinstance(message, PutRecordCopies) else []
            if any(change or 3 in each.committed_serials for each in copies):
                return True
            backups.extend(story.backup() for _ in copies)
            return False

        def hold_it_up() -> None:
            story.set_disks(story.cluster.nodes, is_read_only=True)
            story.cluster.processes[OLD].pause()

        async def is_confirmed() -> bool:
            if change is None:
                job = story.job(Action("restore"), Action("save"), host="host0", keep_last=2, save_deadline=200)
                return bool(await job.changed.until(lambda: "committed" in job.outcomes, 90))
            with contextlib.suppress(UnavailableError, CatalogLostError):
                return bool(await story.call(change, Done, OLD, 90))
            return False

        await story.begin(but=[NEW], keep_last=2)
        await story.commit(keep_last=2)
        await asyncio.sleep(5)
        reach(story, range(4), [1, 2, 3])
        backups, asking = [story.backup()], asyncio.create_task(is_confirmed())
        await story.until_sent(is_the_change, hold_it_up)
        await asyncio.sleep(1)
        story.set_disks(story.cluster.nodes, is_read_only=False)
        story.start_on_a_copy(NEW, backups[-1])
        await asyncio.sleep(15)
        assert await story.steps(NEW) == [1, 2]
        story.cluster.processes[OLD].resume()
        assert not await asking
        assert await who_commits(story) == [NEW]
        assert all(story.serials_on(name) >= {1, 2} for name in story.cluster.nodes)

    tell(script, pair(4), is_audited=False)


def test_a_term_that_a_voter_took_before_it_lost_its_disk_does_not_count() -> None:
    async def script(story: Story) -> None:
        await story.begin(but=[NEW])
        story.set_disks(nodes(0, 1), is_read_only=True)
        reach(story, [], range(3))
        await start_and_pause_the_successor(story, TakeTerm, 3)
        story.cluster.processes[NEW].resume()
        await asyncio.sleep(0.05)
        story.cluster.processes[NEW].pause()
        story.set_disks(nodes(0, 1), is_read_only=False)
        story.replace_disk("node2")
        story.start("node2")
        reach(story, range(3), [])
        await asyncio.sleep(20)
        reach(story, [0, 2], [1])
        await story.commit(60, host="host0")
        story.cluster.processes[NEW].resume()
        await asyncio.sleep(2)
        reach(story, [0], [1, 2])
        assert await who_commits(story) == []

    tell(script, pair(3), is_audited=False)


@pytest.mark.parametrize("stage", STAGES)
@pytest.mark.parametrize("recovers_with", [[], range(5), range(10)], ids=["never", "the first nodes", "all"])
def test_they_do_not_both_commit_if_the_voters_change_while_the_successor_is_paused(
    stage: type[Message], recovers_with: Collection[int]
) -> None:
    """The network then parts the new voters from the old, perhaps just after a `recover` of the successor."""

    async def script(story: Story) -> None:
        await story.begin(but=[NEW, *nodes(*range(5, 10))])
        reach(story, range(10), range(10))
        await start_and_pause_the_successor(story, stage)
        story.start(*nodes(*range(5, 10)))
        await asyncio.sleep(10)
        for name in nodes(1, 2, 3):
            with contextlib.suppress(UnavailableError, CatalogLostError):
                await story.call(Drain(name, True), Done, OLD)
            await asyncio.sleep(15)
        reach(story, range(5, 10), recovers_with or range(5))
        story.cluster.processes[NEW].resume()
        await asyncio.sleep(20)
        if len(recovers_with) == 10:
            assert (await story.recover(at=NEW)).is_done
        elif recovers_with:
            with contextlib.suppress(UnavailableError):
                await story.recover(at=NEW)
        reach(story, range(5, 10), range(5))
        assert len(winners := await who_commits(story)) <= 1
        assert len(recovers_with) < 10 or OLD not in winners
        story.kill(NEW)
        story.part()
        assert (await story.recover(at=OLD)).is_done
        assert await story.steps(OLD) == [each.step for each in story.history.committed()]

    tell(script, pair(10, spares=5), is_audited=False)


@pytest.mark.parametrize("stage", STAGES)
def test_a_forced_recovery_that_leaves_the_other_leader_no_majority_stops_it(stage: type[Message]) -> None:
    async def script(story: Story) -> None:
        await story.begin(but=[NEW])
        reach(story, range(6), range(6))
        await start_and_pause_the_successor(story, stage)
        reach(story, [0, 1, 2], [])
        await asyncio.sleep(15)
        assert (await story.recover(force=True, at=OLD)).is_done
        reach(story, [0, 1], range(6))
        story.cluster.processes[NEW].resume()
        await asyncio.sleep(20)
        assert [await story.commits(11, "host0"), await story.commits(21, "host1")] == [True, False]

    tell(script, pair(6), is_audited=False)


@pytest.mark.parametrize(("domains", "needed"), [(3, 3), (4, 3), (5, 4), (6, 4)])
def test_after_recover_the_old_leader_can_change_nothing_even_if_a_voter_is_put_back(domains: int, needed: int) -> None:
    async def script(story: Story) -> None:
        await story.begin(but=[NEW])
        disk = story.image("node0")
        reach(story, [], range(needed - 1))
        story.start_on_a_copy(NEW)
        with pytest.raises(UnavailableError, match=f"node{needed - 1}"):
            await story.recover(at=NEW)
        reach(story, [], range(needed))
        assert (await story.recover(at=NEW)).is_done
        assert await story.commits(2, "host1")
        reach(story, range(domains), [])
        story.replace_disk("node0", disk)
        story.start("node0")
        reach(story, [0, *range(needed, domains)], [])
        assert await who_commits(story) == []

    tell(script, pair(domains), is_audited=False)


def test_a_late_rank_gets_no_other_step_than_a_successor_gave_its_fellow_on_full_disks() -> None:
    async def script(story: Story) -> None:
        await story.begin(but=[NEW])
        reader = story.job(Action("restore", 5, only_by=0), Action("restore", 80, only_by=1), ranks=2, read_only=True)
        await asyncio.sleep(3)
        story.set_disks(story.cluster.nodes, is_full=True)
        story.cluster.processes[OLD].pause()
        story.start_on_a_copy(NEW)
        await asyncio.sleep(30)
        assert story.restored(reader) == [1]
        story.cluster.power_off("host0")
        story.kill(NEW)
        story.cluster.processes[OLD].resume()
        story.set_disks(story.cluster.nodes, is_full=False)
        await asyncio.sleep(10)
        assert "catalog_lost" in await story.problems()
        assert (await story.recover()).is_done
        await story.commit(40, host="host1")
        assert await reader.changed.until(lambda: reader.is_over, 200)
        assert story.restored(reader) == [1, 1]

    tell(script, pair(3), is_audited=False)


@pytest.mark.parametrize("stage", [None, *STAGES])
def test_only_one_of_two_coordinators_on_two_empty_etcds_begins_a_store(stage: type[Message] | None) -> None:
    """The first may be paused as it begins, and each may then reach half of the nodes for a while."""

    async def script(story: Story) -> None:
        cluster = story.cluster
        story.start(OLD, *cluster.nodes)
        if stage:
            await story.until_sent(lambda _, message: isinstance(message, stage), cluster.processes[OLD].pause)
        cluster.start_coordinator(NEW, Etcd(cluster.network), f"{NEW}:7000")
        await asyncio.sleep(10)
        reach(story, [0, 1], [2, 3])
        cluster.processes[OLD].resume()
        await asyncio.sleep(10)
        story.part()
        await story.commit(40)
        assert await story.voters() == list(cluster.nodes) and all(node.up for node in (await story.status()).nodes)

    tell(script, pair(4), is_audited=False)
