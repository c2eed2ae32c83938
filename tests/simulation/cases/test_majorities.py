"""Each failure domain has one voter. With a majority of them the store serves, and without one it waits."""

import asyncio
import contextlib
from itertools import product
from pathlib import Path

import pytest
from msgspec.structs import replace

from shardline.admin.client import _until_drained
from shardline.errors import RefusedError, UnavailableError
from shardline.format.records import STORE_KEY
from shardline.node.disk import Disk
from shardline.node.identity import TERM_FILE
from shardline.protocol.messages import Done, Message
from shardline.protocol.node_api import GetOrigin, ListRecords, PutRecordCopies, RecordList, TakeTerm
from shardline.protocol.operator_api import AnnounceMaintenance, Drain, Keep, Remove, Rewind
from shardline.rpc.client import Client, LeaderClient
from simulation.cluster import ROOT, TOKEN, Shape
from simulation.disk import Drive, Folder, Mount
from simulation.majorities import durable_note
from simulation.programs import Action
from simulation.stories import Story, nodes, tell


@pytest.mark.parametrize(("domains", "dead"), [(3, 1), (4, 1), (5, 2), (6, 2), (7, 3)])
@pytest.mark.parametrize("coordinators", [1, 2])
def test_a_bare_majority_serves_and_one_voter_fewer_waits(domains: int, dead: int, coordinators: int) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        story.kill(*nodes(*range(dead)))
        assert await story.steps() == [1]
        story.restart(story.cluster.leader(), *nodes(dead, dead + 1))
        assert await story.commits(2)
        assert "no_spare_voter" in await story.problems()
        story.kill(*nodes(dead))
        for _ in range(2):
            assert await story.steps() is None
            assert await story.restore() is None and not await story.commits(3)
            said = str(await story.problems())
            assert all(name in said for name in nodes(*range(dead + 1))) and "recover --force" in said, (
                "status does not name whom the store lacks"
            )
            story.restart(story.cluster.leader())
        story.start(*nodes(dead))
        assert await story.commits(4)
        assert await story.steps() == [1, 2, 4]
        assert await story.voters() == list(story.cluster.nodes)

    tell(script, Shape(domains, coordinators=coordinators))


def test_a_listing_does_not_wait_for_a_node_that_has_just_fallen_silent() -> None:
    async def script(story: Story) -> None:
        await story.begin()
        assert not await story.problems()
        story.cluster.processes["node0"].pause()
        began = story.cluster.loop.now
        assert await asyncio.gather(*(story.steps() for _ in range(20))) == [[1]] * 20
        assert story.cluster.loop.now - began < 0.5

    tell(script, Shape(domains=3))


def test_keep_is_confirmed_though_the_nodes_take_over_two_seconds_to_answer(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        delay, servers = story.cluster.network.delay, set(story.cluster.nodes.values())
        monkeypatch.setattr(story.cluster.network, "delay", lambda *ends: 1.1 if servers & set(ends) else delay(*ends))
        await asyncio.sleep(10)
        await story.call(Keep("main", 1, True), Done)

    tell(script, Shape(domains=3, coordinators=2))


@pytest.mark.parametrize("verb", [Keep("main", 1, True), Remove("main", [1], False), Rewind("main", 2, False)])
def test_no_verb_is_confirmed_and_nothing_is_deleted_while_half_of_the_voters_are_read_only(
    verb: Keep | Remove | Rewind,
) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        await story.commit()
        await asyncio.sleep(5)
        story.set_disks(nodes(0, 1), is_read_only=True)
        with pytest.raises(UnavailableError):  # not a refusal, since the catalog may have the change
            await story.call(verb, Done)
        assert story.serials_on("node3") == {1, 2}
        assert await story.restore() is None
        story.set_disks(nodes(0, 1), is_read_only=False)
        await story.call(verb, Done)

    tell(script, Shape(domains=4))


@pytest.mark.parametrize("coordinators", [1, 2])
def test_a_leader_whose_term_no_disk_can_store_serves_once_a_majority_can(coordinators: int) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        story.set_disks(story.cluster.nodes, is_read_only=True)
        story.kill(*nodes(0, 1))
        story.restart(story.cluster.leader())
        for name in nodes(2, 3, 4, 5):
            await asyncio.sleep(10)
            assert await story.steps() is None
            story.set_disks([name], is_read_only=False)
        await asyncio.sleep(5)
        await story.commit()

    tell(script, Shape(domains=6, coordinators=coordinators))


def test_a_server_with_most_of_the_nodes_has_one_vote_and_is_drained_after_its_death() -> None:
    async def script(story: Story) -> None:
        story.cluster.nodes |= dict.fromkeys(large := nodes(0, 1, 2, 3), "server0")
        await story.begin()
        assert len(await story.voters()) == 4
        story.kill(*large)
        story.restart("coordinator0")
        await story.commit()
        story.add_node("spare", "server9")
        story.add_node("spare2", "server10")
        await asyncio.sleep(3)
        for name in large:
            await story.drain(name)
        story.restart("coordinator0")
        await story.commit()
        assert await story.voters() == [*nodes(4, 5, 6), "spare", "spare2"]

    tell(script, Shape(domains=7))


@pytest.mark.parametrize("fault", ["dies", "is read-only", "is drained"])
def test_a_seat_moves_to_another_node_of_its_domain(fault: str) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        first, second, _ = await story.voters()
        if fault == "dies":
            story.kill(first)
        elif fault == "is drained":
            await story.drain(first)
        story.set_disks([first], is_read_only=fault == "is read-only")
        await story.commit()
        await asyncio.sleep(40)
        voters = await story.voters()
        assert first not in voters and [story.cluster.nodes[each] for each in voters] == [
            f"server{n}" for n in range(3)
        ]
        story.kill(*story.cluster.nodes_on(story.cluster.nodes[second]))
        story.restart("coordinator0")
        await story.commit()

    tell(script, Shape(domains=3, disks=3))


def test_no_seat_moves_without_a_majority() -> None:
    async def script(story: Story) -> None:
        await story.begin()
        story.kill(*(lost := (await story.voters())[:2]))
        await asyncio.sleep(120)
        assert await story.steps() is None
        story.start(lost[0])
        await story.commit()

    tell(script, Shape(domains=3, disks=2))


def test_a_store_of_two_domains_needs_an_operator_after_a_loss_and_says_so() -> None:
    async def script(story: Story) -> None:
        async def drain() -> None:
            leader = LeaderClient(Client(TOKEN), story.cluster.store, patience=10)
            with pytest.raises((RefusedError, UnavailableError), match="recover --force"):
                async with asyncio.timeout(120):
                    await leader.call(Drain("node1", True), Done)
                    await _until_drained(leader, "node1", lambda _: None)

        await story.begin()
        assert "no_spare_voter" in await story.problems()
        story.kill("node1")
        story.add_node("spare", "server2")
        await asyncio.sleep(10)
        await story.cluster.new_process("drain", "desk").spawn(drain())
        assert (await story.recover(force=True)).is_done
        await story.drain("node1")
        await story.commit()
        assert await story.voters() == ["node0", "spare"]

    tell(script, Shape(domains=2))


def test_a_voter_of_a_store_of_two_domains_is_drained_in_favour_of_its_neighbour() -> None:
    async def script(story: Story) -> None:
        await story.begin()
        job = story.job(Action("restore"), *(Action("save", 0.05) for _ in range(40)), keep_last=1)
        await story.drain((await story.voters())[0])
        assert set(await story.finish(job)) == {"committed"}
        assert [story.cluster.nodes[each] for each in await story.voters()] == ["server0", "server1"]

    tell(script, Shape(domains=2, disks=3))


@pytest.mark.parametrize("has_caught_up", [False, True])
@pytest.mark.parametrize("changes_leader", [False, True])
def test_an_emptied_voter_counts_only_once_a_majority_without_it_has_let_it_catch_up(
    has_caught_up: bool, changes_leader: bool
) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        story.replace_disk("node0")
        story.start("node0")
        await asyncio.sleep(10 * has_caught_up)
        story.kill("node1")
        story.restart(*["coordinator0"] * changes_leader)
        await asyncio.sleep(20)
        assert await story.commits(2) == has_caught_up
        assert await story.steps() == ([1, 2] if has_caught_up else None)
        story.start("node1")
        await story.commit()

    tell(script, Shape(domains=3))


@pytest.mark.parametrize("when", ["before the record arrives", "while it is written"])
def test_an_emptied_node_gets_no_vote_from_the_record_of_the_store_alone(when: str) -> None:
    """A leader takes a node that has the store's record for one that has caught up."""

    async def script(story: Story) -> None:
        await story.begin()
        (drive := story.cluster.drives["node0"]).sync_seconds = 0.05
        announcing = asyncio.create_task(story.call(AnnounceMaintenance("server3", 2), Done))
        leader = story.cluster.processes["coordinator0"]  # its next poll would find out, and close the gap
        await story.until_sent(lambda _, message: isinstance(message, PutRecordCopies), lambda: None)
        await asyncio.sleep(0.0001)
        leader.pause()
        await asyncio.sleep(0.02 * (when == "while it is written"))
        drive.root = Folder()
        leader.kill()
        announcing.cancel()
        await asyncio.sleep(2)
        (restarted := Drive()).root = story.image("node0")
        assert not Disk(Path(ROOT), Mount(restarted)).records.origin().caught_up_in
        story.start("coordinator0")
        await story.commit()
        assert durable_note(drive.root, STORE_KEY)

    tell(script, Shape(domains=4))


def test_a_deposed_leader_names_no_step_though_an_old_disk_gives_it_a_majority_again() -> None:
    async def script(story: Story) -> None:
        await story.begin()
        old, new = sorted(story.cluster.coordinators, key=story.cluster.leader().__ne__)
        reader = story.job(Action("restore", 60), host="host0", read_only=True, timeout=10)
        await asyncio.sleep(2)
        disk = story.image("node0")
        story.cluster.processes[old].pause()
        story.part(([old, "host0", "node2"], [new, "host1", "node1", "etcd0", "etcd1", "etcd2"]))
        await story.commit(50, host="host1")
        story.kill(new)
        story.replace_disk("node0", disk)
        story.start("node0")
        await reader.changed.until(lambda: story.restored(reader), 60 - story.cluster.loop.now + reader.launch.started)
        story.cluster.processes[old].resume()
        assert await story.steps(old) is None
        await asyncio.sleep(30)
        assert story.restored(reader) == [None]

    tell(script, Shape(domains=3, coordinators=2, hosts=2))


@pytest.mark.parametrize("stage", [ListRecords, TakeTerm, GetOrigin, PutRecordCopies])
def test_a_coordinator_that_was_paused_as_it_began_does_not_weaken_the_next_leader(stage: type[Message]) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        leader, standby = sorted(story.cluster.coordinators, key=story.cluster.leader().__ne__)
        story.kill(leader)
        await story.until_sent(lambda _, message: isinstance(message, stage), story.cluster.processes[standby].pause)
        story.start(leader)
        await story.commit()
        story.cluster.processes[standby].resume()
        await asyncio.sleep(10)
        story.kill(*nodes(0, 1))
        await story.commit()

    tell(script, Shape(domains=6, coordinators=2))


@pytest.mark.parametrize("is_a_rival_s", [False, True])
def test_a_term_that_arrives_late_does_not_replace_a_later_one(is_a_rival_s: bool) -> None:
    """Nor does a rival's term replace one of the same number."""

    async def script(story: Story) -> None:
        def keep(_: str, message: Message) -> bool:
            offers.extend([message] if isinstance(message, TakeTerm) else [])
            return len(offers) == len(story.cluster.nodes)

        def as_a_rival_s(offer: TakeTerm) -> TakeTerm:
            return replace(offer, lead=replace(offer.lead, term=replace(offer.lead.term, id=offer.lead.term.id + 2)))

        async def deliver_again() -> None:
            for offer, name in product(map(as_a_rival_s, offers) if is_a_rival_s else offers, story.cluster.nodes):
                with contextlib.suppress(RefusedError):
                    await Client(TOKEN).call(story.cluster.address_of(name), offer, RecordList)

        offers = []
        await story.begin()
        story.restart("coordinator0")
        await story.until_sent(keep, lambda: None)
        await story.commit()
        if not is_a_rival_s:
            story.restart("coordinator0")
            await story.commit()
        await story.cluster.new_process("late", "coordinator0").spawn(deliver_again())
        await story.commit()

    tell(script, Shape(domains=3))


@pytest.mark.parametrize("seconds", [0.7, 5, 100])
def test_a_restore_that_began_without_a_majority_returns_once_there_is_one(seconds: float) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        reader = story.job(Action("restore", 5), ranks=2, read_only=True)
        await asyncio.sleep(2)
        story.kill(*nodes(0, 1))
        await asyncio.sleep(3 + seconds)
        story.start("node0")
        await story.finish(reader, 10)
        assert story.restored(reader) == [1, 1]

    tell(script, Shape(domains=3, hosts=2))


def test_a_running_launch_holds_snapshots_without_a_majority_and_the_last_is_rescued() -> None:
    async def script(story: Story) -> None:
        story.start(*story.servers)
        job = story.job(*(Action("snapshot", 2) for _ in range(30)), Action("save", 1e6), ranks=2, commit_every=5)
        assert await job.on_outcome.until(lambda: job.outcomes, 20)
        story.kill(*nodes(0, 1))
        await asyncio.sleep(70)
        assert job.outcomes == ["held"] * 60
        job.kill()
        story.start("node0")
        await story.finish(restart := story.job(Action("restore")))
        assert story.restored(restart) == [30]

    tell(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("name", [TERM_FILE, "notes/run.main"])
def test_a_voter_that_starts_with_a_rotten_file_has_no_vote_however_often_it_restarts(name: str) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        story.kill(*nodes(0, 1))
        file = story.cluster.drives["node0"].root.durable_file(f"{ROOT}/{name}")
        file.data, file.is_rotten = file.data[::-1], True
        for _ in range(2):
            story.restart("node0", "coordinator0")
            await asyncio.sleep(30)
            assert await story.steps() is None
        story.start("node1")
        await story.commit()

    tell(script, Shape(domains=3))
