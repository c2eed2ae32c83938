"""`shardline maintenance`, on real processes."""

import time
from pathlib import Path

import pytest
from commands import shardline, shardline_json
from harness import Cluster

from shardline import Admin, InvalidInputError
from shardline.limits import REPAIR_GRACE_SECONDS


def test_a_domain_under_maintenance_is_not_rebuilt_even_by_a_new_leader(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=12) as cluster:
        with cluster.launch("run", 2) as job:
            for step in (1, 2, 3):
                job.commit(step)
        cluster.until_full_width("run")
        node = max(cluster.processes("node"), key=lambda each: len(cluster.fragments("run", each.name)))
        assert node.domain
        for slip in (["--for", "30"], ["--for", "30h"], ["--for", "1m", "--undo"], []):
            shardline(cluster, "maintenance", node.domain, *slip, exits=2)
        with pytest.raises(InvalidInputError):
            Admin(cluster.store).maintenance(node.domain)
        shardline(cluster, "maintenance", node.domain, "--for", "30m")
        cluster.local.kill(node.name)
        cluster.restart("coordinator-0")
        assert f"Maintenance: domain {node.domain}, for 30 min more." in shardline(cluster, "status")
        time.sleep(REPAIR_GRACE_SECONDS + 3)
        repair = cluster.status().repair
        assert repair.lacking and not repair.homeless and not repair.rebuilt
        cluster.assert_restores("run", 3)
        shardline(cluster, "maintenance", node.domain, "--undo")
        assert shardline_json(cluster, "status")["maintenance"] is None
        cluster.until_full_width("run")
