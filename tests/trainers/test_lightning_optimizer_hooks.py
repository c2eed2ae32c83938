"""Lightning's hooks see the optimizers' states, and what they change there counts, as with its own files."""

import copy
import io

import pytest
import torch
from lightning.fabric.utilities import move_data_to_device
from lightning_utilities.core.apply_func import apply_to_collection

from shardline import InvalidInputError
from trainers import lightning_parts
from trainers.lightning_parts import Net, data, make_trainer, weights_of
from trainers.test_lightning_loading import WithZero

job, parent_of_jobs = lightning_parts.job, lightning_parts.parent_of_jobs


def look(state):
    moments = {number: each["exp_avg"].tolist() for number, each in state["state"].items()}
    return moments, [(group["lr"], group["params"]) for group in state["param_groups"]]


def halve_the_rate(state):
    state["param_groups"][0]["lr"] /= 2


def negate_the_moments(state):
    state["state"] = {number: each | {"exp_avg": -each["exp_avg"]} for number, each in state["state"].items()}


def clear_a_moment_in_place(state):
    state["state"][0]["exp_avg"].zero_()


def compress_the_moments(state):
    for each in state["state"].values():
        each["exp_avg"] = each["exp_avg"].bfloat16()


def write_aside(state):
    torch.save(state, file := io.BytesIO())
    return look(torch.load(io.BytesIO(file.getvalue()), weights_only=True))


def scaled(state):
    return apply_to_collection(state, torch.Tensor, lambda each: each / 2 if each.ndim else each)


def moved(state):
    return move_data_to_device(state, "cpu")


class WithOwnOption(Net):
    def configure_optimizers(self):
        return torch.optim.Adam([{"params": self.parameters(), "rank": self.global_rank}], 0.05)


def resumed(kind, at_save, at_load, is_stock, is_file=False):
    """Return the weights after a second epoch, and what the hooks have returned on rank 0."""
    seen, path = [], None

    def hook(model, change):
        def call(checkpoint):
            if change in (scaled, moved):
                checkpoint["optimizer_states"] = change(checkpoint["optimizer_states"])
            elif change and (change is not look or model.trainer.is_global_zero):
                seen.append(change(checkpoint["optimizer_states"][0]))

        return call

    for epochs in 1, 2:
        model = kind(seed=epochs)
        model.on_save_checkpoint = hook(model, at_save if epochs == 1 else None)
        model.on_load_checkpoint = hook(model, at_load)
        trainer = make_trainer(max_epochs=epochs, is_stock=is_stock, default_root_dir=f"out-{is_stock}")
        trainer.fit(model, data(), ckpt_path=path)
        path = trainer.checkpoint_callback.best_model_path
        if is_file and epochs == 1:
            trainer.save_checkpoint(path := f"own-{is_stock}.ckpt")
    return weights_of(model), seen


def resumes_as_with_files(kind, at_save, at_load, is_file=False):
    assert resumed(kind, at_save, at_load, False, is_file) == resumed(kind, at_save, at_load, True, is_file)


@pytest.mark.parametrize(
    ("kind", "at_save", "at_load", "ranks"),
    [
        (Net, look, look, 2),
        (Net, None, halve_the_rate, 1),
        (Net, None, clear_a_moment_in_place, 1),
        (Net, halve_the_rate, None, 1),
        (Net, negate_the_moments, negate_the_moments, 2),
        (Net, compress_the_moments, None, 1),
        (Net, write_aside, compress_the_moments, 1),
        (Net, scaled, scaled, 1),
        (WithOwnOption, None, look, 2),
        (WithZero, moved, moved, 2),
        (WithZero, None, look, 2),
        (WithZero, None, halve_the_rate, 2),
    ],
)
def test_a_job_resumes_as_with_files(job, kind, at_save, at_load, ranks):
    job(resumes_as_with_files, kind, at_save, at_load, ranks=ranks)


def test_a_file_has_what_the_hook_has_changed(job):
    job(resumes_as_with_files, Net, halve_the_rate, look, True)


def clear_at_a_save():
    (model := Net()).on_save_checkpoint = lambda checkpoint: checkpoint["optimizer_states"][0].clear()
    make_trainer(max_epochs=1).fit(model, data())
    make_trainer().test(restored := Net(seed=1), data(), ckpt_path="shardline", verbose=False)
    assert weights_of(restored) == weights_of(model)


def test_a_save_hook_may_clear_a_state(job):
    job(clear_at_a_save)


def look_outside_fit_and_at_a_snapshot():
    seen, ours = [], {"snapshot_every": 1, "resume_from_held": True}
    make_trainer(max_epochs=1, ours=ours).fit(saved := Net(), data())
    (model := Net()).on_load_checkpoint = lambda checkpoint: seen.append(look(checkpoint["optimizer_states"][0]))
    make_trainer().test(model, data(), ckpt_path="shardline", verbose=False)
    make_trainer(max_epochs=2, ours=ours).fit(model, data(), ckpt_path="shardline")
    assert seen == [look(saved.trainer.optimizers[0].state_dict())] * 2


def test_a_load_hook_sees_them_outside_fit_and_in_a_snapshot(job):
    job(look_outside_fit_and_at_a_snapshot)


def save_a_split_optimizer(kind, is_sharded):
    def fit(hook, run):
        (model := kind()).on_save_checkpoint = lambda checkpoint: hook(checkpoint["optimizer_states"])
        make_trainer(max_epochs=1, is_sharded=is_sharded, ours={"run": run}, default_root_dir=run).fit(model, data())

    rates = []
    fit(lambda states: rates.append(states[0]["param_groups"][0]["lr"]), "looks")
    assert rates == [0.05]
    fit(lambda states: states.append(moved({**states.pop()})), "rebuilds")
    for number, hook in enumerate([lambda states: negate_the_moments(states[0]), put_a_copy]):
        with pytest.raises(InvalidInputError, match="A hook has changed `optimizer_states`"):
            fit(hook, f"changes-{number}")


def put_a_copy(states):
    states[0] = copy.deepcopy(states[0])


@pytest.mark.parametrize(("kind", "is_sharded"), [(Net, True), (WithZero, False)])
def test_a_hook_may_look_at_a_split_optimizer_but_not_change_its_moments(job, kind, is_sharded):
    job(save_a_split_optimizer, kind, is_sharded, ranks=2)
