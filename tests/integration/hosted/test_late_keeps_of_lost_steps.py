"""An archive has the only copy of a step that was lost before its `keep` arrived there."""

import contextlib
import shutil
from pathlib import Path

import pytest
from harness import tensor_of

from integration.hosted.test_archive import steps_in
from shardline import Admin
from shardline.errors import NotSavedError


def give_up_a_kept_step(folder, archive, is_kept_early, has_heard):
    """The step is 20. With `has_heard`, a job's copy follows, and tells the archive of the loss."""
    admin = Admin(folder.store)

    def train(step):
        with folder.launch("run", 1, hosts=1, archive=archive, keep_last=5) as job:
            if step > 10:
                job.restore_tensor(tensor_of(0))
            job.commit(step)

    train(10)
    train(20)
    if is_kept_early:
        admin.keep("run", 20)
    train(30)
    admin.keep("run", 20)
    shutil.rmtree(Path(folder.store, "run", "saves", str(admin.find("run", 20).serial)))
    admin.remove("run", [20], lost=True)
    if has_heard:
        train(40)
    assert steps_in(archive) == [10, 20, 30] + [40] * has_heard


@pytest.mark.parametrize("is_kept_early", [True, False])
@pytest.mark.parametrize("has_heard", [True, False])
def test_a_new_save_does_not_replace_the_only_copy_of_a_kept_step(folder, tmp_path, is_kept_early, has_heard):
    give_up_a_kept_step(folder, archive := tmp_path / "archive", is_kept_early, has_heard)
    before = Admin(archive).find("run", 20).serial
    Admin(folder.store).rewind("run", 10)
    with contextlib.suppress(NotSavedError), folder.launch("run", 1, hosts=1, archive=archive) as job:
        job.restore_tensor(tensor_of(0))
        job.commit(20, tensor_of(21))
    assert Admin(folder.store).find("run").step == 20
    assert Admin(archive).find("run", 20).serial == before, "The archive has replaced the step that was kept."
