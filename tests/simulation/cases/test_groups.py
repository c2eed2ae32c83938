"""Hosts that call the leader through combiners. Here twelve hosts of one rank form three groups."""

import asyncio
from collections import Counter
from dataclasses import replace

import pytest

from shardline.agent import conversation
from shardline.agent.restore.host_restore import Reader
from shardline.coordinator.launch.mirroring import Mirroring
from shardline.coordinator.launch.parts import Parts
from shardline.limits import SILENT_MIRROR_SECONDS
from shardline.protocol.combiner_api import LendPages
from shardline.protocol.coordinator_api import HostStatus
from shardline.protocol.group_api import Batch
from shardline.protocol.node_api import GetRecords
from shardline.protocol.peer_api import GetBlocks
from shardline.protocol.restore_api import GetPages
from shardline.protocol.summaries import Summary, Watches
from simulation.cases.test_outages import change_leader, cut_off, step_of, warnings_of
from simulation.cases.test_snapshots import FOR_GOOD, outcomes, start
from simulation.cluster import Shape
from simulation.faults import among
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.snapshot_checks import launches_on
from simulation.stories import MODEL

SHAPE = Shape(domains=3, hosts=12, group_ranks=4)


def counting(cluster, sent):
    """Count the messages from hosts to coordinators, by sender and type. Those within a batch count too."""

    def count(sender, target, message):
        if sender.machine.startswith("host") and target in cluster.coordinators:
            sent[sender.machine, type(message).__name__] += 1

    return among(cluster.taps, count)


def senders(sent, kind=None):
    return sorted({host for host, each in sent if kind in (None, each)}, key=lambda host: int(host[4:]))


async def callers(cluster):
    with counting(cluster, sent := Counter()):
        await asyncio.sleep(4)
    return senders(sent)


async def hold_a_snapshot(cluster, history, *then):
    await asyncio.sleep(5)  # until a coordinator leads
    job = start(cluster, history, [Action("save"), Action("snapshot"), *then, FOR_GOOD])
    assert await outcomes(job, 2) == ["committed", "held"]
    return job


def test_only_one_host_of_each_group_calls_the_coordinators_or_stays_connected():
    async def script(cluster, history):
        with counting(cluster, sent := Counter()):
            await hold_a_snapshot(cluster, history)
        assert len(combiners := await callers(cluster)) == 3
        assert {kind for host, kind in sent if host not in combiners} == {"WhichStore", "FindCombiner"}
        pipes = [each for each in cluster.network.pipes if each.there in cluster.coordinators]
        assert {each.here for each in pipes if each.here in cluster.hosts} == set(combiners)

    play(script, replace(SHAPE, coordinators=2))


def batch_sizes(cluster, kind, sizes):
    def note(sender, target, message):
        if isinstance(message, Batch) and isinstance(message.requests[0], kind):
            sizes.append(len(message.requests))
        elif isinstance(message, Watches) and kind is Watches:
            sizes.extend(len(each.agents) for each in message.kinds)
        elif isinstance(message, Summary) and kind is Summary:
            sizes.extend(len(each.agents) for each in message.saves)

    return among(cluster.taps, note)


def test_a_group_at_rest_watches_in_one_batch():
    async def script(cluster, history):
        await hold_a_snapshot(cluster, history)
        with batch_sizes(cluster, Watches, sizes := []):
            await asyncio.sleep(10)
        assert set(sizes) == {4}

    play(script, SHAPE)


def test_the_leader_looks_at_no_single_host_for_a_snapshot_that_goes_well(monkeypatch):
    async def script(cluster, history):
        job = await hold_a_snapshot(cluster, history, *[Action("snapshot", after_seconds=5)] * 2)
        await asyncio.sleep(1)
        monkeypatch.setattr(Parts, "_sort", lambda _: looks.append("a part"))
        monkeypatch.setattr(Mirroring, "_transfer", lambda *_: looks.append("a transfer"))
        with batch_sizes(cluster, Summary, sizes := []), batch_sizes(cluster, HostStatus, looks):
            assert (await outcomes(job, 4))[-2:] == ["held", "held"]
        assert not looks and set(sizes) == {4}

    looks = []
    play(script, SHAPE)


def test_the_leader_names_a_silent_host_of_a_group_as_soon_as_it_would_alone():
    async def script(cluster, history):
        await hold_a_snapshot(cluster, history)
        victim = min(set(cluster.hosts).difference(await callers(cluster)))
        cluster.power_off(victim)
        await asyncio.sleep(SILENT_MIRROR_SECONDS + 4)
        said = {
            launch.view.held_back for host in set(cluster.hosts) - {victim} for launch in launches_on(cluster, host)
        }
        assert said == {f"Snapshots are held back, since host {victim!r} does not answer."}

    play(script, SHAPE)


def test_hosts_that_wait_for_the_last_seldom_ask_who_it_is_and_yet_name_it():
    async def script(cluster, history):
        await asyncio.sleep(5)
        cluster.network.cuts.append(({cluster.hosts[-1]}, {*cluster.hosts[:-1], *cluster.coordinators}))
        with batch_sizes(cluster, HostStatus, sizes := []):
            job = Job(cluster, history, MODEL, Program([Action("save")], 12, uses_all_hosts=True, timeout=120))
            await asyncio.sleep(60)
        assert sum(sizes) <= 2 * 11
        await asyncio.sleep(70)
        assert sum("is missing rank 11," in str(each) for each in job.errors) == 11

    play(script, SHAPE)


def test_a_job_of_one_group_has_no_combiner():
    async def script(cluster, history):
        with counting(cluster, sent := Counter()):
            await hold_a_snapshot(cluster, history)
        assert {kind for _, kind in sent} == {"HostStatus", "Watch", "GetUploadAssignment"}

    play(script, replace(SHAPE, group_ranks=12))


@pytest.mark.parametrize("shift", [0, 2, 4])
def test_in_a_restart_only_the_old_and_the_new_combiners_call_and_each_page_leaves_the_leader_once(shift):
    """With a `shift`, the hosts have other ranks than before, and are in other groups."""

    def note(sender, target, message):
        if isinstance(message, GetPages) and target in clusters[0].coordinators:
            pages.extend(message.numbers)

    async def script(cluster, history):
        job = await hold_a_snapshot(cluster, history)
        clusters.append(cluster)
        old = await callers(cluster)
        job.kill()
        await asyncio.sleep(20)
        cluster.hosts[:] = cluster.hosts[shift:] + cluster.hosts[:shift]
        with counting(cluster, sent := Counter()), among(cluster.taps, note):
            assert await step_of(start(cluster, history, [Action("restore")]), history, 5) == 2
        assert len(new := senders(sent, "HostStatus")) == 3 and set(senders(sent)) <= {*old, *new}
        assert [sent[each, "GetManifestHeader"] for each in new] == [1, 1, 1]
        assert pages and len(pages) == len(set(pages))

    pages, clusters = [], []
    play(script, SHAPE)


def test_a_restart_leaves_it_to_the_old_combiners_to_find_the_next_leader():
    async def script(cluster, history):
        job = await hold_a_snapshot(cluster, history)
        job.kill()
        cluster.hosts.reverse()
        with counting(cluster, sent := Counter()):
            change_leader(cluster)
            assert await step_of(start(cluster, history, [Action("restore")]), history, 15) == 2
        assert len(senders(sent)) <= 6

    play(script, replace(SHAPE, coordinators=2))


@pytest.mark.parametrize("group_ranks", [4, 12])
def test_a_restart_waits_no_longer_for_a_paused_leader_than_the_takeover_lasts(group_ranks):
    """Its calls reach the standby just before that leads, and then go back to the silent leader."""

    async def script(cluster, history):
        job = await hold_a_snapshot(cluster, history)
        await asyncio.sleep(5)
        cluster.processes[old := cluster.leader()].pause()
        job.kill()
        new = start(cluster, history, [Action("restore")])
        while cluster.leader() == old:
            await asyncio.sleep(0.05)
        assert await step_of(new, history, 1) == 2

    play(script, replace(SHAPE, coordinators=2, group_ranks=group_ranks))


def test_groups_ask_the_leader_for_the_pages_of_a_home_that_is_lost():
    def lose(sender, target, message):
        if isinstance(message, LendPages) and not lost:
            lost.append(target)
            clusters[0].network.cuts.append(({target}, set(clusters[0].hosts) - {target}))

    async def script(cluster, history):
        clusters.append(cluster)
        job = await hold_a_snapshot(cluster, history)
        job.kill()
        await asyncio.sleep(20)
        with among(cluster.taps, lose):
            assert await step_of(start(cluster, history, [Action("restore")]), history, 30) == 2
        assert lost

    lost, clusters = [], []
    play(script, SHAPE)


@pytest.mark.parametrize("loses_a_combiner", [False, True])
def test_only_combiners_fetch_what_all_hosts_read_aside(loses_a_combiner, monkeypatch):
    def note(sender, target, message):
        if isinstance(message, GetRecords) and sender.machine.startswith("host"):
            readers.add(sender.machine)
        if isinstance(message, GetBlocks) and loses_a_combiner and not lost:
            lost.append(target)
            clusters[0].kill(f"agent@{target}")

    async def script(cluster, history):
        clusters.append(cluster)
        await asyncio.sleep(5)
        assert await outcomes(Job(cluster, history, MODEL, Program([Action("save")], 2)), 1) == ["committed"]
        monkeypatch.setattr(conversation, "Reader", lambda *arguments: Reader(*arguments[:-1], is_aside=True))
        with among(cluster.taps, note):
            assert await step_of(start(cluster, history, [Action("restore")]), history, 20) == 1
        assert len(readers) > 3 if loses_a_combiner else len(readers) == 3

    readers, lost, clusters = set(), [], []
    play(script, SHAPE)


FAULTS = {
    "a combiner is killed": lambda cluster, host: cluster.kill(f"agent@{host}"),
    "a combiner is cut off from the servers": lambda cluster, host: cut_off(cluster, [host]),
    "the leader is killed": lambda cluster, _: change_leader(cluster),
    "both are killed": lambda cluster, host: (change_leader(cluster), cluster.kill(f"agent@{host}")),
}


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("moment", ["HostStatus", "BeginMirror"])
def test_snapshots_are_soon_held_again_after(fault, moment):
    async def script(cluster, history):
        later = [Action("snapshot", after_seconds=5), *(Action("snapshot", after_seconds=1) for _ in range(3))]
        job = await hold_a_snapshot(cluster, history, *later)
        victim, is_time = (await callers(cluster))[1], asyncio.Event()
        with among(cluster.taps, lambda _, __, message: type(message).__name__ == moment and is_time.set()):
            await is_time.wait()
        FAULTS[fault](cluster, victim)
        assert (await asyncio.wait_for(outcomes(job, 6), 15))[-2:] == ["held", "held"]

    play(script, SHAPE)


@pytest.mark.parametrize("fault", ["loses power", "is cut off from the servers"])
def test_the_snapshot_is_rescued_if_a_rack_with_all_the_combiners(fault):
    """The hosts that hold its mirrors must not look lost with it."""

    async def script(cluster, history):
        rack = cluster.hosts[::4]
        cluster.network.delays.update({host: 0.3 for host in cluster.hosts if host not in rack})
        job = await hold_a_snapshot(cluster, history)
        cluster.network.delays.clear()
        assert await callers(cluster) == rack
        for host in rack:
            cluster.power_off(host) if fault == "loses power" else cut_off(cluster, [host])
            cluster.hosts.remove(host)
        job.kill()
        new = start(cluster, history, [Action("restore")])
        assert await step_of(new, history, 15) == 2 and not warnings_of(cluster, new)

    play(script, replace(SHAPE, racks=tuple("abcd" * 3)))


def test_hosts_that_cannot_reach_each_other_speak_for_themselves_until_they_can():
    async def script(cluster, history):
        cluster.network.cuts.append((set(cluster.hosts), set(cluster.hosts)))
        assert await outcomes(start(cluster, history, [Action("save"), FOR_GOOD]), 1) == ["committed"]
        assert await callers(cluster) == cluster.hosts
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        await asyncio.sleep(40)
        assert len(await callers(cluster)) == 3

    play(script, SHAPE)
