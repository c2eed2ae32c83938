"""After the storm: some faults stay for good, and the store must work in spite of them, within a bound.

Each aftermath leaves a catalog majority, a way from every host to a coordinator, and a majority of the voters.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Mapping
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple

from shardline.format.records import STORE_KEY, SaveId
from shardline.format.segments import Segment
from shardline.limits import BLOCK_BYTES, CONTROL_SECONDS
from simulation.auditor import Auditor
from simulation.cluster import ROOT, Cluster
from simulation.disk import Drive, Mount
from simulation.etcd import MEMBERS, Etcd
from simulation.faults import next_message
from simulation.history import History
from simulation.operators import Operator
from simulation.programs import Action, Job, Model, Program
from simulation.snapshot_checks import seconds_for_lost_holders

CALL_SECONDS = 45.0
"""For joining, a restore or a commit: a transfer that a fault has silenced (30 s), and then a change of leader."""
FAILURE_SECONDS = 30.0
"""For a save that cannot commit to say so."""
REDUNDANCY_SECONDS = 90.0
"""A transfer that a fault has silenced, the wait for a node that may return (15 s), a round of the scrub, and slack."""
_MAY_AWAIT_A_RESCUE = "calls in flight", "restore", "commit"
_CALM_SECONDS = 10.0
_RESCUE_WRITES = 4
"""A rescue of the storm's last snapshot may still be under way when the store should be idle, and makes this many."""
READS_MAX, _READS_MAX_IN_TROUBLE = 1.25, 2.0
"""In checkpoints for each restore. In trouble, a reader may ask for the parity too, which can be as much again."""
_WRITERS_MAX = 4
"""Each host's share of a save ends in a block that it need not fill."""


class _StuckError(Exception):
    pass


class Progress:
    def __init__(self, cluster: Cluster, history: History, auditor: Auditor, operator: Operator, model: Model) -> None:
        self.waits: dict[str, float] = {}
        """The longest wait that ended within its bound, by what was waited for."""
        self._cluster, self._history, self._auditor, self._operator = cluster, history, auditor, operator
        self._model, self._random = model, cluster.random
        self._dead: set[str] = set()
        self._unwritable: set[str] = set()

    async def check(self, jobs: list[Job], aftermath: str, plan: "Aftermath") -> None:
        cluster = self._cluster
        cluster.phase = "all healed"
        try:
            await self._settle(jobs)
            if not cluster.excuses("too many drained for the aftermath", len(self._domains()) < plan.domains):
                cluster.phase = aftermath
            cluster.note(cluster.phase, "AFTERMATH")
            await (plan.run if cluster.phase == aftermath else Progress.all_healed)(self)
        except _StuckError:
            pass

    async def _settle(self, jobs: list[Job]) -> None:
        for job in jobs:
            job.stop()
        self._operator.has_started_all_nodes = True

        async def why_not_serving() -> str:
            await self._operator.undo_drains()
            return "" if await self._operator.ls() is not None and not self._auditor.store.draining else "`ls` fails"

        async def why_running() -> str:
            for job in (each for each in jobs if not each.is_over):
                if job.is_broken or self._cluster.excuses("wait for a job's own limit", job.waits_for_its_deadline):
                    job.kill()
            waiting = [str(job.launch) for job in jobs if not job.is_over] + ["the operator"] * self._operator.is_busy
            return " ".join(f"{who} still waits." for who in waiting)

        async def why_not_caught_up() -> str:
            drives = self._cluster.drives
            blank = [name for name in self._nodes() if not Mount(drives[name]).exists(Path(ROOT, "notes", STORE_KEY))]
            return " ".join(f"{name} has no note of the store." for name in blank)

        async def why_not_deleted() -> str:
            return ", ".join(self._auditor.garbage(self._nodes()))

        async def why_not_seated() -> str:
            await self._operator.undo_drains()
            voters = set(await self._operator.able_voters() or ()) - self._operator.may_be_draining
            seated = set(map(self._cluster.nodes.get, voters))
            return " ".join(f"{domain} has no voter." for domain in self._domains() if domain not in seated)

        await self._within("serving", CALL_SECONDS, why_not_serving)
        await self._within("calls in flight", CALL_SECONDS, why_running)
        await self._within("notes", CALL_SECONDS, why_not_caught_up)
        await self._until_redundant()
        await self._within("deletion", CALL_SECONDS, why_not_deleted)
        await self._within("seats", CALL_SECONDS, why_not_seated)
        self._auditor.forget_commands()

    async def _within(self, what: str, seconds: float, why_not: Callable[[], Awaitable[str]]) -> None:
        loop, began = self._cluster.loop, self._cluster.loop.now
        extra = self._extra_for(what)
        while reason := await why_not():
            if loop.now - began > seconds and loop.now - began > seconds + (extra := max(extra, self._extra_for(what))):
                self._fail(what, f"after {seconds:g} s: {reason}")
            await asyncio.sleep(0.5)
        self.waits[what] = max(self.waits.get(what, 0), loop.now - began)

    def _extra_for(self, what: str) -> float:
        runs = {each.run for each in self._history.launches} if what == "calls in flight" else {self._model.run}
        awaited = runs if what in _MAY_AWAIT_A_RESCUE else set()
        return max((seconds_for_lost_holders(self._cluster, self._history, run) for run in awaited), default=0)

    def _fail(self, what: str, detail: str) -> None:
        self._cluster.violate("progress", what, detail)
        raise _StuckError

    def _nodes(self) -> list[str]:
        return [name for name in self._cluster.nodes if name not in {*self._dead, *self._auditor.store.drained}]

    def _domains(self) -> list[str]:
        """Those that can take a fragment."""
        return list(dict.fromkeys(self._cluster.nodes[name] for name in self._nodes() if name not in self._unwritable))

    def _best_margin(self, segment: Segment) -> int:
        """With its fragments spread evenly over the domains, and at most one on each node that can take one."""
        room = Counter(self._cluster.nodes[name] for name in self._nodes() if name not in self._unwritable)
        turns = (domain for turn in range(segment.width) for domain, nodes in room.items() if turn < nodes)
        held = sorted(Counter(islice(turns, segment.width)).values(), reverse=True)
        return sum(sum(held[lost:]) >= segment.k for lost in range(segment.m + 1)) - 1

    def _best_margin_in_nodes(self, segment: Segment) -> int:
        """With one fragment on a node. A domain takes no more than its share of the stripe, even if another is dead."""
        nodes, drained = self._cluster.nodes, self._auditor.store.drained
        share = -(-segment.width // len({domain for name, domain in nodes.items() if name not in drained}))
        room = Counter(nodes[name] for name in self._nodes() if name not in self._unwritable)
        return min(segment.width, sum(min(share, count) for count in room.values())) - segment.k

    async def _until_redundant(self) -> None:
        async def why_not() -> str:
            await self._operator.undo_drains()  # a command that was interrupted may have taken effect only now
            margins: dict[SaveId, int] = {}
            for save, segment, margin in self._auditor.margins(self._nodes()):
                if margin < (wanted := self._best_margin(segment)):
                    return (
                        f"{save} can lose {margin} domains and not {wanted}, with {self._auditor.whereabouts(segment)}"
                    )
                margins[save] = min(margin, margins.get(save, margin))
            for save, segment, margin in self._auditor.margins(self._nodes(), in_nodes=True):
                if margin < (wanted := self._best_margin_in_nodes(segment)):
                    return f"{save} can lose {margin} nodes and not {wanted}, with {self._auditor.whereabouts(segment)}"
            if (listed := await self._operator.ls()) is None:
                return "`ls` fails"
            said, true = Counter(each.tolerates for each in listed), Counter(margins.values())
            return "" if said == true else f"`ls` says that the checkpoints tolerate {said}, and they tolerate {true}"

        await self._within("redundancy", REDUNDANCY_SECONDS, why_not)

    async def _probe(self, saves: int = 1) -> None:
        """A careful job restores, and then saves. It tries each save again until it has committed."""
        actions, before = (
            [Action("restore"), *[Action("restore older")] * self._random.randrange(2)],
            self._auditor.blocks_read,
        )
        times = READS_MAX if self._cluster.phase == "all healed" else _READS_MAX_IN_TROUBLE
        reader = self._start(actions, True)
        await self._until_over("restore", reader, CALL_SECONDS)
        if self._was_pin_too_short(reader):  # a new launch must then succeed, in what is left of the same time
            self._check_reads(before, self._model, len(actions), times)
            seconds, before = reader.launch.started + CALL_SECONDS - self._cluster.loop.now, self._auditor.blocks_read
            await self._until_over("restore", reader := self._start(actions, True), seconds)
        if reader.errors:
            self._fail("restore", reader.errors[0])
        self._check_reads(before, self._model, len(actions), times)
        if saves:
            actions = [Action("restore"), *(Action("save") for _ in range(saves + 100))]
            first = writer = self._start(actions, False)
            for count in range(1, saves + 1):

                async def why_not(count: int = count) -> str:
                    nonlocal writer
                    if writer is first and writer.is_over and self._was_pin_too_short(writer):  # as for the reader
                        writer = self._start(actions, False)
                    is_done = writer.outcomes.count("committed") >= count * writer.launch.world_size
                    return "" if is_done else [f"commit {count} has no outcome", *writer.outcomes, *writer.errors][-1]

                await self._within("commit", CALL_SECONDS, why_not)
            writer.stop()

    def _was_pin_too_short(self, reader: Job) -> bool:
        """Some seeds cut the pin from 600 s to 4, which is less than a request takes to give up on a silent route."""
        has_expired = bool(reader.errors) and all(each.startswith("PinExpiredError") for each in reader.errors)
        cluster = self._cluster
        sides = (each for cut in cluster.network.cuts for each in (cut, cut[::-1]))
        is_cut = any(these & reader.launch.hosts and those & set(cluster.coordinators) for these, those in sides)
        is_short = cluster.shape.pin_seconds < 2 * CONTROL_SECONDS
        return has_expired and cluster.excuses("pin shorter than a change of route", is_short and is_cut)

    def _check_reads(self, before: float, model: Model, restores: int, times: float) -> None:
        """The agents may ask storage for the checkpoint that many times, and each for two blocks at its borders."""
        blocks = restores * (model.size / BLOCK_BYTES + _WRITERS_MAX)
        read = self._auditor.blocks_read - before
        if read > times * blocks + 2 * restores * len(self._cluster.hosts):
            self._fail("reads", f"{restores} restores of {model.size} bytes asked storage for {read:.0f} blocks")

    def _start(self, actions: list[Action], read_only: bool) -> Job:
        for action in actions[1:]:
            action.after_seconds = 0.4
        program = Program(actions, self._random.randint(2, 4), read_only)
        return Job(self._cluster, self._history, self._model, program)

    async def _until_over(self, what: str, job: Job, seconds: float) -> None:
        async def why_not() -> str:
            return "" if job.is_over else f"{job.launch} is {'joining' if job.action < 0 else 'waiting'}"

        await self._within(what, seconds, why_not)

    def _lose_domain(self, machine: str = "") -> None:
        machine = machine or self._random.choice(self._domains())
        self._cluster.note(f"{machine} is gone for good", "FAULT")
        self._dead.update(self._cluster.nodes_on(machine))
        if self._random.random() < 0.5:
            self._cluster.power_off(machine)
        for name in self._cluster.nodes_on(machine):
            self._cluster.kill(name)

    def _break_disks(self, ailment: str, machines: list[str], value: float = True) -> None:
        self._cluster.note(f"{ailment} for good: {' '.join(machines)}", "FAULT")
        for name in self._cluster.nodes_on(*machines):
            setattr(self._cluster.drives[name], ailment, value)
            self._unwritable.add(name)

    def _cut(self, these: set[str], those: set[str]) -> None:
        self._cluster.note(f"cut for good: {' '.join(sorted(these))} from {' '.join(sorted(those))}", "FAULT")
        self._cluster.network.cuts += [(these, those), (those, these)]

    def _restart_leader(self) -> None:
        self._cluster.note(f"restart: {(leader := self._cluster.leader())}", "FAULT")
        self._cluster.kill(leader)
        self._cluster.start(leader)

    async def _stays_calm(self) -> None:
        """A store that nobody uses writes nothing, so writes show that its processes are fighting."""
        await asyncio.sleep(_CALM_SECONDS)
        revision, rescued, unended = self._cluster.etcd.revision, self._rescued(), self._launches(have_ended=False)
        await asyncio.sleep(_CALM_SECONDS)
        writes = self._cluster.etcd.revision - revision - _RESCUE_WRITES * len(self._rescued() - rescued)
        writes -= len(unended & self._launches(have_ended=True))  # their hosts have vanished a minute ago
        if writes >= 3:
            self._fail("calm", f"{writes} writes to the catalog in {_CALM_SECONDS:g} idle seconds")

    def _launches(self, have_ended: bool) -> set[str]:
        runs = self._auditor.runs.values()
        return {each.token for run in runs for each in run.launches if each.has_ended == have_ended}

    def _rescued(self) -> set[SaveId]:
        runs = self._auditor.runs.values()
        return {SaveId(run.name, each.serial) for run in runs for each in run.checkpoints if each.is_rescue}

    async def _stop_first_coordinator(self) -> str:
        """Clients try that one first. Return its name when the other one serves."""
        self._cluster.note(f"stopped: {(name := self._cluster.coordinators[0])}", "FAULT")
        self._cluster.kill(name)
        await self._probe(saves=0)
        return name

    async def all_healed(self) -> None:
        await self._probe()

    async def dead_domain(self) -> None:
        self._lose_domain()
        if self._random.random() < 0.5:
            self._restart_leader()
        await self._probe()
        await self._until_redundant()

    async def two_dead_domains(self) -> None:
        """One after the other, with a repair in between and after. Then the leader changes."""
        for _ in range(2):
            self._lose_domain()
            await self._until_redundant()
        self._restart_leader()
        await self._probe()

    async def two_domains_die_with_the_leader(self) -> None:
        await self._probe()  # so that the store has noticed which nodes are back after the storm
        if min(segment.m for _, segment, _ in self._auditor.margins(self._nodes())) == 2:
            await self._until_redundant()
            self._lose_domain()
            self._lose_domain()
            self._restart_leader()
            await self._probe()

    async def drained_node(self) -> None:
        """It may be down. Only an open save may hold the drain up, until its deadline."""
        name, auditor = self._random.choice(self._nodes()), self._auditor
        if self._random.random() < 0.5:
            self._cluster.kill(name)
            self._dead.add(name)
        await self._operator.drain(name)
        await self._probe()

        async def why_not_drained() -> str:
            is_held_up = any(launch.open for run in auditor.runs.values() for launch in run.launches)
            is_done = name in auditor.store.drained or self._cluster.excuses("drain held up by a save", is_held_up)
            return "" if is_done else f"{name} is not drained"

        await self._within("drain", REDUNDANCY_SECONDS, why_not_drained)
        await self._until_redundant()

    async def full_disks(self) -> None:
        """A snapshot that the storm has left in some host's files is rescued first, or restores would wait for it."""
        for host in self._cluster.hosts:
            self._cluster.agent(host)
        await self._probe(saves=0)
        self._break_disks("is_full", self._domains())
        await self._probe(saves=0)
        self._restart_leader()
        await self._probe(saves=0)

    async def hung_disk(self) -> None:
        """Enough saves to use up the node's buffers, and then a second node refuses writes."""
        self._break_disks("is_hung", [self._random.choice(self._domains())])
        await self._probe(saves=36 if self._random.random() < 0.5 else 1)
        self._break_disks("is_read_only", [self._random.choice(self._domains())])
        await self._probe(saves=3)

    async def two_sick_disks(self) -> None:
        """Each has any ailment, but only one may be unreadable. Then they are well again, and repair must catch up."""
        ailments = ["is_hung", "is_read_only", "is_full", "fails_syncs", "sync_seconds"]
        sick = {self._random.choice([*ailments, "hangs_reads"]), self._random.choice(ailments)}
        before = {name: vars(self._cluster.drives[name]).copy() for name in self._nodes()}
        for ailment in sorted(sick):
            self._break_disks(ailment, [self._random.choice(self._domains())], 8 if ailment == "sync_seconds" else True)
        await self._probe(saves=self._random.choice([3, 36]))
        self._cluster.note("all disks are well again", "fault")
        for name, fields in before.items():
            vars(self._cluster.drives[name]).update({ailment: fields[ailment] for ailment in sick})
        self._unwritable.clear()
        await self._until_redundant()

    async def repair_with_a_read_only_disk(self) -> None:
        self._break_disks("is_read_only", [self._random.choice(self._domains())])
        self._lose_domain()
        await self._until_redundant()
        await self._probe()

    async def leader_cut_off_from_hosts(self) -> None:
        self._cut({self._cluster.leader()}, set(self._cluster.hosts))
        await self._probe()

    async def leader_reaches_one_node(self) -> None:
        self._cut({self._cluster.leader()}, set(self._cluster.nodes.values()) - {self._random.choice(self._domains())})
        await self._probe()

    async def leader_cut_off_from_hosts_and_standby(self) -> None:
        leader = self._cluster.leader()
        self._cut({leader}, {*self._cluster.hosts, *self._cluster.coordinators} - {leader})
        await self._probe()

    async def hosts_split_between_coordinators(self) -> None:
        for host in self._cluster.hosts:
            self._cut({host}, {self._random.choice(self._cluster.coordinators)})
        await self._probe()

    async def host_cut_off_from_a_node(self) -> None:
        self._cut({self._random.choice(self._cluster.hosts)}, {self._random.choice(self._domains())})
        await self._probe()

    async def slow_node(self) -> None:
        self._cluster.network.delays[self._random.choice(self._domains())] = self._random.choice([0.2, 1, 3])
        await self._probe()

    async def slow_catalog(self) -> None:
        self._cluster.etcd.write_seconds = 1.1
        self._restart_leader()
        await self._probe()

    async def dead_leader_and_etcd_member(self) -> None:
        self._cluster.power_off(self._cluster.leader())
        self._cluster.network.dark.add(self._random.choice(MEMBERS))
        await self._probe()

    async def two_machines_lost_in_a_save(self) -> None:
        """The save may fail, but must not keep the job waiting to hear so."""
        job = self._start([Action("restore"), Action("save")], False)
        for _ in range(self._random.randint(1, 3)):
            await next_message(self._cluster, "PutFragment", 5)
        await asyncio.sleep(self._random.uniform(0, 20) * self._cluster.network.latency)
        for machine in self._random.sample(self._domains(), 2):
            self._cluster.note(f"power loss for good: {machine}", "FAULT")
            self._cluster.power_off(machine)
        if job.action == 1:
            await self._until_over("outcome", job, FAILURE_SECONDS)

    async def standby_with_a_catalog_of_its_own(self) -> None:
        """As when it was started without `--etcd`."""
        name = await self._stop_first_coordinator()
        self._cluster.start_coordinator(name, Etcd(self._cluster.network), f"{name}:7000")
        await self._stays_calm()
        await self._probe()

    async def standby_with_the_leaders_address(self) -> None:
        name = await self._stop_first_coordinator()
        self._cluster.start_coordinator(name, self._cluster.etcd, f"{self._cluster.leader()}:7000")
        await self._stays_calm()
        await self._probe()

    async def another_store_on_the_same_etcd(self) -> None:
        cluster = self._cluster
        cluster.start_coordinator("stranger", cluster.etcd, "stranger:7000", token="other")
        for name in ("theirs0", "theirs1"):
            cluster.start_node(name, name, f"{name}:7100", Drive(), "shardline://stranger:7000", token="other")
        await asyncio.sleep(2)
        cluster.kill(leader := cluster.leader())
        await asyncio.sleep(self._random.uniform(0, 8))
        cluster.start(leader)
        await self._probe()

    async def replaced_machine_boots_again(self) -> None:
        """Its node was started under the same name on a new machine, with an empty disk."""
        cluster, name = self._cluster, self._random.choice(self._nodes())
        machine, drive = cluster.nodes[name], cluster.drives[name]
        cluster.note(f"{name} is replaced", "FAULT")
        cluster.kill(name)
        cluster.nodes[name], cluster.drives[name] = "replacement", Drive()
        self._auditor.watch(name)
        cluster.start(name)

        async def why_not_enrolled() -> str:
            return "" if self._auditor.store.nodes[name].startswith("replacement") else "the old address is in use"

        await self._within("replacement", CALL_SECONDS, why_not_enrolled)
        await self._until_redundant()
        cluster.note(f"the old {name} boots again", "FAULT")
        cluster.start_node(f"old {name}", name, f"{machine}:7099", drive, cluster.store)
        await self._stays_calm()
        await self._probe()


class Aftermath(NamedTuple):
    run: Callable[[Any], Coroutine[Any, Any, None]]
    weight: float
    domains: int = 0
    """The fewest that leave enough healthy ones. The same goes for the next two."""
    spares: int = 0
    coordinators: int = 1
    shape: Mapping[str, Any] = {}
    """The fields of the store's `Shape` that it cannot leave to chance."""


AFTERMATHS = {
    "all healed": Aftermath(Progress.all_healed, 8),
    "dead domain": Aftermath(Progress.dead_domain, 2, domains=3),
    "two dead domains": Aftermath(Progress.two_dead_domains, 0.5, domains=7, spares=2),
    "two domains die with the leader": Aftermath(Progress.two_domains_die_with_the_leader, 0.5, domains=7),
    "drained node": Aftermath(Progress.drained_node, 0.5, domains=6, spares=1),
    "full disks": Aftermath(Progress.full_disks, 1),
    "hung disk": Aftermath(Progress.hung_disk, 0.5, domains=5),
    "two sick disks": Aftermath(Progress.two_sick_disks, 0.5, domains=5),
    "repair with a read-only disk": Aftermath(Progress.repair_with_a_read_only_disk, 0.5, domains=7, spares=2),
    "leader cut off from hosts": Aftermath(Progress.leader_cut_off_from_hosts, 1, coordinators=2),
    "leader reaches one node": Aftermath(Progress.leader_reaches_one_node, 1, coordinators=2),
    "leader cut off from hosts and standby": Aftermath(
        Progress.leader_cut_off_from_hosts_and_standby, 0.5, coordinators=2
    ),
    "hosts split between coordinators": Aftermath(Progress.hosts_split_between_coordinators, 0.5, coordinators=2),
    "host cut off from a node": Aftermath(Progress.host_cut_off_from_a_node, 1, domains=3),
    "slow node": Aftermath(Progress.slow_node, 1, domains=3),
    "slow catalog": Aftermath(Progress.slow_catalog, 1),
    "dead leader and etcd member": Aftermath(Progress.dead_leader_and_etcd_member, 1, coordinators=2),
    "two machines lost in a save": Aftermath(Progress.two_machines_lost_in_a_save, 1, domains=5),
    "standby with a catalog of its own": Aftermath(Progress.standby_with_a_catalog_of_its_own, 0.5, coordinators=2),
    "standby with the leader's address": Aftermath(Progress.standby_with_the_leaders_address, 0.5, coordinators=2),
    "another store on the same etcd": Aftermath(Progress.another_store_on_the_same_etcd, 0.5),
    "replaced machine boots again": Aftermath(Progress.replaced_machine_boots_again, 0.5, domains=3),
}
