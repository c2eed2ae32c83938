"""What a worker and its host's agent say to each other. A worker repeats it all to a new agent."""

from shardline.format.records import Attempt, Pin, Verdict
from shardline.wire.coordinator_api import LaunchId, Member, Steps
from shardline.wire.messages import Failure, Message


class Hello(Message):
    launch: LaunchId
    member: Member


class Staged(Message):
    """Comes with the arena's descriptor. The arena is the agent's until it sends `Decided`."""

    attempt: Attempt
    layout: bytes
    samples: bytes
    deadline: float
    """On the host's monotonic clock."""
    late: bool
    repeated: bool = False
    """An earlier agent was given it too, and may have reported it."""


class Refused(Message):
    """This rank will never stage the attempt."""

    verdict: Verdict


class Alive(Message):
    pass


class Ask(Message):
    """A question that the worker waits on. Whatever answers it carries the same `call`."""

    call: int


class Join(Ask):
    timeout: float


class Resolve(Ask):
    number: int
    step: int | None


class Read(Ask):
    """Answered by `Plan`, any number of `Fill`s and `Filled`. A new `Plan` starts it all over."""

    serial: int
    layout: bytes


class AskSteps(Ask):
    pass


class Copied(Message):
    """The worker is done with the oldest `Fill` that it had not confirmed."""

    call: int


class RestoreDone(Message):
    restores_done: int


class Admitted(Message):
    epoch: int


class Decided(Message):
    verdict: Verdict


class Resolved(Message):
    pin: Pin


class Plan(Message):
    """Comes with the window's descriptor."""

    pieces: bytes


class Fill(Message):
    """The addresses [start, stop) of the save are in the window, checked, at `offset`."""

    start: int
    stop: int
    offset: int


class Filled(Message):
    pass


class Waiting(Message):
    """No answer yet. If the worker gives up now, `why` is its error; with no `why` there is progress."""

    why: Failure | None = None


Content = Admitted | Resolved | Plan | Fill | Filled | Steps | Waiting | Failure


class Answer(Message):
    call: int
    content: Content


FromWorker = Hello | Staged | Refused | Alive | Join | Resolve | Read | AskSteps | Copied | RestoreDone
FromAgent = Answer | Decided
