"""A cold restore of the dense model, as a share of the hosts' links, which are capped both ways.

    python -m benchmarks.speed.dense_restore

Every host wants all the weights, and gets them from its peers. Only the bytes that its workers asked for count, over
the time of the slowest worker. The nodes' links are not capped. `--trace` prints how full the links are over time.

A link's queue holds 5 ms. The model has one layer, so that its pieces are large beside a block, as they are at the real
size. With `--layers 11` they are not, and a host takes in much that nobody wants.

`--ailment` makes one restore, early in which the last host is paused or its link becomes ten times slower. It prints
how long the other hosts' links were in use. Compare that with `--ailment none`.
"""

import os
import signal
import subprocess
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from enum import StrEnum
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
import typer

from benchmarks.support.network import Network, enter_own_namespaces, judge
from shardline.bench.workload import Model, Workload, WorkloadLayout

_TRACE_SECONDS, _SAMPLE_SECONDS = 0.5, 0.05
_QUIET_SAMPLES = 160
"""The ailing host recovers once the others have taken in next to nothing for 8 s."""


class Ailment(StrEnum):
    NONE = "none"
    PAUSED = "paused"
    SLOW = "slow"


def main(
    mbit: float = 400,
    hosts: int = 11,
    workers_per_host: int = 1,
    mib: int = 4096,
    layers: int = 1,
    mtu: int = 60_000,
    queue_bytes: int = 250_000,
    weights_only: bool = False,
    runs: int = 3,
    ailment: Ailment | None = None,
    trace: bool = False,
) -> None:
    enter_own_namespaces()
    machines, nodes = [f"host{number}" for number in range(hosts)], [f"node{number}" for number in range(6)]
    network = Network(dict.fromkeys(nodes) | dict.fromkeys(machines, mbit), mtu, f"bfifo limit {queue_bytes}")
    rate, runs = mbit * 1e6 / 8, 1 if ailment else runs
    if trace:
        threading.Thread(target=_trace, args=(network, machines, rate), daemon=True).start()
    options = f"--size {mib}MiB --workers-per-host {workers_per_host} --writers {8 * workers_per_host} --saves 1"
    options += f" --readers {','.join([str(workers_per_host * hosts) + ':weights' * weights_only] * runs)}"
    options += f" --layers {layers}"
    workload = Workload(Model.DENSE, mib << 20, 8 * workers_per_host, layers)
    layout = WorkloadLayout(workers_per_host * hosts, weights_only)
    needs = [sum(piece.nbytes for piece in workload.pieces(layout, rank)) for rank in range(layout.workers)]
    needs_by_host = np.reshape(needs, (hosts, -1)).sum(axis=1)
    with TemporaryDirectory(prefix="shardline-") as temporary, ThreadPoolExecutor(1) as thread:
        network.start_store(Path(temporary), nodes)
        bench = thread.submit(network.bench, Path(temporary), machines, options)
        if ailment:
            seconds = _ail(network, machines, needs_by_host, mbit, ailment, bench)
            judge("The other hosts' links were in use (s)", [seconds])
        restores = bench.result()["restores"]
        network.stop_all()
    shares = [each["delivered_bytes"] / hosts / rate / each["restore_seconds"] for each in restores]
    judge("Restore (s)", [each["restore_seconds"] for each in restores])
    taken = [(each["peer_bytes"] + each["node_bytes_out"]) / each["delivered_bytes"] for each in restores]
    judge("Bytes taken in over bytes delivered", taken)
    judge("Busiest node over the mean", [each["busiest_node_ratio"] for each in restores])
    judge("Storage read, times over", [each["node_bytes_out"] / each["unique_bytes"] for each in restores])
    least_seconds = needs_by_host.max() / rate
    judge("As a share of the neediest host's link", [least_seconds / each["restore_seconds"] for each in restores])
    target = None if ailment else 0.9
    raise typer.Exit(not judge("Bytes delivered, as a share of the hosts' links", shares, at_least=target))


def _ail(
    network: Network, machines: list[str], needs: np.ndarray, mbit: float, ailment: Ailment, bench: Future[Any]
) -> float:
    """Return the seconds from when the first of the others has 1% of its bytes until the last has 99%.

    If they have taken in all that they need before the ailing host recovers, what they later read for it is left out.
    """

    def set_ailing(is_ailing: bool) -> None:
        if ailment is Ailment.SLOW:
            network.tc(victim, "qdisc del DEVICE root")  # Changing the cap would shrink a `bfifo` to one byte.
            network.cap(victim, mbit / 10 if is_ailing else mbit)
        elif ailment is Ailment.PAUSED:
            for pid in subprocess.check_output(["ip", "netns", "pids", victim]).split():
                os.kill(int(pid), signal.SIGSTOP if is_ailing else signal.SIGCONT)

    def sample() -> bool:
        time.sleep(_SAMPLE_SECONDS)
        traffic = network.traffic()
        times.append(time.monotonic())
        taken.append([traffic[name][0] for name in others])
        return not bench.done()

    *others, victim = machines
    times, taken, second = list[float](), list[list[int]](), mbit * 1e6 / 8
    while sample() and min(taken[-1]) < second:
        pass
    set_ailing(True)
    while sample() and sum(taken[-1]) - sum(taken[-_QUIET_SAMPLES:][0]) > second / 10:
        pass
    last = len(taken) - 1 if (taken[-1] >= needs[:-1]).all() else -1
    set_ailing(False)
    while sample():
        pass
    shares = np.array(taken) / taken[last]
    return times[np.argmax(shares.min(axis=1) >= 0.99)] - times[np.argmax(shares.max(axis=1) >= 0.01)]


def _trace(network: Network, machines: list[str], rate: float) -> None:
    def sample() -> tuple[float, np.ndarray]:
        traffic = network.traffic()
        return time.monotonic(), np.array([traffic[name] for name in machines])

    began, _ = last = sample()
    while True:
        time.sleep(_TRACE_SECONDS)
        (then, before), (now, after) = last, (last := sample())
        taken, sent = (100 * (after - before) / (now - then) / rate).T
        if taken.max() > 2:
            each = " ".join(f"{percent:3.0f}" for percent in taken)
            print(f"{now - began:6.1f} s: out {sent.mean():3.0f}%, in {taken.mean():3.0f}% ({each})", flush=True)


if __name__ == "__main__":
    typer.run(main)
