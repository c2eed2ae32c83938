"""Which arena a save or a snapshot gets. No save overwrites a snapshot that the leader may count on."""

from unittest import mock

import pytest

from shardline.format.records import Attempt, SaveOutcome
from shardline.plan.footing import Footing
from shardline.protocol import agent_api as api
from shardline.protocol.coordinator_api import LaunchId, LaunchMember, SnapshotOutcome, SnapshotStatus
from shardline.worker.link.protocol import WorkerProtocol
from shardline.worker.save.flights import Flight
from shardline.worker.save.outcome import Save


class Rank:
    """It has taken a snapshot for each of the outcomes, from step 1 on. None is an outcome that it has not heard."""

    def __init__(self, outcomes: list[SnapshotOutcome | None], mirror: bool = True) -> None:
        member, arenas = LaunchMember(1, 0, 2, False, mirror=mirror), mock.Mock(is_ready=lambda _: True)
        self.protocol = WorkerProtocol(LaunchId("run", "launch"), member, lambda *_: True, arenas)
        self.slots = {step: self.begin(step, is_snapshot=True) for step in range(1, len(outcomes) + 1)}
        for step, outcome in enumerate(outcomes, 1):
            self.hear(step, outcome)

    def begin(self, step: int, is_snapshot: bool = False) -> int | None:
        """Return the slot, or None if the call is skipped."""
        if not isinstance(flight := self.protocol.begin_save(Save(step), is_snapshot), Flight):
            return None
        self.protocol.stage(flight, b"", b"", mock.Mock(generation=0), 0, (0, 0))
        return flight.slot

    def hear(self, step: int, outcome: SnapshotOutcome | None) -> None:
        self.protocol.hear(api.Whole(SnapshotStatus(Attempt(step, 0, 0, True), step, outcome)), 0)

    def release(self, step: int) -> None:
        self.protocol.hear(api.Decided(SaveOutcome(Attempt(step, 0, 0, True), "held")), 0)


@pytest.mark.parametrize(
    ("mirror", "outcomes"),
    [
        (True, ["held", "held", None]),
        (True, ["staged", "held", "staged"]),
        (False, ["staged", "staged", None]),
        (True, ["held", None, None]),
        (True, [None, None, None]),
        (True, ["held", "staged", None]),
        (True, ["held", "staged", "staged"]),
        (False, ["staged", None, None]),
    ],
)
def test_a_save_takes_only_an_arena_that_has_been_released(
    mirror: bool, outcomes: list[SnapshotOutcome | None]
) -> None:
    rank = Rank(outcomes, mirror)
    assert rank.begin(4) is None
    rank.release(1)
    assert rank.begin(5) == rank.slots[1]


def test_snapshots_that_outrun_their_mirrors_cost_one_save_and_not_all() -> None:
    rank = Rank(["held", None, None])
    assert rank.begin(4) is None
    rank.release(1)
    rank.hear(2, "held")
    assert rank.begin(5, is_snapshot=True) is None
    assert rank.begin(6) == rank.slots[1]


def test_the_arena_that_is_kept_for_saves_does_not_stop_snapshots_whose_mirrors_fail() -> None:
    rank = Rank(["held", "staged", "staged"])
    assert rank.begin(4) is None
    rank.release(2)
    assert rank.begin(5, is_snapshot=True) == rank.slots[2]


def test_a_commit_that_has_waited_for_an_arena_gets_it_though_the_footing_falls() -> None:
    rank = Rank(["held", None])
    assert rank.protocol.flights.keep_room()
    rank.protocol.flights.allow(api.Allowance(Footing(2, 0), 0))
    assert rank.begin(3) is not None
    rank.protocol.hear(api.Decided(SaveOutcome(Attempt(3, 0), "failed")), 0)
    assert not rank.protocol.flights.keep_room()
