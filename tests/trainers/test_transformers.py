"""Transformers' Trainer and the recipe for Accelerate, under a real torchrun. The ranks make the comparisons."""

import secrets
from pathlib import Path

from integration.torch.test_torchrun import output_of, torchrun


def test_the_trainer_and_accelerate_resume_on_another_world_size(healthy, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    job = Path(__file__).with_name("transformers_job.py"), healthy.store, (run := secrets.token_hex(8))
    for ranks in (2, 3):
        with torchrun(healthy, ranks, *job) as launcher:
            output_of(launcher)
    assert [healthy.steps(f"{run}-{case}") for case in ("ddp", "fsdp", "zero")] == [[8, 9], [5, 9], [5, 9]]
