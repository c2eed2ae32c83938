"""A standby passes on the requests of clients that cannot reach the leader. It reads neither them nor the replies."""

from collections.abc import Awaitable, Callable

import msgspec

from shardline.coordinator.election.connectivity import Connectivity
from shardline.coordinator.handlers import JobRequest
from shardline.coordinator.nodes.handlers import Request
from shardline.errors import AuthenticationError, UnavailableError
from shardline.format.parsing import parse
from shardline.protocol.election_api import Relay, Relayed
from shardline.protocol.messages import Message
from shardline.protocol.operator_api import Recover
from shardline.rpc.auth.permission import require_permission, visible
from shardline.rpc.client import Client
from shardline.rpc.connection import Connection
from shardline.rpc.server import NEEDS_OPERATOR

_DECODER = msgspec.msgpack.Decoder(Request | Recover)


class Relayer:
    def __init__(self, client: Client, reach: Connectivity) -> None:
        self.count = 0
        self._reach = reach
        self._as_operator, self._as_job = client, client.as_job()

    async def pass_on(self, relay: Relay, leader: str, caller: Connection) -> Relayed:
        """Forward a request with the kind of token that its client has, so that relaying gains a client no rights."""
        if relay.is_passed_on:
            raise UnavailableError("the coordinator that was taken for the leader is standing by")
        self.count += 1
        client = self._as_operator if caller.is_operator else self._as_job
        passed_on = Relay(relay.request, 0, True, self._reach.last_callers(), caller.scope)
        return await client.call(leader, passed_on, Relayed, silence_seconds=relay.silence_seconds)


async def answer(
    relay: Relay,
    caller: Connection,
    reach: Connectivity,
    handle: Callable[[Request | Recover], Awaitable[Message]],
) -> Relayed:
    """Serve, as the leader, a request that a standby has passed on."""
    if relay.is_passed_on and not any(map(reach.was_called_by, relay.callers)):
        raise UnavailableError(
            "the leader that this coordinator's catalog names takes no request from it, since no storage node has "
            "called both. If this is a copy of a store, give it another token"
        )
    request = parse(_DECODER, relay.request)
    if not caller.is_operator and not isinstance(request, JobRequest):
        raise AuthenticationError(NEEDS_OPERATOR)
    for scope in caller.scope, relay.scope:
        require_permission(scope, request)
    return Relayed(msgspec.msgpack.encode(visible(relay.scope, await handle(request))))
