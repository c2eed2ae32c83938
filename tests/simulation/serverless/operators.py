"""The operator, whose every command is a new process on a machine that may or may not reach the job."""

import asyncio
from contextvars import ContextVar

from shardline.admin import verification
from shardline.admin.access import Storage
from shardline.admin.client import remove_whole_run
from shardline.errors import ShardlineError
from shardline.protocol.operator_api import GetStatus, Status
from simulation.history import Listing
from simulation.operators import Operator
from simulation.serverless.cluster import FAR_DESK, NEAR_DESK

_ROUTER = ContextVar("router")
_TIMEOUT_SECONDS = 10.0


class BucketOperator(Operator):
    def __init__(self, cluster, history, auditor, models):
        super().__init__(cluster, history, auditor, models)
        self.terminals = []

    @property
    def _leader(self):
        return _ROUTER.get()

    def _connect(self):
        pass

    async def run(self, job, desk=None, is_interrupted=False):
        """Run one command, which is given the router. An interrupted one dies as by SIGKILL, in its midst."""
        cluster = self._cluster
        process = cluster.new_process(
            f"command{len(self.terminals)}", desk or self._random.choice([NEAR_DESK, FAR_DESK])
        )
        self.terminals.append(process)

        async def command():
            async with Storage(cluster.objects_of(process, _TIMEOUT_SECONDS), _TIMEOUT_SECONDS).connect() as router:
                _ROUTER.set(router)
                return await job(router)

        task = process.spawn(command())
        try:
            await asyncio.wait([task], timeout=self._random.expovariate(2) if is_interrupted else None)
        finally:
            process.kill()
        return task.result() if task.done() else None

    async def remove_run(self, run, desk=None):
        async def remove(router):
            removed = await remove_whole_run(router, run, False, 0.75 * _TIMEOUT_SECONDS)
            await router.sweep(run)
            return removed

        return await self.run(remove, desk)

    def _verbs(self):
        verbs = super()._verbs()
        for verb in (self._drain, self._maintenance, self._recover):
            del verbs[verb]
        return verbs

    async def _command(self, verb):
        try:
            return await self.run(lambda _: verb(), is_interrupted=self._random.random() < 0.15)
        except ShardlineError as error:
            return self._cluster.note(f"{verb.__name__.strip('_')} fails with {error!r}")

    async def _ls(self):
        asked = {name: run.checkpoints for name, run in self._auditor.runs.items()}
        listed = await self._leader.checkpoints(None)
        self._history.listings += [
            Listing(each.run, each.saved_as or each.step, self._cluster.loop.now) for each in listed
        ]
        for name, checkpoints in asked.items():
            throughout = {each.step for each in checkpoints if each in self._auditor.runs[name].checkpoints}
            if missing := throughout - {each.step for each in listed if each.run == name}:
                self._cluster.violate("safety", "stale listing", f"`ls` leaves out the steps {missing} of {name}")
        return listed

    async def _status(self):
        await self._leader.call(GetStatus(), Status)

    async def _verify(self):
        check = verification.reading_from(self._leader.objects)
        found = await verification.verify(self._leader, *self._any_step(), lambda *_: None, check)
        if found.damaged:
            self._cluster.violate("safety", "false damage", f"`verify` reports {found}")
