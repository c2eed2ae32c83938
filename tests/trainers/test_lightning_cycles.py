"""Two streams of unequal lengths, of which Lightning cycles the shorter."""

import contextlib

import datasets
import pytest
import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from torchdata.stateful_dataloader import StatefulDataLoader

from shardline.lightning import LATEST
from trainers import lightning_parts
from trainers.lightning_parts import Death, Net, make_trainer

job, parent_of_jobs = lightning_parts.job, lightning_parts.parent_of_jobs


class Joining(Net):
    def training_step(self, batches):
        return super().training_step(torch.cat([each["row"] for each in batches]))


def stream(rows, workers=0):
    dataset = datasets.Dataset.from_dict({"row": range(rows)}).to_iterable_dataset(2)
    return StatefulDataLoader(dataset, 2, num_workers=workers, persistent_workers=bool(workers))


def read(workers, count=None, path=LATEST):
    saver = ModelCheckpoint(f"top-{path}", every_n_train_steps=1)
    deaths = [Death("on_train_batch_start", count + 1, "raise")] if count else []
    trainer = make_trainer(saver, *deaths, is_stock=not path, max_epochs=2)
    with contextlib.suppress(InterruptedError):
        trainer.fit(model := Joining(), [stream(10), stream(6, workers)], ckpt_path=path)
    return model.batches


@pytest.mark.parametrize(("workers", "count"), [(0, 2), (0, 3), (0, 4), (1, 2)])
def test_a_cycled_stream_is_whole_and_the_epoch_ends_with_the_longer(job, workers, count):
    assert job(read, workers, count) + job(read, workers) == job(read, workers, None, None)
