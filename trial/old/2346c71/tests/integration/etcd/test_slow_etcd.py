"""The store elects a leader, commits, fails over and restores while etcd takes seconds over every write."""

import asyncio
from functools import partial
from pathlib import Path
from random import Random
from unittest import mock

import pytest
from harness import Cluster, tensor_of
from proxy import Proxy

from shardline.catalog import Entry
from shardline.coordinator.election import leadership
from shardline.errors import UnavailableError


@pytest.mark.parametrize(("least", "most"), [(1.1, 1.1), (2, 2), (4, 4), (0, 4)])
def test_the_store_serves_though_every_write_is_slow(tmp_path: Path, least: float, most: float) -> None:
    with Cluster(tmp_path, nodes=3, etcd=1) as cluster:
        proxy = cluster.closing(Proxy(cluster.local.process("etcd-0").port))
        proxy.seconds_per_write = partial(Random(0).uniform, least, most)
        for coordinator in cluster.processes("coordinator"):
            cluster.local.kill(coordinator.name)
        for coordinator in cluster.processes("coordinator"):
            coordinator.argv += ["--etcd", f"http://{proxy.address}"]
            cluster.local.start(coordinator.name)
        with cluster.launch("run", 2) as job:
            job.commit(1)
            cluster.local.kill(cluster.leader_and_standby()[0])
            job.commit(2)
            step, restored = job.restore_tensor(tensor_of(2))
        assert step == 2
        assert (restored == tensor_of(2)).all()


def test_a_leader_steps_down_only_after_three_reads_in_a_row_have_failed(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(leadership, "_CATALOG_SILENCE_SECONDS", 0.01)  # as if each had taken long
    miss, ours = UnavailableError("timed out"), Entry(b"here:1", 7)
    answers = [miss, miss, ours, ours, None, miss, miss, miss]  # a good round reads two keys and the challenge
    catalog = mock.Mock(**{"get.side_effect": answers})
    asyncio.run(leadership.Leadership(catalog, ours.revision, "here:1").defend(mock.Mock()))
    assert catalog.get.call_count == len(answers)
