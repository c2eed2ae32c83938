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
from shardline.errors import AuthenticationError, NotFoundError, UnavailableError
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


@pytest.mark.parametrize("ranks", [1, 2])
def test_they_get_a_held_snapshot_or_raise_until_it_is_committed(folder, monkeypatch, ranks):
    """Ranks that have joined as a launch each never join anew."""
    monkeypatch.setattr(Checkpointer, "choice_of_rank_0", lambda _, own: own)
    state = {"w": np.zeros_like(tensor_of(1))}
    with folder.launch("run", 1) as job:
        job.commit(1)
        assert snapshot(job, 2) == {"held"}
        with taking_no_proof(folder):
            rank = folder.closing(folder.join("run", 0, ranks, "readers", "reader-0", read_only=True, timeout=10))
        with pytest.raises(UnavailableError, match="may hold a snapshot") if ranks > 1 else contextlib.nullcontext():
            assert rank.restore(state, "held") == 2
    assert rank.restore(state, "held") == 2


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


@beside_a_control("is_full", False, True, reason="Ranks that cannot write share no pin.")
def test_a_later_rank_gets_the_step_that_the_first_has_read(folder, is_full):
    with folder.launch("run", 1, keep_last=1) as job:
        job.commit(1)
        with taking_no_proof(folder) if is_full else contextlib.nullcontext():
            readers = folder.launch("run", 2, site="reader", read_only=True)
        with readers:
            assert readers.ranks[0].restore({}, 1) == 1
            job.commit(2)
            try:
                assert readers.ranks[1].restore({}, 1) == 1
            except NotFoundError as error:
                demand(False, str(error))
