"""A host's part in its launch's archive. It reads only committed checkpoints, so it needs no arena.

The agent that the leader names as the archivist decides when to copy, pins the checkpoint, and speaks to the archive's
catalog. Every agent takes pieces from the leader, and copies them itself.

After a copy of the latest commit come the steps that the store keeps or spares, and that the archive lacks.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import AsyncIterator, Callable, Coroutine
from functools import partial
from typing import Any

from shardline.agent.context import AgentContext
from shardline.copying.archive import Archive, Insisting
from shardline.copying.checkpoint import CheckpointCopy, End
from shardline.copying.segments import SegmentCopier
from shardline.errors import (
    DataLossError,
    InvalidInputError,
    NotFoundError,
    RefusedError,
    ShardlineError,
    StorageError,
    UnavailableError,
)
from shardline.format.records import Checkpoint
from shardline.limits import VANISHED_SECONDS
from shardline.objects.address import is_folder
from shardline.protocol import archive_api as api
from shardline.protocol.agent_api import ArchiveChecked, ArchiveSettings
from shardline.protocol.coordinator_api import ArchiveView, LaunchId, NodeSet
from shardline.protocol.copy_api import Copied, GetHistory, History, Terms
from shardline.protocol.messages import Done, as_shardline_error
from shardline.rpc.agentless import while_pinned
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier, TaskScope, run_all, wait_for_event

log = logging.getLogger(__name__)

_LANES = 2
"""How many pieces a host copies at once. More would take more of its link and of the first store from the job."""
_LEADER_SECONDS = 30.0
_LOOK_SECONDS = 1.0
_NOTE_SECONDS = 5.0
_SILENCE_SECONDS = 45.0
"""A try ends if the archive has not answered for this long. A mount that hangs raises nothing."""
_PAUSE_SECONDS, _AWAITED_PAUSE_SECONDS = 30.0, 3.0
_SLOW_SECONDS_MIN = 600.0
_STAY_SECONDS = 120.0
"""How long a host whose workers have gone waits for the copy of their last commit to begin, or to go on."""


class Archiver:
    def __init__(self, launch: LaunchId, agent: int, settings: ArchiveSettings, context: AgentContext) -> None:
        self.settings = settings
        self.is_awaited = False
        """Whether a worker of this host waits in `close`."""
        self._launch, self._agent, self._tier = launch, agent, context.tier
        self._leader = Insisting(context.leader, _LEADER_SECONDS)
        self._open = partial(context.open_archive, settings)
        self._view: ArchiveView | None = None
        self._is_fenced = self._is_prepared = self._is_final = False
        self._archived = self._settled = self._helped_round = 0
        self._due_at = self._busy_at = self._failed_at = -math.inf
        self._tried_earlier: set[int] = set()
        """The identities of the steps that have had their try since the last pass over them ended."""
        self._earlier_news = ""
        self._doubt = self._checked_doubt = ""
        """The warnings of the last offer that had one, and of the last check, which the job has from its answer."""
        self._doubted = ""
        """Names the archive's steps in doubt, if this try has read it. They may be why it has no room."""
        self._job: CheckpointCopy | None = None
        self._trying: asyncio.Task[int] | None = None
        self._helping: asyncio.Task[Any] | None = None
        self._checking: asyncio.Task[ArchiveChecked] | None = None
        self._changed, self._background = Notifier(), TaskScope()
        self._leading = self._background.keep_running(self._lead)

    @property
    def has_latest(self) -> bool:
        """Whether the archive lacks nothing of this launch. After a fence, it follows the newer job."""
        if self._is_fenced or not self._view:
            return self._is_fenced
        return self._view.latest == self._archived if self._view.latest else not self.is_awaited

    @property
    def lacks_earlier(self) -> bool:
        """The latest commit goes first, so the other steps wait while that fails."""
        return bool(self._archived and not self._is_fenced and self._view and self._view.earlier and not self.trouble)

    @property
    def is_settled(self) -> bool:
        return self.has_latest or (self._view is not None and self._view.latest == self._settled != 0)

    @property
    def is_refused(self) -> bool:
        return self.is_settled and self._view is not None and self._view.is_refused

    @property
    def trouble(self) -> str:
        """That of the latest commit's copy."""
        return self._view.trouble if self._view and not self._view.trouble.startswith(api.LACKS_EARLIER) else ""

    def keeps_the_launch(self, workers_left_at: float) -> bool:
        has_work = self.lacks_earlier or not self.is_settled
        return has_work and clock.now() - max(workers_left_at, self._busy_at) < _STAY_SECONDS

    async def check(self) -> ArchiveChecked:
        """Raise unless the archive can be used. Calls that overlap share a check."""
        if not self._checking or self._checking.done():
            self._checking = asyncio.create_task(self._check())
        return await asyncio.shield(self._checking)

    async def await_earlier(self, still_waiting: Callable[[ShardlineError], None]) -> None:
        """Return once the archive has been read, and lacks nothing. This host's view may be from before a `keep`."""

        def is_news(wish: int) -> bool:
            return not self._view or self._view.earlier != wish

        is_retry = False
        while self._view and self._archived and not self._is_fenced:
            wish = self._view.earlier
            news = await self._leader.call(api.AskEarlier(self._launch, is_retry), api.EarlierNews)
            if trouble := news.trouble or self.trouble:
                still_waiting(UnavailableError(trouble))
            if is_retry := not news.is_owed:
                if not news.trouble:
                    return
                if news.is_final:
                    raise RefusedError(news.trouble)
                await asyncio.sleep(_AWAITED_PAUSE_SECONDS)
            else:
                await self._changed.until(partial(is_news, wish), _LOOK_SECONDS)

    def follow(self, view: ArchiveView | None, is_fenced: bool) -> None:
        if view and (view.round or not self._view or view.latest != self._view.latest):
            self._busy_at = clock.now()
        self._view, self._is_fenced = view, is_fenced
        if view:
            self._take_outcome(view)
            is_free = not self._helping or self._helping.done()
            if view.round not in (0, self._helped_round) and view.archivist != self._agent and is_free:
                self._helped_round, self._helping = view.round, self._background.spawn(self._help(view.round))
        self._changed.fire()

    def close(self) -> None:
        """This waits for nothing, since a thread may hang in the archive's file system."""
        for task in filter(None, (self._leading, self._trying, self._helping, self._checking)):
            task.cancel()

    async def _check(self) -> ArchiveChecked:
        run = self._launch.run
        with contextlib.closing(self._open()) as archive:
            await self._prepare(archive)
            async with archive.connect() as leader:
                theirs = await leader.call(GetHistory(run, will_write=True), History)
        ours = await self._leader.call(GetHistory(run), History)
        self._checked_doubt = doubt = self._warning(ours, theirs)
        if reason := ours.why_behind(theirs):
            if self.settings.overwrite:  # only a job that saves takes the archive's run over
                return ArchiveChecked(False, doubt)
            raise InvalidInputError(reason)
        is_behind = bool(ours.latest and (not theirs.latest or ours.latest.identity != theirs.latest.identity))
        return ArchiveChecked(is_behind or bool(ours.lacking_in(theirs)), doubt)

    def _warning(self, ours: History, theirs: History) -> str:
        doubt = ours.doubt_about(theirs)
        return doubt and f"The archive at {self.settings.store} keeps more than retention would. {doubt}"

    def _describe(self, cause: Exception) -> str:
        return str(cause) if isinstance(cause, RefusedError) else f"{cause} {self._doubted}".strip()

    async def _prepare(self, archive: Archive) -> None:
        """Only once, since a folder that goes missing later is more likely unmounted than meant to be made anew.

        An agent that no constructor has asked for a check has restarted under the job, so it comes later too.
        """
        if not self._is_prepared and (self._checking or not is_folder(self.settings.store)):
            await archive.prepare(self._launch.run)
            self._is_prepared = True

    def _take_outcome(self, view: ArchiveView) -> None:
        if view.archived not in (0, self._archived):
            self._archived = view.archived
            self._due_at = clock.now() + (0 if view.is_inherited else self.settings.every)
        self._settled = view.settled or self._settled

    def _is_archivist(self) -> bool:
        """A new leader names nobody until the hosts have called."""
        return not self._is_fenced and (self._view is None or self._view.archivist in (0, self._agent))

    def _is_due(self) -> bool:
        if not ((view := self._view) and view.latest and view.archivist == self._agent and not self._is_fenced):
            return False
        has_paused = not self.is_settled or clock.now() >= self._failed_at + _AWAITED_PAUSE_SECONDS
        return not self.has_latest and (clock.now() >= self._due_at or (view.is_awaited and has_paused))

    async def _lead(self) -> None:
        while True:
            await self._changed.until(lambda: self._is_due() or self._owes_earlier(), _LOOK_SECONDS)
            if self._is_due():
                assert self._view
                identity, cause = await self._try(self._copy_latest, self._view.latest)
                if cause:
                    self._failed_at, self._due_at = clock.now(), clock.now() + _PAUSE_SECONDS
                if self._is_archivist():
                    before, news = self._view, f"fails, and is tried again. {self._describe(cause)}" if cause else ""
                    await self._report(identity, news, isinstance(cause, RefusedError))
                    await self._changed.until(partial(self._has_moved_on, before), _LOOK_SECONDS)
            if self._owes_earlier() and not self._is_urgent():  # one turn, even if the next latest is due already
                assert self._view
                await self._try_earlier(self._view.earlier)

    def _is_urgent(self) -> bool:
        return self._is_due() and self._view is not None and self._view.is_awaited

    def _owes_earlier(self) -> bool:
        return self.lacks_earlier and self._view is not None and self._view.archivist == self._agent

    async def _try_earlier(self, wish: int) -> None:
        tried = len(self._tried_earlier)
        _, cause = await self._try(self._copy_earlier, 0)
        if cause:
            why = self._describe(cause)
            self._earlier_news = f"The archive at {self.settings.store} may lack a step that it should have. {why}"
            self._is_final = isinstance(cause, RefusedError | DataLossError)
            log.warning("Run %r: %s", self._launch.run, self._earlier_news)
        # One step that fails must not bar the others. If the archive is down, the next try fails before it picks one.
        is_finished = not self._is_urgent() and (len(self._tried_earlier) == tried or isinstance(cause, StorageError))
        news = wish if is_finished else 0, self._earlier_news, self._is_final
        report = api.ReportEarlier(self._launch, self._agent, *news)
        with contextlib.suppress(ShardlineError):  # the wish then stays
            await self._leader.call(report, Done)
        if is_finished or self._is_urgent():
            self._tried_earlier, self._earlier_news = set(), ""
        if is_finished:
            await self._changed.until(lambda: not self._view or self._view.earlier != wish, _LOOK_SECONDS)

    def _has_moved_on(self, before: ArchiveView | None) -> bool:
        return self._view != before and not (self._view and self._view.round)

    async def _try(self, copy: Callable[[], Coroutine[Any, Any, int]], latest: int) -> tuple[int, Exception | None]:
        """Return the identity that was tried, and the cause if that has failed."""
        silent = UnavailableError(f"It has not answered for {_SILENCE_SECONDS:g} s.")
        began, is_slow = clock.now(), False
        if self._trying and not (await asyncio.wait([self._trying], timeout=_LOOK_SECONDS))[0]:
            return latest, silent
        self._job, self._doubted = None, ""
        self._trying = trying = asyncio.create_task(copy())
        while not (await asyncio.wait([trying], timeout=_LOOK_SECONDS))[0]:
            self._busy_at, job = clock.now(), self._job
            # An archive opens a copy only once it has waited for any job that was killed in it.
            patience = _SILENCE_SECONDS + (VANISHED_SECONDS if job and not job.state.serial else 0)
            if not self._is_archivist() or clock.now() - (job.answered_at if job else began) > patience:
                trying.cancel()
                return latest, silent
            if not latest and self._is_urgent():  # `close` must not wait for two copies
                trying.cancel()
                await asyncio.wait([trying], timeout=_NOTE_SECONDS)
                return 0, None
            if (
                latest
                and not is_slow
                and clock.now() - began > (seconds := max(self.settings.every, _SLOW_SECONDS_MIN))
            ):
                is_slow = True
                await self._report(0, f"is too slow. One checkpoint has been taking over {seconds:g} s.")
        try:
            return trying.result(), None
        except Exception as error:
            return latest, as_shardline_error(error, "agent")

    async def _report(self, identity: int, news: str, is_refusal: bool = False) -> None:
        trouble = news and f"The archive at {self.settings.store} {news}"
        if trouble:
            log.warning("Run %r: %s", self._launch.run, trouble)
        report = api.ReportArchive(self._launch, self._agent, identity, trouble, is_refusal, self._doubt)
        with contextlib.suppress(ShardlineError):  # the next try reports again
            await self._leader.call(report, Done)

    async def _copy_latest(self) -> int:
        async with self._target() as target:
            return await self._offer(target, await target.leader.call(GetHistory(self._launch.run), History), None)

    async def _copy_earlier(self) -> int:
        async with self._target() as target:
            ours = await self._leader.call(request := GetHistory(self._launch.run), History)
            theirs = await target.leader.call(request, History)
            lacking: dict[int, int | None] = {**ours.lacking_in(theirs)}
            if ours.latest and ours.latest.identity == self._archived and self._archived not in theirs.steps:
                lacking = {self._archived: None}  # the archive has been put back
            if untried := [each for each in lacking.items() if each[0] not in self._tried_earlier]:
                identity, step = untried[-1]
                self._tried_earlier.add(identity)
                try:
                    await self._offer(target, theirs, step)
                except NotFoundError:
                    if identity in (await self._leader.call(request, History)).steps:  # or else it has been released
                        raise
        return 0

    async def _offer(self, target: End, theirs: History, step: int | None) -> int:
        """Copy that step, or else the latest, and return its identity. A job that has saved nothing overwrites nothing.

        The trainer's next commit may release the step that the pinned one names as its best, so this asks first.
        """
        run, overwrite = self._launch.run, bool(self.settings.overwrite and self._view and self._view.is_writer)
        terms = Terms("archive" if step is None else "earlier", clock.new_id() or 1, theirs.last_offer, overwrite)
        await self._leader.call(api.NoteOffer(self._launch, self._agent, terms.id, terms.seen), Done)
        before = await self._leader.call(GetHistory(run), History)
        self._doubted = before.describe_doubted(theirs)
        if doubt := self._warning(before, theirs):
            log.warning("Run %r: %s", run, doubt)
            self._doubt = "" if doubt == self._checked_doubt else doubt
        return await while_pinned(self._leader, run, step, partial(self._copy, target, terms, before))

    @contextlib.asynccontextmanager
    async def _target(self) -> AsyncIterator[End]:
        with contextlib.closing(self._open()) as archive:
            await self._prepare(archive)
            async with archive.connect() as leader:
                yield End(leader, archive.tier)

    async def _copy(self, target: End, terms: Terms, before: History, checkpoint: Checkpoint) -> int:
        self._job = job = CheckpointCopy(End(self._leader, self._tier), target, self._launch.run, checkpoint)
        await job.run(terms, partial(self._share_out, job), _NOTE_SECONDS, before)
        log.info("Run %r has step %d in its archive", self._launch.run, checkpoint.step)
        return checkpoint.identity

    async def _share_out(self, job: CheckpointCopy) -> None:
        """Even a copy that lacks nothing has a round, since that shows that the launch is not fenced."""
        while True:
            lacking = {number: piece for number, piece in job.lacking.items() if number not in job.copied}
            begun = api.Round(clock.new_id() or 1, self.settings.store, job.source_save, job.target_save)
            await self._leader.call(api.BeginRound(self._launch, self._agent, begun, lacking, job.state.nodes), Done)
            if await self._follow_round(job, begun.id, len(lacking)):
                return

    async def _follow_round(self, job: CheckpointCopy, round_id: int, count: int) -> bool:
        """Return False if the leader has forgotten it. Meanwhile this host takes what the others leave or give back."""
        heard, is_known, is_over = 0, True, asyncio.Event()

        async def follow() -> None:
            nonlocal heard, is_known
            while is_known and heard < count:
                request = api.FollowRound(self._launch, round_id, job.state.nodes, heard, _LOOK_SECONDS)
                copied = (await self._leader.call(request, api.RoundNews, _LOOK_SECONDS)).copied
                is_known, heard = copied is not None, heard + len(copied or ())
                job.copied |= {number: parts for number, parts in (copied or {}).items() if number not in job.copied}
            is_over.set()

        async def copy(share: api.Share) -> Copied:
            parts = await job.copier().copy(share.number, share.piece)
            return {share.number: job.copied.setdefault(share.number, parts)}

        async def work(lane: int) -> None:
            while not is_over.is_set():
                await self._take_shares(round_id, lane, copy)
                await wait_for_event(is_over, _LOOK_SECONDS)

        await run_all([follow(), *map(work, range(_LANES))], 1 + _LANES)
        return is_known

    async def _help(self, round_id: int) -> None:
        """The archivist copies what fails here. If the archive is at fault, that fails too, and is reported."""

        async def copy(share: api.Share) -> Copied:
            assert share.round
            if share.round.archive != self.settings.store:
                raise InvalidInputError(f"Other ranks name {share.round.archive} as their archive.")
            nodes, saves = share.nodes or NodeSet({}, 0), (share.round.source, archive.tier, share.round.target)
            copier = SegmentCopier(self._leader, self._tier.reader, *saves, lambda: nodes)
            return {share.number: await copier.copy(share.number, share.piece)}

        async def work(lane: int) -> None:
            try:
                await self._take_shares(round_id, lane, copy)
            except ShardlineError as error:
                log.warning("This host leaves its share of the archive to the others. %s", error)
                with contextlib.suppress(ShardlineError):
                    request = api.TakeShare(self._launch, self._agent, lane, round_id, {}, wants_more=False)
                    await self._leader.call(request, api.Share)

        with contextlib.closing(self._open()) as archive:
            await run_all(map(work, range(_LANES)), _LANES)

    async def _take_shares(
        self, round_id: int, lane: int, copy: Callable[[api.Share], Coroutine[Any, Any, Copied]]
    ) -> None:
        copied: Copied = {}
        while True:
            request = api.TakeShare(self._launch, self._agent, lane, round_id, copied, wants_more=True)
            if not (share := await self._leader.call(request, api.Share)).round:
                return
            copied = await copy(share)
