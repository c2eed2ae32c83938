"""The jobs that are modelled, and the arithmetic from measurements to a day. A target's figures are all assumed."""

import math
from collections.abc import Mapping
from typing import NamedTuple

from shardline.plan.fingerprints import TURNS

DAY, WORKER_GB = 86_400, 2.44
REPLICAS = 64
"""How many ranks of the first target hold each replica."""
REPLICA_GB = {"first": 26, "second": 14}
"""What a rank holds of declared replicas. The second target's is what a restore delivers to it beyond its own share."""
SHARE_GB, RESTORED_GB, LINK_GB_S, AGENT_CORES = 9.5, 65, 20, 8
"""A host of the second target: what it mirrors, what a restore delivers to it, its link, and its spare cores."""
DEVICE_GB_S = 4000
"""Assumed: five sixths of the bandwidth of an H200's memory."""
STORED_RATIO = 1.5
"""A commit takes its time with parity. DCP is charged the same, since its checkpoints must survive a lost node too."""


class Target(NamedTuple):
    """Times are in seconds."""

    title: str
    writers: int
    step: float
    mirror: float
    """How long a host's link takes for its share of the state."""
    commit: float
    interval: float
    restart: float
    """The scheduler's delay, which is not counted."""
    failures: dict[str, float]
    """How many of each kind a day has. job.py says what each kind takes."""
    counts_transfer: bool
    """If not, the hosts' links have no cap once the job has failed."""
    leader: float
    """What the leader adds to a restart at the real count of ranks, to let them join and to plan their restore.
    It is assumed only if benchmarks/scale/headroom.py has not measured it."""
    hosts: int
    racks: int
    tensors: int
    replicated_tensors: int
    """These four are the scaled job's. They give a restoring host the real multiple of its share."""


TARGETS = {
    "first": Target(
        "2,048 writers, 5 TB",
        writers=2048,
        step=20,
        mirror=10,
        commit=37,
        interval=1200,
        restart=60,
        leader=1.2,
        counts_transfer=False,
        hosts=4,
        racks=4,
        tensors=18,
        replicated_tensors=0,
        failures={"workers": 1.58, "host": 0.4, "many": 0.02},
    ),
    "second": Target(
        "16,384 writers, 39 TB",
        writers=16_384,
        step=20,
        mirror=SHARE_GB / LINK_GB_S,
        commit=98,
        interval=600,
        restart=20,
        leader=9.2,
        counts_transfer=True,
        hosts=8,
        racks=4,
        tensors=6,
        replicated_tensors=5,
        failures={"workers": 3, "host": 7, "rack": 1, "regrowth": 1, "storage": 1 / 7},
    ),
    "trial": Target("only tries the benchmark out", 16, 1, 0.1, 0.5, 600, 1, {"host": 1}, True, 0, 2, 2, 2, 1),
}
FROM_STORAGE = "storage"
"""This kind is not run. It loses the time since the last commit, and a read takes as long as a commit."""


class Cost(NamedTuple):
    """What one call costs the slowest rank. All but `faults` are milliseconds."""

    whole: float
    standard_error: float
    in_call: float
    in_call_worst: float
    waiting: float
    off_core: float
    faults: int
    step_before: int
    """A step of training before the first call."""
    step_after: int
    """One without a call, once the calls have settled."""
    settling: int
    """For how long the first calls have blocked, in all."""
    queued: float = math.nan
    call_cpu: float = math.nan
    """These two explain the others, as calls.py says."""


class Comparing(NamedTuple):
    """What replicas cost the slowest rank, in milliseconds. The first three are for each GB in the host's memory."""

    blocking: float
    in_turns: float
    call: float
    device_call: float
    """What a snapshot on the path for devices adds to a step on the host, whatever its bytes."""


def stalls_with_replicas(call_ms: float, found: Comparing, replica_gb: float) -> dict[str, float]:
    """A snapshot's stall in ms. A device clones the rank's own share and hashes the rest, between its kernels."""
    clone_ms, hash_ms = (1e3 * each / DEVICE_GB_S for each in (2 * WORKER_GB, replica_gb))
    own_ms = WORKER_GB * found.blocking
    return {
        "On an accelerator": found.device_call + clone_ms + hash_ms,
        "On an accelerator, in turns": found.device_call + clone_ms + hash_ms / TURNS,
        "In the host's memory": call_ms + replica_gb * found.call,
        "... without `overlap`": own_ms + replica_gb * found.blocking,
        "... without `overlap`, in turns": own_ms + replica_gb * found.in_turns,
    }


class Loss(NamedTuple):
    """One failure of a scaled job."""

    redone: float | None
    """None if the job went back to its last commit."""
    restore: float
    """From the end of the scheduler's delay, through the joining, until the slowest rank's restore has returned."""


def at_an_agents_rate(kind: str, loss: Loss, gb_s: float) -> Loss:
    """The scaled job fills its links. A real host waits longer, and has an older mirror if it is lost."""
    more = max(0, 1 / gb_s - 1 / LINK_GB_S)
    redone = None if loss.redone is None else loss.redone + SHARE_GB * more * (kind in ("host", "rack"))
    return Loss(redone, loss.restore + RESTORED_GB * more)


class Day(NamedTuple):
    stalls: float
    redone: float
    restores: float

    @property
    def lost(self) -> float:
        return self.stalls + self.redone + self.restores


def since_commit(target: Target, interval: float) -> float:
    """The mean age of the last commit."""
    return interval / 2 + target.commit


def day_of_commits(target: Target, call_ms: float, interval: float) -> Day:
    """It has no time for joining, and reads each byte from storage once, however many ranks hold it."""
    failures = sum(target.failures.values())
    reading = failures * target.commit * target.counts_transfer
    return Day(DAY / interval * call_ms / 1e3, failures * since_commit(target, interval), reading)


def best_interval(target: Target, call_ms: float) -> float:
    """The whole number of steps, no shorter than a commit, that loses the least."""
    steps = range(math.ceil(target.commit / target.step), int(target.interval / target.step) + 1)
    return min((each * target.step for each in steps), key=lambda each: day_of_commits(target, call_ms, each).lost)


def day_of_snapshots(target: Target, call_ms: float, losses: Mapping[str, list[Loss]]) -> Day:
    redone = restores = 0.0
    for kind, times in target.failures.items():
        for loss in (own := [Loss(None, target.commit)] if kind == FROM_STORAGE else losses[kind]):
            redone += times / len(own) * (since_commit(target, target.interval) if loss.redone is None else loss.redone)
            restores += times / len(own) * (target.leader + loss.restore)
    return Day(DAY / target.step * call_ms / 1e3, redone, restores)


class Tenant(NamedTuple):
    """The third target. Times are in seconds, and the last three count restarts a day."""

    share_gb: float = 335
    step: float = 120
    copy: float = 0.5
    disk: float = 28
    commit: float = 374
    interval: float = 1200
    same_hosts: float = 2
    other_hosts: float = 1 / 2
    rollbacks: float = 1 / 7


TENANT = Tenant()


def day_of_a_tenant(stall_ratio: float, same_hosts: Loss, download: float) -> Day:
    """Every restart also loses the half step that it cuts short, and its notice is too short for a commit.

    The budget of writes is mostly spent, so a commit reads the one arena, and the snapshots meanwhile are skipped.
    What a rollback does again is the user's choice, so only its restore counts.
    """
    since_commit = TENANT.interval / 2 + TENANT.commit
    skipped, steps = TENANT.commit // TENANT.step, TENANT.interval / TENANT.step
    behind = TENANT.step * (1 / 2 + skipped * (skipped + 1) / 2 / steps)
    redone = since_commit if same_hosts.redone is None else same_hosts.redone + behind
    return Day(
        DAY / TENANT.step * TENANT.copy * stall_ratio * (1 - skipped / steps),
        TENANT.same_hosts * redone + TENANT.other_hosts * since_commit,
        TENANT.same_hosts * same_hosts.restore + (TENANT.other_hosts + TENANT.rollbacks) * download,
    )
