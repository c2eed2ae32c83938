"""Somebody else has filled the disks of an idle store, so no node has refused a record copy yet."""

import asyncio

import pytest

from shardline.errors import RefusedError
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Remove, Rewind
from simulation.cases.test_kept import call, keep
from simulation.cases.test_snapshots import restored_step
from simulation.cases.test_stuck_commits import set_full
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop


@pytest.mark.parametrize(
    "verb", [Remove("main", [1, 2, 3], False, "run"), Rewind("main", 2, False)], ids=["rm", "rewind"]
)
def test_a_verb_that_changes_the_latest_step_is_refused_and_blocks_nothing(verb: Remove | Rewind) -> None:
    async def script() -> None:
        cluster.start_servers()
        await keep(cluster, history, 3)
        await asyncio.sleep(5)
        set_full(cluster, True)
        with pytest.raises(RefusedError, match="can take no record copy"):
            await call(cluster, verb, Done)
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        assert await restored_step(cluster, history) == 3
        await call(cluster, Remove("main", [1], False), Done)

    cluster, history = Cluster(Loop(0), Shape(domains=3)), History()
    cluster.loop.run(script())
