"""Under DistributedDataParallel the first rank's buffers are the model's, and all else must still match."""

import copy
import secrets
import subprocess
import sys
from typing import Any

import torch
import torch.distributed as dist
from harness import PATIENCE, Cluster
from torch import nn
from torch.distributed.checkpoint.state_dict import get_model_state_dict
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import DTensor, Replicate, Shard
from torch.nn.parallel import DistributedDataParallel
from torch_ranks import needs_torch, on_ranks

from shardline.admin.transfer.exporting import exporting
from shardline.torch import Checkpointer


def after_a_pass(wrapper: DistributedDataParallel) -> DistributedDataParallel:
    wrapper(torch.randn(8, 4) + dist.get_rank()).sum().backward()
    return wrapper


def save_in_every_form(store: str, run: str) -> tuple[list[float], dict[str, Any]]:
    wrapper = after_a_pass(DistributedDataParallel(nn.BatchNorm1d(4)))
    forms = {
        "wrapper": wrapper,
        "compiled": torch.compile(wrapper, backend="eager"),
        "module": wrapper.module,
        "state_dict": wrapper.state_dict(),
        "get_state_dict": get_model_state_dict(wrapper),
        "nested": nn.ModuleDict({"inner": wrapper}),
        "copy": copy.deepcopy(wrapper),
    }
    own, saved = wrapper.module.running_mean.tolist(), dict[str, Any]()
    with Checkpointer(store, run) as ckpt:
        for step, (form, model) in enumerate(forms.items()):
            outcome = ckpt.save(step, {form: model}, overlap=step % 2 == 1).wait(PATIENCE)
            assert outcome.status == "committed", outcome.reason
            entries = model if isinstance(model, dict) else model.state_dict()
            (name,) = (name for name in entries if name.endswith("running_mean"))
            ckpt.restore({form: {name: (restored := torch.zeros(4))}})
            saved[form] = restored.tolist()
    return own, saved


def test_the_first_rank_s_buffers_are_saved_however_the_model_is_given(healthy: Cluster) -> None:
    (first, saved), (second, _) = on_ranks(healthy, 2, save_in_every_form, secrets.token_hex(8))
    assert first != second
    assert saved == dict.fromkeys(saved, first)


def save_what_differs(store: str, run: str) -> list[str]:
    model = nn.BatchNorm1d(4)
    model.register_buffer("alias", model.weight.data)
    model.register_buffer("own", torch.zeros(1))
    DistributedDataParallel._set_params_and_buffers_to_ignore_for_model(model, ["own"])
    outside = nn.BatchNorm1d(4)
    state, reasons = {"model": model, "outside": outside}, []
    with Checkpointer(store, run) as ckpt:
        ckpt.prepare(state)  # What this plans must not outlast the wrapping of the model.
        wrapper = after_a_pass(DistributedDataParallel(model))
        for step, tensor in enumerate([None, model.weight, model.own, outside.running_mean]):
            changed: Any = torch.zeros(1) if tensor is None else tensor.data
            changed += dist.get_rank()
            outcome = ckpt.save(step, state).wait(PATIENCE)
            reasons.append(outcome.reason if outcome.status != "committed" else "")
            changed -= dist.get_rank()
    del wrapper
    return reasons


def test_what_ddp_does_not_broadcast_still_fails_the_save(healthy: Cluster) -> None:
    fine, parameter, ignored, outside = on_ranks(healthy, 2, save_what_differs, secrets.token_hex(8))[0]
    assert fine == ""
    assert "'model.alias' differs between ranks 0, 1" in parameter
    assert "1 more differ, up to 'model.weight'" in parameter
    assert "'model.own' differs" in ignored
    assert "'outside.running_mean' differs" in outside


@needs_torch(2, 7, reason="`init_sync`")
def test_a_wrapper_that_was_made_before_the_import_is_found() -> None:
    program = """
import torch, torch.distributed as dist
from torch.testing._internal.distributed.fake_pg import FakeStore
dist.init_process_group("fake", store=FakeStore(), rank=0, world_size=2)
class Own(torch.nn.parallel.DistributedDataParallel): pass
wrapper = Own(torch.nn.BatchNorm1d(4), init_sync=False)
from shardline.torch.ddp import BroadcastBuffers
assert "running_mean" in BroadcastBuffers().names_in(wrapper.module.state_dict(), [])
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=PATIENCE)


def save_in_two_groups(store: str, run: str) -> tuple[list[str], list[float], list[float]]:
    stage = dist.get_rank() // 2
    group = [dist.new_group([0, 1]), dist.new_group([2, 3])][stage]
    torch.manual_seed(0)
    model: Any = nn.BatchNorm1d(4)
    fresh: Any = nn.BatchNorm1d(4)
    wrapper = after_a_pass(DistributedDataParallel(model, process_group=group))
    own, reasons = model.running_mean.tolist(), []
    with Checkpointer(store, run) as ckpt:
        for step, name in enumerate(["model", f"rank{dist.get_rank()}", f"stage{stage}"]):
            reasons.append(ckpt.save(step, {name: model}, overlap=step == 1).wait(PATIENCE).reason or "")
        ckpt.restore({name: fresh})
    with Checkpointer(store, f"{run}-allowed", may_differ=["*.running_mean", "*.running_var"]) as ckpt:
        ckpt.commit(1, {"model": model})
    with Checkpointer(store, f"{run}-equal") as ckpt:
        model.running_mean.fill_(dist.get_rank() % 2)
        model.running_var.fill_(1)
        ckpt.commit(1, {"model": model})
        ckpt.restore({"model": model}, unexpected="raise")
        assert not model.running_mean.any()
        described: Any = ckpt.describe()
        assert set(described.tensors) == {f"model.{key}" for key in model.state_dict()}
    with Checkpointer(store, f"{run}-wrapped-anew") as ckpt:
        ckpt.commit(1, {"model": after_a_pass(DistributedDataParallel(model))})
    del wrapper
    return reasons, own, fresh.running_mean.tolist()


def test_one_group_s_buffers_do_not_replace_another_s(healthy: Cluster) -> None:
    run = secrets.token_hex(8)
    reasons, own, restored = zip(*on_ranks(healthy, 4, save_in_two_groups, run), strict=True)
    assert "'model.running_mean" in reasons[0][0] and "differs between ranks 0, 2" in reasons[0][0]
    assert reasons[0][1:] == ["", ""]
    assert restored == (own[0], own[0], own[2], own[2]) and own[0] != own[1]
    with exporting(healthy.store, f"{run}-equal", 1, PATIENCE, lambda *_: None) as exporter:
        assert {each.name for each in exporter.tensors} == {f"model.{key}" for key in nn.BatchNorm1d(4).state_dict()}


def save_odd_buffers_in_two_groups(store: str, run: str) -> list[str]:
    rank, mesh = dist.get_rank(), init_device_mesh("cpu", (2,))
    wrapper = DistributedDataParallel(nn.Linear(1, 1), process_group=[dist.new_group([0]), dist.new_group([1])][rank])
    own = torch.full([2], rank)
    buffers = {
        "_extra_state": own,
        "replicated": DTensor.from_local(own, mesh, [Replicate()]),
        "split": DTensor.from_local(own, mesh, [Shard(0)]),
    }
    wrapper.module.register_buffer("odd", own)
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        states = ({"model": {key: each}} for key, each in buffers.items())
        return [ckpt.save(step, state).wait(PATIENCE).status for step, state in enumerate(states)]


def test_groups_must_also_agree_on_buffers_that_are_extra_state_or_dtensors(healthy: Cluster) -> None:
    outcomes = on_ranks(healthy, 2, save_odd_buffers_in_two_groups, secrets.token_hex(8))
    assert outcomes == [["failed", "failed", "committed"]] * 2


def save_a_stranger_under_a_buffer_s_name(store: str, run: str) -> list[str]:
    model, stranger = DistributedDataParallel(nn.BatchNorm1d(2)), nn.BatchNorm1d(2)
    for each in (model.module, stranger):
        each.running_mean += dist.get_rank()
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        states = ({"model": each} for each in (stranger, model.module, stranger))
        return [ckpt.save(step, state).wait(PATIENCE).status for step, state in enumerate(states)]


def test_a_name_that_no_longer_stands_for_a_broadcast_buffer_is_compared(healthy: Cluster) -> None:
    outcomes = on_ranks(healthy, 2, save_a_stranger_under_a_buffer_s_name, secrets.token_hex(8))
    assert outcomes == [["failed", "committed", "failed"]] * 2
