"""Stores that releases with witnesses wrote open whole (tests/fixtures/make_records.py).

Each has eight nodes in four domains. node-0 has missed three commits, and the last commit has reached only node-1.
restore/test_old_store.py has stores of record formats 1 and 2.
"""

import shutil
import tarfile
from pathlib import Path

import pytest
from commands import shardline
from harness import PATIENCE, Cluster, eventually, tensor_of


@pytest.mark.parametrize(("version", "catalog"), [(3, "intact"), (4, "lost"), (5, "intact"), (5, "lost")])
def test_every_checkpoint_is_there_and_the_runs_go_on(tmp_path: Path, version: int, catalog: str) -> None:
    with tarfile.open(Path(__file__).parents[2] / "fixtures" / f"records-{version}.tar.xz") as archive:
        for member in archive:
            if contents := archive.extractfile(member):
                (tmp_path / member.name).parent.mkdir(parents=True, exist_ok=True)
                (tmp_path / member.name).write_bytes(contents.read())
    if catalog == "lost":
        shutil.rmtree(tmp_path / "coordinator-0")
    with Cluster(tmp_path, nodes=8, domains=4) as cluster:
        assert cluster.local.needs_recovery == (catalog == "lost")
        if catalog == "lost":
            assert shardline(cluster, "recover", "--timeout", PATIENCE) == "Recovered the records of other, run.\n"
        assert (cluster.steps("run"), cluster.steps("other")) == ([1, 4, 5], [2, 1])
        status = cluster.status()
        assert [each.run for each in status.runs] == ["other", "run"]
        assert sorted(node.domain for node in status.nodes if node.is_witness) == sorted(
            {node.domain for node in status.nodes}
        )
        with cluster.launch("run", 1) as job, cluster.launch("other", 1) as other:
            for launch, asked, step in (other, None, 1), (job, 1, 1), (job, 4, 4), (job, None, 5):
                found, restored = launch.restore_tensor(saved := tensor_of(step, (6, 9)), asked)
                assert found == step and (restored == saved).all()
            job.commit(6)
        cluster.restart("coordinator-0")
        assert cluster.steps("run") == [1, 5, 6]  # by the run's own retention, and with its kept step
        eventually(lambda: cluster.stored_serials("run") == {1, 5, 6})
        assert not list(tmp_path.glob("*/aside"))
