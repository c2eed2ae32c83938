"""Lightning handles SIGTERM itself. With several ranks its handler may hang in a broadcast until the job is killed."""

import os
from unittest import mock

import pytest
from harness import eventually
from lightning.pytorch.trainer.connectors.signal_connector import _SignalConnector
from lightning.pytorch.utilities.exceptions import SIGTERMException

from shardline import Admin
from trainers import lightning_parts
from trainers.lightning_parts import Death, Net, data, make_trainer

job, parent_of_jobs = lightning_parts.job, lightning_parts.parent_of_jobs

BEFORE_A_JOB_COUNTS_AS_HUNG = 20


def fit_with_a_handler_that_waits_for_a_commit():
    notify = _SignalConnector._sigterm_notifier_fn

    def hang(*arguments):
        eventually(Admin(os.environ["STORE"]).checkpoints, BEFORE_A_JOB_COUNTS_AS_HUNG)
        notify(*arguments)

    trainer = make_trainer(
        Death("on_train_batch_end", 3, "term"), ours={"snapshot_every": 1}, enable_checkpointing=False
    )
    with mock.patch.object(_SignalConnector, "_sigterm_notifier_fn", hang), pytest.raises(SIGTERMException):
        trainer.fit(Net(), data())


def test_the_newest_snapshot_is_committed_while_the_handler_hangs_and_the_last_one_after_it(job, hosted_folder):
    job(fit_with_a_handler_that_waits_for_a_commit)
    assert hosted_folder.steps("run") == [2, 3]
