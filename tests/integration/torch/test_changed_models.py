"""Models whose saved entries are not their parameters, and models that have changed since the save."""

import secrets
import warnings

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from harness import PATIENCE
from recipes import recipe
from torch import nn
from torch.ao.quantization import FakeQuantize, MovingAveragePerChannelMinMaxObserver
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.tensor import DTensor, Replicate, Shard, distribute_tensor
from torch.optim.lr_scheduler import LambdaLR
from torch_ranks import mesh_of, on_ranks, random_tensor

import shardline.torch
from integration.torch.oracle import portrait, resumes_as_in_torch
from shardline import InvalidInputError, NotFoundError, NotSavedError
from shardline.torch import Checkpointer, StorageWriter

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


@pytest.fixture
def ckpt(healthy):
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


def whole(tensor):
    return tensor.full_tensor() if isinstance(tensor, DTensor) else tensor


class Experts(nn.Module):
    """It trains one stacked weight, and saves each expert of this rank as a view under its own number."""

    def __init__(self, stacked, first):
        super().__init__()
        self.stacked, self.first = nn.Parameter(stacked), first

    def _views(self, prefix):
        own = self.stacked.detach()
        own = own.to_local() if isinstance(own, DTensor) else own
        return {f"{prefix}experts.{self.first + at}.weight": each.T for at, each in enumerate(own)}

    def _save_to_state_dict(self, state, prefix, keep_vars):
        state.update(self._views(prefix))

    def _load_from_state_dict(self, state, prefix, *_):
        for name, view in self._views(prefix).items():
            view.copy_(state[name])


def train_experts(store, run, replicas):
    """Take one more step, and return the whole weight."""
    stacked, first = torch.zeros(2, 3, 4), 0
    if dist.get_world_size() > 1:
        mesh = mesh_of(replicas, -1) if replicas > 1 else mesh_of(-1)
        stacked = distribute_tensor(stacked, mesh, [Replicate(), Shard(0)][-mesh.ndim :])
        first = mesh.get_coordinate()[-1] * len(stacked.to_local())
    model = Experts(stacked, first)
    state = {"model": model, "optimizer": (optimizer := torch.optim.AdamW(model.parameters(), 0.1))}
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        gradient = random_tensor(step := (ckpt.restore(state) or 0) + 1, stacked.shape)
        if isinstance(stacked, DTensor):
            assert all(each["exp_avg"].placements == stacked.placements for each in optimizer.state.values())
            gradient = distribute_tensor(gradient, stacked.device_mesh, stacked.placements)
        model.stacked.grad = gradient
        optimizer.step()
        ckpt.commit(step, state)
    return whole(model.stacked.detach()).tolist()


def test_a_job_changes_to_and_from_one_expert_on_each_rank(healthy):
    run, unbroken = secrets.token_hex(8), nn.Parameter(torch.zeros(2, 3, 4))
    optimizer = torch.optim.AdamW([unbroken], 0.1)
    for step, (ranks, replicas) in enumerate([(2, 1), (2, 1), (2, 2), (4, 2), (1, 1), (2, 1)], 1):
        unbroken.grad = random_tensor(step, unbroken.shape)
        optimizer.step()
        for got in on_ranks(healthy, ranks, train_experts, run, replicas):
            torch.testing.assert_close(torch.tensor(got), unbroken.detach())


def resume_plain_experts(store, run, folder):
    """No placement says that each rank has other experts, so nothing says it of their moments either."""

    def state_after(steps, key):
        model = Experts(torch.zeros(2, 3, 4), 2 * rank)
        optimizer = torch.optim.AdamW(model.parameters(), 0.1)
        for step in range(steps):
            model.stacked.grad = random_tensor(10 * rank + step, model.stacked.shape)
            optimizer.step()
        return {"model": model, key: optimizer}

    def numbers(state):
        model, optimizer = state.values()
        return model.stacked.tolist(), optimizer.state[model.stacked]["exp_avg"].tolist()

    rank = dist.get_rank()
    dcp.save(shared := state_after(3, "optimizer"), checkpoint_id=folder)
    dcp.load(from_dcp := state_after(1, "optimizer"), checkpoint_id=folder)
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        with pytest.raises(NotSavedError, match=r"model\.stacked\.exp_avg' differs.*a name of its own"):
            ckpt.commit(1, shared)
        ckpt.commit(2, state_after(3, f"optimizer{rank}"))
        ckpt.restore(state := state_after(0, f"optimizer{rank}"))
    assert numbers(state) == numbers(shared)
    return numbers(from_dcp) == numbers(shared)


def test_experts_in_a_plain_tensor_need_a_name_for_each_rank_s_optimizer_as_with_dcp(healthy, tmp_path):
    assert not all(on_ranks(healthy, 2, resume_plain_experts, secrets.token_hex(8), tmp_path))


def quantized():
    scheme = {"dtype": torch.qint8, "qscheme": torch.per_channel_symmetric, "ch_axis": 1}
    layer = FakeQuantize(MovingAveragePerChannelMinMaxObserver, quant_min=-8, quant_max=7, **scheme)
    return nn.Sequential(nn.Linear(3, 4), layer)


def test_buffers_that_have_changed_their_shape_resume_as_in_torch(ckpt):
    def build():
        model = quantized()
        return {"model": model}, lambda step: model(random_tensor(step, (2, 3))).detach()

    resumes_as_in_torch(ckpt, 1, build)


def resume_quantized(store, run, wrap):
    model = nn.parallel.DistributedDataParallel(quantized()) if wrap == "ddp" else fully_shard(quantized())
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.restore({"model": model})
    return model(random_tensor(2, (2, 3))).tolist()


@pytest.mark.parametrize("wrap", ["ddp", "fsdp"])
def test_such_buffers_come_from_dcp_into_a_parallel_model(healthy, wrap):
    (model := quantized())(random_tensor(1, (2, 3)))
    writer = StorageWriter(healthy.store, run := secrets.token_hex(8), 1, host=healthy.host("host-0"))
    dcp.save({"model": model}, storage_writer=writer)
    assert on_ranks(healthy, 2, resume_quantized, run, wrap) == [model(random_tensor(2, (2, 3))).tolist()] * 2


def rename_gamma(_, state, prefix, *__):
    if f"{prefix}weight" not in state and f"{prefix}gamma" in state:
        state[f"{prefix}weight"] = state.pop(f"{prefix}gamma")


def old_model():
    torch.manual_seed(0)
    with warnings.catch_warnings(action="ignore"):
        return nn.Sequential(nn.utils.weight_norm(nn.Conv1d(4, 4, 3)), nn.ParameterDict({"gamma": torch.rand(5)}))


def new_model():
    model = nn.Sequential(nn.utils.parametrizations.weight_norm(nn.Conv1d(4, 4, 3)), nn.RMSNorm(5))
    model[1].register_load_state_dict_pre_hook(rename_gamma)
    return model


def convert(store, run, is_sharded):
    ours, theirs = fully_shard(new_model()) if is_sharded else new_model(), new_model()
    with Checkpointer(store, run, timeout=PATIENCE, read_only=True) as ckpt:
        ckpt.restore({"model": ours}, unexpected="raise")
    theirs.load_state_dict(old_model().state_dict())
    got = {key: whole(each) for key, each in ours.state_dict().items()}
    torch.testing.assert_close(got, dict(theirs.state_dict()), rtol=0, atol=0)


@pytest.mark.parametrize("has_tree", [True, False])
def test_a_module_s_loading_hooks_convert_the_saved_names(healthy, has_tree):
    run, host = secrets.token_hex(8), healthy.host("host-0")
    if has_tree:
        with Checkpointer(healthy.store, run, host=host, timeout=PATIENCE) as ckpt:
            ckpt.commit(1, {"model": old_model()})
    else:
        dcp.save({"model": old_model()}, storage_writer=StorageWriter(healthy.store, run, 1, host=host))
    for is_sharded in False, True:
        on_ranks(healthy, 1 + is_sharded, convert, run, is_sharded)


def test_a_name_that_no_hook_makes_is_missing(ckpt):
    ckpt.commit(1, {"model": nn.ParameterDict({"beta": torch.rand(5)})})
    (model := nn.RMSNorm(5)).register_load_state_dict_pre_hook(rename_gamma)
    with pytest.raises(NotFoundError, match=r"'model\.weight' was not saved"):
        ckpt.restore({"model": model})
    ckpt.restore({"model": model}, missing="skip")
    assert ckpt.last_restore.missing == ("model.weight",) and model.weight.tolist() == [1] * 5


def state_with(groups, is_zero=False):
    """Each letter is a layer, and its group's first rate is its place in the alphabet."""
    model = nn.ParameterDict({name: torch.ones(2) for name in "".join(groups)})
    groups = [{"params": [model[name] for name in each], "lr": ord(each[0]) - 96.0} for each in groups]
    optimizer = ZeroRedundancyOptimizer(groups, torch.optim.Adam) if is_zero else torch.optim.Adam(groups)
    return {"model": model, "optimizer": optimizer, "scheduler": LambdaLR(optimizer, lambda step: 0.5**step)}


def take_a_step(state):
    sum(each.sum() for each in state["model"].values()).backward()
    state["optimizer"].step()
    state["scheduler"].step()
    return [group["lr"] for group in state["optimizer"].param_groups]


@pytest.mark.parametrize(
    ("groups", "rates"), [(["ah", "b"], [2, 0.5]), (["a", "b", "h"], [2, 0.5, 2]), (["a", "h"], [2, 2])]
)
def test_with_skip_an_optimizer_may_have_new_parameters(ckpt, groups, rates):
    take_a_step(saved := state_with(["a", "b"]))
    saved["scheduler"].base_lrs[0] = 8
    ckpt.commit(1, saved)
    with pytest.raises(InvalidInputError, match="missing='skip'"):
        ckpt.restore(state_with(groups))
    ckpt.restore(state := state_with(groups), missing="skip")
    assert ckpt.last_restore.missing == ("model.h", "optimizer.state.model.h")
    moments = {name: state["optimizer"].state.get(each) for name, each in state["model"].items()}
    assert portrait(moments["a"]) == portrait(saved["optimizer"].state[saved["model"]["a"]]) and not moments["h"]
    assert take_a_step(state) == rates


def add_a_head(store, run, before, after, is_zero):
    take_a_step(saved := state_with(before[dist.get_rank()].split(), is_zero))
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, saved)
        ckpt.restore(state := state_with(after[dist.get_rank()].split(), is_zero), missing="skip", broadcast=is_zero)
    return [group["lr"] for group in state["optimizer"].param_groups], take_a_step(state)


def test_a_stage_of_a_pipeline_may_have_a_new_group(healthy):
    got = on_ranks(healthy, 2, add_a_head, secrets.token_hex(8), ["a", "b"], ["b h", "a"], False)
    assert got == [([1, 8], [0.5, 2]), ([0.5], [0.25])]


def test_a_rank_of_zero_that_has_only_the_new_parameter_of_a_group_gets_the_group_s_options(healthy):
    got = on_ranks(healthy, 2, add_a_head, secrets.token_hex(8), ["a"] * 2, ["ah"] * 2, True)
    assert got == [([0.5], [0.25])] * 2


class Mixture(nn.Module):
    def __init__(self):
        super().__init__()
        self.experts, self.router = nn.Parameter(torch.rand(4, 6, 6)), nn.Linear(6, 4, bias=False)

    def forward(self, rows):
        return torch.einsum("be,eoi,bi->bo", self.router(rows).softmax(-1), self.experts, rows)


def trained_for_a_step(model, optimizer):
    (loss := model(random_tensor(0, (2, 6)) / 100).square().mean()).backward()
    optimizer.step()
    optimizer.zero_grad()
    return loss.item()


def train_densely(store, run):
    model = fully_shard(nn.Sequential(nn.Linear(6, 6), nn.Linear(6, 6, bias=False)))
    state = {"model": model, "optimizer": (optimizer := torch.optim.AdamW(model.parameters()))}
    trained_for_a_step(model, optimizer)
    with Checkpointer(store, f"{run}-dense", timeout=PATIENCE) as ckpt:
        ckpt.commit(1000, state)
    return trained_for_a_step(model, optimizer)


def train_a_mixture(store, run):
    model = fully_shard(nn.Sequential(nn.Linear(6, 6), Mixture()))
    names = {"shardline": shardline, "DTensor": DTensor, "store": store, "model": model, "mixtures": [model[1]]}
    names["optimizer"] = optimizer = torch.optim.AdamW(model.parameters())
    code = recipe("A dense model becomes a mixture of experts")
    exec(code.replace('"dense"', f'"{run}-dense"').replace('"experts"', f'"{run}"'), names)
    counts = [int(optimizer.state[each].get("step", 0)) for each in (model[0].weight, model[1].experts)]
    with names["ckpt"] as ckpt:
        first = trained_for_a_step(model, optimizer)
        ckpt.commit(names["last"] + 1, names["state"])
    return names["last"], counts, first, trained_for_a_step(model, optimizer)


def test_a_dense_model_becomes_a_mixture_of_experts_and_that_resumes(healthy):
    dense, _ = on_ranks(healthy, 2, train_densely, run := secrets.token_hex(8))
    last, counts, first, second = on_ranks(healthy, 4, train_a_mixture, run)[0]
    assert (last, counts, first) == (1000, [1, 0], pytest.approx(dense))
    assert on_ranks(healthy, 2, train_a_mixture, run)[0][:3] == (1001, [2, 1], pytest.approx(second))
