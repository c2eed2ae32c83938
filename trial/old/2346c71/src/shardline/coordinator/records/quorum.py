"""Says which nodes must hold a copy of a commit, and which nodes a new leader must hear from. Pure.

The store's record has a `Quorum`, which lists the nodes that are witnesses. A commit must be copied to witnesses in
`needed` failure domains, and a new leader may leave fewer domains than that unheard. So if its catalog lacks a commit,
it hears from a node that has it.

The leader takes dead nodes out of the quorum, and puts them back when they return. A rollback of the catalog can undo
that change like any other. So commits need both quorums until enough of the former one's nodes hold the record that
replaces it. Whichever quorum an old catalog names, enough of its nodes then hold the next change. journal/witnesses.md
has the whole argument.
"""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from itertools import islice

from shardline.coordinator.nodes.health import NodeState, count_domains
from shardline.coordinator.records.lineage import is_majority
from shardline.format.records import STORE_KEY, Quorum, RecordCopy, Store, Term

WITNESSES_MIN = 2

_DOMAINS_KEPT = 3
"""The fewest domains that a quorum shrinks to. With two, the loss of either would stop commits for good."""
_SMALL_STORE_DOMAINS = 6
"""In a store of up to this many domains, a commit needs any two. A new leader may then leave only one unheard."""

Nodes = Collection[NodeState]


def quorum_of(nodes: Nodes) -> Quorum:
    """In a larger store, a new leader hears two witnesses of every commit, in case one of them has an old disk."""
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
    """Whether copies on `holders` suffice for a commit.

    They must also span two of the domains that nodes now report.
    """
    is_spread = count_domains(holders) >= min(WITNESSES_MIN, count_domains(each for each in nodes if each.node_report))
    return is_spread and all(_count(quorum, holders) >= quorum.needed for quorum in store.quorums)


def is_commit_witnessed(record_copy: RecordCopy, store: Store, nodes: Nodes) -> bool:
    return is_enough(store, _holders(record_copy, nodes), nodes)


def is_inherited_commit_witnessed(record_copy: RecordCopy, store: Store, nodes: Nodes) -> bool:
    """Like `is_commit_witnessed`, but a leader must be able to start in a store of two domains with one down."""
    holders, up = _holders(record_copy, nodes), [node for node in nodes if node.up]
    return _is_all_that_can_be(store, holders, up) and all(
        _count(quorum, holders) >= min(quorum.needed, len(set(quorum.witnesses.values())) - quorum.silent_max)
        for quorum in store.quorums
    )


def is_witnessed_as_far_as_possible(record_copy: RecordCopy, store: Store, nodes: Nodes) -> bool:
    """Do not count on nodes that are down or cannot write, since restores must work with fewer nodes than commits."""
    willing = [node for node in nodes if node.up and not node.has_refused(record_copy)]
    return _is_all_that_can_be(store, _holders(record_copy, nodes), willing)


def meets_every_witness(store: Store, heard: Nodes) -> bool:
    """Whether a new leader has heard from a witness of every commit.

    A node with an empty disk knows nothing, so it does not count. But once all have answered, waiting cannot help.
    """
    unknown = {store.quorum.witnesses[name] for name in unheard(store, heard)}
    return len(unknown) <= store.quorum.silent_max or store.nodes.keys() <= {node.name for node in heard}


def unheard(store: Store, heard: Nodes) -> list[str]:
    return sorted(store.quorum.witnesses.keys() - {node.name for node in heard if STORE_KEY in node.record_versions})


def next_quorums(
    store: Store,
    record_copies: Mapping[str, RecordCopy],
    nodes: Nodes,
    held_at: float = -math.inf,
    hesitant: Nodes = (),
) -> tuple[Quorum, Quorum | None]:
    """Return what the record should have as its quorum, and as its former quorum. Usually neither changes.

    A silent node counts as up for a while, so a change is begun without the `hesitant` ones. It is finished
    only on reports asked for since `held_at`, when `is_change_held` was first true.
    """
    current, former = store.quorum, store.former_quorum
    members = [node for node in nodes if node.name in store.nodes and not node.is_leaving]
    if not current.witnesses:
        return quorum_of(members), None
    if STORE_KEY not in record_copies or not is_change_held(store, record_copies[STORE_KEY], nodes):
        return current, former
    if may_have_a_rival(store, nodes):  # two leaders must not each make a quorum of one half, nor finish making one
        return current, former
    asked = [node for node in nodes if node.up and node.asked_at >= held_at]
    if former and not excludes_a_rival(store, asked, [node for node in asked if node.is_undisturbed], nodes):
        return current, former
    if any(node.may_serve_last_leader for node in nodes):
        return current, None
    ready = [node for node in _ready(record_copies[STORE_KEY], nodes) if node not in hesitant]
    wanted = quorum_of(_choose(members, current, ready))
    if wanted == current or not (wanted.witnesses and _can_replace(current, ready) and _can_replace(wanted, ready)):
        return current, None
    return (wanted, current) if _has_all(wanted, record_copies.values(), nodes) else (current, None)


def is_change_held(store: Store, store_copy: RecordCopy, nodes: Nodes) -> bool:
    return not store.former_quorum or _can_replace(store.former_quorum, _holders(store_copy, nodes))


def forced_quorum(store: Store, store_copy: RecordCopy, nodes: Nodes) -> Quorum | None:
    """The quorum for `recover --force` in a serving store. None if it would not help, or the leader needs no help."""
    ready = [node for node in _ready(store_copy, nodes) if node.name in store.nodes]
    fewest = 1 if may_have_a_rival(store, nodes) else WITNESSES_MIN  # one domain commits nothing, but can be read
    return quorum_of(ready) if _is_stuck(store, nodes) and count_domains(ready) >= fewest else None


def can_witness(store: Store, nodes: Nodes) -> bool:
    """Whether a commit could be expected to find its witnesses now."""
    return is_enough(store, _able(nodes), nodes)


def could_outvote(store: Store, term: Term, nodes: Nodes, soon: bool = False) -> list[str]:
    """Name the witnesses that do not know the term, if they are enough to vote that it ran in a cloned store.

    With `soon`, a node that can take record copies counts as knowing the term already.
    """
    aware = [node for node in nodes if node.knows(term)] + (_able(nodes) if soon else [])
    return next((_missing(quorum, aware) for quorum in store.quorums if not _is_half(quorum, aware)), [])


def excludes_a_rival(store: Store, agreeing: Nodes, undisturbed: Nodes, nodes: Nodes) -> bool:
    """Whether no leader on a copy of the catalog can have committed.

    A successor's term is on half of the witnesses, in `needed` domains, and on none that is `agreeing` or calls only
    us. And it has polled all but `silent_max` domains, and none of the `undisturbed` nodes (`has_displaced`).
    """
    if not has_displaced(store, agreeing, nodes):
        return False
    agreeing = [*agreeing, *(node for node in nodes if node.calls_only_us)]

    def excludes(quorum: Quorum) -> bool:
        others, count = _missing(quorum, agreeing), len(quorum.witnesses)
        are_too_few = 2 * len(others) < count or len({quorum.witnesses[name] for name in others}) < quorum.needed
        return are_too_few or _count(quorum, undisturbed) > quorum.silent_max

    return all(map(excludes, store.quorums))


def has_displaced(store: Store, agreeing: Nodes, nodes: Nodes) -> bool:
    """Whether no earlier leader can go on with the nodes that are not `agreeing`. If none is, it never can again.

    It needs most witnesses, or undisturbed ones in more than `silent_max` domains, and only most witnesses renew a
    tenure. So we must hold half of them, and have polled all but `silent_max` domains while we held that half.
    """
    if not (silent := {node for node in nodes if node.may_serve_last_leader and not node.calls_only_us}):
        return True
    silent.difference_update(agreeing := set(agreeing))
    held = sorted((node for node in nodes if node.has_stored_term or node in agreeing), key=lambda n: n.held_since)

    def is_displaced(quorum: Quorum) -> bool:
        last = bisect_left(range(1, len(held) + 1), True, key=lambda count: _can_replace(quorum, held[:count]))
        if last == len(held):  # we commit nothing, so it is enough that we would see a commit of theirs
            return _count(quorum, silent) < quorum.needed
        since = held[last].held_since
        return _count(quorum, (node for node in silent if node.asked_at < since)) <= quorum.silent_max

    # A leader that has only the former quorum is not in our catalog. It began with all but `silent_max` domains, and
    # does without half of the witnesses only once half have stored its term, which no node that agrees has.
    former, only_ours = store.former_quorum, (node for node in nodes if node.calls_only_us)
    if former and _can_replace(former, silent) and _count(former, only_ours) <= former.silent_max:
        return all(map(is_displaced, store.quorums))
    return is_displaced(store.quorum)


def may_have_a_rival(store: Store, nodes: Nodes) -> bool:
    """Whether, by the last polls, the witnesses that are down may be serving another leader."""
    up = [node for node in nodes if node.up]
    return not excludes_a_rival(store, up, [node for node in up if node.is_undisturbed], nodes)


def with_harmless_tenures(store: Store, term: Term, nodes: Nodes) -> list[NodeState]:
    """The nodes whose new tenure hides no successor, since most witnesses have not heard of one after it began.

    A successor that has begun in their memory alone sees those polls, and must then displace us anew.
    """
    if not (disturbed := [node for node in nodes if node.up and not node.is_undisturbed]):
        return []
    latest_first = sorted((node for node in nodes if node.up and node.knows(term)), key=lambda node: -node.asked_at)

    def are_enough(count: int) -> bool:
        asked = latest_first[:count]
        return all(
            2 * len(_missing(quorum, asked)) < len(quorum.witnesses) and _count(quorum, asked) > quorum.silent_max
            for quorum in store.quorums
        )

    last = bisect_left(range(1, len(latest_first) + 1), True, key=are_enough)
    return [node for node in disturbed if last < len(latest_first) and node.tenure_since < latest_first[last].asked_at]


def is_known_to_most(store: Store, term: Term, nodes: Nodes) -> bool:
    aware = sum(node.knows(term) for node in nodes if node.name in store.quorum.witnesses)
    return is_majority(aware, len(store.quorum.witnesses))


def prevents_failover(store: Store, nodes: Nodes) -> bool:
    """Whether the next leader could not begin, or could not commit."""
    up = [node for node in nodes if node.up]
    could_take_over = meets_every_witness(store, up) and all(_is_half(quorum, up) for quorum in store.quorums)
    return _is_stuck(store, nodes) and not could_take_over


def holds_up_a_drain(store: Store, nodes: Nodes) -> bool:
    return any(node.is_leaving and store.is_witness(node.name) for node in nodes) and _is_stuck(store, nodes)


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
    return not all(_can_replace(quorum, _able(nodes)) for quorum in store.quorums) or may_have_a_rival(store, nodes)


def _can_replace(quorum: Quorum, holders: Nodes) -> bool:
    """This takes half of the witnesses too, or after a rollback the rest could outvote them as a clone's nodes."""
    return _is_half(quorum, holders) and _count(quorum, holders) >= quorum.needed


def _is_half(quorum: Quorum, nodes: Nodes) -> bool:
    return not is_majority(len(_missing(quorum, nodes)), len(quorum.witnesses))


def _is_all_that_can_be(store: Store, holders: Nodes, candidates: Nodes) -> bool:
    return count_domains(holders) >= min(WITNESSES_MIN, count_domains(candidates)) and all(
        _count(quorum, holders) >= min(quorum.needed, _count(quorum, candidates)) for quorum in store.quorums
    )


def _holders(record_copy: RecordCopy, nodes: Nodes) -> list[NodeState]:
    return [node for node in nodes if node.holds(record_copy)]


def _able(nodes: Nodes) -> list[NodeState]:
    return [node for node in nodes if node.can_witness]


def _has_all(quorum: Quorum, record_copies: Iterable[RecordCopy], nodes: Nodes) -> bool:
    """It asks no more nodes than it must, since 512 nodes and 10,000 runs would stall the leader for seconds."""
    domains = defaultdict[str, list[NodeState]](list)
    for node in nodes:
        if node.name in quorum.witnesses:
            domains[quorum.witnesses[node.name]].append(node)

    def is_held(record_copy: RecordCopy) -> bool:
        holding = (domain for domain in domains.values() if any(node.holds(record_copy) for node in domain))
        return len(list(islice(holding, quorum.needed))) == quorum.needed

    return all(map(is_held, record_copies))


def _ready(store_copy: RecordCopy, nodes: Nodes) -> list[NodeState]:
    """The leader sends the store's record last, so a node that holds it has caught up."""
    return _holders(store_copy, _able(nodes))


def _missing(quorum: Quorum, nodes: Iterable[NodeState]) -> list[str]:
    return sorted(quorum.witnesses.keys() - {node.name for node in nodes})


def _count(quorum: Quorum, nodes: Iterable[NodeState]) -> int:
    """Count the domains as the record lists them, since a later leader has nothing else to judge silent nodes by."""
    return len({quorum.witnesses[node.name] for node in nodes if node.name in quorum.witnesses})
