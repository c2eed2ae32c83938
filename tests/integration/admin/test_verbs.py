"""The operator's verbs, on a running store."""

import contextlib
import os
import secrets
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import pytest
from commands import argv, serving, shardline, shardline_json
from harness import PATIENCE, Cluster, eventually, in_background, outcome_of
from proxy import PUT, before_nodes, holding
from run_record import Writer, reasons_of, steps_of

from shardline import Outcome
from shardline.coordinator.records import rules
from shardline.format.records import Run
from shardline.local.ports import Ports


def nodes_of(cluster: Cluster) -> dict[str, Any]:
    return {node.name: node for node in cluster.status().nodes}


@contextlib.contextmanager
def extra_node(cluster: Cluster, name: str, folder: Path) -> Iterator[None]:
    address = f"127.0.0.1:{cluster.closing(Ports()).claim_any()}"
    with serving(cluster, "node", "--dir", folder, "--name", name, "--domain", name, "--listen", address):
        eventually(lambda: name in (nodes := nodes_of(cluster)) and nodes[name].up)
        yield


def test_status_shows_nodes_a_straggling_host_a_pin_and_repair(cluster: Cluster) -> None:
    with cluster.launch("run", 4) as job, cluster.launch("run", 2, site="reader", read_only=True) as readers:
        job.commit(1)
        cluster.until_full_width("run")
        readers.ranks[0].restore({})
        with cluster.frozen(cluster.agent("host-1")):
            saves = job.begin(2)
            eventually(lambda: shardline_json(cluster, "status")["saves"])
            cluster.local.kill("node-3")
            eventually(lambda: shardline_json(cluster, "status")["repair"]["tolerates"] == 1)
            status, text = shardline_json(cluster, "status"), shardline(cluster, "status")
        assert outcome_of(saves) == Outcome("committed")
    assert [node["up"] for node in status["nodes"]] == [True, True, True, False, True, True]
    assert all(0 < node["free_bytes"] < node["total_bytes"] for node in status["nodes"])
    assert (status["saves"][0]["step"], status["saves"][0]["slowest_hosts"][0]["host"]) == (2, "host-1")
    assert [(pin["run"], pin["step"]) for pin in status["pins"]] == [("run", 1)]
    assert status["repair"]["lacking"] == status["repair"]["homeless"] == 3
    for words in ("5 of 6 nodes", "DOWN", "Saving: step 2", "host-1 (ranks 2, 3)", "Pinned: step 1", "3 fragments"):
        assert words in text


def test_rm_refuses_the_latest_the_kept_and_the_read_and_otherwise_frees_the_space(healthy: Cluster) -> None:
    run = secrets.token_hex(8)
    with healthy.launch(run, 2, keep_last=9) as job:
        for step in (10, 20, 30, 40, 5):
            job.commit(step)
        shardline(healthy, "keep", run, 20)
        job.ranks[0].restore({}, step=30)
        for step, why in [(5, "is the latest"), (20, "is kept"), (30, "is being read")]:
            for options in ([], ["--dry-run"]):
                assert why in shardline(healthy, "rm", run, 10, step, *options, exits=6)
        assert "no step 11" in shardline(healthy, "rm", run, 10, 11, exits=5)
        assert "Would remove step 40" in shardline(healthy, "rm", run, 10, 40, "--dry-run")
        assert healthy.steps(run) == [10, 20, 30, 40, 5]
        assert shardline_json(healthy, "rm", run, 10, 40)["steps"] == [10, 40]
    assert healthy.steps(run) == [20, 30, 5]
    eventually(lambda: healthy.stored_serials(run) == {2, 3, 5})
    healthy.assert_restores(run, 30, named=True)


def test_kept_steps_outlast_retention_later_launches_and_a_lost_catalog(cluster: Cluster) -> None:
    with cluster.launch("run", 2, keep_last=2, keep_every=4) as job:
        for step in range(1, 11):
            job.commit(step)
            if step == 2:
                shardline(cluster, "keep", "run", 1)
    assert [(each.step, each.kept) for each in cluster.listing("run")] == [(1, 1), (4, 1), (8, 1), (9, 0), (10, 0)]
    shardline(cluster, "keep", "run", 4, "--undo")
    cluster.restart("coordinator-0", emptied=True)
    assert "shardline recover" in shardline(cluster, "status", "--timeout", PATIENCE, exits=8)
    assert shardline_json(cluster, "recover") == {"recovered": ["run"]}
    with cluster.launch("run", 2, keep_every=0) as job:
        assert job.each(lambda ckpt: ckpt.restore({})) == [10, 10]
        job.commit(12)
        job.commit(13)
    assert cluster.steps("run") == [1, 8, 12, 13]
    cluster.assert_restores("run", 1, named=True)


def test_a_run_that_keeps_too_many_steps_is_warned_and_still_commits() -> None:
    job = Writer(run := Run("run"), keep_last=1, keep_every=5).commit(0)

    def fill_up_to(count: int) -> None:
        first, run.next_serial = run.checkpoints[0], run.next_serial + count
        run.checkpoints = [msgspec.structs.replace(first, serial=each, step=5 * each) for each in range(count)]
        run.kept_steps, run.periodic_steps = steps_of(run), steps_of(run)

    fill_up_to(10_000)
    job.commit(50_000, 50_001)
    assert reasons_of(run)[50_000] == ["keep_every"]
    fill_up_to(40_000)
    job.commit(200_000)
    assert (steps_of(run)[-1], len(run.kept_steps)) == (200_000, 40_000)
    assert "`keep_every` was not obeyed" in rules.outcomes(run.launches[0])[0].warnings[0]
    rules.set_kept(run, 200_000, True)
    assert rules.is_protected(run, 200_000)


def test_verify_reads_every_byte_and_finds_rot_even_in_parity(cluster: Cluster) -> None:
    with cluster.launch("run", 2) as job:
        job.commit(1)
    cluster.until_full_width("run")
    found, fragments = shardline_json(cluster, "verify", "run"), cluster.fragments("run")
    assert (found["bytes_read"], found["tolerates"]) == (sum(path.stat().st_size for path in fragments), 2)

    def rot(path: Path) -> None:
        data = bytearray(path.read_bytes())
        data[-17] ^= 1  # the last byte before the checksums
        with path.open("r+b") as file:
            file.write(data)

    largest = max(fragments, key=lambda path: path.stat().st_size).stem
    stripe = sorted((path for path in fragments if path.stem == largest), key=lambda path: path.suffix)
    with holding(before_nodes(cluster), b"Rebuild"):  # or the scrub might have it mended first
        rot(stripe[5])
        said = shardline(cluster, "verify", "run", exits=7)
    assert "1 fragments are damaged" in said and "can be restored" in said
    cluster.until_full_width("run")
    assert "All is intact" in shardline(cluster, "verify", "run", "--step", 1)
    with cluster.frozen(*(node.name for node in cluster.processes("node"))):
        for path in stripe[:3]:
            rot(path)
    assert "may not be restorable" in shardline(cluster, "verify", "run", exits=7)


def test_retention_spares_a_step_that_is_being_verified(cluster: Cluster) -> None:
    nodes = before_nodes(cluster)
    with cluster.launch("run", 2, keep_last=1) as job:
        job.commit(1)
        cluster.until_full_width("run")
        with holding(nodes, b"Inspect") as inspections:
            verifying = in_background(lambda: shardline(cluster, "verify", "run"))
            inspections.wait()
            job.commit(2)
        assert "of step 1 of run.\nAll is intact" in verifying.result(PATIENCE)
    eventually(lambda: cluster.stored_serials("run") == {2})


def test_a_node_added_to_a_running_store_takes_its_share(cluster: Cluster, tmp_path: Path) -> None:
    with cluster.launch("run", 2) as job, extra_node(cluster, "new", tmp_path / "new"):
        for step in range(1, 6):
            job.commit(step)
        cluster.listing("run")  # polls the nodes
        taken = [node.bytes_in for node in nodes_of(cluster).values()]
        assert len(taken) == 7 and min(taken) > 0.75 * max(taken)
        cluster.assert_restores("run", 5)


def test_a_node_is_drained_under_saves_with_no_loss_of_redundancy(cluster: Cluster, tmp_path: Path) -> None:
    with cluster.launch("run", 2, keep_every=1) as job:
        job.commit(1)
        cluster.until_full_width("run")
        assert "no other node to go to" in shardline(cluster, "drain", "node-2", exits=6)
        assert "less redundancy" in shardline(cluster, "drain", "node-3", exits=6)
        assert cluster.listing("run")[0].tolerates == 2
        shardline(cluster, "drain", "node-2", "--undo")
        assert not nodes_of(cluster)["node-2"].draining
        shardline(cluster, "drain", "node-2", exits=6)
        with extra_node(cluster, "new", tmp_path / "new"):
            draining, step = in_background(lambda: shardline_json(cluster, "drain", "node-2")), 1
            while not draining.done():
                if step < 8:
                    job.commit(step := step + 1)
                assert cluster.listing("run")[0].tolerates == 2
            assert draining.result() == {"node": "node-2", "drained": True}
            eventually(lambda: not cluster.fragments("run", "node-2"))
            cluster.until_full_width("run")
            cluster.restart("coordinator-0")
            assert "node-2" not in nodes_of(cluster)
            assert "another --name" in shardline(cluster, "drain", "node-2", "--undo", exits=6)
            for name in ("node-0", "node-1"):
                cluster.local.kill(name)
            for each in (1, step):
                cluster.assert_restores("run", each, named=True)


def test_a_node_is_drained_after_its_replacement_has_taken_saves(cluster: Cluster, tmp_path: Path) -> None:
    with cluster.launch("run", 2, keep_every=1) as job, extra_node(cluster, "new", tmp_path / "new"):
        for step in range(1, 4):
            job.commit(step)
        assert any((tmp_path / "new" / "saves" / "run").glob("*/*"))
        assert "is drained" in shardline(cluster, "drain", "node-2")
        for name in ("node-0", "node-1", "node-2"):
            cluster.local.kill(name)
        for step in range(1, 4):
            cluster.assert_restores("run", step, named=True)


def test_a_draining_node_stays_while_a_save_in_flight_has_fragments_on_it(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=7) as cluster, cluster.launch("run", 1, keep_last=1) as job:
        nodes = before_nodes(cluster)
        with holding(nodes[1:], PUT):
            saves = job.begin(1)
            eventually(lambda: cluster.fragments("run", "node-0"))
            cluster.listing("run")  # polls the nodes
            with pytest.raises(subprocess.TimeoutExpired):
                subprocess.run(argv(cluster, "drain", "node-0"), timeout=6)
            assert cluster.fragments("run", "node-0")
        assert outcome_of(saves) == Outcome("committed")
        assert "no other node to go to" in shardline(cluster, "drain", "node-0", exits=6)  # step 1 is 5+2
        job.commit(2)
        eventually(lambda: "node-0" not in nodes_of(cluster))
        cluster.until_full_width("run")


def test_a_drain_that_waits_for_a_node_does_not_keep_repair_from_restoring_the_margin(cluster: Cluster) -> None:
    with cluster.launch("run", 2, keep_last=4) as job:
        for step in range(1, 5):
            job.commit(step)
    cluster.until_full_width("run")
    shardline(cluster, "drain", "node-2", exits=6)
    lost = len(cluster.fragments("run", "node-4"))
    cluster.restart("node-4", emptied=True)
    eventually(lambda: len(cluster.fragments("run", "node-4")) == lost)
    cluster.until_full_width("run")


def test_drain_bears_with_the_moment_in_which_its_node_is_leaving(cluster: Cluster) -> None:
    with holding(before_nodes(cluster), b"drained\x91") as copies:  # the record that has one name in that list
        draining = in_background(lambda: shardline(cluster, "drain", "node-0"))
        copies.wait()
        time.sleep(3)  # the command looks once a second
    assert "is drained" in draining.result(PATIENCE)


def test_a_dead_node_is_drained_and_its_disk_is_left_alone_if_it_returns(cluster: Cluster, tmp_path: Path) -> None:
    with cluster.launch("run", 2) as job:
        job.commit(1)
    cluster.local.kill("node-4")
    with extra_node(cluster, "new", tmp_path / "new"):
        assert "is drained" in shardline(cluster, "drain", "node-4")
        assert cluster.listing("run")[0].tolerates == 2
        cluster.local.start("node-4")
        eventually(lambda: "node-4 is drained" in cluster.log("node-4"))
        assert cluster.fragments("run", "node-4") and "node-4" not in nodes_of(cluster)


VERBS = [["status"], ["ls"], ["verify", "a"], ["rm", "a", 1], ["keep", "a", 1], ["drain", "a"], ["recover"]]


def test_a_name_that_is_not_text_is_bad_input(healthy: Cluster) -> None:
    assert "cannot name a run" in shardline(healthy, "show", os.fsdecode(b"\xff"), exits=2)
    assert "is not utf-8" in shardline(healthy, "drain", os.fsdecode(b"\xff"), exits=2)


def test_exporting_a_mistyped_name_begins_no_run(healthy: Cluster, tmp_path: Path) -> None:
    """Its record would stay for good, on every node and in the metrics."""
    assert "has no checkpoint" in shardline(healthy, "export", "mistyped", tmp_path, exits=5)
    assert not list(healthy.local.dir.glob("node-*/notes/run.mistyped"))


@pytest.mark.parametrize("words", VERBS, ids=lambda words: str(words[0]))
def test_trouble_has_its_exit_code_and_no_traceback(healthy: Cluster, words: list[object]) -> None:
    assert "SHARDLINE_TOKEN" in shardline(healthy, *words, exits=4, SHARDLINE_TOKEN="wrong")
    if len(words) > 1:
        assert "`shardline " in shardline(healthy, *words, exits=5)
    needs_servers = words[0] in ("drain", "recover")  # "nonsense" names a folder
    for store, code in [("127.0.0.1:7000", 2), ("nonsense", 2 if needs_servers else 5), ("shardline://127.0.0.1:1", 3)]:
        done = subprocess.run(
            [*argv(healthy, *words, "--timeout", 0), "--store", store], capture_output=True, text=True
        )
        assert (done.returncode, done.stderr.count("\n")) == (code, 1), done.stderr
