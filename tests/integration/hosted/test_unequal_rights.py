"""One process may write a store's top, but not the run in it. Each bug here is open, and has its control."""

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
    shardline.Checkpointer(sys.argv[1], "run", launch="second", **{options}).close()
    print("joined")
except shardline.AuthenticationError:
    print("refused")
"""


def open_bug(value, raises, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=raises, reason=reason))


def give_the_run_away(folder):
    for path, _, _ in os.walk(Path(folder.store, "run")):
        os.chown(path, 4001, 4001)


def join_as_a_mortal(folder, **options):
    argv = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", sys.executable, "-c", JOIN.format(options=options)]
    return subprocess.check_output([*argv, folder.store], text=True, timeout=PATIENCE).strip()


@pytest.mark.parametrize("host", ["other", open_bug("host-0", AssertionError, "Only the store's top is checked.")])
def test_a_worker_that_cannot_write_a_run_does_not_get_a_running_agent_s_rights(folder, host):
    with folder.launch("run", 1, hosts=1) as job:
        job.commit(1)
        give_the_run_away(folder)
        assert join_as_a_mortal(folder, rank=0, world_size=1, host=host) == "refused"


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
