"""How the hosts of a large launch reach the coordinator in groups. agent/group/ has the rules."""

from typing import Annotated

import msgspec

from shardline.limits import BATCH_REQUESTS_MAX, GROUP_RANKS, WORLD_SIZE_MAX
from shardline.protocol import coordinator_api as api
from shardline.protocol import query_api, restore_api
from shardline.protocol.archive_api import AskEarlier, TakeShare
from shardline.protocol.messages import Failure, Message

Carried = (
    api.HostStatus
    | api.Watch
    | api.GetUploadAssignment
    | restore_api.GetManifestHeader
    | restore_api.GetPages
    | restore_api.GetOwners
    | restore_api.Locate
    | restore_api.Demand
    | restore_api.Progress
    | restore_api.AwaitWatermark
    | api.PutTrace
    | query_api.ListSteps
    | api.KeepStep
    | api.StartFrom
    | TakeShare
    | AskEarlier
)
"""What every host asks. The rest goes straight to the coordinator."""

GroupNumber = Annotated[int, msgspec.Meta(ge=0, lt=WORLD_SIZE_MAX // GROUP_RANKS)]


class FindCombiner(Message):
    """Answered by `Combining`. The caller is appointed if its group has no combiner, or the one that it has lost."""

    launch: api.LaunchId
    group: GroupNumber
    agent: int
    address: api.PeerAddress
    lost: api.PeerAddress = ""
    hosts_the_leader: bool = False
    """Then it is not appointed, and speaks for itself until another is."""
    lists_all: bool = False


class Combining(Message):
    address: api.PeerAddress
    of_all: list[api.PeerAddress] = []
    """If they were asked for, the combiners of all groups that this leader knows of, in order."""


class Batch(Message):
    """Requests of one type, from the hosts of a group. Answered by `Batched`."""

    requests: Annotated[list[Carried], msgspec.Meta(min_length=1, max_length=BATCH_REQUESTS_MAX)]

    def __post_init__(self) -> None:
        if len({(type(each), getattr(each, "launch", None)) for each in self.requests}) > 1:
            raise ValueError("The requests of a batch must be of one type and one launch")


class Batched(Message):
    replies: list[bytes | Failure]
    """In the order of the requests. If they are large there may be fewer, and the rest must be asked for again."""


def first_in(request: Message) -> Message:
    """What decides whether a coordinator may serve this request. For a batch, any one of it does."""
    return request.requests[0] if isinstance(request, Batch) else request
