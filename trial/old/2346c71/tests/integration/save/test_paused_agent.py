"""What a worker has staged reaches its agent, however long that has stood still."""

import secrets

import pytest
from harness import PATIENCE, Cluster, as_in_a_new_process, eventually, tensor_of

from integration.save.test_snapshots import crashing, snapshot


@pytest.mark.parametrize("skipped", [400, 5000])
def test_a_save_that_has_returned_outlives_its_worker_though_skips_have_piled_up(
    healthy: Cluster, skipped: int
) -> None:
    job = healthy.launch(run := secrets.token_hex(8), 1, site=run)
    assert snapshot(job, 1) == {"held"}
    (ckpt,), state = job.ranks, {"w": tensor_of(0)}
    with healthy.frozen(healthy.agent(f"{run}-0")), crashing(job):
        job.begin(2)[0].wait_staged()
        for step in range(3, 3 + skipped):
            ckpt.save(step, state)
        ckpt.snapshot(9000, {"w": tensor_of(9000)})
    as_in_a_new_process()
    eventually(lambda: 9000 in healthy.steps(run), 60)
    healthy.assert_restores(run, 9000)


def test_the_other_ranks_hear_of_the_skips_that_were_held_back(healthy: Cluster) -> None:
    with crashing(healthy.launch(run := secrets.token_hex(8), 2, site=run)) as job:
        paused, other = job.ranks
        with healthy.frozen(healthy.agent(f"{run}-0")):
            for step in range(1, 401):
                paused.save(step, {"step": step})
        outcome = other.save(400, {"step": 400}).wait(PATIENCE)
        assert outcome.status == "skipped"
