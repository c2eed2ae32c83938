"""The history checker's judgement of snapshots, on histories made by hand."""

from typing import Self

import pytest

from history import record
from history.check import check, idleness
from history.record import SNAP, Launch
from history.test_history import RANKS, Story

RUN = f"run{SNAP}"


class Snapshots(Story):
    """Launch 1 is on two hosts. It has committed step 1, and holds a snapshot of step 2."""

    def __init__(self, mirror: bool = True) -> None:
        super().__init__()
        self.writer(mirror).save(1, 1).snapshot(1, 2, "held" if mirror else "staged")

    def writer(self, mirror: bool = True) -> Self:
        number = len(self.launches)
        self.launches.append(Launch(number, RUN, ["host-0", "host-1"], 2, [None, None], [*range(9)], mirror=mirror))
        self.add(self.launches[-1], *(record.Joined(number, rank) for rank in RANKS))
        return self.add(record.Restoring(number, 0, 0))

    def snapshot(self, launch: int, step: int, status: str = "held", ranks: int = 2) -> Self:
        self.add(*(record.Saving(launch, rank, step, False, is_snapshot=True) for rank in range(ranks)))
        return self.add(*(record.Decided(launch, rank, step, status) for rank in range(ranks)))

    def snapshot_in_vain(self, step: int) -> Self:
        """It is skipped, and `close` raises for it."""
        self.add(*(record.Saving(1, rank, step, True, is_snapshot=True) for rank in RANKS))
        self.add(*(record.Decided(1, rank, step, "skipped") for rank in RANKS))
        return self.add(record.Finished(1, 0, f"The last snapshot, of step {step}, did not commit (skipped)."))

    def die(self) -> Self:
        return self.add(record.Gone(1, 0))

    def suffer(self, kind: str, *victims: str) -> Self:
        return self.add(record.Fault(kind, victims[0], victims), record.Lifted(kind, victims[0]))

    def restart(self, step: int, *meanwhile: record.Entry) -> Self:
        self.launch(writes=False, run=RUN).add(record.Restoring(len(self.launches) - 1, 0, 0), *meanwhile)
        return self.get(step, launch=1, ranks=(0,))

    def restart_during(self, seconds: float, kind: str, *victims: str) -> Self:
        """The restart gets step 1, after these faults have been in force for that long."""
        self.launch(writes=False, run=RUN).add(record.Restoring(len(self.launches) - 1, 0, 0))
        self.add(*(record.Fault(kind, each, (each,)) for each in victims), after=0)
        return self.add(record.Lifted(kind, victims[0]), after=seconds).get(1, launch=1, ranks=(0,))

    def roll_back(self) -> Self:
        return self.add(record.Restoring(1, 0, 1), record.Restored(1, 0, 1, 1, [self.launches[1].stamp(1)]))

    def roll_back_in_vain(self, raising: tuple[int, ...] = RANKS) -> Self:
        self.add(*(record.Restoring(1, rank, 1) for rank in RANKS))
        return self.add(
            fault := pause("coordinator-0"),
            *(record.Raised(1, rank, 1, "UnavailableError") for rank in raising),
            record.Lifted(fault.kind, fault.target),
        )


def pause(victim: str) -> record.Fault:
    return record.Fault("pause", victim, (victim,))


BOTH, NODES = ("host-0", "host-1"), ("node-0", "node-1")
STORIES = {
    "a rescue": ("", Snapshots().die().restart(2)),
    "a reader beside a job that lives": ("", Snapshots().restart(1)),
    "no rescue": ("rescue", Snapshots().die().restart(1)),
    "no rescue with one host lost": ("rescue", Snapshots().suffer("kill", "host-0").die().restart(1)),
    "no rescue with the leader lost": ("rescue", Snapshots().die().suffer("kill", "coordinator-0").restart(1)),
    "both hosts lost": ("", Snapshots().suffer("kill", *BOTH).die().restart(1)),
    "both hosts lost before it": ("rescue", Snapshots().suffer("kill", *BOTH).snapshot(1, 3).die().restart(1)),
    "both hosts paused before the restart": ("rescue", Snapshots().suffer("pause", *BOTH).die().restart(1)),
    "both hosts paused during it": ("", Snapshots().die().restart_during(6, "pause", *BOTH)),
    "both hosts paused for four seconds of it": ("rescue", Snapshots().die().restart_during(4, "pause", *BOTH)),
    "both hosts paused for a second of it": ("rescue", Snapshots().die().restart(1, *map(pause, BOTH))),
    "one node paused during it": ("rescue", Snapshots().die().restart(1, *map(pause, ["node-0", "x", "y", "z"]))),
    "two nodes paused during it": ("rescue", Snapshots().die().restart_during(400, "pause", *NODES)),
    "an outage during it": ("rescue", Snapshots().die().restart_during(900, "outage", "the store")),
    "disks full for a minute of it": ("rescue", Snapshots().die().restart_during(60, "full disk", *NODES)),
    "disks full for five minutes of it": ("", Snapshots().die().restart_during(300, "full disk", *NODES)),
    "a newer launch's snapshot that lacks a rank": (
        "rescue",
        Snapshots().writer().snapshot(2, 1, "failed", ranks=1).die().restart(1),
    ),
    "no mirror, and no rescue": ("rescue", Snapshots(mirror=False).die().restart(1)),
    "no mirror, and a host lost": ("", Snapshots(mirror=False).suffer("kill", "host-0").die().restart(1)),
    "held with no mirror": ("held", Snapshots(mirror=False).snapshot(1, 3)),
    "held with a rank missing": ("held", Snapshots().snapshot(1, 3, ranks=1)),
    "held, and called committed": ("held", Snapshots().snapshot(1, 3, "committed")),
    "held, and given as the last commit": ("latest", Snapshots().add(record.Committed(1, 0, 2)).restart(1)),
    "a failed one that is restored": ("final", Snapshots().snapshot(1, 3, "failed").die().restart(3)),
    "one that is committed after a later save": ("latest", Snapshots().save(1, 3).restart(2)),
    "one that is committed after a newer launch's": (
        "order",
        Snapshots().writer().snapshot(2, 1).restart(1).restart(2),
    ),
    "one that is rolled back": ("", Snapshots().roll_back().die().restart(1)),
    "one that outlives a rollback": ("rollback", Snapshots().roll_back().die().restart(2)),
    "one behind a restore that raised": ("", Snapshots().roll_back_in_vain().die().restart(2)),
    "one that is lost to a restore that raised": ("rescue", Snapshots().roll_back_in_vain().die().restart(1)),
    "one whose restore may have returned on a rank": ("", Snapshots().roll_back_in_vain((0,)).die().restart(1)),
    "one that loses a host after a restore that raised": (
        "",
        Snapshots().roll_back_in_vain().suffer("kill", "host-0").die().restart(1),
    ),
    "a skip with nothing in flight": ("skip", Snapshots().snapshot(1, 3, "skipped")),
    "a save that is skipped for a snapshot": ("skip", Snapshots().save(1, 3, ("skipped",) * 2)),
    "a close that commits nothing": ("told", Snapshots().add(record.Finished(1, 0)).restart(1)),
    "a close that tells of a skip": ("", Snapshots().snapshot_in_vain(3).restart(2)),
    "a close that tells of a skip, and commits nothing": ("told", Snapshots().snapshot_in_vain(3).restart(1)),
    "a close that raises for no cause": ("errors", Snapshots().add(record.Finished(1, 0, "not saved"))),
    "a flush that the loss of both hosts undoes": (
        "flush",
        Snapshots().add(record.Flushing(1, 0), record.Flushed(1, 0)).suffer("kill", *BOTH).restart(1),
    ),
}


@pytest.mark.parametrize("name", STORIES)
def test_a_history_with_snapshots_is_judged_rightly(name: str) -> None:
    broken, story = STORIES[name]
    assert {violation.promise for violation in check(story.history)} == ({broken} if broken else set())


def test_a_run_that_met_no_rescue_by_a_partner_fails() -> None:
    def lacks(story: Snapshots) -> set[str]:
        return {each.detail for each in idleness(story.history) if "rescues" in each.detail}

    without_partner = lacks(Snapshots().die().restart(2))
    assert "only 0 snapshots: rescues" in lacks(Snapshots())
    assert without_partner - lacks(Snapshots().add(record.HostLost(1, 0, "host-0")).die().restart(2)) == {
        "only 0 snapshots: rescues by a partner"
    }


def test_snapshots_make_up_for_no_other_run() -> None:
    assert "only 2 saves committed" in {each.detail for each in idleness(Snapshots().save(1, 3).history)}
