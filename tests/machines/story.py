"""The main job, for a machine that is emulated: commits, a snapshot, a kill, and restores on other splits.

Usage: story.py STORE [MOUNTS]. With MOUNTS, each host sees MOUNTS/HOST in the place of the store's parent.
Each host is one process and its ranks are threads, since an emulated Python is slow to start.
"""

import json
import os
import secrets
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from shardline import Checkpointer, Shard

SHAPE = 3000, 3001


def tensor_of(step):
    return np.arange(SHAPE[0] * SHAPE[1], dtype=np.int32).reshape(SHAPE) * (2 * step + 1)


def shard_of(whole, rank, size, axis):
    start, stop = (SHAPE[axis] * each // size for each in (rank, rank + 1))
    return Shard(whole.take(range(start, stop), axis), SHAPE, (0, start) if axis else (start, 0))


def be_rank(store, launch, hosts, rank, resumes, commits, snapshot):
    size = len(hosts)
    place = {"rank": rank, "world_size": size, "launch": launch, "host": hosts[rank]}
    ckpt = Checkpointer(store, "run", read_only=not commits, timeout=300, **place)
    state = {"w": shard_of(np.zeros(SHAPE, np.int32), rank, size, axis=1)}
    step = ckpt.restore(state)
    assert step == resumes, f"restored step {step}, and not {resumes}"
    assert not step or np.array_equal(state["w"].data, shard_of(tensor_of(step), rank, size, axis=1).data)
    for step in commits:
        ckpt.commit(step, {"w": shard_of(tensor_of(step), rank, size, axis=0)})
    if snapshot:
        assert ckpt.snapshot(snapshot, {"w": shard_of(tensor_of(snapshot), rank, size, axis=0)}).wait().status == "held"
    else:
        ckpt.close()
    return ckpt


def be_host(host, store, launch, hosts, resumes, commits, snapshot):
    with ThreadPoolExecutor(len(hosts)) as threads:
        ranks = [rank for rank, name in enumerate(hosts) if name == host]
        done = [threads.submit(be_rank, store, launch, hosts, rank, resumes, commits, snapshot) for rank in ranks]
        for each in done:
            each.result()
    print("done", flush=True)
    sys.stdin.read()


def main(store, mounts=""):
    def launch(hosts, resumes, commits=(), snapshot=None):
        processes, token = [], secrets.token_hex(4)
        for host in sorted(set(hosts)):
            bind = f"mount --bind {'-o ro' if hosts == 'c' else ''} {mounts}/{host} {os.path.dirname(store)}"
            enter = ["unshare", "--mount", "sh", "-ec", f'{bind}; exec "$@"', "sh"] if mounts else []
            plan = json.dumps([host, store, token, hosts, resumes, commits, snapshot])
            command = [*enter, sys.executable, __file__, "--host", plan]
            processes.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        said = [each.stdout.readline() for each in processes]
        for each in processes:
            each.send_signal(signal.SIGKILL)
            each.wait()
        assert set(said) == {"done\n"}, f"the launch on {hosts} has failed"
        print(f"{len(hosts)} ranks restored step {resumes}, committed {list(commits)} and held {snapshot}.", flush=True)

    launch("aabb", None, [1])
    launch("c", 1)
    launch("aabb", 1, [2], snapshot=3)
    launch("abb", 3, [4])
    launch("c", 4)  # Its caches are from before step 2.
    launch("cd", 4)


if __name__ == "__main__":
    be_host(*json.loads(sys.argv[2])) if sys.argv[1] == "--host" else main(*sys.argv[1:])
