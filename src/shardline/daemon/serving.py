"""What the processes of all servers share."""

import asyncio
import faulthandler
import gc
import json
import logging
import resource
import socket
import sys
import time
from collections.abc import Callable, Coroutine, Iterable
from datetime import UTC, datetime
from enum import StrEnum
from typing import Any

from shardline.errors import UnavailableError
from shardline.native.library import isal
from shardline.rpc.config import parse_address
from shardline.rpc.metrics import Metric, serve_metrics
from shardline.rpc.server import listen
from shardline.runtime.tasks import TaskScope, reserve_threads

log = logging.getLogger(__name__)

_COLLECTION_SECONDS, _COLLECTION_SECONDS_MAX = 10.0, 120.0
"""Between collections. A process that is paused during one would otherwise put the next off for hours."""
_PORT_SECONDS = 1.0


class LogFormat(StrEnum):
    TEXT = "text"
    JSON = "json"


class _JsonLines(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        when = datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds")
        line = {"time": when, "level": record.levelname, "logger": record.name, "message": record.getMessage()}
        return json.dumps(line | ({"exception": self.formatException(record.exc_info)} if record.exc_info else {}))


def begin_logging(log_format: LogFormat) -> None:
    faulthandler.enable()  # a crash in native code would otherwise leave nothing in the log
    handler = logging.StreamHandler()
    text = logging.Formatter("%(asctime)s %(levelname)s %(message)s")
    handler.setFormatter(_JsonLines() if log_format is LogFormat.JSON else text)
    logging.basicConfig(level=logging.INFO, handlers=[handler])


def run_server(
    main: Callable[[], Coroutine[Any, Any, None]],
    metrics_address: str | None,
    describe: Callable[[], Iterable[Metric]],
    waits_for_port: bool = False,
) -> None:
    """Run a server, which must survive being killed. Only an agent also stops in order, as it may hold a snapshot.

    One that `waits_for_port` serves without metrics meanwhile. A job must not fail because another's agent has that.
    """
    if metrics_address:
        parse_address(metrics_address)
    metrics_listener = listen(metrics_address) if metrics_address and not waits_for_port else None
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    # Collections that walk every waiting connection make a server's work grow faster than its clients do.
    gc.freeze()
    gc.set_threshold(1_000_000)
    sys.setswitchinterval(0.001)  # the event loop needs the GIL back after every system call

    async def serve_on(address: str, background: TaskScope) -> None:
        listener = metrics_listener or await _listen_when_free(address)
        background.keep_running(lambda: serve_metrics(listener, describe))

    async def run() -> None:
        isal()  # a server that lacks it must fail now, and not at its first save
        reserve_threads()
        asyncio.get_running_loop().call_later(_COLLECTION_SECONDS, _collect_garbage)
        background = TaskScope()
        if metrics_address:
            background.spawn(serve_on(metrics_address, background))
        await main()

    # Left to itself, the command line library would exit on an interrupt or a broken pipe without a word.
    try:
        asyncio.run(run())
    except KeyboardInterrupt:
        log.info("Interrupted")
    except Exception:
        log.exception("The server has failed")
        sys.exit(1)


async def _listen_when_free(address: str) -> socket.socket:
    has_warned = False
    while True:
        try:
            return listen(address)
        except UnavailableError as error:
            if not has_warned:
                log.warning("This agent serves no metrics yet, and will keep trying. %s", error)
            has_warned = True
        await asyncio.sleep(_PORT_SECONDS)


def _collect_garbage() -> None:
    """Collect on a timer, since each failed request leaves a cycle of a few objects that can hold a large buffer."""
    started = time.monotonic()
    gc.collect()
    pause = min(max(_COLLECTION_SECONDS, 200 * (time.monotonic() - started)), _COLLECTION_SECONDS_MAX)
    asyncio.get_running_loop().call_later(pause, _collect_garbage)
