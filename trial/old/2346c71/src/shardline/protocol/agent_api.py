"""What a worker and its host's agent say to each other. A worker repeats it all to a new agent."""

import msgspec

from shardline.format.records import Attempt, Natural, OtherRestores, Pin, ResumePoint, SaveOutcome
from shardline.plan.boxes import Tensor
from shardline.protocol.coordinator_api import CommitFailure, LaunchId, LaunchMember, SnapshotStatus, Steps, Successor
from shardline.protocol.messages import Done, Failure, Message


class Proof(Message):
    """The first packet in each direction. It shows that its sender holds the job token."""

    digest: bytes


class Hello(Message):
    launch: LaunchId
    member: LaunchMember
    clock_offset: float = 0
    """The worker's `monotonic_offset`."""


class Greeting(Message):
    """The agent's first message to a worker, which shows that the agent has started."""

    is_service: bool


class Adopt(Message):
    """From an agent to the host's service agent, in place of `Hello`. Comes with a worker's socket."""

    hello: Hello
    refusals: list[SaveOutcome]


class Staged(Message):
    """Comes with the arena's descriptor. The arena is the agent's until it sends `Decided`."""

    attempt: Attempt
    layout: bytes
    samples: bytes
    deadline: float
    """The save's deadline, on the worker's monotonic clock. The agent converts it to its own as it arrives."""
    late: bool
    resumed: tuple[ResumePoint, ...]
    repeated: bool = False
    """An earlier agent was given it too, and may have reported it."""
    copied: tuple[float, float] | None = None
    """When `save` was called and when its copy was done, on the same clock."""
    sequence: Natural = 0
    """How many saves and snapshots this rank has begun, this one included."""
    generation: int = 0
    """The arena's generation after the copy. It rises if a `save` finds no free arena and takes a snapshot's."""
    status: SnapshotStatus | None = None
    """What an earlier agent has said of this snapshot."""
    arenas: Natural = 0
    """How many arenas the rank has taken the memory for. An agent that has replaced another cannot know."""
    stall_seconds: float = 0
    """How long the call held the trainer up. With `overlap`, that leaves the copy out."""
    other_restores: OtherRestores | None = None


class RestoredSince(Message):
    """Replaces `other_restores` in a save that this rank has staged."""

    attempt: Attempt
    other_restores: OtherRestores | None


class Refused(Message):
    """This rank will never stage the attempt."""

    outcome: SaveOutcome
    earlier: list[SaveOutcome] = []
    """The refusals that the worker has held back while the agent was not reading."""


class Closing(Message):
    """The worker wants the newest snapshot committed before it leaves."""


class Closed(Message):
    """The worker will ask for nothing more. One that only hangs up may call again."""


class HangingUp(Message):
    """The connection has failed, and the worker is about to make another."""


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
    rewind: bool = False


class Read(Ask):
    """The agent answers with `RestorePlan`s, each followed by its `BlocksReady`s, and ends with `BlocksCopied`."""

    number: int
    serial: int
    layout: bytes
    timeout: float
    copied: list[tuple[int, int]] = []
    """The `runs` of each `BlocksReady` that the worker has copied.

    After an agent dies, the next fetches only the rest.
    """


class MayReturn(Ask):
    """The rank's restore has filled the state. It is answered once the catalog says that this discards snapshots."""


class AskSteps(Ask):
    pass


class AskContents(Ask):
    serial: int


class EvictWarmCache(Ask):
    """The worker is short of memory, so the agent should free what it can spare of launches that have ended."""


class Copied(Message):
    """The worker is done with the oldest `BlocksReady` that it had not confirmed."""

    call: int


class RestoreDone(Message):
    restores_done: int
    rolled_back: Natural = 0


class Admitted(Message):
    epoch: int
    run_has_checkpoints: bool = False


class RollCall(Message):
    """Somebody waits to learn whether the job is alive, so the worker sends `Alive` at once."""


class Decided(Message):
    """The save or snapshot is over, and its arena is the worker's again."""

    outcome: SaveOutcome


class Whole(Message):
    """Every rank has staged the snapshot. It may have its outcome too, but the agent still needs its arena."""

    status: SnapshotStatus


class LaunchNews(Message):
    """What the leader does in the background. The agent sends it again whenever any of it changes."""

    snapshot_commit: SaveOutcome | None = None
    commit_failure: CommitFailure | None = None
    successor: Successor | None = None


class Fenced(Message):
    """Why the worker should begin no more saves."""

    reason: str


class Resolved(Message):
    pin: Pin


class Contents(Message):
    tensors: list[Tensor]


class PlanId(msgspec.Struct, frozen=True, array_like=True):
    series: int = 0
    """Random. An agent that takes a read over, or returns to a worker that it had left behind, begins a new series."""
    number: int = 0
    """Counts a series' plans for one worker. Together they account for every byte that the worker wants."""


class RestorePlan(Message):
    """The first of a series comes with the window's descriptor."""

    dimensions: int
    pieces: list[tuple[int, bytes]]
    """The columns as they lie in memory. Compressing them would take longer than working them out."""
    id: PlanId = PlanId()
    spared_ranges: list[tuple[int, int]] = []
    """The addresses of this plan that need not come, since the worker has copied their bytes in an earlier series."""
    spared_runs: list[tuple[int, int]] = []
    """The addresses in the save that those come from."""


class Placed(msgspec.Struct, array_like=True):
    """The addresses from `start` to before `stop` are in the window from `offset` on, checked."""

    start: int
    stop: int
    offset: int


class BlocksReady(Message):
    ranges: list[Placed]
    runs: list[tuple[int, int]] = []
    """The addresses in the save that these come from. They hold all that the worker wants of those addresses."""
    plan: PlanId = PlanId()


class BlocksCopied(Message):
    last_plan: PlanId | None = None


class Waiting(Message):
    """No answer yet. If the worker gives up now, `why` is its error; with no `why` there is progress."""

    why: Failure | None = None


Content = Admitted | Resolved | Contents | RestorePlan | BlocksReady | BlocksCopied | Steps | Done | Waiting | Failure


class Answer(Message):
    call: int
    content: Content


class GetTraffic(Message):
    """From a benchmark, in place of `Hello`."""


class AgentTraffic(Message):
    """The bytes that restores have received from nodes and peers, and sent to peers."""

    bytes_in: int = 0
    bytes_out: int = 0
    bytes_warm: dict[str, int] = {}
    """By run. Read from a save kept in memory, for peers or for this host."""


Question = Join | Resolve | Read | MayReturn | AskSteps | AskContents | EvictWarmCache
FromWorker = (
    GetTraffic
    | Hello
    | Adopt
    | Staged
    | RestoredSince
    | Refused
    | Closing
    | Closed
    | HangingUp
    | Alive
    | Question
    | Copied
    | RestoreDone
)
News = RollCall | Decided | Whole | LaunchNews | Fenced
FromAgent = Proof | Greeting | Answer | News
