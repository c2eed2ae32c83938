"""A folder or a bucket as the store under test. It has only hosts, so their faults strike its coordinators too."""

import contextlib
import os
import random
import signal
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

from s3_proxy import LOSE_ANSWER, SLOW_DOWN, S3Proxy
from s3_server import S3Server

from history.faults import LOCAL_DISKS, Faults
from history.roles import Roles, send

PLACES = ("folder", "bucket")
STORAGE = "storage"
_OF_HOSTS = {"kill": 20, "pause": 20, "kill all": 1, "partition": 8, "one-way partition": 8}
_OF_STORAGE = {
    "folder": {"full disk": 4},
    "bucket": {"lost answers": 10, "throttling": 5, "kill storage": 2, "pause storage": 3},
}


class HostedRoles(Roles):
    def __init__(self, addresses: Mapping[str, str], store: str) -> None:
        super().__init__(addresses)
        self.store = store

    def is_repaired(self) -> bool:
        return True


class Storage:
    def __init__(self, place: str, disk: Path, conductor: str, stack: contextlib.ExitStack) -> None:
        """This sets the environment for the hosts. They reach a bucket through a proxy at the conductor's address."""
        self.place, self.address = place, str(disk / "store")
        if place == "bucket":
            self.server = stack.enter_context(S3Server(disk))
            self.proxy = stack.enter_context(S3Proxy(self.server.port, conductor))
            self.address = self.server.new_address()
            os.environ.update(self.server.env, AWS_ENDPOINT_URL=self.proxy.endpoint)

    @contextlib.contextmanager
    def meddling(self, fate: object, draw: random.Random) -> Iterator[None]:
        share = draw.choice([0.1, 0.3, 0.6])
        self.proxy.meddle = lambda *_: fate if draw.random() < share else None
        yield
        self.proxy.meddle = lambda *_: None


class HostedFaults(Faults):
    storage: Storage

    def weights(self) -> dict[str, int]:
        return _OF_HOSTS | LOCAL_DISKS | _OF_STORAGE[self.storage.place]

    def kinds(self, wanted: list[str]) -> list[str]:
        """Those of a bucket come whenever kills do."""
        own = _OF_STORAGE["bucket"] if self.storage.place == "bucket" and "kill" in wanted else {}
        return [*(kind for kind in wanted if kind in self.weights()), *own]

    def _victim_roles(self) -> list[str]:
        return ["worker", "agent", "agent", "host"]

    def _inject(self, kind: str, draw: random.Random) -> None:
        if kind not in _OF_STORAGE[self.storage.place]:
            return super()._inject(kind, draw)
        seconds, storage = draw.uniform(0.5, 4), self.storage
        with self._fault(kind, STORAGE, [STORAGE]):
            match kind:
                case "full disk":
                    assert self._isolation
                    with self._isolation.full(STORAGE):
                        time.sleep(seconds)
                case "lost answers" | "throttling":
                    with storage.meddling(LOSE_ANSWER if kind == "lost answers" else SLOW_DOWN, draw):
                        time.sleep(seconds)
                case "kill storage":
                    storage.server.kill()
                    time.sleep(seconds)
                    storage.server.start()
                case _:
                    send([storage.server.process.pid], signal.SIGSTOP)
                    time.sleep(seconds)
                    send([storage.server.process.pid], signal.SIGCONT)
        return None
