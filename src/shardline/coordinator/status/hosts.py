"""What operators are told of a job's hosts: which hold its snapshots back, and where its racks do not protect them."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

from shardline.coordinator.launch.mirroring import describe_laggards
from shardline.coordinator.launch.state import LaunchState
from shardline.plan.partners import MIRRORS_MAX, crowded_rack
from shardline.protocol.coordinator_api import LaunchId
from shardline.protocol.operator_api import Problem
from shardline.rpc.metrics import Metric
from shardline.runtime import clock

Launches = Mapping[LaunchId, LaunchState]


def warnings(launches: Launches) -> Iterator[Problem]:
    for launch, state in launches.items():
        if laggards := state.saves.laggards(clock.now()):
            yield Problem(
                "slow_host",
                f"Run {launch.run!r}: {describe_laggards(laggards)}",
                "Check that host's link, its load and its agent's log, and that other hosts reach its peer ports. Or "
                "restart the job without it.",
            )
        yield from _about_racks(launch.run, _racks(state))


def metrics(launches: Launches) -> Iterator[Metric]:
    now = clock.now()
    slow = {(launch.run, host): 1 for launch, state in launches.items() for host in state.saves.laggards(now)}
    text = "1 for each host that holds a run's snapshots back. With none, there is a 0 with no labels."
    yield Metric("slow_host", text, slow or {("", ""): 0}, "run host")


def _racks(state: LaunchState) -> list[tuple[str, str]]:
    """Each host's name and rack, for a running job with mirrors whose hosts have all been heard."""
    membership, record = state.saves.membership, state.saves.ledger.record
    is_mirrored = record.takes_snapshots and membership.wants_mirror
    return membership.racks() if is_mirrored and state.count_writers() == record.world_size else []


def _about_racks(run: str, hosts: Sequence[tuple[str, str]]) -> Iterator[Problem]:
    sizes, count = Counter(rack for _, rack in hosts if rack), len(hosts)
    if not sizes or count < 2:
        return
    ((largest, size),) = sizes.most_common(1)
    crowding = f"Rack {largest!r} has {size} of the {count} hosts of run {run!r}"
    if crowded_rack([rack for _, rack in hosts]):
        yield Problem(
            "uneven_racks",
            f"{crowding}, so parts have both copies in it. Its loss would cost all steps since the last commit.",
            f"Give the job a host in another rack for every {MIRRORS_MAX} in that one, or lower its `commit_every`.",
        )
    elif 2 * size > count:
        yield Problem(
            "uneven_racks",
            f"{crowding}, so other hosts keep up to {-(-size // (count - size))} mirrors each. Held snapshots survive "
            "the loss of any one rack, but take more time and memory.",
            "Place the job so that no rack has more than half of its hosts.",
        )
    if unnamed := [name for name, rack in hosts if not rack]:
        yield Problem(
            "uneven_racks",
            f"Run {run!r} names no rack for {len(unnamed)} of its {count} hosts, such as {unnamed[0]!r}. Such a host "
            "may be in its partner's rack.",
            "Set `rack` or SHARDLINE_RACK on every host.",
        )
