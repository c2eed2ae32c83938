"""Drives the rules on a run's record, with no store around it."""

from itertools import count
from typing import Any

from shardline.coordinator.records import retention, rules
from shardline.format.records import Attempt, Checkpoint, ResumePoint, RetentionChange, Run
from shardline.format.segments import Segment

_tokens = count()


class Writer:
    """A launch of one rank. The options are those of retention."""

    def __init__(self, run: Run, overwrite: bool = False, is_import: bool = False, **options: Any) -> None:
        self.points: tuple[ResumePoint, ...] = ()
        self._run, self._token = run, f"launch-{next(_tokens)}"
        self._intent = rules.Intent((), overwrite, is_import, RetentionChange(**options))
        rules.begin_launch(run, self._token, 1, False, ())
        self.launch = run.launches[-1]

    @property
    def is_fenced(self) -> bool:
        return bool(rules.why_fenced(self._run, self.launch))

    def restore(self, step: int | None = None, rewind: bool = False) -> "Writer":
        rules.pin_restore(self._run, self._token, self.launch.restores, step, rewind, self._intent.overwrite)
        pin = self.launch.pins.pop()
        if pin.refusal:
            raise PermissionError(pin.refusal)
        self.points += (pin.point,)
        return self

    def open(self, step: int) -> int | None:
        attempt = Attempt(step, self._run.next_serial, self.launch.restores)
        return rules.open_save(self._run, self._token, attempt, 60, self._intent._replace(resumed=[self.points]))

    def commit(self, *steps: int, at: float = 0, is_rescue: bool = False) -> "Writer":
        for step in steps:
            serial = self.open(step)
            assert serial is not None
            manifest = (Segment(serial, 1, 1, 0),)
            self.finish(Checkpoint(serial, step, self.launch.epoch, 1, 1, manifest, at, is_rescue=is_rescue))
        return self

    def finish(self, checkpoint: Checkpoint) -> None:
        rules.commit_save(self._run, self._token, checkpoint, (), self._intent._replace(resumed=[self.points]))


def steps_of(run: Run) -> list[int]:
    return [each.step for each in run.checkpoints]


def reasons_of(run: Run) -> dict[int, list[str]]:
    reasons = retention.reasons(run)
    return {each.step: reasons[each.serial] for each in run.checkpoints}
