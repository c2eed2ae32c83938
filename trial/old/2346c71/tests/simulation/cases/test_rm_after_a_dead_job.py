"""A job's hosts fall silent during an upload, long before that save's deadline."""

import asyncio

import pytest

from shardline.errors import RefusedError
from shardline.protocol.coordinator_api import ListSteps, Steps
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Remove
from simulation.cases.test_cases import MODEL
from simulation.cases.test_kept import call
from simulation.cluster import Cluster, Shape
from simulation.faults import next_message
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program


def test_the_run_can_be_removed_after_a_minute_and_the_job_is_fenced_if_it_returns() -> None:
    async def script() -> None:
        cluster.start_servers()
        job = Job(cluster, History(), MODEL, Program([Action("save"), Action("save", 5)], 1, save_deadline=3600))
        assert await job.on_outcome.until(lambda: job.outcomes, 60)
        assert await next_message(cluster, "PutFragment", 20)
        cluster.processes["agent@host0"].pause()
        await asyncio.sleep(50)
        with pytest.raises(RefusedError, match="is being written"):
            await call(cluster, Remove(MODEL.run, [1], False, "run"), Done)
        await asyncio.sleep(15)
        await call(cluster, Remove(MODEL.run, [1], False, "run"), Done)
        cluster.processes["agent@host0"].resume()
        assert await job.changed.until(lambda: job.is_over, 60)
        assert job.outcomes[1].startswith("failed")
        assert (await call(cluster, ListSteps(MODEL.run), Steps)).steps == []

    cluster = Cluster(Loop(0), Shape(domains=3))
    cluster.loop.run(script())
