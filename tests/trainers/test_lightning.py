"""The Lightning example, under a real torchrun."""

from pathlib import Path

import pytest
from harness import Cluster
from integration.torch.test_torchrun import ROOT, output_of, torchrun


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
