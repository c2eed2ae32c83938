"""Cuts links around the leader of a real store for good, and records how long the outage lasts and who leads.

    cd tests && python -m partitions [CASE...]

Each case has its own store, with a network namespace for each server and each host. A job with one rank on each of
three hosts commits a step. Then the links are cut, and the job goes on saving and restoring.
"""

import contextlib
import ctypes
import json
import logging
import os
import secrets
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from typing import NamedTuple, TypeVar

import numpy as np
from harness import PATIENCE, eventually, split, tensor_of
from history.isolation import UNSHARE, Isolation
from history.roles import HOSTS, NODES, Roles, Supervisor

from shardline import Checkpointer, ShardlineError
from shardline.admin.client import Admin

T = TypeVar("T")
Links = list[tuple[str, str]]

LEADER, STANDBY = "coordinator-0", "coordinator-1"
_WATCH_SECONDS = 30.0
"""Long enough for the lead to move, and to move back."""
_FLAP_SECONDS = 20.0


def both_ways(these: Iterable[str], those: Iterable[str]) -> Links:
    return [link for one, other in product(these, those) for link in ((one, other), (other, one))]


class Case(NamedTuple):
    changes: int
    """How often the lead should move."""
    lost: Links = []
    """Every packet from the first of each pair to the second is lost."""
    blocked: Links = []
    """As by a firewall: the first cannot call the second's server, but can be called by it."""
    in_turn: list[Links] = []
    """These are lost one after the other, each for `_FLAP_SECONDS`."""


_APART = both_ways([LEADER], [STANDBY])
_FLAPPING_HOST = [both_ways(HOSTS[:1], [each]) for each in (LEADER, STANDBY, LEADER, STANDBY)]

CASES = {
    "no-host-reaches-the-leader": Case(0, both_ways(HOSTS, [LEADER])),
    "one-host-hears-no-reply": Case(0, [(LEADER, HOSTS[0])]),
    "hosts-are-split": Case(0, both_ways(HOSTS[:1], [LEADER]) + both_ways(HOSTS[1:], [STANDBY])),
    "a-host-flaps": Case(0, in_turn=_FLAPPING_HOST),
    "leader-reaches-one-node": Case(1, both_ways([LEADER], NODES[1:])),
    "leader-can-call-one-node": Case(1, blocked=list(product([LEADER], NODES[1:]))),
    "nodes-cannot-call-the-leader": Case(0, blocked=list(product(NODES, [LEADER]))),
    "standby-reaches-as-few-nodes": Case(0, both_ways([LEADER], NODES[:1]) + both_ways([STANDBY], NODES[1:2])),
    "leader-has-only-nodes": Case(1, _APART + both_ways(HOSTS, [LEADER])),
    "leader-lacks-standby-and-a-host": Case(1, _APART + both_ways(HOSTS[:1], [LEADER])),
    "standby-lacks-leader-and-a-host": Case(0, _APART + both_ways(HOSTS[:1], [STANDBY])),
    "a-host-flaps-between-parted-coordinators": Case(1, _APART, in_turn=_FLAPPING_HOST[:3]),
}


class Result(NamedTuple):
    outage_seconds: float | None
    """The longest that a commit and its restore took together. None if one of them never came."""
    changes: int


def run(name: str, folder: Path, patience: float = PATIENCE) -> Result:
    argv = [*UNSHARE, sys.executable, "-m", "partitions", "--inside", name, str(folder), str(patience)]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join([str(Path(__file__).parent), *sys.path])}
    return Result(*json.loads(subprocess.run(argv, env=environment, stdout=subprocess.PIPE, check=True).stdout))


class _Job:
    """Each rank has a thread in its host's namespace, and so has its agent there."""

    def __init__(self, store: str, patience: float) -> None:
        self._threads = [ThreadPoolExecutor(1, initializer=_enter, initargs=(host,)) for host in HOSTS]
        self._patience, self._step, size = patience, 0, len(HOSTS)
        self._ranks = self._on_each(
            lambda rank: Checkpointer(store, "run", rank=rank, world_size=size, launch="only", host=HOSTS[rank])
        )

    def commit_and_restore(self) -> None:
        """A save may fail while the store is cut off, and is then made again."""
        give_up = time.monotonic() + self._patience
        while set(self._save(give_up)) != {"committed"}:
            if time.monotonic() > give_up:
                raise TimeoutError
        shards = [split(np.zeros_like(tensor_of(0)), rank, len(HOSTS), axis=1) for rank in range(len(HOSTS))]
        assert set(self._on_each(lambda rank: self._ranks[rank].restore({"w": shards[rank]}))) == {self._step}
        assert np.array_equal(np.hstack([shard.data for shard in shards]), tensor_of(self._step))

    def _save(self, give_up: float) -> list[str]:
        self._step += 1
        step, ranks = self._step, self._ranks
        saves = self._on_each(lambda rank: ranks[rank].save(step, {"w": split(tensor_of(step), rank, len(HOSTS))}))
        return [save.wait(max(give_up - time.monotonic(), 0)).status for save in saves]

    def _on_each(self, action: Callable[[int], T]) -> list[T]:
        calls = [thread.submit(action, rank) for rank, thread in enumerate(self._threads)]
        return [call.result(self._patience) for call in calls]


def _enter(host: str) -> None:
    with open(f"/run/netns/{host}") as namespace:
        if ctypes.CDLL(None).setns(namespace.fileno(), 0):
            raise OSError(f"Cannot enter the namespace of {host}.")


def _block(network: Isolation, roles: Roles, links: Links) -> None:
    for caller, server in links:
        argv = roles.argv(server, Path())
        ip, port = argv[argv.index("--listen") + 1].split(":")
        rule = ["ip", "rule", "add", "to", ip, "ipproto", "tcp", "dport", port, "prohibit"]
        subprocess.run([*network.enter(caller), *rule], check=True)


def _flap(network: Isolation, turns: list[Links]) -> None:
    for links in turns:
        with network.cut(links):
            time.sleep(_FLAP_SECONDS)


@contextlib.contextmanager
def _store(folder: Path) -> Iterator[tuple[Isolation, Roles]]:
    servers = [LEADER, STANDBY, "etcd-0", *NODES]
    network = Isolation([*servers, *HOSTS], folder / "disks")
    roles, token = Roles(network.addresses), secrets.token_hex(16)
    os.environ.update(SHARDLINE_TOKEN=token, SHARDLINE_LOG_DIR=str(folder / "logs"), SHARDLINE_WARM="0")
    commands = {name: [*network.enter(name), *roles.argv(name, folder / "disks" / name)] for name in servers}
    standby = Supervisor({STANDBY: commands.pop(STANDBY)}, folder / "logs")
    with Supervisor(commands, folder / "logs").running():
        eventually(lambda: sum(node.up for node in Admin(roles.store, token, PATIENCE).status().nodes) == len(NODES))
        with standby.running():
            eventually(lambda: '"standby"' in (roles.command("status", "--json") or ""))
            yield network, roles


def _watch(case: Case, folder: Path, patience: float) -> Result:
    def count_terms() -> int:
        return sum((folder / "logs" / f"{name}.log").read_text().count("Standing by") for name in (LEADER, STANDBY))

    with _store(folder) as (network, roles):
        job = _Job(roles.store, patience)
        job.commit_and_restore()
        terms, longest = count_terms(), 0.0
        end = time.monotonic() + max(_WATCH_SECONDS, len(case.in_turn) * _FLAP_SECONDS)
        _block(network, roles, case.blocked)
        with network.cut(case.lost):
            ThreadPoolExecutor(1).submit(_flap, network, case.in_turn)
            try:
                while (began := time.monotonic()) < end:
                    job.commit_and_restore()
                    longest = max(longest, time.monotonic() - began)
                    time.sleep(1)
            except (TimeoutError, ShardlineError):
                logging.exception("The outage has not ended")
                return Result(None, count_terms() - terms)
            return Result(round(longest, 1), count_terms() - terms)


if __name__ == "__main__":
    if sys.argv[1:2] == ["--inside"]:
        print(json.dumps(_watch(CASES[sys.argv[2]], Path(sys.argv[3]), float(sys.argv[4]))), flush=True)
        os._exit(0)  # which ends the namespaces and all that is in them, whatever the ranks wait for
    for each in sys.argv[1:] or CASES:
        with tempfile.TemporaryDirectory(prefix="shardline-partitions-") as temporary:
            print(f"{each}: {run(each, Path(temporary), patience=60)}", flush=True)
