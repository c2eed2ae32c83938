"""An excuse must end with its cause, or it hides every later violation of its kind."""

import asyncio
from types import SimpleNamespace
from typing import cast
from unittest import mock

import msgspec
import pytest

from shardline.errors import CatalogLostError, ShardlineError
from shardline.format.records import STORE_KEY, Quorum, RecordCopy, Store
from shardline.protocol.coordinator_api import Checkpoints, ListCheckpoints
from shardline.rpc.client import Client
from simulation.auditor import Auditor
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.copies import COPY, rehearsed
from simulation.disk import Drive, Folder
from simulation.etcd import MEMBERS
from simulation.history import History
from simulation.loop import Loop
from simulation.operators import Operator
from simulation.programs import Action, Job, Model, Program
from simulation.progress import Progress
from simulation.scenario import play
from simulation.witnesses import Witnesses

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


def test_a_leader_that_has_found_its_catalog_sound_tells_no_waiting_caller_that_it_is_lost() -> None:
    """The auditor fails this if such an answer follows the leader's first new record."""

    async def script(cluster: Cluster, history: History) -> None:
        job, copy, errors = Job(cluster, history, MODEL, Program([Action("save")], 1)), Drive(), []
        await job.changed.until(lambda: job.is_over, 60)
        copy.root = rehearsed(cluster.drives["node0"].root, cluster.random) or Folder()
        for name in ("coordinator0", *cluster.nodes):
            cluster.kill(name)
        cluster.drives["node1"].root, cluster.drives["node2"].root = Folder(), Folder()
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


@pytest.mark.parametrize("is_held", [True, False])
def test_the_auditor_knows_a_former_quorum_whose_witnesses_are_listed_in_another_order(is_held: bool) -> None:
    """`recover --force` lists them by name, and a leader in the order of their first calls."""
    cluster = Cluster(Loop(0), Shape(domains=4))
    witnesses = Witnesses(cluster)
    four, reordered, three = (
        Quorum({name: cluster.nodes[name] for name in names}, 2, 1)
        for names in (reversed(cluster.nodes), cluster.nodes, list(cluster.nodes)[:3])
    )
    stores = [Store(quorum=four), Store(quorum=three, former_quorum=reordered), Store(quorum=three)]
    with mock.patch.object(witnesses, "_version_on", return_value=2 if is_held else 1):
        for version, store in enumerate(stores, 1):
            witnesses.check(RecordCopy("id", STORE_KEY, version, msgspec.msgpack.encode(store)), is_recovered=False)
    assert [each.name for each in cluster.violations] == ([] if is_held else ["unsafe quorum"])
