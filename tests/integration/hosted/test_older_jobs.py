"""This release meets a running job of an earlier one.

A copy of this release with lower version numbers stands for the earlier one, in the job and in its agent.
"""

import contextlib
import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy
import psutil
import pytest
from harness import PATIENCE

import shardline
from shardline.errors import VersionError
from shardline.format import RECORD_FORMAT

LOWER_VERSIONS = {
    "protocol": "PROTOCOL_VERSION -= 1",
    "format": "RECORD_FORMAT -= 1\nREADABLE_RECORD_FORMATS = READABLE_RECORD_FORMATS[:-1]",
}
NEWER = {"rank": 0, "world_size": 1, "launch": "b", "host": "newer"}
JOB = """
import sys, numpy, shardline
ckpt = shardline.Checkpointer(sys.argv[1], "run", rank=0, world_size=1, launch="a", host="older", timeout=120)
ckpt.commit(1, {"w": numpy.ones(9)})
print("committed", flush=True), input()
ckpt.commit(2, {"w": numpy.ones(9)})
print("committed")
"""


@pytest.fixture
def older_job(folder, tmp_path):
    """It has committed step 1, and commits step 2 once it has read a line."""
    package = shutil.copytree(Path(shardline.__file__).parent, tmp_path / "older" / "shardline")
    for name, lines in LOWER_VERSIONS.items():
        with open(package / name / "__init__.py", "a") as file:
            print(lines, file=file)
    argv, env = [sys.executable, "-c", JOB, folder.store], os.environ | {"PYTHONPATH": str(package.parent)}
    with subprocess.Popen(argv, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job:
        try:
            assert job.stdout.readline() == "committed\n"
            assert folder.entry("run").format == RECORD_FORMAT - 1
            yield job
        finally:
            job.kill()


def verify(folder):
    assert not shardline.Admin(folder.store).verify("run").damaged


def start_a_job(folder):
    folder.launch("run", 1, hosts=1).close()


def branch(folder):
    with shardline.Checkpointer(folder.store, "branch", start_from=("run", 1), **NEWER) as job:
        job.restore({"w": numpy.zeros(9)})


def out_of_reach(folder):
    command = ["agent", "--store", folder.store]
    agents = [each.pid for each in psutil.process_iter(["cmdline"]) if (each.info["cmdline"] or [])[3:6] == command]
    assert agents
    return folder.frozen(*agents)


def keep_out_of_reach(folder):
    with out_of_reach(folder):
        shardline.Admin(folder.store).keep("run", 1)


def read_out_of_reach(folder):
    with out_of_reach(folder), shardline.Checkpointer(folder.store, "run", read_only=True, **NEWER) as reader:
        assert reader.restore(state := {"w": numpy.zeros(9)}) == 1 and state["w"].all()


def dry_run_out_of_reach(folder):
    with out_of_reach(folder):
        assert [each.step for each in shardline.Admin(folder.store).remove_run("run", dry_run=True)] == [1]


def dry_run(folder):
    shardline.Admin(folder.store).remove_run("run", dry_run=True)


ALLOWED = [verify, read_out_of_reach, dry_run_out_of_reach]


@pytest.mark.parametrize("act", [*ALLOWED, start_a_job, branch, keep_out_of_reach, dry_run])
def test_an_earlier_release_s_job_is_not_stopped_by_this_one(folder, older_job, act):
    """A job that meets such a record fails only at its deadline, so the test does not wait for that."""
    with contextlib.nullcontext() if act in ALLOWED else pytest.raises(VersionError):
        act(folder)
    assert folder.entry("run").format < RECORD_FORMAT, "the running job cannot read its run's newest record"
    assert older_job.communicate("\n", PATIENCE)[0] == "committed\n"
