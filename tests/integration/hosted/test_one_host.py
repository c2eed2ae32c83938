"""A job on one host, and a second host that has the same folder. Each host is a network namespace."""

import json
import os
import subprocess
import sys

import pytest
from harness import PATIENCE
from history import isolation

pytestmark = pytest.mark.skipif(not isolation.is_possible(), reason="this needs namespaces")

SECOND = """
import sys, numpy, shardline
state, read_only = {"w": numpy.zeros(8)}, sys.argv[2] == "evaluator"
place = {"rank": 0, "world_size": 1, "launch": sys.argv[2], "host": "second"}
with shardline.Checkpointer(sys.argv[1], "run", read_only=read_only, **place) as ckpt:
    print([ckpt.restore(state, "held"), int(state["w"][0])])
"""

FIRST = """
import json, os, pathlib, signal, subprocess, sys, threading, numpy, psutil, shardline
from history.isolation import Isolation
from shardline.rpc.host_channel import agent_pid

folder, second = pathlib.Path(sys.argv[1]), sys.argv[2]
network, store = Isolation(["second"], folder / "disks"), str(folder / "store")
ckpt = shardline.Checkpointer(store, "run", rank=0, world_size=1, launch="first", host="first", commit_every=3600)
ckpt.commit(1, {"w": numpy.full(8, 1.0)})
assert ckpt.snapshot(2, {"w": numpy.full(8, 2.0)}).wait().status == "held" and ckpt.steps() == [1]
listens = lambda: sorted({each.laddr.ip for each in psutil.net_connections() if each.status == "LISTEN"})
seen, agent = {}, agent_pid(store, "first")
for role in sys.argv[3:]:
    argv = [*network.enter("second"), sys.executable, "-c", second, store, role]
    if role == "neighbour":
        argv = [sys.executable, "-c", second, store, "evaluator"]
    elif role == "restart beside a pause":
        os.kill(agent, signal.SIGSTOP)
        threading.Timer(6, os.kill, [agent, signal.SIGCONT]).start()
    elif role == "verb that may not write":
        script = 'mount --bind -o ro "$0" "$0" && "$1" -m shardline status --store "$0" >&2; echo 0'
        argv = [*network.enter("second"), "unshare", "-m", "sh", "-c", script, store, sys.executable]
    seen[role] = {"before": listens(), "got": json.loads(subprocess.check_output(argv)), "after": listens()}
seen["bells"] = [each.name for each in pathlib.Path(store).glob(".shardline-bell-*")]
print(json.dumps(seen), flush=True)
os._exit(0)
"""


def visited(folder, *roles):
    env = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path), "SHARDLINE_LOG_DIR": str(folder / "logs")}
    argv = [*isolation.UNSHARE, sys.executable, "-c", FIRST, folder, SECOND, *roles]
    return json.loads(subprocess.check_output(argv, env=env, timeout=2 * PATIENCE))


@pytest.mark.parametrize("roles", [("evaluator", "restart"), ("restart",), ("restart beside a pause",)], ids=", ".join)
def test_another_host_gets_the_held_snapshot_of_a_job_on_one_host(tmp_path, roles):
    seen = visited(tmp_path, *roles)
    assert seen[roles[0]]["before"] == ["127.0.0.1"]
    assert [seen[role]["got"] for role in roles] == [[2, 2]] * len(roles)


def test_a_job_on_one_host_listens_only_on_loopback_until_another_host_needs_it(tmp_path):
    seen = visited(tmp_path, "neighbour", "verb that may not write")
    assert seen["neighbour"] == {"before": ["127.0.0.1"], "got": [2, 2], "after": ["127.0.0.1"]}
    assert seen["verb that may not write"]["after"] != ["127.0.0.1"]
    assert len(seen["bells"]) == 1, "only the neighbour's agent, which nobody has called, is still shut"
