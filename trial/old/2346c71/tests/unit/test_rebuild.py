"""How a node paces a rebuild and its scrub, on virtual time."""

import asyncio
from typing import Any
from unittest import mock

import pytest
from simulation.loop import Loop

from shardline.format.records import SaveId
from shardline.format.segments import Segment
from shardline.limits import MIB, SECTION_BYTES
from shardline.node import rebuild, scrub
from shardline.node.disk import PartialFragment
from shardline.protocol.coordinator_api import Placement
from shardline.protocol.node_api import Fragment
from shardline.runtime import clock

SEGMENT = Segment(1, 64 * SECTION_BYTES, 8, 2)


class Bench:
    """A rebuild whose reads take `read_seconds`, and whose writes take a varying time."""

    def __init__(self, read_seconds: float) -> None:
        self.reading = self.most_reading = self.writes_beside_reads = 0
        self.read_at: list[float] = []
        self.written: list[int] = []
        self._read_seconds = read_seconds
        self.rebuilder = rebuild.Rebuilder(mock.Mock(), mock.Mock(), mock.Mock(call=self._write))
        self.rebuilder._reader = mock.Mock(read=self._read)

    async def run(self, is_urgent: bool = False) -> None:
        def recode(segment: Segment, index: int, section: int, _: object, __: object, coded: list[memoryview]) -> bool:
            coded[0][0] = section
            return True

        with mock.patch.object(rebuild, "recode", recode):
            await self.rebuilder.rebuild(
                PartialFragment(Fragment(SaveId("run", 1), SEGMENT, 0)), Placement(SEGMENT, []), is_urgent
            )
        assert self.written == list(range(SEGMENT.sections))

    async def _read(self, *_: Any) -> None:
        self.read_at.append(clock.now())
        self.reading += 1
        self.most_reading = max(self.most_reading, self.reading)
        await asyncio.sleep(self._read_seconds * clock.random().uniform(0.5, 1.5))
        self.reading -= 1

    async def _write(self, _: str, __: object, partial: PartialFragment, records: memoryview) -> None:
        self.writes_beside_reads += bool(self.reading)
        await asyncio.sleep(clock.random().uniform(0, 0.01))
        self.written.append(records[0])
        partial.sections += 1


@pytest.mark.parametrize(("read_seconds", "reads_at_once"), [(0.01, 2), (5, 1)])
def test_sections_are_written_in_order_while_others_are_read(read_seconds: float, reads_at_once: int) -> None:
    Loop(0).run((bench := Bench(read_seconds)).run())
    assert bench.most_reading == reads_at_once and bench.writes_beside_reads > SEGMENT.sections / 2


def test_a_rebuild_that_has_begun_makes_way_for_a_save_and_hurries_on_after_it() -> None:
    async def main() -> None:
        rebuilding = asyncio.create_task(bench.run())
        await asyncio.sleep(0.1)
        bench.rebuilder.throttle.set_busy(True)
        await asyncio.sleep(10)
        bench.rebuilder.throttle.set_busy(False)
        await asyncio.wait_for(rebuilding, 1)

    bench = Bench(0.01)
    Loop(0).run(main())
    assert 9 <= sum(0.1 < when < 10.1 for when in bench.read_at) <= 10  # 32 MiB a second


@pytest.mark.parametrize("read_seconds", [0.02, 5])
def test_a_rebuild_with_no_margin_left_gets_half_of_the_time_on_a_busy_store(read_seconds: float) -> None:
    bench = Bench(read_seconds)
    bench.rebuilder.throttle.set_busy(True)
    Loop(0).run(bench.run(is_urgent=True))
    share = read_seconds * (SEGMENT.sections - 1) / (bench.read_at[-1] - bench.read_at[0])
    assert 0.4 < share < 0.6 and bench.most_reading == 1


def test_the_scrub_of_a_large_disk_takes_three_days() -> None:
    assert 30e12 / scrub.bytes_per_second(30 * 10**12, is_busy=False) == pytest.approx(3 * 24 * 3600)
    assert scrub.bytes_per_second(MIB, is_busy=False) == 32 * MIB
