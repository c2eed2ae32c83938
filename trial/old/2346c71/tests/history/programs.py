"""The programs of the runs with slips. Each makes one mistake that training code does make."""

import time
from pathlib import Path

import numpy as np

from history import record
from history.content import State
from history.ranks import FAILURES_BORNE, GiveUpError, Rank, status_of
from history.record import SLIPS, Launch, Line
from shardline import Checkpointer, NotSavedError, Save

_COPIED_ITEMS = 128
"""Small enough to be compared in full, and too large for a sample to find the one item that differs."""


class SlippingRank(Rank):
    def __init__(self, launch: Launch, rank: int, line: Line) -> None:
        Path("/proc/self/comm").write_text(f"worker{SLIPS}")
        super().__init__(launch, rank, line)
        self._state: State = self._new_state()
        self._rollbacks = 0
        self._unheard: list[Save] = []
        self._rollbacks_before: dict[Save, int] = {}
        self._is_unread = False
        """Whether the program has yet to look at its last save."""

    def _run(self, ckpt: Checkpointer) -> None:
        launch = self._launch
        if launch.restores and not launch.saves:
            for number in range(len(launch.restores)):
                self._restore(ckpt, number)
        elif launch.restores:
            self._resume(ckpt, 0)
        match launch.program:
            case "rolls back":
                self._roll_back(ckpt)
            case "saves copies that differ":
                self._save_copies_that_differ(ckpt)
            case "reads no outcome":
                for step in launch.saves:  # with no pause, so that the last is usually skipped
                    self._call(ckpt, step, looks=False)
            case "rewinds itself":
                self._save_each(ckpt, launch.saves)
                self._resume(ckpt, 1)
                self._save_each(ckpt, launch.saves[1 : self._together.choice([1, 2])])
            case _:
                self._save_each(ckpt, launch.saves)
        self._close(ckpt)

    def _resume(self, ckpt: Checkpointer, number: int) -> None:
        if not self._restore(ckpt, number):
            raise GiveUpError
        self._rollbacks = number

    def _save_each(self, ckpt: Checkpointer, steps: list[int]) -> None:
        failures = 0
        for step in steps:
            self._call(ckpt, step)
            if self._together.random() < 0.15 and step != steps[-1]:
                continue  # the next save may find this one in flight
            failures = 0 if self._hear(ckpt) else failures + 1
            if failures >= FAILURES_BORNE:
                return
            time.sleep(self._together.uniform(0, 0.6))

    def _roll_back(self, ckpt: Checkpointer) -> None:
        """One rank leaves a step out, as it might for a loss of NaN. All restore, and save it with other bytes."""
        for number, step in enumerate(self._launch.saves, 1):
            absent = self._together.randrange(len(self._launch.hosts)) if self._together.random() < 0.8 else None
            if self._rank != absent:
                self._call(ckpt, step)
            time.sleep(self._alone.choice([0, 0.2]))  # either side may come to its restore first
            self._resume(ckpt, number)
            self._call(ckpt, step)
            self._hear(ckpt)
        self._resume(ckpt, len(self._launch.saves) + 1)

    def _save_copies_that_differ(self, ckpt: Checkpointer) -> None:
        """Given five steps, it reads one such failure and goes on. It leaves two unread, so `save` must raise."""
        *heard, first, second, last = self._launch.saves
        odd_one = self._together.randrange(len(self._launch.hosts))
        for step in heard:
            self._call(ckpt, step, differs=step == heard[-1] and self._rank == odd_one)
            self._hear(ckpt)
        for step in (first, second):
            self._call(ckpt, step, differs=self._rank == odd_one, looks=False)
            ckpt.wait()
        self._call(ckpt, last)
        self._hear(ckpt)

    def _call(self, ckpt: Checkpointer, step: int, *, differs: bool = False, looks: bool = True) -> None:
        """`status_of` looks at an outcome, so a program that must not look cannot ask whether a save is over."""
        rollbacks, unread, tree = self._rollbacks, self._is_unread, self._state.tree
        self._state.write(self._launch.stamp(step, rollbacks))
        if self._launch.program == "saves copies that differ":
            tree = tree | {"copied": np.zeros(_COPIED_ITEMS, np.uint64)}
            tree["copied"][self._alone.randrange(_COPIED_ITEMS)] = differs
        busy = unread or self._is_busy()
        self._note(record.Saving(*self._me, step, busy, differs=differs, unread=unread, rollbacks=rollbacks))
        began = self._stopwatch.seconds
        with self._refusable(step, self._unheard, rollbacks):
            save = ckpt.save(step, tree)
        seconds = self._stopwatch.seconds - began
        busy, status = (self._is_busy(), status_of(save)) if looks else (False, "unread")
        self._state.erase()
        self._note(record.Returned(*self._me, step, seconds, busy, status, rollbacks=rollbacks))
        self._unheard.append(save)
        self._rollbacks_before[save], self._is_unread = rollbacks, not looks

    def _is_busy(self) -> bool:
        return not all(map(status_of, self._unheard))

    def _hear(self, ckpt: Checkpointer) -> bool:
        """Wait in one of the two ways, and say whether the last save committed."""
        last = self._unheard[-1]
        if self._together.random() < 0.5:
            outcome, busy = ckpt.wait(), self._is_busy()
            self._hear_out(self._unheard)
            status, reason = (outcome.status, outcome.reason) if outcome else (None, "")
            self._note(record.Waited(*self._me, status, reason, busy))
        self._hear_out(self._unheard)
        newest = ckpt.last_commit
        self._note(record.LastCommit(*self._me, newest.step if newest else None))
        return status_of(last) == "committed"

    def _hear_out(self, unheard: list[Save]) -> None:
        while unheard:
            save = unheard.pop(0)
            outcome, rollbacks = save.wait(), self._rollbacks_before[save]
            self._note(record.Decided(*self._me, save.step, outcome.status, outcome.reason, rollbacks=rollbacks))

    def _close(self, ckpt: Checkpointer) -> None:
        try:
            ckpt.close()
        except NotSavedError:
            not_saved = True
        else:
            not_saved = False
        status = status_of(self._unheard[-1]) if self._unheard else None
        self._hear_out([save for save in self._unheard if status_of(save)])
        self._note(record.Closed(*self._me, not_saved, self._is_unread, status))
