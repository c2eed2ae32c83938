"""Evaluates each commit of first_job.py's run as it comes, and keeps every step that is the best so far.

python evaluator.py LAST_STEP
"""

import argparse
import contextlib
import math
import os
import uuid

import numpy as np

from shardline import Checkpointer, RefusedError

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("last_step", type=int)
last_step = parser.parse_args().last_step
weights, best = np.zeros(1 << 24, np.int64), -math.inf

store = os.environ.get("SHARDLINE_STORE", "checkpoints")
with Checkpointer(store, "first", rank=0, world_size=1, launch=uuid.uuid4().hex, read_only=True) as ckpt:
    for step in ckpt.follow({"weights": weights}):
        score = weights[0]  # A real evaluation goes here.
        if score > best:
            with contextlib.suppress(RefusedError):  # The job may have been rewound past this step meanwhile.
                ckpt.keep(step)
                best = score
        print(f"Step {step} scores {score}.", flush=True)
        if step >= last_step:
            break
