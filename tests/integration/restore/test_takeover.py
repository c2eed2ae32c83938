"""A new job resumes from the held snapshot of one that is still running."""

import secrets

from harness import tensor_of

from integration.save.test_snapshots import crashing, snapshot


def test_a_rollback_after_a_takeover_goes_no_further_back_than_the_restored_step(healthy):
    with crashing(healthy.launch(run := secrets.token_hex(8), 1)) as old:
        old.commit(1)
        assert snapshot(old, 50) == {"held"}
        with crashing(healthy.launch(run, 1)) as new:
            assert new.ranks[0].restore({"w": tensor_of(0)}, "held") == 50
            new.ranks[0].keep(1)  # The store records this after the end of that restore.
            for step in range(51, 81):
                snapshot(old, step)
            assert snapshot(new, 51) == {"held"}
            assert new.ranks[0].restore({"w": tensor_of(0)}) >= 50
