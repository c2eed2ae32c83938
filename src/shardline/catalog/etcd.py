"""The replicated catalog: keys under one prefix of an etcd cluster."""

from base64 import b64decode
from collections.abc import Mapping, Sequence
from typing import Any

from shardline.catalog.gateway import Gateway, encode, require_safe_version, split_url
from shardline.catalog.interface import Entry, SoundnessCheck
from shardline.errors import InvalidInputError, UnavailableError
from shardline.runtime import clock

PREFIX = "shardline/"

REQUEST_BYTES_MAX = 1536 << 10
"""What etcd takes in one transaction, unless it is started with another `--max-request-bytes`."""

RETRY_SECONDS = 3.0
"""Long enough for most elections."""

RETRY_PAUSE_SECONDS = 0.05

_PAGE_KEYS, _PAGE_KEYS_MIN = 256, 8
"""A scan reads this many keys in one request. If that fails, the next scan reads half as many."""

_PROBE_KEY = "probe"
"""It is only ever read."""


class EtcdCatalog:
    """A `Catalog` on the members at `endpoints`. It stays with one member until that one fails.

    By default etcd takes at most 128 expectations, 128 writes and 1.5 MiB in a transaction.
    With `needs_gate`, it believes only members that Shardline runs. Any other etcd cannot be told from an impostor.
    """

    def __init__(
        self, endpoints: Sequence[str], token: str, connect: type[Gateway] = Gateway, *, needs_gate: bool = True
    ) -> None:
        if not endpoints:
            raise InvalidInputError("An etcd catalog needs at least one endpoint.")
        for endpoint in endpoints:
            split_url(endpoint)
        self._endpoints = tuple(endpoints)
        self._token = token
        self._connect = connect
        self._needs_gate = needs_gate
        self._preferred = 0  # only a hint, so threads may race on it
        self._page_keys: dict[str, int] = {}
        self._troubles: dict[int, str] = {}
        """Each member's last error since any call succeeded. One that waits to start says for which other it does."""

    def get(self, key: str) -> Entry | None:
        return _entries(self._range({"key": _encode_key(key)})).get(key)

    def scan(self, prefix: str, is_sound: SoundnessCheck | None = None) -> dict[str, Entry]:
        found = self._scan(prefix)
        for _ in self._endpoints[1:]:
            if not is_sound or all(is_sound(key, entry.value) for key, entry in found.items()):
                break
            self._preferred = (self._preferred + 1) % len(self._endpoints)  # etcd does not notice rot in its database
            found = self._scan(prefix)
        return found

    def _scan(self, prefix: str) -> dict[str, Entry]:
        end = (PREFIX + prefix).encode() + b"\xff"  # a byte that UTF-8 never uses
        whole: dict[str, Any] = {"key": _encode_key(prefix), "range_end": encode(end)}
        first = page = self._page(prefix, whole)
        found = _entries(first)
        while page.get("more"):
            page = self._page(prefix, whole | {"key": encode(b64decode(page["kvs"][-1]["key"]) + b"\0")})
            found |= _entries(page)
        if page is not first:
            # etcd forgets a revision within seconds, so the pages cannot all be read at that of the first.
            later = str(int(first["header"]["revision"]) + 1)
            changed = self._range(whole | {"min_mod_revision": later, "keys_only": True, "limit": "1"})
            if changed.get("kvs") or changed.get("count") != first["count"]:
                raise UnavailableError("Another coordinator has changed the catalog while this one was reading it.")
        self._page_keys.pop(prefix, None)
        return found

    def transact(self, expect: Mapping[str, int | Entry], write: Mapping[str, bytes | None]) -> int | None:
        request = {
            "compare": [each for key, expected in expect.items() for each in _comparisons(key, expected)],
            "success": [_operation(key, value) for key, value in write.items()],
        }
        # Read first. A member that has not noticed the loss of its leader would drop a write and keep us waiting, but
        # it answers a read as soon as there is a new leader. On a slow disk, the read also keeps writes from piling up.
        self.get(_PROBE_KEY)
        # Sent again, a transaction that had succeeded would fail its own expectations and report None.
        reply = self._call("kv/txn", request, repeatable=False)
        return int(reply["header"]["revision"]) if reply.get("succeeded") else None

    def close(self) -> None:
        """Do nothing: no connection outlives its call."""

    def _page(self, prefix: str, request: dict[str, Any]) -> Any:
        keys = self._page_keys.get(prefix, _PAGE_KEYS)
        try:
            return self._range(request | {"limit": str(keys)})
        except UnavailableError:
            self._page_keys[prefix] = max(keys // 2, _PAGE_KEYS_MIN)
            raise

    def _range(self, request: dict[str, Any]) -> Any:
        return self._call("kv/range", request, repeatable=True)

    def _call(self, method: str, request: dict[str, Any], *, repeatable: bool) -> Any:
        deadline = clock.now() + RETRY_SECONDS
        while True:
            chosen, sent = self._preferred, False
            try:
                with self._connect(self._endpoints[chosen], self._token, needs_gate=self._needs_gate) as gateway:
                    # Asking this first also finds a dead or paused member before a write is in doubt.
                    about = gateway.get("/version")
                    # That reply has no proof. A member with a gate has checked its own version before it started.
                    if not gateway.has_gate:
                        if not isinstance(about, dict) or "etcdserver" not in about:
                            raise UnavailableError(f"What answers at {self._endpoints[chosen]} is not etcd.")
                        require_safe_version(str(about["etcdserver"]))
                    sent = True
                    reply = gateway.call(method, request)
                self._troubles = {}
                return reply
            except UnavailableError as error:
                troubles = self._troubles = self._troubles | {chosen: str(error).rstrip(".")}
                self._preferred = (chosen + 1) % len(self._endpoints)
                if (sent and not repeatable) or clock.now() > deadline:
                    raise UnavailableError(". ".join(troubles[each] for each in sorted(troubles))) from error
            clock.sleep(RETRY_PAUSE_SECONDS)


def _entries(reply: Any) -> dict[str, Entry]:
    return {
        _decode_key(item["key"]): Entry(b64decode(item.get("value", "")), int(item["mod_revision"]))
        for item in reply.get("kvs", ())
    }


def _comparisons(key: str, expected: int | Entry) -> list[dict[str, Any]]:
    equal = {"key": _encode_key(key), "result": "EQUAL"}
    if isinstance(expected, Entry):
        return [*_comparisons(key, expected.revision), equal | {"target": "VALUE", "value": encode(expected.value)}]
    return [equal | {"target": "MOD", "mod_revision": str(expected)}]


def _operation(key: str, value: bytes | None) -> dict[str, Any]:
    if value is None:
        return {"request_delete_range": {"key": _encode_key(key)}}
    return {"request_put": {"key": _encode_key(key), "value": encode(value)}}


def _encode_key(key: str) -> str:
    return encode((PREFIX + key).encode())


def _decode_key(encoded: str) -> str:
    return b64decode(encoded).decode(errors="replace").removeprefix(PREFIX)
