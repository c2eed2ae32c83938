"""Training programs, the careful and the careless, and the scheduler that starts and kills them."""

import asyncio
import math
from collections import Counter
from dataclasses import dataclass, field
from random import Random
from typing import Any, Literal, NamedTuple

import numpy as np

from shardline import Shard, errors
from shardline.protocol.coordinator_api import LaunchId, LaunchMember
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier
from shardline.worker.save.continuity import ProcessMemory
from shardline.worker.save.outcome import Save
from simulation.cluster import Cluster
from simulation.history import SOUND, History, Launch, Restore, SaveCall, Version, box_of
from simulation.loop import Process
from simulation.snapshot_checks import check_close, check_skip, lacks_a_seal
from simulation.worker import Worker

_DEFAULT_SECONDS = 600.0
_MISNUMBERED_BY = 1000
_NAMES_KEPT = 64


class Model(NamedTuple):
    run: str
    shape: tuple[int, int] = 12, 16
    has_replicas: bool = False
    """Without any, the store has no second way to notice that ranks have saved different states."""

    @property
    def size(self) -> int:
        """In bytes, without the replicas."""
        return 8 * math.prod(self.shape)

    def state(self, axis: int, rank: int, world_size: int, version: int) -> dict[str, Any]:
        state: dict[str, Any] = {"w": box_of(self.shape, axis, rank, world_size, version)}
        if self.has_replicas:
            state["bias"] = np.array(box_of((1, 8), 0, 0, 1, version).data)
        return state


@dataclass
class Action:
    verb: Literal["save", "save again", "snapshot", "restore", "restore older", "rewind"]
    after_seconds: float = 0
    waits: bool = True
    left_out_by: int | None = None
    overrun_by: int | None = None
    """The rank whose local copy takes too long."""
    spoilt_by: int | None = None
    """The rank whose state has a tensor with a gap."""
    misnumbered_by: int | None = None
    """The rank that gives the save another step than the rest do."""
    only_by: int | None = None
    """The rank that makes this call alone, as one does that tries its restore again."""
    ends: int | None = None
    """The rank that closes in place of this call, as one does whose share of the data has run out."""
    step: int | None = None
    """For a restore by name. The first rank to get there chooses it for all. It may be `SOUND`."""
    is_held: bool = False
    """For a "restore", whether it asks for "held"."""


@dataclass
class Program:
    actions: list[Action]
    world_size: int
    read_only: bool = False
    overwrite: bool = False
    keep_last: int | None = 2
    keep_every: int | None = 0
    keep_hourly: int | None = None
    commit_every: float = 1200
    mirror: bool = True
    first_step: int = 0
    save_deadline: float = _DEFAULT_SECONDS
    timeout: float = _DEFAULT_SECONDS
    is_in_lockstep: bool = True
    ignores_errors: bool = False
    reuses: str = ""
    """The name of an earlier launch, which this one takes again by mistake."""
    axes: tuple[int, int] | None = None
    """Along which it splits what it saves, and what it restores. By default they are drawn."""
    uses_all_hosts: bool = False
    counts_from_zero: bool = False
    """As a fine-tuning job does, whatever step it has restored."""
    nan_steps: range = range(0)
    """At these, the last rank's state has a NaN."""
    elder: "Job | None" = None
    """A job that is over. This one stands for another Checkpointer in the same processes, which makes no restore."""


@dataclass
class _Rank:
    number: int
    process: Process
    step: int
    action: int = -1
    rewound: int = 0
    """How many restores it had made after its last call for a rewind."""
    is_done: bool = False
    last_call: SaveCall | None = None
    last_version: Version | None = None
    unheard: list[tuple[Save, SaveCall]] = field(default_factory=list)
    calls: list[SaveCall] = field(default_factory=list)
    in_doubt: list[SaveCall] = field(default_factory=list)
    """The calls whose `wait` raises. They never get an outcome."""


class Job:
    def __init__(self, cluster: Cluster, history: History, model: Model, program: Program) -> None:
        self.changed, self.on_outcome = Notifier(), Notifier()
        self.errors: list[str] = []
        self.close_errors: list[str] = []
        self.outcomes: list[str] = []
        self.is_stopping = False
        self._cluster, self._history, self._model, self._program = cluster, history, model, program
        name, size, random = f"launch{len(history.launches)}", program.world_size, cluster.random
        self.launch = Launch(model.run, name, size, program.overwrite, program.keep_last, cluster.loop.now)
        self.launch.keep_every, self.launch.save_deadline = program.keep_every, program.save_deadline
        self.launch.elder = program.elder.launch if program.elder else None
        self.launch.read_only = program.read_only
        self.memories: list[ProcessMemory] = (
            program.elder.memories if program.elder else [ProcessMemory() for _ in range(size)]
        )
        self._axes = program.axes or (random.randrange(2), random.randrange(2))
        history.launches.append(self.launch)
        powered = [host for host in cluster.hosts if host not in cluster.network.dark]
        hosts = random.sample(powered, random.randint(1, len(powered))) if powered else []
        hosts = powered if program.uses_all_hosts else hosts
        self._ranks = [
            _Rank(rank, cluster.new_process(f"{name}/{rank}", hosts[rank * len(hosts) // size]), program.first_step)
            for rank in range(size if hosts else 0)
        ]
        self.launch.hosts = {rank.process.machine for rank in self._ranks}
        self.launch.mirror, self.launch.commit_every = program.mirror, program.commit_every
        options = {key: value for key, value in vars(program).items() if key not in ("actions", "elder")}
        cluster.note(f"starts on {model.run} with {options}", name)
        for rank in self._ranks:
            rank.process.on_death += [self.changed.fire, self.note_failure]
            rank.process.spawn(self._run(rank)).add_done_callback(lambda task: task.result())

    @property
    def is_over(self) -> bool:
        return not any(rank.process.is_alive for rank in self._ranks)

    @property
    def has_a_step_to_pass_on(self) -> bool:
        return self.is_over and any(memory.point for memory in self.memories)

    @property
    def is_broken(self) -> bool:
        return any(not rank.process.is_alive and not rank.is_done for rank in self._ranks)

    @property
    def waits_for_its_deadline(self) -> bool:
        """Whether it is in the one wait that only its own limit ends, and that limit is ten minutes.

        That is the wait for a save that some rank has left out, or whose failure only a finished rank's agent knew.
        """
        losses = self._cluster.memory_losses + self._cluster.agent_deaths
        for version in (each for each in self._history.versions.values() if each.launch is self.launch):
            tries = Counter(call.rank for call in version.calls)
            fewest = min(tries[rank.number] for rank in self._ranks)
            failed = ((self._ranks[call.rank], call.heard) for call in version.calls if call.status == "failed")
            is_untold = any(
                rank.is_done and at > heard and host == rank.process.machine
                for rank, heard in failed
                for at, host in losses
            )
            if any(call.status is None and (is_untold or tries[call.rank] > fewest) for call in version.calls):
                return self._program.save_deadline >= _DEFAULT_SECONDS
        return False

    @property
    def action(self) -> int:
        """The one that the slowest rank is at, or -1 while it is joining."""
        return min(rank.action for rank in self._ranks)

    def kill(self) -> None:
        if not self.is_over:
            self._cluster.note("is killed", self.launch.name)
        for rank in self._ranks:
            rank.process.kill()

    def note_failure(self) -> None:
        self.launch.failed = min(self.launch.failed, self._cluster.loop.now)

    def _note_leaving(self) -> None:
        self.launch.leaving = min(self.launch.leaving, self._cluster.loop.now)

    def stop(self) -> None:
        self.is_stopping = True
        self.changed.fire()

    async def _run(self, rank: _Rank) -> None:
        cluster, program = self._cluster, self._program
        await asyncio.sleep(cluster.random.expovariate(20))
        member = LaunchMember(clock.new_id(), rank.number, program.world_size, program.read_only, program.keep_last)
        member.timeout = program.timeout
        member.overwrite, member.keep_every = program.overwrite, program.keep_every
        member.keep_hourly, member.save_deadline = program.keep_hourly, program.save_deadline
        member.commit_every, member.mirror = program.commit_every, program.mirror
        member.rack = cluster.racks.get(rank.process.machine, "")
        launch = LaunchId(self.launch.run, program.reuses or self.launch.name)
        worker = Worker(cluster, rank.process, launch, member, program.timeout, self.memories[rank.number])

        def hear_news() -> None:
            self._hear_outcomes(rank)
            if commit := worker.protocol._news.snapshot_commit:
                for call in (each for each in rank.calls if each.attempt == commit.attempt):
                    call.confirmed = min(call.confirmed, cluster.loop.now)
            if "is fenced" in worker.protocol.fenced and not program.reuses:
                self.launch.fenced = min(self.launch.fenced, cluster.loop.now)

        worker.on_news, worker.on_hanging_up = hear_news, self._note_leaving
        try:
            await worker.join()
            self.launch.admitted = min(self.launch.admitted, cluster.loop.now)
            for number, action in enumerate(program.actions):
                if not await self._get_ready(rank, number, action) or action.ends == rank.number:
                    break
                if action.only_by in (None, rank.number):
                    await (self._restore if action.verb.startswith("re") else self._save)(rank, worker, action)
            await worker.wait(program.save_deadline + 2)
            self._note_leaving()
            await worker.commit_last_snapshot(program.save_deadline + 2)
            rank.is_done, is_saved = True, self._is_last_step_saved(rank, worker)
            if error := worker.protocol.close():
                self.close_errors.append(str(error))
            if any(call.is_snapshot for call in rank.calls):
                check_close(cluster, rank.calls, worker.protocol.member.restores_done, rank.rewound, error)
            elif is_saved != (error is None):
                cluster.violate(
                    "safety", "close", f"closing is {'' if is_saved else 'not '}an error after {rank.last_call}"
                )
        except errors.ShardlineError as error:
            cluster.note(f"exits with {error!r}")
            self.errors.append(repr(error))
        rank.process.kill()

    def _is_last_step_saved(self, rank: _Rank, worker: Worker) -> bool:
        """By its last save, or by an earlier save of that step with no restore since."""
        if rank.last_call is None or rank.last_version is None or rank.last_call.status == "committed":
            return True
        has_committed = any(call.rank == rank.number and call.status == "committed" for call in rank.last_version.calls)
        return has_committed and rank.last_version.restores == worker.protocol.member.restores_done

    async def _get_ready(self, rank: _Rank, number: int, action: Action) -> bool:
        rank.action = number
        self.changed.fire()
        if self._program.is_in_lockstep:
            await self.changed.until(lambda: self.action >= number or self.is_stopping, None)
        await asyncio.sleep(action.after_seconds + self._cluster.random.expovariate(100))
        return not self.is_stopping

    async def _save(self, rank: _Rank, worker: Worker, action: Action) -> None:
        rank.step += action.verb != "save again"
        if action.left_out_by == rank.number:
            return self._cluster.note(f"leaves out the save of step {rank.step}")
        step = rank.step + _MISNUMBERED_BY * (action.misnumbered_by == rank.number)
        rank.last_version = version = self._history.version(self.launch, worker.protocol.member.restores_done, step)
        save, call = Save(step), SaveCall(rank.number, self._cluster.loop.now, is_snapshot=action.verb == "snapshot")
        call.host = rank.process.machine
        version.calls.append(call)
        rank.calls.append(call)
        rank.last_call = call
        in_flight = [each for _, each in rank.unheard] + [
            each for each in rank.in_doubt if each.attempt in worker.unreleased
        ]
        is_one_in_flight = not call.is_snapshot and any(not each.is_snapshot for each in in_flight)
        rank.unheard.append((save, call))
        self._cluster.note(f"{'snapshots' if call.is_snapshot else 'saves'} {version}")
        try:
            state = self._state(self._axes[0], rank, version.number)
            if steps := self._program.nan_steps:
                version.has_nan, size = step in steps, self._program.world_size
                value = np.nan if version.has_nan and rank.number == size - 1 else 1.0
                state["gauge"] = Shard(np.array([value], np.float32), (size,), (rank.number,))
            if action.spoilt_by == rank.number:
                state["with a gap"] = Shard(np.zeros(1), (2,), (0,))
            deadline, overruns = self._program.save_deadline, action.overrun_by == rank.number
            call.attempt = await worker.save(save, state, deadline, overruns, call.is_snapshot)
        finally:
            self._hear_outcomes(rank)
        if (call.status, call.heard) == ("skipped", call.began):
            unsealed = lacks_a_seal(self._history, rank.calls, call.began)
            check_skip(self._cluster, self.launch, rank.calls, in_flight, worker.unreleased, unsealed)
        if is_one_in_flight and (call.status, call.heard) != ("skipped", call.began):
            self._cluster.violate("safety", "never queued", f"{version} was not skipped, though a save was in flight")
        return await worker.wait(None if action.waits else 0)

    def _hear_outcomes(self, rank: _Rank) -> None:
        for save, call in [each for each in rank.unheard if each[0]._is_in_doubt]:
            rank.unheard.remove((save, call))
            rank.in_doubt.append(call)
            self.outcomes.append("unknown")
            self._cluster.note(f"hears that the outcome of step {save.step} cannot be known")
            self.on_outcome.fire()
        for save, call in [each for each in rank.unheard if each[0]._outcome]:
            assert save._outcome is not None  # looking at `status` would handle a failure on the program's behalf
            rank.unheard.remove((save, call))
            call.status, call.heard = save._outcome._status, self._cluster.loop.now
            self.outcomes.append(f"{call.status} {save._outcome.reason}".strip())
            self._cluster.note(f"hears of step {save.step}: {self.outcomes[-1]}")
            self.on_outcome.fire()

    async def _restore(self, rank: _Rank, worker: Worker, action: Action) -> None:
        cluster, history, launch = self._cluster, self._history, self.launch
        if action.verb != "restore" and action.step is None:
            action.step = cluster.random.choice([each.step for each in history.committed(launch.run)[-3:]] or [1])
        restore = Restore(launch, worker.protocol.member.restores_done, action.step, cluster.loop.now)
        restore.is_held = action.is_held and action.verb == "restore"
        history.restores.append(restore)

        def stop() -> None:
            restore.stopped = min(restore.stopped, cluster.loop.now)

        rank.process.on_death.append(stop)
        rewind = None
        if action.verb == "rewind":
            rank.rewound = restore.number + 1
            rewind = history.note_rewind(launch, restore.number, action.step or 0, cluster.loop.now)
        state = self._state(self._axes[1], rank, 0)
        cluster.note(f"{action.verb} {action.step or ('held' if restore.is_held else 'latest')}")
        try:
            named, want = (
                (None, "sound") if action.step == SOUND else (action.step, "held" if restore.is_held else "early")
            )
            step = await worker.restore(state, named, action.verb == "rewind", want)
        except errors.ShardlineError as error:
            restore.has_raised, restore.has_found_nothing = True, isinstance(error, errors.NotFoundError)
            detail = f"restore {restore.number} of {launch} raised {error!r}"
            if isinstance(error, errors.DataLossError):
                cluster.violate("safety", "survives", detail)
            if isinstance(error, errors.PinExpiredError) and not self._may_have_expired(restore):
                cluster.violate("safety", "pin", detail)
            if not self._program.ignores_errors and not isinstance(error, errors.NotFoundError | errors.RefusedError):
                raise
            return cluster.note(f"goes on after {error!r}")
        finally:
            stop()
        if step is not None:
            rank.step, blank = 0 if self._program.counts_from_zero else step, self._state(self._axes[1], rank, 0)
            found = [history.identify(state["w"].data, blank["w"].data)]
            if self._model.has_replicas:
                found += [history.identify(state["bias"], blank["bias"])]
            restore.version = version = found[0][0]
            if any(each != [version] for each in found) or version is None:
                what = " and ".join(str(version or "garbage") for each in found for version in each[:3])
                cluster.violate("safety", "bytes" if "garbage" in what else "one step", f"a restore got {what}")
            elif version.step != step or action.step not in (None, SOUND, step) or version.launch.run != launch.run:
                cluster.violate("safety", "one step", f"a restore got {version}, and says that it is step {step}")
            elif action.step == SOUND:
                restore.asked_step = step
                if version.has_nan:
                    cluster.violate("safety", "sound", f'a restore of "sound" got {version}, which has a NaN')
        restore.ended = cluster.loop.now
        if rewind:
            rewind.ended = min(rewind.ended, restore.ended)
        return cluster.note(f"has restored {restore.version}")

    def _may_have_expired(self, restore: Restore) -> bool:
        calls = (each for each in self._history.restores if (each.launch, each.number) == (self.launch, restore.number))
        seconds = self._cluster.loop.now - min(each.began for each in calls)
        return self._cluster.excuses("restore outlasted its pin", seconds > self._cluster.shape.pin_seconds)

    def _state(self, axis: int, rank: _Rank, version: int) -> dict[str, Any]:
        return self._model.state(axis, rank.number, self._program.world_size, version)


def taken_names(history: History, jobs: list[Job]) -> list[str]:
    """Those under which the store must admit nobody else. It cannot record a reader that cannot write."""

    def may_be_forgotten(old: Launch) -> bool:
        return sum(each.run == old.run and not 0 < each.epoch <= old.epoch for each in history.launches) >= _NAMES_KEPT

    recorded = (job.launch for job in jobs if job.launch.admitted < math.inf and job.launch.epoch)
    return [each.name for each in recorded if not may_be_forgotten(each)]


class Scheduler:
    """Keeps one job running, and now and then lets another loose on the same run."""

    def __init__(
        self, cluster: Cluster, history: History, model: Model, has_snapshots: bool = False, seed: int = 0
    ) -> None:
        """In one seed of five, jobs save NaNs and ask for "sound"."""
        self.jobs: list[Job] = []
        self._divergence = Random(seed) if seed % 5 == 1 else None
        self._has_snapshots = has_snapshots
        self._cluster, self._history, self._model, self._random = cluster, history, model, cluster.random

    async def run(self) -> None:
        await asyncio.gather(self._keep_training(), self._let_visitors_in())

    async def _keep_training(self) -> None:
        while True:
            await self._supervise(self._trainer(), self._random.choice([3, 8, 20, math.inf]))
            await asyncio.sleep(self._random.expovariate(3))

    async def _let_visitors_in(self) -> None:
        random = self._random
        while True:
            await asyncio.sleep(random.expovariate(1 / 6))
            program = self._trainer()
            slips = ["forgets read_only", "forgets restore", "second job", "old name"]
            slips += ["counts from zero", "idles", "resumes an old step", "another object", "another object"]
            match random.choice(["evaluator"] * 4 + slips):
                case "evaluator" | "forgets read_only" as visitor:
                    program.actions = [Action(random.choice(["restore", "restore", "restore older"]))]
                    program.read_only = visitor == "evaluator"
                    program.actions[0].is_held = self._has_snapshots and random.random() < 0.6
                case "forgets restore":
                    program.actions, program.first_step = program.actions[1:5], random.choice([0, 0, 100])
                case "old name" if names := taken_names(self._history, self.jobs):
                    program.reuses = random.choice(names)
                case "counts from zero":
                    program.counts_from_zero = True
                case "idles":
                    program.actions[1].after_seconds = random.uniform(2, 8)
                case "resumes an old step":
                    program.actions[0].verb = "restore older"
                case "another object" if elders := [job for job in self.jobs if job.has_a_step_to_pass_on][-3:]:
                    program = self._heir_of(random.choice(elders))
            await self._supervise(program, 10)

    async def _supervise(self, program: Program, seconds: float) -> None:
        if self._divergence:
            self._let_diverge(program, self._divergence)
        self.jobs.append(job := Job(self._cluster, self._history, self._model, program))
        await job.changed.until(lambda: job.is_over or job.is_broken, min(seconds, 1000))
        if self._random.random() < 0.85:  # otherwise the scheduler has lost track of it, and it runs on
            await job.changed.until(lambda: job.is_over, self._random.uniform(0, 2))
            job.kill()

    def _let_diverge(self, program: Program, random: Random) -> None:
        last = next((each.step for each in reversed(self._history.committed(self._model.run))), 0)
        first = last + random.randrange(-1, 5)
        program.nan_steps = range(first, first + random.choice([0, 2, 1000, 1000]))
        for action in program.actions:
            if action.verb.startswith("re") and random.random() < (0.2 if action.verb == "restore" else 0.6):
                action.verb = "rewind" if not program.read_only and random.random() < 0.6 else "restore older"
                action.step = SOUND

    def _heir_of(self, elder: Job) -> Program:
        """It loads with one Checkpointer and saves with another, or opens one for each save."""
        step = max(memory.point.step for memory in elder.memories if memory.point)
        saves = [Action("save") for _ in range(self._random.randint(1, 3))]
        overwrite = self._random.random() < 0.3
        return Program(
            saves, elder.launch.world_size, overwrite=overwrite, keep_last=None, first_step=step, elder=elder
        )

    def _trainer(self) -> Program:
        program = self._saving_trainer()
        return self._with_snapshots(program) if self._has_snapshots and self._random.random() < 0.8 else program

    def _with_snapshots(self, program: Program) -> Program:
        """Turn most of the saves into snapshots, with their mistakes, and put sound snapshots between them."""
        random, actions = self._random, program.actions[:1]
        share, pause, waits = random.choice([0.5, 0.8, 1]), random.choice([0.02, 0.2, 0.6]), random.choice([0, 0.7, 1])
        for action in program.actions[1:]:
            if action.verb == "save" and random.random() < share:
                action.verb = "snapshot"
            actions += [
                action,
                *(Action("snapshot", pause, random.random() < waits) for _ in range(random.randrange(4))),
            ]
        for action in actions:
            action.is_held = random.random() < 0.5
        program.actions, program.mirror = actions, random.random() < 0.8
        program.commit_every, program.uses_all_hosts = random.choice([0.01, 1, 4, 1200]), random.random() < 0.5
        return program

    def _saving_trainer(self) -> Program:
        random = self._random
        size, actions = random.randint(1, 4), [Action("restore")]
        for _ in range(random.randint(2, 12)):
            save = Action("save", random.choice([0, 0.2, 1, 2]), waits=random.random() < 0.6)
            save.overrun_by = random.randrange(size) if random.random() < 0.03 else None
            save.spoilt_by = random.randrange(size) if random.random() < 0.03 else None
            if random.random() < 0.02:
                actions += [Action("restore", only_by=random.randrange(size))]
            match random.choice(["save"] * 12 + ["leave out", "leave out and roll back", "again", "roll back"]):
                case "leave out":
                    save.left_out_by, save.waits = random.randrange(size), False
                    actions += [save, *[Action("save again", random.choice([0, 4]))] * random.randrange(2)]
                case "leave out and roll back":
                    save.left_out_by, save.waits = random.randrange(size), False
                    actions += [save, Action("restore"), Action("save")]
                case "again":
                    actions += [save, Action("save again")]
                case "roll back":
                    actions += [save, Action(random.choice(["restore", "restore older", "rewind"]))]
                case _:
                    actions += [save]
        return Program(
            actions,
            size,
            overwrite=random.random() < 0.15,
            keep_last=random.choice([1, 1, 2, 3, 5, None]),
            keep_every=random.choice([0, 0, None, 5]),
            keep_hourly=random.choice([0, None, 2]),
            save_deadline=random.choice([3, 10, _DEFAULT_SECONDS]),
            timeout=random.choice([4, 20, _DEFAULT_SECONDS]),
            is_in_lockstep=random.random() < 0.7,
            ignores_errors=random.random() < 0.2,
        )
