"""Whichever rank has no place for saved entries says so."""

import secrets
from typing import Any

import numpy as np
import pytest
from harness import COMMITTED, Cluster

from shardline import Shard


def test_a_later_rank_warns_of_shards_that_its_list_lacks(healthy: Cluster, caplog: pytest.LogCaptureFixture) -> None:
    def state(rank: int, length: int) -> Any:
        return {"step": 1} | ({"queue": [{"w": Shard(np.ones(3), (3,), (0,))} for _ in range(length)]} if rank else {})

    with healthy.launch(secrets.token_hex(8), 2) as job:
        assert job.save(1, lambda rank: state(rank, 3)) == COMMITTED
        job.each(lambda ckpt: ckpt.restore(state(ckpt.rank, 1)))
    assert caplog.text.count("'queue.1.w' and 1 more were saved") == 1


def test_a_warning_counts_only_so_many_names(healthy: Cluster, caplog: pytest.LogCaptureFixture) -> None:
    with healthy.launch(secrets.token_hex(8), 1) as job:
        assert job.save(1, lambda _: {"rest": queue(1200)}) == COMMITTED
        job.ranks[0].restore({"rest": queue(1)})
    assert "'rest.1.w' and at least 1,000 more were saved" in caplog.text


def queue(length: int) -> list[Any]:
    return [{"w": Shard(np.ones(1), (1,), (0,))} for _ in range(length)]


def test_what_has_yet_to_grow_comes_back_whole(healthy: Cluster, caplog: pytest.LogCaptureFixture) -> None:
    table = np.asfortranarray(np.ones((2, 3), [("a", "i2"), ("b", "f8")]))
    saved = {"queue": [np.ones(3), table, None], "seen": {7: {}, "a.b": (1, 2)}, "best": {"w": np.ones(2)}}
    fresh: Any = {"queue": [first := np.zeros(3)], "seen": {}, "best": None}
    with healthy.launch(secrets.token_hex(8), 1) as job:
        assert job.save(1, lambda rank: saved) == COMMITTED
        job.ranks[0].restore(fresh)
        job.ranks[0].restore(alone := {"best": None})
    assert (repr(fresh), repr(alone["best"]), caplog.text) == (repr(saved), repr(saved["best"]), "")
    assert fresh["queue"][0] is first and np.isfortran(fresh["queue"][1])
