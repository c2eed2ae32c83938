"""An operator uses every verb that commits or deletes, while jobs save and restore and servers fail.

No step is saved twice, and its bytes follow from its number. `SHARDLINE_TEST_SEED` draws other faults.
"""

import os
import random
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from itertools import count
from math import inf
from pathlib import Path
from typing import Any

import numpy as np
from commands import argv, shardline
from harness import PATIENCE, Cluster, eventually, in_background, split, tensor_of
from safetensors.numpy import load_file, save_file

from shardline import Checkpointer, LaunchError, NotFoundError
from shardline.admin.client import Admin
from shardline.local.ports import Ports

SEED = int(os.environ.get("SHARDLINE_TEST_SEED", "1"))
KEEP_LAST, KEEP_EVERY = 8, 10
EXITS = {0: "done", 5: "absent", 6: "refused"}


@dataclass
class Call:
    verb: str
    step: int
    began: float
    ended: float = inf
    result: str = "unknown"


def violations(calls: list[Call]) -> Iterator[str]:
    commits = {each.step: each for each in calls if each.verb in ("save", "import") and each.result != "failed"}
    for call in (each for each in calls if each.verb not in ("save", "import")):
        commit, before = commits.get(call.step), [each for each in calls if each.began < call.ended]
        own = [each for each in before if each.step == call.step and each is not call and each.result == "done"]
        if call.result not in EXITS.values():
            yield f"{call} is no answer that a store may give"
        elif commit is None:
            yield from [f"{call} found a step whose save had failed"] * (call.result != "absent")
        elif call.result == "absent" or (call.verb, call.result) == ("rm", "done"):
            marks = [each.verb for each in own if each.verb == "release" or each.ended < call.began]
            marks = ["keep"] * (commit.verb == "save" and call.step % KEEP_EVERY == 0) + marks
            is_kept = [each for each in marks if each in ("keep", "release")][-1:] == ["keep"]
            later = [each for each in commits.values() if commit.began < each.ended and each.began < call.ended]
            is_recent = len(later) - 1 < (1 if call.result == "done" else KEEP_LAST)
            is_removed = any(each.verb == "rm" for each in own)
            if commit.ended < call.began and (is_kept or (is_recent and not is_removed)):
                yield f"{call} lost a step that was {'kept' if is_kept else 'recent'}"
        if call.result != "absent" and call.verb != "pinned":
            yield from (f"{call} came after {each}" for each in own if each.verb == "rm" and each.ended < call.began)
        if call.verb == "latest" and commit:
            newer = (each for each in commits.values() if commit.ended < each.began and each.ended < call.began)
            yield from (f"{call} missed {each}" for each in newer)


def status_of_save(ckpt: Checkpointer, step: int) -> str:
    try:
        return ckpt.save(step, {"w": split(tensor_of(step), ckpt.rank, ckpt.world_size)}).wait(PATIENCE).status
    except LaunchError:
        return "failed"


class Clients:
    """Each of `train`, `read` and `operate` does one round, and is called over and over on a thread of its own."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.calls: list[Call] = []
        self._cluster, self._folder, self._steps = cluster, folder, count(1)
        self._draws = {name: random.Random(f"{SEED} {name}") for name in ("read", "operate")}

    def committed(self) -> list[int]:
        return [each.step for each in self.calls if each.verb in ("save", "import") and each.result == "done"]

    def have_done_everything(self) -> bool:
        wanted = {"save", "import", "keep", "release", "rm", "latest", "pinned", "restore"}
        return wanted <= {each.verb for each in self.calls if each.result == "done"}

    def train(self) -> None:
        options: dict[str, Any] = {"keep_last": KEEP_LAST, "keep_every": KEEP_EVERY, "overwrite": True}
        with self._cluster.launch("run", 2, hosts=1, **options) as job:
            for _ in range(15):
                call = self._begin("save", next(self._steps))
                (status,) = set(job.each(partial(status_of_save, step=call.step)))
                is_committed = status == "committed"
                self._end(call, "done" if is_committed else "failed")
                time.sleep(0.3)
                if not is_committed:  # an import has fenced it
                    return

    def read(self) -> None:
        """The step is pinned from the first rank's restore to the second's, whatever retention and `rm` want."""
        with self._cluster.launch("run", 2, hosts=1, site="reader", read_only=True) as job:
            first = self.restore(job.ranks[0], "latest", None)
            self.audit(self._draws["read"].choices(self.committed(), k=3))
            time.sleep(self._draws["read"].uniform(0, 5))
            assert self.restore(job.ranks[1], "pinned", None) == first

    def audit(self, steps: list[int]) -> None:
        with self._cluster.launch("run", 1, site="reader", read_only=True) as job:
            for step in steps:
                self.restore(job.ranks[0], "restore", step)

    def restore(self, ckpt: Checkpointer, verb: str, step: int | None) -> int:
        call, state = self._begin(verb, step or 0), {"w": np.zeros_like(tensor_of(0))}
        try:
            call.step = ckpt.restore(state, step) or 0
            self._end(call, "done" if np.array_equal(state["w"], tensor_of(step or call.step)) else "wrong bytes")
        except NotFoundError:
            self._end(call, "absent" if step else "no checkpoint")
        return call.step

    def operate(self) -> None:
        draw, step = self._draws["operate"], self.committed()[-1]
        self._command("keep", step, "keep", "run", step)
        for each in (step, draw.choice(self.committed()[-3:])):
            self._command("rm", each, "rm", "run", each)
        if draw.random() < 0.5:
            self._command("verify", step, "verify", "run", "--step", step)
        elif self._command("export", step, "export", "run", self._folder / str(time.time()), "--step", step):
            exported = load_file(max(self._folder.glob("*/*.safetensors"), key=os.path.getmtime))
            assert np.array_equal(exported["w"], tensor_of(step))
        if draw.random() < 0.7:
            self._command("release", step, "keep", "run", step, "--undo")
        save_file({"w": tensor_of(step := next(self._steps))}, self._folder / "source")
        self._command("import", step, "import", self._folder / "source", "run", "--step", step, "--overwrite")

    def _command(self, verb: str, step: int, *words: object) -> bool:
        call = self._begin(verb, step)
        done = subprocess.run(argv(self._cluster, *words, "--timeout", PATIENCE), capture_output=True, text=True)
        if verb == "import":
            assert done.returncode == 0 or "is fenced" in done.stderr or "were lost" in done.stderr, done.stderr
            self._end(call, "failed" if done.returncode else "done")
        else:  # `verify` rightly complains while nodes are down, but nothing here damages a step beyond repair
            is_short = done.returncode == 7 and ("can be restored" in done.stderr or "not answer" in done.stdout)
            self._end(call, "done" if is_short else EXITS.get(done.returncode, done.stdout + done.stderr))
        return done.returncode == 0

    def _begin(self, verb: str, step: int) -> Call:
        self.calls.append(call := Call(verb, step, time.monotonic()))
        return call

    def _end(self, call: Call, result: str) -> None:
        call.ended, call.result = time.monotonic(), result


def inflict(cluster: Cluster, fault: str, node: str, is_over: threading.Event) -> None:
    name = cluster.leader_and_standby()[0] if "leader" in fault else node
    if "empty" in fault:  # the only fault that destroys anything, so there must be a margin for it
        eventually(lambda: is_over.is_set() or all((each.tolerates or 0) >= 1 for each in cluster.listing("run")))
    if is_over.is_set():
        return
    print(f"{time.monotonic():.1f} {fault}: {name}")
    if "pause" in fault:
        with cluster.frozen(name):
            is_over.wait(4.5)  # long enough to be deposed, or counted as down
    else:
        cluster.local.kill(name)
        is_over.wait(1.5)
        cluster.restart(name, emptied="empty" in fault)
    is_over.wait(1)


def replace_node(cluster: Cluster, clients: Clients, old: str, victims: list[str], faults: list[str]) -> None:
    """Faults hit only `old` and the two victims, so the other nodes must have everything when the drain is done."""
    draw, is_drained = random.Random(f"{SEED} {old}"), threading.Event()
    for fault in faults[:2]:
        inflict(cluster, fault, draw.choice([old, *victims]), is_drained)
    Admin(cluster.store, cluster.token, PATIENCE).drain(old, wait=False)
    inflict(cluster, faults[2], draw.choice([old, *victims]), is_drained)
    steps, ports, was = clients.committed(), cluster.closing(Ports()), cluster.local.process(old)
    new = replace(was, name=f"after-{old}", dir=was.dir.with_name(f"after-{old}"), port=ports.claim_any())
    new.argv = [*was.argv, "--name", new.name, "--dir", str(new.dir), "--listen", f"127.0.0.1:{new.port}"]
    new.argv += ["--domain", new.name]
    new.argv += ["--metrics", f"127.0.0.1:{ports.claim_any()}"]
    cluster.local.processes.append(new)
    cluster.local.start(new.name)

    def drain() -> None:  # it gives up while a node that it needs is down, and the store carries on
        words = argv(cluster, "drain", old, "--timeout", PATIENCE)
        eventually(lambda: subprocess.run(words, capture_output=True, timeout=PATIENCE).returncode == 0)
        is_drained.set()

    draining = in_background(drain)
    for fault in faults[3:]:
        inflict(cluster, fault, draw.choice([old, *victims]), is_drained)
    draining.result()
    cluster.local.kill(standby := cluster.leader_and_standby()[1])  # a new leader would wait for the victims
    cluster.status()
    for name in (old, *victims):
        cluster.local.kill(name)
    clients.audit(steps)
    for name in (standby, *victims):
        cluster.local.start(name)
    cluster.until_nodes_are_up()


def test_no_verb_breaks_a_promise_while_servers_fail(tmp_path: Path) -> None:
    draw, stop = random.Random(SEED), threading.Event()
    faults = draw.sample(["kill leader", "pause leader", "kill node", "pause node", "empty node"], 5)
    first, second, *others = draw.sample([f"node-{each}" for each in range(6)], 6)

    def repeat(action: Callable[[], None]) -> None:
        while not stop.is_set():
            action()

    with Cluster(tmp_path / "store", etcd=1) as cluster:
        clients = Clients(cluster, tmp_path)
        lanes = [in_background(lambda: repeat(clients.train))]
        try:
            eventually(clients.committed)
            lanes += [in_background(lambda: repeat(clients.read)), in_background(lambda: repeat(clients.operate))]
            replace_node(cluster, clients, first, others[:2], faults)
            replace_node(cluster, clients, second, others[2:], faults[::-1])
            eventually(lambda: any(lane.done() for lane in lanes) or clients.have_done_everything())
        finally:
            stop.set()
            errors = [error for lane in lanes if (error := lane.exception(2 * PATIENCE))]
            print(Counter(f"{each.verb} {each.result}" for each in clients.calls), errors)
        clients.audit([each.step for each in clients.calls if each.verb in ("save", "import")])
        assert (list(violations(clients.calls)), errors) == ([], [])
        eventually(lambda: all(each.tolerates == 2 for each in cluster.listing("run")))
        assert "All is intact" in shardline(cluster, "verify", "run")
