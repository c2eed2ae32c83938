"""Which nodes must have a note of a change, and which a new leader must hear from to be sure of meeting one. Pure.

The store's record has a `Quorum`: some nodes, called witnesses, of which a commit needs `needed` failure domains. A new
leader may do without fewer domains than that. So if its catalog lacks a commit, it meets a node that has it.

The leader takes dead nodes out of the quorum, and puts them back when they return. That is a change like any other, and
a rollback can undo it. So until the former quorum has witnessed its own replacement, commits need both. Whichever
quorum an old catalog has, the next change after it is then on enough of that quorum's nodes.

journal/witnesses.md has the whole argument.
"""

from collections.abc import Collection, Iterable, Mapping

from shardline.coordinator.nodes.health import NodeState, count_domains
from shardline.coordinator.records.lineage import is_majority
from shardline.format.records import STORE_KEY, Quorum, RecordCopy, Store, Term

WITNESSES_MIN = 2

_DOMAINS_KEPT = 3
"""A quorum shrinks no further. With two, the loss of either would stop commits for good, whoever else came back."""
_SMALL_STORE_DOMAINS = 6
"""Up to this many, any two domains may commit. A new leader can then do without only one."""

Nodes = Collection[NodeState]


def quorum_of(nodes: Nodes) -> Quorum:
    """In a larger store, a leader meets two witnesses of every commit, so one of them may have an old disk."""
    count = count_domains(nodes)
    if count < WITNESSES_MIN:  # such a store commits no save, but a new leader must still hear from its nodes
        needed = min(WITNESSES_MIN, len(nodes))
        return Quorum({node.name: node.name for node in nodes}, needed, needed - 1)
    witnesses = {node.name: node.domain for node in nodes}
    if count <= _SMALL_STORE_DOMAINS:
        return Quorum(witnesses, needed=WITNESSES_MIN, silent_max=1)
    silent_max = max(2, count // 8)
    return Quorum(witnesses, silent_max + 2, silent_max)


def is_enough(store: Store, holders: Nodes, nodes: Nodes) -> bool:
    """Whether these holders witness a commit. They must be in two domains by what they say now, too."""
    is_spread = count_domains(holders) >= min(WITNESSES_MIN, count_domains(each for each in nodes if each.node_report))
    return is_spread and all(_count(quorum, holders) >= quorum.needed for quorum in store.quorums)


def is_commit_witnessed(note: RecordCopy, store: Store, nodes: Nodes) -> bool:
    return is_enough(store, _holders(note, nodes), nodes)


def is_inherited_commit_witnessed(note: RecordCopy, store: Store, nodes: Nodes) -> bool:
    """This is the same, except that a store of two domains must be able to begin with one of them down."""
    holders, up = _holders(note, nodes), [node for node in nodes if node.up]
    return _is_all_that_can_be(store, holders, up) and all(
        _count(quorum, holders) >= min(quorum.needed, len(set(quorum.witnesses.values())) - quorum.silent_max)
        for quorum in store.quorums
    )


def is_witnessed_as_far_as_possible(note: RecordCopy, store: Store, nodes: Nodes) -> bool:
    """Asks nothing of nodes that are down or cannot write, since restores must work with fewer than a commit."""
    willing = [node for node in nodes if node.up and not node.has_refused(note)]
    return _is_all_that_can_be(store, _holders(note, nodes), willing)


def meets_every_witness(store: Store, heard: Nodes) -> bool:
    """Emptied nodes know nothing, so they do not count. But if all have answered, waiting can teach no more."""
    unknown = {store.quorum.witnesses[name] for name in unheard(store, heard)}
    return len(unknown) <= store.quorum.silent_max or store.nodes.keys() <= {node.name for node in heard}


def unheard(store: Store, heard: Nodes) -> list[str]:
    return sorted(store.quorum.witnesses.keys() - {node.name for node in heard if STORE_KEY in node.note_versions})


def next_quorums(store: Store, notes: Mapping[str, RecordCopy], nodes: Nodes) -> tuple[Quorum, Quorum | None]:
    """Return what the record should have as its quorum, and as its former quorum. Mostly that is what it has."""
    current, former = store.quorum, store.former_quorum
    members = [node for node in nodes if node.name in store.nodes and not node.is_leaving]
    if not current.witnesses:
        return quorum_of(members), None
    if STORE_KEY not in notes or (former and not _can_replace(former, _holders(notes[STORE_KEY], nodes))):
        return current, former
    ready = _ready(notes[STORE_KEY], nodes)
    wanted = quorum_of(_choose(members, current, ready))
    if wanted == current or not (wanted.witnesses and _can_replace(current, ready) and _can_replace(wanted, ready)):
        return current, None
    has_all_notes = all(_count(wanted, _holders(note, nodes)) >= wanted.needed for note in notes.values())
    return (wanted, current) if has_all_notes else (current, None)


def forced_quorum(store: Store, store_note: RecordCopy, nodes: Nodes) -> Quorum | None:
    """For `recover --force` on a store that serves. None unless that helps, and the leader could not do it safely."""
    ready = [node for node in _ready(store_note, nodes) if node.name in store.nodes]
    return quorum_of(ready) if _is_stuck(store, nodes) and count_domains(ready) >= WITNESSES_MIN else None


def can_witness(store: Store, nodes: Nodes) -> bool:
    """Whether a commit could be expected to find its witnesses now."""
    return is_enough(store, _able(nodes), nodes)


def could_outvote(store: Store, term: Term, nodes: Nodes, soon: bool = False) -> list[str]:
    """The witnesses that have no note of the term, if they are so many that they could take it for a copy's.

    With `soon`, those that can be expected to take the note count as having it.
    """
    aware = [node for node in nodes if node.knows(term)] + (_able(nodes) if soon else [])
    return next((_missing(quorum, aware) for quorum in store.quorums if not _is_half(quorum, aware)), [])


def prevents_failover(store: Store, nodes: Nodes) -> bool:
    return _is_stuck(store, nodes) and not meets_every_witness(store, [node for node in nodes if node.up])


def unable(store: Store, nodes: Nodes) -> list[NodeState]:
    """The witnesses that are down, or cannot write."""
    return [node for node in nodes if store.is_witness(node.name) and not node.can_witness]


def is_about_to_join(store: Store, node: NodeState, nodes: Nodes) -> bool:
    is_wanted = node.can_witness and not node.is_leaving and node.name not in store.quorum.witnesses
    return is_wanted and not _is_stuck(store, nodes)


def _choose(members: Nodes, current: Quorum, ready: Nodes) -> list[NodeState]:
    """Witnesses stay until they fail, and other nodes join once they have caught up."""
    candidates = [node for node in members if node.name in current.witnesses or node in ready]
    well = {node.domain for node in candidates if not node.has_failed}
    kept = sorted({node.domain for node in candidates} - well)[: max(_DOMAINS_KEPT - len(well), 0)]
    return [node for node in candidates if not node.has_failed or node.domain in kept]


def _is_stuck(store: Store, nodes: Nodes) -> bool:
    return not all(_can_replace(quorum, _able(nodes)) for quorum in store.quorums)


def _can_replace(quorum: Quorum, holders: Nodes) -> bool:
    """It also takes half of the witnesses, or after a rollback the others could outvote these as a copy's disks."""
    return _is_half(quorum, holders) and _count(quorum, holders) >= quorum.needed


def _is_half(quorum: Quorum, nodes: Nodes) -> bool:
    return not is_majority(len(_missing(quorum, nodes)), len(quorum.witnesses))


def _is_all_that_can_be(store: Store, holders: Nodes, candidates: Nodes) -> bool:
    return count_domains(holders) >= min(WITNESSES_MIN, count_domains(candidates)) and all(
        _count(quorum, holders) >= min(quorum.needed, _count(quorum, candidates)) for quorum in store.quorums
    )


def _holders(note: RecordCopy, nodes: Nodes) -> list[NodeState]:
    return [node for node in nodes if node.holds(note)]


def _able(nodes: Nodes) -> list[NodeState]:
    return [node for node in nodes if node.can_witness]


def _ready(store_note: RecordCopy, nodes: Nodes) -> list[NodeState]:
    """The store's note is sent last, so whoever holds it has caught up."""
    return _holders(store_note, _able(nodes))


def _missing(quorum: Quorum, nodes: Iterable[NodeState]) -> list[str]:
    return sorted(quorum.witnesses.keys() - {node.name for node in nodes})


def _count(quorum: Quorum, nodes: Iterable[NodeState]) -> int:
    """In domains as the record has them, since that is how a later leader must judge the nodes that are silent."""
    return len({quorum.witnesses[node.name] for node in nodes if node.name in quorum.witnesses})
