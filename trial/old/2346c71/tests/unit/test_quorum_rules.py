"""The rules of coordinator/records/quorum.py, under random lives of a store, against a rollback to every moment of
each.
"""

import itertools
import random
from unittest import mock

import msgspec
import pytest

from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.records import quorum
from shardline.format.records import STORE_KEY, RecordCopy, Store

RUN_KEY = "run.a"


class Life:
    """A leader that does what the record store does, while nodes come and go and miss notes."""

    def __init__(self, domains: int, disks: int) -> None:
        self.nodes = [
            NodeState(f"{domain}-{disk}", "", True, node_report=mock.Mock(), domain=str(domain), last_seen=-1e9)
            for domain in range(domains)
            for disk in range(disks)
        ]
        self.store = Store({node.name: "" for node in self.nodes}, quorum=quorum.quorum_of(self.nodes))
        self.record_copies: dict[str, RecordCopy] = {}
        self.catalogs: list[tuple[Store, dict[str, int]]] = []
        """Every state that the catalog has had: the store's record, and the version of each note."""
        self.acknowledged = 0
        self.write(STORE_KEY)
        self.write(RUN_KEY)
        self.deliver(self.nodes)

    def write(self, key: str) -> None:
        self.record_copies[key] = RecordCopy("store", key, len(self.catalogs) + 1, b"")
        self.catalogs.append((self.store, {key: note.version for key, note in self.record_copies.items()}))

    def deliver(self, nodes: list[NodeState]) -> None:
        for node in nodes:
            if node.up and node.takes_record_copies:
                node.record_versions = {key: note.version for key, note in self.record_copies.items()}
        if quorum.is_commit_witnessed(self.record_copies[RUN_KEY], self.store, self.nodes):
            self.acknowledged = self.record_copies[RUN_KEY].version

    def follow_nodes(self) -> None:
        current, former = quorum.next_quorums(self.store, self.record_copies, self.nodes)
        if (store := msgspec.structs.replace(self.store, quorum=current, former_quorum=former)) != self.store:
            self.store = store
            self.write(STORE_KEY)

    def settle(self) -> None:
        for _ in range(3):
            self.follow_nodes()
            self.deliver(self.nodes)

    def could_begin(self) -> bool:
        return quorum.meets_every_witness(self.store, [node for node in self.nodes if node.up])

    def assert_every_rollback_shows(self) -> None:
        """At worst, all nodes that are ahead of the old catalog are silent, and all others answer."""
        for store, versions in self.catalogs:
            if versions.get(RUN_KEY, 0) < self.acknowledged:
                unaware = [
                    node for node in self.nodes if all(v <= versions.get(k, 0) for k, v in node.record_versions.items())
                ]
                assert not quorum.meets_every_witness(store, unaware)


@pytest.mark.parametrize(("domains", "disks"), [(2, 2), (3, 2), (4, 1), (6, 1), (8, 1), (7, 2), (26, 1)])
def test_no_rollback_hides_an_acknowledged_commit(domains: int, disks: int) -> None:
    commits = quorums = 0
    for seed in range(60):
        draw, life = random.Random(seed), Life(domains, disks)
        for _ in range(100):
            some = draw.sample(life.nodes, draw.randint(1, draw.choice([2, len(life.nodes)])))
            match draw.choice(["fail", "return", "commit", "follow", "follow", "deliver", "deliver", "deliver"]):
                case "fail":
                    for node in some:
                        setattr(node, draw.choice(["up", "takes_record_copies"]), False)
                case "return":
                    for node in some:
                        node.up = node.takes_record_copies = True
                case "commit" if life.acknowledged == life.record_copies[RUN_KEY].version:
                    life.write(RUN_KEY)
                    commits += 1
                case "follow":
                    life.follow_nodes()
                case "deliver":
                    life.deliver(draw.choice([some, life.nodes]))
                    life.assert_every_rollback_shows()
        quorums += sum(store.quorum != life.store.quorum for store, _ in life.catalogs)
    assert commits > 100 and quorums > 0


@pytest.mark.parametrize(("domains", "disks"), [(64, 1), (12, 4), (3, 2)])
def test_nodes_may_die_one_by_one_until_two_domains_are_left(domains: int, disks: int) -> None:
    life = Life(domains, disks)
    doomed = life.nodes[1:-1]
    random.Random(0).shuffle(doomed)
    for node in doomed:
        node.up = False
        assert life.could_begin() or len(life.store.quorum.witnesses) <= 3 * disks
        life.settle()
        assert life.could_begin() and quorum.can_witness(life.store, life.nodes)
    for node in doomed:
        node.up = True
    life.deliver(life.nodes)
    life.settle()
    assert life.store.quorums == [quorum.quorum_of(life.nodes)]


@pytest.mark.parametrize(("domains", "at_once"), [(2, 1), (6, 1), (7, 2), (23, 2), (64, 8)])
def test_how_many_domains_may_die_together_with_the_leader(domains: int, at_once: int) -> None:
    life = Life(domains, 2)
    for node in life.nodes[: 2 * at_once]:
        node.up = False
    assert life.could_begin()
    life.nodes[-1].up = False
    assert not life.could_begin()


def test_the_record_of_an_older_release_needs_all_nodes_but_one() -> None:
    """Its commits may have had only two witnesses, however large the store."""
    nodes = Life(12, 1).nodes
    store = msgspec.msgpack.decode(msgspec.msgpack.encode({"nodes": {node.name: "" for node in nodes}}), type=Store)
    assert quorum.meets_every_witness(store, nodes[1:]) and not quorum.meets_every_witness(store, nodes[2:])


def test_a_store_that_was_forced_down_to_one_node_takes_the_others_back() -> None:
    life = Life(3, 1)
    life.store = Store({life.nodes[0].name: ""})
    life.store.nodes |= {node.name: "" for node in life.nodes}
    life.settle()
    assert life.store.quorums == [quorum.quorum_of(life.nodes)]


def test_a_change_of_witnesses_does_not_ask_every_node_about_every_run() -> None:
    life = Life(domains=64, disks=8)
    for number in range(300):
        life.record_copies[f"run.{number}"] = RecordCopy("store", f"run.{number}", 1, b"")
    life.store.quorum = before = quorum.quorum_of(life.nodes[8:])
    life.deliver(life.nodes)
    asked, holds = itertools.count(), NodeState.holds
    with mock.patch.object(NodeState, "holds", lambda *arguments: (next(asked), holds(*arguments))[1]):
        wanted, former = quorum.next_quorums(life.store, life.record_copies, life.nodes)
    assert former == before != wanted
    assert next(asked) <= 300 * wanted.needed + 4 * len(life.nodes)
    for node in life.nodes[8 * (wanted.needed - 1) :]:
        del node.record_versions["run.299"]
    assert quorum.next_quorums(life.store, life.record_copies, life.nodes) == (before, None)
