"""An import or a copy that becomes the latest step ends what other launches have staged, so it must be beyond that."""

from collections.abc import Callable, Iterator, Mapping
from typing import TYPE_CHECKING

from shardline.coordinator.records import rules
from shardline.errors import RefusedError
from shardline.format.records import IMPORT, Run
from shardline.limits import LOST_HOST_SECONDS, SILENT_HOLDER_SECONDS
from shardline.protocol.operator_api import Flushed
from shardline.runtime import clock

if TYPE_CHECKING:
    from shardline.coordinator.launch.saves import Saves

Watched = Mapping[str, "Saves"]
"""By token, the launches of one run that this coordinator watches."""


def snapshots_beyond(run: Run, watched: Watched, step: int) -> Iterator[tuple[str, int | None]]:
    """Yield each launch that may have a later snapshot which can commit, with that one's step if it is known."""
    for launch in (each for each in run.launches if each.takes_snapshots and not rules.is_void(run, each)):
        if saves := watched.get(launch.token):
            live = saves.ledger.live.values() if saves.intake.lacks_hosts else ()  # the others may complete one
            steps = [each.attempt.step for each in live if each.is_sound]
            steps += [left.step for left in [saves.unsaved()] if left and not left.reason and left.step is not None]
            newest, is_unheard = max(steps, default=None), saves.intake.are_holders_unheard
        else:  # its coordinator is out of reach, or has gone with the job
            is_left = rules.may_return_with_a_snapshot(run, launch)
            newest = launch.unsaved.step if launch.unsaved and is_left else None
            is_unheard = rules.may_hold_a_snapshot(run, launch)
        if is_unheard if newest is None else newest > step:
            yield launch.token, newest


def may_hide_a_save(run: Run, watched: Watched, before: float) -> Iterator[str]:
    """Yield each job's launch whose hosts have not told this coordinator what they had staged by then."""
    for launch in (each for each in run.launches if rules.may_have_staged_work(run, each)):
        may_commit = not (launch.token.startswith(IMPORT) or launch.is_drained or rules.why_fenced(run, launch))
        if may_commit and (launch.token not in watched or watched[launch.token].may_hide_a_save(before)):
            yield launch.token


class ImportGuard:
    """It holds back nothing but an import without `--overwrite`."""

    def __init__(self, watched: Callable[[], Watched]) -> None:
        self._watched = watched

    def check(self, run: Run, step: int, waited_seconds: float) -> Flushed:
        """Answer `CheckImport`. Silent hosts get as long as a restore would give them, and then it is refused."""
        try:
            self.require_no_later_snapshot(run, rules.Intent(is_import=True), step)
        except rules.NotContinuingError as error:
            raise RefusedError(str(error)) from None
        watched, now = self._watched(), clock.now()
        unheard = [token for token, newest in snapshots_beyond(run, watched, step) if newest is None]
        may_hold = any(each.token in unheard and not each.is_unmirrored for each in run.launches)
        if not (unheard := unheard or list(may_hide_a_save(run, watched, now - waited_seconds))):
            return Flushed(True)
        if waited_seconds > (SILENT_HOLDER_SECONDS if may_hold else LOST_HOST_SECONDS):
            raise RefusedError(_describe_unheard(run, unheard[0], step))
        for saves in watched.values():
            saves.census.summon()
        return Flushed(False, reason=_describe_unheard(run, unheard[0], step))

    def awaits_hosts(self, run: Run, intent: rules.Intent, since: float, now: float) -> bool:
        """Whether hosts may yet tell a new leader of a snapshot."""
        watched = self._watched() if _is_guarded(intent) else {}
        at_stake = (each for each in run.launches if each.token in watched and each.takes_snapshots)
        are_due = any(
            watched[each.token].intake.awaits_hosts(now) and not rules.is_void(run, each) for each in at_stake
        )
        return are_due and now - since < SILENT_HOLDER_SECONDS

    def require_no_later_snapshot(self, run: Run, intent: rules.Intent, step: int) -> None:
        """Nor may it end a save in flight, or take the place of either."""
        for token, what, reached in self._uncommitted(run, step) if _is_guarded(intent) else ():
            raise rules.NotContinuingError(
                f"Run {run.name!r} has reached step {reached} in a {what} of launch {token!r}, "
                f"which an import of step {step} would end. Choose a higher --step, or add --overwrite."
            )

    def _uncommitted(self, run: Run, first_step: int) -> Iterator[tuple[str, str, int]]:
        for token, newest in snapshots_beyond(run, watched := self._watched(), first_step - 1):
            if newest is not None:
                yield token, "snapshot", newest
        for token, saves in watched.items():
            if rules.may_commit(run, saves.ledger.record) and not saves.membership.intent(()).is_import:
                whole = (each.attempt for each in saves.ledger.live.values() if each.is_whole and each.is_sound)
                yield from (
                    (token, "save", each.step) for each in whole if not each.is_snapshot and each.step >= first_step
                )

    def require_hosts_heard(self, run: Run, intent: rules.Intent, step: int) -> None:
        """The leader may have changed since the last `CheckImport`, which covers those of other coordinators."""
        for token, newest in snapshots_beyond(run, self._watched(), step) if _is_guarded(intent) else ():
            if newest is None and token in self._watched():
                raise rules.NotContinuingError(_describe_unheard(run, token, step))


def _describe_unheard(run: Run, token: str, step: int) -> str:
    return (
        f"The hosts of launch {token!r} do not answer, and may have staged a later step of run {run.name!r}, which an "
        f"import of step {step} would end. Commit it with `shardline flush`, or add --overwrite if they are gone."
    )


def _is_guarded(intent: rules.Intent) -> bool:
    return intent.is_import and not intent.overwrite
