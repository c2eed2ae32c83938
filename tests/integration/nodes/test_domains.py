"""The disks of one server fail together, and whatever counts nodes for safety counts failure domains."""

import os
import shutil
import subprocess
import sys
from collections import Counter, defaultdict
from pathlib import Path

import pytest
from commands import shardline, shardline_json
from harness import COMMITTED, PATIENCE, Cluster, eventually, outcome_of, tensor_of
from proxy import FIRST_COMMIT, PUT, Proxy, before_nodes, holding

from integration.admin.test_up import up, up_command
from integration.leader.test_recover import assert_stopped, copy_catalog, replace_catalog

WHOLE = tensor_of(1, (2048, 5000))


def nodes_in(cluster: Cluster, *domains: int) -> list[str]:
    return [node.name for node in cluster.processes("node") if node.domain in {f"domain-{each}" for each in domains}]


def kill(cluster: Cluster, names: list[str]) -> None:
    for name in names:
        cluster.local.kill(name)


def tolerates(cluster: Cluster) -> list[int | None]:
    return [each.tolerates for each in cluster.listing("run")]


def fragments_in_fullest_domain(cluster: Cluster) -> int:
    counts = defaultdict[str, Counter[str | None]](Counter)
    for node in cluster.processes("node"):
        for path in cluster.fragments("run", node.name):
            counts[path.name.split("-")[0]][node.domain] += 1
    return max(max(each.values()) for each in counts.values())


def move(cluster: Cluster, name: str, domain: str) -> None:
    """Start a node again in another domain."""
    node = cluster.local.process(name)
    node.argv[node.argv.index("--domain") + 1] = node.domain = domain
    cluster.restart(name)
    expected = name, True, domain
    eventually(lambda: expected in [(each.name, each.up, each.domain) for each in cluster.status().nodes])


def test_up_deals_its_nodes_into_domains(tmp_path: Path) -> None:
    with up(tmp_path, "--nodes", "4", "--domains", "2") as (_, cluster):
        nodes = [each for each in cluster["processes"] if each["role"] == "node"]
        assert sorted(Counter(node["domain"] for node in nodes).values()) == [2, 2]
        assert all(node["argv"][node["argv"].index("--domain") + 1] == node["domain"] for node in nodes)
    refused = subprocess.run(up_command(tmp_path, "--nodes", "4", "--domains", "5"), capture_output=True, text=True)
    assert refused.returncode and "lower --domains" in refused.stderr


@pytest.mark.parametrize(
    ("nodes", "domains", "margin", "later"), [(18, 6, 2, 0), (9, 3, 1, 0), (6, 2, 1, 0), (5, 3, 1, 1)]
)
def test_a_checkpoint_survives_as_many_domains_as_it_is_said_to(
    tmp_path: Path, nodes: int, domains: int, margin: int, later: int
) -> None:
    """The uneven store codes 1+1, so repair has a third domain in which to bring the margin back."""
    with Cluster(tmp_path, nodes=nodes, domains=domains) as cluster:
        with cluster.launch("run", 4) as job:
            job.commit(1, WHOLE)
        eventually(lambda: tolerates(cluster) == [margin] and cluster.status().repair.tolerates == margin)
        assert shardline_json(cluster, "verify", "run")["tolerates"] == margin
        kill(cluster, nodes_in(cluster, *range(margin)))
        if 2 * margin == domains:
            cluster.give_up_lost_voters()
        cluster.assert_restores("run", 1, WHOLE)
        eventually(lambda: tolerates(cluster) == [later])


def test_with_few_domains_any_two_disks_may_go_as_well(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=6, domains=3) as cluster:
        with cluster.launch("run", 4) as job:
            job.commit(1, WHOLE)
        assert shardline_json(cluster, "show", "run")["segments"].keys() == {"4+2"}
        kill(cluster, ["node-0", "node-1"])
        cluster.give_up_lost_voters()  # they were two of the three
        cluster.assert_restores("run", 1, WHOLE)


def test_a_commit_while_one_domain_is_down_survives_the_loss_of_another(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=9, domains=3) as cluster:
        kill(cluster, [*nodes_in(cluster, 0), nodes_in(cluster, 1)[-1]])
        with cluster.launch("run", 4) as job:
            job.commit(1, WHOLE)
            kill(cluster, nodes_in(cluster, 2))
            cluster.give_up_lost_voters()
            cluster.assert_restores("run", 1, WHOLE)
            outcome = job.save_tensor(2)
        assert outcome.status == "failed" and "different failure domains" in outcome.reason
        assert "Fewer than two failure domains" in cluster.status().problems[0].cause


def test_nodes_on_one_machine_commit_nothing_say_why_and_still_serve_what_they_have(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=3) as cluster, cluster.launch("run", 1) as job:
        job.commit(1)
        job.commit(2)
        for node in cluster.processes("node"):
            move(cluster, node.name, "one-server")
        outcome = job.save_tensor(3)
        assert outcome.status == "failed"
        assert "--domain" in outcome.reason and "one-server" in outcome.reason
        assert "--domain" in shardline(cluster, "status", exits=9)
        assert "--domain" in shardline(cluster, "drain", "node-0", exits=6)
        assert tolerates(cluster) == [0, 0]
        shardline(cluster, "rm", "run", 1)
        cluster.assert_restores("run", 2)
        for node in cluster.processes("node"):
            move(cluster, node.name, node.name)
        job.commit(4)


def test_a_new_store_of_one_domain_starts_and_refuses_saves(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=3, domains=1) as cluster, cluster.launch("run", 1) as job:
        assert "--domain" in job.save_tensor(1).reason
        assert not cluster.fragments("run")


def test_the_commit_check_counts_the_domains_that_nodes_are_in_by_then(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=3) as cluster:
        nodes = before_nodes(cluster)
        with cluster.launch("run", 1) as job:
            with holding(nodes, PUT, let_pass=1) as manifest:
                saves = job.begin(1)
                manifest.wait(len(nodes))
                move(cluster, "node-1", "node-0")
            assert "could not survive the loss of another failure domain" in outcome_of(saves).reason


def test_a_commit_is_not_reported_before_two_domains_have_stored_it(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=4, domains=2) as cluster:
        second_domain = before_nodes(cluster)[1::2]
        with cluster.launch("run", 1) as job:
            with holding(second_domain, FIRST_COMMIT) as record_copies:
                (save,) = job.begin(1)
                record_copies.wait(2)
                with pytest.raises(TimeoutError):
                    save.wait(5)
            assert outcome_of([save]) == COMMITTED


@pytest.mark.parametrize("fate", ["silent", "emptied"])
@pytest.mark.parametrize("catalog", ["kept", "rolled back", "lost"])
def test_a_leader_begins_and_recovers_without_a_whole_domain(tmp_path: Path, fate: str, catalog: str) -> None:
    with Cluster(tmp_path / "store", nodes=6, domains=3) as cluster:
        with cluster.launch("run", 1) as job:
            job.commit(1)
            copy_catalog(cluster, tmp_path / "copy")
            job.commit(2)
        first, *rest = gone = nodes_in(cluster, 0)
        kill(cluster, ["coordinator-0", *gone])  # or it might begin to move the seat between two kills
        if fate == "emptied":
            shutil.rmtree(cluster.folder(first))
            cluster.local.start(first)
        if catalog == "kept":
            cluster.local.start("coordinator-0")
        else:
            replace_catalog(cluster, tmp_path / "copy" if catalog == "rolled back" else None)
            assert_stopped(cluster)
            assert "3 of the 3 voters" in shardline(cluster, "recover", "--timeout", 4, exits=3)
            shardline(cluster, "recover", "--force", "--timeout", PATIENCE / 2)
        cluster.assert_restores("run", 2)
        assert {node.domain for node in cluster.status().nodes if node.name in rest} == {"domain-0"}


def test_a_lost_disk_is_rebuilt_and_drained_within_its_domain(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=12, domains=6) as cluster:
        with cluster.launch("run", 4, keep_last=4) as job:
            for step in range(1, 5):
                job.commit(step)
        cluster.until_full_width("run")
        cluster.local.kill("node-0")
        for name in ("node-0", "node-1"):
            assert cluster.fragments("run", name)
            assert "is drained" in shardline(cluster, "drain", name)
        shutil.rmtree(cluster.folder("node-0"))
        eventually(lambda: not cluster.fragments("run", "node-1"))
        assert tolerates(cluster) == [2] * 4
        # The other five domains have idle disks, but a second fragment in one of them would lower the margin.
        assert "no other node to go to" in shardline(cluster, "drain", "node-6", exits=6)
        assert "less redundancy" in shardline(cluster, "drain", "node-7", exits=6)


def test_a_checkpoint_from_before_domains_is_reported_truly_and_then_spread(tmp_path: Path) -> None:
    """Its 8+2 lies on neighbouring nodes, which then turn out to be the disks of a few servers."""
    with Cluster(tmp_path, nodes=15) as cluster:
        with cluster.launch("run", 4) as job:
            job.commit(1, WHOLE)
        cluster.until_full_width("run")
        for number, node in enumerate(cluster.processes("node")):
            node.domain = f"domain-{number // 3}"
            node.argv += ["--domain", node.domain]
        assert fragments_in_fullest_domain(cluster) == 3
        kill(cluster, [node.name for node in cluster.processes("node")])
        nodes = [cluster.closing(Proxy(node.port, cluster.token)) for node in cluster.processes("node")]
        with holding(nodes, b"Rebuild"):
            for node, proxy in zip(cluster.processes("node"), nodes, strict=True):
                node.argv += ["--advertise", proxy.address]
                cluster.local.start(node.name)
            addresses = {proxy.address for proxy in nodes}
            eventually(lambda: {node.address for node in cluster.status().nodes if node.up} == addresses)
            assert tolerates(cluster) == [0]
            assert shardline_json(cluster, "verify", "run")["tolerates"] == 0
        eventually(lambda: tolerates(cluster) == [1] and not cluster.status().repair.lacking)
        kill(cluster, nodes_in(cluster, 2))
        cluster.assert_restores("run", 1, WHOLE)


@pytest.mark.parametrize("option", [(), ("--domain", "")], ids=["absent", "empty"])
def test_a_node_does_not_guess_its_domain(tmp_path: Path, option: tuple[str, ...]) -> None:
    words = "node", "--dir", tmp_path / "node", "--store", "shardline://127.0.0.1:1", "--listen", "127.0.0.1:0"
    command, env = [sys.executable, "-m", "shardline", *words, *option], os.environ | {"SHARDLINE_TOKEN": "t" * 32}
    refused = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE, env=env | {"TERM": "dumb"})
    assert refused.returncode == 2 and "--domain" in refused.stderr and not any(tmp_path.iterdir())
