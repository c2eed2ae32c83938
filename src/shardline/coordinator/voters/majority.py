"""How many voters are enough, and how their list changes. Pure."""

from collections.abc import Collection, Iterator

from shardline.format.store import Store


def majority_of(count: int) -> int:
    return count // 2 + 1


def recovery_quorum_of(count: int) -> int:
    """So many that every majority includes two of them, since one may have been put back to an old disk."""
    return min(count - majority_of(count) + 2, max(count, 1))


def spare_votes(voters: Collection[str], names: Collection[str]) -> int:
    """How many of these nodes a majority could do without. It is negative if they are none."""
    return sum(name in names for name in voters) - majority_of(len(voters))


def has_majority(voters: Collection[str], names: Collection[str]) -> bool:
    return spare_votes(voters, names) >= 0


def has_recovery_quorum(voters: Collection[str], names: Collection[str]) -> bool:
    return sum(name in names for name in voters) >= recovery_quorum_of(len(voters))


def first_voters(store: Store, names: Collection[str]) -> list[str]:
    """One of these nodes in each of their domains, for a new store or a forced recovery."""
    return sorted({store.domain_of(name): name for name in sorted(names, reverse=True)}.values())


def next_voters(store: Store, ready: Collection[str], failed: Collection[str]) -> list[str]:
    """Return the list with at most one name more or less, since only then do all majorities of both lists meet."""
    steps = _steps(store, ready, failed) if has_majority(store.voters, ready) else ()
    return next((voters for voters in steps if has_majority(voters, ready)), store.voters)


def _steps(store: Store, ready: Collection[str], failed: Collection[str]) -> Iterator[list[str]]:
    others = [name for name in store.nodes.keys() - {*store.voters, *store.draining} if name in ready]
    successors = {store.domain_of(name): name for name in first_voters(store, others)}
    seated = list(map(store.domain_of, store.voters))
    for domain, name in successors.items():
        if domain not in seated:
            yield sorted([*store.voters, name])
    for name in sorted(store.voters, key=lambda each: each in ready):
        domain = store.domain_of(name)
        if name in store.draining or seated.count(domain) > 1 or (name in failed and domain in successors):
            yield [each for each in store.voters if each != name]
