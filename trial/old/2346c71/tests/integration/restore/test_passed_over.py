"""Whichever rank has no place for saved entries says so."""

import secrets
from typing import Any

import numpy as np
import pytest
from harness import COMMITTED, Cluster


def test_a_later_rank_warns_of_a_list_that_is_shorter_than_it_was(
    healthy: Cluster, caplog: pytest.LogCaptureFixture
) -> None:
    def state(rank: int, length: int) -> Any:
        return {"step": 1} | ({"queue": [np.ones(3) for _ in range(length)]} if rank else {})

    with healthy.launch(secrets.token_hex(8), 2) as job:
        assert job.save(1, lambda rank: state(rank, 3)) == COMMITTED
        job.each(lambda ckpt: ckpt.restore(state(ckpt.rank, 1)))
    assert caplog.text.count("'queue.1' and 1 more were saved") == 1
