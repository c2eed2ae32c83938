"""Makes segments durable, each as one object."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from shardline.errors import DataLossError
from shardline.format.records import SaveId
from shardline.format.segments import checksums_in
from shardline.objects import layout
from shardline.objects.interface import Objects
from shardline.plan.boxes import Ints
from shardline.runtime import clock
from shardline.runtime.tasks import run_all
from shardline.tiers.interface import Source, Written
from shardline.tiers.sections import encode_section, new_segment
from shardline.tiers.stats import STORAGE, NodeStats


class ObjectWriter:
    def __init__(self, objects: Objects, save: SaveId, stats: NodeStats, read: Source | None, seal: int | None) -> None:
        self._objects = objects
        self._save = save
        self._stats = stats
        self._read = read
        self._seal = seal

    async def write_all(self, segments: Iterable[Ints], first_number: int, at_once: int) -> list[Written]:
        return await run_all(map(self._write, segments), at_once)

    async def _write(self, spans: Ints) -> Written:
        segment, checksums = new_segment(clock.new_id(), spans, 1, 0, self._seal), list[NDArray[np.uint64]]()

        async def fill(section: int, records: memoryview) -> None:
            await encode_section(segment, spans, section, self._read, [records])
            found = checksums_in(segment, records)
            if section == len(checksums):  # Sending a section again gets the upload no further.
                checksums.append(found)
                self._stats.add(STORAGE, len(records))
            elif not np.array_equal(found, checksums[section]):  # An earlier try may be the one that lands.
                raise DataLossError("The bytes of a save changed between two tries at uploading them.")

        sizes = [segment.records_size(segment.section(section)) for section in range(segment.sections)]
        await self._objects.put(layout.segment(self._save.run, self._save.serial, segment.id), sizes, fill)
        return Written(segment, spans, np.concatenate(checksums))
