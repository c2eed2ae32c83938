"""The README's loop, for notice.py: notice_job.py STORE MEGABYTES STEP_SECONDS [LAST_STEP]

Each step adds one to every weight, so a restore can be checked. Each rank prints what it has done as JSON.
"""

import json
import os
import sys
import time

import torch
from torch.distributed.fsdp import fully_shard

from shardline.torch import Checkpointer


def say(**facts: object) -> None:
    os.write(1, json.dumps({"at": time.time(), "pid": os.getpid(), **facts}).encode() + b"\n")


store, megabytes, step_seconds = sys.argv[1], float(sys.argv[2]), float(sys.argv[3])
end = int(sys.argv[4]) if sys.argv[4:] else sys.maxsize
torch.distributed.init_process_group("gloo")
model = fully_shard(torch.nn.Linear(1000, int(megabytes * 250), bias=False))
weights = model.weight.detach().to_local().zero_()
optimizer = torch.optim.SGD(model.parameters())
state = {"model": model, "optimizer": optimizer}
torch.distributed.barrier()
began = time.monotonic()
with Checkpointer(store, "run") as ckpt:
    last = ckpt.restore(state) or 0
    say(resumed=last, seconds=time.monotonic() - began, is_right=bool(weights.min() == last == weights.max()))
    ckpt.wait_before_step(optimizer)
    for step in range(last + 1, end + 1):
        time.sleep(step_seconds)
        torch.distributed.barrier()
        optimizer.step()
        weights += 1
        say(step=step)
        ckpt.snapshot(step, state, overlap=True)
torch.distributed.destroy_process_group()
