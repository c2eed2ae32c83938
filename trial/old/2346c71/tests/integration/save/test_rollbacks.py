"""What a restore in the middle of a job does to its saves and snapshots."""

import contextlib
import secrets
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any
from unittest import mock

import pytest
from harness import PATIENCE, Cluster, Job, eventually, in_background, on_every_rank, outcome_of, split, tensor_of

from integration.save.test_snapshots import crash, crashing, snapshot
from shardline import Admin, Checkpointer, InvalidInputError, NotFoundError
from shardline.worker.continuity import ProcessMemory


@pytest.mark.parametrize("verb", ["save", "snapshot"])
def test_a_save_from_before_a_rollback_by_a_reader_joins_none_from_after_it(healthy: Cluster, verb: str) -> None:
    def begin(rank: int, seed: int) -> Any:
        return getattr(job.ranks[rank], verb)(10, {"w": split(tensor_of(seed), rank, 2)})

    with healthy.launch(run := secrets.token_hex(8), 2) as job:
        job.commit(1)
        first_try = begin(0, 100)
        with healthy.launch(run, 2, read_only=True) as readers:
            assert readers.restore_tensor(tensor_of(1))[0] == 1
        outcome = outcome_of([first_try, begin(1, 200)])
        assert outcome.status == "failed" and "by rank 0 before a restore" in outcome.reason
        job.commit(10)
    healthy.assert_restores(run, 10)


def test_an_evaluator_in_one_rank_s_process_costs_no_save(healthy: Cluster) -> None:
    with healthy.launch(run := secrets.token_hex(8), 2) as job:
        job.commit(1)
        saves = job.begin(2, ranks=[0])
        with healthy.launch(run, 1, read_only=True) as evaluator:
            assert evaluator.restore_tensor(tensor_of(1))[0] == 1
        assert outcome_of(saves + job.begin(2, ranks=[1])).status == "committed"


def ask_for_a_wrong_name(ckpt: Checkpointer) -> None:
    with pytest.raises(NotFoundError):
        ckpt.restore({"no such name": None})


@pytest.mark.parametrize("tries", [1, 2])
def test_a_restore_that_raises_on_every_rank_discards_no_snapshot(healthy: Cluster, tries: int) -> None:
    with crashing(healthy.launch(run := secrets.token_hex(8), 2)) as job:
        job.commit(1)
        assert snapshot(job, 50) == {"held"}
        for _ in range(tries):
            job.each(ask_for_a_wrong_name)
    healthy.assert_restores(run, 50)


def test_a_restart_waits_to_hear_that_the_other_ranks_have_died_of_the_first_one_s_error(healthy: Cluster) -> None:
    with crashing(healthy.launch(run := secrets.token_hex(8), 2)) as job:
        job.commit(1)
        assert snapshot(job, 50) == {"held"}
        ask_for_a_wrong_name(job.ranks[0])
        crash(Job(job.ranks[:1]))
        restart = in_background(lambda: healthy.assert_restores(run, 50))
        assert not wait([restart], 1).done
    restart.result(PATIENCE)


def test_a_restore_that_returns_at_the_second_try_discards_the_snapshots(healthy: Cluster) -> None:
    with crashing(healthy.launch(run := secrets.token_hex(8), 2)) as job:
        job.commit(1)
        assert snapshot(job, 50) == {"held"}
        job.each(ask_for_a_wrong_name)
        assert job.restore_tensor(tensor_of(1))[0] == 1
    healthy.assert_restores(run, 1)


def test_no_snapshot_is_committed_while_its_launch_restores(healthy: Cluster) -> None:
    with healthy.launch(run := secrets.token_hex(8), 1) as job:
        job.commit(1)
        assert snapshot(job, 50) == {"held"}
        with job.ranks[0].pin():
            assert Admin(healthy.store, healthy.token, PATIENCE).flush(run).step == 1
    assert healthy.steps(run) == [1]


def test_a_restore_reads_the_described_step_though_a_commit_has_retired_it(healthy: Cluster) -> None:
    with healthy.launch(run := secrets.token_hex(8), 2, keep_last=1) as job:
        job.commit(1)
        assert snapshot(job, 2) == {"held"}
        assert [each and each.step for each in job.each(Checkpointer.describe)] == [1, 1]
        assert Admin(healthy.store, healthy.token, PATIENCE).flush(run).step == 2
        assert healthy.steps(run) == [2]
        step, restored = job.restore_tensor(tensor_of(0))
        assert step == 1 and (restored == tensor_of(1)).all()
        eventually(lambda: len(healthy.stored_serials(run)) == 1)


def test_a_save_from_before_a_rollback_by_readers_of_one_rank_joins_none_from_after_it(healthy: Cluster) -> None:
    def begin(rank: int, seed: int) -> Any:
        return job.ranks[rank].save(10, {"w": split(tensor_of(seed), rank, 2)})

    with healthy.launch(run := secrets.token_hex(8), 2) as job:
        job.commit(1)
        first_try = begin(0, 100)
        for _ in job.ranks:
            with healthy.launch(run, 1, read_only=True) as reader:
                reader.restore_tensor(tensor_of(1))
        outcome = outcome_of([first_try, begin(1, 200)])
    assert outcome.status != "committed"


class TwoProcesses:
    """A job of two ranks, each with a process's memory of its own."""

    def __init__(self, cluster: Cluster, run: str) -> None:
        self._cluster, self._run, self._memories = cluster, run, [ProcessMemory(), ProcessMemory()]
        with mock.patch("shardline.worker.agent_client.memory_of", side_effect=self._memories):
            self.job = cluster.launch(run, 2)
        self._memories = [each._protocol.continuity._memory for each in self.job.ranks]

    def readers(self) -> Job:
        def open_one(rank: int) -> Checkpointer:
            own.memory = self._memories[rank]
            options: Any = {"rank": rank, "world_size": 2, "launch": launch, "host": self._cluster.host("host-0")}
            return Checkpointer(self._cluster.store, self._run, read_only=True, **options)

        own, launch = threading.local(), secrets.token_hex(8)
        with mock.patch("shardline.worker.agent_client.memory_of", lambda *_: own.memory):
            return Job(on_every_rank(range(2), open_one))

    def read_alone(self, rank: int) -> None:
        with mock.patch("shardline.worker.agent_client.memory_of", return_value=self._memories[rank]):
            reader = self._cluster.launch(self._run, 1, read_only=True)
        with reader:
            reader.restore_tensor(tensor_of(1))

    def begin(self, verb: str, rank: int, step: int, seed: int) -> Any:
        return getattr(self.job.ranks[rank], verb)(step, {"w": split(tensor_of(seed), rank, 2)})


@contextlib.contextmanager
def two_processes(cluster: Cluster) -> Iterator[TwoProcesses]:
    with (both := TwoProcesses(cluster, secrets.token_hex(8))).job:
        both.job.commit(1)
        yield both


@pytest.mark.parametrize("verb", ["save", "snapshot"])
def test_readers_of_one_rank_mix_no_tries_though_one_rank_has_often_evaluated(healthy: Cluster, verb: str) -> None:
    with two_processes(healthy) as both:
        for step in (2, 3):
            both.read_alone(0)
            both.job.commit(step)
        first_try = both.begin(verb, 0, 10, 100)
        both.read_alone(1)
        both.read_alone(0)
        outcome = outcome_of([first_try, both.begin(verb, 1, 10, 200)])
        if (verb, outcome.status) == ("snapshot", "staged"):  # Rank 0's word of its restore came after rank 1's part.
            news = both.job.ranks[1]._protocol
            eventually(lambda: (failure := news._news.commit_failure) and "two tries" in failure.outcome.reason)
        else:
            assert outcome.status == "failed" and "by rank 0 before a restore" in outcome.reason
        assert healthy.steps(both.job.ranks[0].run)[-1] == 3
        both.job.commit(10)


@pytest.mark.parametrize("has_followed", [False, True])
def test_a_rollback_on_the_saving_thread_through_a_reader_of_all_mixes_no_tries(
    healthy: Cluster, has_followed: bool
) -> None:
    with two_processes(healthy) as both:
        assert outcome_of([both.begin("save", rank, 2, 2) for rank in (0, 1)]).status == "committed"
        first_try = both.begin("save", 0, 10, 100)
        with both.readers() as readers:
            for rank in (1, 0)[: 1 + has_followed]:
                readers.ranks[rank].restore({})
            outcome = outcome_of([first_try, both.begin("save", 1, 10, 200)])
        assert outcome.status == "failed" and "by rank 0 before a restore" in outcome.reason


@pytest.mark.parametrize("readers", [[0], [1], [0, 1]])
def test_evaluators_that_read_after_each_save_cost_none(healthy: Cluster, readers: list[int]) -> None:
    with two_processes(healthy) as both:
        for step in (2, 3, 4):
            saves = []
            for rank in (0, 1):
                saves.append(both.begin("save", rank, step, step))
                if rank in readers:
                    both.read_alone(rank)
            assert outcome_of(saves).status == "committed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="These are the calls of a rollback.")
def test_evaluators_that_read_on_either_side_of_a_save_do_not_cost_it(healthy: Cluster) -> None:
    with two_processes(healthy) as both:
        first = both.begin("save", 0, 2, 2)
        for rank in (0, 1):
            both.read_alone(rank)
        status = outcome_of([first, both.begin("save", 1, 2, 2)]).status
        both.job.commit(3)
    assert status == "committed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Until the commit, the calls are those of an evaluator.")
def test_no_tries_mix_if_a_rank_saves_the_second_before_another_has_rolled_back(healthy: Cluster) -> None:
    with two_processes(healthy) as both:
        first_try = both.begin("save", 0, 10, 100)
        both.read_alone(1)
        outcome = outcome_of([first_try, both.begin("save", 1, 10, 200)])
        both.read_alone(0)
    assert outcome.status != "committed"


def test_a_second_rollback_in_a_row_through_readers_of_one_rank_mixes_no_tries(healthy: Cluster) -> None:
    with two_processes(healthy) as both:
        for step in (2, 3, 4):
            first_try = both.begin("save", 0, step, 100)
            for rank in (0, 1):
                both.read_alone(rank)
            outcome = outcome_of([first_try, both.begin("save", 1, step, 200)])
            assert outcome.status == "failed" and "by rank 0 before a restore" in outcome.reason
        both.job.commit(5)


@pytest.mark.parametrize("is_kept_open", [True, False])
def test_a_thread_that_reads_alone_costs_no_save_if_it_keeps_its_reader(healthy: Cluster, is_kept_open: bool) -> None:
    """One that opens its reader between two saves may be a pool's, to which the loop has handed its rollback."""

    def open_reader(rank: int) -> Checkpointer:
        options: Any = {"rank": 0, "world_size": 1, "launch": secrets.token_hex(8), "host": healthy.host("host-0")}
        with mock.patch("shardline.worker.agent_client.memory_of", return_value=both._memories[rank]):
            return Checkpointer(healthy.store, both.job.ranks[0].run, read_only=True, **options)

    with two_processes(healthy) as both, ThreadPoolExecutor(1) as thread, contextlib.ExitStack() as stack:
        kept = [stack.enter_context(thread.submit(open_reader, rank).result()) for rank in (0, 1) if is_kept_open]
        assert outcome_of([both.begin("save", rank, 2, 2) for rank in (0, 1)]).status == "committed"
        first = both.begin("save", 0, 3, 3)
        for rank in (0, 1):
            with contextlib.nullcontext(kept[rank]) if kept else thread.submit(open_reader, rank).result() as reader:
                thread.submit(reader.restore, {}).result()
        assert outcome_of([first, both.begin("save", 1, 3, 3)]).status == ("committed" if kept else "failed")


@pytest.mark.parametrize("verb", ["save", "snapshot"])
def test_a_job_does_not_train_on_for_ever_while_evaluators_cost_it_every_save(healthy: Cluster, verb: str) -> None:
    with two_processes(healthy) as both:
        for step in range(2, 10):
            first = both.begin(verb, 0, step, step)
            for rank in (0, 1):
                both.read_alone(rank)
            for save in (first, both.begin(verb, 1, step, step)):
                save.wait(PATIENCE)  # Its `status` stays unread.
        for rank in (0, 1):
            with pytest.raises(InvalidInputError, match="both failed"):
                both.begin(verb, rank, 10, 10)
        both.job.commit(11)


def test_an_evaluation_from_before_a_mixed_save_does_not_hide_the_next_rollback(healthy: Cluster) -> None:
    with two_processes(healthy) as both:
        both.read_alone(0)
        both.read_alone(1)
        both.read_alone(0)
        for step, early in (2, 1), (3, 0):
            first_try = both.begin("save", early, step, 100)
            for rank in (0, 1):
                both.read_alone(rank)
            assert outcome_of([first_try, both.begin("save", 1 - early, step, 200)]).status == "failed"
        both.job.commit(4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="These are the calls of two rollbacks in a row.")
def test_one_extra_read_on_a_slow_rank_costs_only_one_save(healthy: Cluster) -> None:
    with two_processes(healthy) as both:
        statuses = []
        for step in (2, 3, 4):
            if step == 3:
                both.read_alone(0)
            first = both.begin("save", 1, step, step)
            both.read_alone(1)
            statuses.append(outcome_of([first, both.begin("save", 0, step, step)]).status)
            both.read_alone(0)
    if statuses[:2] != ["committed", "failed"]:
        pytest.fail(f"The scene is not as it was meant: {statuses}")
    assert statuses[2] == "committed"


@pytest.mark.parametrize("verb", ["save", "snapshot"])
def test_saves_that_evaluators_have_cost_do_not_stop_the_job(healthy: Cluster, verb: str) -> None:
    with two_processes(healthy) as both:
        for step in (2, 3, 4):
            first = both.begin(verb, 0, step, step)
            for rank in (0, 1):
                both.read_alone(rank)
            for save in (first, both.begin(verb, 1, step, step)):
                save.wait(PATIENCE)  # Its `status` stays unread.
        assert outcome_of([both.begin("save", rank, 5, 5) for rank in (0, 1)]).status == "committed"
