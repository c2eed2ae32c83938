"""A standby passes on the requests of clients that cannot reach the leader. It reads neither them nor the replies."""

from collections.abc import Awaitable, Callable

import msgspec

from shardline.coordinator import handlers
from shardline.coordinator.election.connectivity import Connectivity
from shardline.errors import AuthenticationError, UnavailableError
from shardline.format.parsing import parse
from shardline.protocol.coordinator_api import Relay, Relayed
from shardline.protocol.messages import Message
from shardline.protocol.operator_api import Recover
from shardline.rpc.client import Client
from shardline.rpc.server import NEEDS_OPERATOR

_DECODER = msgspec.msgpack.Decoder(handlers.Request | Recover)


class Relayer:
    def __init__(self, client: Client, reach: Connectivity) -> None:
        self.count = 0
        self._reach = reach
        self._as_operator, self._as_job = client, client.as_job()

    async def pass_on(self, relay: Relay, leader: str, is_operator: bool) -> Relayed:
        """Forward a request with the kind of token that its client has, so that relaying gains a client no rights."""
        if relay.is_passed_on:
            raise UnavailableError("the coordinator that was taken for the leader is standing by")
        self.count += 1
        client = self._as_operator if is_operator else self._as_job
        passed_on = Relay(relay.request, 0, True, self._reach.last_callers())
        return await client.call(leader, passed_on, Relayed, silence_seconds=relay.silence_seconds)


async def answer(
    relay: Relay,
    is_operator: bool,
    reach: Connectivity,
    handle: Callable[[handlers.Request | Recover], Awaitable[Message]],
) -> Relayed:
    """Serve, as the leader, a request that a standby has passed on."""
    if relay.is_passed_on and not any(map(reach.was_called_by, relay.callers)):
        raise UnavailableError(
            "the leader that this coordinator's catalog names takes no request from it, since no storage node has "
            "called both. If this is a copy of a store, give it another token"
        )
    request = parse(_DECODER, relay.request)
    if not is_operator and not isinstance(request, handlers.JobRequest):
        raise AuthenticationError(NEEDS_OPERATOR)
    return Relayed(msgspec.msgpack.encode(await handle(request)))
