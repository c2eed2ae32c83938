"""Serves /metrics for Prometheus. Servers keep plain counters, and describe them only when asked."""

import asyncio
import contextlib
import socket
import time
from collections.abc import Callable, Iterable, Mapping
from typing import Any, NamedTuple, NoReturn, cast

from shardline.limits import CONTROL_SECONDS, KIB
from shardline.rpc.server import accept_forever

_REQUEST_BYTES_MAX = 8 * KIB
_RESTING_RATIO, _RESTING_SECONDS_MAX = 9, CONTROL_SECONDS / 3
"""The pause after a rendering, against the time that it took. The next request must not time out meanwhile."""


class Metric(NamedTuple):
    name: str
    """Without `shardline_`. That of a counter ends in `_total`."""
    help: str
    values: float | Mapping[Any, float]
    """If there are labels: by label, or by tuple of them."""
    labels: str = ""
    """Their names, with spaces between."""


def _joined(metrics: Iterable[Metric]) -> Iterable[Metric]:
    """An agent may lead several runs, and Prometheus takes each name once. Figures without labels add up."""
    joined: dict[str, Metric] = {}
    for metric in metrics:
        if earlier := joined.get(metric.name):
            ours, theirs = cast(Any, metric.values), cast(Any, earlier.values)
            metric = metric._replace(values={**theirs, **ours} if metric.labels else theirs + ours)
        joined[metric.name] = metric
    return joined.values()


def render(metrics: Iterable[Metric]) -> bytes:
    # Imported late, since most agents are never scraped, and a job waits while they start.
    from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
    from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

    class Snapshot:
        def collect(self) -> Iterable[Any]:
            for name, text, values, labels in _joined(metrics):
                kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
                family = kind(f"shardline_{name}", text, labels=labels.split())
                for key, value in values.items() if isinstance(values, Mapping) else [((), values)]:
                    family.add_metric([key] if isinstance(key, str) else key, value)
                yield family

    registry = CollectorRegistry()
    registry.register(Snapshot())
    ProcessCollector(namespace="shardline", registry=registry)
    return generate_latest(registry)


def _reply(status: str, body: bytes) -> bytes:
    head = f"HTTP/1.0 {status}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {len(body)}"
    return f"{head}\r\n\r\n".encode() + body


class _Page:
    """Anybody may ask, so all who wait share one rendering, and rendering gets only a share of the event loop."""

    def __init__(self, describe: Callable[[], Iterable[Metric]]) -> None:
        self._describe = describe
        self._turn = asyncio.Lock()
        self._reply, self._renderings, self._rests_until = b"", 0, 0.0

    async def fresh(self) -> bytes:
        """Return a reply that was rendered after this call began."""
        seen = self._renderings
        async with self._turn:
            if self._renderings == seen:
                await asyncio.sleep(self._rests_until - time.monotonic())
                began = time.monotonic()
                self._reply, self._renderings = _reply("200 OK", render(self._describe())), seen + 1
                ended = time.monotonic()
                self._rests_until = ended + min(_RESTING_RATIO * (ended - began), _RESTING_SECONDS_MAX)
            return self._reply


async def serve_metrics(listener: socket.socket, describe: Callable[[], Iterable[Metric]]) -> NoReturn:
    """We serve HTTP ourselves, since prometheus_client would give each idle connection a thread, for ever."""
    page = _Page(describe)

    async def serve_one(sock: socket.socket) -> None:
        loop, request = asyncio.get_running_loop(), b""
        with contextlib.suppress(OSError):
            async with asyncio.timeout(CONTROL_SECONDS):
                while b"\r\n\r\n" not in request:
                    request += (more := await loop.sock_recv(sock, _REQUEST_BYTES_MAX))
                    if not more or len(request) > _REQUEST_BYTES_MAX:
                        return
                is_known = request.startswith((b"GET /metrics ", b"GET /metrics?"))
                reply = await page.fresh() if is_known else _reply("404 Not Found", b"Try /metrics.\n")
                await loop.sock_sendall(sock, reply)

    await accept_forever(listener, serve_one)
