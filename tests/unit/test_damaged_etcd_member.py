"""One of three etcd members has a bad disk while another is catching up. This is an open bug."""

from open_bugs import beside_a_control, demand

from shardline.local.etcd.rules import RunningMember, StartDecision, WaitingMember, decide
from shardline.local.etcd.wal import EMPTY, Position


@beside_a_control("disk", "empty", "damaged", reason="Only a member with an empty directory copies the survivor.")
def test_some_member_comes_to_the_survivor_s_aid(disk: str) -> None:
    survivor, rejoining = RunningMember(True, leads=False), WaitingMember(EMPTY, has_resigned=True)
    struck = WaitingMember(EMPTY) if disk == "empty" else WaitingMember(Position(2, 9), is_damaged=True)
    decisions = {
        decide("b", rejoining, {"a": survivor, "c": struck}),
        decide("c", struck, {"a": survivor, "b": rejoining}),
    }
    demand(StartDecision.COPY in decisions, f"both wait: {sorted(each.name for each in decisions)}")
