"""A rewind that leaves the latest step as it is still fences older jobs, and no rollback of the catalog undoes that."""

import asyncio
import contextlib
from typing import Any

import pytest

from shardline.errors import ShardlineError
from simulation.cases.test_catalog_copies import commit
from simulation.cases.test_outages import SHAPE, restart, step_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Cluster
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program
from simulation.worker import Worker


async def rewind(cluster: Cluster, history: History) -> bool:
    """Return whether a new job's rewind to the latest step, or to the start, has returned."""
    restore, returned, is_over = Worker.restore, list[int | None](), asyncio.Event()

    async def restore_with_rewind(self: Worker, state: Any, *_: object) -> int | None:
        with contextlib.suppress(ShardlineError):
            returned.append(await restore(self, state, None, True))
        is_over.set()
        return await asyncio.Future()

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Worker, "restore", restore_with_rewind)
        job = Job(cluster, history, MODEL, Program([Action("restore")], 1))
        await asyncio.wait_for(is_over.wait(), 40)
    job.kill()
    return bool(returned)


def set_read_only(cluster: Cluster, is_read_only: bool) -> None:
    for drive in cluster.drives.values():
        drive.is_read_only = is_read_only


@pytest.mark.parametrize("latest", [None, 1])
def test_it_does_not_return_on_a_fence_that_only_the_catalog_has(latest: int | None) -> None:
    async def script() -> None:
        cluster.start_servers()
        if latest:
            await commit(cluster, history)
        program = Program([Action("restore"), Action("snapshot"), FOR_GOOD], 2, uses_all_hosts=True)
        old = Job(cluster, history, MODEL, program)
        assert await outcomes(old, 1) == ["held"]
        await asyncio.sleep(2)
        backup = dict(cluster.etcd.keys)
        set_read_only(cluster, True)
        has_returned = await rewind(cluster, history)
        cluster.kill("coordinator0")
        cluster.etcd.keys = backup
        set_read_only(cluster, False)
        cluster.start("coordinator0")
        await asyncio.sleep(15)
        old.kill()
        step = await step_of(restart(cluster, history), history, 60)
        assert step == (latest if has_returned else (latest or 0) + 1)

    cluster, history = Cluster(Loop(0), SHAPE), History()
    cluster.loop.run(script())


def test_nor_if_the_older_job_seems_to_have_ended_since_it_may_only_be_cut_off() -> None:
    async def script() -> None:
        cluster.start_servers()
        await commit(cluster, history)
        await asyncio.sleep(5)
        set_read_only(cluster, True)
        assert not await rewind(cluster, history)

    cluster, history = Cluster(Loop(0), SHAPE), History()
    cluster.loop.run(script())


def test_one_that_fences_no_job_needs_no_witnesses() -> None:
    async def script() -> None:
        cluster.start_servers()
        await asyncio.sleep(10)
        set_read_only(cluster, True)
        assert await rewind(cluster, history)

    cluster, history = Cluster(Loop(0), SHAPE), History()
    cluster.loop.run(script())
