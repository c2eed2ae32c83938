"""Declared replicas are compared in full, however large they are."""

import secrets

import pytest
from harness import Cluster, State, tensor_of

from integration.save.test_copies import LARGE, changed, replica


@pytest.mark.parametrize("shape", [(100, 100), LARGE])
def test_one_wrong_item_in_any_of_three_replicas_fails_the_save(healthy: Cluster, shape: tuple[int, int]) -> None:
    same = tensor_of(1, shape)
    for odd in range(3):
        copies = [changed(same, (5, 7)) if rank == odd else same for rank in range(3)]
        states: list[State] = [{"w": replica(copy, rank, 3)} for rank, copy in enumerate(copies)]
        with healthy.launch(secrets.token_hex(8), 3) as job:
            outcome = job.save(1, states.__getitem__)
            assert outcome.status != "committed", f"the save commits, though rank {odd}'s replica differs"
            assert "'w' differs between ranks" in outcome.reason
