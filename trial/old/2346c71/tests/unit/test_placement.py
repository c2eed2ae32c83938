"""Where the 2,560 segments of a save of 5 TB go."""

from collections import Counter
from collections.abc import Mapping
from unittest import mock

import msgspec
import pytest

from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.nodes.registry import NodeRegistry
from shardline.storage.placement import Stripe, placement_order


def servers(disks: int) -> dict[str, str]:
    return {f"{server}/{disk}": str(server) for server in range(64) for disk in range(disks)}


def stripes_of_a_save(domains: Mapping[str, str], weights: Mapping[str, int]) -> list[list[str]]:
    return [placement_order(domains, weights, Stripe(8, 2, 1), "run 1", number)[:10] for number in range(2560)]


@pytest.mark.parametrize("disks", [1, 8])
def test_one_save_loads_the_nodes_evenly_and_a_lost_server_is_repaired_from_all_the_others(disks: int) -> None:
    domains = servers(disks)
    stripes = stripes_of_a_save(domains, {})
    assert all(len({domains[node] for node in stripe}) == 10 for stripe in stripes)
    written = Counter(node for stripe in stripes for node in stripe)
    read = Counter(node for stripe in stripes for node in stripe[:8])
    assert max(written.values()) <= 1.03 * written.total() / len(domains)
    assert max(read.values()) <= 1.1 * read.total() / len(domains)
    by_server = [{domains[node] for node in stripe} for stripe in stripes]
    partners = Counter(server for stripe in by_server if "0" in stripe for server in stripe - {"0"})
    assert len(partners) == 63 and max(partners.values()) <= 1.5 * partners.total() / 63


def test_disks_of_unequal_size_fill_evenly() -> None:
    registry, sizes = (
        NodeRegistry(mock.Mock(), mock.Mock()),
        {str(node): (4, 8, 16)[node % 3] * 10**12 for node in range(64)},
    )
    registry.nodes = {
        name: NodeState(name, name, True, node_report=mock.Mock(total_bytes=sizes[name])) for name in sizes
    }
    nodes = registry.node_set(10)
    load = Counter(node for stripe in stripes_of_a_save(nodes.domains_by_node(), nodes.weights()) for node in stripe)
    fills = [load[node] / size for node, size in sizes.items()]
    assert max(fills) <= 1.03 * min(fills)


def test_a_segment_can_turn_to_every_node_and_stand_ins_vary() -> None:
    orders = [placement_order(servers(1), {}, Stripe(8, 2, 1), "run 1", number) for number in range(100)]
    assert all(sorted(order) == sorted(servers(1)) for order in orders)
    assert len({order[10] for order in orders}) > 32


def test_a_save_of_two_segments_gives_nearly_full_disks_exactly_their_shares() -> None:
    weights = dict(zip("abcdefg", [40, 40, 40, 40, 80, 80, 80], strict=True))
    domains, stripe = {node: node for node in weights}, Stripe(3, 2, 1)
    for seed in map(str, range(200)):
        orders = [placement_order(domains, weights, stripe, seed, number, weights) for number in range(2)]
        assert sorted(orders[0][:5] + orders[1][:5]) == list("abcdeeffgg")


@pytest.mark.parametrize("steps", [1, 8])
def test_nearly_full_disks_share_a_large_save_by_their_room_and_their_partners_still_vary(steps: int) -> None:
    domains, stripe = servers(1), Stripe(8, 2, 1)
    weights = {node: round(12.5 * (1 + number % steps)) for number, node in enumerate(domains)}
    stripes = [placement_order(domains, weights, stripe, "", each, domains)[:10] for each in range(2560)]
    load = Counter(node for each in stripes for node in each)
    fills = [load[node] / weight for node, weight in weights.items()]
    assert max(fills) <= 1.03 * min(fills)
    for node in domains:
        partners = Counter(partner for each in stripes if node in each for partner in each if partner != node)
        assert max(partners.values()) <= 0.5 * load[node]


def test_the_leader_says_nothing_of_nearly_full_disks_until_there_is_one() -> None:
    registry = NodeRegistry(mock.Mock(), mock.Mock())
    reports = {name: mock.Mock(total_bytes=10**12, free_bytes=10**11 * 5) for name in "abc"}
    registry.nodes = {name: NodeState(name, name, True, node_report=reports[name]) for name in reports}
    registry.headroom = 0.1
    assert list(msgspec.msgpack.decode(msgspec.msgpack.encode(registry.node_set(3)))) == ["rows", "total"]
    reports["b"].free_bytes = 10**11
    assert [registry.nodes["b"].named_address] == list(registry.node_set(3).nearly_full)
