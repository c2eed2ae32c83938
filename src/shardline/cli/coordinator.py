"""`shardline coordinator`"""

import socket
from pathlib import Path
from typing import Annotated

import typer

from shardline.catalog import Catalog, EtcdCatalog, SqliteCatalog
from shardline.cli.serving import Advertise, Listen, Logs, Metrics, advertised
from shardline.coordinator.leader import LeaderSettings
from shardline.coordinator.server import Coordinator
from shardline.daemon.serving import LogFormat, begin_logging, run_server
from shardline.limits import PIN_SECONDS
from shardline.rpc import server
from shardline.rpc.auth.tokens import server_token_from_environment
from shardline.runtime.files import close_to_others


def coordinator(
    dir: Annotated[Path, typer.Option(help="Where the embedded catalog goes.", file_okay=False)],
    listen: Listen = "127.0.0.1:7000",
    advertise: Advertise = None,
    nodes: Annotated[int, typer.Option(min=2, help="How many storage nodes it should have, in all domains.")] = 2,
    # With etcd a standby can take over: a save committed 2.2 s after the leader was killed. It is off because SQLite
    # needs no further servers. Turn it on if the store must outlast a coordinator's machine. See journal/failover.md.
    etcd: Annotated[str | None, typer.Option(help="etcd's client URLs, with commas. Needed for a standby.")] = None,
    # This lets the catalog live in an etcd that you run. It is off because a stranger on a dead member's port looks
    # just like such an etcd. Turn it on if nobody else can take those ports. See journal/small-switches.md.
    own_etcd: Annotated[bool, typer.Option("--own-etcd", help="Believe an etcd that Shardline does not run.")] = False,
    pin_seconds: Annotated[
        float, typer.Option(min=1, help="How long a silent reader keeps its checkpoint.")
    ] = PIN_SECONDS,
    metrics: Metrics = None,
    log_format: Logs = LogFormat.TEXT,
) -> None:
    """Run a coordinator. Of several on one etcd, one leads and the others stand by."""
    begin_logging(log_format)
    token, listener = server_token_from_environment(), server.listen(listen)
    dir.mkdir(mode=0o700, parents=True, exist_ok=True)
    if all(path.name.startswith(("catalog.sqlite", "lost+found")) for path in dir.glob("*")):
        close_to_others(dir)  # a folder that holds anything else may be one that other users need
    catalog: Catalog = (
        EtcdCatalog(etcd.split(","), token, needs_gate=not own_etcd) if etcd else SqliteCatalog(dir / "catalog.sqlite")
    )
    for path in dir.glob("catalog.sqlite*"):
        close_to_others(path)
    where = tuple(etcd.split(",")) if etcd else (f"the SQLite file in {dir.absolute()} on {socket.gethostname()}",)
    settings = LeaderSettings(advertised(listen, advertise), nodes, pin_seconds, where, is_catalog_embedded=not etcd)
    role = Coordinator(catalog, settings)
    run_server(lambda: role.run(listener, token), metrics, role.metrics)
