"""Two hosts under real limits: a job does what its memory allows, and the kernel kills none of its processes."""

import contextlib
import json
import os
import secrets
import subprocess
import sys

import numpy as np
import pytest
from cgroups import memory_group
from harness import PATIENCE, eventually
from hosted import Hosted

from integration.save.test_memory import arenas_of
from shardline.errors import StagingError
from shardline.limits import MIB
from shardline.worker.save.on_disk import DiskArena

SHARE = 256 * MIB
WORKER = """
import json, sys, time, numpy as np
from shardline import Checkpointer, Shard

store, launch, rank, way, count, growth = *sys.argv[1:3], int(sys.argv[3]), sys.argv[4], *map(int, sys.argv[5:])
data, said, grown = np.empty(count, np.int32), [], []
if way != "restore":
    data[:] = 0
state = {"w": Shard(data, (4 * count,), (rank * count,))}
with Checkpointer(store, "run", rank=rank, world_size=4, launch=launch, host=f"{launch}-{rank // 2}") as ckpt:
    if way == "after_a_peak":
        np.ones(8 * count, np.uint8)
    print(flush=True), input()
    last = ckpt.restore(state) or 0
    assert data.min() == data.max() == last
    for step in range(last + 1, last + 5 * (way != "restore")):
        for _ in range(40 * (step == 3) * bool(growth)):
            grown.append(np.ones(growth // 40, np.uint8)), time.sleep(0.05)
        if way == "with_gradients":
            np.ones_like(data)
        data[:] = step
        call = ckpt.save if way == "save" else ckpt.snapshot
        said.append(call(step, state, overlap=way == "overlap").wait(100).status)
    data[:] = last + 5
    ckpt.commit(last + 5, state)
print(json.dumps([last, said]))
"""


def run_job(folder, way, free, share=SHARE, groups=2, growth=0, **variables):
    """`free` and `growth` are in shares. Return the step that was restored, the outcomes, and rank 0's log."""
    settings = {"SHARDLINE_ADDRESS": "lo", "OPENBLAS_NUM_THREADS": "1", "SHARDLINE_SPILL_DIR": str(folder)}
    options = {"env": os.environ | settings | variables, "text": True, "stdin": -1, "stdout": -1, "stderr": -1}
    start = [sys.executable, "-c", WORKER, folder / "store", secrets.token_hex(4)]
    with contextlib.ExitStack() as stack:
        limits = [stack.enter_context(memory_group(1 << 40)) for _ in range(groups)]
        words = way, share // 8, int(growth * share / 2)
        workers = [subprocess.Popen(limits[n // 2 % groups].wrap(*start, n, *words), **options) for n in range(4)]
        assert all(each.stdout.readline() for each in workers), [each.communicate() for each in workers]
        for each in limits:
            each.limit(each.used + int((free + (way == "restore")) * share * 2 / groups))
        for each in workers:
            print(file=each.stdin, flush=True)
        eventually(lambda: any(each.kills for each in limits) or None not in [each.poll() for each in workers], 300)
        assert not any(each.kills for each in limits), [each.poll() for each in workers]
        outputs = [each.communicate() for each in workers]
        assert [each.returncode for each in workers] == [0] * 4, outputs
        return *json.loads(outputs[0][0]), outputs[0][1]


@pytest.mark.parametrize(
    ("way", "free", "variables", "outcome", "line"),
    [
        ("snapshot", 4.8, {"SHARDLINE_SPILL_DIR": "/dev/shm"}, "held", ""),
        ("overlap", 1.7, {}, "held", "so it uses its disk"),
        ("snapshot", 1.7, {"SHARDLINE_SPILL_DIR": "/dev/shm"}, "staged", "no room to hold"),
        ("overlap", 0.6, {}, "held", "so it uses its disk"),
        ("save", 0.6, {}, "committed", ""),
    ],
)
def test_protection_falls_by_steps_and_the_log_says_so_once(tmp_path, way, free, variables, outcome, line):
    _, outcomes, log = run_job(tmp_path, way, free, **variables)
    assert outcomes == [outcome] * 4
    assert log.count("Some host") == bool(line) and line in log
    assert run_job(tmp_path, "restore", free, **variables)[0] == 5


def test_a_budget_counts_however_much_is_free(tmp_path):
    _, outcomes, log = run_job(tmp_path, "snapshot", 100, 8 * MIB, SHARDLINE_MEMORY_BUDGET="10MiB")
    assert outcomes == ["held"] * 4 and "so it uses its disk" in log


def test_a_job_on_one_host_is_told_that_its_arenas_are_on_the_disk(tmp_path, caplog):
    variables = {"SHARDLINE_MEMORY_BUDGET": "1MB", "SHARDLINE_SPILL_DIR": str(tmp_path)}
    with Hosted(tmp_path / "store", tmp_path / "logs", **variables) as store, store.launch("run", 1) as job:
        for step in range(1, 4):
            assert job.ranks[0].snapshot(step, {"w": np.ones(4 * MIB, np.uint8)}).wait(PATIENCE).status == "held"
    assert caplog.text.count("so it uses its disk") == 1


@pytest.mark.parametrize("overlap", [False, True])
def test_a_disk_that_fails_under_an_arena_costs_that_snapshot_and_not_the_trainer(tmp_path, monkeypatch, overlap):
    def fail(*_):
        raise StagingError("SHARDLINE_SPILL_DIR has failed")

    variables, state = {"SHARDLINE_MEMORY_BUDGET": "1MB", "SHARDLINE_SPILL_DIR": str(tmp_path)}, {"w": np.ones(MIB)}
    with Hosted(tmp_path / "store", tmp_path / "logs", **variables) as store, store.launch("run", 1) as job:
        with monkeypatch.context() as patch:
            patch.setattr(DiskArena, "put", fail)
            outcome = job.ranks[0].snapshot(1, state, overlap=overlap).wait(PATIENCE)
        assert outcome.status == "failed" and "has failed" in outcome.reason
        assert job.ranks[0].snapshot(2, state).wait(PATIENCE).status == "held"


def test_with_no_writes_left_a_state_that_fits_only_on_the_disk_skips_snapshots(tmp_path):
    variables = {"SHARDLINE_MEMORY_BUDGET": "1MB", "SHARDLINE_DISK_WRITES": "0"}
    assert run_job(tmp_path, "snapshot", 100, 8 * MIB, **variables)[1] == ["staged", *["skipped"] * 3]


def test_with_too_little_even_for_buffers_a_save_is_refused(tmp_path):
    with pytest.raises(AssertionError, match="to save from the disk takes"):
        run_job(tmp_path, "save", 0.25)


def test_saves_that_stage_more_than_snapshots_keep_to_one_arena(healthy):
    with healthy.launch(secrets.token_hex(8), 1) as job:
        (ckpt,), before = job.ranks, arenas_of(os.getpid())
        for step in range(1, 13):
            call, size = (ckpt.save, 32 * MIB) if step % 4 == 0 else (ckpt.snapshot, MIB)
            assert call(step, {"w": np.ones(size, np.uint8)}).wait(60).status in ("held", "committed")
        assert sum(size > 16 * MIB for inode, size in arenas_of(os.getpid()).items() if inode not in before) == 1


def test_a_trainer_that_grows_gets_memory_back(tmp_path):
    assert "failed" not in run_job(tmp_path, "snapshot", 7, growth=3)[1]


def test_what_a_trainer_frees_between_steps_is_left_for_the_next(tmp_path):
    assert run_job(tmp_path, "with_gradients", 1.7)[1] == ["held"] * 4


def test_a_peak_from_before_the_restore_costs_no_memory(tmp_path):
    assert run_job(tmp_path, "after_a_peak", 1.7, SHARDLINE_SPILL_DIR="/dev/shm")[1] == ["staged"] * 4


def test_two_agents_under_one_limit_do_not_both_take_it(tmp_path):
    assert "failed" not in run_job(tmp_path, "snapshot", 3.6, groups=1)[1]
