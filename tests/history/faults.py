"""Seeded faults on one machine. They overlap freely, but for the rule that one disk or domain at a time is in doubt."""

import contextlib
import itertools
import os
import random
import resource
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from history import hardships, local_disks, record
from history.check import CATALOG_FAULTS
from history.conductor import Conductor, happens
from history.isolation import Isolation
from history.roles import HOSTS, Roles, Supervisor, children, role_of, send
from shardline.local.etcd.member import is_serving

_PASSING = {"kill": 20, "pause": 20, "kill all": 1, "partition": 10, "one-way partition": 10, "full disk": 6}
"""Faults that leave no damage, by weight."""
_PASSING |= {"slow host": 5}
KINDS = [
    *_PASSING,
    "empty disk",
    "old disk",
    "flipped bits",
    "swapped fragments",
    "truncated fragments",
    *CATALOG_FAULTS,
]
HARDSHIPS = {"no descriptors": 15, "no memory": 15, "hung files": 10, "signals": 10}
"""These pass too. They come only on request, so that a seed's other faults stay as they were."""
LOCAL_DISKS = {local_disks.KILL: 12, local_disks.HARM: 8}
_WEIGHTS = _PASSING | HARDSHIPS | LOCAL_DISKS
NEED_NAMESPACES = {"partition", "one-way partition", "full disk"}
_AT_ONCE = 3
_RESTART_SECONDS = 10.0
_SORTS = record.WARM, record.SLIPS, record.SNAP
_NOTICED_SECONDS = 3.0
"""`tolerates` is promised to be true 2 s after a node has come back."""


class NotNowError(Exception):
    """The target is taken, or the fault would be more than the store promises to survive."""


class Faults:
    def __init__(
        self, roles: Roles, conductor: Conductor, supervisor: Supervisor, isolation: Isolation | None, disks: Path
    ) -> None:
        self.count = 0
        self._roles, self._conductor, self._supervisor = roles, conductor, supervisor
        self._isolation, self._disks = isolation, disks
        self._servers = roles.named("node", "coordinator", "etcd")
        self._lock = threading.Lock()
        self._taken: set[str] = set()
        self._doubtful: str | None = None
        self._doubtful_since = 0.0
        self._rotten: dict[Path, bytes] = {}
        self._catalog_is_lost = False
        self._damage: list[str] = []

    def weights(self) -> dict[str, int]:
        """Of the kinds that leave no damage."""
        return _WEIGHTS

    def burst(self, seed: str, kinds: Collection[str]) -> bool:
        """Inject a few faults at once, and lift them. Say whether the store then works again."""

        def inject(lane: int) -> None:
            draw = random.Random(f"{seed} {lane}")
            for _ in range(3):
                time.sleep(draw.uniform(0, 0.7))
                choices = draw.choices(passing, [weights[kind] for kind in passing], k=4) if passing else []
                if not (lane == 0 and self._try_damage(draw)):
                    any(self._try(kind, draw.random()) for kind in choices)

        weights = self.weights()
        passing = [kind for kind in kinds if kind in weights]
        if len(self._damage) < 3:
            damaging = [kind for kind in kinds if kind not in weights]
            self._damage += random.Random(seed).sample(damaging, len(damaging))
        if "domains that lost all their disks" in self._conductor.unmet and self._damage[:1] != ["empty disk"]:
            self._damage[:0] = {"empty disk"}.intersection(kinds)
        with ThreadPoolExecutor(_AT_ONCE) as threads:
            list(threads.map(inject, range(_AT_ONCE)))
        if self._catalog_is_lost and not self._conductor.expect("`recover` to succeed", self._recover):
            return False
        return self._conductor.expect_progress()

    def outage(self, seed: str, seconds_max: float) -> bool:
        """Take the store away for 15 s or more, while a job with snapshots has died and its restart waits."""
        draw, nodes, conductor = random.Random(seed), self._roles.nodes, self._conductor
        seconds = 15 * (seconds_max / 15) ** (draw.random() ** 3)
        spared = self._roles.domain(draw.choice(nodes))[1]
        most = [each for each in nodes if each not in spared]
        victims = {"all nodes": nodes, "most nodes": most, "coordinators": self._roles.named("coordinator")}
        target = draw.choice([*victims, *["network"] * bool(self._isolation)])
        deaths = conductor.deaths
        if not conductor.expect("a job with snapshots to die", lambda: conductor.deaths > deaths):
            return False
        with self._fault("outage", target, [], ["the store"]), contextlib.ExitStack() as undo:
            # A small snapshot would be committed before the restart begins, so the nodes stand still until then.
            restarts, pids = conductor.restarts, self._supervisor.pids(most)
            send(pids, signal.SIGSTOP)
            give_up = time.monotonic() + _RESTART_SECONDS
            happens(lambda: conductor.restarts > restarts or time.monotonic() > give_up)
            time.sleep(draw.uniform(0.2, 1))
            undo.enter_context(self._supervisor.down(victims.get(target, [])))
            if target == "network" and self._isolation:
                links = list(itertools.product(HOSTS, self._servers))
                undo.enter_context(self._isolation.cut(links + [each[::-1] for each in links]))
            send(self._supervisor.pids(most), signal.SIGCONT)
            time.sleep(seconds)
        return conductor.expect_progress()

    def _try_damage(self, draw: random.Random) -> bool:
        """Each kind waits for its turn. Drawn freely, those that need a store with no damage would hardly ever come."""
        if done := bool(self._damage) and self._try(self._damage[0], draw.random()):
            del self._damage[0]
        return done

    def _try(self, kind: str, seed: float) -> bool:
        with contextlib.suppress(NotNowError):
            self._inject(kind, random.Random(seed))
            return True
        return False

    def _inject(self, kind: str, draw: random.Random) -> None:
        seconds = draw.uniform(3, 8) if draw.random() < 0.2 else draw.uniform(0.1, 2)
        nodes = self._roles.nodes
        match kind:
            case "kill" | "pause":
                self._strike(kind, draw, seconds)
            case "slow host":
                name = draw.choice(HOSTS)
                with self._fault(kind, f"agent-of-{name}", [], [name]):
                    hardships.starve(lambda: self._offspring(name, _is_agent), 2 * seconds)
            case "kill all":
                everyone = [*self._servers, *HOSTS]
                with self._fault(kind, "all", everyone, everyone), self._supervisor.down(everyone):
                    pass
            case local_disks.KILL:
                held, give_up = self._conductor.held, time.monotonic() + _RESTART_SECONDS
                happens(lambda: self._conductor.held > held or time.monotonic() > give_up)
                with self._fault("kill", "hosts", HOSTS, HOSTS), self._supervisor.down(HOSTS):
                    for snapshot in local_disks.complete_snapshots(self._disks / each for each in HOSTS):
                        self._conductor.note(snapshot)
            case local_disks.HARM:
                name = draw.choice(HOSTS)
                with self._fault(kind, f"disk-of-{name}", [f"disk-of-{name}"], [name]):
                    if self._isolation and draw.random() < 0.4:
                        with self._isolation.full(name):
                            time.sleep(seconds)
                    else:
                        local_disks.harm(self._disks / name, draw)
            case "partition" | "one-way partition":
                self._partition(kind, draw, seconds)
            case "full disk":
                assert self._isolation
                name = self._pick(draw, self._servers)
                with self._fault(kind, name, [name], self._roles.domain(name)[:1]), self._isolation.full(name):
                    time.sleep(seconds)
            case "no descriptors" | "no memory":
                self._deprive(kind, draw, seconds)
            case "hung files":
                domain, members = self._roles.domain(draw.choice(nodes))
                with self._fault(kind, domain, members):
                    hardships.hang(lambda: [path for each in members for path in _files(self._disks / each)], seconds)
            case "signals":
                name = draw.choice(HOSTS)
                with self._fault(kind, f"worker-of-{name}", [], [name]):
                    hardships.interrupt(lambda: self._offspring(name, lambda argv: not _is_agent(argv)), seconds)
            case "empty disk" | "old disk":
                together = [each for each in nodes if len(self._roles.domain(each)[1]) > 1]
                name = self._pick(draw, together or [*nodes, *self._roles.named("etcd")])
                domain, members = self._roles.domain(name)
                with self._doubting(members[0]), self._fault(kind, domain, members):
                    self._replace_disks(members, seconds if kind == "old disk" else None)
            case "empty catalog" | "old catalog":
                holders = self._roles.named("etcd") or self._roles.named("coordinator")
                with self._doubting("catalog"), self._fault(kind, "catalog", holders):
                    self._catalog_is_lost = True
                    self._replace_disks(holders, seconds if kind == "old catalog" else None)
                    time.sleep(seconds)
                    self._recover()
            case _:
                name = self._doubtful if self._doubtful in nodes and draw.random() < 0.5 else draw.choice(nodes)
                with self._doubting(name), self._fault(kind, name, [name]):
                    self._spoil(kind, name, draw)

    def _victim_roles(self) -> list[str]:
        return ["worker", "agent", "host", "node", "node", "coordinator", *self._roles.named("etcd")[:1]]

    def _strike(self, kind: str, draw: random.Random, seconds: float) -> None:
        role = draw.choice(self._victim_roles())
        if role in ("worker", "agent"):
            name = draw.choice(HOSTS)
            found = self._offspring(name, lambda argv: _is_agent(argv) == (role == "agent"))
            if not found:
                raise NotNowError
            with self._fault(kind, f"{role}-of-{name}", [], [name]):
                # One of each sort, so that none is struck less for the others being there.
                sorts = [[pid for pid in found if _sort_of(pid) == sort] for sort in ("", *_SORTS)]
                victims = [draw.choice(pids) for pids in sorts if pids]
                if kind == "kill":
                    send(victims, signal.SIGKILL)
                else:
                    _pause(victims, seconds)
            return
        name = draw.choice(self._roles.named(role_of(role)))
        domain, members = self._roles.domain(name)
        with self._fault(kind, domain, members):
            if kind == "pause":
                _pause([*self._supervisor.pids(members), *self._offspring(name, lambda _: True)], seconds)
            else:
                with self._supervisor.down(members):
                    time.sleep(seconds)

    def _deprive(self, kind: str, draw: random.Random, seconds: float) -> None:
        name = self._pick(draw, self._roles.named("node", "coordinator"))
        domain, members = self._roles.domain(name)
        limit = resource.RLIMIT_NOFILE if kind == "no descriptors" else resource.RLIMIT_AS
        with self._fault(kind, domain, members), hardships.limited(self._supervisor.pids(members), limit):
            time.sleep(seconds)

    def _partition(self, kind: str, draw: random.Random, seconds: float) -> None:
        assert self._isolation
        everyone = [*self._servers, *HOSTS]
        name = self._pick(draw, everyone)
        side = {*self._roles.domain(name)[1], *draw.sample(everyone, draw.choice([0, 0, 1, 5]) if self._servers else 0)}
        others = [each for each in everyone if each not in side]
        if draw.random() < 0.3:  # only from one role, so that third parties disagree about who is there
            role = role_of(self._pick(draw, others))
            others = [each for each in others if role_of(each) == role]
        ways = [list(itertools.product(side, others)), list(itertools.product(others, side))]
        links = draw.choice(ways) if kind == "one-way partition" else ways[0] + ways[1]
        sides = ({self._roles.domain(each)[0] for each in names} for names in sorted([[*side], others], key=len))
        with self._fault(kind, f"{name} {sorted(side)} | {others}", [], *sides), self._isolation.cut(links):
            time.sleep(seconds)

    def _replace_disks(self, names: Sequence[str], age: float | None) -> None:
        """With what they held `age` seconds before, or with nothing."""
        disks, pids = [self._disks / name for name in names], self._supervisor.pids(names)
        if age is not None:
            send(pids, signal.SIGSTOP)
            for disk in disks:  # not checked: a thread may still be finishing a rename
                subprocess.run(["cp", "-aT", "--sparse=always", disk, f"{disk}.old"], capture_output=True)
            send(pids, signal.SIGCONT)
            time.sleep(age)
        with self._supervisor.down(names):
            for disk in disks:
                for entry in disk.iterdir():
                    shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
                if age is not None:
                    subprocess.run(["cp", "-aT", f"{disk}.old", disk], check=True)
                    shutil.rmtree(f"{disk}.old")

    def _spoil(self, kind: str, node: str, draw: random.Random) -> None:
        """Damage all of a running node's fragments in place."""
        contents = {}
        for path in _files(self._disks / node / "saves"):
            content = _read(path)
            if content and content != self._rotten.get(path):  # a second swap could put the right bytes back
                contents[path] = content
        for path, content in contents.items():
            damaged = bytearray(content)
            if kind == "flipped bits":
                for _ in range(draw.choice([1, 20])):
                    damaged[draw.randrange(len(damaged))] ^= 1 << draw.randrange(8)
            elif kind == "truncated fragments":
                del damaged[draw.randrange(len(damaged)) :]
            else:  # with one of the same size if there is any, since that is the hardest to notice
                others = [each for each in contents.values() if each != content] or [content[::-1]]
                damaged[:] = min(others, key=lambda other: abs(len(other) - len(content)))
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                file.write(damaged)
                file.truncate()
                self._rotten[path] = bytes(damaged)

    def prove_rot_harmless(self) -> None:
        """All damage must be mended, but in segments that an upload abandoned, which no checkpoint needs.

        Only the store knows which those are. So whole segments that stay damaged are destroyed, and must not be missed.
        """
        if happens(lambda: not self._rot()):
            return
        segments = {path.name.split("-")[0] for path in self._rot()}
        print(f"These stay damaged, and had better be abandoned: {list(map(str, self._rot()))}")
        for path in _files(self._disks):
            if path.name.split("-")[0] in segments:
                path.unlink(missing_ok=True)
        time.sleep(_NOTICED_SECONDS)
        self._conductor.expect(f"nothing to miss {segments}, never mended", lambda: self._roles.tolerates() >= 2)

    def wipe_memories(self) -> None:
        """From now on, the warm runs too have only the nodes to restore from."""
        send(filter(_sort_of, (pid for host in HOSTS for pid in self._offspring(host, _is_agent))), signal.SIGKILL)

    def _rot(self) -> list[Path]:
        """The files that are still as we damaged them."""
        return [path for path, content in self._rotten.items() if _read(path) == content]

    @contextlib.contextmanager
    def _doubting(self, name: str) -> Iterator[None]:
        """Go on to another disk only once the store says that it can lose one."""
        if name != self._doubtful or name not in self._roles.nodes:
            is_noticed = time.monotonic() - self._doubtful_since > _NOTICED_SECONDS
            if self._catalog_is_lost or not is_noticed or self._rot():
                raise NotNowError
            token = os.environ["SHARDLINE_TOKEN"]
            if not all(is_serving(url, token) for url in self._roles.etcd_urls) or self._roles.tolerates() < 1:
                raise NotNowError
            self._rotten.clear()
        yield
        self._doubtful, self._doubtful_since = name, time.monotonic()

    def _recover(self) -> bool:
        result = self._roles.attempt("recover")
        self._catalog_is_lost = result.returncode != 0
        with (self._disks.parent / "logs" / "recover.log").open("a") as log:
            print(time.strftime("%F %T"), result.returncode, result.stderr.strip(), file=log)
        if not self._catalog_is_lost:
            self._conductor.note(record.Recovered())
        return not self._catalog_is_lost

    @contextlib.contextmanager
    def _fault(
        self,
        kind: str,
        target: str,
        taking: Collection[str],
        victims: Collection[str] = (),
        others: Collection[str] = (),
    ) -> Iterator[None]:
        with self._lock:
            if self._taken.intersection(taking):
                raise NotNowError
            self._taken.update(taking)
            self.count += 1
        self._conductor.note(record.Fault(kind, target, tuple(sorted(victims or [target])), tuple(sorted(others))))
        yield
        self._conductor.note(record.Lifted(kind, target))
        self._taken.difference_update(taking)

    def _offspring(self, name: str, wanted: Callable[[bytes], bool]) -> list[int]:
        return [child for pid in self._supervisor.pids([name]) for child in children(pid, wanted)]

    @staticmethod
    def _pick(draw: random.Random, names: Sequence[str]) -> str:
        """Each role is as likely as another."""
        role = draw.choice(sorted(set(map(role_of, names))))
        return draw.choice([name for name in names if role_of(name) == role])


def _is_agent(argv: bytes) -> bool:
    return b"\0agent\0" in argv


def _sort_of(pid: int) -> str:
    with contextlib.suppress(OSError):
        names = "".join(Path(f"/proc/{pid}/{name}").read_text() for name in ("comm", "cmdline"))
        return next((sort for sort in _SORTS if sort in names), "")
    return ""


def _pause(pids: Sequence[int], seconds: float) -> None:
    send(pids, signal.SIGSTOP)
    time.sleep(seconds)
    send(pids, signal.SIGCONT)


def _files(folder: Path) -> list[Path]:
    return sorted(Path(parent, name) for parent, _, names in os.walk(folder) for name in names)


def _read(path: Path) -> bytes | None:
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes()
    return None
