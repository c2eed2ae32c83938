"""An S3 server in memory that answers each request after a delay. It knows only what the product's client asks.

A real one would spend more CPU on a commit's 40,000 objects than all the hosts do, and would want their bytes.
"""

import asyncio
import contextlib
import multiprocessing
import os
import re
import resource
import socket
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from html import escape, unescape
from urllib.parse import parse_qsl, unquote

from benchmarks.scale.no_bytes import objects_for

_NAME, _PAGE, _DATE = "scale", 1000, "2020-01-01T00:00:00Z"


class _Bucket:
    def __init__(self, latency: float) -> None:
        self._latency = latency
        self._folders = defaultdict[str, dict[str, bytes | int]](dict)
        """A tensor's segment has only its size."""
        self._sorted: dict[str, list[str]] = {}

    async def attend(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                headers = {name.lower(): value for name, _, value in (each.partition(": ") for each in lines)}
                body = await reader.readexactly(int(headers.get("content-length", 0)))
                method, target, _ = first.split()
                await asyncio.sleep(self._latency)
                status, data, more = self._answer(method, target, headers, body)
                head = f'HTTP/1.1 {status} -\r\nContent-Length: {len(data)}\r\nETag: "0"\r\n{more}'
                writer.write(f"{head}Last-Modified: Wed, 01 Jan 2020 00:00:00 GMT\r\n\r\n".encode() + data)

    def _answer(self, method: str, target: str, headers: dict[str, str], body: bytes) -> tuple[int, bytes, str]:
        path, _, words = target.partition("?")
        query = dict(parse_qsl(words, keep_blank_values=True))
        folder, _, name = unquote(path).removeprefix(f"/{_NAME}/").rpartition("/")
        found = self._folders.get(folder, {}).get(name)
        if "list-type" in query:
            return 200, self._list(query).encode(), ""
        if method == "GET" and "uploads" in query:
            return 200, b"<ListMultipartUploadsResult/>", ""
        if "delete" in query or method == "DELETE":
            keys = re.findall("<Key>(.*?)</Key>", body.decode()) or [f"{folder}/{name}"]
            for folder, _, name in (unescape(each).rpartition("/") for each in keys):
                self._changed(folder).pop(name, None)
            deleted = "".join(f"<Deleted><Key>{each}</Key></Deleted>" for each in keys)
            return 200, f"<DeleteResult>{deleted}</DeleteResult>".encode(), ""
        if method == "PUT" and found is not None and "if-none-match" in headers:
            return 412, b"<Error><Code>PreconditionFailed</Code></Error>", ""
        if method == "PUT":
            self._changed(folder).update(objects_for(name) or {name: body})
            return 200, b"", ""
        if method != "GET" or isinstance(found, int):
            return 501, b"", ""
        if found is None:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>", ""
        if "range" not in headers:
            return 200, found, ""
        start, last = map(int, re.findall(r"\d+", headers["range"]))
        return (
            206,
            found[start : last + 1],
            f"Content-Range: bytes {start}-{min(last, len(found) - 1)}/{len(found)}\r\n",
        )

    def _changed(self, folder: str) -> dict[str, bytes | int]:
        self._sorted.pop(folder, None)
        return self._folders[folder]

    def _list(self, query: dict[str, str]) -> str:
        prefix, after = query.get("prefix", ""), query.get("continuation-token", "")
        below = [each for each, objects in self._folders.items() if objects and f"{each}/".startswith(prefix)]
        objects = self._folders.get(folder := prefix.rstrip("/"), {})
        names = self._sorted[folder] = self._sorted.get(folder) or sorted(objects)
        page, rows = names[(start := bisect_right(names, after)) : start + _PAGE], []
        listed = [(prefix + each, objects[each]) for each in page]
        for each in () if after else set(below) - {folder}:
            if "delimiter" in query:
                inner = prefix + each.removeprefix(prefix).partition("/")[0]
                rows.append(f"<CommonPrefixes><Prefix>{escape(inner)}/</Prefix></CommonPrefixes>")
            else:
                listed += [(f"{each}/{name}", data) for name, data in self._folders[each].items()]
        rows = sorted(set(rows))
        for key, data in listed:
            size = f"<Size>{data if isinstance(data, int) else len(data)}</Size>"
            rows.append(f"<Contents><Key>{escape(key)}</Key>{size}<LastModified>{_DATE}</LastModified></Contents>")
        if start + _PAGE < len(names):
            rows.append(f"<NextContinuationToken>{escape(page[-1])}</NextContinuationToken>")
        return f"<ListBucketResult>{''.join(rows)}</ListBucketResult>"


def _serve(listener: socket.socket, latency: float) -> None:
    async def main() -> None:
        await (await asyncio.start_server(_Bucket(latency).attend, sock=listener, backlog=4096)).serve_forever()

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    asyncio.run(main())


@contextlib.contextmanager
def slow_bucket(latency: float) -> Iterator[str]:
    """Return its address, and let this process and those that it starts in."""
    with socket.create_server(("127.0.0.1", 0), backlog=4096) as listener:
        for name in [each for each in os.environ if each.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(
            AWS_ENDPOINT_URL=f"http://127.0.0.1:{listener.getsockname()[1]}",
            AWS_ACCESS_KEY_ID="benchmark",
            AWS_SECRET_ACCESS_KEY="not-a-secret",
            AWS_REGION="us-east-1",
            AWS_EC2_METADATA_DISABLED="true",
        )
        (process := multiprocessing.get_context("spawn").Process(target=_serve, args=(listener, latency))).start()
    try:
        yield f"s3://{_NAME}/store"
    finally:
        process.kill()
        process.join()
