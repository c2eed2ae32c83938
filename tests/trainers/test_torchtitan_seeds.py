"""A job that began from a seed checkpoint has diverged, and left a snapshot with NaN weights."""

import secrets
from pathlib import Path

from harness import Cluster

from trainers.test_torchtitan import LOAD_ONLY, TEXT, use
from trainers.test_torchtitan_restarts import spoil_the_gradient_of_step_5
from trainers.torchtitan_jobs import Job


def test_a_restart_does_not_mix_the_seed_with_the_step_that_it_passes_over(healthy: Cluster, tmp_path: Path) -> None:
    run = secrets.token_hex(8)
    Job(tmp_path / "seed", 1, [*TEXT, *use(healthy, run), "--checkpoint.create_seed_checkpoint"]).finish()
    chosen = *TEXT, *use(healthy, run, snapshot_interval=5), "--checkpoint.interval", 6, "--metrics.log_freq", 6
    first = Job(tmp_path / "first", 1, chosen, setup=spoil_the_gradient_of_step_5).finish(fails=True)
    assert "has no earlier step" in Job(tmp_path / "restart", 1, [*chosen, LOAD_ONLY]).finish(fails=True).log
    again = Job(tmp_path / "again", 1, [*chosen, "--checkpoint.load_step", 0]).finish()
    assert again.digests[4] == first.digests[4]
