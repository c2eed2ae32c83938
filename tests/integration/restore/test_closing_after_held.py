"""A job that may save, and has only restored a snapshot, does not end in doubt of that step."""

import secrets
from unittest import mock

import pytest
from harness import Cluster, as_in_a_new_process, tensor_of

from shardline import NotSavedError, Shard


def test_close_asks_the_store_what_becomes_of_the_step_and_leaves_a_running_job_alone(healthy: Cluster) -> None:
    with healthy.launch(run := secrets.token_hex(8), 1) as job:
        assert job.ranks[0].snapshot(1, {"w": tensor_of(1)}).wait().status == "held"
        as_in_a_new_process()
        (answered,), (unanswered,) = (healthy.launch(run, 1, save_deadline=each).ranks for each in (600, 0.5))
        for ckpt in answered, unanswered:
            assert ckpt.restore({"w": tensor_of(0)}, "held") == 1
        answered.close()
        with mock.patch.object(unanswered._link, "send"), pytest.raises(NotSavedError, match="step 1, which it has"):
            unanswered.close()
        assert healthy.steps(run) == []


def test_a_save_that_has_failed_is_no_step_of_its_own(healthy: Cluster) -> None:
    with healthy.launch(run := secrets.token_hex(8), 1) as job:
        assert job.ranks[0].snapshot(1, {"w": tensor_of(1)}).wait().status == "held"
        as_in_a_new_process()
        (ckpt,) = healthy.launch(run, 1, save_deadline=3).ranks
        assert ckpt.restore({"w": tensor_of(0)}, "held") == 1
        assert ckpt.save(2, {"w": Shard(tensor_of(2, (1,)), (2,), (0,))}).wait().status == "failed"
        with mock.patch.object(ckpt._link, "send"), pytest.raises(NotSavedError, match="step 1, which it has"):
            ckpt.close()
