"""The chooser alone, and beside the leader."""

import contextlib

import pytest

from simulation.census.chooser import Answer, Chosen, Launch, Part, Wait, choose
from simulation.census.differences import SAME, UNEXPLAINED, WRONG, kind_of
from simulation.census.shadow import shadowed
from simulation.drills import DRILLS_ALONE
from simulation.report import map_seeds
from simulation.scenario import simulate

HOSTS = "abcd"
NEW = Answer(remembers=False)


def holding(host, *sequences, pending=(), **facts):
    """Each host has one rank, and mirrors the host before it."""
    rank = HOSTS.index(host)
    copies = [(rank, False), ((rank - 1) % len(HOSTS), True)]
    parts = [
        Part(each, 10 * each, frozenset([owner]), is_mirror, has_outcome=each not in pending)
        for each in (*sequences, *pending)
        for owner, is_mirror in copies
    ]
    return Answer(parts, max(sequences, default=0), **facts)


def launch(answers, sequences=range(1, 100), epoch=1):
    return Launch(epoch, len(HOSTS), sequences, True, {host: host for host in HOSTS}, answers)


def of(hosts, *sequences, **facts):
    return {host: holding(host, *sequences, **facts) for host in hosts}


def test_one_lost_host_costs_no_wait():
    assert choose([launch(of("abc", 5, pending=[6]))], False, 0) == Chosen(1, 6, 60)


@pytest.mark.parametrize("facts", [{"pending": [5]}, {}], ids=["unheard", "heard"])
def test_both_holders_of_a_part_that_may_be_held_get_a_minute(facts):
    answers = of("ab", *[5] * (not facts), **facts)
    assert choose([launch(answers)], False, 59) == Wait(frozenset("cd"))
    assert choose([launch(answers)], False, 60) == Chosen(given_up=(1,))


def test_silent_hosts_are_not_awaited_if_another_has_no_part_of_anything_later():
    assert choose([launch(of("a", pending=[5]) | {"b": Answer()})], False, 0) == Chosen()


def test_new_agents_get_two_seconds_to_hear_from_their_workers():
    launches = [launch(of("ab", 5) | {"c": NEW, "d": NEW})]
    assert choose(launches, False, 1) == Wait(frozenset("cd"))
    assert choose(launches, False, 2) == Chosen(given_up=(1,))


def test_a_live_job_is_left_alone_and_its_readers_get_only_what_has_an_outcome():
    launches = [launch(of(HOSTS, 5, pending=[6], running_ranks=1))]
    assert (choose(launches, False, 0), choose(launches, True, 0)) == (Chosen(), Chosen(1, 5, 50))


def test_answers_from_different_moments_are_asked_for_again():
    answers = of("ab", 5, running_ranks=1) | of("cd", 6, running_ranks=1)
    assert choose([launch(answers)], True, 0) == Wait(frozenset(HOSTS))


def test_only_what_can_still_commit_is_chosen_and_the_newest_launch_comes_first():
    older = launch(of(HOSTS, 5, 6), range(1, 6))
    assert choose([launch(of(HOSTS, 3), range(4, 100), epoch=2), older], False, 0) == Chosen(1, 5, 50)
    assert choose([launch(of(HOSTS, 3), epoch=2), older], False, 0) == Chosen(2, 3, 30)


def drill(is_shadowed):
    with shadowed() if is_shadowed else contextlib.nullcontext([]) as comparisons:
        digest = simulate(1, DRILLS_ALONE).digest
    return digest, set(map(kind_of, comparisons))


def test_the_census_agrees_with_the_leader_and_leaves_the_story_as_it_is():
    (digest, kinds), (plain_digest, _) = map_seeds(drill, [True, False], jobs=2)  # with nothing left by other tests
    assert SAME in kinds and kinds.isdisjoint({UNEXPLAINED, *WRONG})
    assert digest == plain_digest
