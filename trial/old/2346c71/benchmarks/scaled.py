"""Scales the stored format's units down, in this process and those that it spawns. Import it before `shardline`.

A section becomes one block, and a segment at most `SECTIONS` of them. A save of 5 TB over `SCALE` then has the real
numbers of segments, files and write requests. With REAL_SIZE_SECTIONS=64 it also has the real number of sections.
"""

import os
import sys

from shardline import limits

assert "shardline.format.segments" not in sys.modules, "modules have copied the limits already"

SECTIONS = int(os.environ.get("REAL_SIZE_SECTIONS", "1"))
SCALE = limits.SECTION_BYTES * limits.SEGMENT_SECTIONS_MAX // (limits.BLOCK_BYTES * SECTIONS)

limits.SECTION_BYTES = limits.EXTENT_BYTES = limits.BLOCK_BYTES
limits.SECTION_BLOCKS = limits.EXTENT_BLOCKS = 1
limits.SEGMENT_SECTIONS_MAX = SECTIONS
