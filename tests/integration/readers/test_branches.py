"""`start_from`."""

import numpy as np
import pytest
from commands import shardline
from harness import in_background, tensor_of

from shardline import Admin, InvalidInputError, NotFoundError, RefusedError


def restored(job, step=None):
    found, tensor = job.restore_tensor(tensor_of(0), step)
    assert np.array_equal(tensor, tensor_of(found))
    return found


def test_a_branch_reads_its_parent_until_it_has_a_commit(store, run):
    admin, branch, start = Admin(store.store), f"{run}-b", {"start_from": (run, 2)}

    def output_of(*words):
        return " ".join(shardline(store, *words).split())

    with store.launch(run, 2, keep_last=1) as parent:
        parent.commit(2)
        store.launch(branch, 1, **start).close()
        parent.commit(3)
        assert parent.ranks[0].steps() == [2, 3]
        with pytest.raises(RefusedError, match=f"'{branch}' starts from step 2"):
            admin.remove(run, [2])
        with pytest.raises(NotFoundError, match=f"starts from step 2 of run '{run}'"):
            admin.describe(branch)
        assert f"{branch} starts from step 2 of {run}." in output_of("ls", run)

        parent.commit(2, tensor_of(99))
        with store.launch(branch, 3, **start) as job:
            assert {each.step for each in job.each(lambda ckpt: ckpt.describe())} == {2}
            assert [restored(job, 2), restored(job), restored(job, 2), job.ranks[0].steps()] == [2, 2, 2, []]
            job.commit(3)
            assert restored(job) == 3
            with pytest.raises(NotFoundError, match="no committed step 2"):
                restored(job, 2)
        parent.commit(4)
        assert parent.ranks[0].steps() == [4]
    assert f"{branch} starts from step 2 of {run}." in output_of("ls", branch)
    assert f"parent step 2 of run {run}" in output_of("show", branch)
    with store.launch(branch, 1, **start) as job:
        assert restored(job) == 3


def test_a_missing_step_is_refused_and_makes_no_branch(store, run):
    with store.launch(run, 1) as parent:
        parent.commit(1)
    for start, message in [((run, 2), "has no step 2"), ((f"{run}-typo", 1), "has no checkpoint")]:
        with pytest.raises(NotFoundError, match=f"cannot start from .*{message}"):
            store.launch(f"{run}-b", 1, start_from=start)
    with pytest.raises(NotFoundError, match="has no checkpoint"):
        Admin(store.store).remove_run(f"{run}-b", dry_run=True)
    assert [each.branches for each in Admin(store.store).checkpoints(run)] == [[]]


@pytest.mark.parametrize("start", ["ab", ("a",), ("a", None), ("a", "held"), (1, "a"), ("a/b", 1), ("own", 1)], ids=str)
def test_bad_input_is_refused(healthy, start):
    with pytest.raises(InvalidInputError, match=r"start_from|cannot name a run|from itself"):
        healthy.launch("own", 1, start_from=start)


def test_ranks_cannot_start_from_different_steps(healthy, run):
    with healthy.launch(run, 1) as parent:
        parent.commit(0)
        parent.commit(1)

    def join(rank):
        return in_background(lambda: healthy.join(f"{run}-b", rank, 2, "a", "host-0", start_from=(run, rank)).close())

    (error,) = filter(None, [each.exception() for each in [join(0), join(1)]])
    assert isinstance(error, InvalidInputError) and "All must name the same" in str(error)
