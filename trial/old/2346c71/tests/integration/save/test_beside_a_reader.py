"""What a job may do while its process restores, or after it has restored, through a second Checkpointer."""

import secrets
import subprocess
import sys
from typing import Any
from unittest import mock

import numpy as np
import pytest
from harness import PATIENCE, Cluster

from shardline import Checkpointer, InvalidInputError, NotSavedError
from shardline.protocol import agent_api as api
from shardline.worker.agent_client import AgentClient
from shardline.worker.restore import RestoreTarget


def open_one(cluster: Cluster, run: str, **options: Any) -> Checkpointer:
    host, launch = cluster.host("host-0"), secrets.token_hex(8)
    return Checkpointer(cluster.store, run, rank=0, world_size=1, launch=launch, host=host, **options)


@pytest.mark.parametrize("is_rollback", [True, False])
def test_a_handler_cannot_commit_arrays_that_a_reader_is_filling(healthy: Cluster, is_rollback: bool) -> None:
    def handle_a_signal_first(*arguments: Any) -> None:
        try:
            ckpt.commit(2, state)
        except NotSavedError as error:
            assert "is still filling 'w'" in str(error)
        copy(*arguments)

    state, copy = {"w": np.ones(8)}, RestoreTarget.copy
    with open_one(healthy, run := secrets.token_hex(8)) as ckpt, open_one(healthy, run, read_only=True) as reader:
        ckpt.commit(1, state)
        with mock.patch.object(RestoreTarget, "copy", handle_a_signal_first):
            reader.restore({"w": state["w"][:] if is_rollback else np.zeros(8)})
        assert ckpt.steps() == ([1] if is_rollback else [1, 2])
        with reader.pin(1) as pinned:  # Once they are filled, the arrays may be saved.
            assert pinned and pinned.fill(state)
            ckpt.commit(3, state)


@pytest.mark.parametrize("call", ["restore", "describe"])
def test_a_handler_s_close_ends_the_call_that_it_has_interrupted(healthy: Cluster, call: str) -> None:
    class Answers:
        def get(self, timeout: float) -> Any:
            ckpt.close()
            return answers.get(timeout=timeout)

        def put(self, answer: Any) -> None:
            answers.put(answer)

    def send_all_but_the_question(link: AgentClient, message: Any, memory: Any = None) -> bool:
        return isinstance(message, api.Resolve) or send(link, message, memory)

    ckpt = open_one(healthy, secrets.token_hex(8), timeout=20)
    answers, send = ckpt._link._answers, AgentClient.send
    with (
        mock.patch.object(ckpt._link, "_answers", Answers()),
        mock.patch.object(AgentClient, "send", send_all_but_the_question),
        pytest.raises(InvalidInputError, match="closed"),
    ):
        ckpt.restore({}) if call == "restore" else ckpt.describe()


_ONE_RANK_READS = """
import sys, numpy, shardline
store, run, host, rank = *sys.argv[1:4], int(sys.argv[4])
options = dict(rank=rank, world_size=2, host=host, timeout=60)
state = {"w": shardline.Shard(numpy.zeros(4), (8,), (4 * rank,))}
with shardline.Checkpointer(store, run, launch="job", **options) as ckpt:
    ckpt.commit(1, state)
    with shardline.Checkpointer(store, run, launch="reader", read_only=True, **options) as reader:
        if rank == 0:
            reader.restore({"w": numpy.zeros(8)})
        if sys.argv[5] == "open":
            ckpt.commit(2, state)
    if sys.argv[5] == "closed":
        ckpt.commit(2, state)
"""
_MAY_YET_RESTORE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="The other rank may yet roll back.")


@pytest.mark.parametrize("reader", ["closed", pytest.param("open", marks=_MAY_YET_RESTORE)])
def test_saves_go_on_after_only_one_rank_has_read_through_a_reader_of_all(healthy: Cluster, reader: str) -> None:
    argv = [sys.executable, "-c", _ONE_RANK_READS, healthy.store, run := secrets.token_hex(8), healthy.host("host-0")]
    with subprocess.Popen([*argv, "0", reader]) as first, subprocess.Popen([*argv, "1", reader]) as second:
        assert (first.wait(PATIENCE), second.wait(PATIENCE)) == (0, 0)
    assert healthy.steps(run) == [1, 2]


_ONE_RANK_READS_AFTER_ALL = """
import sys, numpy, shardline
store, run, host, rank = *sys.argv[1:4], int(sys.argv[4])
options = dict(rank=rank, world_size=2, host=host, timeout=60)
state = {"w": shardline.Shard(numpy.zeros(4), (8,), (4 * rank,))}
with shardline.Checkpointer(store, run, launch="job", **options) as ckpt:
    ckpt.commit(1, state)
    with shardline.Checkpointer(store, run, launch="kept", read_only=True, **options) as kept:
        kept.restore(state)
        ckpt.commit(2, state)
        with shardline.Checkpointer(store, run, launch="brief", read_only=True, **options) as brief:
            if rank == 0:
                brief.restore({"w": numpy.zeros(8)})
        ckpt.commit(3, state)
"""


def test_saves_go_on_after_one_rank_has_read_beside_an_open_reader_that_all_have_used(healthy: Cluster) -> None:
    run = secrets.token_hex(8)
    argv = [sys.executable, "-c", _ONE_RANK_READS_AFTER_ALL, healthy.store, run, healthy.host("host-0")]
    with subprocess.Popen([*argv, "1"]) as second:
        first = subprocess.run([*argv, "0"], capture_output=True, text=True, timeout=PATIENCE, check=False)
        second.wait(PATIENCE)
    if "could mix two tries" in first.stderr and healthy.steps(run) == [1, 2]:
        raise NotSavedError(first.stderr)
    assert healthy.steps(run) == [1, 2, 3]


_EVALUATES_ON_A_THREAD = """
import sys, numpy, shardline
from concurrent.futures import ThreadPoolExecutor
store, run, host, rank = *sys.argv[1:4], int(sys.argv[4])
options = dict(rank=rank, world_size=2, host=host, timeout=60)
state = {"w": shardline.Shard(numpy.zeros(4), (8,), (4 * rank,))}
with shardline.Checkpointer(store, run, launch="job", **options) as ckpt, ThreadPoolExecutor(1) as thread:
    ckpt.commit(1, state)
    with shardline.Checkpointer(store, run, launch="reader", read_only=True, **options) as reader:
        for step in (2, 3, 4):
            if step == 2 + 2 * rank:
                thread.submit(reader.restore, {"w": numpy.zeros(8)}).result()
            ckpt.commit(step, state)
"""


def test_saves_go_on_between_the_ranks_restores_of_an_evaluator_on_a_thread(healthy: Cluster) -> None:
    run = secrets.token_hex(8)
    argv = [sys.executable, "-c", _EVALUATES_ON_A_THREAD, healthy.store, run, healthy.host("host-0")]
    with subprocess.Popen([*argv, "0"]) as first, subprocess.Popen([*argv, "1"]) as second:
        assert (first.wait(PATIENCE), second.wait(PATIENCE)) == (0, 0)
    assert healthy.steps(run) == [2, 3, 4]


@pytest.mark.parametrize("call", ["save", "snapshot"])
def test_a_handler_s_close_refuses_the_save_that_it_has_interrupted(healthy: Cluster, call: str) -> None:
    def close_first(state: Any, overlap: bool) -> Any:
        ckpt.close()
        return state

    with (
        open_one(healthy, secrets.token_hex(8)) as ckpt,
        mock.patch.object(ckpt, "adapt", close_first),
        pytest.raises(InvalidInputError, match="is closed"),
    ):
        getattr(ckpt, call)(1, {"w": np.ones(8)})
