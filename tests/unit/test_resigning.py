"""A leader resigns only if it cannot do its whole job, and only to a standby that can serve."""

from collections.abc import Iterator
from itertools import product

import pytest

from shardline.coordinator.election.transfer import Connections, LeadershipTransfer, count_lacking, why_resign
from shardline.protocol.election_api import CandidateInfo
from shardline.runtime import clock as runtime

_ALL_CONNECTIONS = [Connections(*each) for each in product((True, False), range(6), range(4))]


class Clock(runtime.Runtime):
    seconds = 0.0

    def now(self) -> float:
        return self.seconds


@pytest.fixture
def clock() -> Iterator[Clock]:
    token = runtime.CURRENT.set(stopped := Clock())
    yield stopped
    runtime.CURRENT.reset(token)


def leader_with(nodes: int, hosts: int) -> LeadershipTransfer:
    """Its store has eleven voters."""
    return LeadershipTransfer(
        lambda names, count: Connections(len(names) > 5, count), lambda: Connections(nodes > 5, hosts)
    )


def test_a_leader_without_a_majority_resigns_to_any_standby_with_one_and_nobody_to_one_without() -> None:
    for ours, theirs in product(_ALL_CONNECTIONS, repeat=2):
        if not (ours.has_majority and theirs.has_majority):
            assert bool(why_resign(ours, theirs)) == theirs.has_majority


def test_the_nodes_of_one_domain_are_not_missed() -> None:
    domains = {"a1": "a", "a2": "a", "a3": "a", "b1": "b", "b2": "b", "c1": "c"}
    assert count_lacking(domains, list(domains)) == count_lacking(domains, ["b1", "b2", "c1"]) == 0
    assert count_lacking(domains, ["b1", "c1", "drained"]) == 1
    assert count_lacking(domains, []) == 3


def test_no_connections_send_the_lead_round_in_a_circle() -> None:
    """However many coordinators there are, each change of leader is a step towards one that gives way to none."""
    unplaced = set(_ALL_CONNECTIONS)
    while final := {ours for ours in unplaced if not any(why_resign(ours, each) for each in unplaced)}:
        unplaced -= final
    assert not unplaced


def test_a_standby_must_be_better_for_a_while_without_a_break(clock: Clock) -> None:
    leader, better, equal = leader_with(5, 0), CandidateInfo("s:1", list("abcdef")), CandidateInfo("s:1", list("abcde"))
    for standby in [better, better, equal] * 10:
        clock.seconds += 1
        assert not leader.gives_way_to_caller(standby)
    answers = []
    for _ in range(4):
        clock.seconds += 1
        answers.append(leader.gives_way_to_caller(better))
    assert answers == [False, False, False, True]


def test_a_leader_gives_way_though_a_slow_catalog_makes_challenges_rare(clock: Clock) -> None:
    leader, standby = leader_with(6, 0), CandidateInfo("s:1", list("abcdef"), hosts=3)
    assert not leader.gives_way_to(standby)
    clock.seconds += 3.5 + 2 * 5  # the standby's challenge and its claim take 5 s each
    assert leader.gives_way_to(standby)


def test_a_busy_leader_does_not_give_way_for_hosts_while_its_standbys_calls_arrive(clock: Clock) -> None:
    """When thousands of hosts join at once, the standby counts them sooner, and it challenges if an answer is late."""
    leader, standby = leader_with(6, 100), CandidateInfo("s:1", list("abcdef"), hosts=3000)
    for _ in range(10):
        clock.seconds += 3.5
        assert not leader.gives_way_to_caller(standby)
        assert not leader.gives_way_to(standby)
