"""Begins a new run from a step of first_job.py's, with no copy. Each later start goes on from the branch's own commit.

python branch.py NAME STEP
"""

import argparse
import os
import uuid

import numpy as np

from shardline import Checkpointer

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("name")
parser.add_argument("step", type=int)
options = parser.parse_args()
weights, parent = np.zeros(1 << 24, np.int64), ("first", options.step)

store = os.environ.get("SHARDLINE_STORE", "checkpoints")
with Checkpointer(store, options.name, rank=0, world_size=1, launch=uuid.uuid4().hex, start_from=parent) as ckpt:
    step = ckpt.restore({"weights": weights}) or 0
    weights += 10
    ckpt.commit(step + 1, {"weights": weights})
print(f"Began at step {step}. The first weight is now {weights[0]}.")
