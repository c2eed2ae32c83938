"""A cold restore of the dense model, as a share of the hosts' links, which are capped both ways.

    python benchmarks/dense_restore.py

Every host wants all the weights, and gets them from its peers. Only the bytes that its workers asked for count, over
the time of the slowest worker. The nodes' links are not capped. `--trace` prints how full the links are over time.

A link's queue holds 5 ms. With eleven hosts of one worker each, the pieces are large beside a block, as they are at
the real size. With `--workers-per-host 8` they are smaller than a block, and a host takes in much that nobody wants.
"""

import threading
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import typer
from network import Network, enter_own_namespaces, judge

_TRACE_SECONDS = 0.5


def main(
    mbit: float = 400,
    hosts: int = 11,
    workers_per_host: int = 1,
    mib: int = 4096,
    mtu: int = 60_000,
    queue_bytes: int = 250_000,
    weights_only: bool = False,
    runs: int = 3,
    trace: bool = False,
) -> None:
    enter_own_namespaces()
    machines, nodes = [f"host{number}" for number in range(hosts)], [f"node{number}" for number in range(6)]
    network = Network(dict.fromkeys(nodes) | dict.fromkeys(machines, mbit), mtu, f"bfifo limit {queue_bytes}")
    rate = mbit * 1e6 / 8
    if trace:
        threading.Thread(target=_trace, args=(network, machines, rate), daemon=True).start()
    options = f"--size {mib}MiB --workers-per-host {workers_per_host} --writers {8 * workers_per_host} --saves 1"
    options += f" --readers {','.join([str(workers_per_host * hosts) + ':weights' * weights_only] * runs)}"
    with TemporaryDirectory(prefix="shardline-") as temporary:
        network.start_store(Path(temporary), nodes)
        restores = network.bench(Path(temporary), machines, options)["restores"]
        network.stop_all()
    shares = [each["delivered_bytes"] / hosts / rate / each["restore_seconds"] for each in restores]
    judge("Restore (s)", [each["restore_seconds"] for each in restores])
    taken = [(each["peer_bytes"] + each["node_bytes_out"]) / each["delivered_bytes"] for each in restores]
    judge("Bytes taken in over bytes delivered", taken)
    judge("Busiest node over the mean", [each["busiest_node_ratio"] for each in restores])
    raise typer.Exit(not judge("Bytes delivered, as a share of the hosts' links", shares, at_least=0.75))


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
