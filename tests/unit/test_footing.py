import math

import pytest

from shardline.plan.footing import Footing, choose_footing


@pytest.mark.parametrize(
    ("memory", "disk", "is_mirrored", "footing", "can_hold"),
    [
        (math.inf, 0, True, Footing(3, 3), True),
        (6, 4, True, Footing(3, 3, has_disk=True), True),
        (5.9, 0, True, Footing(2, 2), True),
        (4, 3.9, True, Footing(2, 2), True),
        (3.9, 4, True, Footing(2, 0, has_disk=True), True),
        (3.9, 0, True, Footing(2, 0), False),
        (3, 0, False, Footing(3, 0), True),
        (2, 0, False, Footing(2, 0), True),
        (1.2, 4, True, Footing(1, 0, has_disk=True), True),
        (1.2, 2, False, Footing(1, 0, has_disk=True), True),
        (1.2, 0, False, Footing(1, 0), False),
        (0.4, 36, True, Footing(3, 0, has_disk=True, is_in_memory=False), True),
        (-1, 1, True, Footing(1, 0, is_in_memory=False), False),
        (0.4, 0.9, False, Footing(0, 0, is_in_memory=False), False),
    ],
)
def test_protection_falls_by_steps_as_memory_shrinks(memory, disk, is_mirrored, footing, can_hold):
    assert choose_footing(1000, memory * 1000, disk * 1000, is_mirrored) == footing
    assert footing.can_hold(is_mirrored) == can_hold
