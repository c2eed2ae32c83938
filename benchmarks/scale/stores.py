"""The two kinds of store, as the measurement sees them: who leads, how to call it, and how to kill it."""

import asyncio
import contextlib
import os
import socket
import sys
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

from benchmarks.scale.bucket import slow_bucket
from benchmarks.scale.hosts import PATIENCE, Crowd
from benchmarks.scale.watching import seconds_for
from shardline.admin.client import Admin
from shardline.bench.job import own_store
from shardline.catalog.run_log import RunLog
from shardline.errors import ShardlineError
from shardline.hosting import door
from shardline.hosting.seats import Seat, unpack_seat
from shardline.local import LocalStore, layout
from shardline.objects.opening import open_objects
from shardline.protocol.election_api import IsLeading
from shardline.protocol.messages import Done
from shardline.rpc.client import Client
from shardline.rpc.config import parse_address, parse_store, token_from_environment

RUN = "run"
_SHARDLINE = sys.executable, "-c", "from benchmarks.scale.no_bytes import run_shardline; run_shardline()"
_SILENCE_SECONDS = 60

Asks = dict[str, Callable[[], Awaitable[float]]]


class Servers:
    def __init__(self, store: LocalStore) -> None:
        self._store = store
        self.address, self.logs = store.store, store.dir / "logs"
        self.port = parse_address(parse_store(store.store)[0])[1]
        self.nodes = [each.dir for each in store.processes if each.role == "node"]
        self._find_leader()

    def leader(self, crowd: Crowd) -> int:
        return self._leader.pid

    def asks(self) -> Asks:
        """Call the leader as its standby does, and as another job does on a new connection."""
        standby = Client(token_from_environment())

        async def call(client: Client) -> float:
            return await seconds_for(client.call(self._address, IsLeading(), Done, silence_seconds=_SILENCE_SECONDS))

        async def as_another_job() -> float:
            with contextlib.closing(Client(token_from_environment())) as client:
                return await call(client)

        return {"heartbeat": lambda: call(standby), "other_job": as_another_job}

    def kill_leader(self, crowd: Crowd) -> None:
        self._store.kill(self._leader.name)

    def recover(self, restarts: bool) -> None:
        if restarts:
            self._store.start(self._leader.name)
        self._find_leader()

    def count_terms(self) -> int:
        return sum(path.read_text().count("Leading,") for path in self.logs.glob("coordinator-*.log"))

    def _find_leader(self) -> None:
        self._address = Admin(self.address, timeout=PATIENCE).status().leader
        self._leader = next(each for each in self._store.processes if each.port == parse_address(self._address)[1])
        self.pids = [self._leader.pid]
        print(f"The leader is process {self._leader.pid}", file=sys.stderr, flush=True)


class Bucket:
    """The leader is the agent that hosts the coordinator, so its figures include its own host's work."""

    def __init__(self, address: str, logs: Path, port: int) -> None:
        self.address, self.logs, self.port = address, logs, port
        self.nodes, self.pids = list[Path](), list[int]()

    def leader(self, crowd: Crowd) -> int:
        return crowd.lone_pids[self._leading_host()]

    def asks(self) -> Asks:
        """Another job begins at the coordinator's door."""
        seat: Seat | None = None

        async def as_another_job() -> float:
            nonlocal seat
            with contextlib.suppress(ShardlineError):  # the first join makes the store
                seat = seat or unpack_seat((await self._log().newest()).seat)
            return await seconds_for(door.hail(seat, _SILENCE_SECONDS)) if seat else 0

        return {"other_job": as_another_job}

    def kill_leader(self, crowd: Crowd) -> None:
        crowd.interrupt(self._leading_host())

    def recover(self, restarts: bool) -> None:
        """Its host has started another agent at once."""

    def count_terms(self) -> int:
        return asyncio.run(self._log().newest()).term

    def _leading_host(self) -> int:
        seat = unpack_seat(asyncio.run(self._log().newest()).seat)
        assert seat
        return int(seat.host.rpartition("-")[2])

    def _log(self) -> RunLog:
        return RunLog(open_objects(self.address), RUN)


@contextlib.contextmanager
def servers(nodes: int) -> Iterator[Servers]:
    with patch.object(layout, "SHARDLINE", _SHARDLINE), own_store(nodes=nodes, etcd=3) as store:
        yield Servers(store)


@contextlib.contextmanager
def bucket(latency: float) -> Iterator[Bucket]:
    os.environ["SHARDLINE_TOKEN"] = os.urandom(16).hex()
    with (
        TemporaryDirectory(prefix="shardline-") as logs,
        slow_bucket(latency) as address,
        socket.create_server(("127.0.0.1", 0)) as claim,
    ):
        yield Bucket(address, Path(logs), claim.getsockname()[1])
