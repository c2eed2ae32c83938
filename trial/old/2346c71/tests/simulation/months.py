"""Two months of saves, 72 a day with one kept, and a fault every day. It prints what the store costs as it ages.

    PYTHONPATH=tests python -m simulation.months

The 20 minutes between saves are cut to a tenth of a second, the ten before surplus copies go to 10 s, and the state
is tiny. Each day has two launches, which restore first. The leader changes only in the first week, and one node and one
agent are never restarted, so that whatever they leak adds up.
"""

import asyncio
import gc
import sys
import time
import types
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from unittest import mock

import msgspec
import typer

from shardline.coordinator.upkeep import garbage
from shardline.protocol.messages import Message
from simulation.cluster import ROOT, Cluster, Shape
from simulation.disk import Folder
from simulation.faults import next_message
from simulation.history import History
from simulation.loop import Process
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play

SAVES_A_DAY = 72
SHAPE = Shape(domains=7, spares=1, coordinators=2, hosts=2, is_warm=True)
_QUIET_SECONDS, _IDLE_SECONDS = 35, 10

Costs = dict[str, float]


async def _node_away(cluster: Cluster, node: str, seconds: float) -> None:
    cluster.power_off(cluster.nodes[node])
    await asyncio.sleep(seconds)
    cluster.power_on(cluster.nodes[node])


async def _disk_replaced(cluster: Cluster, node: str) -> None:
    cluster.kill(node)
    cluster.drives[node].root = Folder()
    cluster.start(node)


async def _disk_full(cluster: Cluster, node: str) -> None:
    cluster.drives[node].is_full = True
    await asyncio.sleep(3)
    cluster.drives[node].is_full = False


async def _agent_killed(cluster: Cluster, _: str) -> None:
    cluster.kill("agent@host1")


async def _leader_killed(cluster: Cluster, _: str) -> None:
    cluster.kill(leader := cluster.leader())
    await asyncio.sleep(10)
    cluster.start(leader)


_FAULTS: list[Callable[[Cluster, str], Awaitable[None]]] = [
    partial(_node_away, seconds=2),
    _agent_killed,
    partial(_node_away, seconds=25),
    _disk_full,
    _disk_replaced,
]


async def live(cluster: Cluster, history: History, days: int, saves_a_day: int = SAVES_A_DAY) -> list[Costs]:
    """Return each day's costs."""
    sent, costs = Counter[str](), []

    def count(_: Process, __: str, message: Message) -> None:
        sent.update(messages=1, bytes=len(msgspec.msgpack.encode(message)))

    async def work(actions: list[Action], fault: Callable[[], Awaitable[None]] | None = None) -> Counter[str]:
        before = sent.copy()
        job = Job(cluster, history, Model("main"), Program(actions, 2, keep_every=saves_a_day))
        if fault:
            await next_message(cluster, "PutFragment", 60)
            await fault()
        assert await job.changed.until(lambda: job.is_over, 600) and not job.errors
        sent.update(commits=job.outcomes.count("committed") // 2)
        return sent - before

    cluster.taps.append(count)
    half = [Action("restore"), *[Action("save", 0.1)] * (saves_a_day // 2)]
    for day in range(days):
        fault = _leader_killed if day in (2, 5) else _FAULTS[day % len(_FAULTS)]
        await work(half, partial(fault, cluster, f"node{1 + day % 6}"))
        await asyncio.sleep(_QUIET_SECONDS)
        saving, before = await work(half), sent.copy()
        began = time.process_time()
        await asyncio.sleep(_IDLE_SECONDS)
        idle, cpu_seconds = sent - before, time.process_time() - began
        costs.append(
            {
                "day": day + 1,
                "commits so far": sent["commits"],
                "messages a save": saving["messages"] / saving["commits"],
                "their bytes": saving["bytes"] / saving["commits"],
                "idle messages a second": idle["messages"] / _IDLE_SECONDS,
                "their bytes a second": idle["bytes"] / _IDLE_SECONDS,
                "idle CPU ms a second": 1000 * cpu_seconds / _IDLE_SECONDS,
                **_stored(cluster),
                **_held(cluster),
            }
        )
        del cluster.trace[:-1000]
    return costs


def _stored(cluster: Cluster) -> Costs:
    paths = [path for drive in cluster.drives.values() for path, _ in drive.root.durable_files()]
    fragments = [path for path in paths if path.startswith(f"{ROOT}/saves/")]
    return {
        "catalog bytes": sum(len(value) for value, _ in cluster.etcd.keys.values()),
        "saves on disk": len({path.rpartition("/")[0] for path in fragments}),
        "fragments": len(set(fragments)),
        "surplus copies": len(fragments) - len(set(fragments)),
        "other files": len(paths) - len(fragments),
    }


def _held(cluster: Cluster) -> Costs:
    """What three processes can reach from their tasks, and how many of those they have."""
    costs: Costs = {}
    for role, name in (("leader", cluster.leader()), ("node", "node0"), ("agent", "agent@host0")):
        tasks = cluster.loop.tasks_of(cluster.processes[name])
        costs |= {f"{role} KiB": _size_of(tasks) / 1024, f"{role} tasks": len(tasks)}
    return costs


def _size_of(roots: Sequence[object]) -> int:
    """With all that they refer to, short of code and of the simulator's own objects."""
    seen, pending, size = set(map(id, roots)), list(roots), 0
    while pending:
        size += sys.getsizeof(each := pending.pop())
        for other in (each.__closure__ or ()) if isinstance(each, types.FunctionType) else gc.get_referents(each):
            is_foreign = type(other).__module__.startswith(("simulation", "logging"))
            if id(other) not in seen and not is_foreign and not isinstance(other, type | types.ModuleType):
                seen.add(id(other))
                pending.append(other)
    return size


def main(days: int = 60, every: int = 10) -> None:
    with mock.patch.object(garbage, "CALM_SECONDS", 10):
        costs = play(partial(live, days=days), SHAPE)
    shown = costs[every - 1 :: every]
    for number, name in enumerate(costs[0]):
        print(f"| {name} |", " | ".join(f"{each[name]:,.0f}" for each in shown), "|")
        if not number:
            print("|---" + "|--:" * len(shown) + "|")


if __name__ == "__main__":
    typer.run(main)
