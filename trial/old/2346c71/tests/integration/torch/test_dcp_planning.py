"""`dcp.load` plans before it pins a step. It must not leave out an entry that only the pinned step has."""

import os
import secrets
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch
import torch.distributed.checkpoint as dcp
from harness import PATIENCE, Cluster, in_background

from shardline.torch import StorageReader
from shardline.torch.dcp import storage

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")

JOB = """
import sys, numpy, shardline
ckpt = shardline.Checkpointer(*sys.argv[1:3], rank=0, world_size=1, launch="a", host=sys.argv[3])
ckpt.commit(1, {"w": numpy.ones(3, "float32")})
print(ckpt.snapshot(7, {name: numpy.full(3, 7, "float32") for name in ("w", "ema")}).wait().status, flush=True)
input()
"""


def load(state: dict[str, Any], reader: StorageReader) -> None:
    dcp.load(state, storage_reader=reader, planner=dcp.DefaultLoadPlanner(allow_partial_load=True))


def test_a_load_plans_by_the_step_that_is_being_rescued(healthy: Cluster) -> None:
    run, host, state = secrets.token_hex(8), healthy.host("host-0"), {"w": torch.zeros(3), "ema": torch.zeros(3)}
    argv = [sys.executable, "-c", JOB, healthy.store, run, host]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job:
        try:
            assert job.stdout and job.stdout.readline() == "held\n"
            job.send_signal(signal.SIGSTOP)  # the job hangs, so only a reader's wait brings its rescue about
            os.waitpid(job.pid, os.WUNTRACED)
            load(state, reader := StorageReader(healthy.store, run, host=host))
        finally:
            job.kill()
    assert (reader.step, state["w"].tolist(), state["ema"].tolist()) == (7, [7] * 3, [7] * 3)


@pytest.mark.parametrize("new_name", ["ema", "unwanted"])
def test_a_commit_during_the_planning_fails_the_load_only_if_it_adds_a_wanted_name(
    healthy: Cluster, new_name: str
) -> None:
    run, state = secrets.token_hex(8), {"w": torch.zeros(3), "ema": torch.zeros(3)}

    class Overtaken(StorageReader):
        def prepare_local_plan(self, plan: dcp.LoadPlan) -> dcp.LoadPlan:
            job.ranks[0].commit(2, {name: np.full(3, 2, np.float32) for name in ("w", new_name)})
            return plan

    with healthy.launch(run, 1) as job:
        job.ranks[0].commit(1, {"w": np.ones(3, np.float32)})
        reader = Overtaken(healthy.store, run, host=healthy.host("host-0"))
        if new_name == "ema":
            with pytest.raises(dcp.CheckpointException, match="which has no 'ema'"):
                load(state, reader)
            assert state["w"].tolist() == [0] * 3
        else:
            load(state, reader)
            assert (reader.step, state["w"].tolist()) == (2, [2] * 3)


def test_a_load_waits_out_an_outage_for_its_timeout(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(storage, "_LISTING_SECONDS", 0.5)
    with Cluster(tmp_path, nodes=3) as cluster:
        with cluster.launch("run", 1) as job:
            job.ranks[0].commit(1, {"w": np.ones(3, np.float32)})
        cluster.local.kill("coordinator-0")
        state, reader = {"w": torch.zeros(3)}, StorageReader(cluster.store, "run", host=cluster.host("host-0"))
        loading = in_background(lambda: load(state, reader))
        time.sleep(2)
        cluster.local.start("coordinator-0")
        loading.result(PATIENCE)
    assert state["w"].tolist() == [1] * 3
