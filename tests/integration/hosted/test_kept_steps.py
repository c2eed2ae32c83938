"""A kept step is the very checkpoint that was meant, for as long as it is kept."""

import contextlib

import pytest
from harness import eventually, tensor_of

from shardline import Admin, LaunchError, NotSavedError
from shardline.errors import InvalidInputError, RefusedError
from shardline.protocol.agent_api import Decided


def test_a_job_that_has_been_rewound_goes_on_and_does_not_replace_a_kept_step(folder, caplog):
    admin = Admin(folder.store)
    with folder.launch("run", 1, hosts=1) as job:
        job.commit(1)
        job.commit(2)
    admin.keep("run", 2)
    admin.rewind("run", 1)
    with folder.launch("run", 1, hosts=1) as job:
        (ckpt,), state = job.ranks, {"w": tensor_of(0)}
        assert job.restore_tensor(tensor_of(1))[0] == 1
        ckpt.commit(2, {"w": tensor_of(99)})
        assert "is step -2 now, and is still kept" in caplog.text
        assert ckpt.restore(state, 2) == 2 and (state["w"] == tensor_of(99)).all()
        assert "What had been kept under that number is step -2" in caplog.text
        assert ckpt.snapshot(3, state).wait().status == "held" and ckpt.describe(-2).step == -2
        assert ckpt.restore(state) == 2 and (state["w"] == tensor_of(2)).all()
        for step in 3, 4, 5, 6:
            job.commit(step)
    listed = [(each.step, each.saved_as, each.kept) for each in admin.checkpoints("run")]
    assert listed == [(-2, 2, True), *((step, None, False) for step in (4, 5, 6))]
    assert not admin.verify("run", -2).damaged
    with folder.launch("branch", 1, hosts=1, start_from=("run", -2)) as job:
        assert job.restore_tensor(tensor_of(2))[0] == 2
        job.commit(3)
    admin.rewind("run", -2)
    with folder.launch("run", 1, hosts=1) as job:
        assert job.restore_tensor(tensor_of(2))[0] == 2
        job.commit(3)
    admin.keep("run", -2, undo=True)
    assert [each.step for each in admin.remove("run", [-2])] == [-2]


@pytest.mark.parametrize("has_it", [True, False])
def test_an_archive_gets_both(folder, tmp_path, has_it):
    admin, archive = Admin(folder.store), str(tmp_path / "archive")
    with folder.launch("run", 1, hosts=1, archive=archive if has_it else None) as job:
        job.commit(1)
        job.commit(2)
        job.ranks[0].keep(2)
    kept = admin.find("run", 2).identity
    admin.rewind("run", 1)
    with folder.launch("run", 1, hosts=1, archive=archive) as job:
        assert job.restore_tensor(tensor_of(1))[0] == 1
        job.ranks[0].commit(2, {"w": tensor_of(99)})
    there = Admin(archive)
    assert there.find("run").identity == admin.find("run", 2).identity != kept == there.find("run", -2).identity
    assert [(each.step, each.saved_as) for each in there.checkpoints("run") if each.kept] == [(-2, 2)]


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
