"""Aftermaths with a plot, or with faults that the seed chooses. Like those of progress.py, each demands progress."""

import asyncio
from collections import Counter
from collections.abc import Callable
from functools import partial

from shardline.format.records import SaveId
from shardline.protocol.messages import Message
from shardline.protocol.node_api import PutFragment
from shardline.runtime.tasks import wait_for_event
from simulation import scale
from simulation.auditor import Copy
from simulation.etcd import MEMBERS
from simulation.faults import among, next_message
from simulation.loop import Process
from simulation.programs import Action, Job, Model, Program
from simulation.progress import CALL_SECONDS, READS_MAX, Aftermath, Progress

_RETURN_SECONDS = 5.0
"""For a restore to go on after the nodes that it needs are back."""
_SCALED = {"section_blocks": 1, "pin_seconds": 4}
"""A dead job's pin keeps the store busy, and the collector waits for that to end."""


class Incidents(Progress):
    async def random_mix(self) -> None:
        """One failure domain is out of reach or fails in some way, and so does much else that the store can spare."""
        cluster, random = self._cluster, self._random
        first, second = random.sample(self._domains(), 2)
        leader, host, member = cluster.leader(), random.choice(cluster.hosts), random.choice(MEMBERS)
        ailments = ["is_hung", "is_read_only", "is_full", "fails_syncs"]
        of_a_domain: list[Callable[[], object]] = [
            partial(self._lose_domain, first),
            partial(self._pause, *cluster.nodes_on(first)),
            partial(self._break_disks, random.choice([*ailments, "hangs_reads"]), [first]),
            partial(self._cut, {first}, {host}),
            partial(self._cut, {first}, set(cluster.coordinators)),
            partial(self._delay, first, random.choice([0.2, 1, 3])),
        ]
        of_the_leader: list[Callable[[], object]] = [self._restart_leader]
        if len(cluster.coordinators) > 1:
            of_the_leader += [
                partial(self._power_off, leader),
                partial(self._pause, leader),
                partial(self._cut, {leader}, {host}),
                partial(self._cut, {leader}, set(MEMBERS)),
            ]
        of_the_catalog: list[Callable[[], object]] = [
            partial(self._power_off, member),
            partial(setattr, cluster.etcd, "write_seconds", 0.3),
        ]
        groups: list[list[Callable[[], object]]] = [of_the_leader, of_the_catalog, [partial(self._delay, host, 0.05)]]
        if len(self._domains()) >= 5:  # a second domain may refuse writes
            groups.append([partial(self._break_disks, random.choice(ailments), [second])])
        groups = [of_a_domain, *random.sample(groups, random.randint(1, len(groups)))]
        mix = [random.choice(group) for group in groups]
        for fault in random.sample(mix, len(mix)):
            fault()
            await asyncio.sleep(random.choice([0, 0, 1, 5]) * random.random())
        await self._probe(saves=2)

    async def disks_away_in_turn(self) -> None:
        """One server's disks are away until they are rebuilt, and come back. The collector then takes the surplus."""
        await self._train(self._model._replace(run="maintained"), saves=4)
        for name in self._cluster.nodes_on(self._random.choice(self._domains())):
            await self._be_away([name], 6)
            await asyncio.sleep(1.5)
        await asyncio.sleep(3 * scale.CALM_SECONDS)
        await self._until_redundant()

    async def nearly_full_disks(self) -> None:
        """The disks have room for two saves, and not for what repair makes of two nodes that are away for a while."""
        cluster, model, kept = self._cluster, Model("large", (128, 256)), 12
        await self._train(model, saves=kept)
        # Only this run's files count, since another run may retire checkpoints meanwhile.
        size = sum(len(each.file.data) for each in self._auditor.copies() if each.save.run == model.run)
        room = 2 * size // kept // len(self._nodes())
        for drive in cluster.drives.values():
            drive.capacity = drive.root.size() + scale.RESERVED_BYTES + room
        committed = set(self._auditor.segments)
        before = [(each, len(each.file.data)) for each in self._auditor.copies()]
        await self._be_away(self._random.sample(self._nodes(), 2), 12)
        await asyncio.sleep(5 * scale.CALM_SECONDS)
        self._make_up_for_commits(model.run, committed, before)
        job = await self._train(model, saves=3, keep_last=kept, must_commit=False)
        if job.outcomes[-1] != "committed":
            self._fail("commit", f"all nodes are back, and the last of three saves has {job.outcomes[-1]}")

    def _make_up_for_commits(self, run: str, committed: set[SaveId], before: list[tuple[Copy, int]]) -> None:
        """Give the disks the room that a rescue in another run needs: one copy of each fragment that they lacked.

        What it has retired is taken off, whether or not the store has deleted that.
        """
        auditor, added, retired = self._auditor, Counter[str](), Counter[str]()
        new = auditor.segments.keys() - committed - auditor.durability.dead
        counted = {(each.segment, each.index) for each, _ in before}
        for each in auditor.copies():
            if each.save.run != run and each.save in new and (each.segment, each.index) not in counted:
                counted.add((each.segment, each.index))
                added[each.node] += len(each.file.data)
        for each, size in before:
            if each.save.run != run and each.save in auditor.durability.dead:
                retired[each.node] += size
        for node, size in (added - retired).items():
            if (drive := self._cluster.drives[node]).capacity is not None:
                drive.capacity += size

    async def node_restarts_in_an_upload_and_another_dies(self) -> None:
        """The second dies when the first is back, and the upload is not yet over. The save must still commit."""
        cluster, model = self._cluster, Model("large", (640, 512))
        restarted, dead = self._random.sample(self._nodes(), 2)
        await self._train(model._replace(shape=(12, 16), run="small"), saves=1)  # all nodes are known to be up
        for machine in self._domains():
            cluster.network.delays[machine] = 0.1
        job = Job(cluster, self._history, model, Program([Action("save")], 1))
        puts, is_due = list[PutFragment](), asyncio.Event()

        def look(_: Process, target: str, message: Message) -> None:
            if isinstance(message, PutFragment) and message.fragment.save.run == model.run:
                puts.append(message)
                if len({each.fragment.segment.id for each in puts}) > 6:
                    is_due.set()

        with among(cluster.taps, look):
            await next_message(cluster, "PutFragment", CALL_SECONDS)
            await asyncio.sleep(0.5)
            await self._be_away([restarted], 0)
            await wait_for_event(is_due, CALL_SECONDS)
        self._lose_domain(cluster.nodes[dead])
        await self._until_over("commit", job, CALL_SECONDS)
        if job.outcomes != ["committed"]:
            self._fail("commit", f"{restarted} has restarted, then {dead} has died, and the save has {job.outcomes}")

    async def hiccup_in_a_restore(self) -> None:
        """Rows become columns, and the homes cannot hold their shares. One agent's pause must not cost all the rest."""
        cluster, model = self._cluster, Model("large", (1024, 1024))
        hosts = len(cluster.hosts)
        program = Program([Action("save")], 2, axes=(0, 1))
        await self._until_over("commit", job := Job(cluster, self._history, model, program), CALL_SECONDS)
        if set(job.outcomes) != {"committed"}:
            self._fail("commit", f"the save before the hiccup has {job.outcomes or job.errors}")
        program = Program([Action("restore")], hosts, read_only=True, axes=(0, 1), uses_all_hosts=True)
        before, job = self._auditor.blocks_read, Job(cluster, self._history, model, program)
        await next_message(cluster, "GetBlocks", CALL_SECONDS)
        self._pause(name := f"agent@{self._random.choice(cluster.hosts)}")
        await asyncio.sleep(3)
        cluster.processes[name].resume()
        await self._until_restored("restore", job, CALL_SECONDS)
        self._check_reads(before, model, 1, READS_MAX)

    async def power_cut_in_a_restore(self) -> None:
        """All nodes but one lose power with requests unanswered, and are back in two seconds."""
        cluster, model = self._cluster, self._model._replace(run="cold")
        await self._train(model, saves=1)
        job = Job(cluster, self._history, model, Program([Action("restore")], 1, read_only=True))
        while (ends := await next_message(cluster, "GetRecords", CALL_SECONDS)) and ends[0] not in cluster.hosts:
            pass
        machines = self._domains()[1:]
        self._pause(*cluster.nodes_on(*machines))
        await asyncio.sleep(1.5)
        for machine in machines:
            self._power_off(machine)
        await asyncio.sleep(2)
        for machine in machines:
            cluster.power_on(machine)
        await self._until_restored("restore after a power cut", job, _RETURN_SECONDS)

    async def restart_during_a_change_of_leader(self) -> None:
        """A job stages a save and dies while the leader, or every coordinator, is silent.

        Its restart must resume from that save.
        """
        cluster, history, model = self._cluster, self._history, self._model._replace(run="restarted")
        old = Job(cluster, history, model, Program([Action("save"), Action("save", 0.5)], self._random.randint(1, 3)))
        await old.changed.until(lambda: old.action == 1, CALL_SECONDS)
        dark = cluster.coordinators if self._random.random() < 0.5 else []
        self._pause(cluster.leader())
        for name in dark:
            self._power_off(name)
        await asyncio.sleep(1)
        old.kill()
        await asyncio.sleep(self._random.uniform(0, 6))
        new = Job(cluster, history, model, Program([Action("restore")], self._random.randint(1, 3)))
        if dark:
            await asyncio.sleep(self._random.uniform(0, 6))
            cluster.power_on(self._random.choice(dark))
        await self._until_over("restore", new, CALL_SECONDS)
        await asyncio.sleep(5)
        got = {each.version.step for each in history.restores if each.launch is new.launch and each.version}
        if got != {latest := self._auditor.runs[model.run].checkpoints[-1].step}:
            self._fail(
                "staged save", f"the restart has resumed from {got or new.errors}, and step {latest} is committed"
            )

    async def _train(self, model: Model, saves: int, keep_last: int = 0, must_commit: bool = True) -> Job:
        """By default the run keeps all of these saves."""
        actions = [Action("restore")] * (model.run in self._auditor.runs) + [Action("save", 0.2) for _ in range(saves)]
        job = Job(self._cluster, self._history, model, Program(actions, 1, keep_last=keep_last or saves))
        await self._until_over("saves", job, 2 * CALL_SECONDS)
        if job.errors or (must_commit and "committed" not in job.outcomes):
            self._fail("commit", [*job.outcomes, *job.errors][-1])
        return job

    async def _until_restored(self, what: str, job: Job, seconds: float) -> None:
        """A job that has exited with an error is over too."""
        await self._until_over(what, job, seconds)
        if job.errors:
            self._fail(what, job.errors[0])

    async def _be_away(self, nodes: list[str], seconds: float) -> None:
        self._cluster.note(f"away for {seconds} s: {' '.join(nodes)}", "FAULT")
        for name in nodes:
            self._cluster.kill(name)
        await asyncio.sleep(seconds)
        for name in nodes:
            self._cluster.start(name)

    def _pause(self, *names: str) -> None:
        self._cluster.note(f"paused: {' '.join(names)}", "FAULT")
        for name in names:
            self._cluster.processes[name].pause()

    def _power_off(self, machine: str) -> None:
        self._cluster.note(f"power loss: {machine}", "FAULT")
        self._cluster.power_off(machine)

    def _delay(self, machine: str, seconds: float) -> None:
        self._cluster.note(f"slow link for good: {machine} by {seconds} s", "FAULT")
        self._cluster.network.delays[machine] = seconds


INCIDENTS = {
    "random mix": Aftermath(Incidents.random_mix, 6, domains=3),
    "disks away in turn": Aftermath(
        Incidents.disks_away_in_turn, 0.4, shape=_SCALED | {"domains": 3, "disks": 3, "spares": 0}
    ),
    "nearly full disks": Aftermath(Incidents.nearly_full_disks, 0.4, domains=7, spares=2, shape=_SCALED),
    "node restarts in an upload and another dies": Aftermath(
        Incidents.node_restarts_in_an_upload_and_another_dies, 0.4, domains=7, spares=2, shape=_SCALED
    ),
    "hiccup in a restore": Aftermath(
        Incidents.hiccup_in_a_restore, 0.3, shape=_SCALED | {"hosts": 8, "is_warm": False, "pin_seconds": 600}
    ),
    "power cut in a restore": Aftermath(Incidents.power_cut_in_a_restore, 0.4, domains=3, shape={"is_warm": False}),
    "restart during a change of leader": Aftermath(Incidents.restart_during_a_change_of_leader, 1, coordinators=2),
}
