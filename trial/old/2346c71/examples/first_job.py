"""Tries a new store, with NumPy alone: restores and checks the last step, then takes a snapshot of the next.

python first_job.py RANK WORLD_SIZE LAUNCH
"""

import argparse
import os
import sys

import numpy as np

from shardline import Checkpointer, Shard

SIZE = 1 << 24

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("rank", type=int)
parser.add_argument("world_size", type=int)
parser.add_argument("launch", help="the same on all ranks, and new at each start")
options = parser.parse_args()
rank, world_size, launch = options.rank, options.world_size, options.launch
mine = np.arange(SIZE * rank // world_size, SIZE * (rank + 1) // world_size)
weights = mine.copy()
state = {"weights": Shard(weights, global_shape=(SIZE,), offset=(mine[0],))}

store = os.environ["SHARDLINE_STORE"]
with Checkpointer(store, "first", rank=rank, world_size=world_size, launch=launch, timeout=60) as ckpt:
    step = ckpt.restore(state) or 0
    if not np.array_equal(weights, mine + step):
        sys.exit(f"Step {step} came back wrong.")
    weights += 1
    outcome = ckpt.snapshot(step + 1, state).wait()  # it is only "staged" if the hosts cannot reach each other
    if outcome.status not in ("held", "staged"):
        sys.exit(f"Step {step + 1} was not taken. {outcome.reason}")
# Leaving the block has committed the newest snapshot, or has raised.
print(f"Began at step {step}. Step {step + 1}: committed. Its snapshot was {outcome.status}.")
