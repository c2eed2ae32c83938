"""Another program takes every block that a node frees."""

from contextlib import suppress

from commands import shardline
from harness import PATIENCE, Cluster


def test_restores_and_rm_go_on_and_the_records_outlast_a_restart(small_disks: Cluster) -> None:
    cluster = small_disks
    nodes = [each.name for each in cluster.processes("node")]
    with cluster.launch("run", 1) as job:
        job.commit(1)
        job.commit(2)
        for _ in range(40):
            for name in nodes:
                with (cluster.folder(name) / "log").open("ab", buffering=0) as log, suppress(OSError):
                    while True:
                        log.write(bytes(1 << 16))
            cluster.assert_restores("run", 2)
    for name in nodes:
        cluster.restart(name)
    shardline(cluster, "rm", "run", 1, "--timeout", PATIENCE)
    assert cluster.steps("run") == [2]
