"""One rank's side of the protocol, with no I/O, no clock and no waiting.

    a save:  begun -> staged -> decided by the store
                   -> failed on this rank
             skipped, since the one before has no outcome yet

The owner makes the copies, carries the messages and makes sure that calls do not overlap.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from shardline.errors import InvalidInputError, LaunchError, NotSavedError
from shardline.format.records import Attempt, ResumePoint, Verdict
from shardline.wire import agent_api as api
from shardline.wire.coordinator_api import LaunchId, Member
from shardline.wire.local import SharedMemory
from shardline.wire.messages import Message
from shardline.worker.attempts import Attempts
from shardline.worker.continuity import Continuity, ProcessMemory
from shardline.worker.outcome import Commit, Save

Send = Callable[[Message, SharedMemory | None], bool]
"""It may lose the message, provided that `repeat` is called once there is an agent again.

It returns False if no agent can have received the message.
"""

_REFUSALS_REPEATED = 256
_FAULTS_MAX = 2
"""One failure may have a passing cause, such as an overflow in one step, so only the second in a row stops a job."""
_COMMITS_REMEMBERED = 10_000


@dataclass
class _InFlight:
    save: Save
    attempt: Attempt
    is_late: bool
    staged: tuple[api.Staged, SharedMemory] | None = None
    is_sent: bool = False


class WorkerProtocol:
    def __init__(self, launch: LaunchId, member: Member, send: Send, memory: ProcessMemory | None = None) -> None:
        self.member = member
        self.fenced = ""
        """Why the launch can commit nothing more, once the agent has said so."""
        self.no_agent = ""
        """Why no agent can be had. The owner sets this once saves should fail, and no longer wait for one."""
        self.continuity = Continuity(launch.run, member.overwrite, memory or ProcessMemory())
        self.last_commit: Commit | None = None
        self.last_not_skipped: Save | None = None
        """Of the saves that have an outcome."""
        self._launch = launch
        self._send = send
        self._attempts = Attempts()
        self._is_restoring = False
        self._in_flight: _InFlight | None = None
        self._last_save: Save | None = None
        self._faults: deque[Save] = deque(maxlen=_FAULTS_MAX)
        """The last saves that failed through the program's fault, since the last commit or restore."""
        self._unequal_restores = ""
        """Names the ranks, if the last save failed because they had made different numbers of restores."""
        self._committed_steps: deque[int] = deque(maxlen=_COMMITS_REMEMBERED)
        """Since the last restore."""
        self._refusals: deque[api.Refused] = deque(maxlen=_REFUSALS_REPEATED)

    @property
    def in_flight(self) -> Save | None:
        return flight.save if (flight := self._in_flight) else None

    def admit(self, admitted: api.Admitted) -> None:
        self.member.epoch = admitted.epoch
        self.continuity.note_joined(admitted.epoch, not self.member.read_only, admitted.run_has_checkpoints)

    def begin_save(self, save: Save) -> Verdict | None:
        """Put the save in flight, or skip it and return that verdict. Raise if the program must be stopped."""
        if error := self._why_not_to_save(save.step):
            self.forget_failures()
            # The other ranks have had their own word of the cause, and must not raise for it a second time.
            self.decline(save, error, is_invalid=False)
            raise error
        attempt, is_late = self._attempts.begin(save.step)
        self._last_save = save
        if self._in_flight is None:
            self._in_flight = _InFlight(save, attempt, is_late)
            self.continuity.note_save()
            return None
        reason = f"On rank {self.member.rank}, the save of step {self._in_flight.save.step} was still in flight."
        save._settle(verdict := self._refuse(Verdict(attempt, "skipped", reason)))
        return verdict

    def decline(self, save: Save, error: BaseException, is_invalid: bool) -> None:
        """The call to `save` raises before it is in flight. The other ranks must not wait for this one."""
        attempt, _ = self._attempts.begin(save.step)
        self._last_save = save
        save._note_raising(error)
        save._settle(self._refuse(Verdict(attempt, "failed", self.blame(error), is_invalid=is_invalid)))
        if self._in_flight is None:
            self.last_not_skipped = save

    def stage(
        self, layout: bytes, samples: bytes, arena: SharedMemory, deadline: float, copied: tuple[float, float]
    ) -> None:
        """The copy of the save in flight is complete, and the arena is the agent's until the verdict."""
        if flight := self._in_flight:
            staged = api.Staged(
                flight.attempt, layout, samples, deadline, flight.is_late, self.continuity.points, copied=copied
            )
            flight.staged = staged, arena
            flight.is_sent = not self.no_agent and self._send(staged, arena)

    def fail_if_unsent(self) -> Verdict | None:
        """A staged save that no agent has been sent cannot commit, so this rank may fail it by itself."""
        if self.no_agent and (flight := self._in_flight) and flight.staged and not flight.is_sent:
            self.give_up(verdict := Verdict(flight.attempt, "failed", self.no_agent))
            return verdict
        return None

    def failure(self, reason: str, is_invalid: bool) -> Verdict | None:
        """The verdict for `give_up`, if the save in flight is still this rank's to fail."""
        flight = self._in_flight
        return (
            Verdict(flight.attempt, "failed", reason, is_invalid=is_invalid) if flight and not flight.staged else None
        )

    def give_up(self, verdict: Verdict) -> None:
        self._conclude(self._refuse(verdict))

    def awaits(self, verdict: Verdict) -> bool:
        """A save that is still being copied does not: it hears its verdict again once it is staged."""
        flight = self._in_flight
        return flight is not None and flight.staged is not None and flight.attempt == verdict.attempt

    def hear(self, news: api.Decided | api.Fenced, wall_time: float) -> None:
        if isinstance(news, api.Fenced):
            self.fenced = news.reason
        elif self.awaits(verdict := news.verdict):
            if verdict.status == "committed":
                self.last_commit = Commit(verdict.attempt.step, wall_time)
            self._conclude(verdict)
        else:
            self._attempts.learn(verdict.attempt)

    def forget_failures(self) -> None:
        """The next `save` will not raise for any save before it."""
        self._faults.clear()
        self._unequal_restores = ""

    def begin_restore(self) -> int:
        """Return its number. Every call counts, also one that raises, so that all ranks count alike."""
        self._is_restoring = True
        return self.member.restores_done

    def end_restore(self, point: ResumePoint | None) -> None:
        """The point is None if the restore raises."""
        self.member.restores_done += 1
        self.continuity.note_restore(point)
        self._attempts, self._is_restoring = self._attempts.after_restore(), False
        self.forget_failures()
        self._committed_steps.clear()
        self._send(api.RestoreDone(self.member.restores_done), None)

    def repeat(self) -> None:
        """Tell a new agent all that its predecessor was told."""
        self._send(api.Hello(self._launch, self.member), None)
        if (flight := self._in_flight) and flight.staged:
            flight.is_sent = True
            self._send(msgspec.structs.replace(flight.staged[0], repeated=True), flight.staged[1])
        for refusal in self._refusals:
            self._send(refusal, None)

    def close(self) -> NotSavedError | None:
        """Return the error to raise if the program would otherwise take its last save for done."""
        if flight := self._in_flight:
            self._in_flight = None
            flight.save._settle(None)
        save = self._last_save
        if save is None or save._is_handled or save.step in self._committed_steps:
            return None
        if why := save._why_not_committed():
            return self.continuity.not_saved(
                f"The last save, of step {save.step}, {why} Use `commit` for a save that must not be missed."
            )
        return None

    def blame(self, error: BaseException) -> str:
        return f"On rank {self.member.rank}: {str(error) or type(error).__name__}"

    def _why_not_to_save(self, step: int) -> Exception | None:
        if self.fenced:
            return LaunchError(self.fenced)
        if self._is_restoring:  # only a signal handler gets here
            return InvalidInputError("A restore is still filling the state, so a save would mix two steps.")
        if reason := self.continuity.why_not_to_save(step) or self._unequal_restores:
            return InvalidInputError(reason)
        if len(self._faults) == _FAULTS_MAX and not any(save._is_handled for save in self._faults):
            first, last = self._faults
            return InvalidInputError(
                f"The saves of steps {first.step} and {last.step} both failed, and the program has looked at the "
                f"`status` of neither. Step {last.step} {last._why_not_committed()}"
            )
        return None

    def _refuse(self, verdict: Verdict) -> Verdict:
        self._refusals.append(api.Refused(verdict))
        self._send(self._refusals[-1], None)
        return verdict

    def _conclude(self, verdict: Verdict) -> None:
        """In one step, so that a save is skipped exactly while the one before has no outcome."""
        if (flight := self._in_flight) and flight.attempt == verdict.attempt:
            if flight.staged:
                self.continuity.note_verdict(verdict, flight.staged[0].resumed)
            if verdict.status != "skipped":
                self.last_not_skipped = flight.save
            if verdict.attempt.restores == self.member.restores_done:  # a restore has replaced any older state
                self._count(flight.save, verdict)
            self._in_flight = None
            flight.save._settle(verdict)

    def _count(self, save: Save, verdict: Verdict) -> None:
        """A skip, or trouble in the store, neither counts against the program nor shows that its state is sound."""
        if verdict.status == "committed":
            self.forget_failures()
            self._committed_steps.append(save.step)
        elif verdict.has_unequal_restores:
            self._unequal_restores = verdict.reason
        elif verdict.is_invalid:
            self._faults.append(save)
