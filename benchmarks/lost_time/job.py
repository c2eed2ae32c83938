"""One scaled job, in a network namespace of its own. It trains, fails once, resumes, and checks every byte.

Its bytes and links are scaled together, and its clock is not. So a timer or any other fixed cost counts as it would in
the real job. It takes its orders as JSON in its argument, and prints its `Loss`.
"""

import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, NamedTuple

from benchmarks.lost_time.model import STORED_RATIO, TARGETS, Loss, Target
from benchmarks.lost_time.rank import TENSOR_BYTES, Place, sleep_until
from benchmarks.support import links
from shardline.bench.job import unwind_on_signals
from shardline.local import LocalStore

NODES, PEER_PORTS = 6, range(7200, 7220)
_COMMITTED, _FIRST = 0, 2
"""The step that is committed, and the first on capped links. The one between them is held before training begins."""


class Orders(NamedTuple):
    target: str
    restore: str
    kind: str
    phase: float
    """How much of a step has passed when the job fails."""
    folder: str


class Job:
    def __init__(self, target: Target, store: LocalStore, stack: contextlib.ExitStack) -> None:
        self._target, self._store, self._stack = target, store.store, stack
        self._node_ports = [each.port for each in store.processes if each.role == "node"]
        self._numbers, self._agents = itertools.count(), dict[str, subprocess.Popen[str]]()
        self._racks = dict[str, str]()
        self._hosts = [self._add_host(f"rack{host * target.racks // target.hosts}") for host in range(target.hosts)]
        self._launch("first", self._hosts, 0)
        self._ask("restore", 0, False)
        self._ask("commit", _COMMITTED)
        self._ask("snapshot", _FIRST - 1)
        self._cap(PEER_PORTS)

    def suffer(self, kind: str, phase: float, held: bool) -> Loss:
        target, chance = self._target, random.Random(phase)
        chosen = chance.choice(self._hosts)
        lost = {
            "host": [chosen],
            "rack": [host for host in self._hosts if self._racks[host] == self._racks[chosen]],
            "many": [host for host in self._hosts if host != chosen],
        }.get(kind, [])
        hosts = [self._add_host(self._racks[host]) if host in lost else host for host in self._hosts]
        hosts += [self._add_host(self._racks[host]) for host in self._hosts[::4] if kind == "regrowth"]
        self._tell("train", _FIRST, began := time.monotonic() + 0.5, target.step)
        sleep_until(began + phase * target.step)
        if any(rank.poll() is not None for rank in self._ranks):
            raise RuntimeError("A rank died before it was killed.")

        # A lost host closes no connections and tells nobody, so its agent is frozen.
        failed = time.monotonic()
        for host in lost:
            self._agents[host].send_signal(signal.SIGSTOP)
        kill(*self._ranks)
        if not target.counts_transfer:
            self._cap(range(0))
        self._launch("second", hosts, axis=int(kind == "regrowth" or not target.counts_transfer))
        restarted = max(failed + target.restart, time.monotonic())
        steps, ended = zip(*self._ask("restore", restarted, held), strict=True)
        if set(steps) not in ({_COMMITTED}, {_FIRST - 1}, {_FIRST}):
            raise RuntimeError(f"The ranks resumed from the steps {steps}.")
        redone = None if steps[0] == _COMMITTED else round(failed - began + (_FIRST - steps[0]) * target.step, 1)
        return Loss(redone, round(max(ended) - restarted, 1))

    def _cap(self, peer_ports: range) -> None:
        mbit = (target := self._target).tensors * TENSOR_BYTES * 8 / 1e6
        node_links = dict.fromkeys(self._node_ports, mbit * STORED_RATIO / NODES / target.commit)
        links.cap(node_links | dict.fromkeys(peer_ports, mbit / target.hosts / target.mirror))
        links.let_small_packets_pass()

    def _add_host(self, rack: str) -> str:
        self._racks[host := f"host{next(self._numbers)}"] = rack
        self._agents[host] = self._start(
            rack, "shardline", "agent", "--stay", "--memory-dir", "off", "--store", self._store, "--host", host
        )
        return host

    def _launch(self, name: str, hosts: list[str], axis: int) -> None:
        tensors = self._target.tensors, self._target.replicated_tensors
        places = (Place(self._store, name, host, rank, len(hosts), axis, *tensors) for rank, host in enumerate(hosts))
        module = "benchmarks.lost_time.rank"
        self._ranks = [self._start(self._racks[place.host], module, json.dumps(place)) for place in places]
        self._answers()

    def _start(self, rack: str, *arguments: str) -> subprocess.Popen[str]:
        command, environment = [sys.executable, "-m", *arguments], os.environ | {"SHARDLINE_RACK": rack}
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment)
        self._stack.callback(kill, process)
        return process

    def _tell(self, *command: object) -> None:
        for rank in self._ranks:
            print(json.dumps(command), file=rank.stdin, flush=True)

    def _ask(self, *command: object) -> list[Any]:
        self._tell(*command)
        return self._answers()

    def _answers(self) -> list[Any]:
        return [json.loads(rank.stdout.readline()) for rank in self._ranks if rank.stdout]


def kill(*processes: subprocess.Popen[str]) -> None:
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()


def run(orders: Orders) -> Loss:
    links.enter_own_network()
    unwind_on_signals()
    os.environ.update(OPENBLAS_NUM_THREADS="1", SHARDLINE_REQUIRE_SERVICE="1")
    os.environ.update(SHARDLINE_PEER_PORTS=f"{PEER_PORTS[0]}-{PEER_PORTS[-1]}")
    with LocalStore(Path(orders.folder), nodes=NODES) as local, contextlib.ExitStack() as stack:
        os.environ.update(local.env)
        job = Job(TARGETS[orders.target], local, stack)
        print("ready", flush=True)
        sys.stdin.readline()  # Jobs that are still starting would slow this one.
        return job.suffer(orders.kind, orders.phase, orders.restore == "held")


if __name__ == "__main__":
    print(json.dumps(run(Orders(*json.loads(sys.argv[1])))))
