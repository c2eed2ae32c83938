"""Which coordinator gives way when two of them do not share a catalog, and what is wrong with a peer. Pure.

An election settles who leads among the coordinators of one catalog. A standby that was started without `--etcd`, or
with the wrong one, wins an election of its own. Its catalog then looks lost, or like that of a new store. So a
coordinator with such a catalog first asks the others, and keeps out of the way of any with a better claim.
"""

from shardline.wire.coordinator_api import Profile

_STANDINGS = ("standby", "blank", "waiting", "sound")


def gives_way(me: Profile, other: Profile) -> bool:
    """Of two coordinators that have both been elected, at most one gives way."""
    if me.standing in ("standby", "sound"):
        return False
    if other.standing == "standby":  # as a rule it stands by for `me`, but nobody shares an embedded catalog
        return me.is_catalog_embedded and not other.is_catalog_embedded and not other.refusal
    return _rank(other) > _rank(me)


def is_between_terms(before: Profile | None, now: Profile) -> bool:
    """Whether a coordinator has only restarted or been deposed, so that its catalog must still count as sound."""
    return before is not None and (before.standing, now.standing, now.catalog) == ("sound", "standby", before.catalog)


def has_a_copy(standby: Profile, leader: Profile) -> bool:
    """Whether the standby has an embedded catalog of the leader's store, which can only fall behind."""
    is_apart = standby.is_catalog_embedded and standby.catalog != leader.catalog
    return is_apart and leader.store_id is not None and standby.store_id == leader.store_id


def why_giving_way(me: Profile, other: Profile, address: str) -> str:
    return (
        f"its catalog is {me.catalog}, but the coordinator at {address} has {other.catalog} for the same storage "
        "nodes. Stop it, or give both the same --etcd. If that other one is gone for good, restart this one."
    )


def why_unlisted(catalog: str, nodes_heard: int) -> str:
    if nodes_heard:
        return (
            f"its catalog, {catalog}, is not that of the storage nodes that call it. Stop it, or correct its "
            "--etcd or --dir. An etcd serves one store."
        )
    return (
        f"no storage node has called it, so it cannot tell that {catalog} is its own store's. Start the nodes, "
        "and check that their --store names it, that they can reach its --listen, and that it has their token."
    )


def fault_of(leader: Profile, other: Profile) -> str:
    """Return why the leader does not count `other` as one of its standbys, or nothing if it does."""
    if other.refusal:
        return other.refusal
    if other.address == leader.address:
        return f"it advertises {other.address}, and so does the leader. Give each coordinator its own --advertise."
    if other.store_id not in (None, leader.store_id):
        return "it serves another store, but a storage node's --store names it too. Take it out of that list."
    return ""


def _rank(profile: Profile) -> tuple[bool, bool, int, int]:
    standing = _STANDINGS.index(profile.standing)
    return profile.standing == "sound", not profile.is_catalog_embedded, standing, profile.process_id
