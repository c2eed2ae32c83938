"""Ordinary loaders that a guess about the meaning of their states would break."""

import contextlib
from collections import deque

import datasets
import pytest
import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from open_bugs import demand, open_bug
from torch.utils.data import DataLoader, Dataset, IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from shardline.lightning import LATEST
from trainers import lightning_parts
from trainers.lightning_parts import Death, Net, data, make_trainer

job, parent_of_jobs = lightning_parts.job, lightning_parts.parent_of_jobs


class KeepsAttributes:
    def state_dict(self):
        return dict(vars(self))

    def load_state_dict(self, state):
        vars(self).update(state)


class Acknowledged(KeepsAttributes):
    acknowledged = 0

    def __iter__(self):
        yield from torch.arange(self.acknowledged % 4, 4).split(1)


class Packer(KeepsAttributes):
    left, passes = (), 0

    def __iter__(self):
        self.left, self.passes = self.left or tuple(range(8)), self.passes + 1
        while self.left:
            yield torch.tensor(self.left[:2])
            self.left = self.left[2:]


class Corpus(IterableDataset):
    """Its state counts records of two rows."""

    def __init__(self, rows=range(8)):
        self.rows, self.given = rows, 0

    def __iter__(self):
        for row in self.rows[self.given :]:
            self.given += 1
            yield row
        self.given = 0

    def state_dict(self):
        return {"records": self.given // 2}

    def load_state_dict(self, state):
        self.given = 2 * state["records"]


class Queued(KeepsAttributes, IterableDataset):
    queue, given = (), 0

    def __iter__(self):
        self.queue = self.queue or deque(torch.tensor([row, row + 4]) for row in range(4))
        while self.given < 4:
            self.given += 1
            self.queue.rotate()
            yield self.queue[0]


class StaysAtItsEnd:
    first = given = 0

    def __iter__(self):
        self.given, self.first = self.first, 0
        while self.given < 4:
            yield torch.tensor([self.given])
            self.given += 1

    def state_dict(self):
        return {"given": self.given}

    def load_state_dict(self, state):
        self.first = state["given"]


class ToldItsEpoch(Dataset):
    epoch = None

    def __len__(self):
        return 8

    def __getitem__(self, row):
        return 8 * self.epoch + row


class LoaderWithState(DataLoader):
    given = 0

    def __iter__(self):
        for batch in super().__iter__():
            self.given += 1
            yield batch

    def state_dict(self):
        return {"given": self.given}

    def load_state_dict(self, state):
        self.given = state["given"]


class Telling(Net):
    def on_train_epoch_start(self):
        if isinstance(dataset := getattr(self.trainer.train_dataloader, "dataset", None), ToldItsEpoch):
            dataset.epoch = self.current_epoch
        elif isinstance(self.trainer.train_dataloader, WithEpochs):
            dataset.set_epoch(self.current_epoch)

    def training_step(self, tokens):
        if isinstance(loader := self.trainer.train_dataloader, Acknowledged):
            loader.acknowledged += 1
        return super().training_step(tokens["row"] if isinstance(tokens, dict) else tokens)


class Forwarding(DataLoader):
    def state_dict(self):
        return self.dataset.state_dict()

    def load_state_dict(self, state):
        self.dataset.load_state_dict(state)


class WithEpochs(StatefulDataLoader):
    """The model calls `set_epoch` on this loader's stream."""


def hugging_face(kind=StatefulDataLoader, **options):
    return kind(datasets.Dataset.from_dict({"row": range(8)}).to_iterable_dataset(2), 2, **options)


LOADERS = {
    "acknowledged": Acknowledged,
    "packer": Packer,
    "records": lambda: StatefulDataLoader(Corpus(), 2),
    "other records": lambda: StatefulDataLoader(Corpus(range(10, 30)), 2),
    "deque": lambda: StatefulDataLoader(Queued(), None),
    "set up by a hook": lambda: LoaderWithState(ToldItsEpoch(), 2),
    "Hugging Face": hugging_face,
    "Hugging Face with a worker": lambda: hugging_face(num_workers=1, persistent_workers=True),
    "Hugging Face in an own loader": lambda: hugging_face(Forwarding),
    "Hugging Face with epochs": lambda: hugging_face(WithEpochs),
    "plain": data,
    "stays at its end": StaysAtItsEnd,
    "sized": lambda: data(LoaderWithState),
}


def read(loader, saves, options, count=None, path=LATEST):
    """Return the batches of a job that ends after that many. It saves after each "batch", "epoch" or "snapshot"."""
    saver = ModelCheckpoint(f"top-{path}", every_n_train_steps={"batch": 1, "epoch": None, "snapshot": 99}[saves])
    deaths = [Death("on_train_batch_start", count + 1, "raise")] if count else []
    ours = {"snapshot_every": 99 if saves == "snapshot" else None}
    trainer = make_trainer(saver, *deaths, is_stock=not path, ours=ours, **{"max_epochs": 3} | options)
    with contextlib.suppress(InterruptedError):
        trainer.fit(model := Telling(), LOADERS[loader](), ckpt_path=path)
    return model.batches


def read_in_parts(loader, saves, counts, options):
    parts = [batch for count in (*counts, None) for batch in read(loader, saves, options, count)]
    return parts, read(loader, saves, options, path=None)


@pytest.mark.parametrize("loader", ["acknowledged", "packer", "records", "deque"])
def test_a_loader_goes_on_within_an_epoch(job, loader):
    resumed, unbroken = job(read_in_parts, loader, "batch", [2], {"max_epochs": 1})
    assert resumed == unbroken


def test_no_batch_is_read_before_the_epoch_s_hook(job):
    resumed, unbroken = job(read_in_parts, "set up by a hook", "snapshot", [4], {})
    assert resumed == unbroken


def test_a_limited_stream_of_hugging_face_begins_each_epoch_anew(job):
    resumed, unbroken = job(read_in_parts, "Hugging Face", "epoch", [3], {"limit_train_batches": 3})
    assert resumed == unbroken


def test_new_data_begins_at_its_first_row(job):
    job(read, "records", "epoch", {"limit_train_batches": 3, "max_epochs": 1})
    assert job(read, "other records", "epoch", {"limit_train_batches": 3})[0] == (1, [10, 11])


@pytest.mark.parametrize("loader", ["plain", "records", "packer", "stays at its end"])
def test_max_steps_costs_no_epoch(job, loader):
    resumed, unbroken = job(read_in_parts, loader, "epoch", [4, 4], {"max_steps": 99})
    assert resumed == unbroken


def test_an_epoch_that_max_steps_has_cut_goes_on_in_its_order(job):
    parts = [batch for steps in (6, 99) for batch in job(read, "plain", "epoch", {"max_steps": steps})]
    assert parts == job(read, "plain", "epoch", {}, None, None)


@pytest.mark.parametrize("loader", ["Hugging Face", "Hugging Face with a worker"])
@pytest.mark.parametrize(("saves", "count"), [("batch", 2), ("snapshot", 4)])
def test_later_epochs_of_hugging_face_are_whole(job, loader, saves, count):
    resumed, unbroken = job(read_in_parts, loader, saves, [count], {})
    assert resumed == unbroken


def test_a_reloaded_stream_of_hugging_face_is_whole(job):
    resumed, unbroken = job(read_in_parts, "Hugging Face", "batch", [2], {"reload_dataloaders_every_n_epochs": 1})
    assert resumed == unbroken


@pytest.mark.parametrize(
    "case",
    [
        pytest.param(("Hugging Face in an own loader", "snapshot", [4], {}), marks=open_bug("The state lasts.")),
        pytest.param(("Hugging Face with epochs", "batch", [6], {}), marks=open_bug("The stream is at epoch 0.")),
        ("stays at its end", "snapshot", [4], {}),
        pytest.param(("sized", "epoch", [4], {"max_steps": 99}), marks=open_bug("The ended epoch gets a batch.")),
    ],
)
def test_other_loaders_train_on_the_batches_of_an_unbroken_job(job, case):
    resumed, unbroken = job(read_in_parts, *case)
    demand(resumed == unbroken, f"The jobs trained on {resumed}.")
