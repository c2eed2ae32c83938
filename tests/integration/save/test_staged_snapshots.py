"""Jobs whose ranks overwrite their only snapshot with the next, since they have one arena and may not use the disk."""

import contextlib
import itertools
import os
import subprocess
import sys

import numpy as np
import pytest
from harness import PATIENCE, eventually
from hosted import Hosted
from proxy import PUT, before_nodes, holding

from integration.save.test_notice import AT_ONCE, KILLED, RUN, SUPPORT, TORCHRUN, children
from shardline import Checkpointer

COUNT = 1 << 20
ONE_ARENA, ON_THE_DISK = "6MiB", "1MiB"


@contextlib.contextmanager
def job(store, folder, budgets=(ONE_ARENA, ONE_ARENA), before=()):
    """Yield a worker on a host of its own for each budget."""
    with contextlib.ExitStack() as stack:
        workers = []
        for rank, budget in enumerate(budgets):
            words = sys.executable, SUPPORT / "stepping_worker.py", store.store, rank, len(budgets)
            command = [*before, *map(str, words), store.host(f"host{rank}")]
            env = {"SHARDLINE_MEMORY_BUDGET": budget, "SHARDLINE_DISK_WRITES": "0", "SHARDLINE_SPILL_DIR": str(folder)}
            workers.append(subprocess.Popen(command, env=os.environ | env, stdin=-1, stdout=-1, text=True))
            stack.enter_context(workers[-1])
            stack.callback(workers[-1].kill)
        yield workers


@pytest.fixture
def store(tmp_path):
    with Hosted(tmp_path / "store", tmp_path / "logs") as hosted:
        yield hosted


def tell(workers, line):
    for each in workers:
        print(line, file=each.stdin, flush=True)


def ask(workers, line):
    tell(workers, line)
    return {each.stdout.readline().strip() for each in workers}


def restored(store):
    data = np.zeros(2 * COUNT, np.int32)
    with Checkpointer(store.store, "run", rank=0, world_size=1, launch="next", host=store.host("other")) as ckpt:
        step = ckpt.restore({"w": data})
    assert data.min() == data.max() == (step or 0)
    return step


@pytest.mark.parametrize(
    ("before", "signalled"),
    [([], [0, 1]), ([], [1]), (RUN, [0, 1]), (TORCHRUN, [0, 1])],
    ids=["all", "only the one behind", "shardline run", "torchrun"],
)
def test_after_sigterm_a_rank_catches_up_with_one_that_has_overwritten_the_snapshot(store, tmp_path, before, signalled):
    with job(store, tmp_path, before=before) as workers:
        assert ask(workers, 1) == ask(workers, 2) == {"staged"}
        assert ask(workers[:1], "3 ahead") == {"copied"}
        for rank in signalled:
            workers[rank].terminate()
        eventually(lambda: "goes on until" in store.log("host1"), AT_ONCE)
        tell(workers[1:], "3 ahead")
        statuses = {workers[rank].wait(PATIENCE) for rank in signalled}
        assert statuses == {KILLED} or before == TORCHRUN
        store.stop_agents()
    assert restored(store) == 3


def test_a_paused_rank_catches_up_with_a_host_that_has_had_no_signal_and_overwrites_later(cluster, tmp_path):
    with job(cluster, tmp_path) as (ahead, behind):
        assert ask([ahead, behind], 1) == {"staged"}
        with holding(before_nodes(cluster), PUT):
            behind.terminate()
            eventually(lambda: cluster.status().saves, AT_ONCE)
            assert ask([ahead], "2 ahead") == {"copied"}
            tell([behind], "2 ahead")
        assert behind.wait(PATIENCE) == KILLED
    assert restored(cluster) == 2


def test_with_the_snapshot_whole_torchrun_s_workers_neither_go_on_nor_wait_for_the_commit(cluster, tmp_path):
    with job(cluster, tmp_path, before=TORCHRUN) as launchers:
        assert ask(launchers, 1) == {"staged"}
        with holding(before_nodes(cluster), PUT):
            for each in launchers:
                each.terminate()
            eventually(lambda: not any(map(children, launchers)), AT_ONCE)
        for each in launchers:
            each.wait(PATIENCE)
        assert cluster.steps("run") == [1]


def test_a_program_that_crashes_while_it_catches_up_still_dies_of_the_signal(store, tmp_path):
    with job(store, tmp_path) as (ahead, behind):
        assert ask([ahead, behind], 1) == {"staged"} and ask([ahead], "2 ahead") == {"copied"}
        ahead.terminate(), behind.terminate()
        eventually(lambda: "goes on until" in store.log("host1"), AT_ONCE)
        tell([behind], "crash")
        assert [each.wait(AT_ONCE) for each in (ahead, behind)] == [KILLED] * 2


def test_no_host_takes_a_snapshot_that_one_will_skip(store, tmp_path):
    with job(store, tmp_path, (ONE_ARENA, ON_THE_DISK)) as workers:
        assert [ask(workers, step) for step in (1, 2, 3)] == [{"staged"}, {"skipped"}, {"skipped"}]
        for each in workers:
            each.kill()
    assert restored(store) == 1


def test_a_commit_still_gets_an_arena_while_snapshots_are_skipped(store, tmp_path):
    with job(store, tmp_path, (ONE_ARENA, ON_THE_DISK)) as workers:
        assert [ask(workers, each) for each in (1, 2, "3 commit")] == [{"staged"}, {"skipped"}, {"committed"}]


def test_all_hosts_take_snapshots_again_when_a_commit_is_due(store, tmp_path, monkeypatch):
    monkeypatch.setenv("OPTIONS", '{"commit_every": 2}')
    with job(store, tmp_path, (ONE_ARENA, ON_THE_DISK)) as workers:
        assert ask(workers, 1) == {"staged"}
        steps = itertools.count(2)
        eventually(lambda: ask(workers, next(steps)) == {"staged"})
