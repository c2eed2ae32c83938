"""An operator releases the archive's copy of a step that its source has lost."""

import pytest

from shardline.coordinator.records import rules
from shardline.format.records import Run
from unit.test_ancestry import job, send


@pytest.mark.parametrize("is_from_archive", [False, True])
def test_the_next_copy_does_not_keep_it_again(is_from_archive):
    store = job(Run("run"), 10, archive=(archive := Run("run")))
    if is_from_archive:
        send(job(archive, 20), store, "copy")
    else:
        job(store, 20, archive=archive)
    rules.set_kept(store, 20, True)
    job(store, 30, archive=archive)
    rules.remove_checkpoints(store, [rules.require_step(store, 20).serial], gives_up=True)
    assert archive.kept_steps == [20]
    rules.set_kept(archive, 20, False)
    job(store, 40, archive=archive)
    assert not archive.kept_steps, "The archive keeps the step again."
