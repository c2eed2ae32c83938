"""Outages of 15 s to 15 minutes around a job's death and restart. No copy is lost, so nothing excuses an older step."""

import asyncio
from dataclasses import dataclass
from random import Random

from simulation.cluster import Cluster
from simulation.etcd import MEMBERS
from simulation.history import History
from simulation.programs import Action, Job, Model, Program
from simulation.progress import CALL_SECONDS

KINDS = [
    *("hosts cut off", "leader cut off", "coordinators off", "hosts cut off from the nodes"),
    *("all nodes off", "most nodes off", "disks full", "etcd down"),
]


@dataclass(frozen=True)
class Outage:
    kind: str
    seconds: float
    restart_at: float = 0.5
    """As a fraction of the outage. At 0 the restore is waiting when it begins, and above 1 the restart follows it."""
    changes_leader: bool = False

    @classmethod
    def draw(cls, random: Random) -> "Outage":
        kind, seconds = random.choice(KINDS), 15 * 60 ** (random.random() ** 3)
        return cls(kind, seconds, random.choice([0, random.random(), 1, 1 + 3 / seconds]), random.random() < 0.3)


def begin_outage(cluster: Cluster, kind: str) -> None:
    hosts, leaders, servers = set(cluster.hosts), set(cluster.coordinators), sorted(set(cluster.nodes.values()))
    sides = {
        "hosts cut off": (hosts, {*leaders, *servers}),
        "leader cut off": (leaders, {*hosts, *servers}),
        "hosts cut off from the nodes": (hosts, set(servers)),
    }
    cluster.note(kind, "FAULT")
    if kind in sides:
        cluster.network.cuts += [sides[kind], sides[kind][::-1]]
    dark = {"coordinators off": cluster.coordinators, "all nodes off": servers, "most nodes off": servers[1:]}
    cluster.etcd.down.update(MEMBERS if kind == "etcd down" else ())
    for machine in dark.get(kind, []):
        cluster.power_off(machine)
    for drive in cluster.drives.values():
        drive.is_full = kind == "disks full"


def end_outage(cluster: Cluster) -> None:
    cluster.note("the outage is over", "FAULT")
    cluster.etcd.down.clear()
    cluster.network.cuts.clear()
    for drive in cluster.drives.values():
        drive.is_full = False
    for machine in cluster.machines():
        cluster.power_on(machine)


async def play_outage(cluster: Cluster, history: History, model: Model, outage: Outage) -> None:
    """snapshot_checks.py judges what the restart resumes from. The job starts again whenever it times out."""

    async def restart(after_seconds: float) -> None:
        await asyncio.sleep(after_seconds)
        while True:
            job = Job(cluster, history, model, Program([Action("restore")], cluster.random.randint(1, 4)))
            await job.changed.until(lambda job=job: job.is_over or job.errors, None)  # type: ignore[misc]
            if not job.errors:
                return
            job.kill()
            await asyncio.sleep(1)

    cluster.note(str(outage), "DRILL")
    cluster.drilled[f"outage: {outage.kind}"] += 1
    actions = [Action("restore"), Action("save"), Action("snapshot"), Action("snapshot", after_seconds=1e6)]
    old = Job(cluster, history, model, Program(actions, len(cluster.hosts), uses_all_hosts=True))
    if not await old.on_outcome.until(lambda: len(old.outcomes) == 2 * len(cluster.hosts), CALL_SECONDS):
        return cluster.violate("progress", "first snapshot", f"{old.launch} has had {old.outcomes} and {old.errors}")
    restarting = asyncio.create_task(restart(outage.restart_at * outage.seconds))
    if not outage.restart_at:  # the uploads stand still, in place of a long one
        cluster.network.cuts.append((set(cluster.hosts), set(cluster.nodes.values())))
        old.kill()
        await asyncio.sleep(2)
        cluster.network.cuts.clear()
    begin_outage(cluster, outage.kind)
    old.kill()
    await asyncio.sleep(first := outage.seconds * cluster.random.random())
    if outage.changes_leader:
        cluster.kill(leader := cluster.leader())
        cluster.start(leader)
    await asyncio.sleep(outage.seconds - first)
    end_outage(cluster)
    ended = cluster.loop.now
    if (await asyncio.wait([restarting], timeout=CALL_SECONDS))[1]:
        restarting.cancel()
        return cluster.violate("progress", "restart after an outage", f"it is not over after {CALL_SECONDS} s")
    what = "restart after an outage"
    cluster.waits[what] = max(cluster.waits.get(what, 0), cluster.loop.now - ended)
    return None
