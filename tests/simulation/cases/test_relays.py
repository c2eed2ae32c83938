"""Sixteen hosts want the same few blocks, and pass them on in four teams of four."""

import asyncio
from collections import defaultdict

import pytest

from shardline.plan.restore import relays
from shardline.protocol.node_api import GetRecords
from shardline.protocol.peer_api import GetBlocks
from simulation.cluster import Shape
from simulation.faults import among, next_message
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play

HOSTS, BLOCKS = 16, 32
MODEL = Model("main", (512, 512))


@pytest.fixture(autouse=True)
def few_are_a_crowd(monkeypatch):
    monkeypatch.setattr(relays, "RELAYING_HOSTS_MIN", 0)


def restore_with(fault, axes=(0, 1)):
    """Return each host's peers, and how often the checkpoint was read. The simulator checks every byte."""
    peers, reads = defaultdict(set), []

    def look(sender, target, message):
        if isinstance(message, GetRecords) and message.fragment.segment.size > 1 << 16:  # not the manifest
            reads.append(len(message.blocks) / message.fragment.segment.k / BLOCKS)
        if isinstance(message, GetBlocks) and message.partition.is_column:
            peers[sender.machine].add(target)

    async def script(cluster, history):
        def start(action, ranks):
            return Job(cluster, history, MODEL, Program([action], ranks, axes=axes, uses_all_hosts=True))

        writers = start(Action("save"), 4)
        assert await writers.changed.until(lambda: writers.is_over, 60)
        with among(cluster.taps, look):
            readers = start(Action("restore"), HOSTS)
            assert await next_message(cluster, "GetBlocks", 60)
            await fault(cluster)
            assert await readers.changed.until(lambda: readers.is_over, 60) and not readers.errors

    play(script, Shape(domains=3, hosts=HOSTS))
    return peers, sum(reads)


def test_a_host_asks_only_its_team_and_its_column_and_storage_is_read_once():
    peers, reads = restore_with(lambda _: asyncio.sleep(0))
    assert len(peers) == HOSTS and max(map(len, peers.values())) <= 6
    assert 1 <= reads < 1.2


@pytest.mark.parametrize("victim", [0, 5, 15])
@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_relay_that_is_lost_costs_only_time(victim, is_cut_off):
    async def lose(cluster):
        host = cluster.hosts[victim]
        if is_cut_off:
            cluster.network.cuts.append(({host}, set(cluster.hosts) - {host}))
        else:
            cluster.kill(f"agent@{host}")

    assert restore_with(lose)[1] < 3
