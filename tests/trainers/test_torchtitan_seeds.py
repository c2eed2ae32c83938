"""A job that began from a seed checkpoint has diverged, and left a snapshot with NaN weights."""

import secrets
from pathlib import Path

from harness import Cluster
from open_bugs import beside_a_control, demand

from trainers.test_torchtitan import LOAD_ONLY, TEXT, use
from trainers.test_torchtitan_restarts import spoil_the_gradient_of_step_5
from trainers.torchtitan_jobs import Job


@beside_a_control("interval", 3, 6, reason="journal/bugs/a-seed-is-mixed-with-a-diverged-snapshot.md")
def test_a_restart_keeps_nothing_of_the_step_that_it_passes_over(
    healthy: Cluster, tmp_path: Path, interval: int
) -> None:
    run = secrets.token_hex(8)
    Job(tmp_path / "seed", 1, [*TEXT, *use(healthy, run), "--checkpoint.create_seed_checkpoint"]).finish()
    chosen = *TEXT, *use(healthy, run, snapshot_interval=5), "--checkpoint.interval", interval, "--metrics.log_freq", 6
    Job(tmp_path / "first", 1, chosen, setup=spoil_the_gradient_of_step_5).finish(fails=True)
    restart = Job(tmp_path / "restart", 1, [*chosen, LOAD_ONLY]).finish()
    assert "step 5 has NaN weights" in restart.log
    demand(5 not in sorted(restart.digests)[:1], "The job went on after step 5, with the weights of step 0.")
