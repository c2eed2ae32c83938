"""Racks and sick hosts on real processes. The simulator has the cases that take time."""

import contextlib
import os
import signal

import pytest
from commands import serving
from harness import Cluster, Job, eventually, on_every_rank

from integration.admin.test_monitoring import scrape
from integration.save.test_service_agent import until_it_has_the_host
from integration.save.test_snapshots import crashing, snapshot
from shardline import LaunchError


def warnings(cluster: Cluster) -> list[tuple[str, str]]:
    return [(each.code, each.cause) for each in cluster.status().warnings]


def test_a_rack_is_lost_whose_hosts_have_named_it_in_each_way(cluster: Cluster, monkeypatch) -> None:
    """Hosts 0, 2 and 3 are in rack "a". By rank, two of them would be partners."""
    with monkeypatch.context() as patch:
        for host, rack in ("host-0", "overruled"), ("host-2", "a"):  # their agents stay, with that in their environment
            patch.setenv("SHARDLINE_RACK", rack)
            cluster.join("other", 0, 1, host, host, read_only=True).close()
    monkeypatch.setenv("SLURM_TOPOLOGY_ADDR", "spine.b.node")
    racks = {0: "a", 3: "a"}
    ranks = on_every_rank(range(4), lambda at: cluster.join("run", at, 4, "first", f"host-{at}", rack=racks.get(at)))
    with crashing(Job(ranks)) as job:
        assert snapshot(job, 1, 2, 3, 4, 5) == {"held"}
        ((code, cause),) = warnings(cluster)
        assert code == "uneven_racks" and "Rack 'a' has 3 of the 4 hosts" in cause
        for at in 0, 2, 3:
            os.kill(cluster.agent(f"host-{at}"), signal.SIGSTOP)
    cluster.assert_restores("run", 5)


def test_a_host_with_no_peer_ports_is_passed_over_and_named(cluster: Cluster, caplog) -> None:
    with contextlib.ExitStack() as stack:
        agent = stack.enter_context(serving(cluster, "agent", "--host", cluster.host("host-1"), "--peer-ports", "off"))
        until_it_has_the_host(cluster, agent, "host-1")
        job = stack.enter_context(cluster.launch("run", 3, hosts=3))
        assert snapshot(job, 1, 2, 3, 4, 5) == {"held"}
        sentence = "Snapshots are held back, since host 'host-1' takes no mirrors."
        assert warnings(cluster) == [("slow_host", f"Run 'run': {sentence}")]
        assert scrape(cluster.local.process("coordinator-0").metrics_port)["slow_host host-1 run"] == 1
        eventually(lambda: sentence in caplog.text)


def test_ranks_of_one_host_that_name_different_racks_are_refused(cluster: Cluster) -> None:
    with cluster.join("run", 0, 1, "first", "host", rack="a"), pytest.raises(LaunchError, match="both are on host"):
        cluster.join("run", 1, 2, "first", "host", rack="b")
