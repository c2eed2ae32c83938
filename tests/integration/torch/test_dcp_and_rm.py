"""`rm --all` sees a job that uses DCP's calls only from its first save on. This is an open bug."""

import secrets
import subprocess

import pytest
import torch
import torch.distributed.checkpoint as dcp
from commands import argv
from harness import PATIENCE, Cluster, eventually
from open_bugs import beside_a_control, demand

from shardline.torch import Checkpointer, StorageReader, StorageWriter


@beside_a_control("has_saved", True, False, reason="The job has no launch between its load and its first save.")
@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
def test_rm_all_spares_the_run_of_a_live_job(healthy: Cluster, has_saved: bool) -> None:
    def remove(*more: str) -> subprocess.CompletedProcess[str]:
        command = argv(healthy, "rm", run, "--all", "--yes", *more)
        return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)

    run, state = secrets.token_hex(8), {"w": torch.ones(4)}
    with Checkpointer(healthy.store, run) as earlier:
        earlier.commit(1, state)
    eventually(lambda: remove("--dry-run").returncode == 0)
    dcp.load(state, storage_reader=StorageReader(healthy.store, run))
    eventually(lambda: all(each.run != run for each in healthy.status().pins))
    if has_saved:
        dcp.save(state, storage_writer=StorageWriter(healthy.store, run, 2))
    done = remove()
    demand(healthy.steps(run), f"the live job's checkpoints are gone: {done.stdout}")
    assert done.returncode == 6, done.stderr
