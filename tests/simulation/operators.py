"""An operator who runs any verb at any time, and sometimes interrupts it.

`export` is not here, since to the store it is an evaluator of one rank (programs.py).
"""

import asyncio
import contextlib
import sys
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from typing import TypeVar

import numpy as np

from shardline.admin import verification
from shardline.admin.client import until_committed
from shardline.admin.diagnosis import diagnose
from shardline.admin.transfer.importing import Importer, Incoming
from shardline.errors import CatalogLostError, NotFoundError, NotSavedError, RefusedError, ShardlineError
from shardline.format.records import SaveId
from shardline.protocol import operator_api as api
from shardline.protocol.messages import Done, Message
from shardline.protocol.query_api import (
    CheckpointInfo,
    Checkpoints,
    Describe,
    Described,
    Find,
    Found,
    GetTrace,
    ListCheckpoints,
    TraceReply,
)
from shardline.rpc.client import Client, LeaderClient
from shardline.rpc.manifests import list_tensors, look_at
from shardline.worker.state import FlatState
from simulation.auditor import Auditor
from simulation.cluster import TOKEN, Cluster
from simulation.copies import COPY
from simulation.doubts import CLONE
from simulation.history import History, Launch, Listing, Rewind, SaveCall
from simulation.loop import Process
from simulation.programs import Model

T = TypeVar("T")

_TIMEOUT_SECONDS = 5.0
STATUS_SECONDS = 30.0
"""For `status` to answer, whatever state the store is in."""


class Operator:
    def __init__(self, cluster: Cluster, history: History, auditor: Auditor, models: list[Model]) -> None:
        self.flushes = self.has_started_all_nodes = False
        self.may_be_draining: set[str] = set()
        """A drain that got no answer may take effect until a later request has overtaken it."""
        self._cluster, self._history, self._auditor, self._models = cluster, history, auditor, models
        self._random = cluster.random
        self._commands: list[asyncio.Task[object]] = []
        self._process = cluster.new_process("operator", "laptop")
        self._connect()

    def _connect(self) -> None:
        self._leader = LeaderClient(Client(TOKEN), self._cluster.store, _TIMEOUT_SECONDS, _TIMEOUT_SECONDS / 2)

    def _verbs(self) -> dict[Callable[[], Awaitable[object]], float]:
        verbs: dict[Callable[[], Awaitable[object]], float] = {
            self._ls: 3,
            self._status: 2,
            self._show_and_report: 1,
            self._keep: 2,
            self._rm: 2,
            self._rewind: 1,
            self._verify: 1,
            self._import: 1,
            self._drain: 1,
            self._maintenance: 1,
            self._recover: 1,
        }
        if self.flushes:
            verbs[self._flush] = 3
        return verbs

    async def meddle(self) -> None:
        verbs = self._verbs()
        while True:
            await asyncio.sleep(self._random.expovariate(1 / 1.5))
            (verb,) = self._random.choices(list(verbs), list(verbs.values()))
            self._commands.append(command := self._process.spawn(self._command(verb)))
            command.add_done_callback(lambda task: task.cancelled() or task.result())
            await asyncio.wait([command], timeout=self._random.expovariate(1 / 3))
            if self._random.random() < 0.5 and command.cancel():  # or else it goes on in another terminal
                self._cluster.note(f"interrupts {verb.__name__.strip('_')}", "operator")

    @property
    def is_busy(self) -> bool:
        return not all(command.done() for command in self._commands)

    async def drain(self, name: str) -> None:
        async def drain() -> None:
            await self._set_draining(name, True)

        await self._process.spawn(self._command(drain))

    async def ls(self) -> list[CheckpointInfo] | None:
        return await self._process.spawn(self._command(self._ls))

    async def able_voters(self) -> list[str] | None:
        async def status() -> list[str]:
            nodes = (await self._leader.call(api.GetStatus(), api.Status)).nodes
            return [each.name for each in nodes if each.up and each.is_witness]

        return await self._process.spawn(self._command(status))

    async def undo_drains(self) -> None:
        async def undo() -> None:
            for name in sorted({*self._auditor.store.draining, *self.may_be_draining}):
                with contextlib.suppress(NotFoundError, RefusedError):  # it has never joined, or is drained
                    await self._leader.call(api.Drain(name, False), Done)
                self.may_be_draining.discard(name)

        await self._process.spawn(self._command(undo))

    async def _command(self, verb: Callable[[], Awaitable[T]]) -> T | None:
        """Return None if it fails. If the store needs `shardline recover`, the operator runs that."""
        try:
            return await verb()
        except ShardlineError as error:
            self._cluster.note(f"{verb.__name__.strip('_')} fails with {error!r}")
            is_advised = isinstance(error, CatalogLostError) or self._must_force()
            if is_advised and verb != self._recover:
                await self._command(self._recover)
            return None

    def _any_step(self) -> tuple[str, int]:
        run = self._random.choice(self._models).run
        return run, self._random.choice([each.step for each in self._history.committed(run)[-4:]] or [1])

    async def _ask(self, request: api.Keep | api.Remove | api.Rewind | api.Drain | api.AnnounceMaintenance) -> None:
        self._cluster.note(f"asks for {request}")
        await self._leader.call(request, Done)
        self._cluster.note(f"is granted {request}")

    async def _ls(self) -> list[CheckpointInfo]:
        asked_at = self._cluster.loop.now
        listed = (await self._leader.call(ListCheckpoints(), Checkpoints)).checkpoints
        self._auditor.majorities.check_answer("`ls`", asked_at)
        self._history.listings += [
            Listing(each.run, each.saved_as or each.step, self._cluster.loop.now) for each in listed
        ]
        return listed

    async def _status(self) -> None:
        try:
            async with asyncio.timeout(STATUS_SECONDS):
                found = await diagnose(self._leader.client, self._cluster.store, _TIMEOUT_SECONDS)
        except (TimeoutError, ShardlineError) as error:
            return self._cluster.violate("progress", "status", f"it gives no answer, but {error!r}")
        if found.status is None and not (found.problems and found.problems[0].remedy):
            self._cluster.violate("progress", "status", "it does not say why the store is down, and what to do")
        return self._cluster.note(f"status finds {[each.code for each in found.problems]}")

    async def _show_and_report(self) -> None:
        leader, (run, step) = self._leader, self._any_step()
        await look_at(leader, run, step, lambda _, save: list_tensors(leader, save))
        await look_at(leader, run, None, lambda _, save: leader.call(Describe(save), Described))
        await leader.call(GetTrace(run, "restore" if self._random.random() < 0.5 else "failed save"), TraceReply)

    async def _keep(self) -> None:
        (run, step), is_kept = self._any_step(), self._random.random() < 0.5
        with self._in_effect(self._auditor.releases if not is_kept else Counter(), (run, step), api.Keep):
            await self._ask(api.Keep(run, step, is_kept))

    async def _rm(self) -> None:
        run, step = self._any_step()
        serial = (await self._leader.call(Find(run, step), Found)).checkpoint.serial
        is_dry_run = self._random.random() < 0.2
        with self._in_effect(self._auditor.removals if not is_dry_run else Counter(), SaveId(run, serial), api.Remove):
            await self._ask(api.Remove(run, [serial], is_dry_run))
        if not is_dry_run:
            self._auditor.durability.check_removal(SaveId(run, serial))

    @contextlib.contextmanager
    def _in_effect(self, pending: Counter[T], key: T, kind: type[Message]) -> Iterator[None]:
        """Count a command as pending until it is answered.

        A request that got no answer, because the command was interrupted or asked again, may still be on its way. That
        one is pending until the calls that the storm has left in flight are over.
        """
        sent: list[Message] = []

        def count(sender: Process, _: str, message: Message) -> None:
            if sender is self._process and isinstance(message, kind):
                sent.append(message)

        pending[key] += 1
        self._cluster.taps.append(count)
        is_answered = False
        try:
            yield
            is_answered = True
        except (NotFoundError, RefusedError):
            is_answered = True
            raise
        finally:
            self._cluster.taps.remove(count)
            pending[key] -= is_answered and len(sent) == 1

    async def _rewind(self) -> None:
        self._history.rewinds.append(rewind := Rewind(*self._any_step(), None, self._cluster.loop.now))
        await self._ask(api.Rewind(rewind.run, rewind.step, self._random.random() < 0.5))
        rewind.ended = self._cluster.loop.now

    async def _flush(self) -> None:
        run = self._random.choice(self._models).run
        self._cluster.note(f"flushes {run}")
        self._cluster.note(f"is told {await until_committed(self._leader, run)}")

    async def _verify(self) -> None:
        await verification.verify(self._leader, *self._any_step(), lambda *_: None)

    async def _import(self) -> None:
        history, loop, (run, step) = self._history, self._cluster.loop, self._any_step()
        launch = Launch(run, f"import{len(history.launches)}", 1, self._random.random() < 0.3, sys.maxsize, loop.now)
        history.launches.append(launch)
        version = history.version(launch, 0, step + self._random.choice([-3, 0, 20, 20]))
        version.calls.append(call := SaveCall(0, loop.now))
        flat = FlatState(next(each for each in self._models if each.run == run).state(0, 0, 1, version.number))
        boxes = [
            Incoming(box, [np.asarray(array).tobytes()].copy)
            for box, array in zip(flat.boxes, flat.arrays, strict=True)
        ]
        self._cluster.note(f"imports {version} into {run}")
        try:
            await Importer(boxes).run(self._leader, run, version.step, lambda _: None, launch.overwrite)
        except (NotSavedError, RefusedError):
            call.status, call.heard = "failed", loop.now
            raise
        call.status, call.heard, launch.admitted = "committed", loop.now, loop.now
        self._cluster.note(f"has imported {version}")

    async def _drain(self) -> None:
        draining = self._auditor.store.draining
        name = self._random.choice(draining or list(self._cluster.nodes))
        self._auditor.asked_to_drain.add(name)
        await self._set_draining(name, not draining)

    async def _set_draining(self, name: str, is_draining: bool) -> None:
        try:
            await self._ask(api.Drain(name, is_draining))
        finally:
            self.may_be_draining.add(name)

    async def _maintenance(self) -> None:
        domain = self._random.choice(list(self._cluster.nodes.values()))
        await self._ask(api.AnnounceMaintenance(domain, self._random.choice([None, 2, 10])))

    def _must_force(self) -> bool:
        """With `--force` the operator may give up commits. So it is used only if the catalog or some node has all."""
        is_harmless = self.has_started_all_nodes or not self._auditor.may_lose_catalog
        return is_harmless and self._auditor.majorities.needs_force(self._auditor.doubts.needs_recovery)

    async def _recover(self) -> None:
        force = self._cluster.excuses("too many voters have lost their records", self._must_force())
        force |= not self._auditor.may_lose_catalog and self._random.random() < 0.3
        self._cluster.note(f"asks to recover{' with --force' * force}")
        asked_at, is_clone_about = self._cluster.loop.now, self._cluster.is_alive(COPY)
        plan = await self._leader.call(api.Recover(force, is_dry_run=True), api.Recovered)
        # Even one node of a clone can make the plan. So the operator does as `recover` advises.
        if plan.deletions and (is_clone_about or CLONE in self._auditor.doubts.causes):
            self._cluster.kill(COPY)
            plan.deletions = []
        result = await self._leader.call(api.Recover(force, consent=plan.deletions), api.Recovered)
        self._cluster.note(f"is told {result}")
        if not force:
            self._auditor.majorities.check_recovery(result, asked_at)
