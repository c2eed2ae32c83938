"""What one rank does. It uses the public interface, and reports every call and answer."""

import contextlib
import logging
import os
import random
import sys
import threading
import time
import traceback
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import numpy as np

from history import record
from history.content import State
from history.meddling import Meddler, die, rot_arena
from history.record import SAVE_DEADLINE, STALL_LIMIT, WARM, Copying, Launch, Line, sort_of
from history.workload import RUNS
from shardline import Checkpointer, NotFoundError, Save, Shard

TICK_SECONDS = 0.05
FAILURES_BORNE = 3
_COPYINGS: dict[Copying, int] = {"plain": 20, "overlapped": 73, "overruns": 5, "dies": 2}


class GiveUpError(Exception):
    """Ends a program after a call has raised, as that error would have. The error is in the record already."""


class Stopwatch:
    """Stands still while the process is paused or starved, which is not the store's doing."""

    def __init__(self) -> None:
        self.seconds = 0.0
        threading.Thread(target=self._tick, daemon=True).start()

    def _tick(self) -> None:
        while True:
            time.sleep(TICK_SECONDS)
            self.seconds += TICK_SECONDS


class _Warnings(logging.Handler):
    """Keeps the last that says which snapshot a restore has gone on without."""

    last = ""

    def emit(self, entry: logging.LogRecord) -> None:
        print(text := entry.getMessage(), file=sys.stderr)
        self.last = text if "A restore did not wait" in text else self.last


class Rank:
    def __init__(self, launch: Launch, rank: int, line: Line) -> None:
        self._launch, self._rank, self._note = launch, rank, line.send
        self._me = launch.number, rank
        self._together, self._alone = random.Random(launch.seed), random.Random(launch.seed + rank + 1)
        self._stopwatch, self._warnings = Stopwatch(), _Warnings(logging.WARNING)
        if launch.held:
            logging.getLogger("shardline").addHandler(self._warnings)

    def work(self, store: str) -> None:
        launch = self._launch
        os.environ["SHARDLINE_WARM"] = str(bool(sort_of(launch.run)))  # for the agent that we may start
        if launch.memory_budget:
            os.environ["SHARDLINE_MEMORY_BUDGET"] = str(launch.memory_budget)
        try:
            with Checkpointer(
                store,
                launch.run,
                rank=self._rank,
                world_size=len(launch.hosts),
                launch=f"launch-{launch.number}",
                host=launch.hosts[self._rank] + sort_of(launch.run),
                rack=launch.racks.get(launch.hosts[self._rank]),
                read_only=launch.is_read_only,
                overwrite=launch.overwrite and not launch.is_read_only,
                keep_last=launch.keep_last if launch.names_retention else None,
                commit_every=launch.commit_every,
                mirror=launch.mirror,
                may_differ=(*RUNS[launch.run].may_differ, "keyed"),
                stall_limit=STALL_LIMIT,
                save_deadline=SAVE_DEADLINE,
                timeout=launch.timeout,
            ) as ckpt:
                self._note(record.Joined(*self._me))
                self._run(ckpt)
        except GiveUpError:
            pass
        except Exception as error:
            self._raised(None, error)
        self._note(record.Left(*self._me))

    def _run(self, ckpt: Checkpointer) -> None:
        for number in range(len(self._launch.restores)):
            self._restore(ckpt, number)
        self._train(ckpt)

    def _new_state(self, may_be_changed: bool = False) -> State:
        rows = RUNS[self._launch.run].rows
        return State(self._together.getrandbits(32), rows, self._rank, len(self._launch.hosts), may_be_changed)

    def _new_meddler(self) -> Meddler:
        return Meddler(random.Random(self._launch.seed - self._rank), lambda: self._stopwatch.seconds)

    def _restore(self, ckpt: Checkpointer, number: int) -> bool:
        """Say whether a program would go on: not after an error, nor without the step that it named."""
        state, step = self._new_state(may_be_changed=True), self._launch.restores[number]
        if self._together.random() < 0.5 and not self._launch.saves:  # commits and retention land between the ranks
            time.sleep(self._alone.uniform(0, 1.5))
        self._note(record.Restoring(*self._me, number, self._describes_before(number)))
        is_described, self._warnings.last = False, ""
        asked = "held" if number in self._launch.held else "sound" if number in self._launch.sound else step
        try:
            if self._describes_before(number):
                self._describe(ckpt, number, asked)
                is_described = True
                time.sleep(0 if self._launch.saves else self._alone.uniform(0, 1))  # for commits and retention
            found = ckpt.restore(state.tree, asked, rewind=number == self._launch.rewind, **state.options)
        except Exception as error:
            if asked in (None, "held") or is_described or not isinstance(error, NotFoundError):
                self._raised(number, error)
                return False
            found = None
        stamps = [] if found is None else state.stamps()
        self._note(record.Restored(*self._me, number, found, stamps, [*state.options], self._warnings.last))
        return found is not None or step is None

    def _describes_before(self, number: int) -> bool:
        """A rewind chooses its checkpoint anew, and so does a restore after snapshots, so those go without."""
        launch = self._launch
        if number in (launch.rewind, *launch.sound) or (number and launch.saves and launch.run.endswith(record.SNAP)):
            return False
        return launch.aim.startswith("describe") or random.Random(f"{launch.seed} {number}").random() < 0.3

    def _describe(self, ckpt: Checkpointer, number: int | None, step: int | Literal["held"] | None = None) -> None:
        found = ckpt.describe(step)
        self._note(record.Described(*self._me, number, *((found.step, found.world_size) if found else (None, 0))))

    def _train(self, ckpt: Checkpointer) -> None:
        state, failures = self._new_state(), 0
        unheard: list[Save] = []
        for step in self._launch.saves:
            if self._together.random() < 0.1:
                state = self._new_state()
            unheard.append(self._save(ckpt, step, state, unheard))
            if self._together.random() < 0.15 and step != self._launch.saves[-1]:
                continue  # the next save may find this one in flight
            for save in unheard:
                outcome = save.wait()
                self._note(record.Decided(*self._me, save.step, outcome.status, outcome.reason))
                failures = 0 if outcome.status == "committed" else failures + (outcome.status == "failed")
            unheard.clear()
            if failures >= FAILURES_BORNE:
                return
            time.sleep(self._together.uniform(0, 0.3))

    def _save(self, ckpt: Checkpointer, step: int, state: State, earlier: list[Save]) -> Save:
        state.write(self._launch.stamp(step))
        self._note(record.Saving(*self._me, step, busy=not all(map(status_of, earlier))))
        began = self._stopwatch.seconds
        with self._refusable(step, earlier):
            save = ckpt.save(step, state.tree | self._gauge(step))
        seconds, busy = self._stopwatch.seconds - began, not all(map(status_of, earlier))
        state.erase()  # training goes on, and must not reach into the save
        self._note(record.Returned(*self._me, step, seconds, busy, status_of(save)))
        return save

    def _gauge(self, step: int) -> dict[str, Shard]:
        size = len(self._launch.hosts)
        value = np.nan if step in self._launch.nan_steps and self._rank == size - 1 else 1.0
        return {"gauge": Shard(np.array([value]), (size,), (self._rank,))} if self._launch.nan_steps else {}

    def _time_staging(self, save: Save, began: float, call_seconds: float, meddler: Meddler) -> float:
        """A busy conductor may hold up this rank past the limit, and the meddler its copy. That excess is left out."""
        excess = max(self._stopwatch.seconds - began - max(record.STALL_LIMIT, call_seconds), 0)
        save.wait_staged()
        return self._stopwatch.seconds - began - max(excess, meddler.seconds_halted_after(began + STALL_LIMIT))

    @contextlib.contextmanager
    def _refusable(self, step: int, unheard: list[Save], rollbacks: int = 0) -> Iterator[None]:
        """If `save` raises, the outcomes of the saves before it are still written down."""
        try:
            yield
        except Exception as error:
            self._note(record.Refused(*self._me, step, type(error).__name__, str(error), rollbacks=rollbacks))
            self._hear_out(unheard)
            raise GiveUpError from error

    def _hear_out(self, unheard: list[Save]) -> None:
        for save in unheard:
            outcome = save.wait()
            self._note(record.Decided(*self._me, save.step, outcome.status, outcome.reason))

    def _raised(self, restore: int | None, error: Exception) -> None:
        traceback.print_exception(error)
        self._note(record.Raised(*self._me, restore, type(error).__name__, str(error)))


class WarmRank(Rank):
    """Mostly overlaps its saves, and mistreats the memory that its agent keeps."""

    def __init__(self, launch: Launch, rank: int, line: Line) -> None:
        Path("/proc/self/comm").write_text(f"worker{WARM}")
        super().__init__(launch, rank, line)
        self._meddler, self._failures = self._new_meddler(), 0

    def _train(self, ckpt: Checkpointer) -> None:
        unheard: list[Save] = []
        lent: list[State] = []
        for step in self._launch.saves:
            lent.append(state := self._new_state())
            # The meddler cannot tell whose copy it is holding up, so one that may follow another is left in peace.
            (copying,) = self._alone.choices(list(_COPYINGS), list(_COPYINGS.values()))
            if self._launch.aim.endswith("overran") and step == self._launch.saves[0]:
                copying = "overruns"
            copying = "overlapped" if len(lent) > 1 else copying
            if len(lent) == 1:
                self._meddler.next = copying
            state.write(self._launch.stamp(step))
            self._note(record.Saving(*self._me, step, not all(map(status_of, unheard)), copying))
            began = self._stopwatch.seconds
            with self._refusable(step, unheard):
                save = ckpt.save(step, state.tree, overlap=copying != "plain")
            seconds, busy = self._stopwatch.seconds - began, not all(map(status_of, unheard))
            state.tree["stamp"] = -1  # plain values were taken in the call
            self._note(record.Returned(*self._me, step, seconds, busy, status_of(save)))
            unheard.append(save)
            hurry = self._together.random() if step != self._launch.saves[-1] else 1
            if hurry < 0.1 and copying in ("plain", "overlapped"):
                continue  # the next save may find this one still copying, and its `wait_staged` must cover both
            seconds = self._time_staging(save, began, seconds, self._meddler)
            while lent:
                lent.pop().erase()
            self._note(record.Staged(*self._me, step, seconds, status_of(save)))
            if self._alone.random() < 0.01:
                die()
            if hurry >= 0.15 and not self._hear(unheard):
                return

    def _hear(self, unheard: list[Save]) -> bool:
        """Say whether to go on: a launch that has lost a rank commits nothing more."""
        outcomes = [(save.step, save.wait()) for save in unheard]
        unheard.clear()
        for step, outcome in outcomes:
            self._note(record.Decided(*self._me, step, outcome.status, outcome.reason))
            self._failures = 0 if outcome.status == "committed" else self._failures + (outcome.status == "failed")
        if outcomes[-1][1].status == "committed" and self._alone.random() < 0.1:
            rot_arena(self._alone)
            self._note(record.Rotted(*self._me))
        time.sleep(self._together.uniform(0, 0.6))
        return self._failures < FAILURES_BORNE


def status_of(save: Save) -> str | None:
    with contextlib.suppress(TimeoutError):
        return save.wait(0).status
    return None
