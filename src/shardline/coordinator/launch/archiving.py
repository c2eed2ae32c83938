"""The leader's part in a launch's archive. It never calls that store, and no save or snapshot waits for anything here.

It names one agent as the archivist, and deals the pieces of that one's copy to the hosts that ask. A new leader needs
none of this: the archivist begins another round with the pieces that it still lacks.
"""

import logging
from collections import deque
from collections.abc import Callable
from functools import partial
from itertools import islice
from typing import NamedTuple

from shardline.coordinator.launch.ledger import Ledger
from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.records import doubts, rules
from shardline.coordinator.records.interface import RunRecords
from shardline.errors import LaunchError
from shardline.format.records import Checkpoint, abridge
from shardline.limits import CONTROL_SECONDS, LOST_HOST_SECONDS
from shardline.protocol import archive_api as api
from shardline.protocol.coordinator_api import ArchiveView, HostStatus, NodeSet
from shardline.protocol.copy_api import Copied
from shardline.protocol.messages import Done, Message
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier

log = logging.getLogger(__name__)

_SHARE_SECONDS_MIN, _TIMES_SLOWEST = 60.0, 4
"""A host that answers keeps a piece for this long, or for that many times the longest that any has taken."""


class _Lease(NamedTuple):
    number: int
    since: float


class _Dealing:
    def __init__(self, request: api.BeginRound) -> None:
        self.round, self.lacking = request.round, request.lacking
        self.nodes: NodeSet = request.nodes
        self.waiting = deque(request.lacking)
        self.leases: dict[tuple[int, int], _Lease] = {}
        """By agent and lane."""
        self.copied: Copied = {}
        self.slowest_seconds = self.checked_at = 0.0

    def deal(self, request: api.TakeShare, now: float) -> api.Share:
        for number in request.copied.keys() & self.lacking.keys():
            self.copied.setdefault(number, request.copied[number])
        if lease := self.leases.pop(lane := (request.agent, request.lane), None):
            if lease.number in request.copied:
                self.slowest_seconds = max(self.slowest_seconds, now - lease.since)
            else:
                self.waiting.append(lease.number)
        while request.wants_more and self.waiting:
            if (number := self.waiting.popleft()) not in self.copied:
                self.leases[lane] = _Lease(number, now)
                return api.Share(self.round, number, self.lacking[number], self.nodes)
        return api.Share()


class Archiving:
    def __init__(self, ledger: Ledger, membership: Membership, records: RunRecords, wake: Callable[[], None]) -> None:
        self._wake = wake
        self._ledger, self._membership, self._records = ledger, membership, records
        self._agents: dict[int, None] = {}
        """Those that have an archive, in the order in which they called."""
        self._archivist = self._archived = self._settled = 0
        self._is_closing = self._is_refused = self._is_inherited = False
        self._earlier, self._earlier_trouble = 0, ""
        recorded = ledger.record.archive_trouble
        self._lack = recorded if recorded.startswith(api.LACKS_EARLIER) else ""
        """The trouble of the earlier steps, until a whole pass over them has none."""
        self._doubt = ""
        self._is_asked = self._is_final = False
        self._occasion: object = None
        self._dealing: _Dealing | None = None
        self._being_copied: list[Checkpoint] = []
        """The source of the last round, which retention may take before the archivist reports."""
        self._changed = Notifier()

    def hear(self, host_status: HostStatus) -> None:
        if host_status.has_archive:
            self._agents[host_status.agent] = None
            self._is_closing |= host_status.awaits_archive
            self._ledger.figures.archived_work_at = self._ledger.figures.archived_work_at or clock.calendar_time()

    def look(self, now: float) -> ArchiveView | None:
        if not self._agents:
            return None
        if self._is_lost(self._archivist, now):
            heard = (each for each in self._agents if self._membership.silence(each, now) < CONTROL_SECONDS)
            self._archivist, self._dealing = next(heard, 0), None
        self._wish_for_earlier()
        return ArchiveView(
            self._archivist,
            self._latest,
            self._archived,
            self._settled,
            is_awaited=self._is_awaited,
            round=self._dealing.round.id if self._dealing else 0,
            trouble=self._ledger.record.archive_trouble,
            is_refused=self._is_refused,
            earlier=self._earlier,
            is_inherited=self._is_inherited,
            is_writer=self._is_writer,
            doubt=self._doubt,
        )

    async def serve(self, request: api.Request) -> Message:
        dealing = self._dealing
        match request:
            case api.BeginRound():
                # A newer job fences before it opens its own copy, which ends ours. So ours cannot commit after that.
                await self._records.fence.confirm()
                self._require_archivist(request.agent)
                if not (self._dealing and self._dealing.round == request.round):
                    self._dealing, source = _Dealing(request), request.round.source.serial
                    self._being_copied = [
                        each for each in rules.readable(self._ledger.run).values() if each.serial == source
                    ]
            case api.FollowRound(heard=heard):
                if not (dealing and dealing.round.id == request.round):
                    return api.RoundNews(None)
                dealing.nodes = request.nodes
                self._take_back(dealing, clock.now())
                await self._changed.until(lambda: len(dealing.copied) == len(dealing.lacking), request.hold_seconds)
                return api.RoundNews(dict(islice(dealing.copied.items(), heard, None)))
            case api.TakeShare():
                if not (dealing and dealing.round.id == request.round):
                    return api.Share()
                share = dealing.deal(request, clock.now())
                self._changed.fire()
                return share
            case api.NoteOffer(launch, agent, offer, seen):
                self._require_archivist(agent)
                note = partial(doubts.note_offer, seen=seen, offer=offer)
                await self._records.update(launch.run, note, caller_repeats=True)
                return Done()
            case api.ReportArchive():
                await self._take_report(request)
            case api.ReportEarlier():
                self._require_archivist(request.agent)
                await self._note_lack(request)
                self._dealing, self._earlier_trouble, self._is_final = None, request.trouble, request.is_final
                if request.finished == self._earlier:
                    self._earlier = 0
            case api.AskEarlier():
                wish, self._is_asked = self._earlier, True
                if request.is_retry and self._earlier_trouble and not wish:
                    self._occasion = None
                self._wish_for_earlier()
                if self._earlier != wish:
                    self._wake()
                return api.EarlierNews(bool(self._earlier), self._earlier_trouble, self._is_final)
        self._wake()
        return Done()

    def _wish_for_earlier(self) -> None:
        """The occasions are a copy of the latest, a `keep` and the job's end. A trainer spares most steps briefly.

        `close` has the archive read even if no step is marked, since that may have been put back since the last copy.
        """
        run = self._ledger.run
        kept = set(run.kept_steps).difference(run.periodic_steps)
        spared = set(run.spared_steps) if self._is_awaited else None  # one rank may spare while another closes
        if self._latest and (occasion := (self._archived, kept, spared, self._is_asked)) != self._occasion:
            is_marked = run.kept_steps or run.spared_steps or any(each.nans for each in run.checkpoints[-1:])
            has_work = is_marked or self._is_asked or self._lack
            self._occasion, self._earlier = occasion, clock.new_id() | 1 if has_work else 0
            self._earlier_trouble = ""

    @property
    def _is_writer(self) -> bool:
        return self._ledger.run.writer_epoch == self._ledger.record.epoch

    @property
    def _latest(self) -> int:
        """A launch that has saved nothing makes one copy as it closes, if it has found the archive behind."""
        latest = run.checkpoints[-1].identity if (run := self._ledger.run).checkpoints else 0
        if self._is_writer:
            return latest
        return (self._archived or latest) if self._is_closing else 0

    @property
    def _is_awaited(self) -> bool:
        return self._is_closing or bool(self._membership.departed)

    async def _take_report(self, report: api.ReportArchive) -> None:
        self._require_archivist(report.agent)
        self._doubt = report.doubt
        await self._record(report.trouble or self._lack)
        if report.identity:
            self._dealing, self._is_refused = None, report.is_refusal
            if not report.trouble:
                self._archived = self._settled = report.identity
                self._note_archived(report.identity)
                inherited = (each for each in self._ledger.run.checkpoints if each.epoch != self._ledger.record.epoch)
                self._is_inherited = any(each.identity == report.identity for each in inherited)
            elif self._is_awaited:
                # An outage settles a newer step too, or the launch would stay for two failures. A refusal is of one.
                self._settled = report.identity if report.is_refusal else self._latest

    async def _note_lack(self, report: api.ReportEarlier) -> None:
        if report.trouble or report.finished:
            self._lack = report.trouble and f"{api.LACKS_EARLIER} {report.trouble}"
            if not (recorded := self._ledger.record.archive_trouble) or recorded.startswith(api.LACKS_EARLIER):
                await self._record(self._lack)

    async def _record(self, trouble: str) -> None:
        """From the record, it reaches the ranks, `status` and the metrics."""
        if abridge(trouble) != self._ledger.record.archive_trouble:
            launch = self._ledger.launch
            log.warning("Run %r: %s", launch.run, trouble or "The archive works again.")
            note = partial(rules.note_archive, token=launch.token, trouble=trouble)
            await self._records.update(launch.run, note, caller_repeats=True)

    def _note_archived(self, identity: int) -> None:
        figures, run = self._ledger.figures, self._ledger.run
        for each in (*rules.readable(run).values(), *self._being_copied):
            if each.identity == identity:
                figures.archived_step, figures.archived_work_at = each.step, each.committed_at

    def _take_back(self, dealing: _Dealing, now: float) -> None:
        if now - dealing.checked_at < CONTROL_SECONDS:
            return
        dealing.checked_at, seconds = now, max(_SHARE_SECONDS_MIN, _TIMES_SLOWEST * dealing.slowest_seconds)
        for (agent, lane), lease in list(dealing.leases.items()):
            if agent != self._archivist and (now - lease.since > seconds or self._is_lost(agent, now)):
                dealing.waiting.append(dealing.leases.pop((agent, lane)).number)

    def _is_lost(self, agent: int, now: float) -> bool:
        return self._membership.silence(agent, now) > LOST_HOST_SECONDS

    def _require_archivist(self, agent: int) -> None:
        if reason := rules.why_fenced(self._ledger.run, self._ledger.record):
            raise LaunchError(reason)
        if agent != self._archivist:
            raise LaunchError("Another host has taken the archive over.")
