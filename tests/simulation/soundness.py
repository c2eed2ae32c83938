"""Checks that the newest step with no NaN is never retired, and that "sound" chooses it.

It goes by what the programs have saved, and not by what the records say of NaNs.
"""

from collections.abc import Iterator

from shardline.format.records import Checkpoint, Run
from simulation.history import History


class Soundness:
    def __init__(self, history: History) -> None:
        self._history = history
        self._with_nans: set[int] = set()
        """The checkpoints' identities."""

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
            if before.checkpoints and new.beginning != before.checkpoints[-1].beginning and version:
                restores = (each for each in self._history.restores if each.launch is version.launch)
                if not version.launch.overwrite or any(
                    each.version and each.version.step <= new.step and each.number < new.restores for each in restores
                ):
                    yield f"{version} is said to begin the run again"
            for gone in (each for each in before.checkpoints if each not in run.checkpoints and each.step != new.step):
                if self._counts(gone, run) and not any(
                    self._will_do(each, gone, run, before) for each in run.checkpoints
                ):
                    yield f"step {gone.step} of {run.name} is retired, though it was the newest sound one"

        answered = {(each.epoch, pin.number) for each in before.launches for pin in each.pins}
        for record, pin in ((each, pin) for each in run.launches for pin in each.pins if pin.want == "sound"):
            if (record.epoch, pin.number) in answered or pin.refusal:
                continue
            got = pin.checkpoint
            if got and not self._counts(got, before):
                yield f'"sound" gives {record.token} step {got.step}, which has a NaN or is of an earlier beginning'
            for other in (each for each in before.checkpoints if self._counts(each, before)):
                if other != got and not (got and self._will_do(got, other, before, before)):
                    yield f'"sound" gives {record.token} step {got and got.step}, and passes over step {other.step}'
            for rewind in self._history.rewinds if got else ():
                if (rewind.launch, rewind.number) == (by_epoch[record.epoch], pin.number):
                    rewind.step = got.saved_step

    def _counts(self, checkpoint: Checkpoint, run: Run) -> bool:
        return checkpoint.identity not in self._with_nans and checkpoint.beginning == run.checkpoints[-1].beginning

    def _will_do(self, one: Checkpoint, other: Checkpoint, run: Run, before: Run) -> bool:
        """Whether the first is sound, and either newer than the other or one that the run has gone back to from it."""
        has_left = other.step > run.checkpoints[-1].step or other.serial in before.abandoned
        return self._counts(one, run) and (one.serial > other.serial or has_left)
