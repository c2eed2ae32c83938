"""torchtitan's own `main()` with Shardline. Each job starts with an empty output folder, and is compared with stock."""

import itertools
import json
import os
import signal
import socket
import time
from collections.abc import Callable, Iterator
from multiprocessing.reduction import ForkingPickler
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
import torch
from commands import shardline
from harness import Cluster, eventually
from proxy import PUT, before_nodes, holding
from safetensors.torch import load_file
from torch.distributed.checkpoint import FileSystemReader
from torch.distributed.tensor import DTensor
from torch.utils.data import get_worker_info

from shardline.torch import overlap
from shardline.worker.save.staging import Copy
from trainers.torchtitan_jobs import Job

Start = Callable[..., Job]

TEXT = "--config", "text"
COUNTING = "--config", "counting", "--training.global_batch_size", 24
TP_2 = "--parallelism.tensor_parallel_degree", 2
PP_2 = "--parallelism.pipeline_parallel_degree", 2
LOAD_ONLY = "--checkpoint.load_only"
OTHER_WEIGHTS = "--debug.seed", 2
NO_CHECKPOINTS = "--checkpoint.no-enable"


@pytest.fixture
def start(tmp_path: Path) -> Iterator[Start]:
    jobs: list[Job] = []
    numbers = itertools.count()

    def start(ranks: int, *arguments: object, **options: Any) -> Job:
        jobs.append(Job(tmp_path / f"job-{next(numbers)}", ranks, arguments, **options))
        return jobs[-1]

    yield start
    for job in jobs:
        job.kill()


@pytest.fixture(scope="module")
def stock(tmp_path_factory: pytest.TempPathFactory) -> Job:
    """Nine steps on two ranks, of which torchtitan's own manager has saved 3, 6 and 9."""
    return Job(tmp_path_factory.mktemp("stock") / "job", 2, TEXT).finish()


def use(cluster: Cluster, run: str, **fields: Any) -> tuple[str, str]:
    fields = {"store": cluster.store, "run": run} | fields
    return "--override.imports", f"shardline.torchtitan.checkpointer={json.dumps(fields)}"


def assert_resumes_exactly(job: Job, reference: Job, step: int) -> None:
    assert job.losses == {each: loss for each, loss in reference.losses.items() if each > step}
    assert job.digests == {each: digests for each, digests in reference.digests.items() if each >= step}


def assert_resumes_closely(job: Job, reference: Job, step: int) -> None:
    expected = {each: loss for each, loss in reference.losses.items() if each > step}
    assert len(expected) >= 3, "a wrong optimizer state shows only in the second loss"
    assert job.losses == pytest.approx(expected, rel=1e-5, abs=0)


def warnings_of_shardline(job: Job) -> list[str]:
    """Steps are so short here that a save or a snapshot may well be skipped."""
    ours = (line for line in job.log.splitlines() if " - shardline - " in line)
    return [line for line in ours if " - shardline - INFO - " not in line and "was skipped" not in line]


def test_a_job_killed_during_a_save_resumes_exactly_and_on_another_layout(cluster: Cluster, start: Start) -> None:
    layout = *COUNTING, *TP_2, *PP_2, "--training.steps", 7
    reference = start(8, *layout, NO_CHECKPOINTS).finish()

    nodes = before_nodes(cluster)
    killed = start(8, *layout, *use(cluster, "run"), pause_after=[5, 6])
    killed.until_paused(5)
    eventually(lambda: cluster.steps("run") == [3])
    committed = cluster.stored_serials("run")
    with holding(nodes[1:], PUT) as puts:
        killed.go_on(5)
        puts.wait()
        # One node has bytes of step 6, and the save waits for the others. The agent dies too, or it would finish it.
        eventually(lambda: cluster.stored_serials("run") > committed)
        assert [save.step for save in cluster.status().saves] == [6]
        os.kill(cluster.agent(socket.gethostname()), signal.SIGKILL)
        killed.kill()
    cluster.until_nodes_are_up()
    assert cluster.steps("run") == [3]

    resized = start(3, *COUNTING, "--training.steps", 7, *use(cluster, "run"), LOAD_ONLY, *OTHER_WEIGHTS).finish()
    assert_resumes_closely(resized, reference, 3)
    assert cluster.steps("run") == [3]

    restarted = start(8, *layout, *use(cluster, "run")).finish()
    assert_resumes_exactly(restarted, reference, 3)
    assert cluster.steps("run")[-1] == 7
    assert not restarted.checkpoint_folder.exists()
    assert warnings_of_shardline(resized) == warnings_of_shardline(restarted) == []


def test_a_killed_job_resumes_from_its_snapshot_exactly_and_on_another_layout(healthy: Cluster, start: Start) -> None:
    """The pipeline's loader gives batches of one, and the other layout's gives batches of four."""
    data = *TEXT, "--dataloader.num_workers", 1, "--checkpoint.interval", 100
    reference = start(4, *data, *PP_2, NO_CHECKPOINTS).finish()
    chosen = use(healthy, "snapshots", snapshot_interval=1)

    killed = start(4, *data, *PP_2, *chosen, pause_after=range(1, 6))
    for step in range(1, 6):
        killed.go_on(step - 1)
        eventually(lambda step=step: held_step(healthy, "snapshots") == step)  # type: ignore[misc]
    from_held = use(healthy, "snapshots", resume_from_held=True)
    assert_resumes_closely(start(2, *data, *from_held, LOAD_ONLY, *OTHER_WEIGHTS).finish(), reference, 5)
    assert healthy.steps("snapshots") == []
    killed.kill()

    assert_resumes_closely(resized := start(2, *data, *chosen, LOAD_ONLY, *OTHER_WEIGHTS).finish(), reference, 5)
    assert_resumes_exactly(restarted := start(4, *data, *PP_2, *chosen).finish(), reference, 5)
    assert [warnings_of_shardline(each) for each in (killed, resized, restarted)] == [[], [], []]


def held_step(cluster: Cluster, run: str) -> int | None:
    return next((each.held_step for each in cluster.status().runs if each.run == run), None)


def test_a_loaders_workers_resume_where_they_were_although_they_read_ahead(healthy: Cluster, start: Start) -> None:
    chosen = *TEXT, "--dataloader.num_workers", 2, *use(healthy, "workers"), "--checkpoint.interval", 1
    whole = start(1, *chosen, setup=send_late).finish()
    for step in (1, 2, 3):
        assert_resumes_exactly(start(1, *chosen, LOAD_ONLY, "--checkpoint.load_step", step).finish(), whole, step)


def send_late() -> None:
    """A worker now reads its next batch before its queue's thread has pickled the last, as it often does anyway."""
    dumps = ForkingPickler.dumps

    def dumps_later(*arguments: Any) -> Any:
        time.sleep(0.05 if get_worker_info() else 0)
        return dumps(*arguments)

    setattr(ForkingPickler, "dumps", dumps_later)  # noqa: B010
    wait_for_each_save()


def test_a_stock_checkpoint_is_imported_and_resumes(healthy: Cluster, start: Start, stock: Job) -> None:
    shardline(healthy, "import", stock.checkpoint_folder / "step-3", "imported", "--trust-pickle")
    chosen = *TEXT, *use(healthy, "imported"), *OTHER_WEIGHTS
    assert_resumes_closely(start(4, *chosen, *TP_2, LOAD_ONLY).finish(), stock, 3)
    assert_resumes_exactly(start(2, *chosen).finish(), stock, 3)


def test_an_export_has_the_stock_names_and_resumes_in_stock_torchtitan(
    healthy: Cluster, start: Start, stock: Job, tmp_path: Path
) -> None:
    ours = start(2, *TEXT, *use(healthy, "exported"), setup=copy_slowly).finish()
    assert_resumes_exactly(ours, stock, 0)
    shardline(healthy, "export", "exported", folder := tmp_path / "out" / "step-3", "--format", "dcp", "--step", 3)
    assert saved_in(folder).keys() == saved_in(stock.checkpoint_folder / "step-3").keys()
    assert_resumes_exactly(start(2, *TEXT, "--checkpoint.folder", folder.parent, *OTHER_WEIGHTS).finish(), stock, 3)


def copy_slowly() -> None:
    """The optimizer would now step before the local copy has begun, if it did not wait."""
    make = Copy.make

    def make_later(*arguments: Any) -> Any:
        time.sleep(1)
        return make(*arguments)

    setattr(Copy, "make", make_later)  # noqa: B010


def saved_in(folder: Path) -> dict[str, Any]:
    return FileSystemReader(folder).read_metadata().state_dict_metadata


@pytest.mark.parametrize(
    ("ranks", "layout"),
    [(5, ()), (4, TP_2), (4, ("--parallelism.data_parallel_replicate_degree", 2))],
    ids=["uneven", "tensor-parallel", "replicated"],
)
def test_fused_attention_weights_are_saved_with_no_gather(
    healthy: Cluster, start: Start, ranks: int, layout: tuple[object, ...], request: pytest.FixtureRequest
) -> None:
    """The restore goes through torchtitan's own hook, so it would not undo a wrong cut."""
    chosen = *TEXT, *layout, "--training.steps", 2, *use(healthy, request.node.name)
    saved = start(ranks, *chosen, setup=vary_the_model_and_forbid_gathers).finish()
    assert start(ranks, *chosen, setup=vary_the_model_and_forbid_gathers).finish().digests == {2: saved.digests[2]}


def vary_the_model_and_forbid_gathers() -> None:
    """Add a bias, tied embeddings, and activation checkpointing, whose wrappers change the names."""
    from torchtitan.distributed.activation_checkpoint import FullAC

    from shardline.torchtitan import CheckpointManager
    from trainers import torchtitan_on_cpu

    config = torchtitan_on_cpu.text()
    config.activation_checkpoint, config.model_spec.model.enable_weight_tying = FullAC.Config(), True
    fused = config.model_spec.model.layers[0].attention.qkv_linear.wqkv
    fused.bias, fused.param_init = True, fused.param_init | {"bias": torch.nn.init.normal_}
    vars(torchtitan_on_cpu)["text"] = lambda: config
    forbidding = mock.patch.object(DTensor, "redistribute", mock.Mock(side_effect=AssertionError("it has gathered")))
    setattr(CheckpointManager, "_save", forbidding(CheckpointManager._save))  # noqa: B010


def test_replicas_pass_their_state_on(healthy, start):
    layout = *TP_2, "--parallelism.data_parallel_replicate_degree", 2
    chosen = *TEXT, *layout, "--training.steps", 2, *use(healthy, "passed-on", broadcast=True)
    saved, resumed = start(4, *chosen).finish(), start(4, *chosen, *OTHER_WEIGHTS, setup=tell_of_exchanges).finish()
    assert resumed.digests == {2: saved.digests[2]}
    assert all(f"Rank {rank} exchanges." in resumed.log for rank in range(4))


def tell_of_exchanges():
    def tell(transfers, exchange=torch.distributed.batch_isend_irecv):
        print(f"Rank {torch.distributed.get_rank()} exchanges.", flush=True)
        return exchange(transfers)

    torch.distributed.batch_isend_irecv = tell


def test_another_data_parallel_size_never_repeats_data_in_silence(healthy: Cluster, start: Start, stock: Job) -> None:
    shardline(healthy, "import", stock.checkpoint_folder / "step-3", "resized", "--step", 3, "--trust-pickle")
    for ranks in (1, 3):
        refused = start(ranks, *TEXT, *use(healthy, "resized")).finish(fails=True)
        assert f"saved with a data-parallel size of 2, and this job has {ranks}" in refused.log
        assert refused.losses == {}

    agreed = *TEXT, *use(healthy, "resized", restart_data_on_resize=True), LOAD_ONLY
    restarted = start(3, *agreed).finish()
    assert "repeats data that it has trained on" in restarted.log
    assert_resumes_exactly(start(2, *agreed).finish(), stock, 3)

    excluded = start(3, *TEXT, *use(healthy, "resized"), "--checkpoint.exclude_from_loading", "dataloader").finish()
    assert "Every restart will repeat data" in excluded.log
    assert_resumes_exactly(excluded, restarted, 3)


def test_a_run_with_no_checkpoint_starts_from_the_stock_folder(
    healthy: Cluster, start: Start, stock: Job, tmp_path: Path
) -> None:
    (folder := tmp_path / "old").mkdir()
    (folder / "step-3").symlink_to(stock.checkpoint_folder / "step-3")
    switched = *TEXT, *use(healthy, "switched"), "--checkpoint.folder", folder, "--checkpoint.keep_latest_k", 2
    assert_resumes_exactly(start(2, *switched).finish(), stock, 3)
    assert healthy.steps("switched") == [6, 9]
    assert start(2, *switched).finish().digests == {9: stock.digests[9]}, "from now on the store comes first"
    assert [each.name for each in folder.iterdir()] == ["step-3"]


def test_initial_load_path_names_a_folder_or_a_run_and_a_restart_ignores_it(
    healthy: Cluster, start: Start, stock: Job
) -> None:
    path, whole = "--checkpoint.initial_load_path", "--checkpoint.no-initial_load_model_only"
    folder, address = stock.checkpoint_folder / "step-3", f"{healthy.store}/base/step-3"
    for step in (3, 6):
        shardline(healthy, "import", folder.with_name(f"step-{step}"), "base", "--step", step, "--trust-pickle")
    reference = start(2, *TEXT, path, folder).finish()
    assert_resumes_exactly(start(2, *TEXT, *use(healthy, "from-folder"), path, folder).finish(), reference, 0)
    assert_resumes_exactly(start(2, *TEXT, *use(healthy, "from-run"), path, address).finish(), reference, 0)
    assert_resumes_exactly(start(2, *TEXT, *use(healthy, "from-run"), path, address).finish(), reference, 9)
    assert_resumes_exactly(
        start(2, *TEXT, *use(healthy, "fork"), path, f"{healthy.store}/base", whole).finish(), stock, 6
    )
    assert "no checkpoint" in start(1, *TEXT, *use(healthy, "none"), path, f"{healthy.store}/typo").finish(True).log


def test_a_job_resumes_from_a_folder_and_another_run_there_starts_from_it(hosted_folder, start, stock):
    base = use(hosted_folder, "base", store=f"{hosted_folder.store}/")
    start(2, *TEXT, *base, setup=wait_for_each_save).finish()  # Step 6 would be skipped while step 3 is in flight.
    path = "--checkpoint.initial_load_path", f"{hosted_folder.store}/base/step-6"
    fork = start(2, *TEXT, *use(hosted_folder, "fork"), *path, "--checkpoint.no-initial_load_model_only")
    assert_resumes_exactly(fork.finish(), stock, 6)
    assert hosted_folder.steps("fork") == [9]
    branch = start(2, *TEXT, *use(hosted_folder, "branch", start_from=["base", 6]))
    assert_resumes_exactly(branch.finish(), stock, 6)


def test_load_step_rewinds_the_run_once(healthy: Cluster, start: Start, stock: Job) -> None:
    for step in (3, 6, 9):
        folder = stock.checkpoint_folder / f"step-{step}"
        shardline(healthy, "import", folder, "rewound", "--step", step, "--trust-pickle")
    chosen = *TEXT, *use(healthy, "rewound"), "--checkpoint.load_step"
    assert "no committed step 4" in start(2, *chosen, 4).finish(fails=True).log
    assert_resumes_exactly(start(2, *chosen, 3, LOAD_ONLY).finish(), stock, 3)
    assert healthy.steps("rewound")[-1] == 9

    job = start(2, *chosen, 3, pause_after=[4])
    job.until_paused(4)
    assert healthy.steps("rewound")[-1] == 3, "a crash now would not undo the rollback"
    job.go_on(4)
    assert_resumes_exactly(job.finish(), stock, 3)
    assert "was rewound to step 3 before" in start(2, *chosen, 3).finish(fails=True).log


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
def test_a_seed_checkpoint_gives_the_weights_that_stock_gives(healthy: Cluster, start: Start, dtype: str) -> None:
    exported = "--checkpoint.last_save_model_only", "--checkpoint.export_dtype", dtype
    seed = *TEXT, "--checkpoint.create_seed_checkpoint", *exported, *OTHER_WEIGHTS
    reference = start(2, *TEXT, "--checkpoint.folder", start(1, *seed).finish().checkpoint_folder).finish()
    chosen = use(healthy, f"seed-{dtype}")
    start(1, *seed, *chosen).finish()
    assert healthy.steps(f"seed-{dtype}") == [0]
    assert_resumes_exactly(start(2, *TEXT, *chosen).finish(), reference, 0)
    start(1, *seed, *chosen).finish(fails=True)
    assert healthy.steps(f"seed-{dtype}")[-1] == 9, "a second seed must not begin the run again"


def test_the_final_weights_go_to_the_folder_and_the_run_can_still_resume(
    healthy: Cluster, start: Start, stock: Job, tmp_path: Path
) -> None:
    final = *TEXT, "--checkpoint.last_save_model_only", "--checkpoint.export_dtype", "bfloat16"
    saved = saved_in(start(2, *final, *use(healthy, "final")).finish().checkpoint_folder / "step-9")
    assert {each.properties.dtype for each in saved.values()} == {torch.bfloat16}
    assert not any(name.startswith("optimizer.") for name in saved)
    assert start(2, *final, *use(healthy, "final")).finish().digests == {9: stock.digests[9]}

    folder = start(2, *final, *use(healthy, "hf"), "--checkpoint.last_save_in_hf").finish().checkpoint_folder / "step-9"
    (file,) = folder.glob("model-*.safetensors")
    assert "model.embed_tokens.weight" in load_file(file)
    from_hf = "--checkpoint.initial_load_in_hf", "--checkpoint.initial_load_path", folder
    reference = start(2, *TEXT, *from_hf).finish()
    assert_resumes_exactly(start(2, *TEXT, *from_hf, *use(healthy, "from-hf")).finish(), reference, 0)


@pytest.mark.parametrize(("keep", "kept"), [(0, [1, 2, 4, 6, 8, 9]), (2, [8, 9])])
def test_torchtitans_options_choose_the_steps_that_are_saved_and_kept(
    healthy: Cluster, start: Start, keep: int, kept: list[int]
) -> None:
    options = (
        "--checkpoint.interval",
        2,
        "--checkpoint.enable_first_step_checkpoint",
        "--checkpoint.keep_latest_k",
        keep,
    )
    start(1, *TEXT, *use(healthy, f"keep-{keep}"), *options, setup=wait_for_each_save).finish()
    assert healthy.steps(f"keep-{keep}") == kept


def wait_for_each_save() -> None:
    from torchtitan.trainer import Trainer

    step = Trainer.train_step
    Trainer.train_step = lambda self, data: (self.checkpointer.maybe_wait_for_saving(), step(self, data))


def test_a_config_function_can_choose_shardline(
    healthy: Cluster, start: Start, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SHARDLINE_STORE", healthy.store)
    start(1, *TEXT, "--checkpoint.run", "in-python", setup=choose_in_python).finish()
    assert healthy.steps("in-python")[-1] == 9


def choose_in_python() -> None:
    from shardline.torchtitan import CheckpointManager
    from trainers import torchtitan_on_cpu

    config = torchtitan_on_cpu.text()
    config.checkpoint = CheckpointManager.Config(enable=True, options={"keep_daily": 7})
    vars(torchtitan_on_cpu)["text"] = lambda: config


@pytest.mark.parametrize(
    ("fields", "more", "complaint"),
    [
        ({}, [NO_CHECKPOINTS], "Add --checkpoint.enable"),
        ({"store": ""}, [], "SHARDLINE_STORE"),
        ({"snapshot_every": 1}, [], "snapshot_every"),
        ({"snapshot_interval": -1}, [], "must be a number of steps"),
        ({"restart_data_on_resize": "false"}, [], "must be true or false"),
        ({"options": {"keep_last": 5}}, [], "Set checkpoint.keep_latest_k"),
        ({}, ["--checkpoint.initial_load_path", "shardline://other-run"], "shardline://HOST:PORT/RUN"),
        ({}, ["--checkpoint.load_step", 3], "load_step=3 not found"),
    ],
)
def test_a_slip_stops_the_job_before_it_trains(
    healthy: Cluster, start: Start, monkeypatch: pytest.MonkeyPatch, fields: Any, more: list[object], complaint: str
) -> None:
    monkeypatch.delenv("SHARDLINE_STORE", raising=False)
    job = start(1, *TEXT, *use(healthy, "slip", **fields), *more).finish(fails=True)
    assert complaint in job.log.strip().splitlines()[-1]
    assert job.losses == {}


def test_a_fused_weight_that_changes_during_the_copy_fails_the_save(healthy: Cluster, start: Start) -> None:
    job = start(2, *TEXT, *use(healthy, "clipped"), "--training.steps", 4, setup=clip_a_weight)
    assert "qkv_linear.wk.weight' was changed while an overlapped save" in job.finish().log
    assert healthy.steps("clipped") == [4]


def clip_a_weight() -> None:
    """The keys' weight is too large to be copied at once, as in a real model. One item in its middle changes."""
    from torchtitan.trainer import Trainer

    from trainers import torchtitan_on_cpu

    torchtitan_on_cpu.text.__defaults__ = 512, 1
    step = Trainer.train_step

    def clip_and_step(trainer: Any, data: Any) -> None:
        if trainer.step == 4:
            with torch.no_grad():
                trainer.model_parts[0].layers["0"].attention.qkv_linear.wqkv.weight.to_local()[290, 1].zero_()
        step(trainer, data)

    Trainer.train_step, overlap.UNKNOWN_BYTES_MAX = clip_and_step, 0
    copy_slowly()


def test_a_resized_job_goes_on_with_the_run_s_count_of_tokens(healthy: Cluster, start: Start) -> None:
    jobs = [start(ranks, *COUNTING, "--training.steps", 3, *use(healthy, "tokens")).finish() for ranks in (2, 1)]
    before, after = (sum(each["tokens"] for each in job.records("state") if each["step"] == 3) for job in jobs)
    assert before == after > 0


def _save_as_an_earlier_release() -> None:
    mock.patch("shardline.torchtitan.CheckpointManager._token_shares", lambda _: None).start()


def test_so_it_does_from_an_older_step_whose_loaders_tell_its_size(healthy: Cluster, start: Start) -> None:
    options = *TEXT, "--training.steps", 3, *use(healthy, "older-tokens", restart_data_on_resize=True)
    jobs = start(2, *options, setup=_save_as_an_earlier_release).finish(), start(1, *options).finish()
    before, after = (sum(each["tokens"] for each in job.records("state") if each["step"] == 3) for job in jobs)
    assert before == after > 0


def test_where_a_step_does_not_tell_the_count_is_as_from_torchtitan_s_files(healthy: Cluster, start: Start) -> None:
    options = *COUNTING, "--training.steps", 1
    folder = start(2, *options).finish().checkpoint_folder
    shardline(healthy, "import", folder / "step-1", "imported-tokens", "--step", 1, "--trust-pickle")
    start(2, *options, *use(healthy, "untold-tokens"), setup=_save_as_an_earlier_release).finish()
    sources = ("--checkpoint.folder", folder), use(healthy, "imported-tokens"), use(healthy, "untold-tokens")
    jobs = [start(1, *options, *each).finish() for each in sources]
    theirs, *ours = ([(each["step"], each["tokens"]) for each in job.records("state")] for job in jobs)
    assert ours == [theirs, theirs] and theirs[0][0] == 1


def _commit_each_snapshot() -> None:
    """Every step then commits, however slow the machine is."""
    from shardline import Admin
    from shardline.torchtitan import CheckpointManager

    save = CheckpointManager._save

    def save_and_flush(manager: Any, *arguments: Any, **keywords: Any) -> bool:
        has_saved = save(manager, *arguments, **keywords)
        if manager.checkpointer.wait().status != "committed":
            Admin(manager._store).flush(manager.checkpointer.run)
        return bool(has_saved)

    mock.patch.object(CheckpointManager, "_save", save_and_flush).start()


def test_committed_snapshots_do_not_count_towards_keep_latest_k(healthy: Cluster, start: Start) -> None:
    options = *use(healthy, "latest-k", snapshot_interval=1), "--checkpoint.keep_latest_k", 2
    start(1, *TEXT, *options, setup=_commit_each_snapshot).finish()
    assert healthy.steps("latest-k") == [6, 8, 9]
