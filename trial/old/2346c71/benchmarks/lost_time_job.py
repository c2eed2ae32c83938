"""One scaled job of lost_time.py, in a network namespace of its own. It trains, fails, and resumes on another layout.

It takes its orders as JSON in its argument, and prints what it measured as JSON, in seconds of the real job.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import time
from dataclasses import asdict
from pathlib import Path
from typing import Any, NamedTuple

import links
import lost_time_sinks
from lost_time_model import COMMIT, MIRROR, RESTART, STEP, STORED_RATIO, Failure, System, Traffic
from lost_time_rank import STATE_BYTES, Place, Restored, sleep_until

from shardline.bench.job import unwind_on_signals
from shardline.local import LocalStore
from shardline.local.ports import HOST

HOSTS, NODES = 3, len(lost_time_sinks.PORTS)
LAYOUTS = (3, 0), (6, 1)
"""The launches take turns: 3 ranks that split the rows, and 6 that split the columns."""
HOSTS_LOST = {"workers": 0, "host": 1, "many": 2}
"""Any two of three hosts are a host and its partner."""
PEER_PORTS = range(7200, 7200 + 2 * HOSTS)
_MEETING_PORT = 7300


class Loss(NamedTuple):
    kind: str
    redone: float
    wait: float
    transfer: float
    rescue: float


class Job:
    def __init__(self, system: System, speedup: float, store: str, stack: contextlib.ExitStack, seed: int) -> None:
        self._system, self._speedup, self._store, self._stack = system, speedup, store, stack
        self._chance = random.Random(seed)
        self._launches, self._host_numbers = itertools.count(self._chance.randrange(2)), itertools.count()
        self._agents: dict[str, subprocess.Popen[str] | None] = {}
        self._step = 0
        self._launch()
        self._ask("restore", 0)

    def measure_traffic(self) -> Traffic:
        """Time one mirror and one commit, which shows whether the links keep the real ratios."""

        def measure(verb: str, ports: slice) -> tuple[float, float]:
            self._step += 1
            self._ask("fill", self._step)
            before, began = sum(links.bytes_received()[ports]), time.monotonic()
            self._ask(verb, self._step)
            seconds = (time.monotonic() - began) * self._speedup
            return seconds, (sum(links.bytes_received()[ports]) - before) / STATE_BYTES

        mirror = measure("snapshot", slice(NODES, None)) if self._system.call == "held" else (0, 0)
        return Traffic(*measure("commit", slice(NODES)), *mirror)

    def suffer(self, failure: Failure) -> Loss:
        began = time.monotonic()
        self._tell("train", self._step, began)
        sleep_until(began + failure.after / self._speedup)
        if any(rank.poll() is not None for rank in self._ranks):
            raise RuntimeError("A rank died before it was killed.")

        # A lost host closes no connections and tells nobody, so its agent is frozen until the job has resumed.
        lost = [self._agents.pop(host) for host in self._chance.sample(list(self._agents), HOSTS_LOST[failure.kind])]
        failed, failed_on_calendar = time.monotonic(), time.time()
        for agent in filter(None, lost):
            agent.send_signal(signal.SIGSTOP)
        kill(*self._ranks)

        self._launch()
        restarted = failed + RESTART / self._speedup
        if self._system.call == "dcp":  # it has no rescue to wait for, so a slow import of torch must not count as one
            restarted = max(restarted, time.monotonic() + 0.5)
        answers = [(Restored(*restored), ended) for restored, ended in self._ask("restore", restarted)]
        kill(*filter(None, lost))

        (step,) = {restored.step for restored, _ in answers}
        trained = (failed - began) * self._speedup
        if step is None or not 0 <= (kept := (step - self._step) * STEP) <= trained:
            raise RuntimeError(f"A job that trained for {trained:.0f} s from step {self._step} resumed from {step}.")
        self._step, chosen = step, max(restored.chosen_at for restored, _ in answers)
        transfer = max(ended for _, ended in answers) - chosen
        rescue = max(0, answers[0][0].committed_at - failed_on_calendar)
        return Loss(
            failure.kind, trained - kept, *(self._speedup * each for each in (chosen - restarted, transfer, rescue))
        )

    def _launch(self) -> None:
        system, number = self._system, next(self._launches)
        while len(self._agents) < HOSTS:
            host = f"host{next(self._host_numbers)}"
            agent = ["-m", "shardline", "agent", "--stay", "--store", self._store, "--host", host]
            self._agents[host] = None if system.call == "dcp" else self._start(*agent)
        os.environ["MASTER_PORT"] = str(_MEETING_PORT + number)
        (world_size, axis), hosts = LAYOUTS[number % 2], list(self._agents)
        pace = STEP / self._speedup, system.seconds_between_calls // STEP, system.interval / self._speedup
        places = (
            Place(
                system.call, self._store, str(number), hosts[rank * HOSTS // world_size], rank, world_size, axis, *pace
            )
            for rank in range(world_size)
        )
        script = str(Path(__file__).with_name("lost_time_rank.py"))
        self._ranks = [self._start(script, json.dumps(asdict(place))) for place in places]
        self._answers()

    def _start(self, *arguments: str) -> subprocess.Popen[str]:
        process = subprocess.Popen(
            [sys.executable, *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, process_group=0
        )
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
    """Each goes with its group, which has DCP's background process."""
    living = [process for process in processes if process.returncode is None]
    for process in living:
        os.killpg(process.pid, signal.SIGKILL)
    for process in living:
        process.wait()


def main(system: dict[str, Any], failures: list[Any], speedup: float, folder: str, seed: int) -> None:
    links.enter_own_network()
    unwind_on_signals()
    os.environ.update(MASTER_ADDR=HOST, GLOO_SOCKET_IFNAME="lo", OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    os.environ.update(SHARDLINE_REQUIRE_SERVICE="1", SHARDLINE_PEER_PORTS=f"{PEER_PORTS[0]}-{PEER_PORTS[-1]}")
    with contextlib.ExitStack() as stack:
        if system["call"] == "dcp":
            lost_time_sinks.serve()
            store, node_ports = folder, list(lost_time_sinks.PORTS)
        else:
            local = stack.enter_context(LocalStore(Path(folder), nodes=NODES))
            os.environ.update(local.env)
            store, node_ports = local.store, [process.port for process in local.processes if process.role == "node"]
        scaled_mbit = STATE_BYTES * 8 / 1e6 * speedup
        node_links = dict.fromkeys(node_ports, scaled_mbit * STORED_RATIO / NODES / COMMIT)
        links.cap(node_links | dict.fromkeys(PEER_PORTS, scaled_mbit / HOSTS / MIRROR))
        job = Job(System(**system), speedup, store, stack, seed)
        traffic = job.measure_traffic()
        losses = [job.suffer(Failure(*failure)) for failure in failures]
    print(json.dumps([traffic, losses]))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("settings", type=json.loads, help="as JSON, from lost_time.py")
    main(**parser.parse_args().settings)
