"""A node whose disk is slow, hung, full or failing still answers the network. It must hold up nobody for long.

`pytest -rP tests/integration/nodes/test_sick_disks.py` shows how long each outage lasted.
"""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from commands import shardline
from harness import COMMITTED, Cluster, eventually, outcome_of
from proxy import PUT, before_nodes, holding

from integration.admin.test_monitoring import scrape

OUTAGE_SECONDS = 30
FAULTS = {
    "hung writes": "hung",
    "hung fsync": "hung",
    "hung reads": "unreadable",
    "hung altogether": "unreadable",
    "failing altogether": "unreadable",
    "read-only": "failing",
    "failing fsync": "failing",
    "full": "full",
    "slow": "slow",
}
"""What the store should say of each ailment of sick_node.py."""


class Disks:
    """Starts some nodes again, on disks that can be made sick."""

    def __init__(self, cluster: Cluster, ailments: dict[str, str]) -> None:
        self._cluster, self._ailments = cluster, ailments
        self._switches = {name: cluster.local.dir / f"{name}.ailment" for name in ailments}
        self.heal()
        for name, switch in self._switches.items():
            argv, script = cluster.local.process(name).argv, Path(__file__).parents[2] / "support" / "sick_node.py"
            argv[1 : argv.index("node")] = [str(script), str(switch)]
            cluster.local.kill(name)
        eventually(lambda: sum(not node.up for node in cluster.status().nodes) == len(ailments))
        for name in ailments:
            cluster.local.start(name)
        cluster.until_nodes_are_up()

    def sicken(self) -> None:
        for name, switch in self._switches.items():
            switch.write_text(self._ailments[name])

    def heal(self) -> None:
        for switch in self._switches.values():
            switch.write_text("")

    def until_reported(self) -> None:
        expected = {name: FAULTS[ailment] for name, ailment in self._ailments.items()}
        eventually(lambda: expected.items() <= self._faults().items())
        said = " ".join(shardline(self._cluster, "status").split())
        metrics = scrape(self._cluster.local.process("coordinator-0").metrics_port)
        for name, fault in expected.items():
            assert f"Warning: The disk of {name} " in said
            assert ("shardline rm" if fault == "full" else f"shardline drain {name}") in said
            assert metrics[f"node_disk_fault {fault} {name}"] == 1
            assert "node_disk_wait_seconds" in scrape(self._cluster.local.process(name).metrics_port)

    def until_well(self) -> None:
        eventually(lambda: not self._faults() and all(node.up for node in self._cluster.status().nodes))

    def _faults(self) -> dict[str, str]:
        return {node.name: node.disk_fault.kind for node in self._cluster.status().nodes if node.disk_fault}


def on_first_nodes(*ailments: str) -> dict[str, str]:
    return {f"node-{number}": ailment for number, ailment in enumerate(ailments)}


@contextlib.contextmanager
def timed(what: str) -> Iterator[None]:
    began = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - began:.1f} s")


@pytest.fixture
def mostly_well(tmp_path: Path, ailments: tuple[str, ...]) -> Iterator[Cluster]:
    """A store in which the disks without those ailments are a majority."""
    with Cluster(tmp_path, nodes=max(6, 2 * len(ailments) + 1)) as cluster:
        yield cluster


@pytest.mark.parametrize(
    "ailments",
    [
        ("hung fsync", "read-only"),
        ("hung writes", "hung altogether"),
        ("slow", "slow"),
        ("slow", "full", "failing fsync"),
        ("hung writes",) * 4,
    ],
    ids=", ".join,
)
def test_saves_go_around_sick_disks_which_are_named_and_used_again_when_well(
    mostly_well: Cluster, ailments: tuple[str, ...]
) -> None:
    disks = Disks(cluster := mostly_well, on_first_nodes(*ailments))
    with cluster.launch("run", 4, hosts=4, keep_last=1, save_deadline=OUTAGE_SECONDS) as job:
        disks.sicken()
        for step in range(3):
            with timed(f"commit {step}"):
                job.commit(step)
        disks.until_reported()
        with timed("restore"):
            cluster.assert_restores("run", 2)
        disks.heal()
        with timed("recovery"):
            disks.until_well()
        job.commit(3)
    cluster.until_full_width("run")
    for name in ("node-4", "node-5"):
        cluster.local.kill(name)
    cluster.assert_restores("run", 3)


@pytest.mark.parametrize(("ailment", "cause"), [("hung writes", "finished no write"), ("read-only", "Read-only")])
def test_with_one_healthy_disk_a_save_fails_with_the_cause_and_restores_go_on(
    cluster: Cluster, ailment: str, cause: str
) -> None:
    disks = Disks(cluster, on_first_nodes(*[ailment] * 5))
    with cluster.launch("run", 4, hosts=4, save_deadline=OUTAGE_SECONDS) as job:
        job.commit(1)
        disks.sicken()
        # A disk counts as hung after 20 s. With the recovery and the writers' patience, that is the whole deadline.
        eventually(lambda: any(each.code == "too_few_witnesses" for each in cluster.status().problems))
        waiting = job.begin(2)
        cluster.give_up_lost_voters()
        for step in (2, 3):
            with timed(f"failure {step}"):
                outcome = outcome_of(waiting) if step == 2 else job.save_tensor(step)
            assert outcome.status == "failed"
            assert "The disk of node-" in outcome.reason and cause in outcome.reason
        assert "do not: node-0, node-1" in " ".join(shardline(cluster, "status", exits=9).split())
        with timed("restore"):
            cluster.assert_restores("run", 1)
        disks.heal()
        with timed("from healing to a commit"):
            eventually(lambda: not cluster.status().problems)
            assert job.save_tensor(4) == COMMITTED


@pytest.mark.parametrize("ailments", [("hung reads",) * 2, ("hung altogether", "failing altogether")], ids=", ".join)
def test_disks_that_cannot_be_read_are_read_around_and_not_counted_on(
    cluster: Cluster, ailments: tuple[str, ...]
) -> None:
    disks = Disks(cluster, on_first_nodes(*ailments))
    with cluster.launch("run", 4, hosts=4, save_deadline=OUTAGE_SECONDS) as job:
        job.commit(1)
        cluster.until_full_width("run")
        disks.sicken()
        with timed("restore"):
            cluster.assert_restores("run", 1)
        with timed("until reported"):
            disks.until_reported()
        assert [each.tolerates for each in cluster.listing("run")] == [0]
        with timed("commit"):
            job.commit(2)
    with cluster.frozen("node-5"):
        cluster.give_up_lost_voters()
        cluster.assert_restores("run", 2)
    disks.heal()
    with timed("recovery"):
        cluster.until_full_width("run")


@pytest.mark.parametrize("ailment", ["read-only", "hung writes"])
def test_repair_chooses_a_node_that_can_write(tmp_path: Path, ailment: str) -> None:
    """The first domain has node-0, node-5 and node-10. Every stripe has a fragment on one of them."""
    with Cluster(tmp_path, nodes=11, domains=5) as cluster:
        disks = Disks(cluster, {"node-5": ailment})
        with cluster.launch("run", 4, hosts=4, keep_last=12) as job:
            for step in range(12):
                job.commit(step)
        cluster.until_full_width("run")
        assert len(cluster.fragments("run", "node-0")) > 8
        disks.sicken()
        cluster.local.kill("node-0")
        with timed("repair"):
            eventually(lambda: cluster.status().repair.lacking)
            cluster.until_full_width("run")
        cluster.local.kill("node-10")
        assert "no other node to go to" in shardline(cluster, "drain", "node-10", exits=6)


def test_a_drain_ends_beside_a_read_only_node_that_has_duplicates_of_its_fragments(tmp_path: Path) -> None:
    """The first domain has node-0 and node-5."""
    with Cluster(tmp_path, nodes=6, domains=5) as cluster:
        disks = Disks(cluster, {"node-5": "read-only"})
        cluster.local.kill("node-5")
        eventually(lambda: not all(node.up for node in cluster.status().nodes))
        with cluster.launch("run", 2) as job:
            job.commit(1)
        cluster.until_full_width("run")
        cluster.local.start("node-5")
        cluster.local.kill("node-0")
        eventually(lambda: len(cluster.fragments("run", "node-5")) == len(cluster.fragments("run", "node-0")) > 0)
        cluster.until_full_width("run")
        cluster.local.start("node-0")
        cluster.until_nodes_are_up()
        disks.sicken()
        shardline(cluster, "drain", "node-0")
        eventually(lambda: not cluster.fragments("run", "node-0"))
        cluster.until_full_width("run")
        cluster.assert_restores("run", 1)


def test_a_save_that_loses_two_machines_fails_soon_and_names_them(cluster: Cluster) -> None:
    """A machine that is off refuses no connection. It is as silent as a process that is paused."""
    nodes = before_nodes(cluster)
    with cluster.launch("run", 1) as job, holding(nodes, PUT, let_pass=1) as manifest:
        (save,) = job.begin(1)
        manifest.wait(len(nodes))
        with cluster.frozen("node-1", "node-4"):
            manifest.release()
            with timed("failure"):
                outcome = save.wait(OUTAGE_SECONDS)
            assert outcome.status == "failed" and "node-1, node-4" in outcome.reason
            with timed("the next commit"):
                assert outcome_of(job.begin(2)) == COMMITTED
