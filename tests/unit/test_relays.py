"""Which blocks go through teams, and who relays them."""

from random import Random

import numpy as np
import pytest

from shardline.limits import BLOCK_BYTES, MIB, SECTION_BYTES
from shardline.plan.restore.fetches import RunSet, plan_fetches, size_of
from shardline.plan.restore.owners import DemandedRuns, HostDemand, share_out, with_relays
from shardline.plan.restore.relays import Teams


def in_each_of(sections, size):
    start = np.arange(sections) * SECTION_BYTES
    return DemandedRuns(start, start + size, np.full(sections, size))


@pytest.mark.parametrize(("hosts", "size"), [(31, BLOCK_BYTES), (64, 16 * MIB)])
def test_few_hosts_or_large_replies_need_no_relays(hosts, size):
    assert (share_out([HostDemand(in_each_of(256, size))] * hosts).number >= 0).all()


@pytest.mark.parametrize("seat", [0, 200, 383])
def test_a_host_of_a_crowd_gets_a_little_of_every_section_in_a_few_even_requests(seat):
    wanted = in_each_of(256, 5 * BLOCK_BYTES)
    partitions, _ = with_relays(share_out([HostDemand(wanted)] * 384), seat, 384)
    fetches = plan_fetches(wanted, partitions, Random(0))
    assert RunSet(run for each in fetches for run in each.runs).runs == list(
        zip(wanted.start, wanted.stop, strict=True)
    )
    sizes = [size_of(each.runs) for each in fetches]
    assert len(fetches) == len(set(partitions.owner)) < 24 and sum(sizes) == wanted.size.sum()
    assert max(sizes) < 1.25 * np.mean(sizes)


def test_every_host_has_relays_and_every_root_relays_its_column():
    teams = Teams(hosts=47, columns=7)
    for column in range(7):
        seats = [each for seat in range(-1, 47) for each in teams.relays(seat, column)]
        assert {teams.column_of(each) for each in seats} == {column}
        assert {teams.root(column, section) for section in range(50)} == set(seats)
