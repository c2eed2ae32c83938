"""An operator who runs any verb at any time."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from shardline.cli.verify import _verify
from shardline.errors import CatalogLostError, ShardlineError
from shardline.format.records import SaveId
from shardline.wire import operator_api as api
from shardline.wire.client import Client, Leader
from shardline.wire.coordinator_api import CheckpointInfo, Checkpoints, Find, Found, ListCheckpoints
from shardline.wire.messages import Done
from simulation.auditor import Auditor
from simulation.cluster import TOKEN, Cluster
from simulation.history import History, Rewind

T = TypeVar("T")


class Operator:
    def __init__(self, cluster: Cluster, history: History, auditor: Auditor, runs: list[str]) -> None:
        self._cluster, self._history, self._auditor, self._runs = cluster, history, auditor, runs
        self._random = cluster.random
        self._process = cluster.new_process("operator", "laptop")
        self._leader = Leader(Client(TOKEN), cluster.store, patience=5, silence_seconds=2.5)

    async def meddle(self) -> None:
        verbs = [self._ls, self._status, self._keep, self._rm, self._rewind, self._verify, self._drain, self._recover]
        while True:
            await asyncio.sleep(self._random.expovariate(1 / 2))
            await self.run(self._random.choices(verbs, [3, 2, 2, 2, 1, 1, 1, 1])[0])

    async def run(self, verb: Callable[[], Awaitable[T]]) -> T | None:
        """Return None if the command fails. If its message says to run `shardline recover`, the operator does."""

        async def command() -> T | None:
            try:
                return await verb()
            except ShardlineError as error:
                self._cluster.note(f"{verb.__name__.strip('_')} fails with {error!r}")
                if isinstance(error, CatalogLostError) and verb != self._recover:
                    await self.run(self._recover)
                return None

        return await asyncio.shield(self._process.spawn(command()))

    async def ls(self) -> list[CheckpointInfo] | None:
        return await self.run(self._ls)

    async def undo_drains(self) -> None:
        async def undo() -> None:
            for name in self._auditor.store.draining:
                await self._leader.call(api.Drain(name, False), Done)

        await self.run(undo)

    def _any_step(self) -> tuple[str, int]:
        run = self._random.choice(self._runs)
        return run, self._random.choice([each.step for each in self._history.committed(run)[-4:]] or [1])

    async def _ask(self, request: api.Keep | api.Remove | api.Rewind | api.Drain) -> None:
        self._cluster.note(f"asks for {request}")
        await self._leader.call(request, Done)
        self._cluster.note(f"is granted {request}")

    async def _ls(self) -> list[CheckpointInfo]:
        return (await self._leader.call(ListCheckpoints(), Checkpoints)).checkpoints

    async def _status(self) -> None:
        await self._leader.call(api.GetStatus(), api.Status)

    async def _keep(self) -> None:
        (run, step), is_kept = self._any_step(), self._random.random() < 0.5
        if not is_kept:
            self._auditor.asked_to_release.add((run, step))
        await self._ask(api.Keep(run, step, is_kept))

    async def _rm(self) -> None:
        run, step = self._any_step()
        serial = (await self._leader.call(Find(run, step), Found)).checkpoint.serial
        if not (is_dry_run := self._random.random() < 0.2):
            self._auditor.asked_to_remove.add(SaveId(run, serial))
        await self._ask(api.Remove(run, [serial], is_dry_run))

    async def _rewind(self) -> None:
        self._history.rewinds.append(rewind := Rewind(*self._any_step(), None, self._cluster.loop.now))
        await self._ask(api.Rewind(rewind.run, rewind.step, self._random.random() < 0.5))
        rewind.ended = self._cluster.loop.now

    async def _verify(self) -> None:
        await _verify(self._leader, *self._any_step(), lambda *_: None)

    async def _drain(self) -> None:
        draining = self._auditor.store.draining
        name = self._random.choice(draining or list(self._cluster.nodes))
        self._auditor.asked_to_drain.add(name)
        await self._ask(api.Drain(name, not draining))

    async def _recover(self) -> None:
        """With `--force` the operator gives up commits, so it is used only where the catalog has lost none."""
        force = not self._auditor.may_lose_catalog and self._random.random() < 0.3
        self._cluster.note(f"asks to recover{' with --force' * force}")
        plan = await self._leader.call(api.Recover(force, is_dry_run=True), api.Recovered)
        result = await self._leader.call(api.Recover(force, consent=plan.deletions), api.Recovered)
        self._cluster.note(f"is told {result}")
