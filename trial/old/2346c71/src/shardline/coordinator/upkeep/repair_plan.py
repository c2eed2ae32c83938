"""What a checkpoint lacks, and which node should make each fragment. Pure, so threads may work on it."""

import zlib
from collections import Counter
from collections.abc import Collection, Container, Iterator, Mapping, Sequence
from functools import partial
from itertools import chain, islice
from typing import NamedTuple

import numpy as np

from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.health import NodeState
from shardline.format.records import SaveId
from shardline.format.segments import Segment
from shardline.protocol.node_api import Fragment

_SEGMENTS_AT_ONCE, JOBS_MAX = 4096, 32768
"""At most `JOBS_MAX` jobs of a checkpoint are listed, the most urgent first.

A 5 TB checkpoint from before failure domains needs several hundred thousand, too many to list in every round.
"""
_PRIME = (1 << 31) - 1

Barred = Mapping[int, Collection[tuple[int, str]]]
"""By segment id, the index and address of each fragment that a node cannot store, since a bad inode is in its way."""


class RepairJob(NamedTuple):
    margin: int
    fragment: Fragment
    holders: list[tuple[int, str]]
    """Pairs of index and address, the best first."""
    sound: Container[str]
    """The holders that are equally good to read from."""


class Health(NamedTuple):
    tolerates: int
    lacking: int
    homeless: int
    """How many of the missing fragments have no node to go to."""


def assign(
    segment: Segment,
    held: Mapping[int, str],
    damaged: Mapping[int, str],
    nodes: Sequence[str],
    domains: Mapping[str, str],
    limit: int = 1,
    readable: Container[int] = (),
    away: Container[int] = (),
    avoided: Container[str] = (),
    preferred: Container[str] = (),
    barred: Collection[tuple[int, str]] = (),
) -> dict[int, str]:
    """Find a node for each fragment that is not `held`, in a domain that has fewer than `limit` of them.

    A damaged fragment is rebuilt on its own node if possible, and any other on a node with no fragment of the segment.
    If room is short, lost fragments come first. Then come those on a node that is `away` and may return, and last those
    still `readable` on a draining node or in a crowded domain, since a second copy adds no margin. An `avoided` node is
    chosen only if no other has room, and of the others a `preferred` one comes first.
    """
    used, assigned = Counter(domains[node] for node in held.values()), dict[int, str]()
    lacking = set(range(segment.width)) - held.keys()
    for index in sorted(lacking, key=lambda index: (index in readable, index in away, index not in damaged, index)):
        taken = {*held.values(), *assigned.values(), *(node for each, node in barred if each == index)}
        if free := [node for node in nodes if used.get(domains[node], 0) < limit and node not in taken]:
            free = [node for node in free if node not in avoided] or free
            choices = [node for node in free if node in preferred] or free
            assigned[index] = damaged[index] if damaged.get(index) in free else _pick(segment, choices)
            used[domains[assigned[index]]] += 1
    return assigned


def _pick(segment: Segment, nodes: Sequence[str]) -> str:
    """Rendezvous hashing: all nodes get equal shares, and a segment gets the same node in every round."""
    return min(nodes, key=lambda node: segment.id * zlib.crc32(node.encode()) % _PRIME)


def assess(
    up: Sequence[NodeState], fragment_map: FragmentMap, no_room: Container[str] = (), barred: Barred | None = None
) -> Health:
    """What a draining node holds can be read, but does not count as being in place.

    `no_room` has the addresses of the nodes that need what they have free for the next saves.
    """
    staying = [node for node in up if not node.is_draining]
    lacking, tolerates = fragment_map.among(staying).lacking(), fragment_map.among(up).tolerance()
    if tolerates < 0:
        return Health(tolerates, int(lacking.sum()), int(lacking.sum()))
    needy = fragment_map.only(np.flatnonzero(lacking))
    writable = [node for node in staying if node.is_writable]
    homeless = needy.among(staying).unplaceable(writable)
    if no_room:
        without_headroom = needy.among(staying).unplaceable([node for node in writable if node.address not in no_room])
        keeps = np.array([_keeps_headroom(segment, fragment_map) for segment in needy.segments], np.bool_)
        homeless = np.where(keeps & (needy.among(up).tolerances() > 0), without_headroom, homeless)
    if barred:  # a place that is barred may be open to another index, so count the jobs that repair can really give out
        (columns,) = np.nonzero([segment.id in barred for segment in needy.segments])
        part = needy.only(columns)
        plans = _plan(part, up, staying, staying, no_room=no_room, barred=barred)
        homeless[columns] = part.among(staying).lacking() - [len(each.targets) for each in plans]
    to_move = sum(map(len, duplicates_to_move(up, barred or {}, fragment_map).values()))
    return Health(tolerates, int(lacking.sum()) + to_move, int(homeless.sum()))


def duplicates_to_move(up: Sequence[NodeState], barred: Barred, fragment_map: FragmentMap) -> dict[int, dict[int, str]]:
    """By column, a node for each duplicate on a draining node without which a whole segment would lose its margin.

    That happens only to a stripe that is wider than the store has domains. A duplicate keeps the margin only in its own
    domain, so one that has no place there is given up, and the drain does not wait for it.
    """
    if not (draining := [node for node in up if node.is_draining]):
        return {}
    staying = fragment_map.among([node for node in up if not node.is_draining])
    wanted = np.minimum(fragment_map.among(up).tolerances(), [segment.m for segment in fragment_map.segments])
    (columns,) = np.nonzero((staying.lacking() == 0) & (staying.tolerances() < wanted))
    leaving, moves = fragment_map.among(draining).only(columns), dict[int, dict[int, str]]()
    writable = [staying.places[node] for node in staying.nodes if node.is_writable]
    rows = zip(
        columns.tolist(), leaving.segments, leaving.intact_copies(), staying.only(columns).intact_copies(), strict=True
    )
    for column, segment, duplicates, kept in rows:
        for index, address in duplicates:
            domain = leaving.domains[address]
            taken = {node for _, node in kept} | {node for each, node in barred.get(segment.id, ()) if each == index}
            free = [node for node, where in writable if where == domain and node not in taken]
            if free and not any(each == index and staying.domains[node] == domain for each, node in kept):
                moves.setdefault(column, {})[index] = target = _pick(segment, free)
                kept.append((index, target))
    return moves


def _keeps_headroom(segment: Segment, fragment_map: FragmentMap) -> bool:
    """If a stripe needs every node of the store, a disk can get only its own share, and never that of another."""
    return segment.width < len(fragment_map.nodes)


def list_jobs(
    save: SaveId,
    up: Sequence[NodeState],
    expected: Sequence[NodeState],
    fragment_map: FragmentMap,
    avoided: Container[str] = (),
    no_room: Container[str] = (),
    underfilled: Container[str] = (),
    barred: Barred | None = None,
) -> list[tuple[str, RepairJob]]:
    """List the jobs, the least margin first, each with the address of the node that should do it."""
    staying, awaited = ([node for node in nodes if not node.is_draining] for nodes in (up, expected))
    reachable = fragment_map.among(up)
    is_needy = (fragment_map.among(staying).lacking() > 0) | reachable.has_damage()
    is_needy[list(duplicates_to_move(up, barred or {}, fragment_map))] = True
    (needy,) = np.nonzero(is_needy)
    needy = needy[reachable.tolerances()[needy].argsort(kind="stable")]
    parts = (
        fragment_map.only(needy[start : start + _SEGMENTS_AT_ONCE]) for start in range(0, len(needy), _SEGMENTS_AT_ONCE)
    )
    plans = chain.from_iterable(
        _plan(part, up, staying, awaited, no_room, barred or {}, avoided, underfilled) for part in parts
    )
    jobs = (
        (node, RepairJob(plan.margin, Fragment(save, plan.segment, index), plan.holders, plan.sound))
        for plan in plans
        for index, node in plan.targets.items()
    )
    return list(islice(jobs, JOBS_MAX))


class _Plan(NamedTuple):
    segment: Segment
    margin: int
    targets: dict[int, str]
    """The node that should make each fragment."""
    holders: list[tuple[int, str]]
    sound: list[str]


def _plan(
    fragment_map: FragmentMap,
    up: Sequence[NodeState],
    staying: Sequence[NodeState],
    awaited: Sequence[NodeState],
    no_room: Container[str],
    barred: Barred,
    avoided: Container[str] = (),
    underfilled: Container[str] = (),
) -> Iterator[_Plan]:
    """Yield one plan for each segment."""
    down = [node for node in fragment_map.nodes if node not in up]
    addresses, reachable = (
        [fragment_map.places[node][0] for node in staying if node.is_writable],
        fragment_map.among(up),
    )
    roomy = [address for address in addresses if address not in no_room]
    unwritable = {fragment_map.places[node][0] for node in up if not node.is_writable}
    domains = fragment_map.domains | reachable.domains  # a node that is down may have left its address to another
    holders = (fragment_map.among(nodes).intact() for nodes in (staying, awaited))
    indexes = reachable.readable(), fragment_map.among(down).readable()
    margins, moves = reachable.tolerances().tolist(), duplicates_to_move(up, barred, fragment_map)
    rows = zip(
        fragment_map.segments, margins, fragment_map.copies(), reachable.damaged(), *holders, *indexes, strict=True
    )
    for column, (segment, margin, copies, damaged, in_place, hoped_for, readable, away) in enumerate(rows):
        held, limit = hoped_for if margin > 0 else in_place, fragment_map.limits[segment.width]
        targets, bars = dict[int, str](), barred.get(segment.id, ())
        if len(readable | damaged.keys()) >= segment.k:
            # At full width, a damaged fragment is a duplicate. Rebuild it anyway, since readers are still sent to it.
            if len(held) >= segment.width:
                targets = {i: node for i, node in damaged.items() if node not in unwritable and (i, node) not in bars}
                targets |= moves.get(column, {})
            else:
                # Replacing a damaged fragment where it lies takes no room.
                nodes = roomy + [node for node in damaged.values() if node in no_room and node in addresses]
                # With no margin left, speed comes first, and all nodes together are faster than the emptiest.
                preferred = underfilled if margin > 0 else ()
                place = partial(
                    assign, segment, domains=domains, limit=limit, readable=readable, away=away, barred=bars
                )
                targets = place(held, damaged, nodes, avoided=avoided, preferred=preferred)
                if no_room and not _keeps_headroom(segment, fragment_map):
                    targets |= place({**held, **targets}, damaged, addresses, avoided=avoided)
                elif no_room and margin <= 0 and not targets:  # the room for saves gives way, by one fragment at a time
                    targets = dict(islice(place(held, damaged, addresses, avoided=avoided).items(), 1))
        yield _Plan(segment, margin, targets, copies, [node for node in in_place.values() if node not in avoided])
