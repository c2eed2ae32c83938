"""When a note is on enough nodes, and when a leader has heard from enough nodes to have met one of those. Pure.

A commit's note is on two failure domains, so a leader may begin with any one domain silent or emptied. It must judge
the silent nodes by the domains in the store's record. Witnesses therefore have to differ both by that record and by
what they say now, and the record follows a node to another domain only when that leaves every note on two.
"""

from collections.abc import Collection, Iterable

from shardline.coordinator.node_state import NodeState, count_domains
from shardline.format.records import STORE_KEY, Note, Store

WITNESSES_MIN = 2


def is_commit_witnessed(note: Note, store: Store, nodes: Collection[NodeState]) -> bool:
    """A store of one domain commits no save. Two of its nodes will do for an operator's `rm` or `keep`."""
    holders, heard = [node for node in nodes if node.holds(note)], [node for node in nodes if node.inventory]
    needed = min(WITNESSES_MIN, count_domains(heard))
    return _count_recorded(store, holders) >= WITNESSES_MIN and count_domains(holders) >= needed


def is_witnessed_as_far_as_possible(note: Note, store: Store, nodes: Collection[NodeState]) -> bool:
    """Asks for no more than the nodes that are up can give, since restores must work with fewer than a commit."""
    holders, up = [node for node in nodes if node.holds(note)], [node for node in nodes if node.up]
    is_so_by_record = _count_recorded(store, holders) >= min(WITNESSES_MIN, _count_recorded(store, up))
    return is_so_by_record and count_domains(holders) >= min(WITNESSES_MIN, count_domains(up))


def are_on_two_domains(notes: Iterable[Note], nodes: Collection[NodeState]) -> bool:
    return all(count_domains(node for node in nodes if node.holds(note)) >= WITNESSES_MIN for note in notes)


def domains_to_record(store: Store, notes: Iterable[Note], nodes: Collection[NodeState]) -> dict[str, str]:
    """A store of one domain records none. Its record would let a leader begin without having heard from any node."""
    members = [node for node in nodes if node.name in store.nodes]
    domains = {node.name: node.domain for node in members}
    is_safe = domains != store.domains and count_domains(members) >= WITNESSES_MIN
    return domains if is_safe and are_on_two_domains(notes, members) else store.domains


def meets_every_witness(store: Store, heard: Collection[NodeState]) -> bool:
    """Emptied nodes know nothing, so they do not count. But if all have answered, waiting can teach no more."""
    vouched = {node.name for node in heard if STORE_KEY in node.note_versions}
    unknown = set(map(store.domain_of, store.nodes.keys() - vouched))
    return len(unknown) < WITNESSES_MIN or store.nodes.keys() <= {node.name for node in heard}


def _count_recorded(store: Store, nodes: Iterable[NodeState]) -> int:
    return len({store.domain_of(node.name) for node in nodes})
