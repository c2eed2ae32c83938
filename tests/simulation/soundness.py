"""Checks that the newest step with no NaN is never retired, and that "sound" chooses it.

It goes by what the programs have saved, and not by what the records say of NaNs.
"""

import math
from collections.abc import Iterator

import msgspec

from shardline.format.history import leading_to
from shardline.format.records import Checkpoint, Run
from simulation.history import History, Launch


class Soundness:
    def __init__(self, history: History, ages: dict[int, int]) -> None:
        self._history, self._ages = history, ages
        self._passed: set[int] = set()
        self._with_nans: set[int] = set()
        """The identities of the checkpoints that a later commit's job may have gone on without, and of these."""
        self._unread: set[int] = set()
        """Those that were committed after the step that a job has restored. "sound" may skip them, but they stay."""

    def follow(self, before: Run, run: Run) -> Iterator[str]:
        """Take note of a change of the run's record, and yield a sentence for each thing that is wrong with it."""
        launches = {each.name: each for each in self._history.launches}
        by_epoch = {each.epoch: launches.get(each.token) for each in run.launches}
        for new in (each for each in run.checkpoints if each not in before.checkpoints):
            version = self._history.versions.get((by_epoch.get(new.epoch), new.restores, new.step))
            if has_nan := bool(version and version.has_nan):
                self._with_nans.add(new.identity)
            if has_nan != bool(new.nans):
                yield f"{version} has {'a' if has_nan else 'no'} NaN, and its record says {new.nans}"
            self._note_passed(before, new, by_epoch.get(new.epoch))
            if new.nans and any(not each.nans for each in before.checkpoints) and all(x.nans for x in run.checkpoints):
                yield f"the commit of step {new.step} has cost {run.name} its last sound step"
            if before.checkpoints and new.beginning != before.checkpoints[-1].beginning and version:
                restores = (each for each in self._history.restores if each.launch is version.launch)
                if not version.launch.overwrite or any(
                    each.version and each.version.step <= new.step and each.number < new.restores for each in restores
                ):
                    yield f"{version} is said to begin the run again"
            for gone in (each for each in before.checkpoints if each not in run.checkpoints and each.step != new.step):
                if self._counts(gone, run) and not any(
                    self._will_do(each, gone, run, before, self._passed) for each in run.checkpoints
                ):
                    yield f"step {gone.step} of {run.name} is retired, though it was the newest sound one"

        answered = {(each.epoch, pin.number) for each in before.launches for pin in each.pins}
        for record, pin in ((each, pin) for each in run.launches for pin in each.pins if pin.want == "sound"):
            if (record.epoch, pin.number) in answered or pin.refusal:
                continue
            got = pin.checkpoint
            if got and not self._counts(got, before):
                yield f'"sound" gives {record.token} step {got.step}, which has a NaN or is of an earlier beginning'
            passed = self._passed | self._unread
            for other in (each for each in before.checkpoints if self._counts(each, before)):
                if other != got and not (got and self._will_do(got, other, before, before, passed)):
                    yield f'"sound" gives {record.token} step {got and got.step}, and passes over step {other.step}'
            for rewind in self._history.rewinds if got else ():
                if (rewind.launch, rewind.number) == (by_epoch[record.epoch], pin.number):
                    rewind.step = got.saved_step

    def _note_passed(self, before: Run, new: Checkpoint, launch: Launch | None) -> None:
        """Only a job that has just begun, restored or gone back can have gone on from below the latest step."""
        tried = [(each.epoch, each.restores, each.generation) for each in (*before.checkpoints[-1:], new)]
        lowest: float = new.step - 1
        if launch and (tried[0] != tried[-1] or any(each.saved_step > new.step for each in before.checkpoints[-1:])):
            own = (each for each in self._history.restores if each.launch.job is launch.job and each.ended < math.inf)
            lowest = min(lowest, min((x.version.step if x.version else -math.inf for x in own), default=-math.inf))
            # What was committed after the step that it has restored has not led to it either.
            read = [self._ages[each.identity] for each in before.checkpoints if each.saved_step == lowest]
            self._unread.update(x.identity for x in before.checkpoints if read and self._ages[x.identity] > read[0])
        self._passed.update(each.identity for each in before.checkpoints if each.saved_step > lowest)

    def _counts(self, checkpoint: Checkpoint, run: Run) -> bool:
        return checkpoint.identity not in self._with_nans and checkpoint.beginning == run.checkpoints[-1].beginning

    def _will_do(self, one: Checkpoint, other: Checkpoint, run: Run, before: Run, passed: set[int]) -> bool:
        """Whether the first is sound, and either newer than the other or one that the run has gone back to from it."""
        may_have_left = other.saved_step > run.checkpoints[-1].saved_step or other.serial in before.abandoned
        with_it = msgspec.structs.replace(run, checkpoints=[other, *run.checkpoints], forks=before.forks | run.forks)
        has_left = may_have_left or (other.identity in passed and other not in leading_to(with_it))
        return self._counts(one, run) and (self._ages[one.identity] > self._ages[other.identity] or has_left)
