"""What a restore in the middle of a job does to its saves and snapshots."""

import secrets
from typing import Any

import pytest
from harness import Cluster, outcome_of, split, tensor_of


@pytest.mark.parametrize("verb", ["save", "snapshot"])
def test_a_save_from_before_a_rollback_by_a_reader_joins_none_from_after_it(healthy: Cluster, verb: str) -> None:
    def begin(rank: int, seed: int) -> Any:
        return getattr(job.ranks[rank], verb)(10, {"w": split(tensor_of(seed), rank, 2)})

    with healthy.launch(run := secrets.token_hex(8), 2) as job:
        job.commit(1)
        first_try = begin(0, 100)
        with healthy.launch(run, 2, read_only=True) as readers:
            assert readers.restore_tensor(tensor_of(1))[0] == 1
        outcome = outcome_of([first_try, begin(1, 200)])
        assert outcome.status == "failed" and "by rank 0 before a restore" in outcome.reason
        job.commit(10)
    healthy.assert_restores(run, 10)


def test_an_evaluator_in_one_rank_s_process_costs_no_save(healthy: Cluster) -> None:
    with healthy.launch(run := secrets.token_hex(8), 2) as job:
        job.commit(1)
        saves = job.begin(2, ranks=[0])
        with healthy.launch(run, 1, read_only=True) as evaluator:
            assert evaluator.restore_tensor(tensor_of(1))[0] == 1
        assert outcome_of(saves + job.begin(2, ranks=[1])).status == "committed"
