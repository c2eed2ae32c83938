"""Repair's order and manners, the scrub's bookmark, the collection of strays, and what a store costs as it ages."""

import asyncio
from functools import partial
from pathlib import Path

import msgspec
import pytest

from shardline.coordinator.upkeep import garbage
from shardline.errors import RefusedError
from shardline.format.records import SaveId
from shardline.format.store import Term
from shardline.node.disk import Disk
from shardline.protocol.messages import Done, Message
from shardline.protocol.node_api import (
    DropDuplicates,
    DropOrphans,
    Fragment,
    GetRecords,
    NodeReport,
    PollNode,
    PutRecordCopies,
    Rebuild,
)
from shardline.protocol.operator_api import GetStatus, Status
from shardline.protocol.restore_api import Placement
from shardline.rpc.client import Client
from shardline.tiers.nodes.reader import SegmentReader
from simulation import months
from simulation.cases.test_cases import finish, start
from simulation.cases.test_kept import call, keep, ls, record
from simulation.cluster import ROOT, TOKEN, Cluster, Shape
from simulation.disk import Folder, Mount
from simulation.faults import next_message
from simulation.history import History
from simulation.loop import Process
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play


def fragments_on(cluster: Cluster, node: str) -> list[str]:
    return sorted(path for path, _ in cluster.drives[node].root.durable_files() if "/saves/" in path)


def replace_disk(cluster: Cluster, node: str) -> None:
    cluster.kill(node)
    cluster.drives[node].root = Folder()
    cluster.start(node)


def plant(cluster: Cluster, node: str, path: str) -> str:
    files = Mount(cluster.drives[node])
    for folder in reversed(Path(path).parents[:2]):
        files.make_folder(folder)
    files.write(Path(path), memoryview(bytes(17)), sync=True)
    cluster.drives[node].root.sync_all()
    return path


def test_what_has_no_margin_is_repaired_first_and_then_the_newest_of_each_run() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        for run in "ab":
            await finish(Job(cluster, history, Model(run), Program([Action("save")] * 3, 1, keep_last=3)))
        rebuilds = record(cluster, Rebuild)
        cluster.kill("coordinator0")
        for node in ("node0", "node1"):
            for path in fragments_on(cluster, node):
                if node == "node0" or "/a/1/" in path:
                    del Mount(cluster.drives[node])._folder(Path(path).parent).entries[Path(path).name]
            cluster.kill(node)
            cluster.start(node)
        cluster.start("coordinator0")
        targets: list[str] = []
        cluster.taps.append(lambda _, to, message: targets.append(to) if isinstance(message, Rebuild) else None)
        await asyncio.sleep(10)
        saves = [each.fragment.save for each, target in zip(rebuilds, targets, strict=True) if target == "server0"]
        assert [save.serial for save in dict.fromkeys(saves)] == [1, 3, 3, 2, 2, 1] and saves[0] == SaveId("a", 1)

    play(script, Shape(domains=6))


def test_repair_reads_equally_from_all_holders() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 20)
        reads: dict[str, int] = {}

        def count(_: Process, target: str, message: Message) -> None:
            if isinstance(message, GetRecords):
                reads[target] = reads.get(target, 0) + message.fragment.segment.fragment_size

        cluster.taps.append(count)
        replace_disk(cluster, "node0")
        await asyncio.sleep(10)
        assert await ls(cluster) == [2] * 20
        assert len(reads) == 5 and max(reads.values()) < 1.05 * min(reads.values())

    play(script, Shape(domains=6))


def test_a_step_that_is_retired_during_its_repair_raises_no_alarm() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        replace_disk(cluster, "node0")
        await next_message(cluster, "Rebuild", 10)
        cluster.processes["node0"].pause()
        await finish(Job(cluster, history, Model("main"), Program([Action("restore"), Action("save")], 1, keep_last=1)))
        cluster.processes["node0"].resume()
        await asyncio.sleep(10)
        assert await ls(cluster) == [2]
        assert not [text for _, _, text in cluster.trace if "could not rebuild" in text]

    play(script, Shape(domains=6))


def test_the_nodes_hear_when_the_store_is_busy_and_when_it_is_idle_again() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        polls = record(cluster, PollNode)
        await finish(start(cluster, history, Action("save")), 60)
        await asyncio.sleep(2)
        assert any(each.is_store_busy for each in polls) and not polls[-1].is_store_busy

    play(script, Shape(domains=3, sync_seconds=0.3))


@pytest.mark.parametrize("read_only", [False, True])
def test_the_pin_of_a_training_job_slows_repair_and_that_of_an_evaluator_does_not(read_only: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        Job(cluster, history, Model("main"), Program([Action("restore")], 1, read_only=read_only))
        await next_message(cluster, "Locate", 10)
        cluster.power_off("host0")
        await asyncio.sleep(2)
        polls = record(cluster, PollNode)
        await asyncio.sleep(2)
        assert (await call(cluster, GetStatus(), Status)).pins
        assert {each.is_store_busy for each in polls} == {not read_only}

    play(script, Shape(domains=3))


@pytest.mark.parametrize(("domains", "is_urgent"), [(3, True), (6, False)])
def test_a_node_is_told_whether_a_segment_has_any_margin_left(domains: int, is_urgent: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        rebuilds = record(cluster, Rebuild)
        replace_disk(cluster, "node0")
        await asyncio.sleep(5)
        assert {each.is_urgent for each in rebuilds} == {is_urgent}

    play(script, Shape(domains=domains))


def test_the_scrub_goes_on_after_a_restart_where_it_was(monkeypatch: pytest.MonkeyPatch) -> None:
    checked: list[Fragment] = []
    inspect = Disk.inspect

    def note_and_inspect(disk: Disk, fragment: Fragment, section: int, buffer: memoryview) -> bool:
        if disk._files._drive is drives[0]:  # type: ignore[attr-defined]
            checked.append(fragment)
        return inspect(disk, fragment, section, buffer)

    async def script(cluster: Cluster, history: History) -> None:
        drives.append(drive := cluster.drives["node0"])
        await keep(cluster, history, 40)
        drive.read_seconds, count = 2, len(fragments_on(cluster, "node0"))  # a pass now takes about 160 s
        checked.clear()
        for _ in range(4):
            cluster.power_off("server0")
            cluster.power_on("server0")
            await asyncio.sleep(80)
        assert len(set(checked)) == count

    drives: list[object] = []
    monkeypatch.setattr(Disk, "inspect", note_and_inspect)
    play(script, Shape(domains=2))


def test_what_a_dead_agent_had_uploaded_is_collected_and_what_is_unknown_stays() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, Action("save"))
        await next_message(cluster, "PutFragment", 10)
        cluster.network.cuts.append(({"host0"}, {"coordinator0"}))  # so that it cannot report
        await asyncio.sleep(1)
        given_up = fragments_on(cluster, "node0")
        cluster.kill("agent@host0")
        cluster.network.cuts.clear()
        assert given_up and await finish(job) == ["committed"] * 2
        folders = "main/2", "unknown/1"
        unknown = [plant(cluster, "node0", f"{ROOT}/saves/{each}/{1:016x}-1-2+1.0") for each in folders]
        before = fragments_on(cluster, "node0")
        await asyncio.sleep(30)
        cluster.drives["node0"].root.sync_all()
        assert set(fragments_on(cluster, "node0")) == set(before) - set(given_up) > set(unknown)
        await finish(start(cluster, history, Action("restore")))

    play(script, Shape(domains=3))


@pytest.mark.parametrize("change", ["number", "id", "save"])
def test_a_node_drops_strays_only_on_the_word_of_its_own_record(change: str) -> None:
    def note_request(_: Process, __: str, message: Message) -> None:
        if isinstance(message, DropOrphans):
            requests.append(message)

    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        paths = [plant(cluster, "node0", f"{ROOT}/saves/main/{serial}/{1:016x}-1-2+1.0") for serial in (1, 2)]
        cluster.taps.append(note_request)
        await asyncio.sleep(30)
        plant(cluster, "node0", paths[0])
        cluster.kill("node0")
        (request,) = requests
        number, id_ = request.term.number, request.term.id
        other = {"save": SaveId("main", 2), "number": Term(number - 1, id_), "id": Term(number, id_ - 1)}[change]
        disk = Disk(Path(ROOT), Mount(cluster.drives["node0"]))
        with pytest.raises(RefusedError):
            disk.drop_orphans(msgspec.structs.replace(request, **{"save" if change == "save" else "term": other}))
        assert set(paths) <= set(fragments_on(cluster, "node0"))

    requests: list[DropOrphans] = []
    play(script, Shape(domains=3))


async def leave_surplus(cluster: Cluster, history: History) -> list[str]:
    """Return the fragments that are now on two nodes."""
    await keep(cluster, history, 4)
    cluster.kill("node0")
    await asyncio.sleep(20)
    cluster.start("node0")
    return fragments_on(cluster, "node0")


def address_of(cluster: Cluster, node: str) -> str:
    return f"{cluster.nodes[node]}:{7100 + list(cluster.nodes).index(node)}"


def ticket_of(node_reports: list[NodeReport], node: str) -> int:
    return next(each.drop_ticket for each in reversed(node_reports) if each.name == node)


def holders_of(cluster: Cluster, path: str) -> list[str]:
    return [node for node in cluster.nodes if path in fragments_on(cluster, node)]


def test_surplus_copies_go_once_the_nodes_have_been_calm(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        paths = await leave_surplus(cluster, history)
        await asyncio.sleep(50)
        assert {len(holders_of(cluster, path)) for path in paths} == {2}
        await asyncio.sleep(40)
        assert {len(holders_of(cluster, path)) for path in paths} == {1} and await ls(cluster) == [2] * 4

    monkeypatch.setattr(garbage, "CALM_SECONDS", 60)
    play(script, Shape(domains=7, spares=1))


@pytest.mark.parametrize(
    ("trouble", "gap"),
    [
        *(("each is asked for the other", gap) for gap in (0, 0.01, 1)),
        ("the twin has rotted", 0),
        ("it is its own twin", 0),
    ],
)
def test_no_request_makes_the_last_good_copy_go(trouble: str, gap: float) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def drop(node: str, other_copy: str, after_seconds: float) -> None:
            await asyncio.sleep(after_seconds)
            request = DropDuplicates(fragment, note.term, address_of(cluster, other_copy), ticket_of(reports, node))
            await Client(TOKEN).call(address_of(cluster, node), request, Done)

        rebuilds, record_copies = record(cluster, Rebuild), record(cluster, PutRecordCopies)
        paths, reports = await leave_surplus(cluster, history), record(cluster, NodeReport)
        await asyncio.sleep(2)
        fragment = rebuilds[0].fragment
        note = max(
            (note for each in record_copies for note in each.record_copies if note.key == "run.main"),
            key=lambda n: n.version,
        )
        (path,) = (each for each in paths if f"{fragment.segment.id:016x}" in each)
        first, second = holders_of(cluster, path)
        pairs, fewest = [(first, second), (second, first)], 1
        if trouble == "the twin has rotted":
            cluster.kill("coordinator0")
            file = dict(cluster.drives[second].root.durable_files())[path]
            file.data, file.is_rotten, pairs, fewest = bytes(len(file.data)), True, [(first, second)], 2
        elif trouble == "it is its own twin":
            pairs, fewest = [(first, first), (second, second)], 2
        for node in (first, second):  # so that one request is still under way when the other comes
            cluster.drives[node].read_seconds = 0.02
        process = cluster.new_process("old leader", "desk")
        drops = (process.spawn(drop(*pair, number * gap)) for number, pair in enumerate(pairs))
        await asyncio.gather(*drops, return_exceptions=True)
        left = holders_of(cluster, path)
        assert len(left) >= fewest
        if gap and trouble == "each is asked for the other":
            assert left == [second]

    play(script, Shape(domains=7, spares=1))


def test_a_node_does_not_rebuild_a_fragment_while_its_deletion_waits_for_a_hung_disk() -> None:
    """The deletion can no longer be stopped, so it would take the rebuilt file."""

    async def script(cluster: Cluster, history: History) -> None:
        async def ask(request: Message) -> None:
            with pytest.raises(RefusedError):
                await Client(TOKEN).call(address_of(cluster, "node0"), request, Done)

        rebuilds, record_copies = record(cluster, Rebuild), record(cluster, PutRecordCopies)
        paths, reports = await leave_surplus(cluster, history), record(cluster, NodeReport)
        await asyncio.sleep(2)
        cluster.kill("coordinator0")
        fragment, drive = rebuilds[0].fragment, cluster.drives["node0"]
        notes = (note for each in record_copies for note in each.record_copies if note.key == "run.main")
        note = max(notes, key=lambda each: each.version)
        (path,) = (each for each in paths if f"{fragment.segment.id:016x}" in each)
        _, other = holders_of(cluster, path)
        process = cluster.new_process("old leader", "desk")
        process.spawn(ask(DropDuplicates(fragment, note.term, address_of(cluster, other), ticket_of(reports, "node0"))))
        await next_message(cluster, "Inspected", 1)
        drive.is_hung = True
        await asyncio.wait_for(process.spawn(ask(rebuilds[0])), 10)

    play(script, Shape(domains=7, spares=1))


@pytest.mark.parametrize("trouble", ["rotten", "silent"])
def test_a_read_turns_to_the_duplicate_of_a_fragment_that_it_cannot_do_without(trouble: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        rebuilds = record(cluster, Rebuild)
        paths = await leave_surplus(cluster, history)
        await asyncio.sleep(2)
        cluster.kill("coordinator0")
        fragment, segment = rebuilds[0].fragment, rebuilds[0].fragment.segment
        (path,) = (each for each in paths if f"{segment.id:016x}" in each)
        holders = [(fragment.index, address_of(cluster, node)) for node in holders_of(cluster, path)]
        holders += rebuilds[0].holders[: segment.k - 1]
        if trouble == "rotten":
            file = dict(cluster.drives["node0"].root.durable_files())[path]
            file.data, file.is_rotten = bytes(len(file.data)), True
        else:
            cluster.power_off(cluster.nodes["node0"])

        async def read() -> None:
            blocks = segment.section(0)
            out = memoryview(bytearray(segment.plain_size(blocks)))
            await SegmentReader(Client(TOKEN)).read(fragment.save, Placement(segment, holders), blocks, out)

        await asyncio.wait_for(cluster.new_process("reader", "desk").spawn(read()), 5)

    play(script, Shape(domains=7, spares=1))


def test_an_aging_store_keeps_only_what_it_was_told_to() -> None:
    first, *_, last = play(partial(months.live, days=7, saves_a_day=4), months.SHAPE)
    assert last["commits so far"] == 28 and last["saves on disk"] == 8 and last["fragments"] <= 8 * 18
    assert last["node tasks"] <= first["node tasks"] + 2 and last["idle messages a second"] < 130


def test_status_reports_the_space_in_folders_that_the_catalog_never_issued() -> None:
    async def unissued(cluster: Cluster) -> tuple[dict[str, int], list[str]]:
        await asyncio.sleep(3)
        status = await call(cluster, GetStatus(), Status)
        sizes = {node.name: node.unissued_bytes for node in status.nodes if node.unissued_bytes}
        return sizes, [each.cause for each in status.warnings if each.code == "unissued_folders"]

    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        assert await unissued(cluster) == ({}, [])
        for node, path in [
            ("node0", "other/1/a"),
            ("node0", "other/1/b"),
            ("node0", "main/2/a"),
            ("node1", "main/9/a"),
        ]:
            plant(cluster, node, f"{ROOT}/saves/{path}")
        sizes, (warning,) = await unissued(cluster)
        assert sizes == {"node0": 51, "node1": 17} and "saves/main/2, saves/main/9, saves/other/1." in warning
        await finish(start(cluster, history, Action("restore"), Action("save")))  # this issues the serial 2
        assert (await unissued(cluster))[0] == {"node0": 34, "node1": 17}
        cluster.drives["node0"].watchers.clear()  # the auditor would take the operator's deletion for the node's
        Mount(cluster.drives["node0"]).remove_tree(Path(f"{ROOT}/saves/other"))
        assert (await unissued(cluster))[0] == {"node1": 17}

    play(script, Shape(domains=3))
