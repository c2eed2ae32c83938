"""The leader's work, counted, when many call it at once or the store has a long past."""

import asyncio
from typing import Any

import pytest

from shardline.errors import CatalogLostError
from shardline.protocol.coordinator_api import Find, Found, HostStatus, Watch
from shardline.protocol.messages import Message
from shardline.protocol.node_api import NodeReport
from shardline.protocol.operator_api import Recover, Recovered
from simulation.cases.test_cases import MODEL, finish, start
from simulation.cases.test_kept import call
from simulation.cluster import Cluster, Shape
from simulation.faults import among
from simulation.history import History
from simulation.loop import Loop, Process
from simulation.programs import Action, Job, Model, Program


async def lose_the_catalog(cluster: Cluster) -> None:
    cluster.kill("coordinator0")
    cluster.etcd.keys = {}
    cluster.start("coordinator0")
    await asyncio.sleep(5)


@pytest.mark.parametrize("is_lost", [False, True])
def test_many_callers_share_their_reads_of_the_catalog(is_lost: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    """They are the ranks of a `dcp.load`, or hosts that ask again and again while the catalog is lost."""
    cluster, history = Cluster(Loop(0), Shape(domains=3)), History()
    answer, paths = cluster.etcd.answer, list[str]()

    def count(path: str, request: Any) -> tuple[int, Any]:
        paths.append(path)
        return answer(path, request)

    async def script() -> None:
        cluster.start_servers()
        await finish(start(cluster, history, Action("save")))
        if is_lost:
            await lose_the_catalog(cluster)
        monkeypatch.setattr(cluster.etcd, "answer", count)
        calls = (call(cluster, Find(MODEL.run, None), Found) for _ in range(100))
        answers = await asyncio.gather(*calls, return_exceptions=True)
        assert {type(each) for each in answers} == {CatalogLostError if is_lost else Found}
        assert paths.count("/v3/kv/range") < 20

    cluster.loop.run(script())


def test_a_host_calls_no_more_than_twice_a_second_while_the_catalog_is_lost() -> None:
    sent: list[Message] = []

    async def script() -> None:
        cluster.start_servers()
        job = start(cluster, history, Action("save"), Action("save", 60))
        assert await job.on_outcome.until(lambda: len(job.outcomes) == 2, 20)
        await lose_the_catalog(cluster)
        with among(cluster.taps, lambda _, target, message: sent.append(message)):
            await asyncio.sleep(10)
        assert 0 < sum(isinstance(each, Watch | HostStatus) for each in sent) <= 20

    cluster, history = Cluster(Loop(0), Shape(domains=3)), History()
    cluster.loop.run(script())


def test_launches_that_gave_up_while_the_catalog_was_lost_do_not_hold_up_the_next_one() -> None:
    async def script() -> None:
        cluster.start_servers()
        await finish(start(cluster, history, Action("save")))
        await lose_the_catalog(cluster)
        refused = [start(cluster, history, Action("restore")) for _ in range(30)]
        await asyncio.sleep(3)
        assert all(job.is_over and "CatalogLostError" in job.errors[0] for job in refused)
        cluster.etcd.write_seconds = 0.5
        assert (await call(cluster, Recover(force=False), Recovered)).is_done
        await asyncio.sleep(4)
        await finish(start(cluster, history, Action("restore")), 5)
        record, _ = cluster.etcd.keys[b"shardline/records/run.main"]
        assert not any(job.launch.name.encode() + b"\xa5epoch" in record for job in refused)

    cluster, history = Cluster(Loop(0), Shape(domains=3)), History()
    cluster.loop.run(script())


def test_the_polls_of_an_idle_store_do_not_grow_with_the_names_of_old_runs() -> None:
    listed: list[int] = []

    def count(_: Process, target: str, message: Message) -> None:
        if isinstance(message, NodeReport):
            listed.append(len(message.record_versions))

    async def script() -> None:
        cluster.start_servers()
        for number in range(40):
            await finish(Job(cluster, history, Model(f"sweep-{number}"), Program([], 1, read_only=True)))
        await asyncio.sleep(5)
        with among(cluster.taps, count):
            await asyncio.sleep(5)
        if min(listed) >= 40:
            raise OverflowError(f"Nothing has changed, yet each of {len(listed)} polls listed {min(listed)} records.")

    cluster, history = Cluster(Loop(0), Shape(domains=3)), History()
    cluster.loop.run(script())
