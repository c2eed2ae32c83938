"""Drills for snapshots: a job on a healthy store meets one loss, and often a change of leader, and starts again.

A storm has so many faults at once that it often excuses a lost snapshot. A drill stays within the promise, so it does
not. snapshot_checks.py judges what the restart has resumed from, and this file judges how long everything takes.
"""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from random import Random

from shardline.admin.client import until_committed
from shardline.agent.save.state import HostSaveState, StateOnHost
from shardline.errors import ShardlineError
from shardline.format.records import RUN_KEY_PREFIX
from shardline.limits import SNAPSHOT_KEPT_SECONDS
from shardline.protocol.messages import Message
from shardline.protocol.node_api import PutFragment
from shardline.protocol.peer_api import BeginMirror
from shardline.rpc.client import Client, LeaderClient
from simulation.cluster import TOKEN, Cluster
from simulation.etcd import MEMBERS
from simulation.faults import WAYS, among, next_message, rot_snapshot, slow_down
from simulation.history import History
from simulation.loop import Process
from simulation.outages import Outage, play_outage
from simulation.programs import Action, Job, Model, Program
from simulation.progress import CALL_SECONDS, Aftermath, Progress
from simulation.snapshot_checks import launches_on, seconds_for_lost_holders

LOSSES = [
    *("workers", "one worker", "host", "host cut off", "host in the rescue", "agent and then its host"),
    *("host and partner", "hang", "agents stop", "flush", "close", "rot in an arena", "rot in a mirror"),
    *("rot in a mirror and its source", "workers and agents", "memory needed", "rack", "slow host"),
]
MOMENTS = [
    "HostStatus",
    "Watched",
    "BeginMirror",
    "PutMirror",
    "GetUploadAssignment",
    "PutFragment",
    "PollNode",
    "PutRecordCopies",
]
"""Messages that are sent in each state of a snapshot, from collecting its ranks to recording its commit."""
_PRELUDES = ["no mirrors", "no mirrors", "host cut off", "agent paused", "agent killed", "disks hung", "leader lost"]
_PRELUDES += ["slow host", "slow host", "etcd down"]
GIVE_UP_SECONDS = 15.0
_HANG_SECONDS = 30.0
_SAVE_DEADLINE = 60
_OUTAGE_SHARE = 0.4
_ABANDON_SECONDS = 35.0
"""Beyond the job's `save_deadline`, for hosts to give up a snapshot that cannot be completed."""


@dataclass(frozen=True)
class Plot:
    loss: str
    moment: str = "PutMirror"
    """The loss comes just after a message of this class."""
    leader_fault: str = ""
    """One of "restart", "power loss" and "pause"."""
    leader_moment: str = ""
    """The leader fails just after a message of this class that follows the loss, or else just before the loss."""
    restart_seconds: float = 1
    step_seconds: float = 0.3
    commit_every: float = 1200
    mirror: bool = True
    waits: bool = True
    save_every: int = 0
    node_delay: float = 0
    loses_domain: bool = False
    """Whether a storage server dies along with the loss."""
    prelude: str = ""
    """One of `_PRELUDES`. It is trouble that loses nothing for good, and it ends before the loss."""
    prelude_seconds: float = 0

    @classmethod
    def draw(cls, random: Random) -> "Plot":
        return cls(
            random.choice(LOSSES),
            random.choice(MOMENTS),
            random.choice(["", "", "restart", "power loss", "pause"]),
            random.choice(["", "", *MOMENTS]),
            restart_seconds=random.choice([0, 1, 5, 15]) * random.random(),
            step_seconds=random.choice([0.05, 0.3, 1]),
            commit_every=random.choice([0.01, 2, 1200, 1200]),
            mirror=random.random() < 0.85,
            waits=random.random() < 0.6,
            save_every=random.choice([0, 0, 2, 5]),
            node_delay=random.choice([0, 0, 0.05, 0.3]),
            loses_domain=random.random() < 0.2,
            prelude=random.choice(["", "", "", *_PRELUDES]),
            prelude_seconds=random.choice([1, 4, 16]) * random.random(),
        )


class _FailedError(Exception):
    pass


class Drill:
    def __init__(self, cluster: Cluster, history: History, model: Model) -> None:
        self._cluster, self._history, self._model = cluster, history, model
        self._random = cluster.random
        self._partners: dict[str, str] = {}
        self._leader_resumed_at = 0.0

    async def run(self, plots: list[Plot]) -> None:
        try:
            await self._see_off_stopping_agents()
            for plot in plots:
                with among(self._cluster.taps, self._note_partner):
                    await self._play(plot)
            await self._until("memory given back", CALL_SECONDS, lambda: not self._holders())
        except _FailedError:
            pass

    async def run_undisturbed(self, mirror: bool) -> None:
        """With no fault, every snapshot is whole, a commit causes no skip, and one that is not committed is free."""
        cluster, puts = self._cluster, list[Message]()

        def count(_: Process, __: str, message: Message) -> None:
            if isinstance(message, PutFragment) and message.fragment.save.run == self._model.run:
                puts.append(message)

        try:
            await self._see_off_stopping_agents()
        except _FailedError:
            return
        for commit_every in (1200, 0.01):
            job = self._start(Plot("", step_seconds=0.1, commit_every=commit_every, mirror=mirror), steps=12)
            await job.on_outcome.until(lambda job=job: bool(job.outcomes), CALL_SECONDS)  # type: ignore[misc]
            # A large plan is stored once, behind the first snapshot.
            await self._until("the plan", CALL_SECONDS, lambda: self._model.run not in self._history.storing_plans)
            key = f"shardline/records/{RUN_KEY_PREFIX}{self._model.run}".encode()
            record = cluster.etcd.keys[key]
            with among(cluster.taps, count):
                await job.changed.until(lambda job=job: job.action == 12, CALL_SECONDS)  # type: ignore[misc]
            if commit_every > CALL_SECONDS and (record != cluster.etcd.keys[key] or puts):
                cluster.violate("progress", "cost of a snapshot", f"the catalog was written, or {len(puts)} fragments")
            await job.changed.until(lambda job=job: job.is_over, CALL_SECONDS)  # type: ignore[misc]
            if (
                set(job.outcomes) != {"held" if mirror else "staged"}
                or job.errors
                or job.close_errors
                or not job.is_over
            ):
                detail = f"{job.launch} has had {set(job.outcomes)} and {job.errors + job.close_errors}"
                cluster.violate("progress", "undisturbed snapshots", detail)

    async def run_with_late_hosts(self) -> None:
        """A restart on another host reaches a new leader a few seconds before the hosts that hold the snapshot do."""
        cluster, plot = self._cluster, Plot("workers", leader_fault="restart")
        cluster.drilled["drill: late hosts"] += 1
        job, hosts = self._start(plot, steps=1000), cluster.hosts

        def let_them_in() -> None:
            cluster.network.cuts.clear()
            cluster.network.retransmit()

        with contextlib.suppress(_FailedError):
            await self._until("first snapshot", CALL_SECONDS, lambda: "held" in job.outcomes)
            cluster.note(f"the workers die, and {hosts} are cut off from the coordinators", "FAULT")
            cluster.network.cuts += [({host}, set(cluster.coordinators)) for host in hosts]
            cluster.loop.call_later(self._random.uniform(2, 4.5), let_them_in)
            job.kill()
            await self._fail_leader(plot)
            await self._restart(plot, cluster.loop.now)

    async def _see_off_stopping_agents(self) -> None:
        """An agent that the storm has told to stop is a fault that is still in force, since it skips snapshots."""
        cluster = self._cluster

        def have_exited() -> bool:
            living = sorted((each for each in cluster.told_to_stop if each.is_alive), key=lambda each: each.name)
            for agent in living:
                if cluster.excuses("stopping agent keeps a last copy", keeps_a_last_copy(cluster, agent.machine)):
                    cluster.kill(agent.name)
            return not living

        await self._until("agents' exit", CALL_SECONDS, have_exited)

    async def _play(self, plot: Plot) -> None:
        cluster, random = self._cluster, self._random
        cluster.note(str(plot), "DRILL")
        cluster.drilled[f"drill: {plot.loss}"] += 1
        cluster.network.delays.update(dict.fromkeys(cluster.nodes.values(), plot.node_delay))
        job, wanted = self._start(plot, steps=1000), "held" if plot.mirror else "staged"
        await self._until("first snapshot", CALL_SECONDS, lambda: wanted in job.outcomes)
        await asyncio.sleep(random.uniform(0, 4 * plot.step_seconds))
        await self._begin_with_trouble(plot, job)
        host = next((each for each in await self._moment(plot.moment, 1) if each in job.launch.hosts), "")
        leader_fault = asyncio.create_task(self._fail_leader(plot))
        if plot.leader_fault and not plot.leader_moment:
            await asyncio.sleep(random.choice([0, 1, 8]) * random.random())
        if job.errors:
            self._fail("needless error", job.errors[0])
        cluster.note(f"{plot.loss}, near {(host := host or random.choice(sorted(job.launch.hosts)))}", "FAULT")
        if plot.loses_domain:
            cluster.note(f"power loss: {(domain := random.choice(sorted(cluster.nodes.values())))}", "FAULT")
            cluster.power_off(domain)
        await self._lose(plot, job, host)
        lost_at = cluster.loop.now
        await asyncio.sleep(plot.restart_seconds)
        await self._restart(plot, lost_at)
        await leader_fault
        job.kill()
        self._heal()

    async def _begin_with_trouble(self, plot: Plot, job: Job) -> None:
        cluster, host = self._cluster, self._random.choice(sorted(job.launch.hosts))
        agent, others = cluster.processes[f"agent@{host}"], set(cluster.machines()) - {host}
        cluster.note(f"{plot.prelude or 'no trouble'} for {plot.prelude_seconds:.1f} s, near {host}", "FAULT")
        match plot.prelude:
            case "no mirrors":
                cluster.network.cuts.append(({host}, set(cluster.hosts)))
            case "host cut off":
                cluster.network.cuts += [({host}, others), (others, {host})]
            case "agent paused":
                agent.pause()
            case "agent killed":
                agent.kill()
            case "slow host":
                slow_down(cluster, host, self._random.choice(WAYS), self._random.choice([3, 10]))
            case "etcd down":
                cluster.etcd.down.update(MEMBERS)
            case "leader lost":
                await self._fail_leader(Plot("", leader_fault=self._random.choice(["restart", "pause"])))
        for drive in cluster.drives.values():
            drive.is_hung = plot.prelude == "disks hung"
        await asyncio.sleep(plot.prelude_seconds * bool(plot.prelude))
        for drive in cluster.drives.values():
            drive.is_hung = False
        if plot.prelude == "agent paused":
            agent.resume()
        if plot.prelude == "slow host":
            slow_down(cluster, host, "both ways", 0)
        cluster.etcd.down.clear()
        cluster.network.cuts.clear()
        cluster.network.retransmit()

    async def _lose(self, plot: Plot, job: Job, host: str) -> None:
        cluster, random, workers = self._cluster, self._random, self._workers(job)
        match plot.loss:
            case "one worker":
                return random.choice(workers).kill()
            case "host":
                cluster.power_off(host)
            case "rack":
                for each in sorted(cluster.rack_mates(host, job.launch.hosts)):
                    cluster.power_off(each)
            case "slow host":
                # A restart waits for the only copy of a save, or of a snapshot with no recent held one before it.
                is_needed = plot.save_every or plot.prelude or not plot.mirror
                slow_down(cluster, host, random.choice(WAYS), random.choice([3, 10 if is_needed else 300]))
                await asyncio.sleep(random.choice([0, 3, 20]) * random.random())
            case "host cut off":
                others = set(cluster.machines()) - {host}
                cluster.network.cuts += [({host}, others), (others, {host})]
                return job.note_failure()
            case "host in the rescue":
                job.kill()
                await self._moment(random.choice(["Watched", "GetUploadAssignment", "PutFragment"]), 2)
                cluster.power_off(host)
            case "agent and then its host":
                cluster.kill(f"agent@{host}")
                cluster.network.cuts += [({host}, set(cluster.hosts))] * random.randrange(2)  # it cannot mirror
                await asyncio.sleep(random.uniform(0, 3))
                cluster.power_off(host)
            case "workers and agents":
                await self._kill_job_and_agents(job, host)
            case "memory needed":
                await self._spill(job, host)
            case "host and partner":
                cluster.power_off(host)
                cluster.power_off(self._partners.get(host, host))
            case "hang":
                for worker in random.choice([workers, workers[:1]]):
                    worker.pause()
                job.note_failure()
                if random.random() < 0.3:  # the store must notice it without a restart
                    await self._until_committed("commit after a hang", job, _HANG_SECONDS + CALL_SECONDS)
                return None
            case "agents stop":
                await self._stop_agents(job)
            case "flush":
                await self._flush(job)
            case "close":
                job.stop()
                await self._until("close", CALL_SECONDS, lambda: job.is_over)
            case "rot in an arena" | "rot in a mirror":
                rot_snapshot(cluster, host, in_mirror=plot.loss == "rot in a mirror")
            case "rot in a mirror and its source":
                rot_snapshot(cluster, self._partners.get(host, host), in_mirror=True)
                cluster.power_off(host)
        if plot.loss != "host" or random.random() < 0.5:  # otherwise the other workers wait for the lost ones
            job.kill()
        return None

    async def _kill_job_and_agents(self, job: Job, host: str) -> None:
        """An epilog kills all of the user's processes, and one host may be lost besides."""
        job.kill()
        if self._random.random() < 0.5:
            await self._moment(self._random.choice(MOMENTS), 1)
        for each in sorted(job.launch.hosts):
            self._cluster.kill(f"agent@{each}")
        if self._random.random() < 0.5:
            self._cluster.power_off(host)

    async def _spill(self, job: Job, host: str) -> None:
        """The nodes are slow, so that the dead job's parts go to the hosts' disks before they are committed."""
        cluster, delays = self._cluster, dict(self._cluster.network.delays)
        cluster.network.delays.update(dict.fromkeys(cluster.nodes.values(), 0.3))
        job.kill()
        await asyncio.sleep(self._random.uniform(0.01, 0.5))
        for each in sorted(job.launch.hosts):
            cluster.need_memory(each)
        await asyncio.sleep(self._random.choice([0.001, 0.5]) * self._random.random())
        cluster.drilled["drill: parts on disk"] += len(cluster.host_folders.files("spill/*/*/description"))
        cluster.network.delays.update(delays)
        if self._random.random() < 0.5:
            await self._kill_job_and_agents(job, host)

    async def _stop_agents(self, job: Job) -> None:
        """The machines are reclaimed, and each is taken as soon as its agent has exited."""
        cluster, hosts = self._cluster, sorted(job.launch.hosts)
        agents = [cluster.stop_agent(host) for host in self._random.choice([hosts, hosts, hosts[:1]])]
        for agent in agents:
            agent.on_death.insert(0, lambda host=agent.machine: cluster.network.dark.add(host))  # type: ignore[misc]
        if self._random.random() < 0.5:
            job.kill()
        await self._until_committed("commit for agents that stop", job, CALL_SECONDS)
        job.kill()
        await self._until("agents' exit", CALL_SECONDS, lambda: not any(each.is_alive for each in agents))
        for agent in agents:
            cluster.power_off(agent.machine)
            cluster.power_on(agent.machine)

    async def _flush(self, job: Job) -> None:
        cluster, newest = self._cluster, self._newest_held(job)

        async def flush() -> str:
            try:
                await until_committed(LeaderClient(Client(TOKEN), cluster.store, CALL_SECONDS), self._model.run)
            except ShardlineError as error:
                return repr(error)
            return ""

        command = cluster.new_process("flush", "laptop").spawn(flush())
        await self._until("flush", CALL_SECONDS, command.done)
        if command.result() or self._committed_step(job) < newest:
            self._fail("flush", command.result() or f"it has returned, and the held step {newest} is not committed")

    async def _restart(self, plot: Plot, lost_at: float) -> None:
        cluster, network = self._cluster, self._cluster.network
        hosts, cut_off = cluster.hosts, [these for these, _ in network.cuts]
        well = [each for each in hosts if each not in network.dark and not network.payload_seconds(each, each)]
        cluster.hosts = [each for each in well if {each} not in cut_off] or ["spare"]
        job = Job(cluster, self._history, self._model, Program([Action("restore")], self._random.randint(1, 4)))
        cluster.hosts = hosts
        may_elect = bool(plot.leader_fault or plot.loses_domain)
        silent = [each for each in hosts if plot.loss == "host cut off" and {each} in cut_off]
        parts = [
            (host, (launch.id, part.attempt, tuple(part.ranks)), part.status)
            for host in hosts
            for launch in launches_on(cluster, host)
            for part in launch.saves.parts()
            if part.attempt.is_snapshot and part.state is not StateOnHost.STAGING
        ]
        in_reach = [key for host, key, _ in parts if host not in silent]
        only_copies = ((host, status) for host, key, status in parts if key not in in_reach)
        silent = [host for host, status in only_copies if may_elect or (status and status.outcome == "held")]
        extra = seconds_for_lost_holders(cluster, self._history, self._model.run, may_elect, silent)
        seconds = CALL_SECONDS + extra
        await self._until("restart", seconds, lambda: job.is_over, self._does_a_slow_host_upload_an_only_copy)
        if plot.loss == "host and partner" and not (plot.node_delay or plot.loses_domain):
            # The time runs only while there is a leader, and silence counts only once the restart waits.
            since = max(lost_at, job.launch.started, self._history.last_election, self._leader_resumed_at)
            what, seconds = "giving up after the loss of a host and its partner", cluster.loop.now - since
            cluster.waits[what] = max(cluster.waits.get(what, 0), seconds)
            if seconds > GIVE_UP_SECONDS + extra:
                self._fail(what, f"it has taken {seconds:.1f} s")
        if job.errors:
            self._fail("restart", job.errors[0])

    def _does_a_slow_host_upload_an_only_copy(self) -> bool:
        """A save or a snapshot that is only staged has no mirror, and a restart must wait for it (docs/limits.md)."""
        cluster = self._cluster
        slow = (host for host in cluster.hosts if cluster.network.slow_senders.get(host))
        parts = (part for host in slow for launch in launches_on(cluster, host) for part in launch.saves.parts())
        sent = (part for part in parts if part.state is StateOnHost.UPLOADING)
        return any(not part.attempt.is_snapshot or (part.status and part.status.outcome == "staged") for part in sent)

    async def _fail_leader(self, plot: Plot) -> None:
        cluster = self._cluster
        if not plot.leader_fault:
            return None
        if plot.leader_moment:
            await self._moment(plot.leader_moment, 4)
        cluster.note(f"{plot.leader_fault}: {(leader := cluster.leader())}", "FAULT")
        cluster.drilled["drill: leader lost"] += 1
        if plot.leader_fault == "pause":
            cluster.processes[leader].pause()
            await asyncio.sleep(self._random.uniform(1, 12))
            self._leader_resumed_at = cluster.loop.now
            return cluster.processes[leader].resume()
        (cluster.power_off if plot.leader_fault == "power loss" else cluster.kill)(leader)
        await asyncio.sleep(self._random.uniform(0, 12) * (plot.leader_fault == "power loss"))
        return cluster.power_on(leader)

    def _start(self, plot: Plot, steps: int) -> Job:
        cluster, snapshot = self._cluster, Action("snapshot", plot.step_seconds, plot.waits)
        save, period = replace(snapshot, verb="save", waits=False), plot.save_every or math.inf
        actions = [Action("restore"), *(snapshot if step % period else save for step in range(1, steps + 1))]
        program = Program(actions, len(cluster.hosts) + self._random.randrange(3), uses_all_hosts=True)
        program.commit_every, program.mirror, program.keep_last = (
            plot.commit_every,
            plot.mirror,
            self._random.randint(1, 2),
        )
        program.save_deadline = _SAVE_DEADLINE
        return Job(cluster, self._history, self._model, program)

    def _heal(self) -> None:
        cluster = self._cluster
        cluster.network.cuts.clear()
        cluster.network.delays.clear()
        for host in [host for host, until in cluster.slow_until.items() if until == math.inf]:
            slow_down(cluster, host, "both ways", 0)
        for machine in cluster.machines():
            cluster.power_on(machine)

    def _holders(self) -> list[str]:
        """The hosts that keep a snapshot in memory for a job that is over, and have no excuse."""
        cluster, holders = self._cluster, list[str]()
        everywhere = [(host, launch) for host in cluster.hosts for launch in launches_on(cluster, host)]
        for host, launch in everywhere:
            for part in (each for each in launch.saves.parts() if each.attempt.is_snapshot):
                copies = (each for _, other in everywhere if other.id == launch.id for each in other.saves.parts())
                whole = [each for each in copies if each.attempt == part.attempt]
                whole = [each for each in whole if each.state is not StateOnHost.STAGING]
                ranks = {rank for each in whole if not _is_damaged(each) for rank in each.ranks}
                damaged = Counter(rank for each in whole if _is_damaged(each) for rank in each.ranks)
                ranks |= {rank for rank, count in damaged.items() if count > 1}  # no host can bring a third copy
                member = [*(each.member for each in launch.workers.values()), *launch.saves.keeper._absent()][0]
                idle_seconds = cluster.processes[f"agent@{host}"].now() - launch._last_worker_left
                kept_seconds = max(member.save_deadline, SNAPSHOT_KEPT_SECONDS) + _ABANDON_SECONDS
                # One that was whole stays until its memory is needed, and no host here ever lacks any.
                view = launch.view
                is_wanted = view and not view.fenced and any(each.attempt == part.attempt for each in view.snapshots)
                is_stranded = bool(part.status and is_wanted)
                may_return = len(ranks) < member.world_size and (idle_seconds < kept_seconds or is_stranded)
                failure = launch.view.commit_failure if launch.view else None
                is_refused = failure is not None and f"has kept step {part.attempt.step} " in failure.outcome.reason
                if not (
                    cluster.excuses("snapshot kept while a lost host may return", may_return)
                    or cluster.excuses("snapshot kept for an operator", is_refused and idle_seconds < kept_seconds)
                ):
                    holders.append(host)
                    cluster.note(f"{host} still has {part.attempt} of {launch.id}", "drill")
        return holders

    def _workers(self, job: Job) -> list[Process]:
        return [each for name, each in self._cluster.processes.items() if name.startswith(f"{job.launch}/")]

    def _note_partner(self, sender: Process, target: str, message: Message) -> None:
        if isinstance(message, BeginMirror):
            self._partners[sender.machine] = target

    def _newest_held(self, job: Job) -> int:
        own = (each for each in self._history.versions.values() if each.launch is job.launch)
        return max((each.step for each in own if any(call.status == "held" for call in each.calls)), default=0)

    def _committed_step(self, job: Job) -> int:
        return max((each.attempt.step for each in self._history.commits if each.launch is job.launch), default=0)

    async def _until_committed(self, what: str, job: Job, seconds: float) -> None:
        newest = self._newest_held(job)
        await self._until(what, seconds, lambda: self._committed_step(job) >= newest)

    async def _moment(self, kind: str, seconds: float) -> list[str]:
        ends = await next_message(self._cluster, kind, seconds)
        await asyncio.sleep(self._random.uniform(0, 4) * self._cluster.network.latency)
        return ends

    async def _until(
        self, what: str, seconds: float, is_done: Callable[[], bool], must_wait: Callable[[], bool] = bool
    ) -> None:
        """The time in which it `must_wait`, or no coordinator has power, does not count, up to one deadline."""
        cluster, began = self._cluster, self._cluster.loop.now
        deadline = began + _SAVE_DEADLINE
        while not is_done():
            if cluster.loop.now - began > seconds:
                self._fail(what, f"it is not over after {seconds:.1f} s")
            await asyncio.sleep(0.1)
            is_dark = cluster.network.dark.issuperset(cluster.coordinators)
            began = min(began + 0.1 * (is_dark or must_wait()), deadline)
        cluster.waits[what] = max(cluster.waits.get(what, 0), cluster.loop.now - began)

    def _fail(self, what: str, detail: str) -> None:
        self._cluster.violate("progress", what, detail)
        raise _FailedError


def keeps_a_last_copy(cluster: Cluster, host: str) -> bool:
    """Whether only stopping agents have a part that this host has, of a held snapshot that waits for a lost host."""
    stopping = {each.machine for each in cluster.told_to_stop if each.is_alive}
    parts = [
        (at, each, part) for at in cluster.hosts for each in launches_on(cluster, at) for part in each.saves.parts()
    ]
    for _, launch, own in (each for each in parts if each[0] == host):
        copies = [(at, part) for at, each, part in parts if (each.id, part.attempt) == (launch.id, own.attempt)]
        elsewhere = {rank for at, part in copies if at not in stopping for rank in part.ranks}
        member = [*(each.member for each in launch.workers.values()), *launch.saves.keeper._absent()][0]
        is_stranded = len({rank for _, part in copies for rank in part.ranks}) < member.world_size
        if own.status and own.status.outcome == "held" and is_stranded and not elsewhere >= set(own.ranks):
            return True
    return False


def _is_damaged(part: HostSaveState) -> bool:
    return part.failure is not None and "Its copy in memory is damaged" in part.failure.outcome.reason


async def _drill(progress: Progress, plots: int) -> None:
    cluster, model = progress._cluster, progress._model._replace(run="drilled")
    drill = Drill(cluster, progress._history, model)
    if cluster.random.random() < 0.2:
        await drill.run_undisturbed(mirror=cluster.random.random() < 0.7)
    await drill.run([Plot.draw(cluster.random) for _ in range(plots)])
    if not cluster.violations and cluster.random.random() < _OUTAGE_SHARE:
        await play_outage(cluster, progress._history, model._replace(run="outlasting"), Outage.draw(cluster.random))


async def _drill_with_late_hosts(progress: Progress) -> None:
    await _drill(progress, 1)
    if not progress._cluster.violations:
        await Drill(progress._cluster, progress._history, progress._model._replace(run="late")).run_with_late_hosts()


DRILLS_WITH_LATE_HOSTS = "snapshot drills with late hosts"
DRILLS_AFTER_A_STORM, DRILLS_ALONE = "snapshot drills", "snapshot drills with no storm"
DRILLS = {
    DRILLS_AFTER_A_STORM: Aftermath(lambda progress: _drill(progress, 1), 0, domains=3),
    DRILLS_ALONE: Aftermath(lambda progress: _drill(progress, 3), 0, domains=3),
    DRILLS_WITH_LATE_HOSTS: Aftermath(_drill_with_late_hosts, 0, domains=3),
}
