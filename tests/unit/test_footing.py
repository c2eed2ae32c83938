import math

import pytest

from shardline.plan.footing import Footing, choose_footing


@pytest.mark.parametrize(
    ("memory", "disk", "is_mirrored", "footing"),
    [
        (math.inf, 0, True, Footing(3, 3)),
        (6, 4, True, Footing(3, 3, has_disk=True)),
        (5.9, 0, True, Footing(2, 2)),
        (4, 3.9, True, Footing(2, 2)),
        (3.9, 4, True, Footing(2, 0, has_disk=True)),
        (3.9, 0, True, Footing(2, 0)),
        (3, 0, False, Footing(3, 0)),
        (2, 0, False, Footing(2, 0)),
        (1.2, 4, True, Footing(1, 0, has_disk=True)),
        (1.2, 2, False, Footing(1, 0, has_disk=True)),
        (1.2, 0, False, Footing(1, 0)),
        (0.4, 36, True, Footing(3, 0, has_disk=True, is_in_memory=False)),
        (-1, 1, True, Footing(1, 0, is_in_memory=False)),
        (0.4, 0.9, False, Footing(0, 0, is_in_memory=False)),
    ],
)
def test_protection_falls_by_steps_as_memory_shrinks(memory, disk, is_mirrored, footing):
    assert choose_footing(1000, memory * 1000, disk * 1000, is_mirrored) == footing
