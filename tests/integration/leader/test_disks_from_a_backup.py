"""All nodes' disks go back to a backup of the leader's own term, and the catalog stays as it is."""

import shutil

import pytest
from commands import shardline
from harness import PATIENCE, Cluster

from shardline.errors import CatalogLostError


def test_the_store_waits_for_an_operator_and_the_backup_s_steps_stay(tmp_path):
    with Cluster(tmp_path / "store") as cluster:
        nodes = [each.name for each in cluster.processes("node")]
        with cluster.launch("run", 1, keep_last=1) as job:
            job.commit(1)
            with cluster.frozen(*nodes):
                for name in nodes:
                    shutil.copytree(cluster.folder(name), tmp_path / name, ignore=shutil.ignore_patterns("*reserve*"))
            job.commit(2)
        for name in "coordinator-0", *nodes:
            cluster.local.kill(name)
        for name in nodes:
            shutil.rmtree(cluster.folder(name))
            shutil.move(tmp_path / name, cluster.folder(name))
        for name in "coordinator-0", *nodes:
            cluster.local.start(name)
        with pytest.raises(CatalogLostError):
            cluster.steps("run")
        assert cluster.stored_serials("run") == {1}
        cluster.restart("coordinator-0", emptied=True)
        shardline(cluster, "recover", "--timeout", PATIENCE)
        cluster.assert_restores("run", 1)
