"""A program's own `load_state_dict` gets tensors that share no memory with its own, as from `torch.load`."""

import copy
import secrets

import numpy as np
import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from harness import PATIENCE
from standin_device import OnGpu
from torch import nn
from torch.distributed._shard import sharded_tensor
from torch.distributed._shard.sharding_spec import ChunkShardingSpec
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import Replicate
from torch.distributed.tensor import Shard as Split
from torch_ranks import Remote, mesh_of, on_ranks, spread

from integration.torch import test_torch_device
from integration.torch.oracle import resumes_as_in_torch
from shardline import InvalidInputError, Keyed, PerRank, Shard
from shardline.torch import Checkpointer, StorageReader

cuda = test_torch_device.cuda
ROWS = torch.arange(1.0, 16).view(5, 3)


@pytest.fixture
def ckpt(healthy):
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


class Tagged(torch.Tensor):
    pass


def tagged(tensor):
    (tensor := tensor.as_subclass(Tagged)).tag = "kept"
    return tensor


class Clearing:
    """`memory` gives the plain tensor within whatever it holds."""

    def __init__(self, held, memory):
        self.held, self.memory = held, memory

    def state_dict(self):
        return {"held": self.held}

    @torch.no_grad()
    def load_state_dict(self, state):
        self.loaded = state["held"]
        self.memory(self.held).zero_().add_(self.memory(self.loaded))


def clears_and_resumes(ckpt, step, wrap, memory):
    ckpt.commit(step, {"app": Clearing(saved := wrap(ROWS.clone()), memory)})
    ckpt.restore({"app": (app := Clearing(wrap(-ROWS), memory))})
    assert memory(app.held).tolist() == memory(saved).tolist()
    assert type(app.loaded) is type(saved)
    return app.loaded


KINDS = {
    "wrapper": (Remote, lambda tensor: tensor.hidden),
    "Shard": (lambda tensor: Shard(tensor, (5, 3), (0, 0)), lambda shard: shard.data),
    "Shards": (lambda tensor: [Shard(tensor.numpy(), (5, 3), (0, 0))], lambda own: torch.from_numpy(own[0].data)),
    "PerRank": (PerRank, lambda wrapper: wrapper.value),
    "Keyed": (lambda tensor: [Keyed(0, {"rows": tensor})], lambda keyed: keyed[0].value["rows"]),
}


@pytest.mark.parametrize("kind", KINDS)
def test_an_object_may_clear_what_it_holds(ckpt, kind):
    clears_and_resumes(ckpt, 1, *KINDS[kind])


def test_the_copy_of_a_subclass_keeps_its_attributes(ckpt):
    assert clears_and_resumes(ckpt, 1, tagged, lambda tensor: tensor).tag == "kept"


def test_a_skipped_tensor_keeps_its_value(ckpt):
    ckpt.commit(1, {"w": torch.ones(1)})
    app = Clearing(ROWS.clone(), lambda tensor: tensor)
    ckpt.restore({"w": torch.zeros(1), "app": app}, missing="skip")
    assert torch.equal(app.held, ROWS)


class Resetting(nn.Linear):
    def load_state_dict(self, state):
        nn.init.zeros_(self.weight)
        super().load_state_dict(state)


class Forgetting(torch.optim.Adam):
    def load_state_dict(self, state):
        for entries in self.state.values():
            entries["exp_avg"].zero_()
        super().load_state_dict(state)


def test_a_tied_weight_that_was_saved_under_its_other_name_is_a_copy_too(ckpt):
    ckpt.commit(1, {"model.weight": ROWS})
    (model := nn.Linear(3, 5, bias=False)).register_parameter("tied", model.weight)
    model.load_state_dict = lambda state: model.weight.data.zero_().add_(state["tied"].data)
    ckpt.restore({"model": model})
    assert torch.equal(model.weight, ROWS)


def sharded_job():
    optimizer = Forgetting((model := fully_shard(Resetting(3, 5))).parameters())

    def step(_):
        optimizer.zero_grad()
        (loss := model(ROWS).square().sum()).backward()
        optimizer.step()
        return loss.item()

    return {"model": model, "optimizer": optimizer}, step


def clear_sharded_tensors(store, run):
    def in_chunks(whole):
        made = sharded_tensor.zeros(ChunkShardingSpec(0, ["rank:0/cpu", "rank:1/cpu"]), whole.shape)
        made.local_tensor().copy_(whole.chunk(2)[dist.get_rank()])
        return made

    def local(tensor):
        return tensor._local_tensor

    mesh = mesh_of(2)
    with Checkpointer(store, run) as ckpt:
        loaded = clears_and_resumes(ckpt, 1, lambda whole: nn.Parameter(spread(whole, mesh, [Split(0)])), local)
        assert isinstance(loaded, nn.Parameter) and loaded.requires_grad and torch.equal(loaded.full_tensor(), ROWS)
        clears_and_resumes(ckpt, 2, lambda whole: spread(whole, mesh, [Replicate()]), local)
        clears_and_resumes(ckpt, 3, in_chunks, lambda tensor: tensor.local_tensor())
        resumes_as_in_torch(ckpt, 4, sharded_job)


def test_an_object_may_clear_its_sharded_tensors(healthy):
    on_ranks(healthy, 2, clear_sharded_tensors, secrets.token_hex(8))


def test_on_a_device_it_gets_a_copy_or_the_restore_refuses(cuda, ckpt):
    cuda.peak = cuda.total  # A step needs all the memory, but none is running.
    clears_and_resumes(ckpt, 1, OnGpu, lambda tensor: tensor.hidden)
    cuda.is_fragmented, app = True, Clearing(OnGpu(-ROWS), lambda tensor: tensor.hidden)
    with pytest.raises(InvalidInputError, match=r"no room for a copy of 'app\.held'"):
        ckpt.restore({"app": app})
    assert not hasattr(app, "loaded")
    ckpt.restore({"app": (state := {"held": OnGpu(-ROWS)})})  # as the error advises
    assert torch.equal(state["held"].hidden, ROWS)


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
def test_dcp_load_warns_of_an_object_s_entries_that_no_rank_asks_for(healthy, ckpt, caplog):
    ckpt.commit(1, {"app": {"held": ROWS, "best": 0.5}, "other": 1})
    for app, warnings in ({"held": -ROWS}, 0), (Clearing(-ROWS, torch.clone), 1):
        dcp.load({"app": app}, storage_reader=StorageReader(healthy.store, ckpt.run, host=healthy.host("host-0")))
        assert caplog.text.count("'app.best' and 0 more were saved") == warnings


class Carrying:
    def __init__(self, hidden, then=lambda _: None):
        self.hidden, self.then = hidden, then

    def state_dict(self):
        return {"hidden": self.hidden}

    def load_state_dict(self, state):
        self.hidden = state["hidden"]
        self.then(self)


def test_what_an_object_has_loaded_is_neither_undone_nor_asked_for_again(ckpt):
    def load_the_weights(app):
        weights.data.copy_(app.hidden)
        app.state_dict = None

    ckpt.commit(1, {"app": Carrying(ROWS)})
    ckpt.restore({"app": Carrying(weights := -ROWS, load_the_weights)})
    assert torch.equal(weights, ROWS)


class Custom:
    def __init__(self, hidden, load, save=lambda hidden: hidden):
        self.start, self.hidden, self.load, self.save = hidden, hidden, load, save

    def state_dict(self):
        return {"hidden": self.save(self.hidden)}

    def load_state_dict(self, state):
        if (new := self.load(self, state["hidden"])) is not None:
            self.hidden = new


def same(value):
    return value


REPLACING = {  # How the object holds the rows, loads them and saves them.
    "moved": (same, lambda app, new: new.to(app.hidden).view(app.hidden.shape).clone(), torch.detach),
    "made alike": (same, lambda app, new: torch.empty_like(app.hidden).copy_(new), same),
    "tuple": (lambda rows: (rows,), lambda _, new: new, same),
    "list of views": (list, lambda _, new: new, same),
    "array": (torch.Tensor.numpy, lambda _, new: new.copy(), same),
    "saved as an array": (same, lambda _, new: torch.from_numpy(new), torch.Tensor.numpy),
    "PerRank": (same, lambda _, new: new.value, PerRank),
    "data": (torch.detach, lambda app, new: setattr(app.hidden, "data", new), same),
    "assigned": (same, lambda _, new: new, same),
    "read first": (same, lambda app, new: new + 0 * app.start, same),
    "tuple beside a tensor": (same, lambda _, new: new[0][0], lambda rows: [(rows,), rows.clone()]),
}


def through_dcp(folder, saved, fresh):
    dcp.save(saved, checkpoint_id=folder)
    dcp.load(fresh, checkpoint_id=folder)


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
@pytest.mark.parametrize("kind", REPLACING)
def test_a_constant_that_a_fresh_object_starts_from_is_overwritten_only_where_dcp_does(ckpt, tmp_path, kind):
    hold, *code = REPLACING[kind]
    ckpt.commit(1, saved := {"app": Custom(hold(ROWS.clone()), *code)})
    ckpt.restore({"app": (app := Custom(hold(ours := -ROWS), *code))})
    through_dcp(tmp_path, saved, {"app": Custom(hold(theirs := -ROWS), *code)})
    assert np.ravel([each.tolist() for each in app.hidden]).tolist() == ROWS.flatten().tolist()
    assert torch.equal(ours, theirs)


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
def test_a_teacher_from_whose_weights_an_optimizer_s_state_starts_is_overwritten_as_in_dcp(ckpt, tmp_path):
    def state(anchor):
        optimizer = torch.optim.SGD((model := nn.Linear(3, 5)).parameters())
        optimizer.state[model.weight]["anchor"] = anchor
        return {"model": model, "optimizer": optimizer}

    ckpt.commit(1, saved := state(ROWS))
    ckpt.restore(fresh := state(ours := -ROWS))
    through_dcp(tmp_path, saved, state(theirs := -ROWS))
    assert torch.equal(fresh["optimizer"].state[fresh["model"].weight]["anchor"], ROWS) and torch.equal(ours, theirs)


KEEPING = {
    "nothing": lambda *_: None,
    "reads the copy": lambda app, new: setattr(app, "total", new.sum()),
    "keeps the copy": lambda app, new: setattr(app, "last", new),
    "reads its own": lambda app, _: setattr(app, "total", sum(map(sum, app.hidden.tolist()))),
    "reads its own in a list": lambda app, _: setattr(app, "total", torch.cat(tensors=[app.hidden.data]).sum()),
    "takes a view of its own": lambda app, _: app.hidden.data,
}


@pytest.mark.parametrize("kind", KEEPING)
def test_an_object_that_was_written_for_dcp_finds_its_tensors_filled(ckpt, kind):
    ckpt.commit(1, {"app": Carrying(ROWS)})
    ckpt.restore({"app": (app := Custom(own := -ROWS, KEEPING[kind]))})
    assert torch.equal(own, ROWS) and getattr(app, "total", 120) == 120


def test_an_array_that_an_object_has_loaded_in_another_order_stays_so(ckpt):
    def reverse(app, new):
        app.hidden[:] = new[::-1]

    ckpt.commit(1, {"app": Carrying(np.arange(3))})
    ckpt.restore({"app": Custom(own := np.zeros(3, int), reverse)})
    assert own.tolist() == [2, 1, 0]


def test_a_module_s_tensors_are_filled_through_an_object_that_only_holds_them(ckpt):
    ckpt.commit(1, {"app": Carrying([ROWS[0], ROWS[1]])})
    model = nn.BatchNorm1d(3)
    ckpt.restore({"app": Carrying([model.weight.data, model.running_mean])})
    assert torch.equal(model.weight, ROWS[0]) and model.get_buffer("running_mean").tolist() == ROWS[1].tolist()


def test_an_array_that_an_object_clears_as_it_loads_stays_clear(ckpt):
    ckpt.commit(1, {"app": Carrying(np.arange(3))})
    ckpt.restore({"app": Custom(own := np.zeros(3, int), lambda app, _: app.hidden.fill(0))})
    assert not own.any()


def test_an_object_may_give_its_own_tensor_to_a_generator(ckpt):
    saved, fresh = (torch.Generator().manual_seed(seed) for seed in (1, 2))
    ckpt.commit(1, {"app": Carrying(saved.get_state())})
    ckpt.restore({"app": Custom(fresh.get_state(), lambda app, _: fresh.set_state(app.hidden))})
    assert torch.equal(fresh.get_state(), saved.get_state())


def test_a_tensor_that_the_loop_shares_with_an_object_is_filled_though_the_object_replaces_it(ckpt):
    ckpt.commit(1, {"app": Carrying(ROWS)})
    ckpt.restore({"app": Carrying(of_the_loop := -ROWS)})
    assert torch.equal(of_the_loop, ROWS)


def test_nothing_watches_the_calls_of_loading_code(ckpt):
    def load(_, new):
        assert not torch.overrides.has_torch_function(new)
        return copy.deepcopy(new)

    ckpt.commit(1, {"app": Carrying([ROWS])})
    ckpt.restore({"app": (app := Custom([-ROWS], load))})
    assert torch.equal(app.hidden[0], ROWS)
