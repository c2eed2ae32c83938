"""Keeps the record and starts launches. It injects no faults, and must itself be spared them."""

import contextlib
import hashlib
import random
import socket
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Container
from pathlib import Path

import msgspec

from history import record
from history.model import Model
from history.record import Entry, Launch
from history.roles import Roles
from history.workload import REWOUND, RUNS, draw_launch, draw_slip, draw_snapshots, take_aim

PATIENCE = 120.0
_DECODER: msgspec.json.Decoder[Entry | record.Poll] = msgspec.json.Decoder(Entry | record.Poll)
_OVERLAPPING_MAX = 4
_MEMORY_BUDGETS = 700_000, 1_200_000, 2_400_000
"""A third of the stores have these. As the hosts' shares vary, they give every footing, down to arenas on the disk."""
_SILENT_HOST_SECONDS = 2.0
_PROBE_BYTES, _STARVED_RATIO = 16 << 20, 1.3
"""Hashing that much takes about 25 ms. With a processor to spare, it takes hardly more by the clock on the wall."""


def happens(condition: Callable[[], object]) -> bool:
    deadline = time.monotonic() + PATIENCE
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


class Conductor:
    def __init__(self, roles: Roles, seed: int, path: Path) -> None:
        self.history: list[Entry] = []
        self.unmet: list[str] = []
        """The floors that launches are now chosen to meet."""
        self._roles, self._seed = roles, seed
        self._file = path.open("wb", buffering=0)
        self._lock = threading.RLock()
        self._launches: list[Launch] = []
        self._polled: dict[str, float] = {}
        self._commits: defaultdict[str, list[int]] = defaultdict(list)
        self._answers: Counter[int] = Counter()
        self._rewound: tuple[int, int] | None = None
        """The step of the last rewind by a launch, and how long its run's list of commits was then."""
        self._endings: set[int] = set()
        """Launches with snapshots that got as far as their ending. Each kind of ending is tried until one does."""
        self.deaths = self.restarts = 0
        """How many ranks that take snapshots have been about to die by their program, and have begun to resume."""
        self.held = 0
        """How often a rank has heard that."""
        self._joined: set[int] = set()
        self._ended: set[int] = set()
        """Launches of which a rank has gone, or will never come."""
        self._working: set[tuple[int, int]] = set()
        self._stopping = threading.Event()
        self._lanes = [
            threading.Thread(target=self._keep_launching, args=(run, writes), daemon=True)
            for run in RUNS
            for writes in (True, False)
            if writes or not run.endswith(record.DRILL)
        ]
        self._lanes.append(threading.Thread(target=self._keep_rewinding, daemon=True))
        listener = socket.create_server(roles.conductor, backlog=256)
        threading.Thread(target=self._accept, args=(listener,), daemon=True).start()
        threading.Thread(target=self._watch_load, daemon=True).start()

    def note(self, event: Entry) -> None:
        with self._lock:
            event.at = time.monotonic()
            self.history.append(event)
            self._file.write(msgspec.json.encode(event) + b"\n")
            match event:
                case record.Joined():
                    self._joined.add(event.launch)
                    self._working.add((event.launch, event.rank))
                case record.Decided(status="committed"):
                    self._commits[self._launches[event.launch].run].append(event.step)
                case record.Decided(status="held"):
                    self.held += 1
                case record.Ending():
                    self._endings.add(event.launch)
                    self.deaths += self._launches[event.launch].program in ("crashes", "loses a host", "is reclaimed")
                case record.Restoring(number=0) if self._launches[event.launch].run.endswith(record.SNAP):
                    self.restarts += not self._launches[event.launch].is_read_only
                case record.Committed():
                    self._commits[self._launches[event.launch].run].append(event.step)
                case record.Restored():
                    self._answers[event.launch] += 1
                    launch = self._launches[event.launch]
                    if event.number == launch.rewind and event.step is not None:
                        self._rewound = event.step, len(self._commits[launch.run])

    def expect(self, what: str, condition: Callable[[], object]) -> bool:
        if not (has_happened := happens(condition)):
            self.note(record.Stuck(f"waited {PATIENCE:.0f} s in vain for {what}"))
        return has_happened

    def start(self) -> bool:
        if not self.expect("every host", lambda: len(self._polled) == len(self._roles.hosts)):
            return False
        if self._roles.nodes and not self.expect("the store to serve", lambda: self._roles.listing() is not None):
            return False
        for lane in self._lanes:
            lane.start()
        if happens(lambda: all(self._commits[run] for run in RUNS)):
            return True
        rescued = {run for run in Model(self.history[:]).runs_with_a_commit() if run.endswith(record.SNAP)}
        if lacking := {run for run in RUNS if not self._commits[run]} - rescued:  # no rank hears of a rescue
            self.note(record.Stuck(f"waited {PATIENCE:.0f} s in vain for a commit in {sorted(lacking)}"))
        return not lacking

    def expect_progress(self) -> bool:
        since = len(self.history)

        def has_progressed(runs: Container[str]) -> bool:
            calls = (each for each in self.history[since:] if isinstance(each, record.OfRank))
            news = [each for each in calls if self._launches[each.launch].run in runs]
            has_saved = any(isinstance(each, record.Decided) and each.status == "committed" for each in news)
            return has_saved and any(isinstance(each, record.Restored) and each.stamps for each in news)

        groups = [run for run in RUNS if not record.sort_of(run)], [f"swift{record.WARM}"]
        return self.expect("a commit and a restore after the faults", lambda: all(map(has_progressed, groups)))

    def finish(self) -> None:
        """Call when the faults are over: every call must return, and repair must complete."""
        self.expect_progress()
        self._stopping.set()
        for lane in self._lanes:
            lane.join()
        self.expect("the last launch to begin", lambda: len(self._launches) - 1 in self._joined | self._ended)
        self.expect_quiet()
        self.expect("every checkpoint to tolerate two losses again", self._roles.is_repaired)
        self.audit()

    def expect_quiet(self) -> None:
        if not self.expect("every worker to finish", lambda: not self._working):
            self.note(record.Stuck(f"these launches and ranks hang: {sorted(self._working)}"))

    def audit(self) -> None:
        """Restore the latest of each run, all that is listed, and what was last confirmed."""
        listing = self._roles.listing() or []
        for run, settings in RUNS.items():
            steps = {each["step"] for each in listing if each["run"] == run} | set(self._commits[run][-1:])
            with self._lock:
                number, hosts = len(self._launches), self._roles.hosts
                self._begin(Launch(number, run, hosts, settings.keep_last, [None, *steps], [], number, PATIENCE))
            answers = len(hosts) * (1 + len(steps))
            self.expect(f"launch {number} to restore all of run {run}", lambda: self._answers[number] == answers)  # noqa: B023

    def _begin(self, launch: Launch) -> None:
        self.note(launch)
        self._launches.append(launch)

    def _keep_launching(self, run: str, writes: bool) -> None:
        draw = random.Random(f"{self._seed} {run} {writes}")
        mine: list[int] = []
        while not self._stopping.wait(0.1):
            with self._lock:
                hosts = sorted(
                    host for host, at in self._polled.items() if time.monotonic() - at < _SILENT_HOST_SECONDS
                )
                if not hosts or len({number for number, _ in self._working}.intersection(mine)) >= _OVERLAPPING_MAX:
                    continue
                number, takes_snapshots = len(self._launches), writes and run.endswith(record.SNAP)
                turn = len(self._endings) if takes_snapshots else len(mine)
                aim, turn = take_aim(run, writes, self.unmet, turn, len(mine))
                if run.endswith(record.SLIPS):
                    earlier = [self._launches[each] for each in mine]
                    commits = self._commits[run]
                    launch = draw_slip(draw, number, run, writes, hosts, commits, earlier, self._rewound, turn)
                elif takes_snapshots:
                    launch = draw_snapshots(draw, number, run, hosts, turn, aim)
                else:
                    launch = draw_launch(draw, number, run, writes, hosts, self._commits[run][-8:])
                launch.aim = aim
                if run.endswith(record.SNAP) and self._seed % 3 == 0:
                    launch.memory_budget = random.Random(f"{launch.seed} budget").choice(_MEMORY_BUDGETS)
                if run.endswith(record.SNAP) and not aim.startswith("snapshots: rescues"):
                    latest = (at for at, step in enumerate(launch.restores) if step is None)
                    launch.held = [at for at in latest if random.Random(f"{launch.seed} held {at}").random() < 0.5]
                self._begin(launch)
                mine.append(number)
            # The next launch often comes while this one is still at work, as after a false alarm.
            self._linger(number, 5 if takes_snapshots else 20, self._joined)
            # A job with snapshots is given longer, since it is its end that puts their promise to the test.
            is_spared = takes_snapshots and number in self._joined and draw.random() < 0.8
            is_spared |= bool(aim) and number in self._joined
            self._linger(number, 30 if is_spared else draw.uniform(1, 10), set())
            if writes and self._commits[run]:
                self._stopping.wait(RUNS[run].rest_seconds)
            elif run.endswith(record.SLIPS):  # these launches are brief, and would crowd out the other runs
                self._stopping.wait(1)
            if not writes and run.endswith(record.SNAP):
                self._stopping.wait(3)

    def _keep_rewinding(self) -> None:
        draw = random.Random(f"{self._seed} operator")
        while not self._stopping.wait(draw.uniform(4, 12)):
            if steps := list(dict.fromkeys(reversed(self._commits[REWOUND])))[1:3]:
                step, overwrite = draw.choice(steps), draw.random() < 0.5
                self.note(record.Rewinding(REWOUND, step, overwrite))
                result = self._roles.attempt("rewind", REWOUND, str(step), *["--overwrite"] * overwrite)
                self.note(record.Rewound(result.returncode, result.stderr))

    def follow(self, coordinator: str, log: Path) -> None:
        """Put on record who leads. A question to the coordinators would be a call that no user makes."""

        def read() -> None:
            with log.open("rb") as lines:
                while True:
                    if not (line := lines.readline()):
                        time.sleep(0.05)
                    elif (leads := b"Leading, with " in line) or b"Standing by at " in line:
                        self.note(record.Leading(coordinator, leads))

        threading.Thread(target=read, daemon=True).start()

    def _watch_load(self) -> None:
        """An overloaded machine makes calls time out too. That is a fault like any other, so it must be on record."""
        data = bytes(_PROBE_BYTES)
        while True:
            time.sleep(1)
            began, used = time.monotonic(), time.thread_time()
            hashlib.md5(data, usedforsecurity=False)
            if time.monotonic() - began > _STARVED_RATIO * (time.thread_time() - used):
                self.note(record.Starved())

    def _linger(self, launch: int, seconds: float, or_until_in: set[int]) -> None:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline and launch not in self._ended and launch not in or_until_in:
            if self._stopping.wait(0.05):
                return

    def _accept(self, listener: socket.socket) -> None:
        while True:
            threading.Thread(target=self._converse, args=(listener.accept()[0],), daemon=True).start()

    def _converse(self, peer: socket.socket) -> None:
        # A machine that loses power closes no connection.
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
            peer.setsockopt(socket.IPPROTO_TCP, option, 2)
        event = None
        with peer, contextlib.suppress(OSError), peer.makefile("rb") as lines:
            for line in lines:
                event = _DECODER.decode(line)
                peer.sendall(msgspec.json.encode(self._hear(event)) + b"\n")
        if isinstance(event, record.OfRank):
            with self._lock:
                if self._launches[event.launch].run.endswith(record.SNAP):
                    self.note(record.Gone(event.launch, event.rank))
                self._ended.add(event.launch)
                self._working.discard((event.launch, event.rank))

    def _hear(self, event: Entry | record.Poll) -> tuple[int, list[Launch]] | None:
        if not isinstance(event, record.Poll):
            self.note(event)
            return None
        with self._lock:
            if event.after is None:  # it has restarted, and will never begin the launches that it missed
                missed = {each.number for each in self._launches if event.host in each.hosts}
                self._ended |= missed - self._joined
            self._polled[event.host] = time.monotonic()
            return len(self._launches), [] if event.after is None else self._launches[event.after :]
