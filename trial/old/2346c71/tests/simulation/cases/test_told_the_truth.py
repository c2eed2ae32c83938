"""What `status`, the metrics and the verbs tell an operator."""

import asyncio
from typing import Any

import pytest

from shardline.admin.client import Admin
from shardline.coordinator.leader import Leader
from shardline.errors import NotFoundError, RefusedError
from shardline.limits import RESERVED_BYTES
from shardline.protocol import coordinator_api as api
from shardline.protocol.messages import Done, Message
from shardline.protocol.operator_api import Drain, GetStatus, Remove, Status
from simulation.cases.test_cases import MODEL, finish
from simulation.cases.test_drain import add_spare, drained
from simulation.cases.test_kept import call, keep
from simulation.cases.test_room import save
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play


@pytest.mark.parametrize(("times", "problems"), [(1.15, ["disks_full"]), (1.6, [])])
def test_status_counts_the_parity_of_the_next_save(times: float, problems: list[str]) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await save(cluster, history, 1, model := Model("large", (1024, 1024)))
        size = (await call(cluster, api.Find(model.run, None), api.Found)).checkpoint.size
        for drive in cluster.drives.values():
            drive.capacity = drive.root.size() + RESERVED_BYTES + int(times * size / 6)
        await asyncio.sleep(5)
        assert [each.code for each in (await call(cluster, GetStatus(), Status)).problems] == problems

    play(script, Shape(domains=6))


def test_a_leader_that_has_lost_all_nodes_does_not_count_as_serving(monkeypatch: pytest.MonkeyPatch) -> None:
    leaders, run = list[Leader](), Leader.run
    monkeypatch.setattr(Leader, "run", lambda leader: leaders.append(leader) or run(leader))  # type: ignore[func-returns-value]

    async def script(cluster: Cluster, history: History) -> None:
        async def serving() -> object:
            return next(each.values for each in leaders[-1].metrics() if each.name == "serving")

        await keep(cluster, history, 1)
        assert await cluster.processes["coordinator0"].spawn(serving())
        for node in cluster.nodes:
            cluster.kill(node)
        await asyncio.sleep(30)
        assert not await cluster.processes["coordinator0"].spawn(serving())
        cluster.start_servers()

    play(script, Shape(domains=3))


@pytest.mark.parametrize("moment", ["before the request", "during the request"])
def test_a_step_that_retention_retires_is_not_removed_as_lost(moment: str, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = Job(cluster, history, MODEL, Program([Action("save", after_seconds=2)] * 3, 1, keep_last=2))
        await job.changed.until(lambda: len(job.outcomes) == 2, 20)
        oldest = (await call(cluster, api.ListSteps("main"), api.Steps)).steps[0]

        async def learn_slowly(*_: object) -> None:
            await asyncio.sleep(2.8)

        class Caller:
            async def call(self, request: Message, reply_type: Any, *_: object) -> Any:
                if isinstance(request, Remove) and moment == "before the request":
                    await finish(job)
                return await call(cluster, request, reply_type)

        with monkeypatch.context() as patch, pytest.raises(NotFoundError):
            if moment == "during the request":
                patch.setattr("shardline.coordinator.nodes.registry.NodeRegistry.learn", learn_slowly)
            patch.setattr(Admin, "converse", lambda _, conversation: conversation(Caller()))
            removal: Any = Admin(cluster.store, "token").remove("main", [oldest], lost=True)
            await removal
        await finish(job)

    play(script, Shape(domains=3))


def test_rm_lost_names_a_remedy_that_works_where_drain_is_refused() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        serial = (await call(cluster, api.Find("main", None), api.Found)).checkpoint.serial
        for node in (gone := ["node0", "node1", "node2"]):
            cluster.kill(node)
        await asyncio.sleep(10)
        with pytest.raises(RefusedError, match="empty disk under its --name"):
            await call(cluster, Remove("main", [serial], True, "lost"), Done)
        for node in gone:
            cluster.start(node)

    play(script, Shape(domains=6))


def test_a_join_that_waits_for_the_catalog_blames_no_rank() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        cluster.etcd.write_seconds = 2.5
        job = Job(cluster, history, MODEL, Program([Action("restore")], 1, read_only=True, timeout=1))
        assert await job.changed.until(lambda: job.is_over, 20)
        cluster.etcd.write_seconds = 0
        assert [error.partition("(")[0] for error in job.errors] == ["UnavailableError"]

    play(script, Shape(domains=3))


class StillDown(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=StillDown, reason="One of two witnesses cannot replace the other by itself.")
def test_a_store_of_two_domains_saves_again_once_its_dead_node_is_replaced_and_drained() -> None:
    found = []

    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        cluster.kill("node1")
        add_spare(cluster, "server2")
        await asyncio.sleep(10)
        await call(cluster, Drain("node1", True), Done)
        await asyncio.sleep(120)
        found.extend([await drained(cluster), (await call(cluster, GetStatus(), Status)).problems])
        cluster.start("node1")

    play(script, Shape(domains=2))
    if found != [["node1"], []]:
        raise StillDown(found)
