"""Fetches from nodes that are joined in pairs."""

from random import Random

import numpy as np
import pytest

from shardline.limits import BLOCK_BYTES, MIB, SECTION_BYTES
from shardline.plan.restore.fetches import Fetch, RunSet, plan_fetches, size_of
from shardline.plan.restore.owners import DemandedRuns, no_partitions
from shardline.plan.restore.pairs import in_pairs


def fetches_of(mib: int, seed: int = 0) -> list[Fetch]:
    """For about so many MiB, in uneven runs with gaps."""
    rng = np.random.default_rng(seed)
    start, stop = (rng.integers(1, [8, 64], (mib // 2, 2)).cumsum() * BLOCK_BYTES).reshape(-1, 2).T
    return plan_fetches(DemandedRuns(start, stop, stop - start), no_partitions(), Random(seed))


def runs_of(fetches: list[Fetch]) -> list[tuple[int, int]]:
    return [run for fetch in fetches for run in fetch.runs]


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("mib", [500, 1000, 3000])
def test_pairs_have_each_block_once_and_at_most_twice_the_size(mib: int, seed: int) -> None:
    single = fetches_of(mib, seed)
    paired = in_pairs(single, lambda _: True)
    assert paired and len(paired) < 0.6 * len(single)
    assert RunSet(runs_of(paired)).runs == RunSet(runs_of(single)).runs
    assert size_of(runs_of(paired)) == size_of(runs_of(single))
    assert max(size_of(each.runs) for each in paired) <= 2 * max(size_of(each.runs) for each in single)
    for each in paired:
        assert not each.is_wide
        assert list(each.runs) == RunSet(each.runs).runs


def test_fetches_from_other_hosts_keep_their_size_and_their_order() -> None:
    def place(fetch: Fetch) -> int:
        return fetch.runs[0][0] // SECTION_BYTES % 8

    single = [each._replace(partition=7) if place(each) == 0 else each for each in fetches_of(1000)]
    paired = in_pairs(single, lambda fetch: place(fetch) != 1)
    assert paired and [each for each in paired if place(each) < 2] == [each for each in single if place(each) < 2]


def test_a_host_that_gets_most_from_other_hosts_keeps_all_its_streams() -> None:
    assert in_pairs([*fetches_of(1000), Fetch(((4096 * MIB, 5296 * MIB),), 0)], lambda _: True) is None


@pytest.mark.parametrize("mib", [0, 100, 4000])
def test_a_tiny_restore_and_one_of_whole_sections_have_no_pairs(mib: int) -> None:
    assert in_pairs(fetches_of(mib), lambda _: True) is None
