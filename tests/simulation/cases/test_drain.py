"""Drains and the collector take nothing that a checkpoint needs."""

import asyncio

import pytest

from shardline.admin.client import _until_drained
from shardline.coordinator.upkeep import garbage
from shardline.coordinator.voters.fence import Voters
from shardline.errors import RefusedError, UnavailableError
from shardline.limits import RESERVED_BYTES
from shardline.protocol.messages import Done
from shardline.protocol.node_api import DropDuplicates
from shardline.protocol.operator_api import Drain, GetStatus, Status
from shardline.rpc.client import Client, LeaderClient
from simulation.cases.test_cases import finish, start
from simulation.cases.test_kept import call, keep, ls, record
from simulation.cases.test_upkeep import fragments_on, plant
from simulation.cluster import ROOT, TOKEN, Cluster, Shape
from simulation.disk import Drive
from simulation.faults import next_message
from simulation.history import History
from simulation.programs import Action
from simulation.scenario import play


def add_spare(cluster: Cluster, machine: str) -> None:
    cluster.nodes["spare"], cluster.drives["spare"] = machine, Drive()
    cluster.start("spare")


async def duplicate_node0(cluster: Cluster, history: History, machine: str) -> list[str]:
    """Have all that node0 holds rebuilt on a spare node, and return those files. node0 is still down."""
    await keep(cluster, history, 2)
    add_spare(cluster, machine)
    cluster.kill("node0")
    await asyncio.sleep(25)
    assert fragments_on(cluster, "spare") == fragments_on(cluster, "node0")
    return fragments_on(cluster, "node0")


def leave_little_room(cluster: Cluster, node: str) -> Drive:
    """The node's duplicates then go at once."""
    drive = cluster.drives[node]
    drive.capacity = drive.root.size() + RESERVED_BYTES // 2
    return drive


async def drained(cluster: Cluster) -> list[str]:
    return (await call(cluster, GetStatus(), Status)).drained


def test_a_drain_has_the_copies_that_stay_read_before_it_ends() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        paths = await duplicate_node0(cluster, history, "server0")
        cluster.start("node0")
        await asyncio.sleep(2)
        for file in map(cluster.drives["spare"].root.durable_file, paths):
            file.data, file.is_rotten = file.data[:-1] + bytes([file.data[-1] ^ 4]), True
        await call(cluster, Drain("node0", True), Done)
        async with asyncio.timeout(20):
            while not await drained(cluster):
                await asyncio.sleep(0.1)
        assert not any(cluster.drives["spare"].root.durable_file(path).is_rotten for path in paths)

    play(script, Shape(domains=3))


@pytest.mark.parametrize("slow", ["the check of the other copy", "the deletion"])
def test_a_drain_and_the_deletion_of_a_duplicate_never_take_both_copies(slow: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        paths, drive = await duplicate_node0(cluster, history, "server0"), cluster.drives["node0"]
        drive.capacity = drive.root.size() + RESERVED_BYTES // 2  # so its duplicates go at once
        cluster.start("node0")
        assert await next_message(cluster, "Inspect", 60)
        if slow == "the deletion":
            drive.is_hung = True
        else:
            cluster.drives["spare"].hangs_reads = True
        await asyncio.sleep(0.1)
        await call(cluster, Drain("spare", True), Done)
        await asyncio.sleep(10)
        drive.is_hung = cluster.drives["spare"].hangs_reads = False
        for _ in range(300):
            await asyncio.sleep(0.1)
            assert {*fragments_on(cluster, "node0"), *fragments_on(cluster, "spare")} == set(paths)
        drive.capacity = None
        await asyncio.sleep(10)
        assert await drained(cluster) == ["spare"] and await ls(cluster) == [1, 1]

    play(script, Shape(domains=3))


def test_a_drained_node_keeps_the_folders_that_the_catalog_never_issued() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        folders = "main/2", "unknown/1"
        unissued = [plant(cluster, "node0", f"{ROOT}/saves/{each}/{1:016x}-1-2+1.0") for each in folders]
        add_spare(cluster, "server0")
        await asyncio.sleep(2)
        await call(cluster, Drain("node0", True), Done)
        await asyncio.sleep(10)
        assert await drained(cluster) == ["node0"] and fragments_on(cluster, "node0") == unissued

    play(script, Shape(domains=3))


def test_a_duplicate_that_gives_a_margin_stays(monkeypatch: pytest.MonkeyPatch) -> None:
    """2+1 ends up in two domains, and only the duplicate gives each of them two fragments."""

    async def script(cluster: Cluster, history: History) -> None:
        await duplicate_node0(cluster, history, "server3")
        for name in ("coordinator0", "node1", "node2"):
            cluster.kill(name)
        cluster.nodes |= {"node1": "server0", "node2": "server3"}
        cluster.start_servers()
        await asyncio.sleep(10)
        assert await ls(cluster) == [1, 1]
        await asyncio.sleep(80)
        assert await ls(cluster) == [1, 1]

    monkeypatch.setattr(garbage, "CALM_SECONDS", 30)
    play(script, Shape(domains=3))


def test_a_node_that_was_paused_when_its_drain_ended_keeps_its_files() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        add_spare(cluster, "server0")
        await asyncio.sleep(2)
        paths = fragments_on(cluster, "node0")
        cluster.processes["node0"].pause()
        await asyncio.sleep(10)
        await call(cluster, Drain("node0", True), Done)
        await asyncio.sleep(20)
        assert await drained(cluster) == ["node0"]
        cluster.processes["node0"].resume()
        await asyncio.sleep(10)
        assert any(who == "node0" and "is drained" in text for _, who, text in cluster.trace)
        assert fragments_on(cluster, "node0") == paths

    play(script, Shape(domains=3))


def test_a_drain_moves_a_duplicate_that_gives_a_margin() -> None:
    """As above, and the domain of the draining node has an empty disk that could take its duplicates."""

    async def script(cluster: Cluster, history: History) -> None:
        await duplicate_node0(cluster, history, "server3")
        for name in ("coordinator0", "node1", "node2"):
            cluster.kill(name)
        cluster.nodes |= {"node1": "server0", "node2": "server3", "new": "server3"}
        cluster.drives["new"] = Drive()
        cluster.start_servers()
        await asyncio.sleep(10)
        margins.append(await ls(cluster))
        await call(cluster, Drain("spare", True), Done)
        await asyncio.sleep(20)
        margins.append(await ls(cluster))
        if await drained(cluster) != ["spare"] or margins[0] != [1, 1]:
            pytest.fail("The scene is not as it was meant.")

    margins: list[list[int | None]] = []
    play(script, Shape(domains=3))
    assert margins[1] == margins[0]


def test_a_drain_does_not_wait_for_a_duplicate_that_has_no_place_in_its_domain() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await duplicate_node0(cluster, history, "server3")
        for name in ("coordinator0", "node1", "node2"):
            cluster.kill(name)
        cluster.nodes |= {"node1": "server0", "node2": "server3"}
        cluster.start_servers()
        await asyncio.sleep(10)
        await call(cluster, Drain("spare", True), Done)
        await asyncio.sleep(20)
        assert await drained(cluster) == ["spare"] and await ls(cluster) == [0, 0]

    play(script, Shape(domains=3))


def test_a_drain_names_a_node_whose_deletion_hangs_and_ends_once_that_is_drained_too() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await duplicate_node0(cluster, history, "server0")
        drive = leave_little_room(cluster, "spare")
        cluster.start("node0")
        assert await next_message(cluster, "Inspected", 60)
        drive.is_hung, drive.capacity = True, None
        await asyncio.sleep(30)  # until the node has found that its disk hangs
        await call(cluster, Drain("node0", True), Done)
        await asyncio.sleep(10)
        warnings = (await call(cluster, GetStatus(), Status)).warnings
        assert ["spare" in each.cause for each in warnings if each.code == "drain_waits"] == [True]
        leader = LeaderClient(Client(TOKEN), cluster.store, patience=30)
        waiting = cluster.new_process("drain", "desk").spawn(_until_drained(leader, "node0", print))
        with pytest.raises(RefusedError, match="waits for spare"):
            await asyncio.wait_for(waiting, 30)
        cluster.nodes["new"], cluster.drives["new"] = "server0", Drive()
        cluster.start("new")
        await asyncio.sleep(5)
        await call(cluster, Drain("spare", True), Done)
        await asyncio.sleep(30)
        assert sorted(await drained(cluster)) == ["node0", "spare"] and await ls(cluster) == [1, 1]

    play(script, Shape(domains=3))


def test_a_drain_waits_for_a_save_that_has_yet_to_finish_a_fragment_on_its_node() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        add_spare(cluster, "server0")
        await asyncio.sleep(5)
        job = start(cluster, history, Action("save"))
        assert await next_message(cluster, "PutFragment", 60)
        cluster.processes["agent@host0"].pause()  # as if its fragments took seconds to arrive
        await call(cluster, Drain("node0", True), Done)
        await asyncio.sleep(4)
        assert not fragments_on(cluster, "node0") and not await drained(cluster)
        cluster.processes["agent@host0"].resume()
        assert await finish(job, 60) == ["committed"] * 2
        await asyncio.sleep(10)
        assert await drained(cluster) == ["node0"] and await ls(cluster) == [1]

    play(script, Shape(domains=3))


@pytest.mark.parametrize("has_fragments", [False, True])
def test_a_drain_waits_only_a_minute_for_the_save_of_a_dead_job(has_fragments: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, Action("save"))
        assert await next_message(cluster, "PutFragment", 60)
        while has_fragments and not fragments_on(cluster, "node0"):
            await asyncio.sleep(0.0001)
        for host in cluster.hosts:
            cluster.power_off(host)
        job.kill()
        add_spare(cluster, "server0")
        await asyncio.sleep(5)
        await call(cluster, Drain("node0", True), Done)
        await asyncio.sleep(45)
        assert not await drained(cluster)
        await asyncio.sleep(20)
        assert await drained(cluster) == ["node0"]

    play(script, Shape(domains=3))


def test_a_drain_ends_by_itself_beside_a_read_only_node_that_shares_its_fragments() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await duplicate_node0(cluster, history, "server0")
        cluster.start("node0")
        await asyncio.sleep(5)
        cluster.drives["spare"].is_read_only = True
        await call(cluster, Drain("node0", True), Done)
        leader = LeaderClient(Client(TOKEN), cluster.store, patience=30)
        await asyncio.wait_for(cluster.new_process("drain", "desk").spawn(_until_drained(leader, "node0", print)), 60)
        cluster.nodes["new"], cluster.drives["new"] = "server0", Drive()
        cluster.start("new")
        await asyncio.sleep(5)
        await call(cluster, Drain("spare", True), Done)
        await asyncio.sleep(30)
        assert sorted(await drained(cluster)) == ["node0", "spare"] and await ls(cluster) == [1, 1]

    play(script, Shape(domains=3))


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_node_that_has_no_record_of_a_drain_refuses_a_deletion_from_before_it(is_restarted: bool) -> None:
    """The request comes late, when the disk is well again, and the drained node has yet to empty itself."""

    async def script(cluster: Cluster, history: History) -> None:
        async def repeat_late() -> None:
            with pytest.raises(RefusedError, match="came in between"):
                await Client(TOKEN).call(cluster.address_of("spare"), drops[0], Done)

        paths, drops = await duplicate_node0(cluster, history, "server0"), record(cluster, DropDuplicates)
        drive = leave_little_room(cluster, "spare")
        cluster.start("node0")
        assert await next_message(cluster, "DropDuplicates", 60)
        drive.is_read_only, drive.capacity = True, None
        await asyncio.sleep(1)
        await call(cluster, Drain("node0", True), Done)
        async with asyncio.timeout(30):
            while not any(text.endswith("node0 is drained") for _, _, text in cluster.trace):
                await asyncio.sleep(0.001)
        cluster.kill("coordinator0")
        drive.is_read_only = False
        if is_restarted:
            cluster.kill("spare")
            cluster.start("spare")
        await asyncio.sleep(15)
        await cluster.new_process("old leader", "desk").spawn(repeat_late())
        assert fragments_on(cluster, "spare") == paths

    play(script, Shape(domains=3))


def test_a_leader_whose_term_is_not_confirmed_has_no_duplicate_deleted(monkeypatch: pytest.MonkeyPatch) -> None:
    """It may be deposed, and have the ticket that a node has drawn for its successor's drain."""
    confirm, is_in_doubt = Voters.confirm, False

    async def confirm_unless_in_doubt(voters: Voters) -> None:
        if is_in_doubt:
            raise UnavailableError("no majority of the voters has confirmed the leader")
        await confirm(voters)

    async def script(cluster: Cluster, history: History) -> None:
        nonlocal is_in_doubt
        paths, is_in_doubt = await duplicate_node0(cluster, history, "server0"), True
        leave_little_room(cluster, "spare")
        cluster.start("node0")
        await asyncio.sleep(60)
        assert fragments_on(cluster, "spare") == paths
        is_in_doubt = False
        await asyncio.sleep(60)
        assert not fragments_on(cluster, "spare")

    monkeypatch.setattr(Voters, "confirm", confirm_unless_in_doubt)
    play(script, Shape(domains=3))
