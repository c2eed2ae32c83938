"""What several verbs share."""

import asyncio
import contextlib
import logging
import resource
import socket
from collections.abc import Coroutine
from typing import Annotated, Any

import typer

from shardline.wire.config import parse_address

Store = Annotated[str, typer.Option(envvar="SHARDLINE_STORE", help="The coordinators: shardline://host:port,...")]
Listen = Annotated[str, typer.Option(help="The host:port to listen on.")]
Advertise = Annotated[
    str | None, typer.Option(help="The host:port at which others reach this server, if not --listen.")
]
Timeout = Annotated[float, typer.Option(min=0, help="Seconds to wait for the store.")]


def advertised(listen: str, advertise: str | None) -> str:
    host, port = parse_address(advertise or listen)
    return f"{socket.gethostname()}:{port}" if host in ("0.0.0.0", "::") else advertise or listen


def run_server(main: Coroutine[Any, Any, None]) -> None:
    """Servers have no orderly shutdown: being killed is the case that must work, so it is the only one."""
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(main)
