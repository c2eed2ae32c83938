"""`shardline coordinator`"""

from pathlib import Path
from typing import Annotated

import typer

from shardline.catalog import Catalog, EtcdCatalog, SqliteCatalog
from shardline.cli.options import Advertise, Listen, advertised, run_server
from shardline.coordinator.reign import Settings
from shardline.coordinator.server import Coordinator
from shardline.wire import server
from shardline.wire.config import token_from_environment


def coordinator(
    dir: Annotated[Path, typer.Option(help="Where the embedded catalog goes.", file_okay=False)],
    listen: Listen = "127.0.0.1:7000",
    advertise: Advertise = None,
    nodes: Annotated[int, typer.Option(min=2, help="How many storage nodes a new store waits for.")] = 2,
    etcd: Annotated[str | None, typer.Option(help="etcd's client URLs, with commas. Needed for a standby.")] = None,
    pin_seconds: Annotated[float, typer.Option(min=1, help="How long a silent reader keeps its checkpoint.")] = 600,
) -> None:
    """Run a coordinator. Of several on one etcd, one leads and the others stand by."""
    token, listener = token_from_environment(), server.listen(listen)
    dir.mkdir(mode=0o700, parents=True, exist_ok=True)
    catalog: Catalog = EtcdCatalog(etcd.split(",")) if etcd else SqliteCatalog(dir / "catalog.sqlite")
    settings = Settings(advertised(listen, advertise), nodes, pin_seconds)
    run_server(Coordinator(catalog, settings).run(listener, token))
