"""Who asks which peer when, and when a peer is given up."""

import asyncio
import contextlib
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from shardline.agent.restore import intake
from shardline.agent.restore.intake import LOOK_SECONDS, Intake
from shardline.limits import MIB
from shardline.plan.restore.fetches import Seat
from shardline.plan.restore.holders import balanced, handed_to, thinly_read
from shardline.plan.restore.owners import DUE_MAX, DemandedRuns, HostDemand, Partitions, partitions_for, share_out
from shardline.protocol.messages import Queued
from shardline.protocol.peer_api import Served

QUEUED = None


@pytest.mark.parametrize("hosts", [1, 2, 11, 12, 384])
def test_at_each_turn_every_owner_has_one_reader_and_every_reader_one_owner(hosts):
    turns = np.array([Seat(host, hosts).turns_at(np.arange(hosts)) for host in range(hosts)])
    for table in (turns, turns.T):
        assert (np.sort(table) == np.arange(hosts) / hosts).all()


@pytest.mark.parametrize(
    ("rates", "given_up"),
    [
        ([0], {0: 2}),
        ([10], {0: 2}),
        ([0, QUEUED], {0: 2}),
        ([0, 0], {0: 4, 1: 4}),
        ([0, 100], {}),
        ([12] * 8, {}),
        ([QUEUED], {}),
    ],
)
def test_a_peer_is_given_up_only_for_the_time_that_it_leaves_the_link_idle(monkeypatch, rates, given_up):
    """The rates are percentages of the link, which has been full for a minute."""
    time = SimpleNamespace(seconds=0.0)
    monkeypatch.setattr(intake, "clock", SimpleNamespace(now=lambda: time.seconds))
    monkeypatch.setattr(intake, "_TURNS_MIN", len(rates))

    async def watch(link, rates, seconds):
        began, found = time.seconds, {}
        async with contextlib.AsyncExitStack() as stack:
            transfers = [await stack.enter_async_context(link.taking(peer, 6000)) for peer in range(len(rates))]
            for transfer, rate in zip(transfers, rates, strict=True):
                transfer.use(SimpleNamespace(bytes_moved=lambda rate=rate: (rate or 0) * time.seconds))
                transfer.hear(Served(b""))
            while time.seconds < began + seconds:
                time.seconds += LOOK_SECONDS
                for transfer, rate in zip(transfers, rates, strict=True):
                    if rate is QUEUED:
                        transfer.hear(Queued())
                for peer in filter(link.is_held_up_by, range(len(rates))):
                    found.setdefault(peer, time.seconds - began)
        return found

    async def play():
        link = Intake()
        assert not await watch(link, [100], 60)
        return await watch(link, rates, 20)

    assert asyncio.run(play()) == given_up


@pytest.mark.parametrize(("is_sending", "is_given_up"), [(False, False), (True, True)])
def test_slow_sending_adds_up_over_requests_but_late_answers_do_not(monkeypatch, is_sending, is_given_up):
    time = SimpleNamespace(seconds=0.0)
    monkeypatch.setattr(intake, "clock", SimpleNamespace(now=lambda: time.seconds))

    async def play():
        link, verdicts = Intake(), []
        for _ in range(3):
            async with link.taking("peer", 0) as transfer:
                transfer.use(SimpleNamespace(bytes_moved=lambda: 0))
                for _ in range(6):
                    if is_sending:
                        transfer.hear(Served(b""))
                    time.seconds += LOOK_SECONDS
                    verdicts.append(link.is_held_up_by("peer"))
                transfer.hear(Served(b""))
        return verdicts

    verdicts = asyncio.run(play())
    assert not any(verdicts[:6]) and any(verdicts) == is_given_up


def wanting(starts, size):
    starts = np.array(starts)
    return HostDemand(DemandedRuns(starts, starts + size, np.full(len(starts), size)))


def test_small_partitions_with_the_same_readers_have_the_same_owners():
    """Each quarter of the hosts wants 32 of the stretches, which 16 owners can hold."""
    stretches = np.random.default_rng(0).permutation(128) * 32 * MIB
    hosts = [wanting(np.sort(stretches[host % 4 :: 4]), MIB) for host in range(64)]
    partitions = share_out(hosts)
    assert max(len(set(partitions_for(partitions, host.own).owner)) for host in hosts) <= 20
    assert np.bincount(partitions.owner, partitions.stop - partitions.start).max() == 2 * MIB


def test_an_owner_has_longer_for_a_partition_that_more_hosts_want():
    hosts = [wanting([0, (1 + host // 2) * 1024 * MIB], 256 * MIB) for host in range(16)]
    partitions = share_out(hosts)
    moved = (partitions.stop - partitions.start) * (1 + partitions.readers)
    firsts = np.unique(partitions.number, return_index=True)[1]
    rates = np.bincount(partitions.number, moved) / (partitions.due_until - partitions.due_from)[firsts]
    assert rates.max() <= 1.2 * rates.mean()


def partitions_of(count, readers):
    numbers, ones = np.arange(count), np.ones(count, np.int64)
    return Partitions(numbers * MIB, (numbers + 1) * MIB, numbers, numbers, ones * readers, ones * 0, ones * DUE_MAX)


def test_holders_serve_only_what_all_readers_together_want_about_once():
    demands = DemandedRuns(np.array([0, MIB]), np.array([MIB, 2 * MIB]), np.array([MIB // 64, MIB // 8]))
    assert thinly_read(partitions_of(3, readers=64), demands) == {0: MIB // 2}


def test_the_partner_of_a_lost_host_passes_its_own_part_on_and_serves_the_rest_in_turn():
    partitions, parts = partitions_of(12, readers=8), [["a"], ["a", "b"], ["b", "c"]]
    chosen = balanced({number: parts[number // 4] for number in range(12)}, partitions)
    assert max(Counter(hosts[0] for hosts in chosen.values()).values()) <= 5
    handed = handed_to(chosen, partitions, ["a", "b"])
    for own in (handed[handed.owner == seat] for seat in range(3)):
        assert [*own.due_from, DUE_MAX] == [0, *own.due_until]
