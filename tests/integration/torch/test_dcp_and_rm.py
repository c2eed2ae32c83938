"""`rm --all` sees a job that uses DCP's calls from its load on."""

import secrets
import subprocess
import sys

import pytest
import torch
import torch.distributed.checkpoint as dcp
from commands import argv
from harness import PATIENCE, Cluster, eventually
from hosted import Hosted

from shardline import Admin
from shardline.torch import Checkpointer, StorageReader, StorageWriter


@pytest.mark.parametrize("has_saved", [True, False])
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
    assert healthy.steps(run), done.stdout
    assert done.returncode == 6, done.stderr


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
def test_a_job_that_has_loaded_ends_when_its_checkpointer_closes(healthy: Cluster) -> None:
    run, state = secrets.token_hex(8), {"w": torch.ones(4)}
    with Checkpointer(healthy.store, run, timeout=PATIENCE) as earlier:
        earlier.commit(1, state)
    dcp.load(state, storage_reader=StorageReader(healthy.store, run))
    with Checkpointer(healthy.store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(2, state)
    command = argv(healthy, "rm", run, "--all", "--yes")
    eventually(lambda: subprocess.run(command, capture_output=True, timeout=PATIENCE).returncode == 0)


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
def test_a_process_can_remove_the_run_that_it_has_loaded(healthy: Cluster) -> None:
    run, state = secrets.token_hex(8), {"w": torch.ones(4)}
    with Checkpointer(healthy.store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, state)
    dcp.load(state, storage_reader=StorageReader(healthy.store, run))
    assert [each.step for each in Admin(healthy.store, healthy.token, PATIENCE).remove_run(run)] == [1]


LOAD_AND_LIVE = """
import sys, torch, torch.distributed.checkpoint as dcp, shardline.torch
dcp.load({"w": torch.ones(4)}, storage_reader=shardline.torch.StorageReader(sys.argv[1], "run"))
print("loaded", flush=True)
sys.stdin.read()
"""


def test_a_run_in_a_folder_can_be_removed_only_once_its_loader_has_died(hosted_folder: Hosted) -> None:
    def remove() -> int:
        command = argv(hosted_folder, "rm", "run", "--all", "--yes")
        return subprocess.run(command, capture_output=True, timeout=3 * PATIENCE).returncode

    with Checkpointer(hosted_folder.store, "run") as earlier:
        earlier.commit(1, {"w": torch.ones(4)})
    command = [sys.executable, "-c", LOAD_AND_LIVE, hosted_folder.store]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        assert job.stdout and job.stdout.readline() == b"loaded\n"
        assert remove() == 6
        job.kill()
    eventually(lambda: remove() == 0)
