"""A job that crashes again and again, and resumes from memory while readers come and go and commits are slow.

Faults strike in the middle of restores. snapshot_checks.py and history.py judge what each restore has got, and this
file judges the memory that the dead launches take, and that the store settles afterwards.
"""

import asyncio

from shardline.runtime.tasks import cancel_all
from simulation.cluster import Cluster
from simulation.faults import next_message, rot_snapshot, slow_down
from simulation.history import History
from simulation.programs import Action, Job, Model, Program
from simulation.progress import CALL_SECONDS, Aftermath, Progress
from simulation.snapshot_checks import launches_on, seconds_for_lost_holders

_FAULTS = [
    *("", "", "", "host", "host", "two hosts", "agent", "worker", "job"),
    *("leader killed", "leader killed", "leader paused", "peers cut", "rot"),
]
_MOMENTS = ["HostStatus", "GetManifestHeader", "Demand", "Locate", "GetBlocks", "Served", "BeginMirror", "PutFragment"]
_DEAD_LAUNCHES_MAX = 4
"""The oldest with an adopted snapshot, the newest with a held one, the newest of all, and one that is being dropped."""


class CrashLoop:
    def __init__(self, cluster: Cluster, history: History, model: Model) -> None:
        self._cluster, self._history, self._model, self._random = cluster, history, model, cluster.random
        self._readers: list[Job] = []

    async def run(self, launches: int) -> None:
        cluster, random = self._cluster, self._random
        upload_seconds, fetch_seconds = random.choice([0, 0.5, 3, 8]), random.choice([0, 0, 0.2, 0.8])
        for machine in set(cluster.nodes.values()):
            slow_down(cluster, machine, "receiving", upload_seconds)
        for host in cluster.hosts:
            slow_down(cluster, host, "receiving", fetch_seconds * random.random())
        readers = asyncio.create_task(self._keep_reading())
        for number in range(launches):
            await self._launch(is_first=not number)
        await cancel_all([readers])
        for job in self._readers:
            job.kill()
        cluster.network.slow_receivers.clear()
        last = Job(cluster, self._history, self._model, Program([Action("restore"), Action("save")], 2))
        seconds = CALL_SECONDS + seconds_for_lost_holders(cluster, self._history, self._model.run)
        if not await last.changed.until(lambda: last.is_over, seconds) or last.outcomes != ["committed"] * 2:
            cluster.violate("progress", "restart", f"{last.launch} has had {last.outcomes} and {last.errors}")
        await asyncio.sleep(CALL_SECONDS / 4)
        if holders := [host for host in cluster.hosts if self._launches_in_memory(host)]:
            cluster.violate("progress", "memory given back", f"{holders} keep snapshots after a newer commit")

    async def _launch(self, is_first: bool) -> None:
        cluster, random = self._cluster, self._random
        snapshot = Action("snapshot", random.choice([0.05, 0.3, 1]), waits=random.random() < 0.7)
        actions = [
            Action("restore", is_held=random.random() < 0.8),
            *[Action("save")] * (is_first and random.randrange(2)),
        ]
        program = Program([*actions, *[snapshot] * 1000], random.randint(2, 5), uses_all_hosts=random.random() < 0.7)
        program.commit_every, program.mirror = random.choice([2, 1200, 1200]), random.random() < 0.9
        job = Job(cluster, self._history, self._model, program)
        if is_first or random.random() < 0.4:
            await job.on_outcome.until(lambda: len(job.outcomes) > program.world_size, CALL_SECONDS)
        await next_message(cluster, random.choice(_MOMENTS), 3)
        await self._strike(job, random.choice(_FAULTS))
        await job.changed.until(lambda: job.action > 0 or job.is_broken or job.is_over, CALL_SECONDS)
        await asyncio.sleep(random.choice([0, 0.1, 1, 4]) * random.random())
        job.kill()
        cluster.network.cuts.clear()
        for machine in cluster.machines():
            cluster.power_on(machine)
        cluster.network.retransmit()
        await asyncio.sleep(random.choice([0, 0, 1]) * random.random())
        for host in cluster.hosts:
            if (count := self._launches_in_memory(host)) > _DEAD_LAUNCHES_MAX:
                cluster.violate("safety", "memory", f"{host} keeps the snapshots of {count} dead launches")

    async def _strike(self, job: Job, fault: str) -> None:
        cluster, random = self._cluster, self._random
        host, other = random.sample(cluster.hosts, 2)
        cluster.note(f"{fault or 'no fault'}, near {host}", "FAULT")
        cluster.drilled[f"crash loop: {fault}"] += bool(fault)
        match fault:
            case "host" | "two hosts":
                for each in (host, other)[: 1 + (fault == "two hosts")]:
                    cluster.power_off(each)
            case "agent":
                cluster.kill(f"agent@{host}")
            case "worker":
                random.choice(job._ranks).process.kill()
            case "job":
                job.kill()
            case "leader killed":
                cluster.kill(leader := cluster.leader())
                cluster.start(leader)
            case "leader paused":
                (process := cluster.processes[cluster.leader()]).pause()
                await asyncio.sleep(random.uniform(1, 12))
                process.resume()
            case "peers cut":
                cluster.network.cuts.append(({host}, set(cluster.hosts)))
                await asyncio.sleep(random.uniform(0, 8))
                cluster.network.cuts.clear()
                cluster.network.retransmit()
            case "rot":
                rot_snapshot(cluster, host, in_mirror=random.random() < 0.5)

    async def _keep_reading(self) -> None:
        while True:
            await asyncio.sleep(self._random.expovariate(1 / 3))
            actions = [Action("restore", 0.2, is_held=True) for _ in range(self._random.randint(1, 3))]
            program = Program(actions, self._random.randint(1, 3), read_only=True, timeout=20)
            self._readers.append(job := Job(self._cluster, self._history, self._model, program))
            await job.changed.until(lambda job=job: job.is_over, self._random.uniform(0, 4))
            if self._random.random() < 0.2:
                self._random.choice(job._ranks).process.kill()

    def _launches_in_memory(self, host: str) -> int:
        launches = (each for each in launches_on(self._cluster, host) if each.id.run == self._model.run)
        return sum(any(part.attempt.is_snapshot for part in each.saves.parts()) for each in launches)


async def _loop(progress: Progress) -> None:
    await CrashLoop(progress._cluster, progress._history, progress._model._replace(run="crashing")).run(launches=6)


CRASH_LOOP = "crash loop"
CRASH_LOOPS = {CRASH_LOOP: Aftermath(_loop, 0, domains=3, shape={"hosts": 4})}
