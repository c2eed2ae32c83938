"""A summary leaves the leader knowing just what the hosts' own requests would have."""

import random

import msgspec
import pytest

from shardline.coordinator.launch.barrier import SaveBarrier
from shardline.coordinator.launch.membership import Membership
from shardline.errors import AuthenticationError
from shardline.format.records import Attempt, Launch, SaveOutcome
from shardline.protocol import coordinator_api as api
from shardline.protocol.scope import Scope
from shardline.protocol.summaries import AlikeSaves, AlikeWatches, Summary, Watches, is_routine
from shardline.rpc.auth.permission import require_permission

LAUNCH, ATTEMPT, SESSION, HOSTS = api.LaunchId("run", "launch"), Attempt(1, 0, is_snapshot=True), 7, range(6)
UPLOAD = api.UploadGrant(ATTEMPT, 1, b"plan")


def sent(message):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=type(message))


def routine(agent, *saves, number=2, **more):
    return api.HostStatus(LAUNCH, 1, [], list(saves), agent=agent, number=number, abridged_for=SESSION, **more)


def joined():
    membership = Membership()
    for agent in HOSTS:
        membership.hear_agent(agent, 0, f"host{agent}:1")
        membership.note_status(agent, 1)
        membership.add(member := api.LaunchMember(agent, agent, len(HOSTS), False), Launch("", 1, 6, False), "", 0)
        membership.place([member], agent)
    return membership


def knowledge_of(barrier):
    parts = barrier.parts
    assert barrier.lacking_mirrors() == {digest for digest, part in parts.items() if not barrier.has_mirror(part)}
    told = barrier.deadline, barrier.stall_seconds, barrier.sequences, barrier.has_latecomers, barrier.unstaged_ranks
    return told, barrier.is_sealed(True), dict(parts), parts.failed_partners, set(barrier.unreported(UPLOAD))


@pytest.mark.parametrize("seed", range(20))
def test_a_summary_of_saves(seed):
    def save_of(host, is_mirror):
        ranks = [2 * host, 2 * host + 1][: 1 + (is_mirror or chance.random() < 0.8)]
        save = api.HostSave(ATTEMPT, ranks, chance.uniform(5, 9), chance.random() < 0.02, [()], is_mirror=is_mirror)
        save.latecomers, save.stall_seconds, save.seal = int(save.latecomers), chance.random(), chance.randrange(99)
        save.layout_digest = bytes(ranks) if chance.random() < 0.9 else None
        save.sealed_for = merged.plan_digest() if merged.is_complete else b""
        save.report = api.UploadResult(UPLOAD, [], b"", "") if chance.random() < 0.1 else None
        save.failed_partners = ["host0:1"] * (chance.random() < 0.1)
        return save

    chance = random.Random(seed)
    merged, single = (SaveBarrier(ATTEMPT, 2 * len(HOSTS), Membership(), 0, 600) for _ in range(2))
    for now in range(12):
        statuses = [
            routine(each, save_of(each, False), *[save_of((each + 1) % 6, True)] * (now > seed % 5))
            for each in chance.sample(HOSTS, 4)
        ]
        for told in sent(Summary.of(statuses)).saves:
            merged.add(told, now)
        for status in statuses:
            for save in status.saves:
                single.add(AlikeSaves.of([(status.agent, save)]), now)
        assert knowledge_of(merged) == knowledge_of(single)


@pytest.mark.parametrize("seed", range(10))
def test_a_summary_of_watches(seed):
    def watch_of(agent):
        watch = api.Watch(LAUNCH, chance.choice([SESSION] * 4 + [1]), 1, 1.5, True, agent, {agent: 9 * chance.random()})
        watch.last_answered_at, watch.untold_seconds = now - chance.choice([0, 0, 1]), chance.choice([0, 0, 2])
        watch.is_cut_off_from_nodes = chance.random() < 0.1
        return watch

    def knowledge(of):
        hosts = [(of.silence(e, now), of.has_called(e, now), of.may_have_untold_news([e], now - 1)) for e in HOSTS]
        return hosts, of.heard_ranks(now - 4), of.silent_among(HOSTS, now, 0), of.is_cut_off_from_nodes(now)

    chance, merged, single = random.Random(seed), joined(), joined()
    for now in range(30):
        watches = list(map(watch_of, chance.sample(HOSTS, 3)))
        merged.hear_watches(sent(Watches(LAUNCH, AlikeWatches.among(watches))).kinds, SESSION, now, 1.5)
        for each in watches:
            single.hear_watches(AlikeWatches.among([each]), SESSION, now, 1.5)
        assert knowledge(merged) == knowledge(single)
        assert all(merged.silence(each.agent, now) == -1.5 for each in watches)


def test_a_summary_is_turned_down_for_one_status_that_is_old_or_of_a_stranger_or_a_replaced_agent():
    membership = joined()
    assert membership.note_summary([0, 1], [3, 3], 0)
    assert not membership.note_summary([0, 1], [4, 2], 0)
    assert not membership.note_summary([0, 9], [4, 4], 0)
    membership.hear_agent(9, 0, "host1:2")
    membership.place([membership.members[1]], 9)
    assert not membership.note_summary([0, 1], [4, 4], 0)
    assert membership.note_status(0, 3)


FAILED = api.HostSave(ATTEMPT, [0], 1, 0, [()], failure=api.PartFailure(SaveOutcome(ATTEMPT, "failed")))


@pytest.mark.parametrize(
    "status",
    [
        routine(1, FAILED),
        routine(1, released=[ATTEMPT]),
        routine(1, restores={0: None}),
        routine(1, layouts={b"a": b"b"}),
        routine(1, awaits_archive=True),
        api.HostStatus(LAUNCH, 1, []),
    ],
)
def test_any_other_news_is_no_routine(status):
    assert is_routine(routine(1, host="a", has_archive=True)) and not is_routine(status)


def test_a_token_that_only_reads_cannot_summarise_a_save():
    scope = Scope(reads=("run",))
    launch, saves = api.LaunchId("run", scope.own_launch("run", "launch")), [api.HostSave(ATTEMPT, [0], 1, 0, [()])]
    require_permission(scope, Summary.of([api.HostStatus(launch, 1, [])]))
    with pytest.raises(AuthenticationError):
        require_permission(scope, Summary.of([api.HostStatus(launch, 1, [], saves)]))
