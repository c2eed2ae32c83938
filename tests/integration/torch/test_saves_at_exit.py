"""A process's first save commits though the main module has ended. `make test-pythons` runs this on other releases."""

import os
import secrets
import subprocess
import sys

import pytest
from harness import PATIENCE
from torch_ranks import has_torch

PROGRAM = """
import atexit, concurrent.futures.thread, sys, threading, time
import torch, torch.distributed.checkpoint as dcp, shardline.torch

store, run, host = sys.argv[1:]
state = {"w": torch.arange(3.0)}

def until_exit():
    while not concurrent.futures.thread._shutdown:
        time.sleep(0.01)

class Late(shardline.torch.StorageWriter):
    def prepare_local_plan(self, plan):
        until_exit()
        return super().prepare_local_plan(plan)

def writer(store=store, **options):
    return Late(store, run, 1, host=host, overwrite=False, **options)  # With that option it asks the leader itself.

def snapshot():
    until_exit()
    with shardline.torch.Checkpointer(store, run, host=host) as ckpt:
        ckpt.snapshot(1, state, overlap=True)
"""
ROADS = {
    "async_save": "dcp.async_save(state, storage_writer=writer())",
    "async_save in a process": (
        "torch.distributed.init_process_group('gloo', store=torch.distributed.HashStore(), rank=0, world_size=1)\n"
        "import shardline.local.ports\n"  # Another test could take the port that DCP would choose.
        "dcp._async_process_executor.get_free_port = shardline.local.ports.Ports().claim_any\n"
        "kind = dcp.state_dict_saver.AsyncCheckpointerType.PROCESS\n"
        "usual = shardline.torch.StorageWriter(store, run, 1, host=host)\n"
        "dcp.async_save(state, storage_writer=usual, async_checkpointer_type=kind)"
    ),
    "dcp.save in an exit function": "atexit.register(lambda: dcp.save(state, storage_writer=writer()))",
    "a Checkpointer in an exit function": "atexit.register(snapshot)",
    "a Checkpointer on a thread": "threading.Thread(target=snapshot).start()",
}


def run_to_the_end(cluster, last_line):
    words = cluster.store.replace("127.0.0.1", "localhost"), (run := secrets.token_hex(8)), cluster.host(run)
    argv = [sys.executable, "-c", PROGRAM + last_line, *words]
    env = os.environ | {"MASTER_ADDR": "127.0.0.1", "GLOO_SOCKET_IFNAME": "lo"}
    return run, subprocess.run(argv, env=env, timeout=PATIENCE, capture_output=True, text=True, check=True).stderr


@pytest.mark.parametrize("road", ROADS)
def test_it_reaches_a_store_that_has_a_host_name_from_a_host_with_no_agent(healthy, road):
    if "process" in road and not has_torch(2, 7):
        pytest.skip("This torch lacks saves in a process.")
    run, said = run_to_the_end(healthy, ROADS[road])
    assert healthy.steps(run) == [1], said


def test_an_async_save_that_fails_says_so_though_nobody_asks_for_its_result(healthy):
    first = "dcp.save(state, storage_writer=shardline.torch.StorageWriter(store, run, 1, host=host))\n"
    _, said = run_to_the_end(healthy, first + ROADS["async_save"])
    assert "Step 1 is not saved" in said and "already exists" in said
