"""One of three etcd members has a bad disk while another is catching up."""

import pytest

from shardline.local.etcd.rules import RunningMember, Sighting, StartDecision, WaitingMember, decide
from shardline.local.etcd.wal import EMPTY, Position


@pytest.mark.parametrize("disk", ["empty", "damaged"])
def test_some_member_comes_to_the_survivor_s_aid(disk: str) -> None:
    survivor, rejoining = RunningMember(True, leads=False), WaitingMember(EMPTY, has_resigned=True)
    struck = WaitingMember(EMPTY) if disk == "empty" else WaitingMember(Position(2, 9), is_damaged=True)
    decisions = {
        decide("b", rejoining, {"a": survivor, "c": struck}),
        decide("c", struck, {"a": survivor, "b": rejoining}),
    }
    assert StartDecision.COPY in decisions


def test_a_member_that_only_lacks_room_keeps_its_log() -> None:
    others: dict[str, Sighting] = {"a": RunningMember(True, leads=False), "b": WaitingMember(EMPTY, has_resigned=True)}
    full = WaitingMember(Position(2, 9), is_damaged=True, is_full=True)
    assert decide("c", full, others) is StartDecision.AWAIT_MAJORITY
