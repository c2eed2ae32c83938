"""Removing a whole run, and giving up a step that is lost."""

import secrets
from pathlib import Path

from commands import shardline, shardline_json
from harness import Cluster, eventually, tensor_of

from shardline import Admin
from shardline.rpc.auth.tokens import job_token


def lose_a_segment(cluster: Cluster, run: str, step: int) -> str:
    """Delete one fragment more than a segment of the step's data tolerates, and return that segment's id."""
    checkpoint = Admin(cluster.store).find(run, step)
    files = [path for path in cluster.fragments(run) if path.parent.name == str(checkpoint.serial)]
    segment = min({path.name[:16] for path in files} - {f"{each.id:016x}" for each in checkpoint.manifest})
    for path in [path for path in files if path.name.startswith(segment)][:3]:
        path.unlink()
    eventually(lambda: any(each.step == step and each.tolerates == -1 for each in cluster.listing(run)))
    return segment


def test_a_whole_run_goes_only_with_consent_and_when_nobody_uses_it(healthy: Cluster) -> None:
    run = secrets.token_hex(8)
    with healthy.launch(run, 2) as job:
        job.commit(1)
        job.commit(2)
        shardline(healthy, "keep", run, 1)
        assert "being written" in shardline(healthy, "rm", run, "--all", "--yes", exits=6)
    with healthy.launch(run, 2, read_only=True) as readers:
        readers.ranks[0].restore({})
        assert "being read" in shardline(healthy, "rm", run, "--all", "--yes", exits=6)
    said = shardline(healthy, "rm", run, "--all", exits=6)
    assert "Would remove step 1" in said and "--yes" in said
    for slip in ([], ["--yes"], [1, "--all", "--yes"], ["--all", "--lost", "--yes"]):
        shardline(healthy, "rm", run, *slip, exits=2)
    shardline(healthy, "rm", run, "--all", "--yes", exits=4, SHARDLINE_TOKEN=job_token(healthy.token))
    shardline(healthy, "rm", run, "--all", "--yes", "--dry-run")
    listed = shardline_json(healthy, "ls", run)
    assert [each["step"] for each in listed] == [1, 2] and 0 < listed[0]["committed_at"] < listed[1]["committed_at"]

    assert shardline_json(healthy, "rm", run, "--all", "--yes")["steps"] == [1, 2]
    eventually(lambda: not healthy.fragments(run))
    assert run not in [each.run for each in healthy.status().runs] and shardline_json(healthy, "ls", run) == []
    assert "has no checkpoint" in shardline(healthy, "rm", run, "--all", "--yes", exits=5)


def test_a_node_that_was_away_deletes_the_old_run_and_not_the_new_one_of_that_name(cluster: Cluster) -> None:
    with cluster.launch("run", 2, keep_last=9, keep_every=1) as job:
        job.commit(1)
        job.commit(2)
    cluster.until_full_width("run")
    cluster.local.kill("node-0")
    shardline(cluster, "rm", "run", "--all", "--yes")
    assert cluster.fragments("run", "node-0")

    with cluster.launch("run", 3) as job:
        assert job.restore_tensor(tensor_of(1))[0] is None
        job.commit(1, tensor_of(7))
    cluster.restart("node-0")
    eventually(lambda: cluster.stored_serials("run") == {3})
    cluster.assert_restores("run", 1, tensor_of(7))
    assert not cluster.listing("run")[0].kept


def test_a_removed_run_stays_removed_when_the_catalog_is_recovered_from_a_node_that_still_has_it(
    cluster: Cluster,
) -> None:
    with cluster.launch("run", 2) as job:
        job.commit(1)
    cluster.until_full_width("run")
    cluster.local.kill("node-0")
    shardline(cluster, "rm", "run", "--all", "--yes")
    cluster.local.kill("coordinator-0")
    cluster.local.start("node-0")
    cluster.restart("coordinator-0", emptied=True)
    shardline(cluster, "recover")
    assert cluster.steps("run") == []
    eventually(lambda: not cluster.fragments("run"))


def test_a_step_is_given_up_only_if_it_is_lost_and_not_if_it_is_out_of_reach(cluster: Cluster) -> None:
    with cluster.launch("run", 2) as job:
        job.commit(1)
        job.commit(2)
    cluster.until_full_width("run")
    shardline(cluster, "keep", "run", 2)
    assert "not known to be lost" in shardline(cluster, "rm", "run", 2, "--lost", "--yes", exits=6)
    away = ["node-0", "node-1", "node-2"]
    for node in away:
        cluster.local.kill(node)
    eventually(lambda: cluster.listing("run")[-1].tolerates == -1)
    assert "out of reach" in shardline(cluster, "rm", "run", 2, "--lost", "--yes", exits=6)
    for node in away:
        cluster.restart(node)
    cluster.until_full_width("run")

    lose_a_segment(cluster, "run", 2)
    shardline(cluster, "rm", "run", 1, 2, "--lost", "--yes", exits=6)
    assert "--yes" in shardline(cluster, "rm", "run", 2, "--lost", exits=6)
    assert cluster.steps("run") == [1, 2]
    shardline(cluster, "rm", "run", 2, "--lost", "--yes")
    eventually(lambda: cluster.stored_serials("run") == {1} and not cluster.status().problems)
    with cluster.launch("run", 2) as job:
        assert job.restore_tensor(tensor_of(1))[0] == 1
        job.commit(2)
    assert not cluster.listing("run")[-1].kept


def test_a_lost_step_holds_up_only_the_drains_of_nodes_that_may_have_some_of_what_is_lost(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=13) as cluster:
        with cluster.launch("old", 1) as job:
            job.commit(1)
        cluster.until_full_width("old")
        segment = lose_a_segment(cluster, "old", 1)
        holds = {
            node: any(path.name.startswith(segment) for path in cluster.fragments("old", node))
            for node in (each.name for each in cluster.status().nodes)
        }
        idle, dead, *_ = (node for node in holds if not holds[node])
        shardline(cluster, "drain", idle)
        holder = next(node for node in holds if holds[node])
        assert "give it up" in shardline(cluster, "drain", holder, exits=6)
        cluster.local.kill(dead)
        eventually(lambda: not all(each.up for each in cluster.status().nodes))
        assert dead in shardline(cluster, "rm", "old", 1, "--lost", "--yes", exits=6)
        Admin(cluster.store).drain(dead, wait=False)
        shardline(cluster, "rm", "old", 1, "--lost", "--yes")
        eventually(lambda: set(cluster.status().drained) == {idle, holder, dead})
        shardline(cluster, "status")
