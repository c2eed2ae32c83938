"""Takes a snapshot of each step that it reads, and prints what became of it: stepping_worker.py STORE RANK SIZE HOST

After "5 ahead" it does not wait for the outcome, and "5 commit" commits the step. Any other line makes it crash.
"""

import json
import os
import sys

import numpy as np

from shardline import Checkpointer, Shard

COUNT = 1 << 20

store, rank, size, host = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]
options = json.loads(os.environ.get("OPTIONS", "{}"))
data = np.zeros(COUNT, np.int32)
state = {"w": Shard(data, (size * COUNT,), (rank * COUNT,))}
with Checkpointer(store, "run", rank=rank, world_size=size, launch="first", host=host, **options) as ckpt:
    for line in sys.stdin:
        step, *how = line.split()
        data[:] = int(step)
        if how == ["commit"]:
            ckpt.commit(int(step), state)
            print("committed", flush=True)
        else:
            save = ckpt.snapshot(int(step), state)
            print("copied" if how else save.wait(100).status, flush=True)
