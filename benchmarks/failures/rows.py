"""The failures that are tried, the job that suffers them, and what each may cost."""

from dataclasses import dataclass, replace
from typing import Literal

STORED_RATIO = 1.5
"""Six nodes store four fragments of data and two of parity."""
WIRE_RATIO = 1514 / 1448
"""A full packet with its headers, over the data in it."""


@dataclass(frozen=True)
class Scale:
    """Bytes and links are scaled down together, and the clock is not. So a timer costs what it would at full size."""

    hosts: int = 16
    racks: int = 4
    nodes: int = 6
    """With none, the store is a folder, whose speed is not capped."""
    host_mib: float = 16
    mbit: float | None = 20
    step_seconds: float = 10

    @property
    def is_large(self) -> bool:
        return self.hosts > Scale.hosts or self.host_mib > Scale.host_mib

    @property
    def least_commit_seconds(self) -> float:
        """The nodes' links are the limit, unless a host that sends a lost one's part with its own needs longer."""
        assert self.mbit
        parts_on_a_link = max(self.hosts / self.nodes, 2)
        return parts_on_a_link * self.host_mib * 2**20 * STORED_RATIO * WIRE_RATIO * 8 / (self.mbit * 1e6)


@dataclass(frozen=True)
class Row:
    victims: Literal["none", "host", "first host", "rack", "quarter", "half"] = "none"
    """The hosts that the next launch goes without. The workers of all hosts die in any case."""
    fate: Literal["lost", "left out", "preempted"] = "lost"
    """Spares replace the victims, unless they are preempted. Then they get SIGTERM, and are lost after 1.5 commits."""
    held: bool = True
    """Whether the next launch calls `restore(state, "held")`, or else `restore(state)`."""
    by_columns: bool = False
    """Whether the next launch splits by columns what was saved by rows."""

    trouble: Literal["none", "slow victims", "one turns slow", "slow nodes", "no etcd", "no nodes"] = "none"
    """What is wrong before the failure. An outage ends with the failure, and slow links stay slow."""
    speed: float = 1
    trouble_steps: int = 1
    """The job fails at a random moment of the `spread_steps` that follow this many."""
    spread_steps: int = 1

    seconds_max: float | None = None
    steps_max: int | None = None
    control: str | None = None
    """The row that this one may take 1.5 times as long as, if it fails at the same moment."""
    scale: Scale = Scale()


SICK_RATIO_MAX = 1.5
_FOLDER, _BY_DEFAULT = Scale(nodes=0), 1.2 * Scale().least_commit_seconds
_SICK = Row("host", "left out", trouble="slow victims", speed=0.05)
_SLOW = Row("host", trouble="slow victims", speed=0.1, trouble_steps=40, steps_max=15)
_PREEMPTED = Row("quarter", "preempted", held=False, steps_max=2)

ROWS = {
    "workers": Row(seconds_max=3),
    "host": Row("host", seconds_max=12),
    "rack": Row("rack", seconds_max=12),
    "workers-default": Row(held=False),
    "host-default": Row("host", held=False, seconds_max=_BY_DEFAULT),
    "rack-default": Row("rack", held=False, seconds_max=_BY_DEFAULT),
    # A part then has four sections and not one, so the nodes can share their links out more as they do at full size.
    "host-default-8x": Row("host", held=False, seconds_max=_BY_DEFAULT, scale=Scale(host_mib=128, mbit=160)),
    "slow-storage": Row(trouble="slow nodes", speed=0.25, seconds_max=3),
    "sick": replace(_SICK, control="host"),
    "sick-default": replace(_SICK, held=False, control="host-default"),
    "slow-host": _SLOW,
    # That host's mirror takes seven steps, and what is lost depends on how far the last one has come.
    "slow-host-any": replace(_SLOW, trouble_steps=32, spread_steps=8),
    "no-etcd": Row(trouble="no etcd", trouble_steps=12, held=False, steps_max=2),
    "no-nodes": Row(trouble="no nodes", trouble_steps=12, held=False, steps_max=2),
    "sigterm": _PREEMPTED,
    # A victim's link turns slow at the moment of the notice, and some of the victims are partners.
    "sigterm-sick": replace(_PREEMPTED, victims="half", trouble="one turns slow", speed=0.05),
    "sigterm-256": replace(_PREEMPTED, scale=Scale(hosts=256, racks=16, host_mib=1, mbit=None)),
    "folder-workers": Row(seconds_max=3, scale=_FOLDER),
    # The first host runs the coordinator of a store that has no servers.
    "folder-host": Row("first host", seconds_max=12, scale=_FOLDER),
    "folder-rack": Row("rack", seconds_max=12, scale=_FOLDER),
    # Every host then takes in nearly a whole part, as a spare does.
    "columns-workers": Row(by_columns=True, seconds_max=12),
    "columns-rack": Row("rack", by_columns=True, seconds_max=12),
}
TRIAL = {"trial": Row("rack", scale=Scale(hosts=4, racks=2, nodes=3, host_mib=0.25, step_seconds=0.5))}
"""This only shows that the benchmark runs."""
