"""A job on one host, and a second host that has the same folder. Each host is a network namespace."""

import json
import os
import subprocess
import sys

import pytest
from harness import PATIENCE
from history import isolation
from open_bugs import demand, open_bug

pytestmark = pytest.mark.skipif(not isolation.is_possible(), reason="this needs namespaces")

SECOND = """
import sys, numpy, shardline
state, read_only = {"w": numpy.zeros(8)}, sys.argv[2] == "evaluator"
place = {"rank": 0, "world_size": 1, "launch": sys.argv[2], "host": "second"}
with shardline.Checkpointer(sys.argv[1], "run", read_only=read_only, **place) as ckpt:
    print([ckpt.restore(state, "held"), int(state["w"][0])])
"""

FIRST = """
import json, os, pathlib, subprocess, sys, numpy, psutil, shardline
from history.isolation import Isolation

folder, second = pathlib.Path(sys.argv[1]), sys.argv[2]
network, store = Isolation(["second"], folder / "disks"), str(folder / "store")
ckpt = shardline.Checkpointer(store, "run", rank=0, world_size=1, launch="first", host="first", commit_every=3600)
ckpt.commit(1, {"w": numpy.full(8, 1.0)})
assert ckpt.snapshot(2, {"w": numpy.full(8, 2.0)}).wait().status == "held" and ckpt.steps() == [1]
seen = {"listens": [each.laddr.ip for each in psutil.net_connections() if each.status == "LISTEN"]}
for role in "evaluator", "restart":
    argv = [*network.enter("second"), sys.executable, "-c", second, store, role]
    seen[role] = json.loads(subprocess.check_output(argv))
print(json.dumps(seen), flush=True)
os._exit(0)
"""


@pytest.fixture(scope="module")
def seen(tmp_path_factory):
    folder = tmp_path_factory.mktemp("one-host")
    env = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path), "SHARDLINE_LOG_DIR": str(folder / "logs")}
    argv = [*isolation.UNSHARE, sys.executable, "-c", FIRST, folder, SECOND]
    return json.loads(subprocess.check_output(argv, env=env, timeout=2 * PATIENCE))


@pytest.mark.parametrize("role", ["evaluator", "restart"])
def test_another_host_gets_the_held_snapshot_of_a_job_on_one_host(seen, role):
    assert seen[role] == [2, 2]


@open_bug("An agent cannot tell that no other host has its folder.")
def test_a_job_on_one_host_listens_only_on_loopback_until_another_host_needs_it(seen):
    assert seen["listens"]
    demand(set(seen["listens"]) == {"127.0.0.1"}, "the agent listens on the network")
