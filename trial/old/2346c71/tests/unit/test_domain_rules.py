"""The arithmetic of failure domains: codes, even load, repair's choice of nodes, and witnesses."""

import random
from collections import Counter
from itertools import combinations, combinations_with_replacement
from unittest import mock

import pytest
from hypothesis import given
from hypothesis import strategies as st

from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.records.quorum import is_commit_witnessed, meets_every_witness, next_quorums
from shardline.coordinator.upkeep import repair_plan
from shardline.coordinator.upkeep.repair_plan import assign
from shardline.format.records import STORE_KEY, RecordCopy, SaveId, Store
from shardline.format.segments import Segment
from shardline.protocol.listing import pack_holding
from shardline.storage.placement import choose_stripe, first_with_room, placement_order, stripe_width

NOTE, STORE_NOTE = RecordCopy("store", "run.a", 1, b""), RecordCopy("store", STORE_KEY, 1, b"")


def disks(sizes: list[int]) -> dict[str, str]:
    return {f"server{server}-{disk}": f"server{server}" for server, size in enumerate(sizes) for disk in range(size)}


@pytest.mark.parametrize(
    ("sizes", "code"),
    [
        ([1] * 64, (8, 2, 1)),
        ([8] * 64, (8, 2, 1)),
        ([4] * 6, (4, 2, 1)),
        ([8] * 5 + [1], (3, 2, 1)),
        ([8] * 3, (4, 2, 2)),
        ([8] * 2, (2, 2, 2)),
        ([8, 8, 1], (1, 1, 1)),
    ],
)
def test_no_disk_takes_much_more_than_its_share(sizes: list[int], code: tuple[int, int, int]) -> None:
    domains, load = disks(sizes), Counter[str]()
    stripe = choose_stripe(stripe_width(tuple(sizes), len(domains)), sizes)
    assert stripe == code
    for number in range(4096):
        nodes = first_with_room(placement_order(domains, {}, stripe, "", number), domains, stripe.per_domain)
        nodes = nodes[: stripe.k + stripe.m]
        assert max(Counter(map(domains.get, nodes)).values()) == stripe.per_domain
        load.update(nodes)
    assert max(load.values()) <= 1.04 * load.total() / len(domains)


def test_a_server_that_comes_to_replace_another_does_not_widen_the_stripes() -> None:
    assert (stripe_width((4,) * 7, 24), stripe_width((4,) * 7, 28)) == (6, 7)


def test_nor_does_one_that_replaces_a_server_of_any_size_in_a_store_of_five_or_more() -> None:
    for sizes in (each for count in (5, 6, 7) for each in combinations_with_replacement((1, 2, 3, 8), count)):
        for new in (1, 2, 3, 8):
            assert 5 <= stripe_width((*sizes, new), sum(sizes)) <= len(sizes), (sizes, new)


def test_repair_shares_a_lost_disk_among_the_others_of_its_domain() -> None:
    domains, draw = disks([4] * 6), random.Random(0)
    held, nodes = {index: f"server{index}-0" for index in range(5)}, [node for node in domains if node != "server5-0"]
    load = Counter(assign(Segment(draw.getrandbits(63), 1, 4, 2), held, {}, nodes, domains)[5] for _ in range(3000))
    assert load.keys() == {"server5-1", "server5-2", "server5-3"} and max(load.values()) < 1100


def test_repair_lists_only_its_most_urgent_jobs_and_still_counts_all(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(repair_plan, "_SEGMENTS_AT_ONCE", 2)
    monkeypatch.setattr(repair_plan, "JOBS_MAX", 5)
    save, segments = SaveId("run", 1), [Segment(number, 1, 2, 2) for number in range(1, 21)]
    nodes = [NodeState(name, name, up=True) for name in "abcd"]
    for index, held in enumerate([segments, segments, segments[:-1]]):  # only the last segment has no margin left
        nodes[index].holdings[save] = pack_holding((each.id, index, True) for each in held)
    fragment_map = FragmentMap.take(nodes, save, segments)
    jobs, health = repair_plan.list_jobs(save, nodes, nodes, fragment_map), repair_plan.assess(nodes, fragment_map)
    assert [(job.margin, job.fragment.segment.id) for _, job in jobs] == [(0, 20), (0, 20), (1, 1), (1, 2), (1, 3)]
    assert health == repair_plan.Health(tolerates=0, lacking=21, homeless=0)


@given(st.sets(st.tuples(st.integers(0, 5), st.sampled_from(list(disks([3] * 3)))), max_size=10))
def test_as_many_fragments_are_in_place_as_can_each_have_a_node_of_their_own(copies: set[tuple[int, str]]) -> None:
    def is_spread(pairs: tuple[tuple[int, str], ...]) -> bool:
        is_apart = len({index for index, _ in pairs}) == len({name for _, name in pairs}) == len(pairs)
        return is_apart and max(Counter(domains[name] for _, name in pairs).values(), default=0) <= 2

    save, segment, domains = SaveId("run", 1), Segment(1, 1, 4, 2), disks([3] * 3)
    nodes = [NodeState(name, name, up=True, domain=domain) for name, domain in domains.items()]
    for each in nodes:
        each.holdings[save] = pack_holding((segment.id, index, True) for index, name in copies if name == each.name)
    fragment_map = FragmentMap.take(nodes, save, [segment])
    most = max(size for size in range(7) if any(map(is_spread, combinations(copies, size))))
    (in_place,) = (tuple(each.items()) for each in fragment_map.intact())
    assert set(in_place) <= copies and is_spread(in_place)
    assert len(in_place) == most == segment.width - fragment_map.lacking()[0]


def node(name: str, domain: str, holds: bool) -> NodeState:
    versions = {STORE_KEY: 1, NOTE.key: int(holds)}
    return NodeState(name, name, True, node_report=mock.Mock(), record_versions=versions, domain=domain)


def store_of(**domains: str) -> Store:
    return Store({name: name for name in "abc"}, domains=domains)


def test_witnesses_must_differ_both_by_the_record_and_by_what_they_say() -> None:
    apart, together = ([node("a", "x", True), node("b", at, True), node("c", "z", False)] for at in "yx")
    assert is_commit_witnessed(NOTE, store_of(a="x", b="y", c="z"), apart)
    assert not is_commit_witnessed(NOTE, store_of(a="x", b="x", c="z"), apart)
    assert not is_commit_witnessed(NOTE, store_of(a="x", b="y", c="z"), together)


def recorded(store: Store, nodes: list[NodeState]) -> Store:
    store.quorum, store.former_quorum = next_quorums(store, {NOTE.key: NOTE, STORE_KEY: STORE_NOTE}, nodes)
    return store


@pytest.mark.parametrize("before", [{}, {"a": "x", "b": "y", "c": "z"}], ids=["older release", "moved"])
def test_two_witnesses_are_not_recorded_as_one_domain_until_another_has_their_note(before: dict[str, str]) -> None:
    witnesses, third = [node("a", "x", True), node("b", "x", True)], node("c", "z", False)
    assert not meets_every_witness(recorded(store_of(**before), [*witnesses, third]), [third])
    third = node("c", "z", True)
    assert meets_every_witness(recorded(store_of(**before), [*witnesses, third]), [third])


def test_a_leader_of_a_store_of_one_domain_still_has_to_hear_from_its_nodes() -> None:
    nodes = [node(name, "x", True) for name in "abc"]
    store = recorded(store_of(), nodes)
    assert meets_every_witness(store, nodes[1:]) and not meets_every_witness(store, nodes[2:])
