"""One process may write a store's top, but not the run in it. Each case has its control."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import PATIENCE

from shardline.errors import LaunchError

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="Only root can give a folder to another user.")

JOIN = """
import sys, shardline
try:
    with shardline.Checkpointer(sys.argv[1], "run", launch="second", **{options}) as ckpt:
        {then}
    print("joined")
except shardline.AuthenticationError:
    print("refused")
"""


def open_bug(value, raises, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=raises, reason=reason))


def give_the_run_away(folder):
    for path, _, _ in os.walk(Path(folder.store, "run")):
        os.chown(path, 4001, 4001)


def join_as_a_mortal(folder, then="pass", **options):
    program = JOIN.format(options=options, then=then)
    argv = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", sys.executable, "-c", program]
    return subprocess.check_output([*argv, folder.store], text=True, timeout=PATIENCE).strip()


@pytest.mark.parametrize("host", ["other", "host-0"])
def test_a_worker_that_cannot_write_a_run_does_not_get_a_running_agent_s_rights(folder, host):
    with folder.launch("run", 1, hosts=1) as job:
        job.commit(1)
        give_the_run_away(folder)
        assert join_as_a_mortal(folder, rank=0, world_size=1, host=host) == "refused"


@pytest.mark.parametrize("may_write", [True, False])
def test_a_reader_beside_a_job_restores_but_keeps_a_step_only_if_it_may_write_the_run(folder, may_write):
    place = {"rank": 0, "world_size": 1, "host": "host-0", "read_only": True}
    with folder.launch("run", 1, hosts=1, keep_last=1) as job:
        job.commit(1)
        if not may_write:
            give_the_run_away(folder)
        said = join_as_a_mortal(folder, "print(ckpt.restore({})); ckpt.keep(1)", **place)
        assert said.split() == ["1", "joined" if may_write else "refused"]
        job.commit(2)
        assert folder.steps("run") == ([1, 2] if may_write else [2])


@pytest.mark.parametrize("host", ["other", "host-0"])
def test_a_worker_that_cannot_write_an_archive_does_not_get_a_running_agent_s_rights(folder, tmp_path, host):
    (archive := tmp_path / "archive").mkdir(0o755)
    os.chown(archive, 4001, 4001)
    with folder.launch("another", 1, hosts=1):
        assert join_as_a_mortal(folder, rank=0, world_size=1, host=host, archive=str(archive)) == "refused"


@pytest.mark.parametrize("is_refused", [False, open_bug(True, LaunchError, "Each host decides alone to read apart.")])
def test_a_refused_write_on_one_host_does_not_split_a_read_only_launch(folder, is_refused):
    with folder.launch("run", 1, hosts=1) as job:
        job.commit(1)
    if is_refused:
        give_the_run_away(folder)
    with ThreadPoolExecutor() as pool:
        other = pool.submit(join_as_a_mortal, folder, rank=1, world_size=2, host="other", read_only=True)
        folder.join("run", 0, 2, "second", "host-0", read_only=True, timeout=5 if is_refused else PATIENCE).close()
        assert other.result() == "joined"
