"""How an agent is started, replaced and reached, with real processes."""

import os
import random
import secrets
import signal
import socket
import subprocess
import sys

import pytest
from commands import argv, serving
from harness import PATIENCE, Cluster, eventually, tensor_of

from shardline import Checkpointer
from shardline.rpc.host_channel import agent_pid


def test_an_agent_that_cannot_listen_for_peers_at_first_mirrors_once_it_can(healthy: Cluster) -> None:
    """A port that is taken stands in for a store whose name does not resolve yet."""
    site, steps = secrets.token_hex(4), iter(range(2, 1 << 30))
    host, taken = healthy.host(f"{site}-0"), socket.create_server(("127.0.0.1", 0))
    with taken, serving(healthy, "agent", "--host", host, "--peer-ports", taken.getsockname()[1]) as agent:
        eventually(lambda: agent_pid(healthy.store, host) == agent.pid)
        with healthy.launch(site, 2, 2, site=site) as job:

            def snapshot(step: int) -> str:
                return job.each(lambda ckpt: ckpt.snapshot(step, {"w": tensor_of(step)}).wait(PATIENCE).status)[0]

            assert snapshot(1) == "staged"
            taken.close()
            eventually(lambda: snapshot(next(steps)) == "held")


def test_a_worker_whose_clock_is_an_hour_behind_its_agent_s_can_save(healthy: Cluster) -> None:
    ahead = ["unshare", "--time", "--monotonic=3600", "--kill-child"]
    if subprocess.run([*ahead, "true"], capture_output=True).returncode:
        pytest.skip("this machine gives us no time namespace")
    host = healthy.host(run := secrets.token_hex(8))
    with subprocess.Popen([*ahead, *argv(healthy, "agent", "--host", host)]) as agent:
        try:
            eventually(lambda: agent_pid(healthy.store, host))
            with Checkpointer(healthy.store, run, rank=0, world_size=1, launch="a", host=host) as ckpt:
                assert ckpt.save(1, {"w": tensor_of(1)}).wait(PATIENCE).status == "committed"
        finally:
            agent.kill()


def test_a_state_with_too_many_names_for_the_leader_fails_at_once_and_says_so(healthy: Cluster) -> None:
    chance = random.Random(0)
    seen = {chance.randbytes(900).hex(): 1 for _ in range(40_000)}
    with healthy.launch(secrets.token_hex(8), 1, save_deadline=2 * PATIENCE, stall_limit=PATIENCE) as job:
        outcome = job.ranks[0].save(1, {"seen": seen}).wait(PATIENCE)
        assert outcome.status == "failed" and "too many names" in outcome.reason
        job.commit(2)


QUIRKY_WORKER = """
import os, signal, sys
import shardline

store, name, quirk = sys.argv[1:]
if quirk == "blocks SIGTERM":
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
else:
    os.close(0)
with shardline.Checkpointer(store, name, rank=0, world_size=1, launch="a", host=name, timeout=20) as ckpt:
    ckpt.commit(1, {"step": 1})
"""


@pytest.mark.parametrize("quirk", ["blocks SIGTERM", "has closed its standard input"])
def test_an_agent_does_not_suffer_from_the_quirks_of_the_worker_that_starts_it(healthy: Cluster, quirk: str) -> None:
    host = healthy.host(secrets.token_hex(8))
    subprocess.run([sys.executable, "-c", QUIRKY_WORKER, healthy.store, host, quirk], check=True)
    os.kill(healthy.agent(host), signal.SIGTERM)
    eventually(lambda: not agent_pid(healthy.store, host))
