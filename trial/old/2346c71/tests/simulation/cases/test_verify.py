"""`verify` tells the truth while the store changes."""

import asyncio
from functools import partial
from pathlib import Path
from typing import Any

from shardline.node.server import Node
from shardline.protocol.messages import Message
from shardline.protocol.node_api import Inspect
from shardline.runtime.tasks import in_thread
from simulation.cases.test_kept import keep, ls
from simulation.cases.test_repair_goes_on import start_verify
from simulation.cases.test_upkeep import fragments_on
from simulation.cluster import ROOT, TOKEN, Cluster, Shape
from simulation.disk import Drive, Mount
from simulation.history import History
from simulation.loop import Process
from simulation.network import Listener
from simulation.scenario import play


def test_a_fragment_that_moves_meanwhile_is_not_damaged() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def move(_: Process, __: str, message: Message) -> None:
            if isinstance(message, Inspect) and fragments_on(cluster, "node0"):
                old, new = (cluster.drives[name] for name in ("node0", "new"))
                for path in map(Path, fragments_on(cluster, "node0")):
                    for folder in reversed(path.parents[:3]):
                        Mount(new).make_folder(folder)
                    Mount(new).write(path, memoryview(Mount(old).read(path)), sync=True)
                    new.root.sync_all()
                    old.lose(str(path))

        await keep(cluster, history, 1)
        cluster.nodes["new"], cluster.drives["new"] = "server0", Drive()
        cluster.start("new")
        await asyncio.sleep(2)
        cluster.taps.append(move)
        found = await start_verify(cluster)
        assert fragments_on(cluster, "new") and (found.damaged, found.lacking, found.tolerates) == ({}, 0, 1)

    play(script, Shape(domains=3))


def test_verify_counts_an_address_in_the_domain_of_the_node_that_is_up() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def run_renamed() -> None:
            files = Mount(cluster.drives["node0"], process)
            node = await in_thread(partial(Node, "a", Path(ROOT), TOKEN, domain="server1", files=files))
            listener: Any = Listener(address := cluster.address_of("node0"))
            await node.run(listener, address, cluster.store)

        await keep(cluster, history, 1)
        cluster.kill("node0")
        await asyncio.sleep(2)
        (process := cluster.new_process("renamed", "server0")).spawn(run_renamed())
        await asyncio.sleep(5)
        found = await start_verify(cluster)
        assert (await ls(cluster), found.lacking, found.tolerates) == ([0], 0, 0)

    play(script, Shape(domains=3))
