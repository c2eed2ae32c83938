"""A `fit` ends at `max_steps` and saves only then. Another goes on from there with a higher limit."""

from pathlib import Path

import pytest
from lightning.pytorch.callbacks import ModelCheckpoint
from open_bugs import beside_a_control, demand
from torch.utils.data import DataLoader

from shardline.lightning import LATEST
from trainers import lightning_parts
from trainers.lightning_parts import make_trainer
from trainers.test_lightning_loaders import LOADERS, Telling, ToldItsEpoch, hugging_face

job, parent_of_jobs = lightning_parts.job, lightning_parts.parent_of_jobs

KINDS = {name: LOADERS[name] for name in ("plain", "records", "packer")} | {
    "stateless stream": lambda: hugging_face(DataLoader),
    "set up by a hook": lambda: DataLoader(ToldItsEpoch(), 2),
}


def fit(loader, max_steps, path=LATEST):
    saver = ModelCheckpoint(f"top-{path}", save_last=True, every_n_train_steps=99)
    trainer = make_trainer(saver, is_stock=not path, max_epochs=3, max_steps=max_steps)
    trainer.fit(model := Telling(), KINDS[loader](), ckpt_path=path)
    return model.batches, trainer.fit_loop.epoch_progress.state_dict()


@pytest.mark.parametrize("loader", KINDS)
@pytest.mark.parametrize("limits", [[4], [1, 10]], ids=["at an epoch's end", "within epochs"])
def test_a_longer_fit_has_the_epochs_of_an_unbroken_one(job, loader, limits):
    parts = [job(fit, loader, steps) for steps in (*limits, 99)]
    unbroken, counts = job(fit, loader, 99, None)
    assert [batch for batches, _ in parts for batch in batches] == unbroken
    assert parts[-1][1] == counts


def fit_and_save(loader, max_steps):
    trainer, path = make_trainer(enable_checkpointing=False, max_epochs=3, max_steps=max_steps), Path("final.ckpt")
    trainer.fit(model := Telling(), KINDS[loader](), ckpt_path=path if path.exists() else None)
    trainer.save_checkpoint(path)
    return model.batches


@beside_a_control("loader", "plain", "records", reason="Lightning has dropped the batch that it fetched ahead.")
def test_a_file_that_was_saved_after_fit_has_the_place_in_the_data(job, loader):
    resumed = job(fit_and_save, loader, 6) + job(fit_and_save, loader, 99)
    demand(resumed == job(fit, loader, 99, None)[0], f"The jobs trained on {resumed}.")
