"""The trainers resume from what earlier commits saved. The state is exact, and later losses may vary with the CPU."""

import jax
import pytest
from fixtures import old_adapters
from fixtures.torch_states import STEP
from fixtures.trainer_states import MEGATRON, TORCHTITAN, add_tiny_config, jax_state

from shardline.jax import Checkpointer
from trainers.megatron_job import MegatronJob
from trainers.test_lightning import losses
from trainers.test_megatron import close_to, start
from trainers.test_torchtitan import LOAD_ONLY, OTHER_WEIGHTS, use
from trainers.torchtitan_jobs import Job

old_store = old_adapters.old_store


def test_jax_restores(old_store):
    cluster, _ = old_store
    with Checkpointer(cluster.store, "jax", read_only=True) as ckpt:
        step, restored = ckpt.restore(jax_state(False))
    assert step == STEP
    assert repr(jax.tree.leaves_with_path(restored)) == repr(jax.tree.leaves_with_path(jax_state(True)))


def test_megatron_resumes(old_store):
    cluster, expected = old_store
    with MegatronJob(4) as job:
        assert start(job, cluster, "megatron", seed=2, **MEGATRON).call("load") == [STEP] * 4
        assert job.call("digest") == expected["megatron"]["digests"]
        assert job.train(4, 5, 6) == close_to(expected["megatron"]["losses"])
        assert start(job, cluster, "megatron", seed=2, **MEGATRON | {"tp": 1}).call("load") == [STEP] * 4
        assert job.train(4, 5, 6) == close_to(expected["megatron"]["losses"])


def test_torchtitan_resumes(old_store, tmp_path):
    cluster, expected = old_store
    words = *TORCHTITAN, *use(cluster, "torchtitan"), *OTHER_WEIGHTS, LOAD_ONLY
    job = Job(tmp_path / "job", 2, words, setup=add_tiny_config).finish()
    assert job.digests[STEP] == expected["torchtitan"]["digests"]
    assert [job.losses[4], job.losses[5]] == close_to(expected["torchtitan"]["losses"])


def test_the_lightning_example_resumes(old_store, tmp_path, monkeypatch):
    cluster, expected = old_store
    monkeypatch.chdir(tmp_path)
    resumed = losses(cluster, "lightning", ranks=1, steps=7, save_every=3)
    assert resumed == pytest.approx({step: expected["lightning"][step] for step in (5, 6, 7)}, rel=1e-5)
    assert len(cluster.steps("lightning")) == 2
