"""What the replicas of one host's ranks add to a snapshot. The ranks copy at the same time, and there is no store."""

import math
import multiprocessing
import re
import socket
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import mean
from typing import Any

import numpy as np
import torch

from benchmarks.lost_time.model import REPLICAS, Comparing
from benchmarks.speed import device_calls
from shardline import Shard
from shardline.rpc.host_channel import stop_agent
from shardline.worker.copy_thread import CopyThread
from shardline.worker.save.staging import Stager
from shardline.worker.save.written import COLLAPSER, PageWatch

_SHAPE, _DEVICE_TENSORS = (10_240, 4096), 800
"""A tensor has 84 MB of bfloat16."""


def _rank(rank: int, tensors: int, count: int, together: Any) -> list[list[float]]:
    """Return the ms of each try: a copy that compares all, one that compares in turns, and the call with `overlap`."""
    arrays = [torch.full(_SHAPE, rank + 1, dtype=torch.int16).numpy() for _ in range(tensors)]
    state = {f"layer{number}": Shard(each, _SHAPE, (0, 0), rank, REPLICAS) for number, each in enumerate(arrays)}
    stager = Stager(rank, REPLICAS, thread := CopyThread())
    stager.prepare(state)

    def timed(step: int, in_turns: bool, overlap: bool) -> float:
        stager.compares_in_turns, watch = in_turns, PageWatch()
        together.wait()
        began = time.perf_counter()
        copy = stager.plan(state, step, overlap=overlap, is_snapshot=True)
        copy.begin(watch, math.inf) if overlap else copy.make(math.inf)
        seconds = time.perf_counter() - began
        watch.close()
        for each in threading.enumerate():
            if each.name == COLLAPSER:  # In a job the pages become huge during the first step.
                each.join()
        return 1e3 * seconds

    found = [[timed(step, in_turns, False) for step in range(count)] for in_turns in (False, True)]
    found.append([timed(step, False, True) for step in range(count + 1)][1:])
    thread.close()
    return found


def measure(ranks: int, replica_gb: float, count: int, folder: Path) -> Comparing:
    tensors = math.ceil(replica_gb / (tensor_gb := 2 * math.prod(_SHAPE) / 1e9))
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, ProcessPoolExecutor(ranks, context) as pool:
        together = manager.Barrier(ranks, timeout=300)
        jobs = [pool.submit(_rank, rank, tensors, count, together) for rank in range(ranks)]
        slowest = np.max([each.result() for each in jobs], axis=0).tolist()
    try:
        torch.set_num_threads(1)
        said = device_calls.measure(str(folder), _DEVICE_TENSORS, count, launches=60_000)
    finally:
        stop_agent(str(folder), socket.gethostname())
    added = float(re.findall(r"(\S+) ms added", said)[0])
    return Comparing(*(round(mean(each) / (tensors * tensor_gb), 2) for each in slowest), added)
