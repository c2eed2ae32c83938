"""An excuse must end with its cause, or it hides every later violation of its kind."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from typing import cast

import pytest

from shardline.errors import CatalogLostError, ShardlineError
from shardline.node.identity import TERM_FILE
from shardline.protocol.messages import Done
from shardline.protocol.node_api import RecordList
from shardline.protocol.operator_api import Drain
from shardline.protocol.query_api import Checkpoints, ListCheckpoints
from shardline.protocol.restore_api import GetManifestHeader
from shardline.rpc.client import Client
from simulation.auditor import Auditor
from simulation.cluster import ROOT, TOKEN, Cluster, Shape
from simulation.copies import COPY, rehearsed
from simulation.disk import Drive, Folder, Mount
from simulation.drills import Drill, keeps_a_last_copy
from simulation.etcd import MEMBERS
from simulation.history import History
from simulation.loop import Loop
from simulation.operators import Operator
from simulation.programs import Action, Job, Model, Program
from simulation.progress import Progress
from simulation.scenario import play
from simulation.snapshot_checks import launches_on
from simulation.stories import tell

MODEL = Model("main")


@pytest.mark.parametrize("is_emptied", [True, False])
def test_a_lost_catalog_excuses_nothing_once_it_is_recovered(is_emptied: bool) -> None:
    cluster, history = Cluster(Loop(0), Shape(domains=3)), History()

    async def script() -> None:
        async def train() -> None:
            job = Job(cluster, history, MODEL, Program([Action("restore"), Action("save")], 1))
            assert await job.changed.until(lambda: job.is_over, 60) and job.outcomes == ["committed"]

        auditor, etcd = Auditor(cluster, history), cluster.etcd
        operator = Operator(cluster, history, auditor, [MODEL])
        cluster.start_servers()
        await train()
        old = ({}, 1) if is_emptied else (dict(etcd.keys), etcd.revision)
        await train()
        etcd.keys, etcd.revision = old
        auditor.reread_catalog()
        await asyncio.sleep(5)
        assert await operator.ls() is None and cluster.excused["lost catalog"]
        await train()
        assert not cluster.violations
        auditor.doubts.judge(cluster.leader())
        assert cluster.violations.pop().name == "storm: false catalog loss"

    cluster.loop.run(script())


def test_a_catalog_stays_lost_while_a_write_that_it_has_lost_is_on_its_way_to_the_nodes() -> None:
    async def script(story):
        await story.begin()
        etcd, backup = story.cluster.etcd, story.backup()
        story.set_disks(story.cluster.nodes, is_hung=True)
        drain = asyncio.create_task(story.call(Drain("node0", True), Done, seconds=0))
        await asyncio.sleep(1)
        etcd.keys = backup
        story.auditor.reread_catalog()
        story.auditor.doubts.note_write()  # as for another run, before the leader has noticed
        story.set_disks(story.cluster.nodes, is_hung=False)
        await asyncio.gather(drain, asyncio.sleep(10), return_exceptions=True)
        assert await story.steps() is None and story.cluster.excused["lost catalog"]

    tell(script, Shape(domains=3))


def test_a_leader_that_has_found_its_catalog_sound_tells_no_waiting_caller_that_it_is_lost() -> None:
    """The auditor fails this if such an answer follows the leader's first new record."""

    async def script(cluster: Cluster, history: History) -> None:
        job, copy, errors = Job(cluster, history, MODEL, Program([Action("save")], 1)), Drive(), []
        await job.changed.until(lambda: job.is_over, 60)
        copy.root = rehearsed(cluster.drives["node0"].root, cluster.random) or Folder()
        for name in ("coordinator0", *cluster.nodes):
            cluster.kill(name)
        cluster.drives["node1"].root = Folder()
        for name in ("coordinator0", "node1", "node2"):
            cluster.start(name)
        await asyncio.sleep(3)
        cluster.start_node(COPY, "node0", "stray:7100", copy, cluster.store)
        await asyncio.sleep(10)
        cluster.network.delays.update(dict.fromkeys(MEMBERS, 0.1))
        laptop, client = cluster.new_process("operator", "laptop"), Client(TOKEN)

        async def ls() -> None:
            try:
                await client.call("coordinator0:7000", ListCheckpoints(), Checkpoints)
            except ShardlineError as error:
                errors.append(type(error))

        for turn in range(400):
            if turn == 100:
                cluster.kill(COPY)
                cluster.start("node0")
            laptop.spawn(ls())
            await asyncio.sleep(0.02)
        assert CatalogLostError in errors and len(errors) < 350

    play(script, Shape(domains=3))


@pytest.mark.parametrize(
    ("cut", "is_excused"),
    [(("host0", "coordinator1"), True), (("host1", "coordinator1"), False), (("host0", "server0"), False)],
)
def test_only_a_cut_between_the_reader_and_a_coordinator_excuses_an_expired_pin(
    cut: tuple[str, str], is_excused: bool
) -> None:
    cluster = Cluster(Loop(0), Shape(domains=3, hosts=2, coordinators=2, pin_seconds=4))
    cluster.network.cuts.append(({cut[0]}, {cut[1]}))
    reader = SimpleNamespace(errors=["PinExpiredError()"], launch=SimpleNamespace(hosts={"host0"}))
    progress = SimpleNamespace(_cluster=cluster)
    assert Progress._was_pin_too_short(cast(Progress, progress), cast(Job, reader)) == is_excused


def test_a_dead_save_is_excused_only_on_a_node_that_has_set_its_record_aside() -> None:
    async def script(story):
        await story.begin(keep_last=1)
        before = story.files("node0")
        await story.commit(keep_last=1)
        await asyncio.sleep(5)
        story.kill("node0", "node1")
        for name in ("node0", "node1"):
            Mount(story.cluster.drives[name]).make_folder(Path(ROOT, "saves", MODEL.run, "1"))
        (files := Mount(story.cluster.drives["node0"])).make_folder(aside := Path(ROOT, "aside"))
        (file := files.create(aside / "old")).append(memoryview(before[f"{ROOT}/notes/run.{MODEL.run}"]))
        file.sync(), file.close(), files.sync_folder(aside), files.sync_folder(aside.parent)
        assert list(story.auditor.garbage(["node0", "node1"])) == [f"{ROOT}/saves/{MODEL.run}/1 on node1"]

    tell(script, Shape(domains=3))


def test_a_stopping_agent_is_excused_only_while_it_has_the_last_copy_of_a_stranded_part() -> None:
    async def script(story):
        await story.begin()
        cluster, job = story.cluster, story.job(Action("restore"), Action("snapshot"), Action("save", 999), ranks=4)
        assert await job.changed.until(lambda: job.outcomes == ["held"] * 4, 30)
        ranks = {
            host: {part.ranks[0] for part in launches_on(cluster, host)[-1].saves.parts()} for host in cluster.hosts
        }
        lost = [host for host in cluster.hosts if 0 in ranks[host]]
        first, second = (host for host in cluster.hosts if host not in lost)
        cluster.stop_agent(first), cluster.stop_agent(second)
        assert not keeps_a_last_copy(cluster, first)
        for host in lost:
            cluster.power_off(host)
        job.kill()
        await asyncio.sleep(60)
        assert cluster.is_alive(f"agent@{first}") and keeps_a_last_copy(cluster, first)

    tell(script, Shape(domains=3, hosts=4))


def test_a_dead_job_keeps_no_old_snapshot_for_a_silent_reader() -> None:
    async def script(story):
        await story.begin()
        cluster, drill = story.cluster, Drill(story.cluster, story.history, MODEL)
        job = story.job(Action("restore"), Action("snapshot"), Action("snapshot", 5), Action("save", 999), host="host0")
        await asyncio.sleep(2)
        story.job(Action("restore", is_held=True), host="host1", read_only=True)
        await story.until_sent(lambda _, message: isinstance(message, GetManifestHeader), lambda: None)
        cluster.power_off("host1")
        await asyncio.sleep(5)
        job.kill()
        await asyncio.sleep(50)
        assert await story.steps() == [1, 3] and not drill._holders()
        assert not +cluster.excused

    tell(script, Shape(domains=3, hosts=2, pin_seconds=100))


def test_a_node_has_taken_a_term_though_its_file_has_rotted_before_it_could_say_so() -> None:
    async def script(story):
        def rot(sender, _, message):
            if sender.name == "node0" and isinstance(message, RecordList) and message.origin.term.number == 2:
                story.auditor.majorities.note_loss("node0")
                story.cluster.drives["node0"].root.durable_file(f"{ROOT}/{TERM_FILE}").is_rotten = True

        await story.begin()
        story.cluster.taps.insert(0, rot)
        story.kill("node1")
        story.restart("coordinator0")
        await story.commit()

    tell(script, Shape(domains=3))
