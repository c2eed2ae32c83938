"""Where a torchtitan job loses something by its move to Shardline. These are open bugs."""

import secrets
from functools import partial

import pytest
from open_bugs import beside_a_control, demand

from shardline import Admin, NotFoundError
from trainers.test_torchtitan import COUNTING, TEXT, use, wait_for_each_save
from trainers.test_torchtitan_loader import add_to_state
from trainers.torchtitan_jobs import Job


def has_step(store, run, step):
    try:
        return bool(Admin(store).find(run, step))
    except NotFoundError:
        return False


@pytest.mark.parametrize("manager", ["torchtitan", "shardline"])
def test_a_job_that_goes_on_from_load_step_leaves_the_later_step(healthy, tmp_path, manager):
    run, files, is_stock = secrets.token_hex(8), tmp_path / "files", manager == "torchtitan"
    place = ("--checkpoint.folder", files) if is_stock else use(healthy, run)
    options = *COUNTING, *place, "--checkpoint.keep_latest_k", 2, "--training.global_batch_size", 4
    is_there = (files / "step-9" / ".metadata").exists if is_stock else partial(has_step, healthy.store, run, 9)
    setup = None if is_stock else wait_for_each_save
    Job(tmp_path / "first", 1, (*options, "--checkpoint.interval", 5), setup=setup).finish()
    assert is_there()
    again = "--checkpoint.load_step", 5, "--checkpoint.interval", 1, "--training.steps", 8
    assert list(Job(tmp_path / "second", 1, (*options, *again), setup=setup).finish().losses) == [6, 7, 8]
    assert is_there()


def add_a_shape(shape):
    parent = []
    parent += [[parent] for _ in range(3000)]
    shapes = {"one holder": parent, "two holders": [parent, [*parent]], "repeats": [[0] * 50_000] * 30_000}
    add_to_state(shapes[shape])


@beside_a_control("shape", "one holder", "two holders", "repeats", reason="It has the shape of a hostile pickle.")
def test_a_loader_resumes_with_a_sound_state_of_any_shape(healthy, tmp_path, shape):
    options = *TEXT, *use(healthy, run := secrets.token_hex(8))
    for steps in 1, 2:
        job = Job(tmp_path / str(steps), 1, (*options, "--training.steps", steps), setup=partial(add_a_shape, shape))
        try:
            job.finish()
        except AssertionError:
            for reason in "it nests more than", "it repeats the same objects":
                demand(f"could not be restored, since {reason}" not in job.log, f"the save is refused, since {reason}")
            raise
        assert list(job.losses) == [steps]
    assert healthy.steps(run)[-1] == 2
