"""Metrics, alert rules and logs."""

import json
import os
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

import pytest
from commands import serving, shardline, shardline_json
from harness import PATIENCE, Cluster, eventually, outcome_of, tensor_of
from prometheus_client.parser import text_string_to_metric_families
from proxy import PUT, before_nodes, holding

from integration.save.test_snapshots import begin, crashing, snapshot
from shardline.local.ports import Ports
from shardline.worker.save.staging import Copy

ROOT = Path(__file__).parents[3]


def program(name: str) -> str | Path:
    return shutil.which(name) or Path(sys.executable).with_name(name)


def promtool(*words: object, given: str = "") -> None:
    done = subprocess.run([program("promtool"), *map(str, words)], input=given, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def page(port: int | None) -> str:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=PATIENCE) as reply:
        return str(reply.read().decode())


def scrape(port: int | None) -> dict[str, float]:
    """By the name and the labels' values, with spaces between."""
    samples = [sample for family in text_string_to_metric_families(page(port)) for sample in family.samples]
    assert all(sample.name.startswith("shardline_") for sample in samples)
    return {" ".join([each.name.removeprefix("shardline_"), *each.labels.values()]): each.value for each in samples}


def test_the_alert_rules_are_valid_and_fire_when_they_should() -> None:
    promtool("check", "rules", ROOT / "deploy" / "alerts.yml")
    promtool("test", "rules", ROOT / "tests" / "alerts_test.yml")


def test_metrics_follow_saves_and_losses_and_include_all_that_the_alerts_use(cluster: Cluster) -> None:
    nodes, ports = before_nodes(cluster), {each.name: each.metrics_port for each in cluster.local.processes}
    leader = ports["coordinator-0"]
    with cluster.launch("run", 2) as job:
        with holding(nodes, PUT) as puts:
            first = job.begin(1)
            puts.wait()
            assert outcome_of(job.begin(2)).status == "skipped"
            assert scrape(leader)["saves_in_flight"] == 1
        assert outcome_of(first).status == "committed"
        assert job.save(3, lambda rank: {"w": tensor_of(3, (1 + rank,))}).status == "failed"
        expected = {f"saves_total run {status}": 1 for status in ("committed", "skipped", "failed")}
        expected |= {
            "writers run": 2,
            "last_commit_step run": 1,
            "tolerated_node_losses run": 2,
            "fragments_lacking": 0,
        }
        eventually(lambda: expected.items() <= scrape(leader).items())
    assert scrape(ports["node-1"])["node_received_bytes_total"] > 0
    cluster.local.kill("node-0")
    expected = {"node_up node-0": 0, "tolerated_node_losses run": 1, "writers run": 0, "fragments_lacking": 3}
    eventually(lambda: expected.items() <= scrape(leader).items())

    served = page(leader) + page(ports["node-1"])
    promtool("check", "metrics", given=page(leader))
    for name in set(re.findall(r"shardline_\w+", (ROOT / "deploy" / "alerts.yml").read_text())):
        assert re.search(rf"^{name}\b", served, re.MULTILINE), name


def test_status_and_metrics_show_a_run_s_held_and_committed_steps_and_its_times(cluster: Cluster) -> None:
    leader, began = cluster.local.process("coordinator-0").metrics_port, time.monotonic()
    with cluster.launch("run", 2) as job:
        job.commit(1)
        job.restore_tensor(tensor_of(1))
        assert snapshot(job, 2, 3) == {"held"}
        eventually(lambda: "restore_seconds run" in scrape(leader))
        (run,), metrics = shardline_json(cluster, "status")["runs"], scrape(leader)
        assert (run["run"], run["held_step"], run["committed_step"]) == ("run", 3, 1)
        assert (metrics["held_step run"], metrics["last_commit_step run"]) == (3, 1)
        assert 0 < run["held_age_seconds"] < run["committed_age_seconds"] < time.monotonic() - began
        assert run["held_age_seconds"] < metrics["held_age_seconds run"]
        for name in ("stall_seconds", "commit_seconds", "restore_seconds"):
            assert 0 < metrics[f"{name} run"] < time.monotonic() - began and run[name] > 0
        assert re.search(r"run +3 +[\d.]+ m?s +1 +[\d.]+ m?s", shardline(cluster, "status"))
    (after,) = cluster.status().runs
    assert (after.held_step, after.committed_step) == (None, 3)


def test_the_stall_leaves_out_a_copy_that_is_overlapped(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    def make_slowly(*arguments: Any, make: Any = Copy.make) -> Any:
        time.sleep(0.5)
        return make(*arguments)

    monkeypatch.setattr(Copy, "make", make_slowly)
    with cluster.launch("run", 1) as job:
        assert snapshot(job, 1) == {"held"}
        assert (cluster.status().runs[0].stall_seconds or 0) >= 0.5
        began = time.monotonic()
        saves, returned = begin(job, 2, overlap=True), time.monotonic()
        assert outcome_of(saves).status == "held"
        assert 0 < (cluster.status().runs[0].stall_seconds or 0) <= returned - began


def test_snapshots_are_counted_apart_from_saves_and_their_failed_commits_with_them(cluster: Cluster) -> None:
    coordinator = cluster.local.process("coordinator-0")
    with crashing(cluster.launch("run", 2)) as job:
        assert snapshot(job, 1) == {"held"}
        with cluster.frozen(coordinator.name):
            waiting = [begin(job, step) for step in (2, 3, 4)]
        assert [outcome_of(each).status for each in waiting] == ["held", "held", "skipped"]
        expected = {"snapshots_total run held": 3, "snapshots_total run skipped": 1, "saves_total run skipped": 0}
        eventually(lambda: expected.items() <= scrape(coordinator.metrics_port).items())

    with crashing(cluster.launch("blocked", 2, mirror=False, commit_every=0.01)) as job:
        for node in cluster.processes("node"):  # a file in place of the run's folder
            (saves := cluster.folder(node.name) / "saves").mkdir(exist_ok=True)
            (saves / "blocked").touch()
        assert snapshot(job, 1) == {"staged"}

        def counts_each_failed_commit() -> bool:
            failures = cluster.log(coordinator.name).count("Run 'blocked' aborted step 1")
            expected = {"snapshots_total blocked unmirrored": 1, "saves_total blocked failed": failures}
            return failures > 0 and expected.items() <= scrape(coordinator.metrics_port).items()

        eventually(counts_each_failed_commit)


def test_an_agent_serves_metrics_and_logs_json(cluster: Cluster, tmp_path: Path) -> None:
    port, log = cluster.closing(Ports()).claim_any(), tmp_path / "agent.log"
    words = "agent", "--host", cluster.host("host-0"), "--metrics", f"127.0.0.1:{port}", "--log-format", "json"
    with log.open("w") as file, serving(cluster, *words, stderr=file):
        eventually(lambda: f":{port:04X} " in Path("/proc/net/tcp").read_text())
        with cluster.launch("run", 2, hosts=1) as job:
            job.commit(5)
            assert scrape(port)["agent_workers"] == 2
    lines = [json.loads(line) for line in log.read_text().splitlines()]
    assert any(line["level"] == "INFO" and "Step 5 of 'run': committed" in line["message"] for line in lines)


def test_a_failed_or_skipped_save_reaches_standard_error_though_nobody_waits(cluster: Cluster) -> None:
    program = f"""
import os, signal, numpy as np, shardline
with shardline.Checkpointer({cluster.store!r}, "run", rank=0, world_size=1, launch="a", host="host-0") as ckpt:
    os.kill({(leader := cluster.local.process("coordinator-0").pid)}, signal.SIGSTOP)
    for step in (1, 2):
        ckpt.save(step, {{"half": shardline.Shard(np.ones(2), (4,), (0,))}})
    os.kill({leader}, signal.SIGCONT)
"""
    cluster.host("host-0")
    said = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, env=os.environ).stderr
    assert "The save of step 1 failed: The boxes of 'half' leave a gap" in said
    assert "The save of step 2 was skipped" in said
