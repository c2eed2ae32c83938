"""One failure of one job, in namespaces of its own. It takes its orders as JSON, and prints its `Loss`."""

import json
import os
import random
import sys
import time
from pathlib import Path
from statistics import median
from typing import NamedTuple

from benchmarks.failures.cluster import ETCD, Cluster
from benchmarks.failures.launch import FIRST_STEP, Launch
from benchmarks.failures.rows import ROWS, TRIAL, Row
from benchmarks.lost_time.rank import sleep_until
from benchmarks.support.network import enter_own_namespaces


class Orders(NamedTuple):
    row: str
    moment: float
    """From 0 to 1. It also seeds the racks and the victims."""
    folder: str


class Loss(NamedTuple):
    seconds: float
    """From the failure until the slowest rank has its state."""
    steps: int
    """Those that were finished, and must be trained again."""
    mirror_seconds: float
    """How long the first snapshot on capped links took to be held."""


def suffer(row: Row, moment: float, folder: Path) -> Loss:
    scale, chance = row.scale, random.Random(moment)
    # A scheduler pays no heed to racks when it numbers the ranks.
    places = chance.sample(range(scale.hosts), scale.hosts)
    racks = {f"host{number}": f"rack{place % scale.racks}" for number, place in enumerate(places)}
    victims = _choose(row, racks, chance)
    cluster = Cluster(scale, len(victims) * (row.fate != "preempted"), folder)
    (old := Launch(cluster, scale, "old", racks)).begin_run()
    old.from_all("ready")
    cluster.cap_links()
    old.train_from(began := time.monotonic() + 0.5)

    sleep_until(troubled := began + 0.95 * scale.step_seconds)
    down = {"no etcd": [ETCD], "no nodes": cluster.nodes}.get(row.trouble, [])
    cluster.lose(down)
    cluster.slow_down({"slow victims": victims, "slow nodes": cluster.nodes}.get(row.trouble, []), row.speed)
    sleep_until(troubled + (row.trouble_steps + moment * row.spread_steps) * scale.step_seconds)
    old.check()

    cluster.slow_down(victims[:1] if row.trouble == "one turns slow" else [], row.speed)
    failed = time.monotonic()
    if row.fate == "lost":
        cluster.lose(victims)
    old.kill()
    if row.fate == "preempted":
        commit_seconds = scale.least_commit_seconds if scale.mbit else _span(old, "committing", "committed", 0)
        print(f"The grace is {1.5 * commit_seconds:.1f} s.", file=sys.stderr, flush=True)
        cluster.preempt(victims, 1.5 * commit_seconds)
    cluster.bring_back(down)
    spares = dict(zip(victims, cluster.spares, strict=False))
    hosts = {spares.get(host, host): rack for host, rack in racks.items() if host in spares or host not in victims}
    (new := Launch(cluster, scale, "new", hosts)).resume(row.held, row.by_columns)
    new.from_all("checked")

    restored = new.events("restored")
    (step,) = {event["step"] for event in restored}
    trained = max(event["step"] for event in old.events("called"))
    print(f"The job failed at {failed:.2f} after step {trained}, and went without {victims}.", file=sys.stderr)
    seconds = max(event["at"] for event in restored) - failed
    return Loss(round(seconds, 2), trained - step, round(_span(old, "called", "held", FIRST_STEP), 2))


def _choose(row: Row, racks: dict[str, str], chance: random.Random) -> list[str]:
    hosts = list(racks)
    chosen = chance.choice(hosts)
    return {
        "none": [],
        "host": [chosen],
        "first host": hosts[:1],
        "rack": [host for host in hosts if racks[host] == racks[chosen]],
        "quarter": chance.sample(hosts, len(hosts) // 4),
        "half": chance.sample(hosts, len(hosts) // 2),
    }[row.victims]


def _span(launch: Launch, first: str, last: str, step: int) -> float:
    """The time between two events of a step, on the median rank."""
    begun, ended = ([each["at"] for each in launch.events(kind) if each["step"] == step] for kind in (first, last))
    return median(ended) - median(begun) if ended else float("nan")


if __name__ == "__main__":
    enter_own_namespaces()
    orders = Orders(*json.loads(sys.argv[1]))
    try:
        print(json.dumps(suffer((ROWS | TRIAL)[orders.row], orders.moment, Path(orders.folder))), flush=True)
    except Exception:
        sys.excepthook(*sys.exc_info())
        os._exit(1)
    os._exit(0)  # This ends the namespaces and all that is in them, where a plain exit would wait for the children.
