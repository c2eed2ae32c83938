"""The arithmetic on which the proofs of journal/voters.md rest."""

import random
from itertools import combinations

import pytest

from shardline.coordinator.voters.majority import (
    first_voters,
    has_majority,
    has_recovery_quorum,
    majority_of,
    next_voters,
    recovery_quorum_of,
)
from shardline.format.store import Store


def store_of(nodes, voters):
    """A node's domain is the first letter of its name."""
    names = nodes.split()
    return Store({name: name for name in names}, domains={name: name[0] for name in names}, voters=voters.split())


def majorities(voters):
    return list(map(set, combinations(voters, majority_of(len(voters)))))


def steps(store, failed=()):
    found = []
    while (voters := next_voters(store, store.nodes.keys() - set(failed), failed)) != store.voters:
        found.append(" ".join(voters))
        store.voters = voters
        assert len(found) < 20
    return found


def test_a_recovery_hears_the_fewest_of_whom_every_majority_includes_two():
    assert [recovery_quorum_of(count) for count in range(1, 7)] == [1, 2, 3, 3, 4, 4]
    for count in range(2, 70):
        assert recovery_quorum_of(count) + majority_of(count) - count == 2
    assert not has_recovery_quorum([], ["a"]) and not has_majority([], ["a"])


def test_a_domain_has_one_seat_however_many_nodes_it_has():
    store = store_of("a1 a2 a3 a4 b1 c1", "")
    assert first_voters(store, store.nodes) == ["a1", "b1", "c1"]


def test_domains_join_one_at_a_time():
    assert steps(store_of("a1 b1 b2 c1", "a1")) == ["a1 b1", "a1 b1 c1"]


def test_a_seat_moves_in_two_steps_and_a_dead_domain_keeps_its_own_until_it_is_drained():
    store = store_of("a1 a2 b1 c1", "a1 b1 c1")
    assert steps(store, ["a1"]) == ["b1 c1", "a2 b1 c1"]
    assert steps(store, ["c1"]) == []
    store.draining = ["c1"]
    assert steps(store, ["c1"]) == ["a2 b1"]


def test_nothing_changes_without_a_majority_of_both_lists():
    assert steps(store_of("a1 a2 b1", "a1 b1"), ["a1"]) == []
    store = store_of("a1 b1 c1", "a1 b1 c1")
    store.draining = ["a1"]
    assert steps(store, ["b1"]) == []


@pytest.mark.parametrize("seed", range(5))
def test_all_majorities_of_one_list_and_the_next_meet(seed):
    draw, store = random.Random(seed), store_of("a1 a2 b1 b2 c1 c2 d1 e1 f1 f2", "a1 b1 c1")
    changes = 0
    for _ in range(300):
        failed = draw.sample(sorted(store.nodes), draw.randrange(4))
        store.draining = draw.sample(sorted(store.nodes), draw.randrange(2))
        store.domains[draw.choice(sorted(store.nodes))] = draw.choice("abcdef")
        old, new = store.voters, next_voters(store, ready := store.nodes.keys() - set(failed), failed)
        assert all(one & other for one in majorities(old) for other in majorities(new))
        assert new == old or (has_majority(old, ready) and has_majority(new, ready))
        store.voters, changes = new, changes + (new != old)
    store.draining = []
    steps(store)
    assert sorted(map(store.domain_of, store.voters)) == sorted(set(store.domains.values())) and changes > 50
