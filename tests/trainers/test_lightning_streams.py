"""Streams whose states lag behind their batches, or have what a hook sets, and others that only look like them."""

import contextlib

import pytest
import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from open_bugs import beside_a_control, demand, open_bug
from torch.utils.data import IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from shardline.lightning import LATEST
from trainers import lightning_parts
from trainers.lightning_parts import Death, Net, data, make_trainer

job, parent_of_jobs = lightning_parts.job, lightning_parts.parent_of_jobs


class Lagging(IterableDataset):
    """Its state names the row that it gave last."""

    first = place = 0

    def __init__(self, rows=range(4)):
        self.rows = rows

    def __iter__(self):
        first, self.first = self.first, 0
        for place in range(first, len(self.rows)):
            self.place = place
            yield torch.tensor([self.rows[place]])

    def state_dict(self):
        return {"place": self.place}

    def load_state_dict(self, state):
        self.first = state["place"]


class Exact(Lagging):
    def state_dict(self):
        return {"place": self.place + 1}


class Noisy(Lagging):
    def __iter__(self):
        (noise := torch.Generator()).seed()
        for row in super().__iter__():
            yield row + torch.rand(1, generator=noise, dtype=torch.float64) / 2


class CountsPasses(Lagging):
    passes = 0

    def __iter__(self):
        self.passes += 1
        yield from super().__iter__()

    def state_dict(self):
        return super().state_dict() | {"passes": self.passes}

    def load_state_dict(self, state):
        self.first, self.passes = state["place"], state["passes"]


class Sized(Exact):
    def __len__(self):
        return 4

    def begin_epoch(self, epoch):
        self.rows = range(4 * epoch, 4 * epoch + 4)

    def state_dict(self):
        return super().state_dict() | {"rows": list(self.rows)}

    def load_state_dict(self, state):
        self.first, self.rows = state["place"], state["rows"]


class ResetByHook(Sized):
    def begin_epoch(self, epoch):
        super().begin_epoch(epoch)
        self.first = 0


class OpenedByHook(Sized):
    state_dict, load_state_dict = Exact.state_dict, Exact.load_state_dict


class OpenedByHookWithEpoch(Sized):
    def begin_epoch(self, epoch):
        super().begin_epoch(epoch)
        self.read = super().__iter__

    def __iter__(self):
        yield from self.read()


class Wrapping(Sized):
    def __iter__(self):
        while True:
            self.place, self.first = self.first % 4, self.first + 1
            yield torch.tensor([self.rows[self.place]])


class Endless(Exact):
    __len__ = Sized.__len__

    def __iter__(self):
        while True:
            self.place, self.first = self.first, self.first + 1
            yield torch.tensor([self.place])


class LongerThanItSays(Exact):
    __len__ = Sized.__len__


class SizedLagging(Lagging):
    __len__ = Sized.__len__


class SizedNoisy(Noisy):
    __len__ = Sized.__len__


class Unsized(Sized):
    def __len__(self):
        raise TypeError


class Reading(Net):
    def on_train_epoch_start(self):
        if isinstance(dataset := getattr(self.trainer.train_dataloader, "dataset", None), Sized):
            dataset.begin_epoch(self.current_epoch)

    def training_step(self, tokens):
        return super().training_step(tokens.long())


LOADERS = {
    "own lagging": Lagging,
    "own noisy": Noisy,
    "own sized and noisy": SizedNoisy,
    "lagging": lambda: StatefulDataLoader(Lagging(), None),
    "lagging in a worker": lambda: StatefulDataLoader(Lagging(), None, num_workers=1),
    "lagging with equal rows": lambda: StatefulDataLoader(Lagging([7] * 4), None),
    "counts passes": lambda: StatefulDataLoader(CountsPasses(), None),
    "noisy": lambda: StatefulDataLoader(Noisy(), None),
    "equal rows": lambda: StatefulDataLoader(Exact([7] * 4), None),
    "alternating rows": lambda: StatefulDataLoader(Exact([0, 1] * 2), None),
    "one row": lambda: Lagging([7]),
    "sized": lambda: StatefulDataLoader(Sized(), None),
    "unsized": lambda: StatefulDataLoader(Unsized(), None),
    "wrapping": lambda: StatefulDataLoader(Wrapping(), None),
    "endless": lambda: StatefulDataLoader(Endless(), None),
    "endless in a kept worker": lambda: StatefulDataLoader(Endless(), None, num_workers=1, persistent_workers=True),
    "longer than it says": lambda: StatefulDataLoader(LongerThanItSays(range(9)), None),
    "sized and lagging": lambda: StatefulDataLoader(SizedLagging(), None),
    "reset by a hook": lambda: StatefulDataLoader(ResetByHook(), None),
    "opened by a hook": lambda: StatefulDataLoader(OpenedByHook(None), None),
    "opened by a hook, with its epoch": lambda: StatefulDataLoader(OpenedByHookWithEpoch(), None),
}
SAVES = {
    "batch": {"every_n_train_steps": 1},
    "snapshot": {"every_n_train_steps": 99},
    "epoch": {},
    "exception": {"every_n_train_steps": 99, "save_on_exception": True},
}


def read(loader, saves, options, count=None, path=LATEST):
    """Return the batches of a job that ends after that many."""
    saver = ModelCheckpoint(f"top-{path}", **SAVES[saves])
    deaths = [Death("on_train_batch_start", count + 1, "raise")] if count else []
    ours = {"snapshot_every": 1 if saves == "snapshot" else None}
    options = {"max_epochs": 3} | options
    model_type = options.pop("model_type", Reading)
    trainer = make_trainer(saver, *deaths, is_stock=not path, ours=ours, **options)
    validation = data() if "val_check_interval" in options else None
    with contextlib.suppress(InterruptedError):
        trainer.fit(model := model_type(), LOADERS[loader](), validation, ckpt_path=path)
    return model.batches


def read_in_parts(job, loader, saves, counts, **options):
    parts = [batch for count in (*counts, None) for batch in job(read, loader, saves, options, count)]
    return parts, job(read, loader, saves, options, None, None)


@pytest.mark.parametrize(
    "loader", ["lagging in a worker", "lagging with equal rows", "counts passes", "noisy", "equal rows"]
)
def test_only_a_repeated_batch_is_left_out(job, loader):
    resumed, unbroken = read_in_parts(job, loader, "batch", [2])
    assert resumed == unbroken


def test_a_lagging_stream_may_stop_at_every_batch(job):
    resumed, unbroken = read_in_parts(job, "lagging", "snapshot", [1] * 5)
    assert resumed == unbroken


def test_a_batch_that_an_exception_has_cut_short_comes_again(job):
    resumed, unbroken = read_in_parts(job, "lagging", "exception", [2])
    assert resumed == unbroken


@pytest.mark.parametrize("loader", ["own lagging", "lagging", "alternating rows"])
@pytest.mark.parametrize(("saves", "options"), [("batch", {}), ("snapshot", {}), ("epoch", {"max_steps": 99})])
def test_the_epoch_after_a_saved_last_batch_is_whole(job, loader, saves, options):
    resumed, unbroken = read_in_parts(job, loader, saves, [4], **options)
    assert resumed == unbroken


@pytest.mark.parametrize("loader", ["unsized", "wrapping"])
def test_a_save_at_the_last_batch_s_validation_does_not_undo_the_next_epoch(job, loader):
    resumed, unbroken = read_in_parts(job, loader, "epoch", [4], val_check_interval=2)
    assert resumed == unbroken


def test_an_epoch_s_only_batch_may_begin_the_next(job):
    resumed, unbroken = read_in_parts(job, "one row", "batch", [1])
    assert resumed == unbroken


@open_bug("The loader gives its last batch again, and Lightning ends the epoch by the length.")
def test_a_lagging_loader_with_a_length_and_random_batches_resumes_within_an_epoch(job):
    resumed, unbroken = read_in_parts(job, "own sized and noisy", "batch", [2])
    demand(resumed == unbroken, f"The jobs trained on {resumed}.")


@open_bug("A random batch and then the end may also be a new epoch of one batch.")
def test_the_epoch_after_a_random_last_batch_is_whole(job):
    resumed, unbroken = read_in_parts(job, "own noisy", "batch", [4])
    demand(resumed == unbroken, f"The jobs trained on {resumed}.")


@pytest.mark.parametrize("saves", ["batch", "snapshot"])
@pytest.mark.parametrize("loader", ["endless", "wrapping", "longer than it says", "sized and lagging"])
def test_a_stream_with_a_length_keeps_the_next_epoch_s_first_batch(job, loader, saves):
    resumed, unbroken = read_in_parts(job, loader, saves, [4])
    assert resumed == unbroken


@open_bug("The read that ends the saved pass is not undone in a worker.")
def test_so_does_one_in_a_kept_worker(job):
    resumed, unbroken = read_in_parts(job, "endless in a kept worker", "batch", [4])
    demand(resumed == unbroken, f"The jobs trained on {resumed}.")


@pytest.mark.parametrize("saves", ["batch", "snapshot"])
@pytest.mark.parametrize("loader", ["sized", "reset by a hook", "opened by a hook"])
def test_a_stream_with_a_length_keeps_what_a_hook_has_set(job, loader, saves):
    resumed, unbroken = read_in_parts(job, loader, saves, [4])
    assert resumed == unbroken


@open_bug("A stream that cannot be read before the hook gets its state again after it.")
def test_so_does_one_that_the_hook_must_open(job):
    resumed, unbroken = read_in_parts(job, "opened by a hook, with its epoch", "snapshot", [4])
    demand(resumed == unbroken, f"The jobs trained on {resumed}.")


class Estimating(Reading):
    def configure_optimizers(self):
        assert self.trainer.estimated_stepping_batches
        return super().configure_optimizers()


@beside_a_control("model_type", Reading, Estimating, reason="Lightning sets up the data before it has the states.")
def test_a_loader_gets_its_state_though_the_model_has_estimated_its_steps(job, model_type):
    resumed, unbroken = read_in_parts(job, "own lagging", "batch", [2], max_steps=99, model_type=model_type)
    demand(resumed == unbroken, f"The jobs trained on {resumed}.")
