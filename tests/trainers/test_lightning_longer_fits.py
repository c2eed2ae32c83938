"""A `fit` ends at `max_steps` and saves only then. Another goes on from there with a higher limit."""

from pathlib import Path

import pytest
from lightning.pytorch.callbacks import ModelCheckpoint

from shardline.lightning import LATEST
from trainers import lightning_parts
from trainers.lightning_loaders import LOADERS, Reading
from trainers.lightning_parts import make_trainer
from trainers.test_lightning_places import is_no_worse

job, parent_of_jobs = lightning_parts.job, lightning_parts.parent_of_jobs

KINDS = "plain", "records", "own packer", "Hugging Face with no state", "plain and told its epoch"


def fit(loader, max_steps, path=LATEST):
    saver = ModelCheckpoint(f"top-{path}", save_last=True, every_n_train_steps=99)
    trainer = make_trainer(saver, is_stock=not path, max_epochs=3, max_steps=max_steps)
    trainer.fit(model := Reading(), LOADERS[loader](), ckpt_path=path)
    return model.batches, trainer.fit_loop.epoch_progress.state_dict()


@pytest.mark.parametrize("loader", KINDS)
@pytest.mark.parametrize("limits", [[4], [1, 10]], ids=["at an epoch's end", "within epochs"])
def test_a_longer_fit_has_the_epochs_of_an_unbroken_one(job, loader, limits):
    parts = [job(fit, loader, steps) for steps in (*limits, 99)]
    unbroken, counts = job(fit, loader, 99, None)
    assert [batch for batches, _ in parts for batch in batches] == unbroken
    assert parts[-1][1] == counts


def fit_and_save(loader, is_stock):
    path, batches = Path(f"final-{is_stock}.ckpt"), []
    for steps in 6, 99:
        trainer = make_trainer(is_stock=is_stock, enable_checkpointing=False, max_epochs=3, max_steps=steps)
        trainer.fit(
            model := Reading(), LOADERS[loader](), ckpt_path=path if path.exists() else None, weights_only=False
        )
        trainer.save_checkpoint(path)
        batches += model.batches
    return batches


@pytest.mark.parametrize("loader", ["plain", "records", "stateful", "weighted", "lagging", "own that stays at its end"])
def test_a_file_that_was_saved_after_fit_does_no_worse_than_without_shardline(job, loader):
    ours, theirs = (job(fit_and_save, loader, is_stock) for is_stock in (False, True))
    wanted, _ = job(fit, loader, 99, None)
    assert ours == wanted or (loader != "plain" and is_no_worse(ours, theirs, wanted))
