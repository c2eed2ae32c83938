"""A path names what was last saved to it, and the store has that until Lightning gives the path up."""

import os
import shutil
from functools import partial
from pathlib import Path
from unittest import mock

import pytest
import torch
from fixtures.old_adapters import unpack
from lightning.pytorch.callbacks import LambdaCallback, ModelCheckpoint, OnExceptionCheckpoint
from lightning.pytorch.tuner import Tuner
from lightning.pytorch.utilities.exceptions import SIGTERMException
from open_bugs import beside_a_control, demand

from shardline import Admin, InvalidInputError, NotSavedError, Shard
from shardline.lightning import LATEST
from shardline.torch import Checkpointer
from trainers import lightning_parts
from trainers.lightning_parts import KILLED, Death, Net, data, loaded, make_trainer, weights_of

job, parent_of_jobs = lightning_parts.job, lightning_parts.parent_of_jobs

SCORES = [3, 1, 2, 4, 5, 6, 7, 8]
"""The best checkpoint has trained on 8 batches."""
KEEPS_ONE = {"options": {"keep_last": 1}}


def fit(epochs, *callbacks, path=None, **options):
    trainer = make_trainer(*callbacks, max_epochs=epochs, **{"ours": KEEPS_ONE} | options)
    trainer.fit(Net(SCORES), data(), data(), ckpt_path=path)
    return trainer


def steps():
    with Checkpointer(os.environ["STORE"], "run", read_only=True) as ckpt:
        return ckpt.steps()


def failing(*numbers):
    """The saves of these steps leave a gap in a tensor."""
    save, gap = Checkpointer.save, {"gap": Shard(torch.ones(1), (2,), (0,))}
    return mock.patch.object(
        Checkpointer, "save", lambda ckpt, step, state: save(ckpt, step, state | (gap if step in numbers else {}))
    )


def the_best_outlives_newer_saves():
    fit(6, best := ModelCheckpoint("best", monitor="score"), ModelCheckpoint("newest"))
    assert loaded(best.best_model_path).trained == 8
    assert len(steps()) == 2


def one_filename_gets_versions():
    fit(5, best := ModelCheckpoint("top", "best", monitor="score", save_top_k=2))
    assert {score.item(): loaded(path).trained.item() for path, score in best.best_k_models.items()} == {1: 8, 2: 12}


def last_is_found():
    fit(2, ModelCheckpoint("top", save_last=True))
    assert loaded("last", ModelCheckpoint("top", save_last=True)).trained == 8


def a_program_s_save_is_a_file():
    export = LambdaCallback(on_train_batch_end=lambda trainer, *_: trainer.save_checkpoint("export.ckpt"))
    fit(3, export, max_steps=9, ours={})
    assert Net.load_from_checkpoint("export.ckpt").trained == 9


def files_and_steps_replace_each_other():
    saver = {"dirpath": "top", "filename": "one", "enable_version_counter": False}
    fit(1, ModelCheckpoint(**saver), is_stock=True)
    trainer = fit(2, ModelCheckpoint(**saver))
    assert loaded("top/one.ckpt").trained == 8
    trainer.lightning_module.trained += 1
    trainer.save_checkpoint("top/one.ckpt", weights_only=True)
    trainer.save_checkpoint(LATEST)
    assert loaded("top/one.ckpt").trained == 9 and steps() == [3]


def the_tuner_leaves_the_run_alone():
    for epochs in 1, 2:
        trainer, model = make_trainer(max_epochs=epochs), Net()
        Tuner(trainer).lr_find(model, data(), num_training=3, update_attr=False)
        trainer.fit(model, data(), ckpt_path=LATEST)
        assert model.trained == 4 * epochs and len(steps()) == epochs


def a_save_on_an_exception_is_resumed_from():
    with pytest.raises(SIGTERMException):
        fit(2, ModelCheckpoint("top", save_on_exception=True), Death("on_train_batch_end", 6, "term"))
    assert len(fit(2, ModelCheckpoint("top"), path=LATEST).lightning_module.batches) == 2


def a_path_that_is_removed_after_fit_frees_its_step():
    with pytest.raises(SIGTERMException):
        fit(2, OnExceptionCheckpoint("top"), Death("on_train_batch_end", 2, "term"))
    assert len(fit(2, OnExceptionCheckpoint("top"), ModelCheckpoint()).lightning_module.batches) == 6
    assert steps() == [3]


def a_failed_save_deletes_nothing_and_is_raised():
    with failing(3), pytest.raises(NotSavedError, match="Step 3"):
        fit(4, best := ModelCheckpoint("best", "best", monitor="score"), ModelCheckpoint("newest"))
    assert steps() == [1, 6]
    with pytest.raises(FileNotFoundError, match="was lost"):
        loaded(best.best_model_path)


def a_later_save_makes_up_for_a_failed_one():
    with failing(2):
        fit(3)
    assert steps() == [3]


def fit_does_not_resume_from_a_failed_save():
    with failing(2), pytest.raises(NotSavedError):
        fit(2)
    assert loaded(LATEST).trained == 4


def a_failed_save_leaves_the_file_at_its_path():
    saver = {"dirpath": "top", "filename": "one", "enable_version_counter": False}
    fit(2, ModelCheckpoint(**saver), is_stock=True)
    with failing(1), pytest.raises(NotSavedError):
        fit(1, ModelCheckpoint(**saver))
    assert loaded("top/one.ckpt").trained == 8


def a_file_outlives_a_failed_save_that_was_to_replace_it():
    fit(1, ModelCheckpoint("top", "{epoch}", save_last=True), is_stock=True)
    with failing(1), pytest.raises(NotSavedError):
        fit(2, ModelCheckpoint("top", "{epoch}"), path="top/last.ckpt")
    assert loaded("top/epoch=0.ckpt").trained == 4


def a_lost_folder_comes_back():
    fit(3, ModelCheckpoint("top", "best", monitor="score", save_top_k=2), ModelCheckpoint("top"))
    shutil.rmtree("top")
    assert loaded("top/best-v1.ckpt").trained == 8
    fit(5, ModelCheckpoint("top", "best", monitor="score", save_top_k=2), ModelCheckpoint("top"), path=LATEST)
    assert sorted(loaded(each).trained.item() for each in Path("top").iterdir()) == [8, 12, 20]
    assert len(steps()) == 3


def the_folder_need_not_be_writable():
    Path("top").touch()
    with pytest.warns(UserWarning, match="No file can be written"):
        fit(3, best := ModelCheckpoint("top/below", monitor="score"))
    assert loaded(best.best_model_path).trained == 8


def a_copy_a_link_and_another_run_find_the_step():
    fit(1, ModelCheckpoint("top", "one"), ours={})
    shutil.copy("top/one.ckpt", "copy.ckpt")
    os.symlink("top/one.ckpt", "link.ckpt")
    fit(2, ModelCheckpoint("top", "one"), path=LATEST, ours={})
    assert [loaded(each).trained for each in ("copy.ckpt", "link.ckpt", "./top/../top/one.ckpt")] == [4, 8, 8]
    assert len(fit(3, path="top/one.ckpt", ours={"run": "other"}).lightning_module.batches) == 4


def a_pointer_that_is_put_back_names_its_step():
    saver, keeps_two = partial(ModelCheckpoint, "top", save_top_k=0, save_last=True), {"options": {"keep_last": 2}}
    fit(1, saver(), ours=keeps_two)
    shutil.copy2("top/last.ckpt", "good.ckpt")
    fit(2, saver(), path="last", ours=keeps_two)
    shutil.copy2("good.ckpt", "top/last.ckpt")
    with pytest.raises(InterruptedError):
        fit(3, saver(), Death("on_train_batch_end", 1, "raise"), path="last", ours=keeps_two)
    with pytest.warns(UserWarning, match="The file decides"):
        assert loaded("top/last.ckpt").trained == 4
    assert len(fit(3, saver(), path="last", ours=keeps_two).lightning_module.batches) == 8
    assert steps() == [2, 3]
    shutil.copy2("good.ckpt", "top/last.ckpt")
    with pytest.raises(FileNotFoundError, match="has been removed"):
        loaded("top/last.ckpt")
    with pytest.warns(UserWarning, match="does not have the save"):
        assert loaded("last", saver()).trained == 12


def a_pointer_that_a_save_left_behind_is_not_taken_for_that():
    saver, save = partial(ModelCheckpoint, "top", "one", enable_version_counter=False), Checkpointer.save

    def save_and_crash(*arguments):
        save(*arguments).wait()
        raise SystemExit

    fit(1, saver(), ours={})
    with mock.patch.object(Checkpointer, "save", save_and_crash), pytest.raises(SystemExit):
        fit(2, saver(), path=LATEST, ours={})
    assert loaded("top/one.ckpt").trained == 8
    os.mkdir("top/.one.ckpt.new")
    with pytest.warns(UserWarning, match="No file can be written"):
        fit(3, saver(), path=LATEST, ours={})
    assert loaded("top/one.ckpt").trained == 12


def fit_goes_on_from_an_early_path_and_leaves_the_later_ones():
    fit(5, ModelCheckpoint("top", "{epoch}", save_top_k=-1))
    fit(2, ModelCheckpoint("top", "{epoch}", save_top_k=-1), path="top/epoch=0.ckpt")
    assert [loaded(f"top/epoch={each}.ckpt").trained for each in ("4", "1-v1")] == [20, 8]


def the_tables_of_earlier_releases_are_read():
    stock = fit(1, is_stock=True)
    for path in "hidden", "marked":
        stock.save_checkpoint(path)
    Path("marked.newest").touch()
    table = {"a": 2, "hidden": 2, "marked": 2, "gone": None}
    tables = [{"first": 1, "gone": 1}, table, table | {os.path.realpath("a"): 3}]
    with Checkpointer(os.environ["STORE"], "run") as ckpt:
        for step, table in enumerate(tables, 1):
            stock.lightning_module.trained.fill_(step)
            rest = torch.load("hidden") | {"state_dict": {}, "step_of_path": table, "resume": 2}
            ckpt.commit(step, {"model": stock.lightning_module, "rest": (rest,)})
    assert [loaded(each).trained for each in ("first", "a", "hidden", "marked", LATEST)] == [1, 3, 2, 4, 2]
    with pytest.raises(FileNotFoundError):
        loaded("gone")
    loaded("marked").trainer.save_checkpoint("a", weights_only=True)
    assert loaded("a").trained == 4


@pytest.mark.parametrize(
    "case",
    [
        the_best_outlives_newer_saves,
        one_filename_gets_versions,
        last_is_found,
        a_program_s_save_is_a_file,
        files_and_steps_replace_each_other,
        the_tuner_leaves_the_run_alone,
        a_save_on_an_exception_is_resumed_from,
        a_path_that_is_removed_after_fit_frees_its_step,
        a_failed_save_deletes_nothing_and_is_raised,
        a_later_save_makes_up_for_a_failed_one,
        fit_does_not_resume_from_a_failed_save,
        a_failed_save_leaves_the_file_at_its_path,
        a_file_outlives_a_failed_save_that_was_to_replace_it,
        a_lost_folder_comes_back,
        the_folder_need_not_be_writable,
        a_copy_a_link_and_another_run_find_the_step,
        a_pointer_that_is_put_back_names_its_step,
        a_pointer_that_a_save_left_behind_is_not_taken_for_that,
        fit_goes_on_from_an_early_path_and_leaves_the_later_ones,
        the_tables_of_earlier_releases_are_read,
    ],
)
def test_paths(job, case):
    assert job(case) is None


def last_needs_no_folder(save_last):
    saver = partial(ModelCheckpoint, "top", save_last=save_last)
    first = fit(2, saver(), path="last")
    assert first.ckpt_path is None
    if first.is_global_zero:
        shutil.rmtree("top")
    first.strategy.barrier()
    assert loaded("last", saver()).trained == 8
    assert len(fit(3, saver(), path="last").lightning_module.batches) == 4
    assert loaded("last", saver()).trained == 12


@pytest.mark.parametrize(("save_last", "ranks"), [(True, 2), ("link", 1)])
def test_last_needs_no_folder(job, save_last, ranks):
    assert job(last_needs_no_folder, save_last, ranks=ranks) is None


def lose_the_save_of_epoch(number):
    with failing(number), pytest.raises(NotSavedError):
        fit(number, ModelCheckpoint("top", save_last="link"))


def resume_from_last():
    with pytest.warns(UserWarning, match="does not have the save"):
        model = fit(4, ModelCheckpoint("top", save_last="link"), path="last").lightning_module
    return len(model.batches), loaded("last", ModelCheckpoint("top", save_last="link")).trained.item()


@pytest.mark.parametrize(("lost", "batches"), [(1, 16), (3, 8)])
def test_last_passes_over_a_lost_save(job, lost, batches):
    job(lose_the_save_of_epoch, lost)
    assert job(resume_from_last) == (batches, 16)


def resume_from_last_after_a_rewind():
    saver, keeps_all = partial(ModelCheckpoint, "top", save_last="link"), {"options": {"keep_last": 9}}
    fit(3, saver(), ours=keeps_all)
    Admin(os.environ["STORE"]).rewind("run", 1)
    with pytest.warns(UserWarning, match="a rewind has left it"):
        return len(fit(4, saver(), path="last", ours=keeps_all).lightning_module.batches)


def test_last_passes_over_a_save_that_a_rewind_has_left(job):
    assert job(resume_from_last_after_a_rewind) == 12


def fit_goes_on_after_a_test_of_the_best(is_sharded):
    trainer = fit(4, ModelCheckpoint("top", monitor="score"), ModelCheckpoint("new"), is_sharded=is_sharded)
    trainer.test(model := trainer.lightning_module, data(), ckpt_path="best", verbose=False)
    trainer.fit_loop.max_epochs = 5
    trainer.fit(model, data(), data())
    assert loaded(LATEST).trained == 12


@pytest.mark.parametrize("is_sharded", [False, True])
def test_fit_goes_on_after_a_test_of_the_best(job, is_sharded):
    assert job(fit_goes_on_after_a_test_of_the_best, is_sharded, ranks=2) is None


def begin_from_a_file():
    fit(1, is_stock=True).save_checkpoint("old.ckpt")
    fit(9, Death("on_train_epoch_start", 4), path="old.ckpt")


def begin_from_it_again():
    before = steps()
    with pytest.raises(InvalidInputError, match="without having restored"):
        fit(2, path="old.ckpt")
    assert steps() == before and loaded(LATEST).trained == 16


def test_a_second_start_from_a_file_is_refused(job):
    assert job(begin_from_a_file) == KILLED
    assert job(begin_from_it_again) is None


def save_only_on_the_side():
    own = LambdaCallback(on_train_epoch_end=lambda trainer, _: trainer.save_checkpoint("own.ckpt"))
    fit(2, own, path=LATEST, enable_checkpointing=False)
    with pytest.raises(FileNotFoundError, match="give its path"):
        fit(1, own, path=LATEST, enable_checkpointing=False)
    assert loaded("own.ckpt").trained == 8
    assert len(fit(3, own, path="own.ckpt", enable_checkpointing=False).lightning_module.batches) == 4


def go_on_with_a_callback():
    fit(4, ModelCheckpoint("top"), path="own.ckpt")
    assert loaded(LATEST).trained == 16


def test_a_job_with_only_its_own_saves_does_not_begin_anew(job):
    assert job(save_only_on_the_side, ranks=2) is None
    assert job(go_on_with_a_callback, ranks=2) is None


def put_a_pointer_back_and_save_elsewhere():
    saver, keeps_two = partial(ModelCheckpoint, "top", save_top_k=0, save_last=True), {"options": {"keep_last": 2}}
    fit(1, saver(), ours=keeps_two)
    shutil.copy2("top/last.ckpt", "good.ckpt")
    fit(2, saver(), path="last", ours=keeps_two)
    shutil.copy2("good.ckpt", "top/last.ckpt")
    fit(4, ModelCheckpoint("other"), path="top/last.ckpt", ours=keeps_two)
    assert loaded("top/last.ckpt").trained == 4
    fit(6, ModelCheckpoint("other"), path=LATEST, ours=keeps_two)
    assert loaded("top/last.ckpt").trained == 8 and 1 not in steps()


def test_a_step_stays_while_a_pointer_that_was_put_back_names_it(job):
    assert job(put_a_pointer_back_and_save_elsewhere) is None


def in_folders_of_their_own():
    os.mkdir(folder := f"host-{os.environ['RANK']}")
    os.chdir(folder)
    fit(4, ModelCheckpoint("top", "best", monitor="score"), ModelCheckpoint("top"))
    assert loaded("top/best.ckpt").trained == 8


def test_only_rank_0_s_paths_count(job):
    assert job(in_folders_of_their_own, ranks=2) is None


def go_on_with_the_old_run():
    assert [loaded(f"memory://top/{name}.ckpt").trained for name in ("epoch=1-step=8", "last")] == [8, 12]
    resumed = fit(7, saver := ModelCheckpoint("memory://top", monitor="score"), ModelCheckpoint("new"), path=LATEST)
    unbroken = weights_of(fit(7, is_stock=True).lightning_module)
    torch.testing.assert_close(weights_of(resumed.lightning_module), unbroken, rtol=1e-4, atol=1e-5)
    assert len(resumed.lightning_module.batches) == 16 and loaded(saver.best_model_path).trained == 8


def test_a_run_of_the_last_release_resumes_and_keeps_its_best(job, tmp_path):
    unpack("lightning-2221d44", tmp_path)
    assert job(go_on_with_the_old_run) is None


def resume_beside_a_stale_pointer(path):
    saver = partial(ModelCheckpoint, "top", save_top_k=0, save_last=True)
    fit(1, saver())
    shutil.copy2("top/last.ckpt", "stale.ckpt")
    fit(4, saver(), path="last")
    assert 1 not in steps()
    shutil.copy2("stale.ckpt", "top/last.ckpt")
    try:
        return fit(5, saver(), path=path).lightning_module.trained.item()
    except FileNotFoundError as error:
        return str(error)


@beside_a_control("path", "last", "top/last.ckpt", reason="A path means only the step that its pointer names.")
def test_a_job_resumes_beside_a_pointer_whose_step_is_gone(job, path):
    demand((trained := job(resume_beside_a_stale_pointer, path)) == 20, f"The resume gave: {trained}")
