"""`shardline node`"""

from pathlib import Path
from typing import Annotated

import typer

from shardline.cli.options import Store
from shardline.cli.serving import Advertise, Listen, Logs, Metrics, advertised
from shardline.daemon.serving import LogFormat, begin_logging, run_server
from shardline.errors import InvalidInputError
from shardline.node.server import Node
from shardline.rpc import server
from shardline.rpc.auth.tokens import server_token_from_environment
from shardline.rpc.config import parse_store


def node(
    dir: Annotated[Path, typer.Option(help="Where the fragments go.", file_okay=False)],
    store: Store,
    domain: Annotated[
        str, typer.Option(help="Nodes that fail together share a domain: name the physical server, or its rack.")
    ],
    listen: Listen = "127.0.0.1:7100",
    advertise: Advertise = None,
    name: Annotated[str | None, typer.Option(help="Must outlast the disk. By default, the node's address.")] = None,
    metrics: Metrics = None,
    log_format: Logs = LogFormat.TEXT,
) -> None:
    """Run a storage node. It joins the store by itself."""
    begin_logging(log_format)
    token, address = server_token_from_environment(), advertised(listen, advertise)
    parse_store(store)
    if not (domain.strip() and domain.isprintable()):
        raise InvalidInputError(f"{domain!r} cannot name a domain. Give --domain the name of the physical server.")
    role = Node(name or address, dir.absolute(), token, domain=domain)
    listener = server.listen(listen)
    run_server(lambda: role.run(listener, address, store), metrics, role.metrics)
