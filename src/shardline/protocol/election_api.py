"""How nodes, hosts and standbys find out which coordinator leads, and which one should."""

from typing import Annotated

import msgspec

from shardline.limits import HEARTBEAT_VALID_SECONDS_MAX, RELAY_SECONDS_MAX
from shardline.protocol.coordinator_api import WorldSize
from shardline.protocol.messages import Message
from shardline.protocol.node_api import Origin
from shardline.protocol.scope import Scope


class NodeHeartbeat(Message):
    """From a storage node."""

    name: str
    address: str
    origin: Origin
    coordinators: list[str]
    """The addresses in the node's `--store`."""
    domain: str
    process_id: int


class NodeHeartbeatReply(Message):
    is_drained: bool | None
    """None while the leader cannot know."""
    nodes: int = 0
    """How many nodes the leader has. In a large store, each node sends its heartbeats less often."""
    was_down: bool = False
    """The node was down when its drain ended, and so keeps its files."""


class Heartbeat(Message):
    """From a host that has workers, to every coordinator. Answered by `Heard`."""

    host: int
    """A random number, since hosts' names need not differ."""
    valid_seconds: Annotated[float, msgspec.Meta(ge=0, le=HEARTBEAT_VALID_SECONDS_MAX)]
    hosts: WorldSize = 1
    """A combiner speaks for its whole group."""
    held_seconds: Annotated[float, msgspec.Meta(ge=0, le=HEARTBEAT_VALID_SECONDS_MAX)] = 0
    """A coordinator that does not serve answers after this long, or as soon as it does."""


class Heard(Message):
    is_leader: bool
    serves: bool = False


CALLERS_MAX = 32


class Relay(Message):
    """From a client that cannot reach the leader, to a standby that can. Answered by `Relayed`."""

    request: bytes
    silence_seconds: Annotated[float, msgspec.Meta(ge=0, le=RELAY_SECONDS_MAX)]
    is_passed_on: bool = False
    """Only one hop is allowed, or two standbys that took each other for the leader would pass it back and forth."""
    callers: Annotated[list[int], msgspec.Meta(max_length=CALLERS_MAX)] = []
    """The `process_id` of some nodes that have called the standby. They show that it is of the leader's store."""
    scope: Scope | None = None
    """That of the standby's client. It can only narrow what the sender's own token allows."""


class Relayed(Message):
    reply: bytes


class CandidateInfo(msgspec.Struct):
    """How well a standby is connected."""

    address: str
    nodes: list[str] = []
    hosts: int = 0


class IsLeading(Message):
    """From a standby. Answered by `Done`, unless the leader steps down in its favour."""

    standby: CandidateInfo | None = None


class FindProbe(Message):
    """From a standby that has just written this probe to its catalog. Answered by `Done` if the leader sees it too."""

    name: str


class WhichStore(Message):
    """From a client that has been given several coordinators. Standbys answer it too."""


class ThisStore(Message):
    store_id: str | None
    """None if the coordinator does not know, or serves none."""
