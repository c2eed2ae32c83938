"""What others on the network can see, by default and where the user has allowed clear text."""

import os
from unittest import mock

import pytest
from harness import Cluster, tensor_of
from proxy import before_nodes, tap


@pytest.mark.parametrize(("servers", "job"), [("", ""), ("off", ""), ("", "off"), ("off", "off")])
def test_a_checkpoint_crosses_the_network_in_clear_text_only_if_both_ends_say_so(tmp_path, monkeypatch, servers, job):
    seen, whole = tap(monkeypatch), tensor_of(1)
    with mock.patch.dict(os.environ, SHARDLINE_TLS=servers), Cluster(tmp_path, nodes=3) as cluster:
        before_nodes(cluster, can_read=False)
        with mock.patch.dict(os.environ, SHARDLINE_TLS=job):
            with cluster.launch("secret-run", 1) as launch:
                launch.commit(1, whole)
            cluster.stop_agents()
            cluster.assert_restores("secret-run", 1, whole)
            cluster.stop_agents()
    wire = b"".join(seen)
    assert len(wire) > 2 * whole.nbytes and b"secret-run" not in wire and b"PutFragment" not in wire
    assert any(row[:8].tobytes() in wire for row in whole) == (servers == job == "off")
