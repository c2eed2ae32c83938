"""Shrinks the store's units together, so that a state of a megabyte takes the paths that one of terabytes does.

A segment then has several sections, which are streamed and can be ended early. A restore has many partitions, which
fill the homes' caches. The block stays at 64 KiB, since the C code has it too. The waits before repair and before
surplus copies are deleted shrink as well, or a storm would be over before either began.
"""

import contextlib
import sys
import zlib
from collections.abc import Iterator, Mapping
from functools import partial
from unittest.mock import patch

from shardline.format.segments import Segment
from shardline.limits import BLOCK_BYTES, GROUP_RANKS

CALM_SECONDS = 3.0
"""In place of the ten minutes for which the collector leaves surplus copies alone."""
RESERVED_BYTES = RECORD_ROOM_BYTES = BLOCK_BYTES


def group_ranks_of(seed: int) -> int:
    """In one seed of five, the hosts of a job with more than two or three ranks call the leader through combiners."""
    return 2 + seed // 20 % 2 if seed % 5 == 2 else GROUP_RANKS


def _units(section_blocks: int) -> dict[str, float]:
    """A name alone stands for that constant in every module that has it, wherever it was defined."""
    section, partition = section_blocks * BLOCK_BYTES, 2 * BLOCK_BYTES
    return {
        "SECTION_BYTES": section,
        "SECTION_BLOCKS": section_blocks,
        "RECORDS_BYTES_MAX": Segment(0, section, 1, 1).fragment_size,
        "SEGMENT_SECTIONS_MAX": 5,
        "SEGMENTS_AT_ONCE": 2,
        "EXTENT_BYTES": section,
        "EXTENT_BLOCKS": section_blocks,
        "SMALL_EXTENT_BYTES": BLOCK_BYTES,
        "_STRIPS_BYTES": section * 3 // 4,
        "_BATCH_BYTES_MAX": section,
        "PIECE_BYTES_MIN": 16,
        "agent.save.mirror.PIECE_BYTES": BLOCK_BYTES,
        "DISK_PIECE_BYTES": BLOCK_BYTES,
        "PARTITION_BYTES": partition,
        "_COLUMN_BYTES_MAX": partition,
        "PARTITION_BYTES_MAX": 2 * partition + 2 * BLOCK_BYTES,
        "WIDE_PARTITION_BYTES_MIN": section,
        "HELD_BYTES_MAX": int(3.2 * partition),
        "RESERVED_BYTES": RESERVED_BYTES,
        "node.reserve._BYTES_MIN": RECORD_ROOM_BYTES,
        "node.reserve._STEP_BYTES": 4096,
        "CALM_SECONDS": CALM_SECONDS,
        "coordinator.upkeep.garbage._PAUSE_SECONDS": 1.0,
        "REPAIR_GRACE_SECONDS": 2.0,
    }


@contextlib.contextmanager
def scaled_down(section_blocks: int) -> Iterator[None]:
    """Give each section that many blocks, and the other units sizes to match. With 0, change nothing."""
    with _changed(_units(section_blocks) if section_blocks else {}):
        yield


def as_if_large() -> contextlib.AbstractContextManager[None]:
    """Have any job send series and tallies, store plans, divide its demands, relay, and fetch owners apart."""
    limits = "UNTALLIED_BYTES_MAX", "UNDIVIDED_RUNS_MAX", "ANSWERED_HOSTS_MAX", "LOCATED_SECTIONS_MAX"
    limits += "STORED_BYTES_MIN", "RELAYING_HOSTS_MIN"
    few = dict.fromkeys(["plan.series.ROWS_MIN", "FEW_READERS", "READERS_PER_COLUMN_MIN", "PAGES_TOGETHER"], 1)
    return _changed(dict.fromkeys(limits, 0) | few | {"SECTIONS_PER_PAGE": 3})


def repeatable_compression() -> contextlib.AbstractContextManager[None]:
    """ISA-L's bytes depend on the processor and on the address of its state, so a seed would not replay with it."""
    users = "format.figures", "format.manifest", "plan.copies"
    return _changed({f"{each}.deflate": partial(zlib.compress, level=1) for each in users})


@contextlib.contextmanager
def _changed(constants: Mapping[str, object]) -> Iterator[None]:
    modules = {name: module for name, module in sys.modules.items() if name.startswith("shardline.")}
    with contextlib.ExitStack() as undo:
        for path, value in constants.items():
            where, _, name = path.rpartition(".")
            owners = [module for each, module in modules.items() if each.endswith(where) and name in vars(module)]
            if not owners:
                raise LookupError(f"{path} no longer exists. Change it in {__file__} too.")
            for module in owners:
                undo.enter_context(patch.object(module, name, value))
        yield
