"""The storm: faults of every kind, several at once, many of them aimed at the moment that hurts most.

Only faults that destroy data are rationed, to what the store has promised to survive.
"""

import asyncio
import contextlib
import ctypes
import errno
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import Any

from shardline.agent.save.sealed import InMemory
from shardline.format.records import SaveId
from shardline.protocol.messages import Done, Message
from shardline.protocol.node_api import Fragment, PutFragment, PutRecordCopies
from shardline.runtime.tasks import wait_for_event
from simulation.auditor import Auditor, Copy
from simulation.cluster import ROOT, TOKEN, Cluster
from simulation.copies import COPY, rehearsed
from simulation.disk import Drive, Folder
from simulation.etcd import MEMBERS
from simulation.local_disks import kill_all, strike_a_disk
from simulation.loop import Process
from simulation.snapshot_checks import launches_on

_MOMENTS = (
    *(
        "PutFragment",
        "PutFragment",
        "PutRecordCopies",
        "PutRecordCopies",
        "HostStatus",
        "HostStatusReply",
        "GetUploadAssignment",
        "Watched",
    ),
    *("GetRecords", "GetBlocks", "Locate", "Rebuild", "TakeTerm"),
)
"""Messages that are sent in the middle of a save, a restore, a repair or a leader's start."""
SECTOR_ERRORS = errno.EIO, errno.ENODATA, errno.EILSEQ
"""With direct I/O, Linux reports a medium error as ENODATA, and a failed integrity check as EILSEQ."""
WAYS = "both ways", "sending", "receiving"


def slow_down(cluster: Cluster, host: str, way: str, seconds: float) -> None:
    """Have each payload take that long on the host's link. With 0 it is well again."""
    cluster.slow_until[host] = math.inf if seconds else cluster.loop.now
    if way != "receiving":
        cluster.network.slow_senders[host] = seconds
    if way != "sending":
        cluster.network.slow_receivers[host] = seconds


class Storm:
    def __init__(self, cluster: Cluster, auditor: Auditor, foreign_disk: Folder, has_snapshots: bool = False) -> None:
        self._has_snapshots = has_snapshots
        self._moments = _MOMENTS + ("BeginMirror", "PutMirror", "PutMirror") * has_snapshots
        self.counts = Counter[str]()
        self._cluster, self._auditor, self._foreign_disk = cluster, auditor, foreign_disk
        self._network, self._random = cluster.network, cluster.random
        self._is_over = asyncio.Event()
        self._aim: Sequence[str] = ()
        """The machines at the two ends of the message that the next fault has waited for."""
        self._weak_domain = self._random.choice(list(cluster.nodes.values()))
        self._longest = self._random.choice([2, 5, 5, 20])

    async def rage(self, seconds: float, mean_gap: float) -> None:
        """Return when it is over and every fault has been undone, except for data that was lost."""
        kinds: dict[Callable[[], Awaitable[None]], float] = {
            self._kill_node: 4,
            self._kill_coordinator: 1.5,
            self._kill_on_host: 1.5,
            self._pause: 3,
            self._power_loss: 2,
            self._crash_in_write: 2,
            self._blackout: 0.2,
            self._partition: 3,
            self._reset_connections: 2,
            self._slow_link: 2,
            self._garble: 0.5,
            self._sick_disk: 5,
            self._empty_disk: 2,
            self._old_disk: 1.5,
            self._foreign_disk_mounted: 0.7,
            self._stray_node: 0.7,
            self._stray_coordinator: 0.4,
            self._rot: 3,
            self._lose_manifest_fragment: 0.7,
            self._pause_before_a_commit: 1,
            self._strand_a_commit: 0.4,
            self._sick_catalog: 1.5,
            self._lose_catalog: 1.5 * self._auditor.may_lose_catalog,
        }
        if self._has_snapshots:
            kinds |= {self._stop_agent: 1, self._rot_mirror: 2, self._lack_memory: 1.5}
            kinds |= {self._slow_host: 2, self._lose_rack: 0.7 * bool(self._cluster.racks)}
        if self._cluster.shape.has_local_disks:
            kinds |= {self._sick_local_disk: 5, self._kill_all: 1}
        # Each seed leaves some kinds out and stresses others, since a bug that needs three of a kind hides in a mix.
        weights = [weight * self._random.choice([0, 1, 1, 1, 3]) + 1e-9 for weight in kinds.values()]
        self._cluster.loop.call_later(seconds, self._is_over.set)
        async with asyncio.TaskGroup() as group:
            while not self._is_over.is_set():
                for fault in self._random.choices(list(kinds), weights, k=self._random.choice([1, 1, 1, 2, 3])):
                    group.create_task(self._at_a_bad_moment(fault))
                await wait_for_event(self._is_over, self._random.expovariate(1 / (1.6 * mean_gap)))

    async def _at_a_bad_moment(self, fault: Callable[[], Awaitable[None]]) -> None:
        aim: Sequence[str] = ()
        if self._random.random() < 0.6:
            aim = await next_message(self._cluster, self._random.choice(self._moments), 2)
            await asyncio.sleep(self._random.choice([0, 2, 6]) * self._random.random() * self._network.latency)
        if not self._is_over.is_set():
            self._aim = aim
            await fault()

    def _choose(self, names: Sequence[str]) -> str:
        processes = self._cluster.processes
        near = [name for name in names if (processes[name].machine if name in processes else name) in self._aim]
        return self._random.choice(near or names)

    def _begin(self, kind: str, target: object) -> None:
        self.counts[kind] += 1
        self._cluster.note(f"{kind}: {target}", "FAULT")

    async def _last(self, what: str) -> None:
        await wait_for_event(self._is_over, self._longest * self._random.random() ** 3)
        self._cluster.note(f"over: {what}", "fault")

    async def _suffer(self, kind: str, target: object) -> None:
        self._begin(kind, target)
        await self._last(f"{kind}: {target}")

    async def _kill_node(self) -> None:
        await self._kill(self._choose(list(self._cluster.nodes)))

    async def _kill_coordinator(self) -> None:
        await self._kill(self._choose([*self._cluster.coordinators, self._cluster.leader()]))

    async def _kill_on_host(self) -> None:
        if names := [name for name in self._running() if self._cluster.processes[name].machine in self._cluster.hosts]:
            name = self._choose([name for name in names if name.startswith("agent")] * 4 + names)
            self._begin("kill", name)
            self._cluster.kill(name)

    async def _stop_agent(self) -> None:
        if hosts := list(self._cluster.living_agents()):
            self._begin("agent told to stop", host := self._choose(hosts))
            self._cluster.stop_agent(host)

    async def _lack_memory(self) -> None:
        """All hosts spill what dead jobs have left, and one of them may have a full disk."""
        cluster, full = self._cluster, set(self._random.sample(self._cluster.hosts, self._random.randrange(2)))
        cluster.host_folders.full_disks.update(full)
        suffering = asyncio.create_task(self._suffer("short of memory", f"full disks on {sorted(full)}"))
        while not suffering.done():
            for host in cluster.hosts:
                cluster.need_memory(host)
            await asyncio.wait([suffering], timeout=0.1)
        cluster.host_folders.full_disks.difference_update(full)

    async def _sick_local_disk(self) -> None:
        await strike_a_disk(self._cluster, self._choose(self._cluster.hosts), lambda: self._last("local disk"))

    async def _kill_all(self) -> None:
        self._begin("all of the hosts' processes killed", "")
        kill_all(self._cluster, self._cluster.hosts)

    async def _rot_mirror(self) -> None:
        if rot_snapshot(self._cluster, self._choose(self._cluster.hosts), in_mirror=True):
            self.counts["rot in a mirror"] += 1

    async def _kill(self, name: str) -> None:
        if self._cluster.is_alive(name):
            self._cluster.kill(name)
            await self._suffer("kill", name)
            self._cluster.start(name)

    def _running(self) -> list[str]:
        return [name for name, each in self._cluster.processes.items() if each.is_running and name != "operator"]

    async def _pause(self) -> None:
        if names := self._running():
            process = self._cluster.processes[self._choose(names)]
            process.pause()
            await self._suffer("pause", process.name)
            process.resume()

    async def _power_loss(self, machines: Sequence[str] = (), kind: str = "power loss") -> None:
        cluster = self._cluster
        if machines := [
            each for each in machines or [self._choose(cluster.machines())] if each not in self._network.dark
        ]:
            for machine in machines:
                cluster.power_off(machine)
            await self._suffer(kind, " ".join(machines))
            for machine in machines:
                cluster.power_on(machine)

    async def _blackout(self) -> None:
        await self._power_loss(self._cluster.machines(), "blackout")

    async def _crash_in_write(self) -> None:
        """Stop a node between two of the system calls that make a file durable."""
        cluster, name = self._cluster, self._choose(list(self._cluster.nodes))
        changes, is_due = iter(range(self._random.randrange(8), -1000, -1)), asyncio.Event()

        def count(*_: str) -> None:
            if next(changes) == 0:
                cluster.processes[name].pause()
                is_due.set()

        with among(cluster.drives[name].watchers, count):
            await wait_for_event(is_due, 3)
        if is_due.is_set():
            await (self._kill(name) if self._random.random() < 0.5 else self._power_loss([cluster.nodes[name]]))

    async def _partition(self) -> None:
        random, machines = self._random, [*self._cluster.machines(), *MEMBERS]
        these = {self._choose(machines), *random.sample(machines, random.choice([0, 0, 0, 2]))}
        others = [each for each in machines if each not in these]
        kind = random.choice(["partition", "one-way partition", "partial partition"])
        those = set(others if kind == "partition" else random.sample(others, random.randint(1, len(others))))
        cuts = [(these, those), (those, these)]
        cuts = [random.choice(cuts)] if kind == "one-way partition" else cuts
        self._network.cuts += cuts
        await self._suffer(kind, f"from {' '.join(sorted(cuts[0][0]))} to {' '.join(sorted(cuts[0][1]))}")
        for cut in cuts:
            self._network.cuts.remove(cut)
        self._network.retransmit()

    async def _reset_connections(self) -> None:
        self._begin("connection reset", machine := self._choose(self._cluster.machines()))
        self._network.reset(machine)

    async def _slow_link(self) -> None:
        machine, seconds = self._choose(self._cluster.machines()), self._random.choice([0.02, 0.1, 0.4, 1.5])
        self._network.delays[machine] = seconds
        await self._suffer("slow link", f"{machine} by {seconds} s")
        self._network.delays[machine] = 0

    async def _slow_host(self) -> None:
        host, seconds = self._choose(self._cluster.hosts), self._random.choice([1, 3, 10])
        slow_down(self._cluster, host, way := self._random.choice(WAYS), seconds)
        await self._suffer("slow host", f"{host} takes {seconds} s for a payload, {way}")
        slow_down(self._cluster, host, way, 0)

    async def _lose_rack(self) -> None:
        racks = self._cluster.racks
        rack = racks.get(self._choose(self._cluster.hosts))
        await self._power_loss([host for host in racks if racks[host] == rack], "lost rack")

    async def _garble(self) -> None:
        self._network.garbling.add(machine := self._choose(self._cluster.machines()))
        await self._suffer("flipped bits", machine)
        self._network.garbling.discard(machine)

    async def _sick_disk(self) -> None:
        name, seconds = self._choose(list(self._cluster.nodes)), self._random.choice([0.05, 0.5, 3])
        ailments: dict[str, dict[str, Any]] = {
            "slow disk": {"sync_seconds": seconds, "read_seconds": seconds},
            "hung disk": {"is_hung": True},
            "full disk": {"is_full": True},
            "read-only disk": {"is_read_only": True},
            "failing fsync": {"fails_syncs": True},
        }
        drive, kind = self._cluster.drives[name], self._random.choice(list(ailments))
        vars(drive).update(ailments[kind])
        await self._suffer(kind, name)
        vars(drive).update(dict.fromkeys(ailments[kind], 0), sync_seconds=self._cluster.shape.sync_seconds)

    def _may_damage(self, name: str) -> bool:
        """A lost catalog can be rebuilt only while the notes of at most one domain are lost with it."""
        return not self._auditor.may_lose_catalog or self._cluster.nodes[name] == self._weak_domain

    async def _replace_contents(self, kind: str, names: list[str], contents: Folder | None, stops: bool) -> None:
        if not self._may_damage(names[0]) or not self._auditor.can_spare(list(self._auditor.copies(names))):
            return
        for name in names:
            self._auditor.note_loss(name)
            self._cluster.drives[name].root = contents or Folder()
            if stops:
                self._cluster.kill(name)
        await self._suffer(kind, " ".join(names) + (" while it runs" * (not stops)))
        for name in names if stops else ():
            self._cluster.start(name)

    async def _empty_disk(self) -> None:
        name = self._choose(list(self._cluster.nodes))
        names = self._random.choice([[name], self._cluster.nodes_on(self._cluster.nodes[name])])
        await self._replace_contents("emptied disk", names, None, stops=self._random.random() < 0.7)

    async def _old_disk(self) -> None:
        name = self._choose(list(self._cluster.nodes))
        snapshot = self._cluster.drives[name].root.after_power_cut()
        await wait_for_event(self._is_over, self._random.uniform(0, 10))
        # An old disk vouches for notes that it has lost, so with a lost catalog too it is beyond the promise.
        if not (self._auditor.may_lose_catalog or self._is_over.is_set()) and self._auditor.may_go_back(name, snapshot):
            await self._replace_contents("old disk", [name], snapshot, stops=True)

    async def _foreign_disk_mounted(self) -> None:
        cluster, name = self._cluster, self._choose(list(self._cluster.nodes))
        if name in cluster.foreign_drives or not self._may_damage(name):
            return
        cluster.foreign_drives[name] = drive = Drive()
        drive.root = self._foreign_disk.after_power_cut()
        before = {path: file.data for path, file in drive.root.durable_files()}
        cluster.kill(name)
        cluster.start(name)
        await self._suffer("foreign disk", name)
        if not before.items() <= {path: file.data for path, file in drive.root.durable_files()}.items():
            cluster.violate("safety", "wrong deletion", f"{name} has changed the files of another store")
        del cluster.foreign_drives[name]
        cluster.kill(name)
        cluster.start(name)

    async def _stray_node(self) -> None:
        """One more node calls from another machine, under a new name or that of a real one."""
        cluster, random, real = self._cluster, self._random, self._choose(list(self._cluster.nodes))
        disks = {
            "node of another store": self._foreign_disk.after_power_cut(),
            COPY: rehearsed(cluster.drives[real].root, random),
            "twin node": cluster.drives[real].root.after_power_cut(),
        }
        kind, drive, name = random.choice(list(disks)), Drive(), random.choice([real, "spare"])
        if any(map(cluster.is_alive, disks)) or not (disk := disks[kind]):
            return
        drive.root, address = disk, "stray:7100"
        if kind == "twin node":  # its host name has passed to the real one, so nobody can reach it
            name, address = real, cluster.address_of(real)
        cluster.start_node(kind, name, "stray:7100", drive, cluster.store, advertises=address)
        await self._suffer(kind, f"{name} at {address}")
        cluster.kill(kind)

    async def _stray_coordinator(self) -> None:
        """Another store's, on this store's etcd. Whoever comes first owns an etcd that has been emptied."""
        cluster, token = self._cluster, self._random.choice([TOKEN, "other"])
        if not cluster.is_alive("intruder") and not self._auditor.may_lose_catalog:
            cluster.start_coordinator("intruder", cluster.etcd, "intruder:7000", token)
            await self._suffer("coordinator of another store", f"with the token {token!r}")
            if cluster.etcd.keys[b"shardline/leader"][0].startswith(b"intruder:7000"):
                cluster.violate("progress", "stranger", "another store's coordinator has taken the lead")
            cluster.kill("intruder")

    async def _rot(self) -> None:
        name = self._choose(list(self._cluster.nodes))
        files = [each for each in self._cluster.drives[name].root.durable_files() if each[1].data]
        if not files or not self._may_damage(name):
            return
        path, file = self._random.choice(files)
        if file.is_rotten or not self._auditor.can_rot(file):
            return
        self._auditor.majorities.note_loss(name)
        at, file.is_rotten = self._random.randrange(len(file.data)), True
        if self._random.random() < 0.6:
            self._begin("rot", f"{path.removeprefix(ROOT)} on {name}")
            file.data = file.data[:at] + bytes([file.data[at] ^ 4]) + file.data[at + 1 :]
        else:
            file.bad_sector = at, self._random.choice(SECTOR_ERRORS)
            self._begin("bad sector", f"{path.removeprefix(ROOT)} on {name}, {errno.errorcode[file.bad_sector[1]]}")

    async def _lose_manifest_fragment(self) -> None:
        """A node loses its fragment of a manifest just after it has taken it, and so before the leader's check."""

        def strike(manifest: Fragment, _: set[str], taker: str) -> bool:
            copy = next((each for each in self._auditor.copies([taker]) if each.segment == manifest.segment), None)
            if copy is None or not self._auditor.can_rot(copy.file):
                return False
            self._lose_file(copy)
            return True

        await self._when_a_manifest_is_stored(strike)

    async def _pause_before_a_commit(self) -> None:
        """A node with data of the save goes silent before the leader's check, if possible one that has no manifest.

        Often an earlier leader has just died in its own check. The new one then has an older listing from that node.
        """
        cluster, paused = self._cluster, list[Process]()

        def strike(manifest: Fragment, machines: set[str], taker: str) -> bool:
            holders = [
                each.node
                for each in self._auditor.copies()
                if each.save == manifest.save and cluster.is_alive(each.node)
            ]
            name = self._random.choice([each for each in holders if cluster.nodes[each] not in machines] or [taker])
            paused.append(cluster.processes[name])
            paused[0].pause()
            return True

        if self._random.random() < 0.6 and await self._when_a_manifest_is_stored(lambda *_: True):
            await next_message(cluster, "NodeReport", 1)
            self._begin("kill", leader := cluster.leader())
            cluster.kill(leader)
            cluster.start(leader)
        if await self._when_a_manifest_is_stored(strike):
            await self._suffer("pause", paused[0].name)
            paused[0].resume()

    async def _strand_a_commit(self) -> None:
        """The leader dies just after writing a commit, while the disks of all domains but one refuse its note."""
        cluster, is_written = self._cluster, asyncio.Event()

        def look(_: Process, __: str, message: Message) -> None:
            stored, copies = self._auditor.majorities.stored, getattr(message, "record_copies", ())
            gained = (
                set(each.committed_serials) - set(stored.get(each.key, each).committed_serials) for each in copies
            )
            if isinstance(message, PutRecordCopies) and any(gained):
                is_written.set()

        with among(cluster.taps, look):
            await wait_for_event(is_written, 3)
        if is_written.is_set():
            drives = [cluster.drives[name] for name, domain in cluster.nodes.items() if domain != self._weak_domain]
            for drive in drives:
                drive.is_read_only = True
            cluster.kill(leader := cluster.leader())
            cluster.start(leader)
            await self._suffer("stranded commit", f"{leader} restarts, and only {self._weak_domain} takes notes")
            for drive in drives:
                drive.is_read_only = False

    async def _when_a_manifest_is_stored(self, strike: Callable[[Fragment, set[str], str], bool]) -> bool:
        """Call `strike` as each node acknowledges, until it returns True. Say whether it did.

        It is given a fragment of the manifest, the machines that the manifest was sent to, and the node's name.
        """
        cluster, sent, has_struck = self._cluster, dict[Fragment, str](), asyncio.Event()

        def look(sender: Process, target: str, message: Message) -> None:
            if isinstance(message, PutFragment) and sender.name in cluster.coordinators:
                sent[message.fragment] = target
            elif sent and isinstance(message, Done) and sender.name in cluster.nodes and not has_struck.is_set():
                last = next(reversed(sent))
                machines = {machine for each, machine in sent.items() if each.segment == last.segment}
                if not self._is_over.is_set() and strike(last, machines, sender.name):
                    has_struck.set()

        with among(cluster.taps, look):
            await wait_for_event(has_struck, 4)
        return has_struck.is_set()

    def _lose_file(self, copy: Copy) -> None:
        drive = self._cluster.drives[copy.node]
        path = next(path for path, file in drive.root.durable_files() if file is copy.file)
        self._begin("lost file", f"{path.removeprefix(ROOT)} on {copy.node}")
        self._auditor.note_loss(copy.node, copy.file)
        drive.lose(path)

    async def _sick_catalog(self) -> None:
        etcd = self._cluster.etcd
        if self._random.random() < 0.5:
            etcd.write_seconds = self._random.choice([0.05, 0.3, 1.1, 4])
            await self._suffer("slow catalog", f"{etcd.write_seconds} s for a write")
            etcd.write_seconds = 0
        elif members := [
            each for each in self._random.sample(MEMBERS, self._random.randint(1, 2)) if each not in etcd.down
        ]:
            etcd.down.update(members)
            await self._suffer("etcd down", " ".join(members))
            etcd.down.difference_update(members)

    async def _lose_catalog(self) -> None:
        etcd, is_emptied = self._cluster.etcd, self._random.random() < 0.3
        keys, revision = ({}, 1) if is_emptied else (dict(etcd.keys), etcd.revision)
        await wait_for_event(self._is_over, self._random.uniform(0, 10))
        if not self._auditor.has_lost_catalog and not self._is_over.is_set():
            self._begin(
                "emptied catalog" if is_emptied else "old catalog", f"from revision {etcd.revision} to {revision}"
            )
            etcd.keys, etcd.revision = keys, revision
            self._auditor.reread_catalog()


def rot_snapshot(cluster: Cluster, host: str, in_mirror: bool) -> bool:
    """Flip a bit in the newest snapshot of which the host has checksums. Return False if there is none."""
    parts = [part for launch in launches_on(cluster, host) for part in launch.saves.parts()]
    parts = [part for part in parts if part.is_mirror == in_mirror and not part.is_overwritten]
    contents = [(part, part.sealed.content) for part in parts if part.sealed and part.attempt.is_snapshot]
    if not (sealed := [(part, each) for part, each in contents if isinstance(each, InMemory) and each.size]):
        return False
    part, content = sealed[-1]
    ctypes.c_uint8.from_address(int(content.spans(cluster.random.randrange(content.size), 1)[0, 0])).value ^= 4
    cluster.note(f"rot in {'a mirror' if in_mirror else 'an arena'}: step {part.attempt.step} on {host}", "FAULT")
    cluster.memory_losses.append((cluster.loop.now, host))
    cluster.rots.append((cluster.loop.now, host))
    return True


async def next_message(cluster: Cluster, kind: str, seconds: float) -> list[str]:
    """Wait until a message of that class is sent, and return the machines at its two ends, or none after `seconds`."""
    ends, is_sent = list[str](), asyncio.Event()

    def look(sender: Process, target: str, message: Message) -> None:
        if not ends and type(message).__name__ == kind:
            ends.extend([sender.machine, target])
            is_sent.set()

    with among(cluster.taps, look):
        await wait_for_event(is_sent, seconds)
    return ends


@contextlib.contextmanager
def among(watchers: list[Any], watcher: object) -> Iterator[None]:
    watchers.append(watcher)
    try:
        yield
    finally:
        watchers.remove(watcher)


def set_read_only(cluster: Cluster, is_read_only: bool) -> None:
    for drive in cluster.drives.values():
        drive.is_read_only = is_read_only


async def fail_disks_in_the_next_commit(cluster: Cluster) -> None:
    """Turn them all read-only when the catalog has the commit, and no node has."""
    saves, has_failed = set[SaveId](), asyncio.Event()

    def look(_: Process, __: str, message: Message) -> None:
        if isinstance(message, PutFragment):
            saves.add(message.fragment.save)
        elif saves and commits_serial(message, max(each.serial for each in saves)):
            set_read_only(cluster, True)
            has_failed.set()

    with among(cluster.taps, look):
        await asyncio.wait_for(has_failed.wait(), 10)


def commits_serial(message: Message, serial: int) -> bool:
    return isinstance(message, PutRecordCopies) and any(
        serial in each.committed_serials for each in message.record_copies
    )
