"""What a restart of torchtitan must do besides restoring, and what it must not."""

import os
import pickle
import random
import secrets
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch
from harness import Cluster

from shardline import Checkpointer, InvalidInputError
from shardline.torch.dcp import unpickling
from trainers.test_torchtitan import LOAD_ONLY, TEXT, assert_resumes_exactly, saved_in, use
from trainers.torchtitan_jobs import Job, record


class Call:
    def __init__(self, function: Any, *arguments: object) -> None:
        self._call = function, arguments

    def __reduce__(self) -> Any:
        return self._call


@dataclass
class Position:
    line: int


def test_a_restart_runs_no_code_from_the_loaders_state(healthy: Cluster, tmp_path: Path) -> None:
    chosen = *TEXT, *use(healthy, run := secrets.token_hex(8))
    Job(tmp_path / "first", 1, (*chosen, "--training.steps", 2)).finish()
    with Checkpointer(healthy.store, run, rank=0, world_size=1, launch="other", host=healthy.host("host-0")) as ckpt:
        saved = ckpt.describe()
        assert saved
        arrays = {name: np.zeros(each.shape, each.dtype) for name, each in saved.tensors.items()}
        ckpt.restore(state := arrays | dict.fromkeys(saved.values))
        ckpt.commit(2, state | {"dataloader.dp_rank_0": pickle.dumps(Call(os.mkdir, str(tmp_path / "ran")))})
    restart = Job(tmp_path / "second", 1, chosen).finish(fails=True)
    assert not (tmp_path / "ran").exists()
    assert "'dataloader.dp_rank_0' is not loaded, since it asks for posix.mkdir" in restart.log


def test_a_loaders_state_may_hold_generators_and_the_classes_that_are_declared_safe(tmp_path: Path) -> None:
    state = torch.Generator().get_state(), np.random.RandomState(1).get_state(), random.getstate(), np.int64(3)
    assert repr(unpickling.load_state(pickle.dumps(state))) == repr(state)
    with pytest.raises(pickle.UnpicklingError, match="add_safe_globals"):
        unpickling.load_state(pickle.dumps(Position(3)))
    with torch.serialization.safe_globals([Position]):
        assert unpickling.load_state(pickle.dumps(Position(3))) == Position(3)
    nested = Call(torch.storage._load_from_bytes, pickle.dumps(Call(os.mkdir, str(tmp_path / "ran")), protocol=2))
    with pytest.raises(pickle.UnpicklingError):
        unpickling.load_state(pickle.dumps(nested))
    assert not (tmp_path / "ran").exists()


def test_a_restart_after_the_last_commit_writes_the_final_weights(healthy: Cluster, tmp_path: Path) -> None:
    """Each job has an empty folder, which is what a kill just after the last commit leaves."""
    chosen = *TEXT, *use(healthy, secrets.token_hex(8)), "--training.steps", 2, "--checkpoint.last_save_model_only"
    first, restart = (Job(tmp_path / name, 2, chosen).finish() for name in ("first", "restart"))
    assert restart.losses == {}
    names = sorted(saved_in(first.checkpoint_folder / "step-2"))
    files = [sorted((job.checkpoint_folder / "step-2").glob("*.distcp")) for job in (first, restart)]
    assert [each.read_bytes() for each in files[1]] == [each.read_bytes() for each in files[0]]
    assert sorted(saved_in(restart.checkpoint_folder / "step-2")) == names


def test_a_restart_of_a_finished_job_writes_its_final_weights_only_if_they_are_not_whole(
    healthy: Cluster, tmp_path: Path
) -> None:
    def start(name: str) -> dict[Path, tuple[int, int]]:
        Job(tmp_path / name, 2, (*chosen, "--checkpoint.folder", tmp_path / "weights")).finish()
        return {each: (each.stat().st_size, each.stat().st_mtime_ns) for each in tmp_path.glob("weights/*/*.distcp")}

    chosen = *TEXT, *use(healthy, secrets.token_hex(8)), "--training.steps", 2, "--checkpoint.last_save_model_only"
    first = start("first")
    assert start("second") == first
    (damaged := min(first)).write_bytes(b"")
    assert start("third")[damaged][0] == first[damaged][0]


def test_a_handler_cannot_save_before_the_objects_have_their_state(healthy: Cluster, tmp_path: Path) -> None:
    chosen = *TEXT, *use(healthy, secrets.token_hex(8)), "--training.steps", 2
    Job(tmp_path / "first", 1, chosen).finish()
    restart = Job(tmp_path / "second", 1, chosen, setup=save_before_the_model_is_loaded).finish()
    assert len(restart.records("refused")) == 1 and restart.losses == {}


def save_before_the_model_is_loaded() -> None:
    from shardline.torchtitan import manager

    kind: Any = manager.CheckpointManager
    restore = kind._restore

    def restore_with_a_signal(self: Any, source: Checkpointer, *arguments: Any, **options: Any) -> None:
        def save_and_load(state: Any) -> None:
            with pytest.raises(InvalidInputError, match="still filling"):
                source.save(3, {"step": 3})
            record("refused")
            load(state)

        load, self.states["model"].load_state_dict = self.states["model"].load_state_dict, save_and_load
        restore(self, source, *arguments, **options)

    kind._restore = restore_with_a_signal


def test_a_branch_starts_from_its_parents_step_or_not_at_all(healthy: Cluster, tmp_path: Path) -> None:
    base = Job(tmp_path / "base", 1, (*TEXT, *use(healthy, run := secrets.token_hex(8)))).finish()
    gone = use(healthy, f"{run}-look", start_from=(run, 2))
    look = Job(tmp_path / "look", 1, (*TEXT, *gone, LOAD_ONLY)).finish(fails=True)
    assert "NotFoundError" in look.log and look.losses == {}
    named = *use(healthy, f"{run}-branch", start_from=(run, 9)), "--checkpoint.load_step", 9
    assert_resumes_exactly(Job(tmp_path / "branch", 1, (*TEXT, *named)).finish(), base, 9)


def test_a_phase_that_counts_from_0_is_sent_to_another_run_before_it_trains(healthy: Cluster, tmp_path: Path) -> None:
    same = use(healthy, run := secrets.token_hex(8))
    first = Job(tmp_path / "first", 1, (*TEXT, *same)).finish()
    anew = *TEXT, "--checkpoint.exclude_from_loading", "train_state,lr_scheduler"
    refused = Job(tmp_path / "refused", 1, (*anew, *same)).finish(fails=True)
    assert "Give the new phase another `run`" in refused.log and refused.losses == {}
    advised = "--checkpoint.initial_load_path", f"{healthy.store}/{run}", "--checkpoint.no-initial_load_model_only"
    second = Job(tmp_path / "second", 1, (*anew, *use(healthy, f"{run}-2"), *advised)).finish()
    assert second.digests[0] == first.digests[9]


def spoil_the_gradient_of_step_5() -> None:
    from torchtitan.trainer import Trainer

    usual = Trainer.forward_backward_step

    def forward_backward_step(trainer: Any, **batch: Any) -> Any:
        loss = usual(trainer, **batch)
        trainer.checkpointer.maybe_wait_for_saving()
        if trainer.step == 5:
            next(trainer.model_parts[0].parameters()).grad.mul_(torch.nan)
        return loss

    Trainer.forward_backward_step = forward_backward_step


@pytest.mark.parametrize("from_held", [False, True])
def test_a_restart_passes_over_a_snapshot_with_nan_weights(healthy: Cluster, tmp_path: Path, from_held: bool) -> None:
    chosen = (
        *TEXT,
        *use(healthy, run := secrets.token_hex(8), snapshot_interval=5, resume_from_held=from_held),
        "--metrics.log_freq",
        3,
    )
    first = Job(tmp_path / "first", 2, chosen, setup=spoil_the_gradient_of_step_5).finish(fails=True)
    restart = Job(tmp_path / "restart", 2, chosen).finish()
    assert "step 5 has NaNs, so step" in restart.log
    assert restart.digests[4] == first.digests[4] and healthy.steps(run)[-1] == 9


def test_a_restart_stops_if_such_a_snapshot_is_all_that_the_run_has(healthy: Cluster, tmp_path: Path) -> None:
    chosen = *TEXT, *use(healthy, secrets.token_hex(8), snapshot_interval=5), "--checkpoint.interval", 6
    logging = *chosen, "--metrics.log_freq", 6
    Job(tmp_path / "first", 1, logging, setup=spoil_the_gradient_of_step_5).finish(fails=True)
    assert "has no earlier step" in Job(tmp_path / "restart", 1, chosen).finish(fails=True).log
