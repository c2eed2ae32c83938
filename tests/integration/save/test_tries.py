"""No checkpoint mixes two tries at its step, and evaluators cost no save."""

import contextlib
import secrets
import threading
from collections.abc import Iterator
from concurrent.futures import wait
from typing import Any
from unittest import mock

import pytest
from harness import PATIENCE, Cluster, Job, eventually, in_background, on_every_rank, outcome_of, split, tensor_of

from shardline import Checkpointer, InvalidInputError, UnavailableError
from shardline.protocol.agent_api import Decided
from shardline.worker.restore import tries
from shardline.worker.save.continuity import ProcessMemory

VERBS = pytest.mark.parametrize("verb", ["save", "snapshot"])


@pytest.fixture
def impatient(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(tries, "_SLOW_RANK_SECONDS", 0.3)


class TwoProcesses:
    """A job of two ranks, each with a process's memory of its own."""

    def __init__(self, cluster: Cluster, run: str) -> None:
        self._cluster, self._run, self._memories = cluster, run, [ProcessMemory(), ProcessMemory()]
        with mock.patch("shardline.worker.link.agent_client.memory_of", side_effect=self._memories):
            self.job = cluster.launch(run, 2)
        self._memories = [each._protocol.continuity._memory for each in self.job.ranks]

    def readers(self) -> Job:
        def open_one(rank: int) -> Checkpointer:
            own.memory = self._memories[rank]
            options: Any = {"rank": rank, "world_size": 2, "launch": launch, "host": self._cluster.host("host-0")}
            return Checkpointer(self._cluster.store, self._run, read_only=True, **options)

        own, launch = threading.local(), secrets.token_hex(8)
        with mock.patch("shardline.worker.link.agent_client.memory_of", lambda *_: own.memory):
            return Job(on_every_rank(range(2), open_one))

    def reader(self, rank: int) -> Job:
        with mock.patch("shardline.worker.link.agent_client.memory_of", return_value=self._memories[rank]):
            return self._cluster.launch(self._run, 1, read_only=True)

    def read_alone(self, rank: int) -> None:
        with self.reader(rank) as reader:
            reader.restore_tensor(tensor_of(1))

    def begin(self, verb: str, rank: int, step: int, seed: int, **options: Any) -> Any:
        return getattr(self.job.ranks[rank], verb)(step, {"w": split(tensor_of(seed), rank, 2)}, **options)


@contextlib.contextmanager
def two_processes(cluster: Cluster) -> Iterator[TwoProcesses]:
    with (both := TwoProcesses(cluster, secrets.token_hex(8))).job:
        both.job.commit(1)
        yield both


@VERBS
@pytest.mark.usefixtures("impatient")
def test_a_rollback_by_a_reader_ends_the_save_that_a_rank_has_left_out(healthy: Cluster, verb: str) -> None:
    with two_processes(healthy) as both:
        for step, early in (2, 0), (3, 1), (4, 1):
            both.read_alone(0)  # Evaluations, however uneven, hide no rollback.
            first_try = both.begin(verb, early, step, 100)
            if step == 2:  # No rank could restore through these before all have joined.
                both.readers().close()
            else:
                both.read_alone(early)
            outcome = first_try.wait(1)
            assert outcome.status == "failed" and f"by rank {early} before a restore" in outcome.reason
            both.read_alone(1 - early)
            second_try = outcome_of([both.begin(verb, rank, step, step) for rank in (1 - early, early)])
            assert second_try.status in ("committed", "held")
    healthy.assert_restores(both.job.ranks[0].run, 4)


@VERBS
def test_evaluators_wait_for_a_slow_rank_and_cost_no_save(healthy: Cluster, verb: str) -> None:
    with two_processes(healthy) as both, both.reader(0) as reader:
        for step in (2, 3, 4):
            first = both.begin(verb, 0, step, step)
            reading = in_background(lambda: reader.restore_tensor(tensor_of(1)))
            for _ in range(step - 2):  # The slow rank reads before its save, and not as often.
                both.read_alone(1)
            assert not wait([reading], 0.3).done
            assert outcome_of([first, both.begin(verb, 1, step, step)]).status in ("committed", "held")
            reading.result(PATIENCE)


def test_an_evaluator_does_not_wait_for_the_commit(healthy: Cluster) -> None:
    with two_processes(healthy) as both:
        protocol = both.job.ranks[0]._protocol
        hear, outcomes = protocol.hear, []
        with mock.patch.object(
            protocol, "hear", lambda news, at: outcomes.append(news) if isinstance(news, Decided) else hear(news, at)
        ):
            saves = both.job.begin(2)
            both.read_alone(0)
            eventually(lambda: outcomes)
        hear(outcomes[0], 0)
        assert outcome_of(saves).status == "committed"


@pytest.mark.usefixtures("impatient")
def test_a_restore_waits_for_a_save_that_is_made_while_it_reads(healthy: Cluster) -> None:
    with two_processes(healthy) as both, both.reader(0) as reader:
        with reader.ranks[0].pin():
            first_try = both.begin("save", 0, 2, 100)
        assert first_try.wait(1).status == "failed"


def test_a_restore_raises_and_fills_nothing_if_the_save_cannot_be_aborted(healthy: Cluster) -> None:
    with healthy.launch(run := secrets.token_hex(8), 2) as job, healthy.launch(run, 1, read_only=True) as reader:
        job.commit(1)
        saves, state = job.begin(2, ranks=[0]), {"w": tensor_of(0)}
        reader.ranks[0]._chooser._timeout = 0.5
        with mock.patch.object(job.ranks[0]._protocol, "_send"), pytest.raises(UnavailableError, match="step 2 may"):
            reader.ranks[0].restore(state)
        assert (state["w"] == tensor_of(0)).all()
        assert outcome_of(saves + job.begin(2, ranks=[1])).status == "committed"


@VERBS
def test_calls_join_only_if_their_generation_is_equal(healthy: Cluster, verb: str) -> None:
    with two_processes(healthy) as both:
        first_try = both.begin(verb, 0, 10, 100)
        both.read_alone(1)  # Rank 1 saves again before rank 0 has rolled back.
        second_try = both.begin(verb, 1, 10, 10, generation=1)
        assert first_try.wait(PATIENCE).status == "failed"
        assert outcome_of([second_try, both.begin(verb, 0, 10, 10, generation=1)]).status in ("committed", "held")
    healthy.assert_restores(both.job.ranks[0].run, 10)


def test_a_commit_of_the_next_generation_follows_a_save_that_a_rank_has_left_out(healthy: Cluster) -> None:
    with healthy.launch(run := secrets.token_hex(8), 2) as job:
        for bad in (-1, 1 << 63, 1.0, "1", None):
            for call in (Checkpointer.save, Checkpointer.snapshot, Checkpointer.commit):
                with pytest.raises(InvalidInputError, match="`generation` must be an integer from 0"):
                    call(job.ranks[0], 10, {"w": tensor_of(0)}, generation=bad)
        (first_try,) = job.begin(10, tensor_of(100), ranks=[0])
        job.each(lambda ckpt: ckpt.commit(10, {"w": split(tensor_of(10), ckpt.rank, 2)}, generation=1))
        assert first_try.wait(0).status == "failed"
    healthy.assert_restores(run, 10)


def test_an_evaluator_of_all_ranks_may_read_before_one_rank_s_save_and_after_another_s(healthy: Cluster) -> None:
    """Up to the outcome, it makes the very calls of the test below."""
    with two_processes(healthy) as both, both.readers() as readers:
        early = both.begin("save", 0, 10, 10)
        readers.ranks[1].restore({"w": tensor_of(0)})
        assert outcome_of([early, both.begin("save", 1, 10, 10)]).status == "committed"
        assert readers.ranks[0].restore({"w": tensor_of(0)}) == 1


@pytest.mark.parametrize("generation", [0, 1])
def test_only_a_generation_keeps_the_tries_apart_in_a_rollback_through_an_open_reader(healthy, generation) -> None:
    with two_processes(healthy) as both, both.readers() as readers:
        first_try = both.begin("save", 0, 10, 100)
        readers.ranks[1].restore({"w": tensor_of(0)})
        second_try = both.begin("save", 1, 10, 10, generation=generation)
        if generation:
            readers.ranks[0].restore({"w": tensor_of(0)})
            assert first_try.wait(PATIENCE).status == "failed"
            assert outcome_of([both.begin("save", 0, 10, 10, generation=1), second_try]).status == "committed"
            healthy.assert_restores(both._run, 10)
        else:
            assert outcome_of([first_try, second_try]).status == "committed"
