"""The seeds of a differential test."""

import os
from collections.abc import Sequence

_SEEDS_PER_JOB = 8


def batches_of_seeds(usual: Sequence[int]) -> list[str]:
    """One batch for each job. SHARDLINE_DIFFERENTIAL_SEEDS=FIRST:COUNT takes the place of the usual seeds."""
    if asked := os.environ.get("SHARDLINE_DIFFERENTIAL_SEEDS"):
        first, count = map(int, asked.split(":"))
        usual = range(first, first + count)
    return [",".join(map(str, usual[start : start + _SEEDS_PER_JOB])) for start in range(0, len(usual), _SEEDS_PER_JOB)]
