"""A job may roll back with a rewind before the run has any commit."""

import asyncio
import contextlib
from typing import Any

import pytest

from shardline.errors import NotFoundError
from simulation.cases.test_outages import SHAPE, restart, step_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Cluster
from simulation.history import History
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.worker import Worker


@pytest.mark.parametrize("goes_on", [False, True])
def test_a_rewind_before_the_first_commit_returns_and_discards_the_snapshot(
    goes_on: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def rewind(self: Worker, state: Any, step: int | None, _: bool) -> int | None:
            return await restore(self, state, step, self.protocol.has_taken_snapshots)

        restore = Worker.restore
        monkeypatch.setattr(Worker, "restore", rewind)  # the programs rewind only to steps that they name
        actions = [Action("snapshot"), Action("restore"), *[Action("snapshot")] * goes_on, FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, 2, timeout=4, uses_all_hosts=True))
        assert await outcomes(job, 1) == ["held"]
        await asyncio.sleep(6)
        assert not job.errors and [each.ended < cluster.loop.now for each in history.restores] == [True, True]
        job.kill()
        assert await step_of(restart(cluster, history), history, 20) == (2 if goes_on else None)

    play(script, SHAPE)


@pytest.mark.parametrize("step", [None, 7])
def test_it_discards_the_snapshot_of_an_older_job_too_unless_it_names_a_step_and_so_raises(
    step: int | None, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def rewind(self: Worker, state: Any, *_: object) -> int | None:
            with contextlib.suppress(NotFoundError):
                await restore(self, state, step, True)
            has_rewound.set()
            return await asyncio.Future()

        restore, has_rewound = Worker.restore, asyncio.Event()
        old = Job(cluster, history, MODEL, Program([Action("snapshot"), FOR_GOOD], 2, uses_all_hosts=True))
        assert await outcomes(old, 1) == ["held"]
        with monkeypatch.context() as patch:
            patch.setattr(Worker, "restore", rewind)
            new = Job(cluster, history, MODEL, Program([Action("restore")], 1))
            await asyncio.wait_for(has_rewound.wait(), 20)
        old.kill()
        new.kill()
        assert await step_of(restart(cluster, history), history, 20) == (1 if step else None)

    play(script, SHAPE)
