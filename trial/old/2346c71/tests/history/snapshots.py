"""The programs that take a snapshot after every step, and the ways in which they end."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from history import record
from history.meddling import Meddler, die
from history.ranks import FAILURES_BORNE, GiveUpError, Rank, status_of
from history.record import SNAP, STEPS, Copying, Launch, Line
from history.roles import children, send
from shardline import Checkpointer, NotFoundError, NotSavedError, Save
from shardline.rpc.host_channel import agent_pid

_BURST = 4
"""One more snapshot than a rank has arenas."""


class SnapshotRank(Rank):
    """Its steps keep rising after a rollback, so that `last_commit` names one call without doubt."""

    def __init__(self, launch: Launch, rank: int, line: Line) -> None:
        self._name = f"w{launch.number}{SNAP}"
        Path("/proc/self/comm").write_text(self._name)
        super().__init__(launch, rank, line)
        self._meddler, self._state = Meddler(random.Random(launch.seed - rank)), self._new_state()
        self._rollbacks = self._failures = self._snapshots = 0
        self._unheard: list[tuple[Save, record.Saving]] = []
        self._last_commit: int | None = None
        self._last_whole: str | None = None

    def work(self, store: str) -> None:
        self._store = store
        super().work(store)

    def _run(self, ckpt: Checkpointer) -> None:
        launch, draw = self._launch, self._together
        if launch.is_read_only:
            super()._run(ckpt)
            return
        self._resume(ckpt, 0)
        *steps, last, torn = launch.saves
        rollback = draw.choice(steps) if len(launch.restores) > 1 and launch.program != "rolls back" else None
        has_burst = (draw.random() < 0.4 or "in flight" in launch.aim) and len(steps) > _BURST
        burst = draw.randrange(len(steps) - _BURST) if has_burst else len(steps)
        end = burst + (1 if "in flight" in launch.aim else _BURST)  # the save after a whole burst finds no arena
        for at, step in enumerate(steps):
            if draw.random() < 0.1:
                self._state = self._new_state()
            is_in_burst = burst <= at < end
            self._call(ckpt, step, is_in_burst or (at != end and draw.random() < 0.9))
            if step == rollback:
                if draw.random() < 0.7:
                    self._hear(ckpt)
                self._resume(ckpt, 1)
            if not is_in_burst and draw.random() < 0.9:
                self._hear(ckpt)
                time.sleep(draw.uniform(0, 0.15))
        self._hear(ckpt)
        self._call(ckpt, last)
        if launch.program != "closes" or draw.random() < 0.5:
            self._hear(ckpt)
            looks = "describe" in launch.aim if launch.aim else random.Random(f"{launch.seed} look").random() < 0.4
            if looks and launch.program != "rolls back" and not self._failures:
                self._look(ckpt)
        if not self._failures:
            self._note(record.Ending(*self._me))
        self._end(ckpt, torn)

    def _look(self, ckpt: Checkpointer) -> None:
        """Neither of these calls may cost the launch its last snapshot."""
        self._note(record.Looking(*self._me))
        try:
            with contextlib.suppress(NotFoundError):
                raise AssertionError(f"Step {STEPS} was restored as {ckpt.restore(self._state.tree, STEPS)}.")
            self._describe(ckpt, None)
        except Exception as error:
            self._note(record.Looked(*self._me, type(error).__name__, str(error)))
        else:
            self._note(record.Looked(*self._me))

    def _end(self, ckpt: Checkpointer, torn: int) -> None:
        hosts = self._launch.hosts
        victim, is_first_of_host = self._together.choice(hosts), hosts.index(hosts[self._rank]) == self._rank
        match self._launch.program:
            case "closes":
                self._close(ckpt)
            case "rolls back":  # and ends at once, so that no newer snapshot hides one that should have been discarded
                self._resume(ckpt, 1)
                self._close(ckpt) if self._together.random() < 0.3 else die()
            case "crashes":  # in the next snapshot, which must leave the last whole one alone
                if self._rank == 0 or self._alone.random() < 0.7:
                    self._call(ckpt, torn, copying="dies" if self._rank == 0 else None)
                raise GiveUpError
            case "loses a host":
                if hosts[self._rank] != victim:
                    self._call(ckpt, torn)
                elif is_first_of_host:
                    self._lose_host()
                time.sleep(1)  # or the victim might upload its part before it is lost
                die()
            case "is reclaimed":
                if is_first_of_host:
                    self._note(record.AgentStopped(*self._me, hosts[self._rank]))
                    send(self._agent(), signal.SIGTERM)
                time.sleep(self._alone.uniform(0, 1))
                die()
            case "flushes":
                self._flush() if self._rank == 0 else self._await_commit(ckpt, torn - 1)
                if is_first_of_host:
                    self._lose_host()
                time.sleep(1)
                die()

    def _resume(self, ckpt: Checkpointer, number: int) -> None:
        if not self._restore(ckpt, number):
            raise GiveUpError
        self._rollbacks = number

    def _call(self, ckpt: Checkpointer, step: int, is_snapshot: bool = True, copying: Copying | None = None) -> None:
        def is_busy() -> bool:
            """Only a save may make a save be skipped, and anything may have the arena that a snapshot needs."""
            return not all(status_of(save) for save, call in self._unheard if is_snapshot or not call.is_snapshot)

        copying = copying or ("overlapped" if self._alone.random() < 0.5 else "plain")
        rollbacks, is_behind = self._rollbacks, not all(status_of(save) for save, _ in self._unheard)
        self._state.write(self._launch.stamp(step, rollbacks))
        call = record.Saving(*self._me, step, is_busy(), copying, is_snapshot=is_snapshot, rollbacks=rollbacks)
        call.is_behind_others = is_behind
        statuses = [status_of(save) for save, _ in self._unheard]
        last_whole = [self._last_whole, *(each for each in statuses if each in record.WHOLE)][-1]
        call.may_lack_an_arena = statuses.count(None) >= 2 or (self._launch.mirror and last_whole == "staged")
        call.may_lack_an_arena &= self._snapshots >= 3  # it takes one for each arena
        self._snapshots += is_snapshot
        self._note(call)
        self._meddler.next, began = copying, self._stopwatch.seconds
        with self._refusable(step, [], rollbacks):
            save = (ckpt.snapshot if is_snapshot else ckpt.save)(step, self._state.tree, overlap=copying != "plain")
        seconds, busy = self._stopwatch.seconds - began, not is_snapshot and is_busy()
        self._state.tree["stamp"] = -1
        if copying == "plain":
            self._state.erase()
        self._note(record.Returned(*self._me, step, seconds, busy, status_of(save), rollbacks=rollbacks))
        save.wait_staged()
        self._state.erase()
        self._note(record.Staged(*self._me, step, self._stopwatch.seconds - began, rollbacks=rollbacks))
        self._unheard.append((save, call))

    def _hear(self, ckpt: Checkpointer) -> None:
        self._hear_out([])
        self._look_at_last_commit(ckpt)
        if self._failures >= FAILURES_BORNE:
            raise GiveUpError

    def _hear_out(self, unheard: list[Save]) -> None:
        while self._unheard:
            save, call = self._unheard.pop(0)
            outcome = save.wait()
            self._note(record.Decided(*self._me, save.step, outcome.status, outcome.reason, rollbacks=call.rollbacks))
            self._last_whole = outcome.status if outcome.status in record.WHOLE else self._last_whole
            if outcome.status != "skipped":
                self._failures = self._failures + 1 if outcome.status == "failed" else 0

    def _look_at_last_commit(self, ckpt: Checkpointer) -> None:
        if (newest := ckpt.last_commit) and newest.step != self._last_commit:
            self._last_commit = newest.step
            self._note(record.Committed(*self._me, newest.step))

    def _await_commit(self, ckpt: Checkpointer, step: int) -> None:
        deadline = time.monotonic() + record.SAVE_DEADLINE
        while self._last_commit != step and time.monotonic() < deadline:
            time.sleep(0.1)
            self._look_at_last_commit(ckpt)

    def _close(self, ckpt: Checkpointer) -> None:
        error = ""
        try:
            ckpt.close()
        except NotSavedError as raised:
            error = str(raised)
        self._unheard = [each for each in self._unheard if status_of(each[0])]
        self._hear_out([])
        self._look_at_last_commit(ckpt)
        self._note(record.Finished(*self._me, error))

    def _flush(self) -> None:
        self._note(record.Flushing(*self._me))
        argv = [sys.executable, "-m", "shardline", "flush", self._launch.run, "--store", self._store, "--json"]
        result = subprocess.run([*argv, "--timeout", "5"], capture_output=True, text=True)
        step = None if result.returncode else json.loads(result.stdout)["step"]
        self._note(record.Flushed(*self._me, result.returncode, step, result.stderr))

    def _agent(self) -> list[int]:
        pid = agent_pid(self._store, self._launch.hosts[self._rank] + SNAP)
        return [pid] if pid else []

    def _lose_host(self) -> None:
        """The agent and this launch's workers on the host go at one moment, so that none can speak for another."""
        self._note(record.HostLost(*self._me, self._launch.hosts[self._rank]))
        fellows = [pid for pid in children(os.getppid()) if pid != os.getpid() and _name_of(pid) == self._name]
        send(fellows, signal.SIGSTOP)
        send([*self._agent(), *fellows], signal.SIGKILL)
        die()


def _name_of(pid: int) -> str:
    try:
        return Path(f"/proc/{pid}/comm").read_text().strip()
    except OSError:
        return ""
