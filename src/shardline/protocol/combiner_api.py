"""What the agents of a group ask each other."""

from shardline.protocol.coordinator_api import LaunchId, PeerAddress, Seconds
from shardline.protocol.group_api import Carried, FindCombiner, GroupNumber
from shardline.protocol.messages import Failure, Message
from shardline.protocol.restore_api import GetPages


class PassOn(Message):
    """From a host to its combiner. Answered by `Passed`."""

    launch: LaunchId
    agent: int
    address: PeerAddress
    request: Carried
    held_seconds: Seconds = 0
    session: int = 0
    """That of the host's last view."""

    def __post_init__(self) -> None:
        if getattr(self.request, "launch", self.launch) != self.launch:
            raise ValueError("A combiner passes on only the requests of its own launch")


class Passed(Message):
    reply: bytes | Failure = b""
    view: bytes = b""
    """That of a `Watched`, if it has changed."""
    moved: PeerAddress = ""
    """The combiner to ask in place of this agent. There is no reply then."""


class WhoCombines(Message):
    """Answered by `Combining`, once the agent has a combiner for that launch and is in that group."""

    launch: LaunchId
    group: GroupNumber
    lost: PeerAddress = ""
    """From a combiner that does not reach the coordinator, its own address. The agent must then find another."""


class AskTheLeader(Message):
    """From a host of a restart to its combiner of the run's last launch. Answered by `Combining`."""

    request: FindCombiner

    @property
    def launch(self) -> LaunchId:
        return self.request.launch


class LendPages(Message):
    """From one combiner to another, which is the home of these pages. Answered by `Pages`."""

    launch: LaunchId
    session: int
    pages: GetPages


Request = PassOn | WhoCombines | AskTheLeader | LendPages
