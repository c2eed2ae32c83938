"""An engine resumes with a scheduler on Adagrad, and with code of its own, also from an earlier release's step."""

import os
import secrets
from unittest import mock

import pytest
import torch
from harness import PATIENCE
from torch_ranks import on_ranks

from trainers.own_states import Extended


class Negating(torch.nn.Linear):
    """Its own code adds a key, and converts a buffer."""

    def __init__(self):
        super().__init__(4, 4)
        self.register_buffer("shift", torch.rand(4))

    def forward(self, hidden):
        return super().forward(hidden) + self.shift

    def _save_to_state_dict(self, state, prefix, keep_vars):
        super()._save_to_state_dict(state, prefix, keep_vars)
        state.update({f"{prefix}shift": -self.shift, f"{prefix}version": torch.tensor(1)})

    def _load_from_state_dict(self, state, prefix, *others):
        del state[f"{prefix}version"]
        super()._load_from_state_dict(state | {f"{prefix}shift": -state[f"{prefix}shift"]}, prefix, *others)


class Late(torch.nn.Module):
    """Its extra state is empty until its first pass."""

    shift = torch.empty(0)

    def forward(self, hidden):
        self.shift = self.shift if self.shift.numel() else torch.rand(4)
        return hidden + self.shift

    def get_extra_state(self):
        return self.shift

    def set_extra_state(self, state):
        self.shift = state


class Steady(Extended):
    def factor(self, _):
        return 1


def as_an_earlier_release(engine):
    from shardline.deepspeed.engine import EngineState
    from shardline.deepspeed.partitions import own_piece

    entries = EngineState("engine", engine).to_save(False)
    rests = entries.pop("optimizer").value["groups"]
    for group, rest in zip(entries["groups"], rests, strict=True):
        group.update(options=rest["options"], state=rest["states"][0])
    entries.pop("own_buffers", None)
    entries["module"] = {"0.shift": engine.module[0].shift, "1._extra_state": engine.module[1].shift} | {
        name: own_piece(each).of(each.ds_tensor) if hasattr(each, "ds_tensor") else each
        for name, each in engine.module.named_parameters()
    }
    return entries


def losses(store, run, stage, kind, is_older):
    os.environ.update(RANK="0", LOCAL_RANK="0", WORLD_SIZE="1")
    from trainers.deepspeed_on_cpu import deepspeed

    # isort: split
    from shardline.deepspeed import Checkpointer

    def build():
        zero = {"stage": stage, "reduce_bucket_size": 1000, "allgather_bucket_size": 1000}
        model = torch.nn.Sequential(Negating(), Late())
        return deepspeed.initialize(
            model=model,
            optimizer=kind(model.parameters(), 0.05),
            lr_scheduler=lambda optimizer: torch.optim.lr_scheduler.StepLR(optimizer, 2, 0.5),
            config={"train_batch_size": 1, "zero_allow_untested_optimizer": True, "zero_optimization": zero},
        )[0]

    def train(engine):
        for _ in range(3):
            engine.backward(loss := engine(torch.ones(1, 4)).square().mean())
            engine.step()
            yield loss.item()

    unbroken = build()
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {"engine": unbroken})
        list(train(unbroken))
        ckpt.commit(3, {"engine": as_an_earlier_release(unbroken) if is_older else unbroken})
        ckpt.restore({"engine": (resumed := build())})
    return list(train(resumed)), list(train(unbroken))


@pytest.mark.parametrize(
    ("stage", "kind", "is_older"),
    [(2, torch.optim.Adagrad, False), (3, Steady, False), (2, Steady, True), (3, Steady, True)],
)
def test_the_losses_are_an_unbroken_job_s(healthy, stage, kind, is_older):
    ((resumed, unbroken),) = on_ranks(healthy, 1, losses, secrets.token_hex(8), stage, kind, is_older)
    assert resumed == unbroken


def warnings_of_an_older_step(store, run):
    os.environ.update(RANK="0", LOCAL_RANK="0", WORLD_SIZE="1")
    from trainers.deepspeed_on_cpu import deepspeed

    # isort: split
    from shardline.deepspeed import Checkpointer, older

    def build():
        model = torch.nn.Sequential(torch.nn.Linear(4, 4), Late())
        model[0].register_buffer("shift", torch.rand(4))
        config = {"train_batch_size": 1, "zero_allow_untested_optimizer": True, "zero_optimization": {"stage": 2}}
        return deepspeed.initialize(model=model, optimizer=torch.optim.Adam(model.parameters()), config=config)[0]

    plain, hooked_optimizer, hooked_module = build(), build(), build()
    hooked_optimizer.optimizer.optimizer.register_state_dict_post_hook(lambda _, state: state | {"count": 1})
    hooked_module.module.register_state_dict_pre_hook(lambda module, *_: module[0].shift.fill_(1))
    found = []
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {"engine": as_an_earlier_release(plain)})
        for engine in plain, hooked_optimizer, hooked_module:
            with mock.patch.object(older, "log") as log:
                ckpt.restore({"engine": engine})
            found.append([each.args[1] for each in log.warning.call_args_list])
    return found


def test_an_older_step_warns_of_any_own_code_that_it_has_gone_around(healthy):
    (found,) = on_ranks(healthy, 1, warnings_of_an_older_step, secrets.token_hex(8))
    assert found == [[], ["engine.optimizer"], ["engine.module"]]
