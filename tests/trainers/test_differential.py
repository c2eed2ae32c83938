"""One program dies and resumes with the trainer's own checkpoints and with ours. The ranks make the comparisons."""

from pathlib import Path

import pytest
from integration.torch.test_torchrun import output_of, torchrun

from trainers.differential_seeds import batches_of_seeds


@pytest.fixture
def run_job(healthy, tmp_path, monkeypatch):
    def run(name, cases):
        with torchrun(healthy, 2, Path(__file__).with_name(name), healthy.store, cases) as launcher:
            output_of(launcher)

    monkeypatch.chdir(tmp_path)
    return run


@pytest.mark.parametrize("seeds", batches_of_seeds(range(6)))
def test_transformers_ends_as_with_its_own_checkpoints(run_job, seeds):
    run_job("transformers_differential.py", seeds)


def test_transformers_keeps_its_best_step_through_deaths_and_slips(run_job):
    run_job("transformers_differential.py", "scripted")


@pytest.mark.parametrize("seeds", batches_of_seeds(range(6)))
def test_deepspeed_ends_as_with_its_own_checkpoints(run_job, seeds):
    run_job("deepspeed_differential.py", seeds)


def test_deepspeed_trains_on_what_was_restored(run_job):
    run_job("deepspeed_differential.py", "scripted")


def test_deepspeed_goes_through_the_own_code_of_layers_and_optimizers(run_job):
    run_job("deepspeed_differential.py", "own code")


def test_masters_follow_their_weights_after_gc_freeze(run_job):
    run_job("deepspeed_differential.py", "frozen")
    assert Path("follow-0").read_text() == "True"
