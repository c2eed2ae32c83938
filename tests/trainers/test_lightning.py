"""The Lightning example, under a real torchrun."""

import secrets
from pathlib import Path

import pytest
from harness import Cluster
from integration.torch.test_torchrun import ROOT, output_of, torchrun
from torch.distributed.checkpoint import FileSystemReader


def losses(cluster: Cluster, run: str, ranks: int, steps: int, save_every: int) -> dict[int, float]:
    options = "--store", cluster.store, "--name", run, "--steps", steps, "--save-every", save_every
    with torchrun(cluster, ranks, ROOT / "examples" / "train_lightning.py", *options) as launcher:
        lines = [line.split() for line in output_of(launcher).splitlines() if line.startswith("step ")]
    return {int(words[1].rstrip(":")): float(words[-1]) for words in lines}


def test_the_example_resumes_on_another_world_size(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (folder := tmp_path / "empty").mkdir()
    monkeypatch.chdir(folder)
    uninterrupted = losses(cluster, "uninterrupted", ranks=2, steps=8, save_every=1)
    assert cluster.steps("uninterrupted") == [6, 7, 8]  # No save was skipped.

    assert list(losses(cluster, "run", ranks=2, steps=3, save_every=3)) == [1, 2, 3]
    resumed = losses(cluster, "run", ranks=3, steps=8, save_every=3)
    assert resumed == pytest.approx({step: uninterrupted[step] for step in range(4, 9)}, rel=1e-5)
    assert cluster.steps("run") == [3, 6]
    assert not any(folder.iterdir())


WITH_WEIGHTS_ONLY = """
import sys
sys.path.insert(0, sys.argv.pop(1))
import lightning, train_lightning
usual = lightning.Trainer
weights = train_lightning.ModelCheckpoint("weights", "{step}", every_n_train_steps=1, save_weights_only=True)
lightning.Trainer = lambda callbacks, **options: usual(callbacks=[*callbacks, weights], **options)
train_lightning.main()
"""


def test_a_checkpoint_of_only_the_weights_goes_to_its_path_and_replaces_no_step(
    healthy: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    (program := tmp_path / "program.py").write_text(WITH_WEIGHTS_ONLY)
    options = "--store", healthy.store, "--name", (run := secrets.token_hex(8)), "--steps", 3, "--save-every", 2
    with torchrun(healthy, 1, program, ROOT / "examples", *options) as launcher:
        output_of(launcher)
    assert healthy.steps(run) == [2]
    (folder,) = (tmp_path / "weights").iterdir()
    assert "state_dict.net.0.weight" in FileSystemReader(folder).read_metadata().state_dict_metadata
    assert list(losses(healthy, run, ranks=1, steps=4, save_every=2)) == [3, 4]
