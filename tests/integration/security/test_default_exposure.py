"""What others on the network can see under the default settings. These are open bugs."""

import pytest
from harness import Cluster, tensor_of
from open_bugs import demand, open_bug
from proxy import before_nodes, tap


@open_bug("TLS is off unless SHARDLINE_TLS is set.")
def test_by_default_a_checkpoint_does_not_cross_the_network_in_clear_text(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    seen, whole = tap(monkeypatch), tensor_of(1)
    before_nodes(cluster)
    with cluster.launch("run", 1) as job:
        job.commit(1, whole)
    wire = b"".join(seen)
    assert len(wire) > whole.nbytes
    demand(not any(row[:8].tobytes() in wire for row in whole), "the tensor's bytes are on the wire")
