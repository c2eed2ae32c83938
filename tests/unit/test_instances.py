"""While a search holds all objects, no Python code may run, since another thread would then get its turn."""

import gc
import sys

import pytest

from shardline.torch.instances import unfrozen_instances_of


class Wanted:
    pass


@pytest.mark.parametrize("threshold", range(1, 20))
def test_a_search_runs_no_code_while_it_holds_the_objects_of_others(threshold):
    def look(*_):
        counts.add(sys.getrefcount(bystander))
        return 0

    wanted, bystander, counts, usual = Wanted(), [], set(), gc.get_threshold()
    odd = type("Meta", (type,), {"__hash__": look})("Odd", (), {})()
    look()
    gc.collect(0)
    gc.callbacks.append(look)
    gc.set_threshold(threshold, 1 << 30, 1 << 30)
    try:
        found = unfrozen_instances_of(Wanted)
    finally:
        gc.set_threshold(*usual)
        gc.callbacks.remove(look)
    assert wanted in found and odd not in found
    assert len(counts) == 1
