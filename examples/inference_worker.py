"""Loads this worker's share of first_job.py's newest weights. While that job runs, they come from its hosts' memory.

python inference_worker.py RANK WORLD_SIZE LAUNCH
"""

import argparse
import os

import numpy as np

from shardline import Checkpointer, Shard

SIZE = 1 << 24

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("rank", type=int)
parser.add_argument("world_size", type=int, help="which need not be the trainer's")
parser.add_argument("launch", help="the same on all ranks, and new at each start")
options = parser.parse_args()
start, stop = (SIZE * rank // options.world_size for rank in (options.rank, options.rank + 1))
weights = np.zeros(stop - start, np.int64)
state = {"weights": Shard(weights, global_shape=(SIZE,), offset=(start,))}

store = os.environ.get("SHARDLINE_STORE", "checkpoints")
with Checkpointer(store, "first", read_only=True, **vars(options)) as ckpt:
    step = ckpt.restore(state, "held")  # To keep up with the job, iterate over ckpt.follow(state, held=True).
print(f"At step {step}, weight {start} is {weights[0]}.")
