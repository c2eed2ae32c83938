"""A kept step is the very checkpoint that was meant, for as long as it is kept."""

import contextlib

import pytest
from harness import eventually, tensor_of
from open_bugs import beside_a_control, demand

from shardline import Admin, LaunchError, NotSavedError
from shardline.errors import InvalidInputError, RefusedError
from shardline.protocol.agent_api import Decided


def test_a_job_that_has_been_rewound_does_not_replace_a_kept_step(folder):
    with folder.launch("run", 1, hosts=1) as job:
        job.commit(1)
        job.commit(2)
    Admin(folder.store).keep("run", 2)
    Admin(folder.store).rewind("run", 1)
    with folder.launch("run", 1, hosts=1) as job:
        assert job.restore_tensor(tensor_of(1))[0] == 1
        outcome = job.save_tensor(2, tensor_of(99))
        assert outcome.status == "failed" and "keep --undo" in outcome.reason
        job.commit(3)
    folder.assert_restores("run", 2, named=True)


@beside_a_control("kept", 1, 2, reason="A run has only one checkpoint of a step, and a kept one is not replaced.")
def test_such_a_job_gets_past_that_step(folder, kept):
    with folder.launch("run", 1, hosts=1) as job:
        job.commit(1)
        job.commit(2)
    Admin(folder.store).keep("run", kept)
    Admin(folder.store).rewind("run", 1)
    with contextlib.suppress(NotSavedError), folder.launch("run", 1, hosts=1) as job:
        assert job.restore_tensor(tensor_of(1))[0] == 1
        for step in 2, 3:
            job.ranks[0].commit(step, {"w": tensor_of(99)})
    demand(3 in folder.steps("run"), "the job has died at the kept step")


def test_a_save_that_has_not_committed_does_not_keep_the_try_before_a_rewind(folder):
    with folder.launch("run", 1, hosts=1) as job:
        (ckpt,), state = job.ranks, {"w": tensor_of(1)}
        ckpt.commit(1, state)
        ckpt.commit(2, state)
        ckpt.restore(state, 1, rewind=True)
        with pytest.raises(InvalidInputError):
            ckpt.save(2, {"w": object()})
        with pytest.raises(RefusedError, match="another save of it"):
            ckpt.keep(2)
        ckpt.save(2, state)
        ckpt.keep(2)
    assert folder.entry("run").run.kept_steps == [2]


def test_a_reader_of_a_snapshot_does_not_keep_the_try_before_a_rewind(folder):
    state = {"w": tensor_of(1)}
    with folder.launch("run", 1, hosts=1) as job, folder.join("run", 0, 1, "eval", "eval", read_only=True) as reader:
        (ckpt,) = job.ranks
        ckpt.commit(1, state)
        ckpt.commit(2, state)
        ckpt.restore(state, 1, rewind=True)
        assert ckpt.snapshot(2, {"w": tensor_of(99)}).wait().status == "held"
        assert reader.restore(state, "held") == 2
        ckpt.commit(3, state)
        with pytest.raises(RefusedError, match="another save of it"):
            reader.keep(2)


@pytest.mark.parametrize("committed", ["the same try", "a later try", "an earlier try"])
def test_a_reader_of_a_snapshot_keeps_only_a_commit_of_that_try(folder, committed):
    state = {"w": tensor_of(1)}
    with folder.launch("run", 1, hosts=1) as job, folder.join("run", 0, 1, "eval", "eval", read_only=True) as reader:
        (ckpt,) = job.ranks
        ckpt.commit(1, state)
        if committed == "an earlier try":
            ckpt.commit(2, state)
        ckpt.restore(state, 1)
        assert ckpt.snapshot(2, state).wait().status == "held"
        assert reader.restore({"w": tensor_of(0)}, "held") == 2
        if committed == "a later try":
            ckpt.restore(state, 1, rewind=True)
        ckpt.commit(3 if committed == "an earlier try" else 2, state)
        with contextlib.nullcontext() if committed == "the same try" else pytest.raises(RefusedError, match="another"):
            reader.keep(2)
    assert folder.entry("run").run.kept_steps == [2] * (committed == "the same try")


def test_a_restart_keeps_its_own_commit_of_the_step_that_it_has_restored_from_memory(folder):
    state = {"w": tensor_of(1)}
    with contextlib.suppress(LaunchError, NotSavedError), folder.launch("run", 1, hosts=1) as job:
        assert job.ranks[0].snapshot(2, state, generation=1).wait().status == "held"
        for _ in range(2):
            job.ranks[0].restore(state, "held")
        assert job.ranks[0].snapshot(3, state, generation=1).wait().status == "held"
        with folder.join("run", 0, 1, "restart", "restart") as restart:
            assert restart.restore(state, "held") == 3
            restart.commit(3, state)
            restart.keep(3)
    assert folder.entry("run").run.kept_steps == [3]


def test_a_skipped_second_try_does_not_keep_the_first_that_commits_after_it(folder, monkeypatch):
    with folder.launch("run", 1, hosts=1) as job:
        (ckpt,), state, outcomes = job.ranks, {"w": tensor_of(1)}, []
        hear = ckpt._protocol.hear
        with monkeypatch.context() as late:
            late.setattr(
                ckpt._protocol,
                "hear",
                lambda news, at: outcomes.append(news) if isinstance(news, Decided) else hear(news, at),
            )
            ckpt.save(2, state)
            eventually(lambda: outcomes)
            assert ckpt.save(2, state, generation=1).wait().status == "skipped"
        ckpt._link.locked(lambda: hear(outcomes[0], 0))
        with pytest.raises(RefusedError, match="another save of it"):
            ckpt.keep(2)


def test_a_second_generation_s_failed_save_does_not_keep_the_first_s(folder):
    with folder.launch("run", 1, hosts=1) as job:
        (ckpt,), state = job.ranks, {"w": tensor_of(1)}
        ckpt.commit(2, state)
        with pytest.raises(InvalidInputError):
            ckpt.save(2, {"w": object()}, generation=1)
        with pytest.raises(RefusedError, match="another save of it"):
            ckpt.keep(2)
        ckpt.commit(2, state, generation=1)
        ckpt.keep(2)
    assert folder.entry("run").run.kept_steps == [2]


def test_a_slow_follower_does_not_bar_a_job_that_has_gone_back(folder):
    state = {"w": tensor_of(1)}
    with folder.launch("run", 1, hosts=1) as job, folder.join("run", 0, 1, "eval", "eval", read_only=True) as follower:
        (ckpt,), steps = job.ranks, follower.follow(state)
        ckpt.commit(1, state)
        ckpt.commit(2, state)
        assert next(steps) == 2
        ckpt.restore(state, 1, rewind=True)
        with pytest.raises(RefusedError, match="a rewind has gone past it"):
            follower.keep(2)
        ckpt.commit(2, state)
        steps.close()


def test_a_follower_keeps_no_other_save_than_it_has_read(folder):
    state = {"w": tensor_of(0)}
    with folder.launch("run", 1, hosts=1) as job, folder.join("run", 0, 1, "eval", "eval", read_only=True) as follower:
        job.ranks[0].commit(1, {"w": tensor_of(1)})
        steps = follower.follow(state)
        assert next(steps) == 1
        job.ranks[0].commit(1, {"w": tensor_of(99)})
        with pytest.raises(RefusedError, match="another save of it"):
            follower.keep(1)
        assert folder.entry("run").run.kept_steps == []
        assert next(steps) == 1 and (state["w"] == tensor_of(99)).all()
        follower.keep(1)
        job.ranks[0].keep(1)
        steps.close()
    assert folder.entry("run").run.kept_steps == [1]


@pytest.mark.xfail(strict=True, raises=RefusedError, reason="journal/bugs/a-repeated-commit-refuses-a-keep.md")
def test_a_follower_keeps_a_step_that_was_saved_again_with_the_same_bytes(folder):
    with folder.launch("run", 1, hosts=1) as job, folder.join("run", 0, 1, "eval", "eval", read_only=True) as follower:
        job.ranks[0].commit(1, {"w": tensor_of(1)})
        with contextlib.closing(follower.follow({"w": tensor_of(0)})) as steps:
            assert next(steps) == 1
            job.ranks[0].commit(1, {"w": tensor_of(1)})
            follower.keep(1)
    assert folder.entry("run").run.kept_steps == [1]
