"""Checks what the clients sent and got back, and what the catalog committed, against the promises for snapshots.

docs/simulator.md lists the promises. The excuses rest on the faults that were really made, and not on the store's word.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from shardline.agent.launch import HostLaunch
from shardline.agent.save.state import HostSaveState, StateOnHost
from shardline.format.records import Attempt, Run
from shardline.protocol.coordinator_api import HostStatus, Relay
from shardline.protocol.messages import Message
from shardline.protocol.peer_api import PutMirror
from simulation.cluster import Cluster
from simulation.history import Commit, History, Launch, Restore, SaveCall, Version
from simulation.loop import Process

_ARENAS = 3
_SAMPLE_SECONDS = 0.25
_SILENCE_SECONDS, _PROMISED_SILENCE_SECONDS = 5.0, 10.0
"""The store gives a host up after the second. A fault as long as the first can make it silent for that long, since the
host may have been between two calls, and must find the leader again."""
_PATIENCE_SECONDS = 299.0
_WHOLE = "held", "staged"


class _Sample(NamedTuple):
    at: float
    unserved: set[str]
    """The hosts that the store did not serve."""
    stopping: set[str]
    """Those whose agents had been told to stop, and still ran."""


def launches_on(cluster: Cluster, host: str) -> list[HostLaunch]:
    return list(agent._launches.values()) if (agent := cluster.living_agents().get(host)) else []


def bytes_held_on(cluster: Cluster, host: str, run: str) -> int:
    """The memory that the host's agent has for that run's saves and snapshots, spare and cached arenas included."""
    if (agent := cluster.living_agents().get(host)) is None:
        return 0
    saves = [each.saves for each in launches_on(cluster, host) if each.id.run == run]
    own = [arena for each in saves for part in each.own.values() for arena in part.arenas.values()]
    in_cache = (kept for save, kept in agent._context.warm_cache._kept.items() if save.run == run and saves)
    cached = [arena for kept in in_cache for arena in kept.generations]
    return sum(arena.capacity for arena in {*own, *cached}) + sum(each.mirrors.size for each in saves)


def has_freed_all(cluster: Cluster, host: str, run: str) -> bool:
    """Whether the agent has no memory for that run, and keeps a launch of it only for parts that it has parked."""
    launches = [each.saves.parts() for each in launches_on(cluster, host) if each.id.run == run]
    are_parked = all(parts and all(each.is_parked for each in parts) for parts in launches)
    arenas = [staging.arena for parts in launches for part in parts for staging in part.stagings.values()]
    return are_parked and not any(arenas) and not bytes_held_on(cluster, host, run)


def check_skip(cluster: Cluster, calls: Sequence[SaveCall], in_flight: Sequence[SaveCall], is_mirrored: bool) -> None:
    """The rank has skipped the last of its `calls` at once, while the others `in_flight` had no outcome."""
    if not calls[-1].is_snapshot:
        # One arena has the newest held snapshot, so it takes two more that have no outcome, or whose mirrors failed.
        whole = [each.status for each in calls if each.status in _WHOLE]
        is_crowded = len(in_flight) >= _ARENAS - 1 or (is_mirrored and whole[-1:] == ["staged"])
        is_crowded &= _count_needed(calls[:-1], in_flight, is_mirrored) >= _ARENAS
        if all(each.is_snapshot for each in in_flight) and not is_crowded:
            cluster.violate("safety", "save skipped for a snapshot", f"rank {calls[-1].rank} had an arena for it")
    elif not in_flight:
        # One arena has the newest held snapshot, and one is being uploaded. Only a failed mirror needs the third.
        last = next(each for each in reversed(calls) if each.status in _WHOLE)
        if not cluster.excuses("skip after a mirror that failed", is_mirrored and last.status == "staged"):
            cluster.violate("progress", "needless skip", f"rank {last.rank} had heard every outcome, and {last}")


def _count_needed(calls: Sequence[SaveCall], in_flight: Sequence[SaveCall], is_mirrored: bool) -> int:
    """How many arenas a rank may need: for its newest held snapshot, for those since, and for any with no outcome."""
    best = ("held",) if is_mirrored else _WHOLE
    newest = max((number for number, each in enumerate(calls) if each.status in best), default=0)
    return len(in_flight) + sum(each.status in _WHOLE for each in calls[newest:])


def check_close(cluster: Cluster, calls: Sequence[SaveCall], restores: int, error: Exception | None) -> None:
    """`calls` are one rank's. Closing must raise unless its last save and its newest whole snapshot are committed."""

    def is_covered(call: SaveCall) -> bool:
        commits = (each for each in calls if each.status == "committed" or each.confirmed < math.inf)
        return any(each.began >= call.began or _state_of(each) == _state_of(call) for each in commits)

    whole = [each for each in calls if each.status in _WHOLE and each.attempt and each.attempt.restores == restores]
    needed = [*whole[-1:], *[each for each in calls if not each.is_snapshot][-1:]]
    last = [each for each in calls if each.is_snapshot][-1:]
    needed += [each for each in last if each.status == "skipped" and each.attempt and each.attempt.restores == restores]
    if error is None and (unsaved := [each for each in needed if not is_covered(each)]):
        cluster.violate("safety", "close", f"closing is not an error after {unsaved[0]}")
    elif error and all(map(is_covered, [*needed, calls[-1]])):
        cluster.violate("safety", "close", f"closing raises {error!r}, though {calls[-1]} is committed")


def _state_of(call: SaveCall) -> tuple[int, int] | None:
    return (call.attempt.step, call.attempt.restores) if call.attempt else None


class SnapshotChecks:
    def __init__(self, cluster: Cluster, history: History) -> None:
        self.checked = Counter[str]()
        """How much the checks had to look at. A check that never applies would otherwise pass unnoticed."""
        self.catalog_lost_at = -math.inf
        self._cluster, self._history = cluster, history
        self._fenced: dict[Launch, float] = {}
        self._discarding = Counter[Launch]()
        self._overtaken: list[tuple[Launch, int, Attempt]] = []
        """Restores that had their answer when an earlier snapshot committed. None of them may return."""
        self._returning = Counter[Launch]()
        """The last restore of each launch that the catalog has allowed to return, counted from 1."""
        self._unreachable = defaultdict[str, list[_Sample]](list)
        """For each host, the samples that found a fault there."""
        self._cannot_commit: list[float] = []
        self._kept_until: dict[tuple[str, int], float] = {}
        """By run and step, until when an operator has kept it."""
        self._copies = defaultdict[tuple[str, Attempt | None, int], dict[str, float]](dict)
        """For each launch, snapshot and rank, the hosts that have had a whole copy, and since when."""
        self._garbled = defaultdict[tuple[str, Attempt, int], list[tuple[int, bytes]]](list)
        """For each launch, snapshot and rank, the pieces that were damaged on their way to a partner, with offsets."""
        cluster.taps += [self._check_memory, self._note_copies]
        cluster.network.on_garbled.append(self._note_garbled)
        self._sample()

    def follow(self, before: Run, run: Run) -> None:
        """Take note of a change in the catalog."""
        now, launches = self._cluster.loop.now, {each.name: each for each in self._history.launches}
        for kept, until in (before, now), (run, math.inf):
            self._kept_until |= {(run.name, step): until for step in set(kept.kept_steps) - set(kept.periodic_steps)}
        for record in run.launches:
            if (launch := launches.get(record.token)) is None:
                continue
            if before.writer_epoch == record.epoch != run.writer_epoch:
                self._fenced.setdefault(launch, now)
            self._returning[launch] = max(self._returning[launch], record.returning)
            # Only a restore that was answered with an error leaves the snapshots alone.
            answered = [pin for pin in record.pins if pin.checkpoint or (pin.asked_step is None and not pin.refusal)]
            discarding = max([min(self._discarding[launch], record.restores), *(pin.number + 1 for pin in answered)])
            # Nor does one that has ended or been abandoned, and has returned on no rank.
            if not answered or self._has_abandoned(launch, record.restores - 1):
                own = (each for each in self._history.restores if each.launch is launch and each.ended < math.inf)
                discarding = min(discarding, max([record.rewound, *(each.number + 1 for each in own)]))
            self._discarding[launch] = discarding
            latest, outcome = run.checkpoints[-1:], record.last_snapshot_commit or record.last_commit
            if outcome and latest and latest[0].epoch == record.epoch and latest[0] not in before.checkpoints:
                self._history.commits.append(Commit(launch, outcome.attempt, now, latest[0].is_rescue))
                if outcome.attempt.is_snapshot and outcome.attempt.restores < discarding:
                    self._violate("rollback", f"{outcome.attempt} of {launch} commits after its restore was answered")
                if outcome.attempt.is_snapshot:
                    later = (pin.number for pin in answered if pin.number >= outcome.attempt.restores)
                    self._overtaken += [(launch, number, outcome.attempt) for number in later]
                rescued = [each for each in run.checkpoints if each.is_rescue and each.step not in run.kept_steps]
                if len(rescued) > run.retention.keep_last + 1:  # a rewind may rank the latest below the others
                    self._violate("retention", f"{run.name} keeps {len(rescued)} rescued commits")

    def _has_abandoned(self, launch: Launch, number: int) -> bool:
        """Whether that restore has raised on some rank, and the job has lost a rank or a restart has given it up."""
        calls = [each for each in self._history.restores if each.launch.run == launch.run]
        raised = [each.began for each in calls if each.launch is launch and each.number == number and each.has_raised]
        now, first = self._cluster.loop.now, min(raised, default=math.inf)
        others = (each for each in calls if each.launch is not launch and each.stopped > first)
        is_replaced = any(min(each.stopped, now) - each.began >= _SILENCE_SECONDS for each in others)
        return bool(raised) and (launch.failed < math.inf or is_replaced)

    def check_record(self) -> None:
        """Call this at the end."""
        returned = {(each.launch, each.number) for each in self._history.restores if each.ended < math.inf}
        for launch, number, attempt in self._overtaken:
            if (launch, number) in returned:
                self._violate("rollback", f"restore {number} of {launch} returns, though {attempt} has committed")
        calls = defaultdict[Launch, list[tuple[Version, SaveCall]]](list)
        for version in self._history.versions.values():
            calls[version.launch] += [(version, call) for call in version.calls]
        for version, call in (each for some in calls.values() for each in some):
            self.checked[call.status or "no outcome"] += call.is_snapshot and call.rank == 0
            if call.status in (("committed",) if call.is_snapshot else _WHOLE):
                self._violate("held is not saved", f"a rank has heard that {version} is {call.status}")
            if call.status == "held" and call.attempt:
                self._check_held(version, call)
        began = dict[Launch, float]()
        for commit in self._history.commits:
            own = [call for _, call in calls[commit.launch] if call.attempt == commit.attempt]
            first = min((call.began for call in own if call.rank == 0), default=math.inf)
            if first < began.get(commit.launch, 0) and not self._was_catalog_lost(first, commit.time):
                self._violate("order of commits", f"{commit.attempt} of {commit.launch} commits after a later call")
            began[commit.launch] = first if own else 0
            if commit.attempt.is_snapshot:
                self._check_commit(commit, own, calls)
        for restore in self._first_calls():
            for launch in (each for each in calls if each.run == restore.launch.run and each.failed < restore.began):
                if launch is not restore.launch:
                    self._check_resumption(restore, launch, calls[launch])

    def _check_held(self, version: Version, call: SaveCall) -> None:
        launch = version.launch
        for rank in range(launch.world_size):
            hosts = [
                host for host, since in self._copies[launch.name, call.attempt, rank].items() if since < call.heard
            ]
            if len(hosts) < min(2, len(launch.hosts)):
                self._violate("held too soon", f"{version} is held, and the part of rank {rank} is only on {hosts}")

    def _check_commit(
        self, commit: Commit, own: list[SaveCall], calls: dict[Launch, list[tuple[Version, SaveCall]]]
    ) -> None:
        launch, what = commit.launch, f"the snapshot {commit.attempt} of {commit.launch} is committed"
        self.checked["rescued" if commit.is_rescue else "committed"] += 1
        if len({call.rank for call in own if call.status not in ("failed", "skipped")}) < launch.world_size:
            self._violate("final outcome", f"{what}, though a rank left it out or heard that it was not saved")
        rollbacks = (each for each in self._history.restores if each.launch is launch and each.ended < commit.time)
        for rollback in (each for each in rollbacks if each.number >= commit.attempt.restores):
            if not self._was_catalog_lost(rollback.began, commit.time):
                self._violate("rollback", f"{what}, though the launch had restored since")
        for newer in (each for each in calls if each.run == launch.run and launch.job.admitted < each.job.started):
            for version, call in calls[newer]:
                is_after = call.status in _WHOLE and call.heard < commit.time
                if is_after and not self._was_catalog_lost(newer.started, commit.time):
                    self._violate("fence", f"{what} after {version} was {call.status}")

    def _first_calls(self) -> Iterator[Restore]:
        """Yield each restore of the latest step that has returned, as if it were one call for all its ranks."""
        by_number = defaultdict[tuple[Launch, int], list[Restore]](list)
        for restore in self._history.restores:
            by_number[restore.launch, restore.number].append(restore)
        for (launch, number), calls in by_number.items():
            first = min(calls, key=lambda each: each.ended)
            if first.asked_step is None and first.ended < math.inf:
                yield Restore(launch, number, None, min(each.began for each in calls), first.ended, first.version)

    def _check_resumption(self, restore: Restore, old: Launch, calls: list[tuple[Version, SaveCall]]) -> None:
        """The fifth promise. A snapshot that is only staged must be resumed from too, as long as no host is lost."""
        if self._fenced.get(old, math.inf) < restore.ended:
            return
        own = [each for each in self._history.restores if each.launch is old and each.began < restore.ended]
        raised = Counter(each.number for each in own if each.has_raised and each.stopped < restore.began)
        rewinds = {each.number for each in self._history.rewinds if each.launch is old}
        tries = {each.number for each in own if not each.has_found_nothing}
        rollbacks = [each for each in tries if raised[each] < old.world_size or each in rewinds]
        last_asked = max((each.number for each in own if each.has_asked_to_return), default=-1)
        heard = [
            each for each in calls if each[1].heard < restore.began and each[0].restores > max(rollbacks, default=-1)
        ]
        for status in _WHOLE:
            if not (whole := [each for each in heard if each[1].status == status]):
                continue
            version, call = max(whole, key=lambda each: each[1].began)
            got = restore.version.calls if restore.version and restore.version.launch is old else []
            if any(each.rank == call.rank and each.began >= call.began for each in got):
                self.checked[f"resumed from the newest {status}"] += 1
            elif not self._is_excused(restore, version, call, version.restores <= last_asked):
                detail = (
                    f"{version} was {status}, and restore {restore.number} of {restore.launch} got {restore.version}"
                )
                self._violate("fifth promise", detail)

    def _is_excused(self, restore: Restore, version: Version, call: SaveCall, has_asked_to_return: bool) -> bool:
        cluster, old, began = self._cluster, version.launch, min(each.began for each in version.calls)
        lost = {host for time, host in cluster.memory_losses if began <= time <= restore.ended}
        lost |= {host for host in old.hosts if self._was_out_of_reach(host, old, restore)}
        copies = min(len(old.hosts), 2 if call.status == "held" else 1)
        holders = (self._copies[old.name, call.attempt, rank].keys() for rank in range(old.world_size))
        most_lost = max(len(lost & each) for each in holders)
        said = (text for time, _, text in cluster.trace if began <= time <= restore.ended)
        is_kept = self._kept_until.get((old.run, version.step), -math.inf) >= began
        is_kept = is_kept and any(f"An operator has kept step {version.step} " in text for text in said)
        unable_seconds = _SAMPLE_SECONDS * len(_between(self._cannot_commit, began, restore.ended))
        may_have_returned = has_asked_to_return and version.restores < self._returning[old]
        return (
            cluster.excuses("every copy of a part lost or out of reach", most_lost >= copies)
            or cluster.excuses("host lost after its job's restore had raised", may_have_returned and bool(lost))
            or cluster.excuses("snapshot would replace a kept step", is_kept)
            or cluster.excuses("no commit possible for five minutes", unable_seconds >= _PATIENCE_SECONDS)
        )

    def _was_out_of_reach(self, host: str, old: Launch, restore: Restore) -> bool:
        """Only a restore or an agent that must stop may give up a silent host, and only while it reaches the store."""
        samples = [each for each in self._unreachable[host] if each.at <= restore.ended]
        samples = [each for each in samples if each.at >= old.failed - _PROMISED_SILENCE_SECONDS]
        counts = [sum(other in each.stopping - each.unserved for each in samples) for other in old.hosts]
        for call in (each for each in self._history.restores if each.launch.run == old.run and each.launch is not old):
            waiting = (each for each in samples if call.began <= each.at <= call.stopped)
            counts.append(sum(not call.launch.hosts & each.unserved for each in waiting))
        return _SAMPLE_SECONDS * max(counts, default=0) >= _SILENCE_SECONDS

    def _was_catalog_lost(self, since: float, until: float) -> bool:
        return self._cluster.excuses("catalog lost under a snapshot", since <= self.catalog_lost_at <= until)

    def _sample(self) -> None:
        cluster = self._cluster
        if faulty := self._faulty_machines().intersection(cluster.hosts):
            unserved = set(filter(self._is_unserved, cluster.hosts))
            stopping = {agent.machine for agent in cluster.told_to_stop if agent.is_alive}
            for host in faulty:
                self._unreachable[host].append(_Sample(cluster.loop.now, unserved, stopping))
        self._sample_storage()
        cluster.loop.call_later(_SAMPLE_SECONDS, self._sample, context=cluster.loop.outside.context)

    def _is_unserved(self, host: str) -> bool:
        """Whether it is certain that no leader serves this host, since it reaches none, or none reaches a node."""
        cluster, network = self._cluster, self._cluster.network

        def are_linked(these: Iterable[str], those: Sequence[str]) -> bool:
            return any(network.passes(one, other) and network.passes(other, one) for one in these for other in those)

        leaders = list(filter(cluster.is_alive, cluster.coordinators))
        servers = {machine for name, machine in cluster.nodes.items() if cluster.is_alive(name)}
        return not (are_linked([host], leaders) and are_linked(servers, leaders))

    def _faulty_machines(self) -> set[str]:
        cluster, network = self._cluster, self._cluster.network
        faulty = network.dark | {machine for machine, seconds in network.delays.items() if seconds > 1}
        faulty |= {each.machine for each in cluster.processes.values() if each.is_alive and not each.is_running}
        for these, those in network.cuts:
            if not {*these, *those}.isdisjoint(cluster.coordinators):
                faulty |= these | those
        return faulty

    def _sample_storage(self) -> None:
        """Note a moment at which most domains answer, but too few for a commit have a disk that takes writes."""
        cluster, ailments = self._cluster, ("is_hung", "is_full", "is_read_only", "fails_syncs")
        living = {name: machine for name, machine in cluster.nodes.items() if cluster.is_alive(name)}
        sick = {living[name] for name in living if any(getattr(cluster.drives[name], each) for each in ailments)}
        well = {living[name] for name in living if not any(getattr(cluster.drives[name], each) for each in ailments)}
        needed = 4 if len(set(cluster.nodes.values())) >= 7 else 2
        if len(sick) >= 2 and len(well) < needed and 2 * len(living) > len(cluster.nodes):
            self._cannot_commit.append(cluster.loop.now)

    def _note_copies(self, sender: Process, _: str, message: Message) -> None:
        for launch in launches_on(self._cluster, sender.machine) if isinstance(message, HostStatus | Relay) else ():
            for part in (each for each in launch.saves.parts() if each.state is not StateOnHost.STAGING):
                for rank in part.stagings:
                    self._copies[launch.id.token, part.attempt, rank].setdefault(sender.machine, self._cluster.loop.now)
                    if part.is_mirror and self._has_garbled_piece(launch, part, rank):
                        detail = f"{sender.name} has accepted a damaged piece of rank {rank} of {part.attempt}"
                        self._violate("wrong bytes in a mirror", detail)

    def _note_garbled(self, message: Message, payload: bytes) -> None:
        if isinstance(message, PutMirror):
            self._garbled[message.launch.token, message.attempt, message.rank].append((message.offset, payload))

    def _has_garbled_piece(self, launch: HostLaunch, part: HostSaveState, rank: int) -> bool:
        """A restore would show this only if the source were lost too, before the next snapshot. That is rare."""
        pieces = self._garbled.get((launch.id.token, part.attempt, rank), ())
        return any(part.arenas[rank].view[offset : offset + len(data)] == data for offset, data in pieces)

    def _check_memory(self, sender: Process, _: str, message: Message) -> None:
        if not isinstance(message, HostStatus | Relay):
            return
        for launch in launches_on(self._cluster, sender.machine):
            mirrors, own = launch.saves.mirrors, launch.saves.own.values()
            arenas = Counter(
                rank for rank, _ in {(rank, each.inode) for part in own for rank, each in part.arenas.items()}
            )
            if len(mirrors.parts) + len(mirrors._spare) > _ARENAS or max(arenas.values(), default=0) > _ARENAS:
                self._violate("memory", f"{sender.name} has {len(mirrors.parts)} mirrors, and these arenas: {arenas}")

    def _violate(self, name: str, detail: str) -> None:
        self._cluster.violate("safety", name, detail)


def _between(times: Iterable[float], since: float, until: float) -> list[float]:
    return [each for each in times if since <= each <= until]
