"""A loader's state that has been committed can be restored."""

import pickle
import secrets
from fractions import Fraction
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from harness import Cluster
from hosted import Hosted

from trainers.test_torchtitan import LOAD_ONLY, PP_2, TEXT, TP_2, assert_resumes_closely, use
from trainers.torchtitan_jobs import Job


def add_to_state(extra: object) -> None:
    """This stands for a program's own dataset."""
    from torchtitan.hf_datasets.text_datasets import HuggingFaceTextDataset as Dataset

    usual = Dataset.state_dict
    Dataset.state_dict = lambda self: usual(self) | {"extra": extra}


def test_a_dataset_with_a_generator_in_its_state_resumes(healthy: Cluster, tmp_path: Path) -> None:
    chosen = *TEXT, *use(healthy, run := secrets.token_hex(8))
    setup = partial(add_to_state, np.random.default_rng(0))
    for steps in (2, 4):
        Job(tmp_path / str(steps), 1, (*chosen, "--training.steps", steps), setup=setup).finish()
    assert healthy.steps(run)[-1] == 4


def test_a_state_that_a_restart_would_refuse_is_never_committed(healthy: Cluster, tmp_path: Path) -> None:
    chosen = *TEXT, *use(healthy, run := secrets.token_hex(8)), "--training.steps", 2
    job = Job(tmp_path / "job", 1, chosen, setup=partial(add_to_state, Fraction(1, 3))).finish(fails=True)
    assert "'dataloader.dp_rank_0' could not be restored, since it asks for fractions.Fraction" in job.log
    assert not healthy.steps(run)


def grow_a_circle_after_the_first_state() -> None:
    from torchtitan.components.dataloader import ParallelAwareDataloader as Loader

    usual, circle = Loader.state_dict, list[object]()

    def state_dict(self: Any) -> Any:
        state = usual(self)
        state["dp_rank_0"] = pickle.dumps(pickle.loads(state["dp_rank_0"]) | {"extra": circle, "index": [*circle]})
        circle.extend([circle] for _ in range(3000))
        return state

    Loader.state_dict = state_dict


def test_nor_is_one_that_grows_into_such_a_shape(healthy: Cluster, tmp_path: Path) -> None:
    chosen = *TEXT, *use(healthy, secrets.token_hex(8)), "--training.steps", 3, "--checkpoint.interval", 1
    job = Job(tmp_path / "job", 1, chosen, setup=grow_a_circle_after_the_first_state).finish(fails=True)
    assert "'dataloader.dp_rank_0' could not be restored, since it nests" in job.log


def give_the_loader_its_own_state_dict() -> None:
    from torchtitan.hf_datasets.text_datasets import HuggingFaceTextDataLoader as Loader

    usual = Loader.state_dict
    Loader.state_dict = lambda self: usual(self) | {"epochs": 1}


def test_a_loaders_subclass_keeps_its_position_when_the_ranks_change_roles(healthy: Cluster, tmp_path: Path) -> None:
    chosen = *TEXT, *use(healthy, secrets.token_hex(8)), "--training.steps", 6
    first = Job(tmp_path / "first", 4, (*chosen, *TP_2), setup=give_the_loader_its_own_state_dict).finish()
    changed = *chosen, *PP_2, LOAD_ONLY, "--checkpoint.load_step", 3
    second = Job(tmp_path / "second", 4, changed, setup=give_the_loader_its_own_state_dict).finish()
    assert_resumes_closely(second, first, 3)


def test_a_folder_of_torchtitan_within_the_store_is_no_run(hosted_folder: Hosted, tmp_path: Path) -> None:
    chosen, store = (*TEXT, "--training.steps", 2), Path(hosted_folder.store)
    Job(tmp_path / "other", 1, (*chosen, *use(hosted_folder, "other"))).finish()
    Job(tmp_path / "stock", 1, (*chosen, "--checkpoint.folder", store / "old")).finish()
    start = "--checkpoint.initial_load_path", store / "old" / "step-2"
    Job(tmp_path / "new", 1, (*chosen, *use(hosted_folder, "new"), *start)).finish()
    assert hosted_folder.steps("new") == [2]
