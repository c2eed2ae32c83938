"""A new save replaces the archive's copy of a lost step unless that was kept."""

import contextlib
import shutil
from pathlib import Path

import pytest
from harness import tensor_of

from shardline import Admin
from shardline.errors import NotSavedError


def train(folder, archive, step, spares=False, **options):
    with folder.launch("run", 1, hosts=1, archive=archive, keep_last=5, **options) as job:
        if step > 10:
            job.restore_tensor(tensor_of(0))
        job.commit(step)
        if spares:
            job.each(lambda each: each.spare(step))


def is_replaced_after_its_loss(folder, archive):
    """The step is 20."""
    admin, before = Admin(folder.store), Admin(archive).find("run", 20).serial
    shutil.rmtree(Path(folder.store, "run", "saves", str(admin.find("run", 20).serial)))
    admin.remove("run", [20], lost=True)
    admin.rewind("run", 10)
    with contextlib.suppress(NotSavedError):
        train(folder, archive, 20)
    assert admin.find("run").step == 20
    return Admin(archive).find("run", 20).serial != before


@pytest.mark.parametrize("mark", [{"spares": True}, {"keep_every": 20}], ids=["spared", "periodic"])
@pytest.mark.parametrize("is_early", [True, False])
def test_a_keep_protects_a_lost_step_that_has_a_weaker_mark(folder, tmp_path, mark, is_early):
    train(folder, archive := tmp_path / "archive", 10)
    train(folder, archive, 20, **mark)
    if is_early:
        Admin(folder.store).keep("run", 20)
    train(folder, archive, 30)
    Admin(folder.store).keep("run", 20)
    assert not is_replaced_after_its_loss(folder, archive), "The archive has replaced the step that was kept."


@pytest.mark.parametrize("is_early", [True, False])
def test_a_lost_step_that_was_only_spared_may_be_saved_again(folder, tmp_path, is_early):
    train(folder, archive := tmp_path / "archive", 10)
    train(folder, archive, 20, spares=is_early)
    train(folder, archive, 30)
    with folder.launch("run", 1, hosts=1) as job:
        job.restore_tensor(tensor_of(0))
        job.each(lambda each: each.spare(20))
    assert is_replaced_after_its_loss(folder, archive), "The archive refuses the save, as if the step were kept."
