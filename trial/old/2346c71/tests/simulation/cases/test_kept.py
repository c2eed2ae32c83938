"""What the leader says and does while it has many checkpoints to hear of, or one is on its way out."""

import asyncio
from typing import Any

import pytest

from shardline.errors import UnavailableError
from shardline.protocol import coordinator_api as api
from shardline.protocol.messages import Done, Message
from shardline.protocol.node_api import GetRecords, Rebuild
from shardline.protocol.operator_api import GetStatus, Keep, Status
from shardline.rpc.client import Client, LeaderClient, R
from shardline.runtime.tasks import cancel_all
from simulation.cases.test_cases import MODEL, finish, start
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.history import History
from simulation.programs import Action, Job, Program
from simulation.scenario import play

KEPT = 80


async def call(cluster: Cluster, request: Message, reply_type: type[R]) -> R:
    async def run() -> R:
        client = Client(TOKEN)
        try:
            return await LeaderClient(client, cluster.store, patience=30).call(request, reply_type)
        finally:
            client.close()

    return await cluster.new_process(f"command{cluster.random.random()}", "desk").spawn(run())


async def ls(cluster: Cluster) -> list[int | None]:
    return [each.tolerates for each in (await call(cluster, api.ListCheckpoints(), api.Checkpoints)).checkpoints]


async def keep(cluster: Cluster, history: History, count: int) -> None:
    await finish(Job(cluster, history, MODEL, Program([Action("save")] * count, 1, keep_last=count)), 600)


def record(cluster: Cluster, kind: Any) -> list[Any]:
    sent: list[Any] = []
    cluster.taps.append(lambda _, __, message: sent.append(message) if isinstance(message, kind) else None)
    return sent


def test_a_new_leader_restores_before_it_has_heard_of_all_and_takes_the_rest_for_neither_lost_nor_safe() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, KEPT)
        rebuilds = record(cluster, Rebuild)
        cluster.kill("coordinator0")
        cluster.network.delays["coordinator0"] = 0.1  # so that 80 pages take a while
        cluster.start("coordinator0")
        assert (await call(cluster, GetStatus(), Status)).repair.unchecked == KEPT
        await finish(start(cluster, history, Action("restore")))
        assert None in await ls(cluster)
        while (listed := await ls(cluster)) != [2] * KEPT:
            status = await call(cluster, GetStatus(), Status)
            assert not (status.problems or status.repair.lacking or rebuilds) and set(listed) <= {None, 1, 2}
        reads = record(cluster, GetRecords)
        assert await ls(cluster) == [2] * KEPT and not reads

    play(script, Shape(domains=6, page_saves=1))


def test_a_node_that_starts_again_causes_no_repair_of_what_it_has_yet_to_list() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 20)
        rebuilds = record(cluster, Rebuild)
        cluster.kill("node0")
        cluster.network.delays["server0"] = 0.2
        cluster.start("node0")
        for _ in range(30):
            assert set(await ls(cluster)) <= {1, 2}
            await asyncio.sleep(0.5)
        assert await ls(cluster) == [2] * 20 and not rebuilds

    play(script, Shape(domains=6, page_saves=1))


def test_a_step_that_is_being_retired_raises_no_alarm() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def watch() -> None:
            while True:
                seen.extend(await ls(cluster))

        seen: list[int | None] = []
        cluster.drives["node5"].sync_seconds = 0.3  # the others delete while the leader waits for its note
        watchers = [asyncio.create_task(watch()) for _ in range(3)]
        await finish(Job(cluster, history, MODEL, Program([Action("save")] * 10, 1, keep_last=1)), 600)
        await cancel_all(watchers)
        assert seen and set(seen) <= {1, 2}

    play(script, Shape(domains=6))


def test_a_leader_that_was_held_up_drops_a_request_that_has_timed_out() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def give_up() -> None:
            leader = LeaderClient(Client(TOKEN), cluster.store, silence_seconds=0.5)
            (step,) = (await leader.call(api.ListSteps(MODEL.run), api.Steps)).steps  # which leaves a connection open
            cluster.processes["coordinator0"].pause()
            with pytest.raises(UnavailableError):
                await leader.call(Keep(MODEL.run, step, True), Done)

        await keep(cluster, history, 1)
        await cluster.new_process("command", "desk").spawn(give_up())
        await asyncio.sleep(0.5)
        cluster.processes["coordinator0"].resume()
        await asyncio.sleep(3)
        assert not (await call(cluster, api.ListCheckpoints(), api.Checkpoints)).checkpoints[0].kept

    play(script, Shape(domains=2))
