"""`verify` while nodes are restarted one after another."""

import asyncio

from simulation.cases.test_kept import keep
from simulation.cases.test_repair_goes_on import start_verify
from simulation.cluster import Cluster, Shape
from simulation.faults import next_message
from simulation.history import History
from simulation.scenario import play


def test_verify_asks_again_a_node_that_has_come_back() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        for drive in cluster.drives.values():
            drive.read_seconds = 2
        verifying = start_verify(cluster)
        assert await next_message(cluster, "Inspect", 60)
        for node in ("node0", "node1"):
            await asyncio.sleep(0.2)
            cluster.kill(node)
            cluster.start(node)
        found = await verifying
        assert (found.silent, found.lacking, found.tolerates) == (set(), 0, 1)

    play(script, Shape(domains=3))
