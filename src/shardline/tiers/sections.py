"""How every tier's writer makes a segment of the spans that it is given, and turns each section into records."""

from collections.abc import Sequence

from shardline.format.segments import Scattered, Segment, encode, slice_spans
from shardline.limits import SECTION_BYTES
from shardline.plan.boxes import Ints
from shardline.runtime.tasks import in_thread
from shardline.tiers.interface import Source


def new_segment(segment_id: int, spans: Ints, k: int, m: int, seal: int | None) -> Segment:
    return Segment(segment_id, int(spans[:, 1].sum()), k, m, seal, 0 if seal is None else int(spans[0, 0]))


async def encode_section(
    segment: Segment, spans: Ints, section: int, read: Source | None, records: Sequence[memoryview]
) -> None:
    """It lets go of the source's bytes, so that slow storage keeps no memory of a part that has been moved to disk."""
    part = slice_spans(spans, section * SECTION_BYTES, SECTION_BYTES)
    data = await read(*part[0].tolist()) if read else Scattered(part, None)
    await in_thread(encode, segment, data.spans, records, section, data.meter)
