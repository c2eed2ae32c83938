"""The programs in examples/ that work beside a run."""

import subprocess
import sys
from pathlib import Path

import numpy as np
from harness import PATIENCE

EXAMPLES = Path(__file__).parents[3] / "examples"


def start(name, *words):
    return subprocess.Popen([sys.executable, EXAMPLES / name, *map(str, words)], stdout=subprocess.PIPE, text=True)


def output_of(program):
    try:
        assert program.wait(PATIENCE) == 0
        return program.stdout.read().strip()
    finally:
        program.kill()
        program.stdout.close()


def test_an_evaluator_a_branch_and_inference_workers(hosted_folder, monkeypatch):
    def state(step):
        return {"weights": np.arange(1 << 24) + step}

    monkeypatch.setenv("SHARDLINE_STORE", hosted_folder.store)
    with hosted_folder.join("first", 0, 1, "a", "trainer", keep_last=1) as ckpt:
        ckpt.commit(1, state(1))
        first_line = (evaluator := start("evaluator.py", 2)).stdout.readline()
        ckpt.commit(2, state(2))
        assert first_line + output_of(evaluator) == "Step 1 scores 1.\nStep 2 scores 2."
        assert output_of(start("branch.py", "trial", 1)) == "Began at step 1. The first weight is now 11."
        assert ckpt.snapshot(3, state(3)).wait(PATIENCE).status == "held"
        workers = [start("inference_worker.py", rank, 2, "b") for rank in range(2)]
        assert list(map(output_of, workers)) == ["At step 3, weight 0 is 3.", "At step 3, weight 8388608 is 8388611."]
