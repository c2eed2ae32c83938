"""A save sets off no garbage collection, and leaves the collector as it found it. A restore leaves it alone."""

import gc
import secrets

import pytest


@pytest.mark.parametrize("was_on", [True, False])
def test_the_collector_rests_during_a_save_even_if_that_raises(healthy, was_on):
    seen = []

    def fail(*_):
        seen.append(gc.isenabled())
        raise ZeroDivisionError

    with healthy.launch(secrets.token_hex(8), 1) as job:
        job.commit(1)
        (ckpt := job.ranks[0]).adapt = fail
        try:
            gc.enable() if was_on else gc.disable()
            for call in (lambda: ckpt.snapshot(2, {}), lambda: ckpt.restore_with(fail)):
                with pytest.raises(ZeroDivisionError):
                    call()
                seen.append(gc.isenabled())
        finally:
            gc.enable()
    assert seen == [False, was_on, was_on, was_on]
