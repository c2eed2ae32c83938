"""`shardline node`"""

from pathlib import Path
from typing import Annotated

import typer

from shardline.cli.options import Advertise, Listen, Store, advertised, run_server
from shardline.node.server import Node
from shardline.wire import server
from shardline.wire.config import token_from_environment


def node(
    dir: Annotated[Path, typer.Option(help="Where the fragments go.", file_okay=False)],
    store: Store,
    listen: Listen = "127.0.0.1:7100",
    advertise: Advertise = None,
    name: Annotated[str | None, typer.Option(help="Must outlast the disk. By default, the node's address.")] = None,
) -> None:
    """Run a storage node. It joins the store by itself."""
    token, address = token_from_environment(), advertised(listen, advertise)
    run_server(Node(name or address, dir.absolute()).run(server.listen(listen), address, store, token))
