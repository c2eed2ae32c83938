"""Faults that once stopped an intact store, or cost it a save or a checkpoint."""

import asyncio
from collections import Counter
from copy import deepcopy
from pathlib import Path

import pytest

from shardline.coordinator.records.pieces import RECORDS_PREFIX
from shardline.coordinator.upkeep import garbage
from shardline.errors import CatalogLostError, RefusedError, UnavailableError
from shardline.format.records import Quorum
from shardline.limits import RESERVED_BYTES
from shardline.node.filesystem import Usage
from shardline.plan import save as save_plan
from shardline.protocol.coordinator_api import Checkpoints, ListCheckpoints
from shardline.protocol.messages import Continue, Message
from shardline.protocol.node_api import PutFragment
from shardline.protocol.operator_api import GetStatus, Recover, Recovered, Status
from simulation.auditor import Auditor
from simulation.cases.test_cases import MODEL, finish, start
from simulation.cases.test_kept import call, keep, ls
from simulation.cases.test_recovery import recover_by_force
from simulation.cases.test_upkeep import fragments_on, holders_of, leave_surplus
from simulation.cluster import Cluster, Shape
from simulation.copies import COPY, rehearsed
from simulation.disk import Drive, Folder, Mount
from simulation.history import History
from simulation.loop import Loop, Process
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play


async def leave_three_witnesses(cluster: Cluster) -> None:
    """Kill all nodes but the first three, slowly enough for the leader to take each out of the quorum."""
    for node in list(cluster.nodes)[3:]:
        cluster.kill(node)
        await asyncio.sleep(3)
    assert any(text.startswith("3 nodes are witnesses") for _, _, text in cluster.trace)


@pytest.mark.parametrize("name", ["spare", "node0"])
def test_one_node_of_a_copy_does_not_stop_a_store_whose_few_witnesses_have_lost_their_notes(name: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        copy = Drive()
        copy.root = rehearsed(cluster.drives["node0"].root, cluster.random) or copy.root
        await leave_three_witnesses(cluster)
        cluster.kill("coordinator0")
        for node in ("node0", "node1"):
            cluster.kill(node)
            cluster.drives[node].root = Folder()
        for each in ("coordinator0", "node0", "node1", "node3", "node4"):  # node5 stays away, so the leader waits
            if each != name:
                cluster.start(each)
        await asyncio.sleep(2)
        address = cluster.address_of(name) if name in cluster.nodes else "stray:7100"
        cluster.start_node(COPY, name, address, copy, cluster.store)
        await asyncio.sleep(5)
        assert not [text for _, _, text in cluster.trace if "catalog is behind" in text]
        cluster.kill(COPY)
        cluster.start_servers()
        assert await finish(start(cluster, history, Action("restore"), Action("save"))) == ["committed"] * 2

    play(script, Shape(domains=6))


@pytest.mark.parametrize("force", [False, True])
def test_recover_offers_no_deletion_from_an_intact_catalog_on_the_word_of_one_node_of_a_copy(force: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        copy = Drive()
        copy.root = rehearsed(cluster.drives["node0"].root, cluster.random) or copy.root
        for each in ("coordinator0", "node0", "node1", "node2"):
            cluster.kill(each)
        cluster.start("coordinator0")
        cluster.start_node(COPY, "node0", "stray:7100", copy, cluster.store)
        await asyncio.sleep(5)
        cluster.start("node1")
        await asyncio.sleep(2)
        with pytest.raises(UnavailableError, match="to learn if the catalog is lost"):
            await call(cluster, Recover(force, is_dry_run=True), Recovered)
        cluster.kill(COPY)
        cluster.start_servers()
        assert await finish(start(cluster, history, Action("restore"), Action("save"))) == ["committed"] * 2

    play(script, Shape(domains=3))


def test_a_few_witnesses_still_show_a_rollback_to_many_nodes_that_were_away() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        await leave_three_witnesses(cluster)
        cluster.kill("coordinator0")
        before = dict(cluster.etcd.keys)
        cluster.start("coordinator0")
        await asyncio.sleep(10)
        cluster.kill("coordinator0")
        cluster.etcd.keys = before
        cluster.start_servers()
        await asyncio.sleep(10)
        with pytest.raises(CatalogLostError):
            await ls(cluster)
        assert [each.name for each in cluster.violations] == ["storm: false catalog loss"]
        cluster.violations.clear()  # the auditor was not told of the rollback

    play(script, Shape(domains=7))


@pytest.mark.parametrize("has_committed", [True, False])
def test_nodes_that_alone_heard_of_a_term_keep_their_notes_if_they_alone_witnessed_an_earlier_commit(
    has_committed: bool,
) -> None:
    """Two of six nodes witness a commit, the next term can write only to them, and the catalog then loses both."""

    async def steps(cluster: Cluster) -> list[int]:
        return [each.step for each in (await call(cluster, ListCheckpoints(), Checkpoints)).checkpoints]

    async def script(cluster: Cluster, history: History) -> None:
        auditor = Auditor(cluster, history)
        cluster.start_servers()
        await finish(start(cluster, history, Action("save")))
        await asyncio.sleep(2)
        before = {key: entry for key, entry in cluster.etcd.keys.items() if RECORDS_PREFIX.encode() in key}
        others = list(cluster.nodes)[2:]
        for node in others:
            cluster.kill(node)
            cluster.drives[node].is_full = True
        if has_committed:
            program = Program([Action("save")], 1, overwrite=True, first_step=10)
            assert await finish(Job(cluster, history, MODEL, program), 60) == ["committed"]
        acknowledged = await steps(cluster)
        cluster.kill("coordinator0")
        cluster.start_servers()
        await finish(start(cluster, history, Action("restore")), 60)
        cluster.kill("coordinator0")
        cluster.etcd.keys |= before
        auditor.reread_catalog()
        for node in others:
            cluster.drives[node].is_full = False
        cluster.start_servers()
        await asyncio.sleep(20)
        if has_committed:
            with pytest.raises(UnavailableError, match="only record copies of a commit"):
                pytest.fail(f"The store lists {await steps(cluster)}, and had acknowledged {acknowledged}.")
            for node in others:  # as docs/operations.md says
                cluster.kill(node)
            await asyncio.sleep(2)
            await recover_by_force(cluster, auditor)
            cluster.start_servers()
            await asyncio.sleep(10)
        assert await steps(cluster) == acknowledged
        assert await finish(start(cluster, history, Action("restore"), Action("save")), 60) == ["committed"] * 2
        assert all(node.up for node in (await call(cluster, GetStatus(), Status)).nodes)
        assert [*cluster.violations, *history.check()] == []

    cluster = Cluster(Loop(0), Shape(domains=6))
    cluster.loop.run(script(cluster, History()))


@pytest.mark.parametrize("has_only_copy", [False, True])
def test_recover_settles_a_tie_between_two_witnesses_unless_that_would_erase_a_commit(has_only_copy: bool) -> None:
    """One term reaches only node1. The catalog is emptied and recovered from node0, whose next term node1 misses."""

    def empty_catalog(cluster: Cluster) -> None:
        cluster.kill("coordinator0")
        cluster.etcd.keys = {key: each for key, each in cluster.etcd.keys.items() if RECORDS_PREFIX.encode() not in key}
        cluster.start("coordinator0")

    async def script(cluster: Cluster, history: History) -> None:
        cluster.start_servers()
        assert await finish(start(cluster, history, Action("save"))) == ["committed"] * 2
        await asyncio.sleep(2)
        old_disk = deepcopy(cluster.drives["node0"].root)
        if has_only_copy:
            assert await finish(start(cluster, history, Action("restore"), Action("save"))) == ["committed"] * 2
        acknowledged = await call(cluster, ListCheckpoints(), Checkpoints)
        cluster.kill("node0")
        cluster.drives["node0"].root = old_disk
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        await finish(start(cluster, history, Action("restore")), 60)
        cluster.kill("node1")
        empty_catalog(cluster)
        for node, left_out in (("node0", []), ("node1", [f"node1 at {cluster.address_of('node1')}"])):
            cluster.start(node)
            await asyncio.sleep(10)
            if has_only_copy and left_out:
                with pytest.raises(RefusedError, match=r"node1 at .* would stay stopped"):
                    await call(cluster, Recover(force=False), Recovered)
            else:
                assert (await call(cluster, Recover(force=False), Recovered)).left_out == left_out
            await asyncio.sleep(10)
        if has_only_copy:  # node1 keeps its record copies, so the operator can still recover from it
            cluster.kill("node0")
            empty_catalog(cluster)
            await asyncio.sleep(10)
            assert (await call(cluster, Recover(force=False), Recovered)).is_done
            await asyncio.sleep(10)
        listed = await call(cluster, ListCheckpoints(), Checkpoints)
        assert [each.step for each in listed.checkpoints] == [each.step for each in acknowledged.checkpoints]
        if not has_only_copy:
            assert await finish(start(cluster, history, Action("restore"), Action("save")), 60) == ["committed"] * 2
        assert [*cluster.violations, *history.check()] == []

    cluster = Cluster(Loop(0), Shape(domains=2))
    cluster.loop.run(script(cluster, History()))


def test_a_node_that_restarts_in_a_save_is_used_again_by_a_host_that_cannot_do_without_it() -> None:
    """The host reaches two of three servers. If it gives up on one, it waits 30 s for each disk of the third."""

    async def script(cluster: Cluster, history: History) -> None:
        def restart_once(sender: Process, target: str, message: Message) -> None:
            if isinstance(message, PutFragment) and target == "server0":
                cluster.taps.remove(restart_once)
                is_due.set()

        is_due = asyncio.Event()
        await keep(cluster, history, 1)
        cluster.kill("node1")
        await asyncio.sleep(2)
        cluster.network.cuts += [({"host0"}, {"server2"}), ({"server2"}, {"host0"})]
        cluster.taps.append(restart_once)
        job = Job(cluster, history, MODEL, Program([Action("save")], 1, overwrite=True, first_step=10))
        await is_due.wait()
        cluster.kill("node0")
        await asyncio.sleep(0.1)
        cluster.start("node0")
        assert await finish(job, 25) == ["committed"]

    play(script, Shape(domains=3, disks=2))


def test_repair_and_the_collector_leave_each_fragment_of_a_stripe_on_its_own_disk(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 20)
        for node in cluster.nodes_on("server0"):
            cluster.kill(node)
            await asyncio.sleep(20)
            cluster.start(node)
            await asyncio.sleep(2)
        await asyncio.sleep(90)
        held = [(node, *path.rsplit(".", 1)) for node in cluster.nodes for path in fragments_on(cluster, node)]
        segments = {segment for _, segment, _ in held}
        assert len({(node, segment) for node, segment, _ in held}) == len(held), "a disk has two of a stripe"
        assert len({(segment, index) for _, segment, index in held}) == len(held) == 6 * len(segments)

    monkeypatch.setattr(garbage, "CALM_SECONDS", 30)
    play(script, Shape(domains=3, disks=3))


@pytest.mark.parametrize("fault", ["restarts", "stalls"])
def test_a_save_commits_if_one_node_is_lost_in_mid_stream_and_another_dies_before_the_commit(
    monkeypatch: pytest.MonkeyPatch, fault: str
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def watch(sender: Process, target: str, message: Message) -> None:
            if isinstance(message, Continue):
                holders.append(cluster.nodes_on(target)[0])
                is_streaming.set()
            elif isinstance(message, PutFragment) and sender.name == "coordinator0":
                is_uploaded.set()

        holders, is_streaming, is_uploaded = list[str](), asyncio.Event(), asyncio.Event()
        cluster.taps.append(watch)
        job = Job(cluster, history, Model("main", (1100, 8192)), Program([Action("save")], 1))
        await is_streaming.wait()
        if fault == "restarts":
            cluster.kill(holders[0])
            cluster.start(holders[0])
        else:
            cluster.processes[holders[0]].pause()
        await is_uploaded.wait()
        cluster.kill(holders[1])
        assert await finish(job, 30) == ["committed"]

    monkeypatch.setattr(save_plan, "SEGMENTS_AT_ONCE", 1)  # so that 69 MiB make one segment of three sections
    play(script, Shape(domains=8, spares=2))


LARGE, LARGE_FRAGMENT_BYTES = Model("main", (128, 512)), 128 * 512 * 8 // 4


def limit_disks(monkeypatch: pytest.MonkeyPatch, fragments: float) -> None:
    """Give each disk room for so many fragments of `LARGE`."""

    def usage(mount: Mount, _: Path) -> Usage:
        total = RESERVED_BYTES + int(fragments * LARGE_FRAGMENT_BYTES)
        used = sum(len(file.data) for _, file in mount._drive.root.durable_files())
        return Usage(total, used, max(total - used, 0))

    monkeypatch.setattr(Mount, "usage", usage)


def test_repair_leaves_room_for_the_next_saves(monkeypatch: pytest.MonkeyPatch) -> None:
    """The disks that are left could not hold all that the two dead ones had."""

    async def save(cluster: Cluster, history: History, count: int) -> None:
        program = Program([Action("restore"), *[Action("save")] * count], 1, keep_last=24)
        assert await finish(Job(cluster, history, LARGE, program), 600) == ["committed"] * count

    async def script(cluster: Cluster, history: History) -> None:
        await save(cluster, history, 24)
        cluster.kill("node0")
        cluster.kill("node1")
        await asyncio.sleep(60)
        status = await call(cluster, GetStatus(), Status)
        assert not [node.name for node in status.nodes if node.disk_fault]
        assert status.repair.rebuilt and status.repair.homeless == status.repair.lacking > 0
        assert (await ls(cluster))[-1] == 2
        await save(cluster, history, 2)
        cluster.start_servers()
        await asyncio.sleep(30)
        await save(cluster, history, 24)

    limit_disks(monkeypatch, 24)
    play(script, Shape(domains=8, spares=2))


def test_the_latest_checkpoint_gets_its_margin_back_even_if_that_leaves_no_room(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await finish(Job(cluster, history, LARGE, Program([Action("save")], 1)))
        for node in [node for node in cluster.nodes if len(fragments_on(cluster, node)) == 2][:2]:
            cluster.kill(node)
        await asyncio.sleep(30)
        assert await ls(cluster) in ([1], [2])

    limit_disks(monkeypatch, 1.2)
    play(script, Shape(domains=8, spares=2))


def test_a_full_disk_loses_its_surplus_at_once_and_the_others_wait() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        paths = await leave_surplus(cluster, history)
        ((full, _),) = Counter(holders_of(cluster, path)[1] for path in paths).most_common(1)
        expected = {path: [node for node in holders_of(cluster, path) if node != full] for path in paths}
        cluster.drives[full].is_full = True
        await asyncio.sleep(45)
        assert {path: holders_of(cluster, path) for path in paths} == expected
        assert {len(each) for each in expected.values()} == {1, 2} and set(await ls(cluster)) == {2}

    play(script, Shape(domains=8, spares=2))


def test_a_forced_recovery_counts_the_witnesses_that_are_left_by_their_failure_domains() -> None:
    """Most disks take no records, so the leader cannot replace the quorum that the recovery has made."""

    async def script(cluster: Cluster, history: History) -> None:
        auditor = Auditor(cluster, history)
        cluster.start_servers()
        await finish(start(cluster, history, Action("save")))
        for name in ("coordinator0", "node0", "node7"):  # two domains are silent, so the next leader waits
            cluster.kill(name)
        for node in cluster.nodes_on("server0", "server2"):
            cluster.drives[node].is_read_only = True
        cluster.start("coordinator0")
        await asyncio.sleep(2)
        await recover_by_force(cluster, auditor)
        left = {name: domain for name, domain in cluster.nodes.items() if cluster.is_alive(name)}
        assert auditor.store.quorums == [Quorum(left, needed=2, silent_max=1)]
        for drive in cluster.drives.values():
            drive.is_read_only = False
        await asyncio.sleep(5)
        assert await finish(start(cluster, history, Action("restore"), Action("save")), 60) == ["committed"] * 2
        assert [*cluster.violations, *history.check()] == []

    cluster = Cluster(Loop(0), Shape(domains=3, disks=3))
    cluster.loop.run(script(cluster, History()))
