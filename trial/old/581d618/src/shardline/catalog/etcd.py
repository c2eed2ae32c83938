"""The replicated catalog: keys under one prefix of an etcd cluster."""

import time
from base64 import b64decode
from collections.abc import Mapping, Sequence
from typing import Any

from shardline.catalog.gateway import Gateway, encode, require_safe_version, split_url
from shardline.catalog.interface import Entry
from shardline.errors import InvalidInputError, UnavailableError

PREFIX = "shardline/"

RETRY_SECONDS = 3.0
"""Long enough for most elections."""

RETRY_PAUSE_SECONDS = 0.05


class EtcdCatalog:
    """A `Catalog` on the members at `endpoints`. It stays with one member until that one fails.

    By default etcd takes at most 128 expectations, 128 writes and 1.5 MiB in a transaction.
    """

    def __init__(self, endpoints: Sequence[str]) -> None:
        if not endpoints:
            raise InvalidInputError("An etcd catalog needs at least one endpoint.")
        for endpoint in endpoints:
            split_url(endpoint)
        self._endpoints = tuple(endpoints)
        self._preferred = 0  # only a hint, so threads may race on it

    def get(self, key: str) -> Entry | None:
        return self._range({"key": _encode_key(key)}).get(key)

    def scan(self, prefix: str) -> dict[str, Entry]:
        end = (PREFIX + prefix).encode() + b"\xff"  # a byte that UTF-8 never uses
        return self._range({"key": _encode_key(prefix), "range_end": encode(end)})

    def transact(self, expect: Mapping[str, int], write: Mapping[str, bytes | None]) -> int | None:
        request = {
            "compare": [_comparison(key, revision) for key, revision in expect.items()],
            "success": [_operation(key, value) for key, value in write.items()],
        }
        # Sent again, a transaction that had succeeded would fail its own expectations and report None.
        reply = self._call("kv/txn", request, repeatable=False)
        return int(reply["header"]["revision"]) if reply.get("succeeded") else None

    def close(self) -> None:
        """Do nothing: no connection outlives its call."""

    def _range(self, request: dict[str, Any]) -> dict[str, Entry]:
        reply = self._call("kv/range", request, repeatable=True)
        return {
            _decode_key(item["key"]): Entry(b64decode(item.get("value", "")), int(item["mod_revision"]))
            for item in reply.get("kvs", ())
        }

    def _call(self, method: str, request: dict[str, Any], *, repeatable: bool) -> Any:
        deadline = time.monotonic() + RETRY_SECONDS
        while True:
            chosen, sent = self._preferred, False
            try:
                with Gateway(self._endpoints[chosen]) as gateway:
                    # Asking this first also finds a dead or paused member before a write is in doubt.
                    require_safe_version(gateway.get("/version")["etcdserver"])
                    sent = True
                    return gateway.call(method, request)
            except UnavailableError:
                self._preferred = (chosen + 1) % len(self._endpoints)
                if (sent and not repeatable) or time.monotonic() > deadline:
                    raise
            time.sleep(RETRY_PAUSE_SECONDS)


def _comparison(key: str, revision: int) -> dict[str, Any]:
    return {"key": _encode_key(key), "target": "MOD", "result": "EQUAL", "mod_revision": str(revision)}


def _operation(key: str, value: bytes | None) -> dict[str, Any]:
    if value is None:
        return {"request_delete_range": {"key": _encode_key(key)}}
    return {"request_put": {"key": _encode_key(key), "value": encode(value)}}


def _encode_key(key: str) -> str:
    return encode((PREFIX + key).encode())


def _decode_key(encoded: str) -> str:
    return b64decode(encoded).decode().removeprefix(PREFIX)
