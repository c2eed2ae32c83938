"""Resumed jobs train on the batches of an unbroken one wherever they do with Lightning's own files.

A loader's state says neither whether it counts the last batch nor whether its pass has ended, so no resume is exact for
all loaders. Where ours is not, Lightning's must not be either, and must lose or repeat at least as many rows.
"""

import contextlib
import os
import random
import secrets
from collections import Counter
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import pytest
from lightning.pytorch.callbacks import LambdaCallback, ModelCheckpoint

from shardline.lightning import LATEST, ShardlineDDPStrategy
from shardline.lightning.batches import BETWEEN_EPOCHS
from trainers import lightning_parts
from trainers.lightning_loaders import LOADERS, OTHERS, Reading
from trainers.lightning_parts import Death, Net, data, make_trainer

job, parent_of_jobs = lightning_parts.job, lightning_parts.parent_of_jobs

SAVES = {  # The options of a ModelCheckpoint, and `snapshot_every`
    "batch": ({"every_n_train_steps": 1}, None),
    "epoch": ({}, None),
    "exception": ({"every_n_train_steps": 99, "save_on_exception": True}, None),
    "snapshot": (None, 1),
    "rare snapshot": (None, 99),
}


class Case(NamedTuple):
    saves: str
    stops: list
    """For each job but the last, after how many batches it dies, or the Trainer's options with which it ends."""
    options: dict = {}
    files: str = ""
    """The saves of Lightning's own that stand for our snapshots."""
    model: type = Reading


def fit(loader, case, run, stop=None, is_stock=False):
    """Return how many batches the job's checkpoint had trained on, and its own. An error counts as a batch."""
    random.seed(0)
    saver, every = SAVES[(is_stock and case.files) or case.saves]
    callbacks = [] if saver is None or not stop else [ModelCheckpoint(run, **saver)]
    options = {"max_epochs": 3, "enable_checkpointing": bool(callbacks)} | case.options
    if isinstance(stop, int):
        callbacks.append(Death("on_train_batch_start", stop + 1, "raise"))
    elif stop:
        options |= stop
    ours = {"run": run, "snapshot_every": every if stop else None}
    trainer, model = make_trainer(*callbacks, is_stock=is_stock, ours=ours, **options), case.model()
    path = max(Path(run).glob("*"), key=os.path.getmtime, default=None) if is_stock else LATEST
    validation = data() if "val_check_interval" in options else None
    try:
        with contextlib.suppress(InterruptedError):
            trainer.fit(model, (LOADERS | OTHERS)[loader](), validation, ckpt_path=path, weights_only=False)
    except Exception as error:
        model.batches.append(repr(error))
    return model.resumed_at, model.batches


def batches_of(loader, case, is_stock=False):
    run, trained = secrets.token_hex(8), []
    for stop in *case.stops, None:
        resumed_at, batches = fit(loader, case, run, stop, is_stock)
        if batches and isinstance(batches[-1], str):
            return trained + batches
        if case.files and resumed_at == len(trained) - 1:  # A snapshot may be due after an epoch's last batch or first.
            trained.pop()
        trained += batches
    return trained


def unbroken(loader, case):
    batches = batches_of(loader, case._replace(stops=[]), is_stock=True)
    assert not isinstance(batches[-1], str), batches
    return batches


def damage(batches, wanted):
    """Return whether a job has raised, and how many rows it has lost or repeated."""
    got, due = rows_in(batches), rows_in(wanted)
    return isinstance(batches[-1], str), (got - due).total() + (due - got).total()


def is_no_worse(ours, theirs, wanted):
    """Wrong rows are no better than an error, and an error is no better than wrong rows."""
    (we_raise, our_rows), (they_raise, their_rows) = damage(ours, wanted), damage(theirs, wanted)
    return theirs != wanted and we_raise == they_raise and our_rows <= their_rows


def rows_in(batches):
    return Counter((each[0], row) for each in batches if not isinstance(each, str) for row in each[1])


def inexact_among(loader, cases):
    inexact, known = set(), {}
    for name, case in cases.items():
        if (key := repr(case.options)) not in known:
            known[key] = unbroken(loader, case)
        if (ours := batches_of(loader, case)) != (wanted := known[key]):
            theirs = batches_of(loader, case, is_stock=True)
            assert is_no_worse(ours, theirs, wanted), (name, ours, theirs, wanted)
            inexact.add(name)
    return inexact


STEPS = {"max_steps": 99}
CASES = {
    "within": Case("batch", [2]),
    "later": Case("batch", [6]),
    "last batch": Case("batch", [4]),
    "epoch": Case("epoch", [4]),
    "limited": Case("epoch", [3], {"limit_train_batches": 3}),
    "steps": Case("epoch", [4, 4], STEPS),
    "snapshot": Case("rare snapshot", [5], files="batch"),
    "longer": Case("rare snapshot", [{"max_epochs": 1}], files="epoch"),
    "more steps": Case("rare snapshot", [{"max_steps": 4}], STEPS, files="epoch"),
}


WITHIN = "within", "later", "snapshot"
INEXACT = {
    "Hugging Face with epochs": ["later"],
    "endless": ["epoch", "limited", "longer"],
    "endless in a kept worker": ["last batch", "epoch", "limited", "steps", "longer", "more steps"],
    "noisy": ["last batch", "steps", "more steps"],
    "opened by a hook": [*WITHIN, "last batch", "steps", "more steps"],
    "opened by a hook, with its epoch": [*WITHIN, "last batch", "steps", "more steps"],
    "own acknowledged": ["limited"],
    "own around Hugging Face": [*WITHIN, "last batch", "steps"],
    "own noisy": ["last batch", "steps", "more steps"],
    "own packer": ["limited"],
    "own sized and noisy": [*WITHIN, "last batch", "steps", "more steps"],
    "own that a hook sets up": [*WITHIN, "steps"],
    "own that counts first": [*WITHIN, "steps"],
    "own with a length": [*WITHIN, "steps"],
    "own with its epoch": [*WITHIN, "steps"],
    "own wrapper": [*WITHIN, "limited"],
    "own wrapper that counts afterwards": [*WITHIN, "limited"],
    "own wrapper with no state": [*WITHIN, "last batch", "steps", "more steps"],
    "plain and told its epoch": ["within", "later"],
    "records": ["limited"],
    "rows counted afterwards": [*WITHIN, "limited"],
    "rows counted by workers": [*WITHIN],
    "sized and lagging": [*WITHIN],
    "sized stream of an epoch": [*WITHIN],
    "stream of an epoch": ["limited"],
    "stream with a state": ["limited"],
    "weighted with a worker": ["steps"],
    "wrapping": ["limited"],
}


@pytest.mark.parametrize("loader", LOADERS)
def test_a_resume_is_exact_wherever_it_is_with_lightning_s_files(job, loader):
    assert job(inexact_among, loader, CASES) == set(INEXACT.get(loader, ()))


class Estimating(Reading):
    """Lightning then sets up the data before it has the loaders' states."""

    def configure_optimizers(self):
        assert self.trainer.estimated_stepping_batches
        return super().configure_optimizers()


OFTEN = {"saves": Case("batch", [3, 1, 1, 1]), "snapshots": Case("snapshot", [3, 1, 2, 1], files="batch")}
FOUR_STOPS = {"four stops": Case("batch", [2, 1, 1, 1])}
ON_EXCEPTION = {"exception": Case("exception", [2])}
AT_VALIDATION = {"validation": Case("epoch", [4], {"val_check_interval": 2})}
AT_LAST_BATCH = {"last batch": CASES["last batch"]}
EXACT_TOO = {
    "endless that counts passes": AT_LAST_BATCH,
    "noisy endless that counts passes": AT_LAST_BATCH,
    "noisy and longer than it says": AT_LAST_BATCH,
    "longer and counting rows": AT_LAST_BATCH,
    "plain": OFTEN | {"cut epoch": Case("epoch", [{"max_steps": 6}], STEPS)},
    "stateful sampler": OFTEN,
    "stateful and shuffled": OFTEN,
    "stateful beside plain": OFTEN,
    "stateful and weighted": OFTEN,
    "stream": OFTEN,
    "stream with a worker": OFTEN,
    "stream with a state": OFTEN,
    "weighted": OFTEN,
    "weighted with a worker": OFTEN,
    "counts afterwards": FOUR_STOPS,
    "own that counts afterwards": FOUR_STOPS,
    "lagging": ON_EXCEPTION | {"every batch": Case("snapshot", [1, 1, 1, 2], files="batch")},
    "unsized": AT_VALIDATION,
    "wrapping": AT_VALIDATION,
    "one row": {"only batch": Case("batch", [1])},
    "deque": {"within": Case("batch", [2], {"max_epochs": 1})},
    "Hugging Face": {"reloaded": Case("batch", [2], {"reload_dataloaders_every_n_epochs": 1})},
}
INEXACT_TOO = {
    "stateful": ON_EXCEPTION,
    "own lagging": {"estimated": Case("batch", [2], STEPS, model=Estimating)},
    "own that counts first": FOUR_STOPS,
    "rows counted afterwards": FOUR_STOPS,
    "rows counted by workers": FOUR_STOPS,
    "own wrapper": FOUR_STOPS,
    "own wrapper that counts afterwards": FOUR_STOPS,
    "own wrapper with no state": FOUR_STOPS,
}


@pytest.mark.parametrize("loader", EXACT_TOO)
def test_so_it_is_with_more_stops_and_other_options(job, loader):
    assert not job(inexact_among, loader, EXACT_TOO[loader])


@pytest.mark.parametrize("loader", INEXACT_TOO)
def test_where_it_is_not_lightning_s_files_do_no_better(job, loader):
    assert job(inexact_among, loader, INEXACT_TOO[loader]) == INEXACT_TOO[loader].keys()


def resumed_at(loader, stop, options):
    fit(loader, case := Case("rare snapshot", [stop], options), "run", stop)
    return fit(loader, case, "run")[0]


@pytest.mark.parametrize(
    ("loader", "stop", "options", "expected"),
    [("plain", 6, {}, 4), ("stateful", 6, {}, 5), ("stateful", 2, {"limit_train_batches": 1}, 2)],
    ids=["no state", "a state", "epochs of one step"],
)
def test_an_epoch_s_snapshot_comes_a_step_later_if_a_loader_has_a_state(job, loader, stop, options, expected):
    assert job(resumed_at, loader, stop, options) == expected


def inexact_from_an_earlier_release(loader):
    take = ShardlineDDPStrategy.snapshot
    with (
        mock.patch.object(
            ShardlineDDPStrategy, "snapshot", lambda self, saved, last: take(self, saved | {BETWEEN_EPOCHS: True}, last)
        ),
        pytest.warns(match="An earlier release took this snapshot"),
    ):
        return inexact_among(loader, {"longer": CASES["longer"]})


@pytest.mark.parametrize(
    "loader",
    [
        "endless",
        "noisy",
        "opened by a hook",
        "opened by a hook, with its epoch",
        "own noisy",
        "own sized",
        "own sized and noisy",
        "own sized that begins at its state",
        "own around Hugging Face",
    ],
)
def test_a_stream_goes_on_from_an_earlier_release_s_snapshot_between_epochs(job, loader):
    assert not job(inexact_from_an_earlier_release, loader)


def test_new_data_begins_at_its_first_row(job):
    job(fit, "records", CASES["limited"], "run", {"max_epochs": 1})
    assert job(fit, "other records", CASES["limited"], "run")[1][0] == (1, [10, 11])


def read_after_a_save_before_the_first_batch():
    saver = LambdaCallback(on_train_epoch_start=lambda trainer, _: trainer.save_checkpoint(LATEST))
    for model in (models := [Net(), Net()]):
        trainer = make_trainer(saver, max_epochs=1, enable_checkpointing=False)
        trainer.fit(model, LOADERS["stream with a state"](), ckpt_path=LATEST)
    return [model.batches for model in models]


def test_a_save_before_the_first_batch_loses_none(job):
    first, resumed = job(read_after_a_save_before_the_first_batch)
    assert resumed == first


def read_on_one_rank_after_two(job, is_stock):
    job(fit, "own with an offset", CASES["within"], run := f"run-{is_stock}", 2, is_stock, ranks=2)
    return job(fit, "own with an offset", CASES["within"], run, None, is_stock)


def test_on_another_world_size_a_loader_of_the_program_s_gets_what_lightning_s_file_gives_it(job):
    ours, theirs = (read_on_one_rank_after_two(job, is_stock) for is_stock in (False, True))
    assert ours == theirs and ours[1][0] == (0, [2])
