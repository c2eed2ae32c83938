"""All nodes' disks go back to a backup of the leader's own term, and the catalog stays as it is."""

import contextlib
import re
import shutil

import pytest
from commands import shardline
from harness import PATIENCE, Cluster, eventually
from hosted import Hosted

from shardline import Admin
from shardline.coordinator.status.problems import disks_from_a_backup
from shardline.errors import CatalogLostError, UnavailableError
from shardline.protocol.operator_api import Deletion


def back_up(cluster, folder):
    nodes = [each.name for each in cluster.processes("node")]
    with cluster.frozen(*nodes):
        for name in nodes:
            shutil.copytree(cluster.folder(name), folder / name, ignore=shutil.ignore_patterns("*reserve*"))
    return nodes


def put_back(cluster, folder, nodes, coordinators=("coordinator-0",)):
    for name in *coordinators, *nodes:
        cluster.local.kill(name)
    for name in nodes:
        shutil.rmtree(cluster.folder(name))
        shutil.move(folder / name, cluster.folder(name))
    for name in *coordinators, *nodes:
        cluster.local.start(name)


def test_the_store_waits_for_an_operator_and_the_backup_s_steps_stay(tmp_path):
    with Cluster(tmp_path / "store") as cluster:
        with cluster.launch("run", 1, keep_last=1) as job:
            job.commit(1)
            nodes = back_up(cluster, tmp_path)
            job.commit(2)
        put_back(cluster, tmp_path, nodes)
        with pytest.raises(CatalogLostError):
            cluster.steps("run")
        assert cluster.stored_serials("run") == {1}
        cluster.restart("coordinator-0", emptied=True)
        shardline(cluster, "recover", "--timeout", PATIENCE)
        cluster.assert_restores("run", 1)


def test_a_leader_that_runs_on_deletes_nothing_either(tmp_path):
    def is_stopped():
        try:
            cluster.steps("run")
        except CatalogLostError:
            return True
        return False

    with Cluster(tmp_path / "store") as cluster:
        with cluster.launch("run", 1, keep_last=1) as job:
            job.commit(1)
            nodes = back_up(cluster, tmp_path)
            job.commit(2)
        put_back(cluster, tmp_path, nodes, coordinators=())
        eventually(is_stopped)
        cluster.restart("coordinator-0", emptied=True)
        shardline(cluster, "recover", "--timeout", PATIENCE)
        cluster.assert_restores("run", 1)


def test_a_backup_s_steps_stay_beside_one_current_disk(tmp_path):
    with Cluster(tmp_path / "store") as cluster:
        with cluster.launch("run", 1, keep_last=1) as job:
            job.commit(1)
            *nodes, current = back_up(cluster, tmp_path)
            job.commit(2)
        cluster.local.kill(current)
        put_back(cluster, tmp_path, nodes)
        eventually(lambda: f"{', '.join(nodes)} knows the last leader" in why_it_waits(cluster))
        cluster.local.start(current)
        eventually(lambda: "may come from a backup" in why_it_waits(cluster))
        cluster.local.kill(current)
        cluster.restart("coordinator-0", emptied=True)
        cluster.restart(current, emptied=True)
        shardline(cluster, "recover", "--force", "--timeout", PATIENCE)
        cluster.assert_restores("run", 1)


def test_the_advised_command_gives_a_backup_up(tmp_path):
    with Cluster(tmp_path / "store") as cluster:
        with cluster.launch("run", 1, keep_last=1) as job:
            job.commit(1)
            *nodes, current = back_up(cluster, tmp_path)
            job.commit(2)
        cluster.local.kill(current)
        put_back(cluster, tmp_path, nodes)
        eventually(lambda: f"{', '.join(nodes)} knows the last leader" in why_it_waits(cluster))
        cluster.local.start(current)
        eventually(lambda: "may come from a backup" in why_it_waits(cluster))
        advice = re.findall("`shardline (.*?)`", str(disks_from_a_backup("run")))[-1]
        shardline(cluster, *advice.split(), "--timeout", PATIENCE)
        assert cluster.steps("run") == [2]


def test_an_old_and_an_empty_disk_stop_nothing_if_no_step_is_at_stake(tmp_path):
    with Cluster(tmp_path / "store") as cluster:
        with cluster.launch("run", 1) as job:
            job.commit(1)
        *nodes, emptied = back_up(cluster, tmp_path)
        cluster.assert_restores("run", 1)  # this changes the run's record
        shutil.rmtree(tmp_path / emptied)
        (tmp_path / emptied).mkdir()
        put_back(cluster, tmp_path, [*nodes, emptied])
        cluster.assert_restores("run", 1)


def test_a_retired_step_is_at_stake_even_while_a_reader_has_it_pinned(tmp_path):
    with Cluster(tmp_path / "store") as cluster, contextlib.ExitStack() as reading:
        with cluster.launch("run", 1, keep_last=1) as job:
            job.commit(1)
            *nodes, emptied = back_up(cluster, tmp_path)
            reading.enter_context(cluster.launch("run", 1, read_only=True).ranks[0].pin(1))
            job.commit(2)
        shutil.rmtree(tmp_path / emptied)
        (tmp_path / emptied).mkdir()
        put_back(cluster, tmp_path, [*nodes, emptied])
        eventually(lambda: "may come from a backup" in why_it_waits(cluster))
        cluster.restart("coordinator-0", emptied=True)
        shardline(cluster, "recover", "--force", "--timeout", PATIENCE)
        cluster.assert_restores("run", 1)


def why_it_waits(cluster):
    with pytest.raises(UnavailableError) as caught:
        Admin(cluster.store, cluster.token, 1).checkpoints("run")
    return str(caught.value)


def test_recover_asks_before_it_deletes_the_backup_of_a_removed_run(tmp_path):
    with Cluster(tmp_path / "store") as cluster:
        with cluster.launch("run", 1) as job:
            job.commit(1)
            nodes = back_up(cluster, tmp_path)
            job.commit(2)
        shardline(cluster, "rm", "run", "--all", "--yes")
        put_back(cluster, tmp_path, nodes)
        with pytest.raises(CatalogLostError):
            cluster.steps("run")
        plan = Admin(cluster.store, cluster.token, PATIENCE).recover()
        assert (plan.is_done, plan.deletions) == (False, [Deletion("run", 1)])
        assert cluster.stored_serials("run") == {1}


def test_the_store_waits_for_an_operator_if_the_backup_lacks_only_the_removal(tmp_path):
    with Cluster(tmp_path / "store") as cluster:
        with Hosted(tmp_path / "folder", tmp_path / "logs") as folder, folder.launch("run", 1, hosts=1) as job:
            job.commit(1)
        Admin(folder.store).copy("run", to=cluster.store, token=cluster.token)  # no launch changes the record later
        nodes = back_up(cluster, tmp_path)
        shardline(cluster, "rm", "run", "--all", "--yes")
        put_back(cluster, tmp_path, nodes)
        with pytest.raises(CatalogLostError):
            cluster.steps("run")
