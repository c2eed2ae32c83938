"""A coordinator runs for years, so it must forget the nodes and standbys that have gone."""

from types import SimpleNamespace
from typing import cast

import pytest

from shardline.catalog import Catalog
from shardline.coordinator.election.identity import IdentityCheck
from shardline.coordinator.election.transfer import Connections, LeadershipTransfer
from shardline.coordinator.leader import LeaderSettings
from shardline.protocol.coordinator_api import CandidateInfo, NodeHeartbeat
from shardline.protocol.node_api import Origin
from shardline.runtime import clock as runtime


def test_a_new_address_every_hour_leaves_no_growing_table(monkeypatch: pytest.MonkeyPatch) -> None:
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(runtime, "now", lambda: clock.now)
    check = IdentityCheck(cast(Catalog, None), LeaderSettings("c:1", 1, 600))
    transfer = LeadershipTransfer(lambda *_: Connections(6, True, 1), lambda: Connections(5, True, 1))
    for hour in range(100):
        clock.now = 3600.0 * hour
        check.hear(NodeHeartbeat("node", f"host{hour}:1", Origin(), ["c:1"], "", 1))
        transfer.gives_way_to_caller(CandidateInfo(f"host{hour}:2"))
    assert (len(check._calls), len(transfer._called_at), len(transfer._better)) == (1, 1, 1)
