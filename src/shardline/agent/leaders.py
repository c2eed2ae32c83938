"""Gives each launch of an agent its leader, and says which peers may ask for what."""

from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass
from typing import Protocol

from shardline.agent.claims import Caller, Claims
from shardline.agent.context import AgentContext, HostContext
from shardline.agent.launch import HostLaunch
from shardline.agent.relay import Relay
from shardline.agent.save.files import Owner
from shardline.errors import AuthenticationError
from shardline.hosting.follower import Follower, Party
from shardline.hosting.offices import Offices
from shardline.protocol.coordinator_api import LaunchId
from shardline.protocol.messages import Done, Message
from shardline.protocol.peer_api import Asker, GetPiece, Invite, PutSegment
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.config import split_named
from shardline.rpc.connection import Connection
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope
from shardline.tiers.objects.tier import ObjectTier

PastAKey = Invite | PutSegment | GetPiece

_LINGER_SECONDS = 60.0
"""How long a launch's peers are still served after its workers have left this host."""


class Leaders(Protocol):
    def begin(self, name: LaunchId) -> HostLaunch: ...

    def end(self, name: LaunchId) -> None: ...

    def contexts(self) -> Collection[AgentContext]: ...

    def peer_tokens(self) -> Collection[str]: ...

    def context_for_peer(self, token: str, run: str, launch: LaunchId | None) -> AgentContext:
        """Raise unless that token opens that run."""

    async def help_past_a_key(self, request: PastAKey, connection: Connection) -> Message | None:
        """The caller has checked the connection's token."""

    async def require_a_writer(self, token: str, launch: LaunchId) -> None:
        """Raise if that token, which opens the run, may be of somebody who can only read it."""

    def leads_a_copy(self, name: LaunchId, asker: Asker) -> bool:
        """Whether that leader is known to be of a copy of the launch's store. This never waits for the storage."""

    def may_claim(self, owner: Owner, is_service: bool, is_of_this_host: bool) -> bool:
        """Whether this agent should take what that launch has left. This never waits for the storage."""

    def is_run_absent(self, name: LaunchId) -> bool:
        """Whether the store was there at the last look, and had no record of that launch's run."""

    def forget_idle(self, warm_seconds: float) -> None: ...

    def hosts_a_coordinator(self) -> bool: ...

    async def close(self) -> None: ...


class StoresLeader:
    """A store of servers has one leader and one job token for all runs."""

    def __init__(self, store: str, token: str, shared: HostContext) -> None:
        self._tokens = [job_token(token)]
        self._context = AgentContext.of_servers(store, shared)

    def begin(self, name: LaunchId) -> HostLaunch:
        return HostLaunch(name, self._context)

    def end(self, name: LaunchId) -> None:
        pass

    def contexts(self) -> Collection[AgentContext]:
        return [self._context]

    def peer_tokens(self) -> Collection[str]:
        return self._tokens

    def context_for_peer(self, token: str, run: str, launch: LaunchId | None) -> AgentContext:
        return self._context

    async def help_past_a_key(self, request: PastAKey, connection: Connection) -> Message | None:
        raise AuthenticationError("A store of servers has no keys.")

    async def require_a_writer(self, token: str, launch: LaunchId) -> None:
        pass

    def leads_a_copy(self, name: LaunchId, asker: Asker) -> bool:
        return False

    def may_claim(self, owner: Owner, is_service: bool, is_of_this_host: bool) -> bool:
        """Any agent with the token reaches the one leader, and can upload any part."""
        return True

    def is_run_absent(self, name: LaunchId) -> bool:
        return False

    def forget_idle(self, warm_seconds: float) -> None:
        pass

    def hosts_a_coordinator(self) -> bool:
        return False

    async def close(self) -> None:
        pass


@dataclass
class _Following:
    follower: Follower
    context: AgentContext
    relay: Relay
    stop: Callable[[], object]
    launch: HostLaunch | None
    ended_at: float | None = None


class HostedLeaders:
    """In a folder or a bucket each run has a leader and a token of its own."""

    def __init__(self, offices: Offices, shared: HostContext) -> None:
        self._offices, self._shared = offices, shared
        self._following: dict[LaunchId, _Following] = {}
        """The newest comes last."""
        self._background = TaskScope()
        self._claims = Claims(offices, self._callers, self._background)

    def begin(self, name: LaunchId) -> HostLaunch:
        follower = Follower(name, self._offices, lambda: _party_of(launch))
        context = AgentContext(self._shared, follower)
        relay = Relay(self._offices.objects, name, follower, lambda: context.peer_address)
        context.tier = ObjectTier(relay, context.reader)
        launch = HostLaunch(name, context, follower)
        if earlier := self._following.pop(name, None):
            earlier.context.client.close()
        stop = self._background.keep_running(follower.run).cancel
        self._following[name] = _Following(follower, context, relay, stop, launch)
        return launch

    def end(self, name: LaunchId) -> None:
        self._following[name].stop()
        self._background.spawn(self._following[name].follower.card.withdraw())
        self._following[name].ended_at, self._following[name].launch = clock.now(), None

    def contexts(self) -> Collection[AgentContext]:
        return [each.context for each in self._following.values()]

    def peer_tokens(self) -> Collection[str]:
        return [token for run in self._offices.tokens for token in self._tokens_of(run)]

    def context_for_peer(self, token: str, run: str, launch: LaunchId | None) -> AgentContext:
        if token not in self._tokens_of(run):
            raise AuthenticationError("The caller has not joined that run.")
        return self._following_of(run, launch).context

    async def help_past_a_key(self, request: PastAKey, connection: Connection) -> Message | None:
        following = self._following_of(request.launch.run, request.launch)
        if not isinstance(request, Invite):
            return await following.relay.serve(request, connection)
        await following.follower.accept(request)
        return Done()

    async def require_a_writer(self, token: str, launch: LaunchId) -> None:
        await self._following_of(launch.run, launch).follower.require_proven(token)

    def _following_of(self, run: str, launch: LaunchId | None) -> _Following:
        if not (of_run := [name for name in self._following if name.run == run]):
            raise AuthenticationError("The caller has not joined that run.")
        return self._following[launch if launch in of_run else of_run[-1]]

    def leads_a_copy(self, name: LaunchId, asker: Asker) -> bool:
        if asker in (follower := self._following[name].follower).leaders_of_copies:
            return True
        self._background.spawn(follower.note_if_of_a_copy(asker))
        return False

    def may_claim(self, owner: Owner, is_service: bool, is_of_this_host: bool) -> bool:
        return self._claims.allow(owner, is_service, is_of_this_host)

    def is_run_absent(self, name: LaunchId) -> bool:
        return name in self._following and self._following[name].follower.is_run_absent

    def _callers(self) -> Iterator[Caller]:
        for name, each in self._following.items():
            if members := [worker.member for worker in each.launch.workers.values()] if each.launch else []:
                yield Caller(name.run, each.follower.may_write or not all(member.read_only for member in members))

    def forget_idle(self, warm_seconds: float) -> None:
        """A run's last context stays for as long as the warm cache may."""
        last = {name.run: name for name in self._following}
        for name, following in list(self._following.items()):
            seconds = warm_seconds if name == last[name.run] else _LINGER_SECONDS
            if following.ended_at is not None and clock.now() - following.ended_at > seconds:
                self._following.pop(name).context.client.close()
        for run in self._offices.tokens.keys() - last.keys() - self._offices.runs():
            del self._offices.tokens[run]
            self._offices.leaders.pop(run, None)
        self._offices.unproven.intersection_update(self.peer_tokens() if self._offices.unproven else ())

    def hosts_a_coordinator(self) -> bool:
        return bool(self._offices.runs())

    async def close(self) -> None:
        await self._background.close()
        await self._offices.close()

    def _tokens_of(self, run: str) -> list[str]:
        in_use = (each.follower.token for name, each in self._following.items() if name.run == run)
        return sorted({*map(job_token, self._offices.tokens.get(run, {}).values()), *filter(None, in_use)})


def _party_of(launch: HostLaunch) -> Party:
    members = [*(each.member for each in launch.workers.values()), *launch.saves.keeper.departed()]
    view = launch.view
    return Party(
        world_size=max((each.world_size for each in members), default=1),
        lowest_rank=min((each.rank for each in members), default=0),
        read_only=bool(members) and all(each.read_only for each in members),
        is_alone=any(each.is_alone for each in members),
        timeout=min((each.timeout for each in members), default=0),
        is_joining=any(not (each.member.epoch or each.refusal) for each in launch.present()),
        is_starting=any(not (each.member.read_only or each.member.restores_done) for each in launch.present())
        and not launch.saves.endings.past.furthest,
        is_fenced=bool(view and view.fenced),
        takes_snapshots=bool(view and (view.snapshots or view.snapshot_commit)),
        is_hindered=bool(view and view.hindrance),
        new_address=split_named(launch.context.peer_address)[1] if launch.saves.keeper.found else "",
        has_seen_the_run=launch.run_has_checkpoints,
        store_id="" if launch.workers else launch.saves.keeper.found_store_id,
    )
