"""The history checker's judgement of snapshots, on histories made by hand."""

from typing import Self

import pytest

from history import record
from history.check import check, idleness
from history.model import Model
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

    def begin_snapshot(self, step: int) -> Self:
        return self.add(*(record.Saving(1, rank, step, False, is_snapshot=True) for rank in RANKS))

    def skip_a_save_behind(self, step: int) -> Self:
        """That snapshot has no outcome yet, and the next save is said to have found no arena."""
        self.begin_snapshot(step)
        self.add(*(record.Saving(1, rank, step + 1, False, is_behind_others=True) for rank in RANKS))
        return self.add(record.Decided(1, 0, step + 1, "skipped", reason="all 3 arenas were still in use"))

    def snapshot_in_vain(self, step: int) -> Self:
        """It is skipped, and `close` raises for it."""
        self.add(*(record.Saving(1, rank, step, True, is_snapshot=True) for rank in RANKS))
        self.add(*(record.Decided(1, rank, step, "skipped") for rank in RANKS))
        return self.add(record.Finished(1, 0, f"The last snapshot, of step {step}, did not commit (skipped)."))

    def with_little_memory(self) -> Self:
        self.launches[1].memory_budget = 1
        return self

    def lack_the_arena(self, step: int, used_for: int, after: float = 1) -> Self:
        self.add(*(record.Saving(1, rank, step, False, is_snapshot=True) for rank in RANKS), after=after)
        reason = f"the one arena that fits was still in use, for step {used_for}."
        return self.add(*(record.Decided(1, rank, step, "skipped", f"On rank {rank}, {reason}") for rank in RANKS))

    def drain_slowly(self, status: str) -> Self:
        """An agent is told to stop, takes two more snapshots, and only then skips one."""
        self.add(record.AgentStopped(1, 0, "host-0")).snapshot(1, 3, status).snapshot(1, 4, status).begin_snapshot(5)
        reason = f"The agent of host 'host-0{SNAP}' is about to stop."
        return self.add(*(record.Decided(1, rank, 5, "skipped", reason) for rank in RANKS))

    def in_racks(self, *racks: str) -> Self:
        self.launches[1].racks = dict(zip(("host-0", "host-1"), racks, strict=True))
        return self

    def committing_every(self, seconds: float) -> Self:
        self.launches[1].commit_every = seconds
        return self

    def doubt(self, restore: int | None = None) -> Self:
        return self.add(record.Raised(1, 0, restore, "TimeoutError", "The outcome of step 3 cannot be known."))

    def die(self) -> Self:
        return self.add(record.Gone(1, 0))

    def lose_rank_1(self) -> Self:
        return self.add(record.Gone(1, 1))

    def suffer(self, kind: str, *victims: str) -> Self:
        return self.add(record.Fault(kind, victims[0], victims), record.Lifted(kind, victims[0]))

    def restart(self, step: int, *meanwhile: record.Entry) -> Self:
        self.launch(writes=False, run=RUN).add(record.Restoring(len(self.launches) - 1, 0, 0), *meanwhile)
        return self.get(step, launch=1, ranks=(0,))

    def read_apart(self, kind: str, seconds: float) -> Self:
        """There are no servers, and a reader gets the last commit after a fault of that length."""
        self.history.insert(0, record.Serverless())
        self.launch(writes=False, run=RUN).add(record.Restoring(2, 0, 0), record.Fault(kind, "a", ("a",)))
        return self.add(record.Lifted(kind, "a"), after=seconds).get(1, launch=1, ranks=(0,))

    def read_after(self, kind: str) -> Self:
        """The fault comes and goes between the reader's join and its restore."""
        self.history.insert(0, record.Serverless())
        self.launch(writes=False, run=RUN).suffer(kind, "a").add(record.Restoring(2, 0, 0), after=20)
        return self.get(1, launch=1, ranks=(0,))

    def recall(self, step: int, other_step: int | None = None, warning: str = "") -> Self:
        """A reader asks for "held". Its second rank may get another step."""
        self.launch(writes=False, run=RUN, held=[0]).add(record.Restoring(number := len(self.launches) - 1, 0, 0))
        steps = enumerate([step, other_step or step])
        stamp = self.launches[1].stamp
        return self.add(*(record.Restored(number, rank, 0, each, [stamp(each)], [], warning) for rank, each in steps))

    def lend_and_skip(self, to_a_writer: bool) -> Self:
        """Launch 2 restores step 2 from memory. The job holds two more snapshots, and skips the next."""
        self.launch(writes=to_a_writer, run=RUN, held=[0]).add(record.Restoring(2, 0, 0)).get(2, launch=1)
        return self.snapshot(1, 3).snapshot(1, 4).snapshot(1, 5, "skipped")

    def lend(self, commit_every: float = record.SELDOM) -> Self:
        """Launch 2, which may save, asks for "held"."""
        self.launches[1].commit_every = commit_every
        return self.launch(run=RUN, held=[0]).add(record.Restoring(2, 0, 0))

    def commit(self, step: int) -> Self:
        return self.snapshot(1, step).add(record.Committed(1, 0, step))

    def skip_after(self, *steps: int) -> Self:
        for step in steps:
            self.snapshot(1, step)
        return self.snapshot(1, steps[-1] + 1, "skipped")

    def recall_in_vain(self, *callers: int) -> Self:
        """Rank 0 of a reader hears that rank 1 has ended without its bytes."""
        self.launch(writes=False, run=RUN, held=[0]).add(*(record.Restoring(2, rank, 0) for rank in callers))
        return self.add(record.Raised(2, 0, 0, "RefusedError", "without its bytes"), record.Gone(2, 1))

    def ask_for_held(self, describes: bool = True) -> Self:
        return self.launch(writes=False, run=RUN, held=[0]).add(record.Restoring(2, 0, 0, describes))

    def lose_it(self) -> Self:
        return self.add(record.Raised(2, 0, 0, "FallBackError"))

    def lose_in_restore(self, describes: bool) -> Self:
        return self.ask_for_held(describes).snapshot(1, 3).lose_it()

    def adopt(self, step: int) -> Self:
        """Launch 2 restores that step from memory, and both of its ranks take a snapshot that has no outcome yet."""
        self.writer().launches[2].held = [0]
        self.add(*(record.Restored(2, rank, 0, step, [self.launches[1].stamp(step)]) for rank in RANKS))
        return self.add(*(record.Saving(2, rank, 8, False, is_snapshot=True) for rank in RANKS))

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


def repaid() -> Snapshots:
    return Snapshots().lend().get(2, launch=1).snapshot(1, 3).commit(4)


def expired(restore: int) -> Snapshots:
    """The error of rank 1 is recorded after the refusal that rank 0 gets."""
    story = Snapshots().recall_in_vain(0, 1).add(record.Restoring(2, 1, restore))
    story.launches[2].restores = [None, None]
    return story.add(record.Raised(2, 1, restore, "PinExpiredError"), after=record.PIN_SECONDS + 1)


def tight() -> Snapshots:
    return Snapshots(mirror=False).with_little_memory()


BOTH, NODES = ("host-0", "host-1"), ("node-0", "node-1")
STORIES = {
    "a rescue": ("", Snapshots().die().restart(2)),
    "a reader beside a job that lives": ("", Snapshots().restart(1)),
    "a reader of a live job's memory": ("", Snapshots().recall(2).restart(1)),
    "a reader that misses it": ("from memory", Snapshots().recall(1)),
    "a reader from which it is taken back": (
        "from memory",
        Snapshots().recall(1, warning="It was lost or taken back."),
    ),
    "a mix of two steps from memory": ("one step", Snapshots().snapshot(1, 3).recall(3, 2)),
    "a failed one from memory": ("final", Snapshots().snapshot(1, 3, "failed").recall(3)),
    "a rank that raises for all, and one that returns": (
        "errors",
        Snapshots().recall(2).suffer("kill", "a").add(record.Raised(2, 1, 0, "RefusedError", "without its bytes")),
    ),
    "a refusal for a rank that ended before the restore": ("", Snapshots().recall_in_vain(0)),
    "a refusal though every rank restores": ("errors", Snapshots().recall_in_vain(0, 1)),
    "a refusal for an error that is recorded later": ("", expired(0)),
    "a refusal before an error in the next restore": ("errors", expired(1)),
    "a loss for which describe raises": ("", Snapshots().lose_in_restore(describes=True)),
    "one that has no cause": ("errors", Snapshots().ask_for_held().lose_it()),
    "one for the job's death alone": ("errors", Snapshots().ask_for_held().die().lose_it()),
    "one for a fault that is over": ("errors", Snapshots().suffer("pause", *BOTH).ask_for_held().lose_it()),
    "one for a fault": ("", Snapshots().ask_for_held().suffer("kill", *BOTH).lose_it()),
    "one for a fence": ("", Snapshots().ask_for_held().writer().save(3, 1).lose_it()),
    "a loss for which a restore does not fall back": ("errors", Snapshots().lose_in_restore(describes=False)),
    "a loss for which only one rank raises": ("errors", Snapshots().lose_in_restore(True).get(2, 1, ranks=(1,))),
    "a skip while a writer may adopt an older one": ("", Snapshots().lend_and_skip(to_a_writer=True)),
    "a skip for a reader's sake": ("skip", Snapshots().lend_and_skip(to_a_writer=False)),
    "a skip while a writer still reads": ("", Snapshots().lend().commit(3).skip_after(4, 5).get(2, launch=1)),
    "a skip after it has read, and a commit": ("skip", Snapshots().lend().get(2, launch=1).commit(3).skip_after(4, 5)),
    "a skip before a writer dies in its restore": ("", Snapshots().lend().skip_after(3, 4).add(record.Gone(2, 0))),
    "a skip after that, and a commit": ("skip", Snapshots().lend().add(record.Gone(2, 0)).commit(3).skip_after(4, 5)),
    "a skip beside a loan and a commit": ("", Snapshots().snapshot(1, 3).lend(0.3).get(3, launch=1).skip_after(4)),
    "a skip just after the commit that ends a loan": ("", repaid().snapshot(1, 5, "skipped")),
    "a second skip after it": ("skip", repaid().snapshot(1, 5, "skipped").snapshot(1, 6, "skipped")),
    "a skip beside a loan alone": ("skip", Snapshots().snapshot(1, 3).lend().get(3, launch=1).skip_after(4)),
    "a skip with two snapshots, of which one is lent": ("skip", Snapshots().lend(0.3).get(2, launch=1).skip_after(3)),
    "a skip while the last one is lent": (
        "skip",
        Snapshots().snapshot(1, 3).snapshot(1, 4).lend(0.3).get(4, launch=1).snapshot(1, 5, "skipped"),
    ),
    "a stopping agent that makes up for overwritten ones": ("", tight().drain_slowly("staged")),
    "one that goes on with three arenas": ("skip", Snapshots(mirror=False).drain_slowly("staged")),
    "one that goes on after held ones": ("skip", Snapshots().with_little_memory().drain_slowly("held")),
    "a skip for the one arena": ("", tight().lack_the_arena(3, used_for=2)),
    "a skip for an arena that never comes back": ("skip", tight().lack_the_arena(3, used_for=2, after=15)),
    "such a skip after a fault": ("", tight().suffer("pause", "node-0").lack_the_arena(3, used_for=2, after=15)),
    "a skip for a call that took no arena": ("skip", tight().lack_the_arena(3, 2).lack_the_arena(4, used_for=3)),
    "a staged one that a copy overwrites": ("", tight().begin_snapshot(3).die().restart(1)),
    "a staged one that is lost to a skip": ("rescue", tight().lack_the_arena(3, used_for=2).die().restart(1)),
    "one on the disks that is lost to a copy": (
        "rescue",
        tight().begin_snapshot(3).add(record.OnDisks(1, 2)).restart(1),
    ),
    "one in memory that is lost to sick disks": (
        "rescue",
        Snapshots().suffer("sick local disk", *BOTH).die().restart(1),
    ),
    "one that may be only on those disks": ("", tight().suffer("sick local disk", *BOTH).die().restart(1)),
    "an adopted one that is found again": ("", Snapshots().die().adopt(2).restart(2)),
    "an adopted one that is lost to the fence": ("rescue", Snapshots().die().adopt(2).restart(1)),
    "an adopted one that is lost before its heir holds another": (
        "rescue",
        Snapshots().die().adopt(2).restart(1).add(record.Decided(2, 0, 8, "held")),
    ),
    "no rescue": ("rescue", Snapshots().die().restart(1)),
    "no rescue with one host lost": ("rescue", Snapshots().suffer("kill", "host-0").die().restart(1)),
    "no rescue with the leader lost": ("rescue", Snapshots().die().suffer("kill", "coordinator-0").restart(1)),
    "both hosts lost": ("", Snapshots().suffer("kill", *BOTH).die().restart(1)),
    "a rack lost": ("rescue", Snapshots().in_racks("a", "a").suffer("kill", *BOTH).die().restart(1)),
    "a host of each rack lost": ("", Snapshots().in_racks("a", "b").suffer("kill", *BOTH).die().restart(1)),
    "both hosts slow during it": ("rescue", Snapshots().die().restart_during(60, "slow host", *BOTH)),
    "both hosts lost before it": ("rescue", Snapshots().suffer("kill", *BOTH).snapshot(1, 3).die().restart(1)),
    "both hosts paused before the restart": ("rescue", Snapshots().suffer("pause", *BOTH).die().restart(1)),
    "both hosts paused for a minute of it": ("", Snapshots().die().restart_during(56, "pause", *BOTH)),
    "both hosts paused for most of a minute": ("rescue", Snapshots().die().restart_during(50, "pause", *BOTH)),
    "no mirror, and a host paused during it": ("", Snapshots(mirror=False).die().restart_during(6, "pause", "host-0")),
    "both hosts paused for four seconds of it": ("rescue", Snapshots().die().restart_during(4, "pause", *BOTH)),
    "both hosts paused for a second of it": ("rescue", Snapshots().die().restart(1, *map(pause, BOTH))),
    "one node paused during it": ("rescue", Snapshots().die().restart(1, *map(pause, ["node-0", "x", "y", "z"]))),
    "two nodes paused during it": ("rescue", Snapshots().die().restart_during(400, "pause", *NODES)),
    "an outage during it": ("rescue", Snapshots().die().restart_during(900, "outage", "the store")),
    "disks full for a minute of it": ("rescue", Snapshots().die().restart_during(60, "full disk", *NODES)),
    "disks full for five minutes of it": ("rescue", Snapshots().die().restart_during(300, "full disk", *NODES)),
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
    "one that is taken and committed after a newer launch's": (
        "fence, order",
        Snapshots().writer().snapshot(2, 1).begin_snapshot(3).restart(1).restart(3),
    ),
    "one that is committed after a newer launch's commit": ("latest", Snapshots().writer().save(2, 3).restart(2)),
    "one that is committed after a newer launch's": (
        "order",
        Snapshots().writer().snapshot(2, 1).restart(1).restart(2),
    ),
    "one that outlasts a newer launch's staged one": (
        "",
        Snapshots().writer().snapshot(2, 1, "staged").restart(1).restart(2),
    ),
    "one that is lost to a newer launch's failure": (
        "rescue",
        Snapshots().writer().snapshot(2, 1, "failed").die().restart(1),
    ),
    "one that is lost to a plain restore": ("rescue", Snapshots().roll_back().die().restart(1)),
    "one that outlives a rollback": ("", Snapshots().roll_back().die().restart(2)),
    "a rollback after a rank's death": ("", Snapshots().lose_rank_1().roll_back().restart(2)),
    "one that is lost to such a rollback": ("rescue", Snapshots().lose_rank_1().roll_back().restart(1)),
    "such a rollback that misses the rescue": ("latest", Snapshots().lose_rank_1().restart(2).roll_back()),
    "one that a timer commits after a rollback": (
        "rollback",
        Snapshots().roll_back().add(record.Committed(1, 0, 2)).snapshot(1, 3),
    ),
    "an outcome in doubt after a fault": ("", Snapshots().begin_snapshot(3).suffer("pause", "host-1").doubt()),
    "one that a restore raises": ("errors", Snapshots().begin_snapshot(3).suffer("pause", "host-1").doubt(0)),
    "one with no fault": ("errors", Snapshots().begin_snapshot(3).doubt()),
    "one that the rank has heard": ("errors", Snapshots().suffer("pause", "host-1").doubt()),
    "one whose commit was due before the rollback": (
        "",
        Snapshots().committing_every(0.01).roll_back().add(record.Committed(1, 0, 2)).snapshot(1, 3),
    ),
    "one whose commit fell due only after the rollback": (
        "rollback",
        Snapshots().committing_every(100).roll_back().add(record.Committed(1, 0, 2), after=200).snapshot(1, 3),
    ),
    "one that is committed after a rollback, as a mirror is lost": (
        "",
        Snapshots().roll_back().suffer("kill", "host-0").add(record.Committed(1, 0, 2)).snapshot(1, 3),
    ),
    "one behind a restore that raised": ("", Snapshots().roll_back_in_vain().die().restart(2)),
    "one that is lost to a restore that raised": ("rescue", Snapshots().roll_back_in_vain().die().restart(1)),
    "one whose restore may have returned on a rank": ("rescue", Snapshots().roll_back_in_vain((0,)).die().restart(1)),
    "one that loses a host after a restore that raised": (
        "rescue",
        Snapshots().roll_back_in_vain().suffer("kill", "host-0").die().restart(1),
    ),
    "a reader that gives its job's coordinator up": ("", Snapshots().die().read_apart("partition", 10)),
    "one that gives it up too soon": ("rescue", Snapshots().die().read_apart("partition", 1)),
    "one that cannot write, and so does not wait": ("", Snapshots().die().read_apart("full disk", 1)),
    "one that gives paused hosts half of its timeout": ("", Snapshots().die().read_apart("pause", 18)),
    "one that gives them only ten seconds": ("rescue", Snapshots().die().read_apart("pause", 10)),
    "one that gives a killed host's fellows only ten": ("rescue", Snapshots().die().read_apart("kill", 10)),
    "one that restores after a partition": ("rescue", Snapshots().die().read_after("partition")),
    "one that restores after a pause": ("rescue", Snapshots().die().read_after("pause")),
    "one that restores once there is room again": ("rescue", Snapshots().die().read_after("full disk")),
    "a skip with nothing in flight": ("skip", Snapshots().snapshot(1, 3, "skipped")),
    "a save that is skipped for a snapshot": ("skip", Snapshots().save(1, 3, ("skipped",) * 2)),
    "a save that is skipped behind three snapshots": ("", Snapshots().snapshot(1, 3).skip_a_save_behind(4)),
    "one that is skipped behind two": ("skip", Snapshots().skip_a_save_behind(3)),
    "one that is skipped behind two and a failure": (
        "skip",
        Snapshots().snapshot(1, 3, "failed").skip_a_save_behind(4),
    ),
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
    assert {violation.promise for violation in check(story.history)} == set(filter(None, broken.split(", ")))


@pytest.mark.parametrize(
    ("lacking", "is_behind", "broken"), [(2, True, set()), (1, True, {"errors"}), (2, False, {"errors"})]
)
def test_a_save_may_raise_only_for_two_unheard_snapshots_that_lack_a_rank(
    lacking: int, is_behind: bool, broken: set[str]
) -> None:
    story = Snapshots().lose_rank_1()
    story.add(*(record.Saving(1, 0, 3 + each, False, is_snapshot=True) for each in range(lacking)))
    story.add(record.Saving(1, 0, 5, False, is_behind_others=is_behind), record.Refused(1, 0, 5, "InvalidInputError"))
    assert {violation.promise for violation in check(story.history)} == broken


def cut_from(other: str) -> record.Fault:
    return record.Fault("partition", "host-1", ("host-1",), (other,))


ABSENCES: dict[str, tuple[bool, float, list[record.Entry], list[record.Entry]]] = {
    "has been killed": (True, 1, [record.Fault("kill", "worker-of-host-1", ("host-1",))], []),
    "has gone on": (True, 1, [record.Saving(1, 1, 6, False, is_snapshot=True)], []),
    "misses the deadline in touch with the leader": (True, 9, [cut_from("node-0")], []),
    "still has time": (False, 1, [], []),
    "is cut off": (False, 9, [cut_from("coordinator-0")], []),
    "is paused": (False, 9, [pause("host-1")], []),
    "has only lost its agent": (False, 1, [record.Fault("kill", "agent-of-host-1", ("host-1",))], []),
    "is cut off, and ends later": (
        False,
        9,
        [cut_from("coordinator-0")],
        [record.Saving(1, 1, 6, False, is_snapshot=True), record.Left(1, 1)],
    ),
}


@pytest.mark.parametrize("name", ABSENCES)
def test_whether_a_save_may_raise_for_a_rank_that(name: str) -> None:
    may_raise, seconds, before, afterwards = ABSENCES[name]
    story = Snapshots().add(record.Leading("coordinator-0", True), *before)
    story.add(*(record.Saving(1, 0, step, False, is_snapshot=True) for step in (3, 4)), after=2)
    story.add(record.Saving(1, 0, 5, False, is_behind_others=True), after=seconds)
    story.add(record.Refused(1, 0, 5, "InvalidInputError"), *afterwards)
    assert {violation.promise for violation in check(story.history)} == (set() if may_raise else {"errors"})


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


def test_a_rescue_shows_that_a_run_commits_and_a_restore_from_memory_does_not() -> None:
    story = Snapshots()
    story.history = [each for each in story.history if (getattr(each, "launch", 0), getattr(each, "step", 0)) != (1, 1)]
    assert RUN not in Model(story.recall(2).history).runs_with_a_commit()
    assert RUN in Model(story.die().restart(2).history).runs_with_a_commit()
