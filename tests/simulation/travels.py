"""One seed: a run travels between three buckets, by jobs with archives, by `copy`, and by backups that are put back.

The checker has its own account of the checkpoints that have led to each store's latest, or that a rewind has left. A
job must cost an archive only steps that are among them, and none if the archive's latest is not. It must change nothing
in such an archive if that is further. Otherwise it must get in, unless its step would replace other work.
"""

import asyncio
import contextlib
from collections import Counter
from functools import partial
from unittest import mock

from shardline.admin.access import Storage
from shardline.admin.archive import StoreAsArchive
from shardline.admin.transfer.copying import copy
from shardline.admin.verification import reading_from, verify
from shardline.agent.server import Agent
from shardline.catalog.run_log import RunLog
from shardline.coordinator.records import rules
from shardline.errors import RefusedError
from shardline.format.run_log import unpack_entry
from shardline.objects.patient import Patient
from shardline.protocol.agent_api import ArchiveSettings
from shardline.worker.link.protocol import WorkerProtocol
from simulation.cluster import format_trace
from simulation.history import History
from simulation.loop import Loop
from simulation.objects import STORM, FakeBucket, Weather
from simulation.programs import Action, Job, Model, Program
from simulation.serverless.cluster import NEAR_DESK, BucketCluster
from simulation.tracing import traced

RUN = "main"
_MOVES = 14
_LATE_SECONDS = 35.0


class _Store:
    def __init__(self, cluster, name):
        self.bucket = FakeBucket(cluster.random, f"s3://simulated/{name}")
        self.bucket.on_change = self._note
        self.had, self.backup = set(), ({}, set())
        self.changes, self.archived = 0, {}
        """How often its record has been written or put back, and that count of each archive after its last copy."""

    def access(self):
        return Storage(Patient(self.bucket.client()), 30)

    async def record(self):
        return (await RunLog(Patient(self.bucket.client()), RUN).newest()).run

    async def checkpoints(self):
        return (await self.record()).checkpoints

    async def latest(self):
        return {each.identity for each in (await self.checkpoints())[-1:]}

    def _note(self, name, data):
        if data and "/records/" in name and not name.endswith("/origin"):
            self.changes += 1
            self.had.update(each.identity for each in unpack_entry(data, name).run.checkpoints[-1:])


class _Travels:
    def __init__(self, cluster):
        self.cluster, self.random, self.history, self.seen = cluster, cluster.random, History(), Counter()
        self.stores = [_Store(cluster, name) for name in "abc"]

    async def run(self):
        for _ in range(_MOVES):
            (move,) = self.random.choices([self.archive, self.train, self.copy, self.put_back], [5, 4, 3, 1])
            here, there = self.stores[:2] if self.random.random() < 0.6 else self.random.sample(self.stores, 2)
            self.cluster.note(f"{move.__name__}: {here.bucket.address}, {there.bucket.address}")
            await move(here, there)
            await self._stop_all()
            if await there.latest():
                assert not (await self._command(partial(self._verify, there))).damaged
            if self.random.random() < 0.4:
                here.backup = dict(here.bucket.objects), set(here.had)
        assert not self.cluster.violations, self.cluster.violations

    async def train(self, here, _):
        """Return whether the job has run to its end."""
        steps, first = [each.step for each in await here.checkpoints()], Action("restore")
        if is_rewind := bool(steps) and self.random.random() < 0.2:
            first = Action("rewind", step=self.random.choice(steps))
        saves = [Action("save", 2) for _ in range(self.random.randint(1, 4))]
        self.cluster.bucket, self.cluster.store = here.bucket, here.bucket.address
        job = Job(self.cluster, self.history, Model(RUN), Program([first, *saves], 2, overwrite=is_rewind))
        if self.random.random() < 0.3:
            await asyncio.sleep(self.random.uniform(0, 20))
            return False
        assert await job.changed.until(lambda: job.is_over, 200) and set(job.outcomes) == {"committed"}, job.errors
        return True

    async def archive(self, here, there):
        def open_archive(settings):
            return StoreAsArchive(settings, Patient(there.bucket.client(), 10))

        record, is_welcome = await there.record(), await there.latest() <= here.had
        before, roll_call_seconds = record.checkpoints, 60 if rules.writers(record, ()) else 0
        latest_before, listed = await there.latest(), {each.identity for each in await here.checkpoints()}
        self.seen["its store has retired the archive's latest"] += is_welcome and not await there.latest() <= listed
        settings = ArchiveSettings(there.bucket.address, self.random.choice([0, 3600]))
        is_calm, ancestors, note = self.random.random() < 0.7, {}, here.bucket.on_change
        there.bucket.weather = Weather() if is_calm else STORM

        def note_ancestors(name, data):
            note(name, data)
            ancestors.update({each: set(here.had) for each in here.had - ancestors.keys()})

        with (
            mock.patch("simulation.serverless.cluster.Agent", partial(Agent, open_archive=open_archive)),
            mock.patch("simulation.worker.WorkerProtocol", partial(WorkerProtocol, archive=settings)),
            mock.patch.object(here.bucket, "on_change", note_ancestors),
        ):
            if has_ended := await self.train(here, there):
                await asyncio.sleep(max(30, 15 + roll_call_seconds))
        await self._stop_all()
        there.bucket.weather = Weather()
        for each in await there.latest() - latest_before:
            there.had = set(ancestors[each])
        after, ours = await there.checkpoints(), await here.checkpoints()
        gone = {each.identity for each in before}.difference(each.identity for each in after)
        assert gone <= here.had, "an archive has lost a step that the job's store has never had"
        assert is_welcome or gone <= listed, "an archive has lost a step to a job that does not descend from its latest"
        is_further = bool(before) and all(each.step < before[-1].step for each in ours)
        if is_further and not is_welcome:
            self.seen["refused"] += 1
            assert after == before, "an archive has taken a step of a store that is behind it"
        elif has_ended and is_calm and await there.latest() != await here.latest():
            doubted = (await there.record()).doubted
            is_taken = any(each.step == ours[-1].step and not doubted.get(each.serial, True) for each in after)
            is_unproven = here.archived.get(there) != there.changes
            would_replace = any(each.step == ours[-1].step and each.identity not in listed for each in before)
            assert is_taken or (is_unproven and (is_further or would_replace)), "an archive has refused a sound step"
        elif has_ended and is_calm:
            self.seen["archived" if is_welcome else "archived in doubt"] += 1
            here.archived[there] = there.changes

    async def copy(self, here, there):
        async def command():
            with contextlib.suppress(RefusedError):  # the target has another checkpoint of that step
                async with here.access().connect() as router:
                    await copy(router, there.access(), RUN, None, lambda *_: None)

        if await here.latest():
            before = {each.identity for each in await there.checkpoints()}
            task = self._command(command)
            await asyncio.wait([task], timeout=self.random.choice([None, None, self.random.expovariate(10)]))
            if task.done():
                task.result()
            await self._stop_all()
            after = {each.identity for each in await there.checkpoints()}
            assert after >= before, "`copy` has retired a step"
            if after != before:
                self.seen["copied"] += 1
                if await there.latest() == await here.latest():
                    there.had = set(here.had)

    async def put_back(self, here, _):
        objects, had = here.backup
        here.bucket.objects, here.had = dict(objects), set(had)
        here.changes, here.archived = here.changes + 1, {}

    async def _verify(self, store):
        async with store.access().connect() as router:
            return await verify(router, RUN, None, lambda *_: None, reading_from(router.objects))

    def _command(self, command):
        return self.cluster.new_process(f"command{self.random.getrandbits(32)}", NEAR_DESK).spawn(command())

    async def _stop_all(self):
        for process in list(self.cluster.processes.values()):
            process.kill()
        await asyncio.sleep(_LATE_SECONDS)


def travel(seed):
    """Return how often each kind of event was checked."""
    cluster = BucketCluster(Loop(seed), 2)

    async def main():
        try:
            await (travels := _Travels(cluster)).run()
        except Exception as error:
            error.add_note(format_trace(cluster.trace))
            raise
        return +travels.seen

    with traced(cluster):
        return cluster.loop.run(main())
