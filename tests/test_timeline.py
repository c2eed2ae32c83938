"""Who a save waits for, and what `show` and `report` say of it afterwards."""

from shardline.coordinator.gathering import Gathering
from shardline.format.records import Attempt
from shardline.wire.coordinator_api import HostSave, Report, SlowHost, Upload

ATTEMPT = Attempt(1, 0)
UPLOAD = Upload(ATTEMPT, 1, b"plan")


def told(ranks: list[int], is_whole: bool = True, has_uploaded: bool = False) -> HostSave:
    report = Report(UPLOAD, [], b"", "") if has_uploaded else None
    return HostSave(ATTEMPT, ranks, 600, 0, {0}, bytes(ranks) if is_whole else None, report)


def test_a_save_in_flight_names_the_hosts_that_it_waits_for() -> None:
    gathering = Gathering(ATTEMPT, 6, dict(enumerate("aabbcc")), 100, 600)
    gathering.add(told([0, 1]), 100)
    gathering.add(told([2], is_whole=False), 101)
    assert gathering.slowest_hosts(103) == [
        SlowHost("b", "rank 3", "copying", 3),
        SlowHost("c", "ranks 4, 5", "no word yet", 3),
    ]
    gathering.add(told([2, 3]), 104)
    gathering.add(told([4, 5]), 104)
    gathering.open(UPLOAD, 105)
    gathering.add(told([0, 1], has_uploaded=True), 106)
    gathering.add(told([4, 5], has_uploaded=True), 106)
    assert gathering.slowest_hosts(107) == [SlowHost("b", "ranks 2, 3", "uploading", 2)]
    assert len(Gathering(ATTEMPT, 99, {rank: str(rank) for rank in range(99)}, 0, 600).slowest_hosts(1)) == 8
