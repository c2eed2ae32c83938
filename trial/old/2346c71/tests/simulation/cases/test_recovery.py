"""Which nodes a leader and `recover` may believe, once the catalog has been emptied or rolled back."""

import asyncio
from collections.abc import Awaitable, Callable

import pytest

from shardline.errors import UnavailableError
from shardline.format.records import STORE_KEY
from shardline.protocol.coordinator_api import Checkpoints, ListCheckpoints
from shardline.protocol.messages import Message
from shardline.protocol.node_api import PutRecordCopies
from shardline.protocol.operator_api import Recover, Recovered
from simulation.auditor import Auditor
from simulation.cases.test_cases import MODEL, finish, start
from simulation.cases.test_kept import call
from simulation.cluster import Cluster, Shape
from simulation.disk import Drive, Folder
from simulation.history import History
from simulation.loop import Loop, Process
from simulation.programs import Action, Job, Program
from simulation.scenario import _foreign_disk, _traced, play
from simulation.witnesses import durable_note


async def recover_by_force(cluster: Cluster, auditor: Auditor) -> None:
    """The auditor must know that an operator gives up the silent witnesses, for as long as the call takes."""
    auditor.witnesses.recoveries[True] += 1
    assert (await call(cluster, Recover(force=True), Recovered)).is_done
    auditor.witnesses.recoveries[True] -= 1


def play_with_auditor(script: Callable[[Cluster, History, Auditor], Awaitable[None]], shape: Shape) -> None:
    """Commit a step, run the script, and then require that a job restores the latest step and saves again."""
    cluster, history = Cluster(Loop(0), shape), History()

    async def main() -> None:
        auditor = Auditor(cluster, history)
        cluster.start_servers()
        assert await finish(start(cluster, history, Action("save"))) == ["committed"] * 2
        await asyncio.sleep(2)
        await script(cluster, history, auditor)
        assert await finish(start(cluster, history, Action("restore"), Action("save")), 60) == ["committed"] * 2
        assert [*cluster.violations, *history.check()] == []

    with _traced(cluster):
        cluster.loop.run(main())


@pytest.mark.parametrize("real_nodes", ["never called", "called and went down", "one answers"])
def test_recover_does_not_rebuild_an_emptied_catalog_from_the_disks_of_another_store(real_nodes: str) -> None:
    """The other store has two nodes, so by its own record one of them is enough to recover from."""
    disk = _foreign_disk()

    async def script(cluster: Cluster, history: History, auditor: Auditor) -> None:
        for name in ("coordinator0", *cluster.nodes):
            cluster.kill(name)
        cluster.etcd.keys = {}
        auditor.reread_catalog()
        cluster.start("coordinator0")
        if real_nodes != "never called":
            cluster.start_servers()
            await asyncio.sleep(3)
            for name in cluster.nodes:
                if (name, real_nodes) != ("node2", "one answers"):
                    cluster.kill(name)
        cluster.foreign_drives["node0"], stray = Drive(), Drive()
        cluster.foreign_drives["node0"].root, stray.root = disk.after_power_cut(), disk.after_power_cut()
        cluster.start("node0")
        cluster.start_node("stray", "node2", "stray:7100", stray, cluster.store)
        await asyncio.sleep(3)
        with pytest.raises(UnavailableError, match="another store"):
            await call(cluster, Recover(force=False), Recovered)
        cluster.kill("stray")
        cluster.start_servers()
        await asyncio.sleep(10)
        assert (await call(cluster, Recover(force=False), Recovered)).left_out == ["node0 at server0:7100"]

    play_with_auditor(script, Shape(domains=4))


def test_an_emptied_node_does_not_make_one_foreign_disk_enough_to_recover_a_store_of_three() -> None:
    disk = _foreign_disk()

    async def script(cluster: Cluster, history: History) -> None:
        cluster.drives["node0"].root = disk.after_power_cut()
        for name in ("coordinator0", "node0", "node1"):
            cluster.start(name)
        await asyncio.sleep(3)
        with pytest.raises(UnavailableError, match="another store"):
            await call(cluster, Recover(force=False), Recovered)

    cluster = Cluster(Loop(0), Shape(domains=3))
    cluster.loop.run(script(cluster, History()))


@pytest.mark.parametrize("has_committed", [False, True])
def test_the_leader_does_not_wait_for_more_votes_on_a_lost_term_once_every_node_has_answered(
    has_committed: bool,
) -> None:
    """Three of six witnesses agree with the rolled-back catalog, two know a later term, and one has no records.

    The seventh node is no witness, and agrees too. So the two are neither believed nor outvoted.
    """

    async def script(cluster: Cluster, history: History, auditor: Auditor) -> None:
        cluster.kill("node6")
        await asyncio.sleep(5)
        cluster.kill("coordinator0")
        before = dict(cluster.etcd.keys)
        for name in ("node3", "node4", "node5"):
            cluster.drives[name].is_read_only = True
        cluster.start("coordinator0")
        await asyncio.sleep(5)
        if has_committed:
            for name in ("node3", "node4", "node5"):
                cluster.kill(name)
            program = Program([Action("save")], 1, overwrite=True, first_step=10)
            assert await finish(Job(cluster, history, MODEL, program), 60) == ["committed"]
        for name in ("coordinator0", *cluster.nodes):
            cluster.kill(name)
        for drive in cluster.drives.values():
            drive.is_read_only = False
        cluster.etcd.keys = before
        auditor.reread_catalog()
        cluster.drives["node0"].root = Folder()  # it has no vote either if a leader has had it drop that term
        cluster.start_servers()
        if has_committed:
            await asyncio.sleep(20)
            with pytest.raises(UnavailableError, match="only record copies of a commit"):
                await call(cluster, ListCheckpoints(), Checkpoints)
            for name in sorted(cluster.nodes.keys() - {"node1", "node2"}):  # as docs/operations.md says
                cluster.kill(name)
            await asyncio.sleep(2)
            await recover_by_force(cluster, auditor)
            cluster.start_servers()

    play_with_auditor(script, Shape(domains=7))


@pytest.mark.parametrize("when", ["before the record is sent", "while it is written"])
def test_an_emptied_node_does_not_keep_the_record_of_the_store_without_those_of_the_runs(when: str) -> None:
    """A leader takes a node that has the store's record for one that has caught up, and lets it vouch for a catalog."""

    async def script(cluster: Cluster, history: History) -> None:
        def watch(sender: Process, target: str, message: Message) -> None:
            keys = [each.key for each in message.record_copies] if isinstance(message, PutRecordCopies) else []
            if target == "server0" and keys == [STORE_KEY]:  # it comes alone when the change is finished
                cluster.taps.remove(watch)
                is_sent.set()

        await finish(start(cluster, history, Action("save")))
        await asyncio.sleep(2)
        drive, is_sent = cluster.drives["node0"], asyncio.Event()
        drive.sync_seconds = 0.05
        cluster.taps.append(watch)
        cluster.kill("node3")  # the leader changes the witnesses
        await is_sent.wait()
        cluster.processes["coordinator0"].pause()  # or its next poll would find out, and close the gap
        if when == "before the record is sent":
            drive.root = Folder()
        await asyncio.sleep(0.02)
        if when == "while it is written":
            drive.root = Folder()
        cluster.kill("coordinator0")
        await asyncio.sleep(2)
        assert not durable_note(drive.root, STORE_KEY)
        cluster.start_servers()
        assert await finish(start(cluster, history, Action("restore"), Action("save")), 60) == ["committed"] * 2
        assert durable_note(drive.root, STORE_KEY)

    play(script, Shape(domains=4))
