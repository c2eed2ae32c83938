"""A seed in which two coordinators, each on a catalog of its own, fight over one store's nodes.

Catalogs are copied, put back and emptied, while voters come, go and lose their disks. Only what clients were told is
judged: every list of steps has what anybody had heard of before, and nothing that anybody had heard to be removed.
"""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import Awaitable, Callable
from itertools import count

from shardline.errors import ShardlineError
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Drain, Remove
from shardline.protocol.query_api import Find, Found
from shardline.runtime.tasks import cancel_all
from simulation.cluster import Shape
from simulation.disk import Folder
from simulation.etcd import Keys
from simulation.faults import next_message
from simulation.programs import Action
from simulation.progress import CALL_SECONDS
from simulation.stories import MODEL, SAME_URL, Story

RIVALS = "rival catalogs"
SHAPES = [
    Shape(domains, spares=spares, coordinators=2, hosts=2) for domains, spares in [(3, 0), (5, 2), (6, 2), (7, 2)]
]
_SECONDS = 120.0
_MOMENTS = "ListRecords", "TakeTerm", "RecordList", "GetOrigin", "OriginReply", "PutRecordCopies", "PutRecordCopies"


class Rivals:
    def __init__(self, story: Story) -> None:
        self.counts = Counter[str]()
        self._story, self._cluster, self._random = story, story.cluster, story.cluster.random
        self._catalogs = {"coordinator0": story.cluster.etcd}
        self._backups: list[Keys] = [{}]
        self._spares = list(story.cluster.nodes)[story.cluster.shape.domains - story.cluster.shape.spares :]
        self._weak = self._random.choice([name for name in story.cluster.nodes if name not in self._spares])
        self._images: list[Folder] = []
        self._is_recovered = self._has_old_disk = False
        """An old disk is within the fault model only if `recover` has returned since a catalog was last put back."""
        self._steps = count(2)
        self._heard: dict[int, float] = {}
        self._doomed: set[int] = set()
        self._removed: dict[int, float] = {}

    async def fight(self) -> None:
        story, cluster, random = self._story, self._cluster, self._random
        await story.begin(but=["coordinator1", *self._spares])
        await self._part()
        self._catalogs["coordinator1"] = story.start_on_a_copy("coordinator1")
        users = [*map(self._train, cluster.hosts), *map(self._look, cluster.coordinators)]
        tasks = [asyncio.create_task(each) for each in users]
        for task in tasks:
            task.add_done_callback(lambda task: task.cancelled() or task.result())
        faults: dict[Callable[[], Awaitable[None]], float] = {
            self._part: 5,
            self._pause_coordinator: 3,
            self._restart_coordinator: 2,
            self._replace_catalog: 3,
            self._recover: 3,
            self._restart_node: 1,
            self._make_disks_read_only: 2,
            self._empty_disk: random.choice([0, 1]),
            self._put_disk_back: random.choice([0, 2]),
            self._change_voters: 1,
        }
        while cluster.loop.now < _SECONDS:
            self._backups += (dict(each.keys) for each in self._catalogs.values())
            self._images.append(story.image(self._weak))
            await asyncio.sleep(random.expovariate(1))
            await next_message(cluster, random.choice(_MOMENTS), random.choice([0, 5]))
            (fault,) = random.choices(list(faults), list(faults.values()))
            await fault()
        await cancel_all(tasks)
        await self._check_the_end()

    def _note(self, kind: str, target: object) -> None:
        self.counts[f"rivals: {kind}"] += 1
        self._cluster.note(f"{kind}: {target}", "FAULT")

    async def _train(self, host: str) -> None:
        while True:
            options = {"overwrite": True, "first_step": next(self._steps) - 1, "timeout": 4, "save_deadline": 4}
            action = Action("save" if self._random.random() < 0.7 else "restore", self._random.uniform(0, 3))
            job = self._story.job(action, host=host, keep_last=1000, **options)
            try:
                await job.changed.until(lambda job=job: job.is_over, 12)
            finally:
                job.kill()
            await asyncio.sleep(1)

    async def _look(self, coordinator: str) -> None:
        while True:
            steps = await self._list(coordinator)
            if steps and self._random.random() < 0.15:
                self._doomed.add(step := self._random.choice(steps))
                with contextlib.suppress(ShardlineError):
                    found = await self._story.call(Find(MODEL.run, step), Found, coordinator, 2)
                    await self._story.call(Remove(MODEL.run, [found.checkpoint.serial], False), Done, coordinator, 2)
                    self._removed.setdefault(step, self._cluster.loop.now)
            await asyncio.sleep(self._random.uniform(0, 2))

    async def _list(self, coordinator: str) -> list[int] | None:
        asked_at = self._cluster.loop.now
        if (steps := await self._story.steps(coordinator)) is None:
            return None
        heard = self._heard | {each.step: each.confirmed for each in self._story.history.committed()}
        if lost := {step for step, at in heard.items() if at < asked_at} - self._doomed - set(steps):
            self._cluster.violate("safety", "lost change", f"{coordinator} lists {steps}, without {sorted(lost)}")
        if back := [step for step in steps if self._removed.get(step, math.inf) < asked_at]:
            self._cluster.violate("safety", "lost change", f"{coordinator} lists {back}, which had been removed")
        self._heard = dict.fromkeys(steps, self._cluster.loop.now) | self._heard
        return steps

    async def _part(self) -> None:
        names, random = list(self._cluster.nodes), self._random
        sides = [[f"coordinator{number}", f"host{number}"] for number in range(2)]
        lost = random.sample(names, random.randint(0, len(names)))
        rest = [name for name in names if name not in lost]
        unreached = random.choice([([], []), (lost, rest), (lost, rest[1:]), (lost, []), ([], lost)])
        self._note("partition", unreached)
        self._story.part((sides[0], sides[1]), *zip(sides, unreached, strict=True))

    async def _pause_coordinator(self) -> None:
        process = self._cluster.processes[self._random.choice(self._cluster.coordinators)]
        self._note("pause", process.name)
        process.pause()
        self._cluster.loop.call_later(self._random.uniform(0, 15), process.resume)

    async def _restart_coordinator(self) -> None:
        self._note("restart", name := self._random.choice(self._cluster.coordinators))
        self._story.kill(name)
        self._cluster.start_coordinator(name, self._catalogs[name], f"{name}:7000", url=SAME_URL)

    async def _replace_catalog(self) -> None:
        name, other = self._random.sample(self._cluster.coordinators, 2)
        backups = [
            self._catalogs[other].keys,
            self._random.choice(self._backups[-4:]),
            self._random.choice(self._backups),
        ]
        if not self._has_old_disk:
            self._note("other catalog", name)
            self._catalogs[name] = self._story.start_on_a_copy(name, self._random.choice(backups))
            self._is_recovered = False

    async def _recover(self) -> None:
        if not self._has_old_disk:
            self._note("recover", name := self._random.choice(self._cluster.coordinators))
            self._is_recovered = await self._try_to_recover(name, force=False)

    async def _try_to_recover(self, name: str, force: bool) -> bool:
        """The operator agrees to whatever it would give up, since that must be nothing of which anybody has heard."""
        try:
            plan = await self._story.recover(force, name, seconds=4)
            plan = plan if plan.is_done else await self._story.recover(force, name, seconds=4, consent=plan.deletions)
        except ShardlineError as error:
            self._cluster.note(f"recover fails with {error!r}")
            return False
        return plan.is_done

    async def _restart_node(self) -> None:
        self._note("restart", name := self._random.choice(list(filter(self._cluster.is_alive, self._cluster.nodes))))
        self._story.restart(name)

    async def _make_disks_read_only(self) -> None:
        names = self._random.sample(list(self._cluster.nodes), self._random.randint(1, len(self._cluster.nodes)))
        self._note("read-only disks", names)
        self._story.set_disks(names, is_read_only=True)
        self._cluster.loop.call_later(
            self._random.uniform(0, 8), lambda: self._story.set_disks(names, is_read_only=False)
        )

    async def _empty_disk(self) -> None:
        self._note("emptied disk", self._weak)
        self._story.replace_disk(self._weak)
        self._story.start(self._weak)

    async def _put_disk_back(self) -> None:
        if self._is_recovered:
            self._note("old disk", self._weak)
            self._has_old_disk = True
            self._story.replace_disk(self._weak, self._random.choice(self._images))
            self._story.start(self._weak)

    async def _change_voters(self) -> None:
        if self._spares and self._random.random() < 0.6:
            self._note("new domain", name := self._spares.pop())
            return self._story.start(name)
        self._note("drain", name := self._random.choice(list(self._cluster.nodes)))
        with contextlib.suppress(ShardlineError):
            await self._story.call(Drain(name, True), Done, self._random.choice(self._cluster.coordinators), 2)
        return None

    async def _check_the_end(self) -> None:
        """One coordinator is stopped for good. With all nodes in reach, even `--force` must give up nothing."""
        story, cluster = self._story, self._cluster
        survivor, other = self._random.sample(cluster.coordinators, 2)
        cluster.phase = RIVALS
        story.kill(other)
        story.part()
        story.set_disks(cluster.nodes, is_read_only=False)
        cluster.processes[survivor].resume()
        await asyncio.sleep(CALL_SECONDS)
        if not await self._try_to_recover(survivor, force=False):
            has_lost_a_vote = bool(self.counts["rivals: emptied disk"])
            if not cluster.excuses("too many voters have lost their records", has_lost_a_vote):
                return cluster.violate("progress", "recover", "it fails, though all nodes answer")
            await self._try_to_recover(survivor, force=True)
        if not (steps := await self._list(survivor)):
            return cluster.violate("progress", "serving", f"{survivor} lists {steps}")
        for step in self._random.sample(steps, min(len(steps), 8)):
            if await story.restore(step) != step:
                cluster.violate("safety", "survives", f"step {step} is listed, and cannot be restored")
        if not await story.commits(next(self._steps)):
            cluster.violate("progress", "commit", "the recovered store does not save")
        return None
