"""The census that `keep`, `copy` and `import` take, since each can bar or end what a job has staged.

Unlike a restart's, it has nothing committed and gives nothing up. Any part counts, whether or not the others are found.
"""

from collections.abc import Callable, Iterator, Mapping
from typing import NamedTuple

from shardline.coordinator.context import LeaderContext
from shardline.coordinator.launch.census import Census
from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.saves import Saves
from shardline.coordinator.records import hosts, rules
from shardline.errors import RefusedError
from shardline.format.records import IMPORT, Attempt, Launch, Run
from shardline.limits import LOST_HOST_SECONDS, SILENT_HOLDER_SECONDS
from shardline.protocol.coordinator_api import LaunchId
from shardline.protocol.operator_api import CheckImport, Flushed
from shardline.runtime import clock

Watched = Mapping[str, Saves]
"""By token, the launches of one run that this coordinator watches."""
Count = Callable[[Run, float], list["Stake"]]


class Stake(NamedTuple):
    """What one launch may still commit."""

    launch: Launch
    staged: list[Attempt]
    may_hide_a_snapshot: bool
    may_hide_a_save: bool
    has_stopped: bool
    """Whether all its agents are gone, and have left nothing."""

    may_overwrite: bool | None
    """Whether a kept step does not bar its snapshots. It is None for a launch of another coordinator."""

    @property
    def is_unheard(self) -> bool:
        return self.may_hide_a_snapshot or self.may_hide_a_save


class Stakes:
    def __init__(self, context: LeaderContext) -> None:
        self._context = context
        self._unwatched: dict[LaunchId, Census] = {}

    def count(self, run: Run, watched: Watched, since: float) -> Iterator[Stake]:
        """Go by the answers since that time, and ask again. It waits for nothing, so a rule may call it."""
        for launch in (each for each in run.launches if not each.token.startswith(IMPORT)):
            if rules.may_have_staged_work(run, launch) or rules.has_left_unsaved(run, launch):
                yield self._stake(run, launch, watched.get(launch.token), since)

    def check_import(self, request: CheckImport, run: Run, watched: Watched) -> Flushed:
        """Silent hosts get as long as a restore would give them, and then it is refused."""
        stakes, step = list(self.count(run, watched, clock.now() - request.waited_seconds)), request.step
        for stake in stakes:
            if last := max((each for each in stake.staged if each.step >= step), key=lambda it: it.step, default=None):
                raise RefusedError(
                    f"Run {run.name!r} has reached step {last.step} in a {'snapshot' if last.is_snapshot else 'save'} "
                    f"of launch {stake.launch.token!r}, which an import of step {step} would end. Choose a higher "
                    "--step, or add --overwrite."
                )
        if not (unheard := [each for each in stakes if each.is_unheard]):
            return Flushed(True)
        reason = (
            f"The hosts of launch {unheard[0].launch.token!r} do not answer, and may have staged a later step of run "
            f"{run.name!r}, which an import of step {step} would end. Commit it with `shardline flush`, or add "
            "--overwrite if they are gone."
        )
        may_hold = any(each.may_hide_a_snapshot and not each.launch.is_unmirrored for each in unheard)
        if request.waited_seconds > (SILENT_HOLDER_SECONDS if may_hold else LOST_HOST_SECONDS):
            raise RefusedError(reason)
        return Flushed(False, reason=reason)

    def _stake(self, run: Run, launch: Launch, saves: Saves | None, since: float) -> Stake:
        name, now = LaunchId(run.name, launch.token), clock.now()
        census = saves.census if saves else self._unwatched.setdefault(name, Census(name, Membership(), self._context))
        absent = census.absent(launch, answers := census.answers(since, now))
        census.go_on(launch, absent, since, now)
        census.awaited_at, addresses = now, {each.address for each in hosts.recorded(launch)}
        are_dead = bool(addresses) and census.searched_at >= since and census.dead >= addresses
        has_stopped = are_dead and (launch.is_drained or not absent) and not any(each.copies for each in answers)
        # Every host has a part of what is whole. But only a launch's own coordinator knows what it has staged since.
        is_heard = has_stopped or bool(saves and (not absent or any(each.remembers for each in answers)))
        left = launch.unsaved.step if launch.unsaved and not (launch.unsaved.reason or is_heard) else None
        staged = [] if left is None else [Attempt(left, 0, is_snapshot=True)]
        if saves:
            words = [each for answer in answers for each in answer.copies if each.ranks or absent]
            known = (each for each in saves.ledger.live.values() if each.is_sound)
            words += [each.word for each in known if absent or each.barrier.began >= since]
            staged += [each.attempt for each in words if saves.ledger.may_commit(each.attempt, each.sequence)]
        may_hold = rules.may_hold_a_snapshot(run, launch) and left is None and (not saves or saves.intake.lacks_hosts)
        may_save = rules.may_have_staged_work(run, launch) and not (launch.is_drained or rules.why_fenced(run, launch))
        may_save = may_save and (not saves or saves.may_hide_a_save(since))
        may_overwrite = saves.membership.may_overwrite() if saves else None
        return Stake(launch, staged, may_hold and not is_heard, may_save and not is_heard, has_stopped, may_overwrite)
