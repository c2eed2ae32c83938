"""With this folder on PYTHONPATH, an agent writes a line for each of its requests into FLEET_REQUESTS/PID.HOST.

A line has the request's kind, when it began, was answered and ended, its payload's bytes, and whether it failed.
"""

import os
import sys
from time import monotonic
from typing import Any


def time_requests(host: str) -> None:
    from shardline.format.segments import Scattered
    from shardline.protocol.messages import Queued
    from shardline.rpc.client import Client

    plain = Client.call
    log = os.open(f"{os.environ['FLEET_REQUESTS']}/{os.getpid()}.{host}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    async def call(client: Client, address: str, request: Any, *arguments: Any, **options: Any) -> Any:
        began, answered, failed, tell = monotonic(), 0.0, 1, options.get("on_heard")

        def on_heard(message: Any) -> None:
            nonlocal answered
            if not (answered or isinstance(message, Queued)):
                answered = monotonic()
            if tell:
                tell(message)

        try:
            reply = await plain(client, address, request, *arguments, **options | {"on_heard": on_heard})
            failed = 0
            return reply
        finally:
            ended, payload = monotonic(), options.get("payload", options.get("into")) or b""
            parts = payload if isinstance(payload, list) else [payload]
            size = sum(part.size if isinstance(part, Scattered) else len(part) for part in parts)
            times = f"{began:.4f} {answered or ended:.4f} {ended:.4f}"
            os.write(log, f"{type(request).__name__} {times} {size} {failed} {address}\n".encode())

    Client.call = call  # type: ignore[method-assign, assignment]


if sys.orig_argv[2:4] == ["shardline", "agent"]:
    time_requests(sys.orig_argv[sys.orig_argv.index("--host") + 1])
