"""What a combiner makes of its hosts' watches and routine statuses: one copy of all that they say alike.

What differs goes in columns, which the leader takes in whole. Nothing that a rule needs is lost, and a summary can be
repeated or overlap another. The leader turns the request of a lone host into the same form.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Annotated, Self

import msgspec
from msgspec.structs import replace

from shardline.format.records import Natural
from shardline.format.segments import RandomId
from shardline.format.timeline import HostTrace
from shardline.limits import BATCH_REQUESTS_MAX
from shardline.protocol.census import Holding
from shardline.protocol.coordinator_api import (
    Fingerprints,
    HostSave,
    HostStatus,
    LaunchId,
    Rank,
    Seconds,
    Tally,
    UploadResult,
    Watch,
    Watched,
)
from shardline.protocol.messages import Message

Agents = Annotated[list[int], msgspec.Meta(min_length=1, max_length=4 * BATCH_REQUESTS_MAX)]

_encode = msgspec.msgpack.Encoder().encode


class AlikeWatches(msgspec.Struct, omit_defaults=True):
    watch: Watch
    """It has the `worker_silence` of all. The agents that differ from it in another field are listed below."""
    agents: Agents
    untold_seconds: dict[int, Seconds] = {}
    uploaded: dict[int, Natural] = {}
    holdings: dict[int, Holding] = {}

    @classmethod
    def among(cls, watches: Iterable[Watch]) -> list[Self]:
        found: dict[bytes, Self] = {}
        for each in watches:
            serial, uploaded = each.uploaded
            shared = replace(each, agent=0, worker_silence={}, untold_seconds=0, uploaded=(serial, 0), holding=None)
            alike = found.setdefault(_encode(shared), cls(shared, []))
            alike.agents.append(each.agent)
            alike.watch.worker_silence.update(each.worker_silence)
            if each.untold_seconds:
                alike.untold_seconds[each.agent] = each.untold_seconds
            if serial:
                alike.uploaded[each.agent] = uploaded
            if each.holding:
                alike.holdings[each.agent] = each.holding
        return list(found.values())


class Watches(Message):
    """Answered by `AllWatched`, as soon as any of the hosts would be."""

    launch: LaunchId
    kinds: Annotated[list[AlikeWatches], msgspec.Meta(min_length=1, max_length=BATCH_REQUESTS_MAX)]


class AllWatched(Message):
    watched: Watched
    partners: list[list[str]] = []
    """In the order of the request's agents. It is empty if none has any."""


class AlikeSaves(msgspec.Struct):
    """Each column has a row for each part."""

    save: HostSave
    """It has the least `seconds_left` and the most `stall_seconds`. The columns stand for its other fields."""
    agents: Agents
    ranks: list[Annotated[list[Rank], msgspec.Meta(min_length=1)]]
    layout_digests: list[bytes]
    """Empty while the hosts lack some worker's share."""
    seals: list[RandomId]
    fingerprints: list[Fingerprints | Tally | None]
    reports: list[UploadResult | None]
    host_traces: list[HostTrace]
    """Of those that have one."""

    def __post_init__(self) -> None:
        columns = self.ranks, self.layout_digests or self.ranks, self.seals, self.fingerprints, self.reports
        if {*map(len, columns)} != {len(self.agents)}:
            raise ValueError("Each column needs a row for each part")

    @classmethod
    def of(cls, told: Sequence[tuple[int, HostSave]]) -> Self:
        """Take pairs of an agent and its save. All have the same `_shared_by`."""
        agents, saves = zip(*told, strict=True)
        seconds_left, stall = min(each.seconds_left for each in saves), max(each.stall_seconds for each in saves)
        return cls(
            replace(_shared_by(saves[0]), ranks=saves[0].ranks, seconds_left=seconds_left, stall_seconds=stall),
            list(agents),
            [each.ranks for each in saves],
            [each.layout_digest for each in saves if each.layout_digest is not None],
            [each.seal for each in saves],
            [each.fingerprints for each in saves],
            [each.report for each in saves],
            [each.host_trace for each in saves if each.host_trace],
        )


class Summary(Message):
    """Stands for statuses that are `is_routine`. Answered by one `HostStatusReply`, which may turn all of them down."""

    launch: LaunchId
    session: int
    agents: Agents
    numbers: Annotated[list[Natural], msgspec.Meta(min_length=1)]
    """Those of their statuses."""
    saves: list[AlikeSaves]

    def __post_init__(self) -> None:
        agents = set(self.agents)
        if not (len(agents) == len(self.numbers) and all(agents.issuperset(each.agents) for each in self.saves)):
            raise ValueError("A summary names each of its agents once")
        if any(each.save.failure for each in self.saves):
            raise ValueError("A failure is no routine")

    @classmethod
    def of(cls, statuses: Sequence[HostStatus]) -> Self:
        """They are for one session, and of different agents."""
        kinds = defaultdict[bytes, list[tuple[int, HostSave]]](list)
        for status in statuses:
            for save in status.saves:
                kinds[_encode(_shared_by(save))].append((status.agent, save))
        agents, numbers = [each.agent for each in statuses], [each.number for each in statuses]
        return cls(
            statuses[0].launch, statuses[0].abridged_for, agents, numbers, list(map(AlikeSaves.of, kinds.values()))
        )


def is_routine(status: HostStatus) -> bool:
    """Whether it has no news but the progress of saves. Any other status is an exception, and goes as it is."""
    rest = replace(status, saves=[], agent=0, number=0, host="", address="", seconds_since_commit=0, has_archive=False)
    is_plain = rest == HostStatus(status.launch, status.epoch, [], abridged_for=status.abridged_for)
    return is_plain and status.abridged_for != 0 and not any(each.failure for each in status.saves)


def _shared_by(save: HostSave) -> HostSave:
    return replace(
        save,
        ranks=[],
        seconds_left=0,
        stall_seconds=0,
        layout_digest=None if save.layout_digest is None else b"",
        seal=0,
        fingerprints=None,
        report=None,
        host_trace=None,
    )
