"""A training host. Each rank is a process that uses the public interface, and reports every call and answer."""

import contextlib
import ctypes
import os
import random
import sys
import threading
import time
import traceback
from pathlib import Path

import msgspec

from history import record
from history.content import State
from history.meddling import Meddler, die, rot_arena
from history.record import SAVE_DEADLINE, STALL_LIMIT, WARM, Copying, Launch, Line
from history.workload import RUNS
from shardline import Checkpointer, NotFoundError, Save
from shardline.wire.agent_api import AgentTraffic
from shardline.wire.local import agent_traffic

_PR_SET_CHILD_SUBREAPER = 36
_TICK_SECONDS = 0.05
_FAILURES_BORNE = 3
_COPYINGS: dict[Copying, int] = {"plain": 20, "overlapped": 73, "overruns": 5, "dies": 2}


def serve(host: str, store: str, conductor: tuple[str, int]) -> None:
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1)  # so the detached agent is our child, and can be found
    for agent in (host, host + WARM):
        threading.Thread(target=_report_serving, args=(agent, store, Line(conductor)), daemon=True).start()
    line, newest = Line(conductor), None
    while True:
        newest, launches = line.send(record.Poll(host, newest), tuple[int, list[Launch]])
        for launch in launches:
            for rank in (rank for rank, name in enumerate(launch.hosts) if name == host):
                if os.fork() == 0:
                    try:
                        (WarmRank if launch.is_warm else Rank)(launch, rank, Line(conductor)).work(store)
                    finally:
                        os._exit(0)
        with contextlib.suppress(ChildProcessError):
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass
        time.sleep(2 * _TICK_SECONDS)


def _report_serving(host: str, store: str, line: Line) -> None:
    """Restores also succeed if no host serves anything, and would then say nothing about the peer and warm paths."""
    before = AgentTraffic()
    while True:
        time.sleep(2 * _TICK_SECONDS)
        with contextlib.suppress(OSError, msgspec.DecodeError):  # there is no agent just now
            now = agent_traffic(store, host)
            if now.bytes_out > before.bytes_out:
                line.send(record.Passed(host, now.bytes_out - before.bytes_out))
            for run, size in now.bytes_warm.items():
                if (more := size - before.bytes_warm.get(run, 0)) > 0:
                    line.send(record.Recalled(host, more, run))
            before = now


class Stopwatch:
    """Stands still while the process is paused or starved, which is not the store's doing."""

    def __init__(self) -> None:
        self.seconds = 0.0
        threading.Thread(target=self._tick, daemon=True).start()

    def _tick(self) -> None:
        while True:
            time.sleep(_TICK_SECONDS)
            self.seconds += _TICK_SECONDS


class Rank:
    def __init__(self, launch: Launch, rank: int, line: Line) -> None:
        self._launch, self._rank, self._note = launch, rank, line.send
        self._me = launch.number, rank
        self._together, self._alone = random.Random(launch.seed), random.Random(launch.seed + rank + 1)
        self._stopwatch = Stopwatch()

    def work(self, store: str) -> None:
        launch = self._launch
        os.environ["SHARDLINE_WARM"] = str(launch.is_warm)  # for the agent that we may start
        try:
            with Checkpointer(
                store,
                launch.run,
                rank=self._rank,
                world_size=len(launch.hosts),
                launch=f"launch-{launch.number}",
                host=launch.hosts[self._rank] + (WARM if launch.is_warm else ""),
                read_only=not launch.saves,
                keep_last=launch.keep_last,
                stall_limit=STALL_LIMIT,
                save_deadline=SAVE_DEADLINE,
                timeout=launch.timeout,
            ) as ckpt:
                self._note(record.Joined(*self._me))
                for number, step in enumerate(launch.restores):
                    self._restore(ckpt, number, step)
                self._train(ckpt)
        except Exception as error:
            self._raised(None, error)
        self._note(record.Left(*self._me))

    def _new_state(self) -> State:
        rows = RUNS[self._launch.run].rows
        return State(self._together.getrandbits(32), rows, self._rank, len(self._launch.hosts))

    def _restore(self, ckpt: Checkpointer, number: int, step: int | None) -> None:
        state = self._new_state()
        if self._together.random() < 0.5 and not self._launch.saves:  # commits and retention land between the ranks
            time.sleep(self._alone.uniform(0, 1.5))
        self._note(record.Restoring(*self._me, number))
        try:
            found = ckpt.restore(state.tree, step)
        except NotFoundError as error:
            if step is None:
                return self._raised(number, error)
            found = None
        except Exception as error:
            return self._raised(number, error)
        self._note(record.Restored(*self._me, number, found, [] if found is None else state.stamps()))
        return None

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
            if failures >= _FAILURES_BORNE:
                return
            time.sleep(self._together.uniform(0, 0.3))

    def _save(self, ckpt: Checkpointer, step: int, state: State, earlier: list[Save]) -> Save:
        state.write(self._launch.stamp(step))
        self._note(record.Saving(*self._me, step, busy=not all(map(_status, earlier))))
        began = self._stopwatch.seconds
        save = ckpt.save(step, state.tree)
        seconds, busy = self._stopwatch.seconds - began, not all(map(_status, earlier))
        state.erase()  # training goes on, and must not reach into the save
        self._note(record.Returned(*self._me, step, seconds, busy, _status(save)))
        return save

    def _raised(self, restore: int | None, error: Exception) -> None:
        traceback.print_exception(error)
        self._note(record.Raised(*self._me, restore, type(error).__name__, str(error)))


class WarmRank(Rank):
    """Mostly overlaps its saves, and mistreats the memory that its agent keeps."""

    def __init__(self, launch: Launch, rank: int, line: Line) -> None:
        Path("/proc/self/comm").write_text(f"worker{WARM}")
        super().__init__(launch, rank, line)
        self._meddler, self._failures = Meddler(random.Random(launch.seed - rank)), 0

    def _train(self, ckpt: Checkpointer) -> None:
        unheard: list[Save] = []
        lent: list[State] = []
        for step in self._launch.saves:
            lent.append(state := self._new_state())
            # The meddler cannot tell whose copy it is holding up, so one that may follow another is left in peace.
            (copying,) = self._alone.choices(list(_COPYINGS), list(_COPYINGS.values()))
            copying = "overlapped" if len(lent) > 1 else copying
            if len(lent) == 1:
                self._meddler.next = copying
            state.write(self._launch.stamp(step))
            self._note(record.Saving(*self._me, step, not all(map(_status, unheard)), copying))
            began = self._stopwatch.seconds
            save = ckpt.save(step, state.tree, overlap=copying != "plain")
            seconds, busy = self._stopwatch.seconds - began, not all(map(_status, unheard))
            state.tree["stamp"] = -1  # plain values were taken in the call
            self._note(record.Returned(*self._me, step, seconds, busy, _status(save)))
            unheard.append(save)
            hurry = self._together.random() if step != self._launch.saves[-1] else 1
            if hurry < 0.1 and copying in ("plain", "overlapped"):
                continue  # the next save may find this one still copying, and its `wait_staged` must cover both
            save.wait_staged()
            seconds = self._stopwatch.seconds - began
            while lent:
                lent.pop().erase()
            self._note(record.Staged(*self._me, step, seconds, _status(save)))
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
        return self._failures < _FAILURES_BORNE


def _status(save: Save) -> str | None:
    with contextlib.suppress(TimeoutError):
        return save.wait(0).status
    return None


if __name__ == "__main__":
    serve(sys.argv[1], sys.argv[2], (sys.argv[3], int(sys.argv[4])))
