"""Megatron Core trains, is killed, and resumes from the store. A job that resumes begins with other weights."""

import os
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from commands import shardline
from harness import Cluster, eventually
from proxy import PUT, before_nodes, holding

from shardline import PerRank
from trainers.megatron_job import MegatronJob

SPLIT: dict[str, Any] = {"tp": 2, "pp": 2}
LATER_STEPS = 4, 5, 6
"""These follow the checkpoint. The optimizer's state shows in the loss only from the second of them."""


def start(job: MegatronJob, cluster: Cluster, run: str, site: str = "host", **model: Any) -> MegatronJob:
    job.call("build", **model)
    job.call("join", cluster.store, run, [cluster.host(f"{site}-{number}") for number in range(2)])
    return job


def resume(job: MegatronJob, cluster: Cluster, run: str, **model: Any) -> list[float]:
    assert set(start(job, cluster, run, site="restart", seed=2, **model).call("load")) == {3}
    return job.train(*LATER_STEPS)


def close_to(losses: list[float], tolerance: float = 1e-5) -> object:
    return pytest.approx(losses, rel=tolerance, abs=0)


@pytest.fixture(scope="module")
def four(shared_cluster: Cluster) -> Iterator[MegatronJob]:
    """Importing Megatron takes longer than these tests do, so those that kill nothing share their processes."""
    with pytest.MonkeyPatch.context() as patch:
        for name, value in shared_cluster.env.items():
            patch.setenv(name, value)
        job = MegatronJob(4)
    with job:
        yield job


def assert_resumes_on_both_layouts(cluster: Cluster, losses: list[float], digests: list[str]) -> None:
    with MegatronJob(4) as same, MegatronJob(3) as other:
        assert resume(same, cluster, "run", **SPLIT) == losses
        assert same.call("digest") == digests
        assert not any(same.call("warnings"))
        assert resume(other, cluster, "run") == close_to(losses)
        assert other.call("warnings")[0] == ["'rng_state' is not loaded, since step 3 was saved on another layout."]
        other.call("commit", 6)


def test_a_job_that_is_killed_during_a_save_resumes_from_the_save_before(cluster: Cluster) -> None:
    with MegatronJob(4) as job:
        assert set(start(job, cluster, "run", **SPLIT).call("load")) == {None}
        job.train(1, 2, 3)
        job.call("commit", 3)
        losses, digests = job.train(*LATER_STEPS), job.call("digest")
        agents = [cluster.agent("host-0"), cluster.agent("host-1")]
        # While the nodes are paused, the save that the leader has opened can be neither uploaded nor committed.
        with cluster.frozen(*(node.name for node in cluster.processes("node"))):
            job.call("begin", "save", 6)
            eventually(lambda: [save.step for save in cluster.status().saves] == [6])
            job.kill()
            for agent in agents:
                os.kill(agent, signal.SIGKILL)
    assert_resumes_on_both_layouts(cluster, losses, digests)


def test_a_job_that_is_killed_when_a_node_has_part_of_its_save_resumes_from_the_save_before(cluster: Cluster) -> None:
    nodes = before_nodes(cluster)
    with MegatronJob(2) as job, MegatronJob(2) as restarted:
        start(job, cluster, "run").train(1, 2, 3)
        job.call("commit", 3)
        losses, committed = job.train(*LATER_STEPS), cluster.stored_serials("run")
        with holding(nodes[1:], PUT) as puts:
            job.call("begin", "save", 6)
            puts.wait()
            eventually(lambda: cluster.stored_serials("run") > committed)
            assert [save.step for save in cluster.status().saves] == [6]
            for host in "host-0", "host-1":
                os.kill(cluster.agent(host), signal.SIGKILL)
            job.kill()
        assert cluster.steps("run") == [3]
        assert resume(restarted, cluster, "run") == losses


def test_a_job_that_is_killed_with_one_of_its_hosts_resumes_from_its_snapshot(cluster: Cluster) -> None:
    with MegatronJob(4) as job:
        start(job, cluster, "run", **SPLIT)
        job.train(1)
        for step in 1, 2, 3:  # Each copy runs beside the next step's forward and backward pass.
            job.call("begin", "snapshot", step, overlap=True)
            losses = job.train(step + 1)
            assert set(job.call("status")) == {"held"}
        losses += job.train(5, 6)
        digests, agent = job.call("digest"), cluster.agent("host-1")
        assert cluster.steps("run") == []
        os.kill(agent, signal.SIGSTOP)
        job.kill()
        os.kill(agent, signal.SIGKILL)
    assert_resumes_on_both_layouts(cluster, losses, digests)
    assert [(each.step, each.rescued) for each in cluster.listing("run")] == [(3, True), (6, False)]


def test_a_job_goes_back_to_its_held_snapshot_without_a_commit(healthy, four):
    start(four, healthy, "held", **SPLIT).train(1, 2, 3)
    four.call("begin", "snapshot", 3)
    assert set(four.call("status")) == {"held"}
    losses = four.train(*LATER_STEPS)
    assert set(four.call("load", step="held")) == {3} and healthy.steps("held") == []
    assert four.train(*LATER_STEPS) == losses


def test_data_parallel_ranks_pass_the_weights_on(healthy, four):
    start(four, healthy, "broadcast", tp=2, bf16=True).train(1, 2, 3)
    four.call("commit", 3)
    digests, losses = four.call("digest"), four.train(*LATER_STEPS)
    assert all(start(four, healthy, "broadcast", seed=2, tp=2, bf16=True).call("load_with_broadcast"))
    assert (four.call("digest"), four.train(*LATER_STEPS)) == (digests, losses)


def test_a_job_resumes_from_a_folder(hosted_folder, four):
    start(four, hosted_folder, "run", **SPLIT).train(1, 2, 3)
    four.call("commit", 3)
    losses = four.train(*LATER_STEPS)
    assert resume(four, hosted_folder, "run", **SPLIT) == losses


def test_a_run_resumes_from_its_imported_export(healthy: Cluster, four: MegatronJob, tmp_path: Path) -> None:
    start(four, healthy, "backed-up", **SPLIT).train(1, 2, 3)
    four.call("commit", 3)
    losses = four.train(*LATER_STEPS)
    shardline(healthy, "export", "backed-up", tmp_path / "backup", "--format", "dcp")
    shardline(healthy, "import", tmp_path / "backup", "brought-back", "--step", 3, "--trust-pickle")
    assert resume(four, healthy, "brought-back", **SPLIT) == losses


def test_a_run_in_bf16_resumes_in_fp32_with_its_main_weights(healthy: Cluster, four: MegatronJob) -> None:
    start(four, healthy, "to-fp32", bf16=True).train(1, 2, 3)
    four.call("commit", 3)
    _, *optimizer_state = four.call("embeddings")[0]
    losses = four.train(*LATER_STEPS)
    start(four, healthy, "to-fp32", site="restart", seed=2).call("warnings")
    four.call("load_with_cast")
    assert not any(four.call("warnings"))
    for weights, *others in four.call("embeddings"):
        assert np.array_equal(others, optimizer_state) and np.array_equal(weights, optimizer_state[-1])
    assert four.train(*LATER_STEPS) == close_to(losses, 0.01)


def test_a_checkpoint_of_megatron_is_imported_and_resumes(healthy: Cluster, four: MegatronJob, tmp_path: Path) -> None:
    four.call("build", **SPLIT)
    four.train(1, 2, 3)
    for sharding in "fully_reshardable", "dp_reshardable":
        (folder := tmp_path / sharding).mkdir()
        four.call("save_with_megatron", str(folder), 3, sharding)
        shardline(healthy, "import", folder, sharding, "--step", 3, "--trust-pickle")
    losses, digests = four.train(*LATER_STEPS), four.call("digest")
    assert resume(four, healthy, "fully_reshardable", **SPLIT) == losses
    assert four.call("digest") == digests
    with MegatronJob(3) as other:
        assert resume(other, healthy, "fully_reshardable") == close_to(losses)
    with pytest.raises(RuntimeError, match="no optimizer state that fits any layout"):
        resume(four, healthy, "dp_reshardable", **SPLIT)


@pytest.mark.parametrize(
    ("name", "model", "saved_on", "resumed_on", "tolerance"),
    [
        ("biases", {"bias": True}, {"tp": 2}, {"pp": 4}, 1e-5),
        ("flat-ranges", {}, {}, {"pp": 2}, 1e-5),
        ("interleaved", {"layers": 8}, {"pp": 4, "chunks": 2}, {"tp": 2}, 1e-5),
        ("bf16", {"bf16": True}, {"pp": 2}, {"tp": 2}, 2e-3),
        ("dropout", {"dropout": 0.1}, {"pp": 2}, None, 0),
        ("experts", {"experts": 4}, {"ep": 4}, {"ep": 2, "pp": 2}, 1e-5),
        ("frozen-layer", {"frozen": r"\[1]"}, {"tp": 2}, {"pp": 2}, 1e-5),
        ("frozen-stage", {"frozen": r"embedding|\[[01]]"}, {"pp": 2}, {"tp": 2}, 1e-5),
        ("frozen-experts", {"experts": 4, "frozen": r", [02]]"}, {"ep": 2}, {"ep": 2, "pp": 2}, 1e-5),
        ("optimizer-instances", {}, {"instances": 2}, {"tp": 2}, 1e-5),
        ("plain-optimizer", {"distributed_optimizer": False}, {"tp": 2}, {"pp": 2}, 1e-5),
    ],
)
def test_other_models_and_splits_resume(
    healthy: Cluster, four: MegatronJob, name: str, model: Any, saved_on: Any, resumed_on: Any, tolerance: float
) -> None:
    start(four, healthy, name, **model, **saved_on).train(1, 2, 3)
    four.call("warnings")
    four.call("commit", 3)
    assert not any(four.call("warnings"))
    losses, digests = four.train(*LATER_STEPS), four.call("digest")
    assert resume(four, healthy, name, **model, **saved_on) == losses
    assert four.call("digest") == digests
    if resumed_on:
        assert resume(four, healthy, name, **model, **resumed_on) == close_to(losses, tolerance)


def test_losses_differ_without_the_optimizer_and_the_load_says_so(healthy: Cluster, four: MegatronJob) -> None:
    start(four, healthy, "weights-only", **SPLIT).train(1, 2, 3)
    four.call("commit", 3)
    losses = four.train(*LATER_STEPS)
    start(four, healthy, "weights-only", seed=2, **SPLIT).call("warnings")
    four.call("load", without=("optimizer",))
    (warning,) = four.call("warnings")[0]
    assert warning.startswith("'optimizer.state.") and "no rank has loaded them" in warning
    resumed = four.train(*LATER_STEPS)
    assert resumed[0] == losses[0] and resumed[1:] != close_to(losses[1:], 1e-3)


@pytest.mark.parametrize("is_distributed", [True, False])
def test_a_load_of_only_the_weights_lasts(healthy: Cluster, four: MegatronJob, is_distributed: bool) -> None:
    """In bf16 the optimizer has a copy of the weights that the job began with, which its first step must not use."""
    run, model = f"reloaded-{is_distributed}", dict[str, Any](bf16=True, distributed_optimizer=is_distributed)
    start(four, healthy, run, **model).train(1, 2, 3)
    four.call("commit", 3)
    losses, resumed = four.train(*LATER_STEPS), []
    assert resume(four, healthy, run, **model) == losses
    for reloads in False, True:
        start(four, healthy, run, seed=2, **model).call("load", without=("optimizer",))
        if reloads:
            four.call("reload_main_parameters")
        resumed.append(four.train(4, 5))
    assert resumed[0] == resumed[1] == close_to(losses[:2], 0.05)
    start(four, healthy, run, seed=2, **model).call("load_weights_behind_a_freeze")
    assert four.train(4, 5) == resumed[0]


def test_what_is_not_sharded_and_differs_by_rank_is_never_lost_in_silence(healthy: Cluster, four: MegatronJob) -> None:
    start(four, healthy, "by-rank").train(1)
    for reason in four.call("commit_with", 1, [{"position": rank} for rank in range(4)]):
        assert "'not_sharded.position' differs between ranks" in reason
    assert four.call("commit_with", 2, [{}, {}, {}, {"position": 3}]) == [None] * 4
    assert four.call("load_unsharded", "position") == [3] * 4
    four.call("warnings")
    four.call("commit_with", 3, [{"position": PerRank(rank)} for rank in range(4)])
    assert not any(four.call("warnings"))
    assert four.call("load_per_rank", "position") == [0, 1, 2, 3]


def test_the_arguments_are_rank_0_s_as_in_megatron_s_files(healthy: Cluster, four: MegatronJob, tmp_path: Path) -> None:
    start(four, healthy, "arguments", **SPLIT).train(1)
    four.call("commit", 1)
    four.call("save_with_megatron", str(tmp_path), 1, "fully_reshardable")
    for key in "args", "optimizer":
        assert all(four.call("is_unsharded_as_with_megatron", str(tmp_path), key)), key


@pytest.mark.parametrize("rows", [104, 256])
def test_the_vocabulary_may_be_padded_differently(healthy: Cluster, four: MegatronJob, rows: int) -> None:
    start(four, healthy, f"padded-{rows}", bf16=True).train(1, 2, 3)
    four.call("commit", 3)
    saved = four.call("embeddings")[0]
    start(four, healthy, f"padded-{rows}", bf16=True, vocabulary=rows, seed=2).train(1)
    four.call("load")
    assert len(saved) == 4 and all(each.any() for each in saved)
    for old, new in zip(saved, four.call("embeddings")[0], strict=True):
        assert len(new) == rows and np.array_equal(new[:128], old[:rows]) and not new[128:].any()


def test_a_save_gathers_nothing_and_all_ranks_share_it(healthy: Cluster, four: MegatronJob) -> None:
    start(four, healthy, "shared", hidden=512, layers=2).train(1)
    assert set(four.call("count_collectives_in_save", 1)) == {0}
    assert set(four.call("status")) == {"committed"}
    (checkpoint,) = healthy.listing("shared")
    assert max(four.call("staged_bytes")) < 1.05 * checkpoint.bytes / 4


def test_what_cannot_be_saved_in_place_is_refused(healthy: Cluster, four: MegatronJob) -> None:
    start(four, healthy, "refused")
    for what, complaint in {
        "fresh": "after its first step",
        "gathered": "Put the optimizer itself in the state",
        "absent parameter": "is not in the state",
        "copying factory": "copies or reorders its parameter",
        "use_precision_aware_optimizer": "with `use_precision_aware_optimizer`",
        "optimizer_cpu_offload": "with `optimizer_cpu_offload`",
    }.items():
        with pytest.raises(RuntimeError, match=f"InvalidInputError: .*{complaint}"):
            four.call("save_unsupported", what)
        four.train(1)


def test_transformer_engine_gets_no_extra_state_that_runs_code(
    four: MegatronJob, healthy: Cluster, tmp_path: Path
) -> None:
    start(four, healthy, "extra-state")
    assert all("DelayedScaling(margin=3" in each for each in four.call("carry_extra_state", 1, None))
    with pytest.raises(RuntimeError, match="Transformer Engine may unpickle it"):
        four.call("carry_extra_state", 2, tmp_path / "ran", False)
    assert not (tmp_path / "ran").exists()


def test_extra_state_that_a_load_would_refuse_is_not_saved(four: MegatronJob, healthy: Cluster, tmp_path: Path) -> None:
    start(four, healthy, "unloadable-extra-state")
    with pytest.raises(RuntimeError, match="_extra_state' could not be restored"):
        four.call("carry_extra_state", 1, tmp_path / "ran")
