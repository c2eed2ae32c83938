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
from lightning.pytorch.callbacks import EMAWeightAveraging, ModelCheckpoint
from lightning.pytorch.utilities.exceptions import SIGTERMException
from torch.optim import lr_scheduler
from torch.utils.data import DataLoader
from torchdata.stateful_dataloader import StatefulDataLoader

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
