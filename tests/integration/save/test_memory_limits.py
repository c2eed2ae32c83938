"""Under a real cgroup's limit a job commits, from the disk if need be, and the kernel kills none of its processes."""

import contextlib
import os
import secrets
import subprocess
import sys

import pytest
from cgroups import memory_group
from harness import eventually
from hosted import Hosted

from shardline.limits import MIB

STATE = 2 * 384 * MIB
WORKER = """
import sys, time, numpy as np
from shardline import Checkpointer, NotSavedError, Shard
from shardline.worker.restore.blocks import RestoreTarget

store, launch, rank, kind = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4]
data = np.empty(count := 96 << 20, np.int32)
if kind == "untouched":
    begin = RestoreTarget.begin
    RestoreTarget.begin = lambda *arguments: (time.sleep(2), begin(*arguments))  # as with slow storage
else:
    data[:] = 7 * (kind == "first")
is_shared = kind == "replicas"
state = {"w": Shard(data, (2 * count,), (0 if is_shared else rank * count,))}
with Checkpointer(store, "run", rank=rank, world_size=2, launch=launch, host=f"{launch}-{rank * is_shared}",
                  read_only=is_shared) as ckpt:
    last = ckpt.restore(state)
    assert data.min() == data.max() == 7
    try:
        is_shared or ckpt.commit((last or 0) + 1, state)
        print("done")
    except NotSavedError as error:
        print("refused" if "memory" in str(error) else error)
"""


def run_job(store, kind, free):
    """`free` is what the hosts' limits leave beyond the state. The interpreters take 100 MiB, or 160 on two hosts."""
    launch, env = secrets.token_hex(4), os.environ | {"SHARDLINE_ADDRESS": "lo", "OPENBLAS_NUM_THREADS": "1"}
    hosts = 2 if kind == "replicas" else 1
    with contextlib.ExitStack() as stack:
        groups = [stack.enter_context(memory_group((STATE + free) // hosts)) for _ in range(hosts)]
        commands = (
            groups[rank % hosts].wrap(sys.executable, "-c", WORKER, store, launch, rank, kind) for rank in (0, 1)
        )
        workers = [subprocess.Popen(each, env=env, stdout=subprocess.PIPE, text=True) for each in commands]
        eventually(lambda: any(each.kills for each in groups) or None not in [each.poll() for each in workers], 300)
        assert not any(each.kills for each in groups)
        return {each.communicate()[0].strip() for each in workers}


def test_a_job_with_room_for_just_one_copy_commits_and_resumes(place):
    assert run_job(place, "first", STATE + 260 * MIB) == {"done"}
    assert run_job(place, "resumed", STATE + 260 * MIB) == {"done"}


@pytest.mark.parametrize(("kind", "free", "outcome"), [("untouched", 480, "done"), ("replicas", 340, "done")])
def test_a_job_with_no_room_for_a_copy_still_restores(tmp_path, kind, free, outcome):
    """Arrays that have no pages yet must not lose them to an arena, and an owner's cache must fit beside the state."""
    run_job(tmp_path, "first", 4 * STATE)
    assert run_job(tmp_path, kind, free * MIB) == {outcome}


CRASHING = """
import sys, numpy as np
from shardline import Checkpointer

state, rest = {"w": np.ones(320 << 20, np.uint8)}, np.ones(1700 << 20, np.uint8)
if len(sys.argv) > 1:
    ckpt = Checkpointer(sys.argv[1], "run", rank=0, world_size=1, launch="first")
    print(flush=True), input()
    print(ckpt.snapshot(1, state).wait(100).status, flush=True), input()
"""


def test_a_rescue_leaves_the_memory_of_dead_workers_to_their_restart(tmp_path):
    variables = {"SHARDLINE_SPILL_DIR": "/dev/shm", "OPENBLAS_NUM_THREADS": "1"}
    with Hosted(str(tmp_path / "store"), tmp_path / "logs", **variables) as store, memory_group(1 << 40) as group:
        command = group.wrap(sys.executable, "-c", CRASHING)
        with subprocess.Popen([*command, store.store], stdin=-1, stdout=-1, text=True) as worker:
            assert worker.stdout.readline()
            group.limit(group.used + (320 + 170) * MIB)
            print(file=worker.stdin, flush=True)
            assert worker.stdout.readline() == "staged\n"
            worker.kill()
        eventually(lambda: store.steps("run") == [1], 300)
        assert group.used < (320 + 170) * MIB
        assert subprocess.run(command, check=False).returncode == 0 and not group.kills
