"""An operator's request that was late in the network undoes nothing that has been asked since."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

import pytest

from shardline.errors import RefusedError, UnavailableError
from shardline.protocol.coordinator_api import Checkpoints, Find, Found, ListCheckpoints
from shardline.protocol.messages import Done, Message
from shardline.protocol.operator_api import AnnounceMaintenance, Drain, GetStatus, Keep, Remove, Rewind, Status
from shardline.rpc.client import Client
from shardline.rpc.config import parse_store
from simulation.cases.test_cases import MODEL, finish
from simulation.cases.test_drain import add_spare
from simulation.cases.test_kept import call, keep, record
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.history import History
from simulation.history import Rewind as HistoryRewind
from simulation.loop import Loop
from simulation.programs import Action, Job, Program
from simulation.scenario import play


async def deliver(cluster: Cluster, request: Message) -> None:
    """Send it as it was sent before, as a forwarder does whose link has healed."""

    async def send() -> None:
        with contextlib.closing(Client(TOKEN)) as client, contextlib.suppress(UnavailableError):
            await client.call(parse_store(cluster.store)[0], request, Done)

    await cluster.new_process("forwarder", "desk").spawn(send())


async def look(cluster: Cluster) -> object:
    status = await call(cluster, GetStatus(), Status)
    listed = (await call(cluster, ListCheckpoints(), Checkpoints)).checkpoints
    latest = (await call(cluster, Find("main", None), Found)).checkpoint.step
    return latest, listed, [node.draining for node in status.nodes], status.drained, status.maintenance


@pytest.mark.parametrize("leader", ["the same", "a new one"])
@pytest.mark.parametrize(
    ("first", "second"),
    [
        (Rewind("main", 1, False), Rewind("main", 2, True)),
        (Keep("main", 1, False), Keep("main", 1, True)),
        (Drain("node0", True), Drain("node0", False)),
        (AnnounceMaintenance("server0", 600), AnnounceMaintenance("server0", None)),
    ],
    ids=["rewind", "keep", "drain", "maintenance"],
)
def test_a_late_request_does_not_undo_a_later_one(first: Message, second: Message, leader: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 3)
        add_spare(cluster, "server0")
        await asyncio.sleep(5)
        sent = record(cluster, type(first))
        await call(cluster, first, Done)
        await call(cluster, second, Done)
        if leader == "a new one":
            cluster.kill("coordinator0")
            cluster.start("coordinator0")
        await asyncio.sleep(15)
        before = await look(cluster)
        await deliver(cluster, sent[0])
        assert await look(cluster) == before

    play(script, Shape(domains=3))


@pytest.mark.parametrize("overwrite", [False, True])
@pytest.mark.parametrize("commits", [1, 3])
def test_a_rewind_that_is_tried_again_after_the_restart_s_commits_happens_once(commits: int, overwrite: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 3)
        history.rewinds.append(rewind := HistoryRewind("main", 1, None, cluster.loop.now))
        await call(cluster, request := Rewind("main", 1, overwrite, id=7), Done)
        rewind.ended = cluster.loop.now
        await finish(Job(cluster, history, MODEL, Program([Action("restore"), *[Action("save")] * commits], 1)), 600)
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        await asyncio.sleep(15)
        before = await look(cluster)
        await call(cluster, request, Done)
        assert await look(cluster) == before

    play(script, Shape(domains=3))


@pytest.mark.xfail(strict=True, raises=LookupError, reason="A second command is a second rewind.")
def test_a_rewind_that_an_operator_asks_for_again_spares_the_restarted_job() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 3)
        for rewind_id in (7, 8):
            history.rewinds.append(rewind := HistoryRewind("main", 1, None, cluster.loop.now))
            with contextlib.suppress(RefusedError):
                await call(cluster, Rewind("main", 1, False, id=rewind_id), Done)
            rewind.ended = cluster.loop.now
            if rewind_id == 7:
                actions = [Action("restore"), Action("snapshot"), Action("save", after_seconds=60)]
                Job(cluster, history, MODEL, Program(actions, 1))
                await asyncio.sleep(30)
        await asyncio.sleep(90)
        if (await call(cluster, Find("main", None), Found)).checkpoint.step == 1:
            raise LookupError("The restarted job was fenced.")

    play(script, Shape(domains=3))


def run_unjudged(script: Callable[[Cluster, History], Awaitable[None]]) -> None:
    """The simulator's judge knows only of the releases and removals that its own operator asks for."""

    async def start() -> None:
        cluster.start_servers()
        await script(cluster, History())

    cluster = Cluster(Loop(0), Shape(domains=3))
    cluster.loop.run(start())


def test_a_release_that_is_tried_again_does_not_undo_a_later_keep() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 3)
        await call(cluster, Keep("main", 1, True, id=6), Done)
        await call(cluster, release := Keep("main", 1, False, id=7), Done)
        await call(cluster, Keep("main", 1, True, id=8), Done)
        before = await look(cluster)
        await call(cluster, release, Done)
        assert await look(cluster) == before

    run_unjudged(script)


def test_the_removal_of_a_run_that_is_tried_again_succeeds_beside_a_new_run_of_that_name() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        await call(cluster, removal := Remove("main", [1], False, "run", id=7), Done)
        await keep(cluster, history, 1)
        await call(cluster, removal, Done)
        assert (await call(cluster, Find("main", None), Found)).checkpoint.serial == 2

    run_unjudged(script)
