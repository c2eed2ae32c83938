"""Takes a census whenever the leader looks at a restore, and notes what the chooser would have answered.

It reads the agents' memory, so it sends nothing and leaves the seed's story as it is.
"""

import contextlib
import math
from dataclasses import dataclass, field
from unittest import mock

from shardline.agent.save.state import StateOnHost
from shardline.coordinator.launch.choice import Choice, Offer, Otherwise
from shardline.coordinator.records import hosts, rules
from shardline.runtime import clock
from simulation import scenario
from simulation.census.chooser import Answer, Chosen, Launch, Part, Wait, choose
from simulation.history import History
from simulation.snapshot_checks import launches_on

_NO_END = 1 << 62
_SERVING_SECONDS = 1.0
"""A longer gap between two looks is an outage, or a change of leader."""


@dataclass
class Comparison:
    """One restore. A step is given as its launch's epoch and its number."""

    launch: str
    want: str
    began: float
    held: tuple | None
    """The newest snapshot that some rank had heard to be held as the restore began, if it could still commit."""
    looked_at: float = 0
    waited: float = 0
    first: tuple | None = None
    first_at: float | None = None
    gives_up: bool = False
    last: tuple | Wait | None = None
    """What the chooser says as the leader decides."""
    leaders: tuple | None = None
    leaders_at: float | None = None
    leader_waited: float = 0
    """The longest silence that the leader has counted for a launch of the run."""
    launches: list = field(default_factory=list)
    last_launches: list = field(default_factory=list)
    """These two are the censuses for `first` and `last`."""
    is_failed: bool = False
    """Whether some rank had heard by then that `first` failed or was skipped."""
    is_apart: bool = False
    """Whether a reader's own coordinator has answered, and not the run's leader."""


@contextlib.contextmanager
def shadowed():
    """Yield a list, which has a `Comparison` for each restore of the latest step once the block has ended."""
    world, pending, done = {}, {}, []
    real_look, real_traced, real_init = Choice.look, scenario.traced, History.__init__

    def traced(cluster, *others):
        world["cluster"] = cluster
        return real_traced(cluster, *others)

    def init(history, *others):
        real_init(history, *others)
        world.setdefault("history", history)

    def look(choice, now):
        silences = [each.timekeeper._silence for each in choice._launches().values()]
        silences = [each.seconds for each in silences if each]
        found, own, time = real_look(choice, now), choice._own.ledger, world["cluster"].loop.now
        if not (choice.is_compared and any(each.takes_snapshots for each in own.run.launches)):
            return found
        if (key := (own.launch, own.record.restores, choice._want)) not in pending:
            held = _newest_held(world["history"], own, choice._want)
            pending[key] = Comparison(own.launch.token, choice._want, time, held, time)
        _compare(each := pending[key], world["cluster"], own, time)
        each.leader_waited = max([each.leader_waited, *silences])
        if found is not Otherwise.WAIT:
            is_offer = isinstance(found, Offer)
            step = (found.lender.ledger.record.epoch, found.snapshot.attempt.step) if is_offer else _latest(own.run)
            each.leaders, each.leaders_at = step, time
            each.is_apart = not getattr(own._records, "is_leader", True)
            done.append((own.run.name, pending.pop(key)))
            choice.is_compared = False  # The leader goes on looking until the rescue has ended.
        return found

    def choice_init(choice, launches, own, want, step, *others, real=Choice.__init__):
        choice.is_compared = step is None
        real(choice, launches, own, want, step, *others)

    comparisons = []
    with (
        mock.patch.multiple(Choice, look=look, __init__=choice_init),
        mock.patch.object(scenario, "traced", traced),
        mock.patch.object(History, "__init__", init),
    ):
        yield comparisons
    for run, each in done:
        tries = [version for version in _versions(world["history"], run) if _name(version) == each.first]
        each.is_failed = bool(tries) and all(_had_failed(version, each.first_at) for version in tries)
        comparisons.append(each)


def _compare(each, cluster, own, time):
    each.waited += gap if (gap := time - each.looked_at) < _SERVING_SECONDS else 0
    each.looked_at = time
    launches = [_census(cluster, own.run, record) for record in _sources(own, each.want)]
    if each.first_at is None and each.held and each.held[0] not in [launch.epoch for launch in launches]:
        each.held = None  # A rewind or a commit has ended it meanwhile.
    found = choose(launches, each.want == "held", each.waited)
    each.last, each.last_launches = found, launches
    if isinstance(found, Chosen):
        each.last = _latest(own.run) if found.step is None else (found.epoch, found.step)
        if each.first_at is None:
            each.first, each.first_at, each.gives_up, each.launches = each.last, time, bool(found.given_up), launches


def _sources(own, want):
    """A launch's own plain restore is a rollback, and gets the last commit."""
    run = own.run
    records = (each for each in run.launches if each.token != own.launch.token or want == "held")
    having = (each for each in records if rules.may_have_staged_work(run, each) or rules.has_left_unsaved(run, each))
    return sorted((each for each in having if each.may_have_a_snapshot), key=rules.seniority, reverse=True)


def _census(cluster, run, record):
    addresses = {each.partition(":")[0]: each for each in sorted(hosts.recorded(record))}
    answers = {host: _answer(cluster, host, address, run, record) for host, address in addresses.items()}
    return Launch(
        record.epoch,
        record.world_size,
        range(record.committed_sequence + 1, record.adopted + 1 if rules.why_fenced(run, record) else _NO_END),
        not record.is_unmirrored,
        {host: min(cluster.rack_mates(host, addresses)) for host in addresses},
        {host: answer for host, answer in answers.items() if answer},
    )


def _answer(cluster, host, address, run, record):
    here, network = clock.CURRENT.get().machine, cluster.network
    if not (network.passes(here, host) and network.passes(host, here)):
        return None
    if (agent := cluster.living_agents().get(host)) is None:  # The machine refuses the connection.
        return Answer(remembers=False) if record.dies_with_agents else None
    if not cluster.processes[f"agent@{host}"].is_running:
        return None
    parts, statuses, ranks = [], [], 0
    failed = {each.attempt for each in record.failures}
    for launch in launches_on(cluster, host):
        if (launch.id.run, launch.id.token) != (run.name, record.token):
            continue
        found = [(each.description.seal.summary, each.status, each.description.standing.is_mirror, False)
                 for each in launch.saves.keeper.found]  # fmt: skip
        packed = [each for each in launch.saves.parts() if each.state is not StateOnHost.STAGING]
        found += [(each.summary(), each.status, each.is_mirror, each.is_unusable) for each in packed]
        for summary, status, is_mirror, is_damaged in found:
            if (attempt := summary.attempt).restores >= record.rewound and attempt not in failed:
                facts = is_mirror, status is not None, bool(status and status.outcome), is_damaged
                sequence = status.sequence if status else summary.sequence
                parts.append(Part(sequence, attempt.step, frozenset(summary.ranks), *facts))
                statuses.append(status)
        workers = (each for name, each in cluster.processes.items() if name.startswith(f"{record.token}/"))
        ranks = sum(each.machine == host and each.is_running for each in workers)
    mark = max((each.sequence for each in statuses if each and each.outcome == "held"), default=0)
    has_its_own = any(each.is_whole and not each.is_mirror for each in parts)
    return Answer(parts, mark, ranks, agent._context.peer_address == address or has_its_own)


def _latest(run):
    return (run.checkpoints[-1].epoch, run.checkpoints[-1].step) if run.checkpoints else None


def _newest_held(history, own, want):
    run, records = own.run, {each.token: each for each in _sources(own, want)}
    versions = [
        version
        for version in _versions(history, run.name)
        if (record := records.get(version.launch.name)) and _was_told(version, "held")
        if version.restores >= record.rewound and not rules.why_fenced(run, record)
    ]
    return _name(versions[-1]) if versions else None


def _versions(history, run):
    return (each for each in history.versions.values() if each.launch.run == run)


def _name(version):
    return version.launch.epoch, version.step


def _had_failed(version, time):
    heard = (call.heard for call in version.calls if call.status in ("failed", "skipped"))
    return version.earliest_commit == math.inf and min(heard, default=math.inf) <= time


def _was_told(version, *statuses):
    return any(call.status in statuses for call in version.calls)
