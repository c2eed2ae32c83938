"""Processes that share a folder and nothing else. Each has a network of its own, with only loopback."""

import contextlib
import os
import subprocess
import sys

import pytest
from harness import PATIENCE, eventually, tensor_of
from history import isolation

from integration.save.test_snapshots import snapshot

pytestmark = pytest.mark.skipif(not isolation.is_possible(), reason="this needs namespaces")

PROGRAM = """
import sys, numpy
from harness import split, tensor_of
from shardline import Checkpointer, ShardlineError

def join(**options):
    global ckpt
    ckpt = Checkpointer(sys.argv[1], "run", **{"rank": 0, "world_size": 1, "launch": "apart", "timeout": 100} | options)

def restore(step=None):
    part = split(numpy.zeros_like(tensor_of(0)), ckpt.rank, ckpt.world_size, axis=1)
    step = ckpt.restore({"w": part}, step)
    assert numpy.array_equal(part.data, split(tensor_of(step), ckpt.rank, ckpt.world_size, axis=1).data)
    return step

for line in sys.stdin:
    try:
        print(eval(line), flush=True)
    except ShardlineError as error:
        print(type(error).__name__, error, flush=True)
"""


class Apart:
    def __init__(self, process):
        self._process = process

    def begin(self, expression):
        print(expression, file=self._process.stdin, flush=True)

    def answer(self):
        return self._process.stdout.readline().strip()

    def __call__(self, expression):
        self.begin(expression)
        return self.answer()


@contextlib.contextmanager
def apart(store, read_only=False):
    """Its agents end with it."""
    setup = "ip link set lo up" + ' && mount --bind "$0" "$0" && mount -o remount,bind,ro "$0"' * read_only
    argv = [*isolation.UNSHARE, "sh", "-c", f'{setup} && exec "$@"', store.store, sys.executable, "-c", PROGRAM]
    env = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path), "SHARDLINE_ADDRESS": ""}
    with subprocess.Popen(
        [*argv, store.store], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=env
    ) as it:
        try:
            yield Apart(it)
        finally:
            it.kill()


def test_a_reader_that_cannot_reach_the_job_deposes_nobody_and_keeps_its_step(folder):
    with folder.launch("run", 2, keep_last=1) as job, apart(folder) as reader:
        job.commit(1)
        assert snapshot(job, 2) == {"held"}
        assert reader("join(read_only=True) or ckpt.describe().step") == "1"
        job.commit(3)
        job.commit(4)
        assert folder.steps("run") == [4]
        assert reader("restore(), restore()") == "(1, 4)"
    assert folder.entry("run").term == 1


def test_the_hosts_of_a_reader_agree_on_a_step_while_the_job_is_out_of_reach(folder):
    with apart(folder) as job:
        assert job("join(keep_last=1) or ckpt.commit(1, {'w': tensor_of(1)})") == "None"
        with folder.launch("run", 2, read_only=True) as readers:
            assert readers.ranks[0].describe().step == 1
            assert job("ckpt.commit(2, {'w': tensor_of(2)})") == "None"
            step, restored = readers.restore_tensor(tensor_of(1))
            assert step == 1 and (restored == tensor_of(1)).all()
        assert folder.entry("run").term == 1
    eventually(lambda: not any(files for _, _, files in os.walk(f"{folder.store}/run/readers")))


def test_read_only_access_restores_and_cannot_save(folder):
    with folder.launch("run", 2, keep_last=1) as job, apart(folder, read_only=True) as reader:
        job.commit(1)
        assert reader("join(launch='a', read_only=True) or restore()") == "1"
        job.commit(2)
        assert reader("restore()") == "2"
        assert reader("join(launch='b')").startswith("StorageError Cannot write to the folder")
        assert reader("join(launch='c', read_only=True, rank=1, world_size=3) or restore(2)") == "2"
        assert "Pass the same `step` on all" in reader("restore()")
    assert folder.entry("run").term == 1


def test_read_only_access_follows_a_run_but_spares_and_keeps_nothing(folder):
    with folder.launch("run", 2, keep_last=2) as job, apart(folder, read_only=True) as reader:
        job.commit(1)
        assert reader("join(read_only=True) or next(steps := ckpt.follow({'w': tensor_of(0)}))") == "1"
        for step in 2, 3, 4:
            job.commit(step)
        assert reader("next(steps), next(steps)") == "(3, 4)"
        assert reader("ckpt.keep(4)").startswith("AuthenticationError Step 4 is not kept")
        job.commit(5)
        assert reader("next(steps)") == "5"
        assert folder.steps("run") == [4, 5]

        reader("steps.close(), (fill := lambda pinned: print(pinned.step, flush=True) or pinned.fill(eval(input())))")
        assert reader("next(ckpt.follow_with(lambda: ckpt.restore_with(fill)))") == "5"
        job.commit(6)
        job.commit(7)
        eventually(lambda: len(os.listdir(f"{folder.store}/run/saves")) == 2)
        assert [reader("{'w': tensor_of(0)}") for _ in range(2)] == ["6", "6"]  # Step 5 has gone as it was read.


def test_ranks_with_read_only_access_get_no_two_saves_of_one_step(folder):
    with folder.launch("run", 2) as job, apart(folder, read_only=True) as reader:
        job.commit(1)
        assert reader("join(read_only=True, rank=0, world_size=2) or restore(1)") == "1"
        job.commit(1)
        assert "may have been saved more than once" in reader(
            "join(read_only=True, rank=1, world_size=2) or restore(1)"
        )
        assert reader("join(launch='alone', read_only=True) or restore(1)") == "1"


def test_ranks_with_read_only_access_take_what_rank_0_has_chosen(folder):
    with folder.launch("run", 2) as job, apart(folder, read_only=True) as reader:
        job.commit(1)
        job.commit(2)
        first = folder.entry("run").run.checkpoints[0].serial
        reader("setattr(Checkpointer, 'choice_of_rank_0', lambda *_: choice)")
        reader("join(read_only=True, rank=1, world_size=2)")
        assert reader(f"(choice := (1, {first})) and restore()") == "1"
        assert "rank 0 has chosen step 2, which has gone" in reader(f"(choice := (2, {first})) and restore()")
        assert reader("(choice := (0, 0)) and ckpt.restore({})") == "None"


def test_hosts_of_one_job_that_cannot_reach_each_other_say_so(folder):
    with apart(folder) as first, apart(folder) as second:
        first.begin("join(world_size=2, rank=0, host='left')")
        eventually(lambda: os.path.exists(f"{folder.store}/run/records") and folder.entry("run").term)
        answer = second("join(world_size=2, rank=1, host='right')")
    assert answer.startswith("LaunchError The hosts of launch 'apart' cannot reach each other")
    assert "on host 'left'" in answer and "SHARDLINE_ADDRESS" in answer


def test_a_job_that_a_newer_one_has_fenced_from_out_of_reach_stops_and_deposes_nobody(folder):
    with folder.launch("run", 2, timeout=PATIENCE) as older, apart(folder) as newer:
        older.commit(1)
        assert newer("join() or restore()") == "1"
        assert newer("ckpt.commit(2, {'w': tensor_of(2)})") == "None"
        term = folder.entry("run").term
        older.assert_is_fenced()
        assert newer("ckpt.commit(3, {'w': tensor_of(3)})") == "None"
        assert folder.entry("run").term == term <= 4
    assert folder.steps("run") == [1, 2, 3]
