"""One program runs with Lightning's own checkpoints and with ours, over seeded options and points of death.

Without snapshots both die and resume, and must end alike. With snapshots ours must end as Lightning's unbroken job
does. SHARDLINE_DIFFERENTIAL_SEEDS=FIRST:COUNT chooses other seeds.
"""

import contextlib
import os
import random
from pathlib import Path
from types import SimpleNamespace

import pytest
import torch
from lightning.pytorch.callbacks import EMAWeightAveraging, LambdaCallback, ModelCheckpoint
from lightning.pytorch.utilities.exceptions import SIGTERMException
from open_bugs import demand, open_bug
from torch.optim import lr_scheduler
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset, WeightedRandomSampler, get_worker_info
from torchdata.stateful_dataloader import StatefulDataLoader
from torchdata.stateful_dataloader.sampler import StatefulDistributedSampler

from shardline.lightning import LATEST
from shardline.lightning.files import pointer_at
from shardline.torch import Checkpointer
from trainers import lightning_parts
from trainers.lightning_parts import Death, Net, data, loaded, make_trainer, weights_of

job, parent_of_jobs = lightning_parts.job, lightning_parts.parent_of_jobs

SEEDS = [0, 1, 2, 3, 6, 29, 40, 55]
if asked := os.environ.get("SHARDLINE_DIFFERENTIAL_SEEDS"):
    first, count = map(int, asked.split(":"))
    SEEDS = range(first, first + count)
BY_EPOCH = [
    {},
    {"save_last": True},
    {"save_top_k": -1},
    {"every_n_epochs": 2, "save_last": "link"},
    {"monitor": "score", "save_last": True},
    {"monitor": "score", "filename": "best"},
    {"monitor": "score", "filename": "best", "save_top_k": 2},
]
AT_ANY_BATCH = [
    {"every_n_train_steps": 3},
    {"every_n_train_steps": 2, "save_top_k": 0, "save_last": True},
    {"save_on_exception": True},
    {"save_on_exception": True, "save_last": True},
]
CALLS = {
    "on_train_batch_start": 10,
    "on_train_batch_end": 10,
    "on_validation_start": 3,
    "on_validation_end": 3,
    "on_train_epoch_start": 3,
    "on_train_epoch_end": 3,
}
"""Every job calls each of these hooks at least that often."""


def draw(seed):
    pick = random.Random(seed).choice
    snapshot_every, is_sharded, accumulate = pick([None, None, None, 1, 3]), pick([False, False, True]), pick([1, 1, 2])
    savers = [pick(BY_EPOCH if snapshot_every else BY_EPOCH + AT_ANY_BATCH)]
    second = {"monitor": "score", "mode": "max"}
    savers += pick([[], [second], [second | {"save_weights_only": True}]])
    return SimpleNamespace(
        snapshot_every=snapshot_every,
        is_sharded=is_sharded,
        # Lightning does not resume exactly from its saves within an epoch, so no unbroken job could be the measure.
        savers=[each | {"save_on_train_epoch_end": True if snapshot_every else None} for each in savers],
        options=pick([{"max_epochs": 5}, {"max_steps": 18 // accumulate}])
        | {"accumulate_grad_batches": accumulate, "val_check_interval": pick([1.0, 1.0, 2])},
        ranks=pick([1, 2]),
        loader=pick([DataLoader, StatefulDataLoader]),
        schedule=pick([None, "step", "epoch", "plateau"]),
        has_norm=not is_sharded and pick([False, True]),
        averages=not is_sharded and pick([False, False, True]),
        resumes_by_path=not snapshot_every and pick([False, True]),
        death=(hook := pick(list(CALLS)), pick(range(CALLS[hook])) + 1, pick(["kill", "kill", "raise", "term"])),
    )


class Scheduled(Net):
    def __init__(self, case, seed):
        super().__init__(seed=seed, has_norm=case.has_norm)
        self.schedule = case.schedule

    def configure_optimizers(self):
        optimizer = super().configure_optimizers()
        if self.schedule == "plateau":
            plateau = lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=0)
            return [optimizer], [{"scheduler": plateau, "monitor": "score", "strict": False}]
        if self.schedule:
            return [optimizer], [{"scheduler": lr_scheduler.ExponentialLR(optimizer, 0.9), "interval": self.schedule}]
        return optimizer


class Saver(ModelCheckpoint):
    def _save_checkpoint(self, trainer, filepath):
        super()._save_checkpoint(trainer, filepath)
        if trainer.is_global_zero and not self.save_weights_only:
            Path("newest").write_text(filepath)

    def _save_topk_checkpoint(self, trainer, monitor_candidates):
        """Lightning may end a resumed epoch before it has logged any score."""
        if self.monitor is None or self.monitor in monitor_candidates:
            super()._save_topk_checkpoint(trainer, monitor_candidates)

    def on_train_end(self, trainer, pl_module):
        """Lightning saves "last" here if this process has saved nothing, and so an unbroken job does not."""

    def _should_remove_checkpoint(self, trainer, previous, current):
        """Lightning spares the path that it was told to resume from, and "shardline" tells it none."""
        return previous != current


def train(case, is_stock, dies):
    callbacks = [Saver(f"saver-{number}", **each) for number, each in enumerate(case.savers)]
    callbacks += [EMAWeightAveraging(decay=0.5)] * case.averages + [Death(*case.death)] * dies
    ours = {"snapshot_every": case.snapshot_every, "skip_batches": bool(case.snapshot_every)}
    ours["options"] = {"keep_last": 1}
    trainer = make_trainer(*callbacks, is_stock=is_stock, is_sharded=case.is_sharded, ours=ours, **case.options)
    newest = Path("newest").read_text() if Path("newest").exists() else None
    model, path = Scheduled(case, seed=bool(newest)), newest if is_stock or case.resumes_by_path else LATEST
    with contextlib.suppress(InterruptedError, SIGTERMException):
        trainer.fit(model, data(case.loader), data(), ckpt_path=path, weights_only=False)
        assert not dies
        counters = trainer.global_step, trainer.current_epoch, trainer.fit_loop.epoch_loop._batches_that_stepped
        rate = trainer.optimizers[0].param_groups[0]["lr"]
        return {"counters": counters, "rate": rate, "batches": model.batches, "weights": weights_of(model)}


def checkpoints_left(case, is_stock):
    paths = sorted(map(str, Path().glob("saver-*/*")))
    options = {"is_stock": is_stock, "is_sharded": case.is_sharded}
    left = {path: weights_of(loaded(path, model=Scheduled(case, 2), **options)) for path in paths}
    if not is_stock:
        with Checkpointer(os.environ["STORE"], "run", read_only=True) as ckpt:
            assert set(ckpt.spared_steps()) == {pointer.step for pointer in map(pointer_at, paths) if pointer}
    return left


@pytest.mark.parametrize("seed", SEEDS)
def test_a_job_ends_as_it_does_with_lightning_s_own_checkpoints(job, seed):
    print(case := draw(seed))
    ends = []
    for is_stock in True, False:
        where = {"ranks": case.ranks, "folder": "stock" if is_stock else "ours"}
        if not (is_stock and case.snapshot_every):
            job(train, case, is_stock, True, **where)
        end = job(train, case, is_stock, False, **where)
        ends.append(end | {"left": job(checkpoints_left, case, is_stock, **where)})
    stock, ours = ends
    if case.snapshot_every:
        del stock["batches"][: len(stock["batches"]) - len(ours["batches"])]
    for key in stock:
        assert ours[key] == stock[key], key


ROWS = range(24)


class Stream(IterableDataset):
    def __iter__(self):
        yield from random.sample(ROWS, len(ROWS))


class StreamWithState(IterableDataset):
    def __init__(self):
        self.state = {"given": 0}

    def __iter__(self):
        while self.state["given"] < len(ROWS):
            self.state["given"] += 1
            yield self.state["given"]
        self.state["given"] = 0

    def state_dict(self):
        return self.state

    def load_state_dict(self, state):
        self.state = dict(state)


class LoaderWithEpoch(DataLoader):
    def state_dict(self):
        return {"epoch": self.sampler.epoch}

    def load_state_dict(self, state):
        self.sampler.set_epoch(state["epoch"])


class CountsAfterwards(IterableDataset):
    """It has a state only once it has begun, and that names the batch that it gave last."""

    first = 0

    def __iter__(self):
        first, self.first = self.first, 0
        for number in range(first, 4):
            self.number = number
            yield torch.tensor([number])

    def state_dict(self):
        return {"number": self.number}

    def load_state_dict(self, state):
        self.first = state["number"]


class CountsFirst(CountsAfterwards):
    def state_dict(self):
        return {"number": self.number + 1}


class RowsCountedAfterwards(StreamWithState):
    def __iter__(self):
        rows = ROWS[worker.id :: worker.num_workers] if (worker := get_worker_info()) else ROWS
        for row in rows[self.state["given"] :]:
            yield row
            self.state["given"] += 1
        self.state["given"] = 0


class Wrapper:
    def __init__(self, loader):
        self.loader = loader

    def __iter__(self):
        yield from self.loader

    def state_dict(self):
        return self.loader.state_dict()

    def load_state_dict(self, state):
        self.loader.load_state_dict(state)


def weighted(kind, **options):
    return kind(ROWS, 6, sampler=WeightedRandomSampler([1.0] * len(ROWS), len(ROWS), False), **options)


LOADERS = {
    "plain": data,
    "stateful sampler": lambda: StatefulDataLoader(ROWS, 6, sampler=StatefulDistributedSampler(ROWS, 1, 0)),
    "stateful and shuffled": lambda: StatefulDataLoader(ROWS, 6, shuffle=True),
    "stateful beside plain": lambda: [data(StatefulDataLoader), DataLoader(range(4), 2)],
    "stream": lambda: StatefulDataLoader(Stream(), 6),
    "stream with a worker": lambda: StatefulDataLoader(Stream(), 6, num_workers=1),
    "stream with a state": lambda: StatefulDataLoader(StreamWithState(), 6),
    "weighted": lambda: weighted(DataLoader),
    "weighted and stateful": lambda: weighted(StatefulDataLoader),
    "weighted with a worker": lambda: weighted(DataLoader, num_workers=1, persistent_workers=True),
}
STREAMS = {
    "own that counts first": CountsFirst,
    "own that counts afterwards": CountsAfterwards,
    "stream that counts afterwards": lambda: StatefulDataLoader(CountsAfterwards(), None),
    "rows counted afterwards": lambda: StatefulDataLoader(RowsCountedAfterwards(), 6),
    "rows counted by workers": lambda: StatefulDataLoader(RowsCountedAfterwards(), 6, num_workers=2),
    "wrapped": lambda: Wrapper(StatefulDataLoader(StreamWithState(), 6)),
    "wrapped and counted afterwards": lambda: Wrapper(StatefulDataLoader(RowsCountedAfterwards(), 6)),
    "wrapped with no state": lambda: Wrapper(StatefulDataLoader(Stream(), 6)),
}
OTHERS = STREAMS | {
    "own with its epoch": lambda: LoaderWithEpoch(ROWS, 6, sampler=DistributedSampler(ROWS, 1, 0)),
}


class Reading(Net):
    def training_step(self, tokens):
        """The global generators are the program's. These seeds stand for its own way of resuming them."""
        torch.manual_seed(self.global_step)
        random.seed(self.global_step)
        return super().training_step(torch.cat(tokens) if isinstance(tokens, list) else tokens)

    def on_train_start(self):
        torch.manual_seed(self.global_step - 1)
        random.seed(self.global_step - 1)


def read(loader, snapshot_every, count=None, is_stock=False):
    """Return the batches of a job that ends after that many."""
    random.seed(0)
    saver = ModelCheckpoint(f"top-{is_stock}", every_n_train_steps=99 if snapshot_every else 1)
    deaths = [Death("on_train_batch_start", count + 1, "raise")] if count else []
    trainer = make_trainer(saver, *deaths, is_stock=is_stock, ours={"snapshot_every": snapshot_every}, max_epochs=3)
    with contextlib.suppress(InterruptedError):
        trainer.fit(model := Reading(), (LOADERS | OTHERS)[loader](), ckpt_path=None if is_stock else LATEST)
    return model.batches


def read_in_parts(loader, snapshot_every, counts=(3, 1, 1, 1)):
    """By default the jobs end within the first epoch, at its end, and twice within the next."""
    parts = [batch for count in (*counts, None) for batch in read(loader, snapshot_every, count)]
    return parts, read(loader, snapshot_every, is_stock=True)


@pytest.mark.parametrize("snapshot_every", [None, 1])
@pytest.mark.parametrize("loader", LOADERS)
def test_resumed_jobs_train_on_the_batches_of_an_unbroken_one(job, loader, snapshot_every):
    resumed, unbroken = job(read_in_parts, loader, snapshot_every)
    assert resumed == unbroken


def test_a_loader_s_own_state_does_not_undo_the_new_epoch(job):
    resumed, unbroken = job(read_in_parts, "own with its epoch", 99, [4])
    assert resumed == unbroken


@pytest.mark.parametrize("loader", ["own that counts afterwards", "stream that counts afterwards"])
def test_no_state_is_asked_for_before_the_first_batch(job, loader):
    assert len(job(read, loader, None)) == 12


def read_after_a_save_before_the_first_batch():
    saver = LambdaCallback(on_train_epoch_start=lambda trainer, _: trainer.save_checkpoint(LATEST))
    for model in (models := [Net(), Net()]):
        trainer = make_trainer(saver, max_epochs=1, enable_checkpointing=False)
        trainer.fit(model, LOADERS["stream with a state"](), ckpt_path=LATEST)
    return [model.batches for model in models]


def test_a_save_before_the_first_batch_loses_none(job):
    unbroken, resumed = job(read_after_a_save_before_the_first_batch)
    assert resumed == unbroken


def test_a_loader_s_own_state_is_saved_as_lightning_takes_it(job):
    resumed, unbroken = job(read_in_parts, "own that counts afterwards", None, [2])
    assert resumed == unbroken


@open_bug("A state does not say whether it counts the batch that was given last.")
@pytest.mark.parametrize("loader", ["own that counts first", "stream that counts afterwards"])
def test_a_stream_may_count_before_or_after_it_yields(job, loader):
    resumed, unbroken = job(read_in_parts, loader, None, [2])
    demand(resumed == unbroken, f"The jobs trained on {resumed}.")


def read_with_four_stops(loader):
    try:
        return read_in_parts(loader, None, [2, 1, 1, 1])
    except RuntimeError as error:
        if loader != "wrapped with no state" or not isinstance(error.__cause__, StopIteration):
            raise
    return "nothing, since torchdata was sent past the end of the stream", read(loader, None, is_stock=True)


@open_bug("A state says neither whether it counts the last batch, nor whether its pass has ended.")
@pytest.mark.parametrize("loader", STREAMS)
def test_such_a_stream_may_also_stop_four_times(job, loader):
    resumed, unbroken = job(read_with_four_stops, loader)
    demand(resumed == unbroken, f"The jobs trained on {resumed}.")


class StreamOfAnEpoch(StreamWithState):
    def __iter__(self):
        for row in super().__iter__():
            yield row + self.state.get("epoch", 0)


def read_with_a_stop_after_an_epoch(kind, options):
    def tell_epoch(trainer, _):
        trainer.train_dataloader.dataset.state["epoch"] = trainer.current_epoch

    def batches(epochs, path):
        callbacks = ModelCheckpoint(f"top-{path}"), LambdaCallback(on_train_epoch_start=tell_epoch)
        trainer = make_trainer(*callbacks, is_stock=not path, max_epochs=epochs, **options)
        trainer.fit(model := Net(), StatefulDataLoader(kind(), 2), ckpt_path=path)
        return model.batches

    return batches(1, LATEST) + batches(2, LATEST), batches(2, None)


class SizedStreamOfAnEpoch(StreamOfAnEpoch):
    def __len__(self):
        return len(ROWS)

    def __iter__(self):
        for row in ROWS:
            yield row + self.state["epoch"]


class RowsOfAnEpoch:
    def __init__(self):
        self.state = {}

    def __len__(self):
        return len(ROWS)

    def __getitem__(self, row):
        return row + self.state["epoch"]

    state_dict, load_state_dict = StreamWithState.state_dict, StreamWithState.load_state_dict


@pytest.mark.parametrize("kind", [StreamOfAnEpoch, RowsOfAnEpoch])
def test_a_dataset_keeps_the_epoch_that_a_hook_gave_it(job, kind):
    resumed, unbroken = job(read_with_a_stop_after_an_epoch, kind, {"ours": {"snapshot_every": 99}})
    assert resumed == unbroken


@open_bug("Such a stream gets its state after on_train_epoch_start.")
def test_a_stream_with_a_length_keeps_the_epoch_that_a_hook_gave_it(job):
    resumed, unbroken = job(read_with_a_stop_after_an_epoch, SizedStreamOfAnEpoch, {"ours": {"snapshot_every": 99}})
    demand(resumed == unbroken, f"The jobs trained on {resumed}.")


@open_bug("The state in a save at an epoch's end is not loaded.")
def test_a_stream_that_outlasts_an_epoch_goes_on(job):
    resumed, unbroken = job(read_with_a_stop_after_an_epoch, StreamWithState, {"limit_train_batches": 4})
    demand(resumed == unbroken, f"The jobs trained on {resumed}.")


class BeginsAnew(StreamWithState):
    first = 0

    def __iter__(self):
        self.state["given"], self.first = self.first, 0
        yield from super().__iter__()

    def load_state_dict(self, state):
        self.first = state["given"]


def test_a_stream_that_begins_each_epoch_anew_does_so(job):
    resumed, unbroken = job(read_with_a_stop_after_an_epoch, BeginsAnew, {"limit_train_batches": 4})
    assert resumed == unbroken
