"""Who the workers of a launch are. Pure, and rebuilt from the agents' status after a change of leader."""

import math
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass

from shardline.coordinator.records.rules import Intent
from shardline.format.records import GivenPin, Launch, ResumePoint, RetentionChange
from shardline.limits import CONTROL_SECONDS, LOST_HOST_SECONDS, SILENT_WORKER_SECONDS
from shardline.plan.ranks import name_absent
from shardline.protocol.coordinator_api import LaunchMember, Watch

_STALL_SECONDS = 1.0
_HUNG_UP_SECONDS = 60.0
"""A worker that has hung up in a restore, and has not called again for this long, is taken to have ended it."""
_MARK_BYTES = 4
_MARKED_RANKS_MAX = 16384
"""The marks of a larger launch would take too much of the run's record."""


@dataclass
class _Agent:
    address: str = ""
    heard_until: float = -math.inf
    """It is in the future while the leader holds the agent's call."""
    is_cut_off_from_nodes: bool = False
    told_until: float = -math.inf
    """The leader has heard of all that happened on its host before this."""
    last_status: int = 0
    is_replaced: bool = False
    """Another agent has taken its workers over."""


class Membership:
    def __init__(self) -> None:
        self.members: dict[int, LaunchMember] = {}
        self.hosts: dict[int, str] = {}
        """The name of each rank's host."""
        self.departed: set[int] = set()
        self.broken = ""
        """Why the joining workers do not fit together.

        The leader cannot tell which is wrong, so it refuses them all.
        """
        self.digest: int | None = None
        """A digest of the members' nonces, set once every rank has joined. No member is removed after that."""
        self.closing: set[int] = set()
        self.closed: set[int] = set()
        self.restores_done = self.rolled_back = 0
        """The highest that any member has reported."""
        self.returning: dict[int, int] = {}
        """For each rank that waits for it, the value that `Launch.returning` must have."""
        self.commit_every, self.save_deadline, self.wants_mirror = math.inf, 0.0, True
        self._agents: dict[int, _Agent] = {}
        self._agent_of: dict[int, int] = {}
        """By rank."""
        self._workers_heard: dict[int, float] = {}
        self._hung_up_at: dict[int, float] = {}
        self._hold_seconds = 0.0
        self._last_look: float | None = None
        self._stalled_seconds = 0.0
        self._last_stall_seconds, self._last_stall_ended = 0.0, -math.inf

    def add(self, member: LaunchMember, launch: Launch, host: str, now: float) -> str:
        """Take in a member, or news of one. Return the reason if it does not belong."""
        holder = self.members.get(member.rank)
        is_holder = holder is not None and holder.nonce == member.nonce
        if member.left and not member.epoch and self.digest is None:
            if is_holder:
                del self.members[member.rank]
            return ""
        if not is_holder and not member.epoch and (problem := _mismatch(member, launch, is_taken=holder is not None)):
            if self.digest is None and launch.roster is None:
                self.broken = self.broken or problem
            return problem
        self.members[member.rank], self.hosts[member.rank] = member, host
        if not is_holder:
            self._workers_heard[member.rank] = now - SILENT_WORKER_SECONDS
            self.commit_every = min(self.commit_every, member.commit_every)
            self.save_deadline = max(self.save_deadline, member.save_deadline)
            self.wants_mirror &= member.mirror
        self.restores_done = max(self.restores_done, member.restores_done)
        self.rolled_back = max(self.rolled_back, member.rolled_back)
        if member.has_hung_up:  # its restore may raise for that very trouble, and it cannot say so
            self.restores_done, self._hung_up_at[member.rank] = max(self.restores_done, _restores_begun(member)), now
        if member.is_returning and not member.left:
            self.returning[member.rank] = member.restores_done + 1
        else:
            self.returning.pop(member.rank, None)
        if member.is_closing:
            self.closing.add(member.rank)
        if member.has_closed and member.epoch:
            self.closed.add(member.rank)
        if member.left:
            self.departed.add(member.rank)
        else:  # a worker that hangs up on a stuck agent looks gone until it has called again
            self.departed.discard(member.rank)
        if not is_holder and len(self.members) == launch.world_size and not self.broken:
            self.digest = sum(each.nonce for each in self.members.values()) % (1 << 63)
        return ""

    def hear_agent(self, agent: int, until: float, address: str | None = None) -> None:
        if agent not in self._agents and len(self._agents) > 2 * len(self.members) + 64:  # agents that were replaced
            del self._agents[min(self._agents, key=lambda each: self._agents[each].heard_until)]
        known = self._agents.setdefault(agent, _Agent())
        if address is None:
            known.heard_until = until
        else:
            known.address, known.heard_until = address, max(known.heard_until, until)

    def is_first_status(self, agent: int, number: int) -> bool:
        return self._agents[agent].last_status == 0 < number

    def note_status(self, agent: int, number: int) -> bool:
        """Return whether it is the newest that has come from this agent, which must have been heard."""
        known = self._agents[agent]
        known.last_status = max(known.last_status, number)
        return number == known.last_status

    def place(self, members: Iterable[LaunchMember], agent: int) -> None:
        """Note that this agent speaks for those of these workers that have been added."""
        for rank in (each.rank for each in members if self.members.get(each.rank) is each):
            for each in {self._agent_of.get(rank, agent), agent} & self._agents.keys():
                self._agents[each].is_replaced = each != agent
            self._agent_of[rank] = agent

    def is_replaced(self, agent: int) -> bool:
        return agent not in self._agents or self._agents[agent].is_replaced

    def hear_of_nodes(self, watch: Watch) -> None:
        self._agents[watch.agent].is_cut_off_from_nodes = watch.is_cut_off_from_nodes

    def is_cut_off_from_nodes(self, now: float) -> bool:
        return any(each.is_cut_off_from_nodes and self._is_in_touch(agent, now) for agent, each in self._agents.items())

    def reaches_the_store(self, now: float) -> bool:
        """Whether the launch is whole and has workers left, whose hosts all reach both the leader and the nodes."""
        agents = {self._agent_of[rank] for rank in self.members.keys() - self.departed}
        is_heard = self.digest is not None and bool(agents) and all(self._is_in_touch(each, now) for each in agents)
        return is_heard and not self.is_cut_off_from_nodes(now)

    def hears_a_host(self, now: float) -> bool:
        return any(self._is_in_touch(each, now) for each in self._agents)

    def _is_in_touch(self, agent: int, now: float) -> bool:
        return self.silence(agent, now) < CONTROL_SECONDS

    def hear_workers(self, watch: Watch, hold_seconds: float) -> None:
        """The request may have waited for long, in the network or for a paused leader.

        So the silences count from the earliest time at which it can have been sent. Otherwise a hung job would look as
        if it had just been heard, and a restart would not wait for its snapshot.
        """
        self._hold_seconds = hold_seconds
        self._agents[watch.agent].told_until = watch.last_answered_at - watch.untold_seconds
        for rank in watch.worker_silence.keys() & self._workers_heard.keys():
            self._workers_heard[rank] = watch.last_answered_at - watch.worker_silence[rank]

    def stalled_seconds(self, now: float) -> float:
        """Return how long the leader has been stalled in all. That time must not count as the hosts' silence.

        The launch's loop calls this in each round, so a long gap between two calls is a stall. Code that measures a
        silence calls it too, since after a stall another launch's loop may be the first to run.
        """
        last = now if self._last_look is None else self._last_look
        seconds, self._last_look = now - last, max(last, now)
        if seconds > _STALL_SECONDS:
            self._stalled_seconds += seconds
            self._last_stall_seconds, self._last_stall_ended = seconds, now
            for agent in self._agents.values():
                agent.heard_until = max(agent.heard_until, min(agent.heard_until + seconds, now))
        return self._stalled_seconds

    def silence(self, agent: int, now: float) -> float:
        self.stalled_seconds(now)
        return now - self._agents[agent].heard_until if agent in self._agents else math.inf

    def is_lost(self, agent: int, now: float) -> bool:
        return self.silence(agent, now) > LOST_HOST_SECONDS

    def address(self, agent: int) -> str:
        return self._agents[agent].address if agent in self._agents else ""

    def heard_ranks(self, since: float) -> set[int]:
        """The ranks whose workers have shown since then that they are alive."""
        return {rank for rank, at in self._workers_heard.items() if at >= since} - self.departed

    def may_have_untold_news(self, ranks: Iterable[int], before: float) -> bool:
        """Whether the host of one of these ranks may yet report something that happened before then."""
        return not all(self._has_told(rank, before) for rank in ranks)

    def has_some_host_told(self, before: float) -> bool:
        """Whether the leader has heard of all that some rank had staged by then."""
        return any(self._has_told(rank, before) for rank, member in self.members.items() if member.epoch or member.left)

    def _has_told(self, rank: int, before: float) -> bool:
        agent = self._agents.get(self._agent_of.get(rank, 0))
        return rank in self.departed or (agent is not None and agent.told_until >= before)

    def are_workers_failing(self, world_size: int, now: float) -> bool:
        """Whether some worker is gone or silent. After a stall of the leader, even a live job's news is old."""
        self.stalled_seconds(now)
        since = now - SILENT_WORKER_SECONDS - 2 * self._hold_seconds - 1
        if self._last_stall_ended > since:
            since -= self._last_stall_seconds
        return len(self.heard_ranks(since)) < world_size

    def marks(self) -> bytes:
        """Return `Launch.marks`. Call this once every rank has joined."""
        ranks = range(len(self.members)) if 1 < len(self.members) <= _MARKED_RANKS_MAX else ()
        return b"".join(_mark(self.members[rank]) for rank in ranks)

    def is_on_roster(self, member: LaunchMember, launch: Launch) -> bool:
        """Whether this member is among those with which the launch became whole. The others may be gone by now."""
        start = member.rank * _MARK_BYTES
        is_marked = launch.marks[start : start + _MARK_BYTES] == _mark(member)
        return launch.roster is not None and (is_marked or launch.roster == self.digest)

    def why_refused(self, launch: Launch) -> str:
        """Why the members that have not been admitted never will be, if that is known."""
        if None not in (self.digest, launch.roster) and self.digest != launch.roster:
            return f"Launch {launch.token!r} has had other workers before. Each start needs a new `launch`."
        return self.broken

    def absent(self, launch: Launch) -> str:
        return name_absent(self.members, launch.world_size)

    def have_finished_restore(self, number: int, launch: Launch) -> bool:
        everyone = self.members.values()
        are_done = all(self._is_gone(each) or each.is_closing or each.restores_done > number for each in everyone)
        return len(everyone) == launch.world_size and are_done

    def has_hung_up_in_a_restore(self) -> bool:
        """Whether some rank could not say how its restore has ended. It may have used a leave to return."""
        return any(each.has_hung_up and _restores_begun(each) > each.restores_done for each in self.members.values())

    def _is_gone(self, member: LaunchMember) -> bool:
        if member.has_hung_up:
            return (self._last_look or 0) - self._hung_up_at[member.rank] > _HUNG_UP_SECONDS
        return member.left

    def have_all_left_for_good(self, world_size: int) -> bool:
        return len(self.departed) == world_size and not any(each.has_hung_up for each in self.members.values())

    def has_lost_a_host(self, now: float) -> bool:
        """Whether the job has ended, and the host of some rank that never said so is silent."""
        agents = {self._agent_of.get(rank, 0) for rank in self.members.keys() - self.departed} if self.departed else ()
        return any(self.silence(agent, now) > LOST_HOST_SECONDS for agent in agents)

    def given_pins(self) -> list[GivenPin]:
        """The last pin that each rank has been given, oldest first."""
        by_number = {each.last_pin.number: each.last_pin for each in self.members.values() if each.last_pin}
        return [by_number[number] for number in sorted(by_number)]

    def may_overwrite(self) -> bool:
        return bool(self.members) and all(each.overwrite for each in self.members.values())

    def intent(self, resumed: Collection[tuple[ResumePoint, ...]]) -> Intent:
        """If the ranks disagree about retention, err on the side of keeping."""
        everyone = self.members.values()
        retention = RetentionChange(
            _agree(max, (each.keep_last for each in everyone)),
            _agree(lambda named: math.gcd(*named), (each.keep_every for each in everyone)),
            _agree(max, (each.keep_hourly for each in everyone)),
            _agree(max, (each.keep_daily for each in everyone)),
        )
        return Intent(resumed, self.may_overwrite(), any(each.is_import for each in everyone), retention)


def _restores_begun(member: LaunchMember) -> int:
    return max(member.restores_begun, member.last_pin.number + 1 if member.last_pin else 0)


def _mark(member: LaunchMember) -> bytes:
    return (member.nonce % (1 << 8 * _MARK_BYTES)).to_bytes(_MARK_BYTES, "little")


def _agree(choose: Callable[[set[int]], int], values: Iterable[int | None]) -> int | None:
    named = {each for each in values if each is not None}
    return choose(named) if named else None


def _mismatch(member: LaunchMember, launch: Launch, is_taken: bool) -> str:
    who = f"In launch {launch.token!r}, rank {member.rank}"
    if member.world_size != launch.world_size:
        return f"{who} has a world size of {member.world_size}, but another rank has world_size={launch.world_size}."
    if member.read_only != launch.read_only:
        return f"{who} has read_only={member.read_only}, but another rank has read_only={launch.read_only}."
    if is_taken:
        return f"{who} is a duplicate: two workers claim it. Each needs its own rank, and each start a new `launch`."
    return ""
