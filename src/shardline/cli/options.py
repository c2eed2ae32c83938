"""What several verbs share."""

import asyncio
import faulthandler
import gc
import logging
import re
import resource
import socket
import sys
import time
from collections.abc import Coroutine
from typing import Annotated, Any

import typer

from shardline.wire.config import parse_address

log = logging.getLogger(__name__)

_COLLECTION_SECONDS = 10.0
_UNITS = {"": 1, "KB": 10**3, "MB": 10**6, "GB": 10**9, "KiB": 2**10, "MiB": 2**20, "GiB": 2**30}

Store = Annotated[str, typer.Option(envvar="SHARDLINE_STORE", help="The coordinators: shardline://host:port,...")]
Listen = Annotated[str, typer.Option(help="The host:port to listen on.")]
Advertise = Annotated[
    str | None, typer.Option(help="The host:port at which others reach this server, if not --listen.")
]
Timeout = Annotated[float, typer.Option(min=0, help="Seconds to wait for the store.")]
Json = Annotated[bool, typer.Option("--json", help="Print the result as JSON.")]
Run = Annotated[str, typer.Argument(help="The run's name.")]
Step = Annotated[int | None, typer.Option(help="By default, the latest.", min=-(1 << 63), max=(1 << 63) - 1)]


def parse_size(text: str) -> int:
    match = re.fullmatch(r"(\d+(?:\.\d+)?) ?([KMG]i?B|)", text)
    if not match:
        raise typer.BadParameter(f"A size is like 500MB or 2GiB, not {text!r}.")
    return int(float(match[1]) * _UNITS[match[2]])


def advertised(listen: str, advertise: str | None) -> str:
    host, port = parse_address(advertise or listen)
    return f"{socket.gethostname()}:{port}" if host in ("0.0.0.0", "::") else advertise or listen


def run_server(main: Coroutine[Any, Any, None]) -> None:
    """Servers have no orderly shutdown: being killed is the case that must work, so it is the only one."""
    faulthandler.enable()  # a crash in native code would otherwise leave nothing in the log
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    # Collections that walk every waiting connection make a server's work grow faster than its clients do.
    gc.freeze()
    gc.set_threshold(50_000)
    sys.setswitchinterval(0.001)  # the event loop needs the GIL back after every system call
    # Left to itself, the command line library would exit on an interrupt or a broken pipe without a word.
    try:
        asyncio.run(_collecting_garbage(main))
    except KeyboardInterrupt:
        log.info("Interrupted")
    except BrokenPipeError:
        log.exception("The server has failed")
        raise


async def _collecting_garbage(main: Coroutine[Any, Any, None]) -> None:
    """By the clock: every failed request leaves a cycle, and a few small objects in one can hold a large buffer."""

    def collect() -> None:
        started = time.monotonic()
        gc.collect()
        loop.call_later(max(_COLLECTION_SECONDS, 200 * (time.monotonic() - started)), collect)

    loop = asyncio.get_running_loop()
    loop.call_later(_COLLECTION_SECONDS, collect)
    await main
