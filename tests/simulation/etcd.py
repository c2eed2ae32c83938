"""An etcd cluster behind its JSON gateway. The real `EtcdCatalog` talks to it, with its real timeouts and retries.

Raft is left out: the keys exist once, and are served while a majority of the members is up.
"""

import json
import threading
from base64 import b64decode
from collections.abc import Callable
from typing import Any

from shardline.catalog import EtcdCatalog
from shardline.catalog.gateway import Gateway, encode
from shardline.rpc.config import parse_address
from shardline.runtime import clock
from simulation.loop import Loop
from simulation.network import Network

MEMBERS = ("etcd0", "etcd1", "etcd2")
_OPERATIONS_MAX = 128

Keys = dict[bytes, tuple[bytes, int]]
"""A value and its revision, by key."""


class Etcd:
    def __init__(self, network: Network) -> None:
        self.keys: Keys = {}
        self.revision = 1
        self.down: set[str] = set()
        """Members that refuse connections."""
        self.write_seconds = 0.0
        self.seconds_per_key = 0.0
        """What each key that a read returns adds to it."""
        self.request_bytes_max = 1536 << 10
        self.on_write: Callable[[bytes, bytes], None] = lambda key, value: None
        self.network = network
        self._lock = threading.Lock()  # the contract tests call from real threads

    def catalog(self, machine: str) -> EtcdCatalog:
        etcd = self

        class SimulatedGateway(Gateway):
            def __init__(self, url: str, *arguments: Any, **options: Any) -> None:
                super().__init__(url, *arguments, **options)
                member = parse_address(url.removeprefix("http://"))[0]
                self._connection = _Http(etcd, machine, member, self._connection.timeout)  # type: ignore[assignment]

        return EtcdCatalog([f"http://{member}:2379" for member in MEMBERS], "", SimulatedGateway, needs_gate=False)

    @property
    def has_majority(self) -> bool:
        return 2 * len(set(MEMBERS) - self.down - self.network.dark) > len(MEMBERS)

    def answer(self, path: str, request: Any) -> tuple[int, Any]:
        if path == "/version":
            return 200, {"etcdserver": "3.5.21"}
        if not self.has_majority:
            return 503, {"code": 14, "message": "etcdserver: no leader"}
        if len(request.get("success", ())) > _OPERATIONS_MAX:
            return 400, {"code": 3, "message": "etcdserver: too many operations in txn request"}
        values = (each["request_put"]["value"] for each in request.get("success", ()) if "request_put" in each)
        if sum(map(len, values)) * 3 // 4 > self.request_bytes_max:
            return 400, {"code": 3, "message": "etcdserver: request is too large"}
        with self._lock:
            return 200, {"/v3/kv/range": self._range, "/v3/kv/txn": self._transact}[path](request)

    def _range(self, request: Any) -> Any:
        first = b64decode(request["key"])
        end = b64decode(request["range_end"]) if "range_end" in request else first + b"\0"
        found = [(key, *self.keys[key]) for key in sorted(self.keys) if first <= key < end]
        listed = [each for each in found if each[2] >= int(request.get("min_mod_revision", 0))]
        page = listed[: int(request.get("limit", len(listed)))]
        return {
            "header": {"revision": str(self.revision)},
            "kvs": [{"key": encode(k), "value": encode(v), "mod_revision": str(r)} for k, v, r in page],
            "count": str(len(found)),
            "more": len(page) < len(listed),
        }

    def _transact(self, request: Any) -> Any:
        for each in request["compare"]:
            held, written_at = self.keys.get(b64decode(each["key"]), (None, 0))
            is_of_value = each["target"] == "VALUE"
            if held != b64decode(each["value"]) if is_of_value else written_at != int(each["mod_revision"]):
                return {"header": {"revision": str(self.revision)}}
        revision = self.revision + 1
        for operation in request["success"]:
            if put := operation.get("request_put"):
                key, value = b64decode(put["key"]), b64decode(put["value"])
                self.keys[key], self.revision = (value, revision), revision
                self.on_write(key, value)
            elif self.keys.pop(b64decode(operation["request_delete_range"]["key"]), None):
                self.revision = revision
        return {"header": {"revision": str(self.revision)}, "succeeded": True}


class _Http:
    """Stands in for an `HTTPConnection`, its socket and its responses."""

    def __init__(self, etcd: Etcd, machine: str, member: str, timeout: float | None) -> None:
        self._etcd, self._machine, self._member = etcd, machine, member
        self.timeout = timeout or 1e9
        self.sock = self

    def settimeout(self, seconds: float) -> None:
        self.timeout = seconds

    def request(self, verb: str, path: str, body: bytes | None, headers: object) -> None:
        etcd, network, request = self._etcd, self._etcd.network, json.loads(body or "{}")
        if not network.passes(self._machine, self._member):
            self._time_out()
        if self._member in etcd.down:
            raise ConnectionRefusedError("Connection refused")
        is_write, loop = path.endswith("txn"), network.loop
        seconds = 2 * network.delay(self._machine, self._member) + is_write * etcd.write_seconds
        # A write takes effect at some moment of the call, also if the caller has given up or died by then.
        before, answers = seconds * loop.random.random(), []
        if is_write and loop.thread:
            loop.call_later(before, lambda: answers.append(etcd.answer(path, request)), context=loop.outside.context)
        else:
            answers.append(etcd.answer(path, request))
            seconds += etcd.seconds_per_key * len(answers[0][1].get("kvs", ()))
        if seconds > self.timeout or not network.passes(self._member, self._machine):
            self._time_out()
        if body:
            clock.sleep(seconds + 1e-5)
        ((self.status, self._reply),) = answers

    def getresponse(self) -> "_Http":
        return self

    def read(self) -> str:
        return json.dumps(self._reply)

    def getheader(self, name: str) -> None:
        return None

    def close(self) -> None:
        pass

    def _time_out(self) -> None:
        clock.sleep(self.timeout)
        raise TimeoutError("timed out")


def standalone() -> EtcdCatalog:
    """A catalog that works outside a simulation, on real time."""
    return Etcd(Network(Loop(0), latency=0)).catalog("here")
