"""Readers join while a folder's disk is full, and go on once there is room."""

import contextlib
import subprocess
from pathlib import Path

import numpy as np
import pytest
from harness import tensor_of
from open_bugs import beside_a_control, demand

from integration.save.test_snapshots import snapshot
from shardline import Checkpointer
from shardline.errors import AuthenticationError
from shardline.objects import layout


@contextlib.contextmanager
def taking_no_proof(folder):
    (proofs := Path(folder.store, layout.proofs("run"))).mkdir(exist_ok=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "nr_inodes=1", "tmpfs", proofs]).returncode:
        pytest.skip("mounting a full disk needs root")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", proofs], check=True)


@pytest.mark.parametrize("ranks", [1, 2])
def test_they_can_keep_a_step(folder, ranks):
    with folder.launch("run", 1) as job:
        job.commit(1)
        with taking_no_proof(folder):
            readers = folder.launch("run", ranks, site="reader", read_only=True)
            with pytest.raises(AuthenticationError, match="read-only"):
                readers.ranks[0].keep(1)
        with readers:
            readers.ranks[0].keep(1)
            assert folder.entry("run").run.kept_steps == [1]
            readers.each(lambda ckpt: (ckpt.restore({}, 1), ckpt.keep(1)))
        assert folder.entry("run").run.kept_steps == [1]


@beside_a_control("ranks", 1, 2, reason="Ranks that have joined as a launch each never join anew.")
def test_they_see_a_held_snapshot(folder, monkeypatch, ranks):
    monkeypatch.setattr(Checkpointer, "choice_of_rank_0", lambda _, own: own)
    with folder.launch("run", 1) as job:
        job.commit(1)
        assert snapshot(job, 2) == {"held"}
        with taking_no_proof(folder):
            rank = folder.join("run", 0, ranks, "readers", "reader-0", read_only=True)
        with rank:
            demand(rank.restore({"w": np.zeros_like(tensor_of(1))}, "held") == 2, "the reader gets only the commit")


def test_a_rank_that_asks_for_held_gets_the_commit_that_rank_0_has_chosen(folder, monkeypatch):
    with folder.launch("run", 1) as job:
        job.commit(1)
        choice = 1, folder.entry("run").run.checkpoints[-1].serial
        monkeypatch.setattr(Checkpointer, "choice_of_rank_0", lambda *_: choice)
        job.commit(2)
        with taking_no_proof(folder):
            rank = folder.join("run", 1, 2, "readers", "reader-0", read_only=True)
        with rank:
            assert rank.restore({"w": (restored := np.zeros_like(tensor_of(1)))}, "held") == 1
        assert np.array_equal(restored, tensor_of(1))
