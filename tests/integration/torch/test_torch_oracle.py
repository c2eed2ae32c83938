"""On the same ranks, a job goes on bit for bit as after `torch.save`, `torch.load` and `load_state_dict`."""

import copy
import enum
import random
import secrets
from collections import Counter, OrderedDict, UserDict, defaultdict, deque
from functools import partial

import numpy as np
import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from harness import PATIENCE
from torch import nn, optim
from torch.distributed.checkpoint.state_dict import StateDictOptions, get_state_dict, set_state_dict
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor, distribute_tensor
from torch.nn.parallel import DistributedDataParallel
from torch.optim import lr_scheduler, swa_utils
from torch_ranks import has_torch, on_ranks

from integration.torch.oracle import portrait, resumes_as_in_torch, through_torch
from shardline import InvalidInputError, NotFoundError
from shardline.torch import Checkpointer, PerRank, StorageReader

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::DeprecationWarning")


@pytest.fixture
def ckpt(healthy):
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


class Holder:
    def __init__(self, state):
        self.state = state

    def state_dict(self):
        return self.state

    def load_state_dict(self, state):
        self.state = state


KEYS = ["a", "b", "c.d", "", "_extra_state", "state", 0, 7, True, 2.5, None, (1, "x"), b"k", torch.float16]
MAPPINGS = [dict, dict, OrderedDict, Counter, partial(defaultdict, list)]
VALUES = [None, 0, 1.5, -0.0, "text", b"\0", 1 << 70, [], (), [1, [2]], {3}, deque([1], 4), np.float32(2), torch.int8]


def random_tree(draw, depth, pool, own):
    """`own` makes the plain values, which may differ by rank. `pool` has the parts that may appear again."""
    kind = draw.choice(["dict", "dict", "dict", "list", "tensor", "value", "again", "tuple"][0 if depth else 4 :])
    if kind == "again" and pool:
        return draw.choice(pool)
    if kind == "dict":
        keys = draw.sample(KEYS, draw.randrange(5))
        return draw.choice(MAPPINGS)({key: random_tree(draw, depth - 1, pool, own) for key in keys})
    if kind == "list":
        return [random_tree(draw, depth - 1, pool, own) for _ in range(draw.randrange(4))]
    if kind in ("value", "again"):
        return copy.deepcopy(own.choice(VALUES))
    shape = [draw.randrange(4) for _ in range(draw.randrange(4))]
    tensor = torch.rand(shape, generator=torch.Generator().manual_seed(draw.randrange(99))).mul(9)
    tensor = tensor.to(draw.choice([torch.float32, torch.int64])).permute(draw.sample(range(len(shape)), len(shape)))
    leaf = draw.choice([tensor, tensor, nn.Parameter(tensor.float()), tensor.numpy().copy(draw.choice("CF"))])
    if kind == "tuple":
        return tensor, 1
    pool.append(leaf)
    return leaf


def restore_random_trees(store, run):
    def trees(seed, own):
        return {
            f"{n}": Holder(random_tree(random.Random(f"{seed} {n}"), 3, [], own)) for n in range(seed % 2 * 80 + 20)
        }

    with Checkpointer(store, run) as ckpt:
        for seed in range(6):
            ckpt.commit(seed, saved := trees(seed, random.Random(ckpt.rank)))
            expected = {name: portrait(through_torch(each.state)) for name, each in saved.items()}
            for fresh in (trees(seed + 100, random.Random(9)), {name: Holder(None) for name in saved}, saved):
                ckpt.restore(fresh, unexpected="raise")
                for name in saved:
                    assert portrait(fresh[name].state) == expected[name], (seed, name)


def test_an_object_gets_its_rank_s_tree_whatever_it_holds_now(healthy):
    on_ranks(healthy, 2, restore_random_trees, secrets.token_hex(8))


def net():
    return nn.Sequential(nn.Linear(4, 6), nn.Tanh(), nn.Linear(6, 6), nn.Linear(6, 2))


def job(model, optimizer, after_step=lambda loss: None, **others):
    def step(number):
        def closure():
            optimizer.zero_grad()
            batch = torch.randn(8, 4, generator=torch.Generator().manual_seed(number))
            (loss := (model(batch) - 1).square().mean()).backward()
            return loss

        loss = closure().item()
        optimizer.step(closure) if isinstance(optimizer, optim.LBFGS) else optimizer.step()
        after_step(loss)
        optimizer.zero_grad()
        return loss

    return {"model": model, "optimizer": optimizer, **others}, step


class Both(optim.Optimizer):
    """It holds two others, and nests their states."""

    def __init__(self, parameters):
        super().__init__(parameters := list(parameters), {})
        matrices, rest = ([each for each in parameters if each.ndim == ndim] for ndim in (2, 1))
        self.parts = [optim.RMSprop(matrices), optim.AdamW(rest)]

    def step(self):
        for part in self.parts:
            part.step()

    def state_dict(self):
        return [part.state_dict() for part in self.parts]

    def load_state_dict(self, states):
        for part, state in zip(self.parts, states, strict=True):
            part.load_state_dict(state)


class CountsInItsGroups(optim.SGD):
    def step(self):
        (group,) = self.param_groups
        group["count"] = group.get("count", 0) + 1
        group["lr"] = 0.1 / group["count"]
        super().step()


OPTIMIZERS = [
    *(
        getattr(optim, name)
        for name in ["ASGD", "Adadelta", "Adafactor", "Adagrad", "Adamax", "NAdam", "RAdam", "Rprop"]
    ),
    partial(optim.Adam, amsgrad=True, fused=True),
    lambda parameters: optim.AdamW([{"params": [each]} for each in parameters], torch.tensor(0.01)),
    partial(optim.RMSprop, centered=True, momentum=0.5),
    partial(optim.LBFGS, max_iter=2, history_size=4),
    *[lambda parameters: optim.Muon([each for each in parameters if each.ndim == 2])] * hasattr(optim, "Muon"),
    Both,
    CountsInItsGroups,
]


@pytest.mark.parametrize("steps", [0, 3])
def test_optimizers(ckpt, steps):
    for number, kind in enumerate(OPTIMIZERS):
        resumes_as_in_torch(ckpt, number, lambda kind=kind: job(model := net(), kind(model.parameters())), steps)


SCHEDULERS = [
    partial(lr_scheduler.MultiStepLR, milestones=[2, 4, 4]),
    partial(lr_scheduler.LambdaLR, lr_lambda=lambda step: 1 / (step + 1)),
    partial(lr_scheduler.OneCycleLR, max_lr=0.1, total_steps=20),
    partial(lr_scheduler.CyclicLR, base_lr=0.01, max_lr=0.1, step_size_up=2),
    partial(lr_scheduler.CosineAnnealingWarmRestarts, T_0=2),
    partial(lr_scheduler.ReduceLROnPlateau, mode="max", patience=1),
    partial(swa_utils.SWALR, swa_lr=0.05),
    lambda each: lr_scheduler.SequentialLR(
        each, [lr_scheduler.LinearLR(each), lr_scheduler.MultiStepLR(each, [2])], [2]
    ),
    lambda each: lr_scheduler.ChainedScheduler([lr_scheduler.ConstantLR(each), lr_scheduler.ExponentialLR(each, 0.9)]),
]


@pytest.mark.parametrize("rate", [float, torch.tensor])
def test_schedulers(ckpt, rate):
    def build(kind):
        scheduler = kind(optimizer := optim.Adam((model := net()).parameters(), rate(0.1)))
        takes_loss = isinstance(scheduler, lr_scheduler.ReduceLROnPlateau)
        return job(model, optimizer, lambda loss: scheduler.step(*[loss] * takes_loss), scheduler=scheduler)

    # Before 2.10, chained schedulers share one constant tensor for their base rate. A restore gives each an equal one.
    for number, kind in enumerate(SCHEDULERS if rate is float or has_torch(2, 10) else SCHEDULERS[:-1]):
        resumes_as_in_torch(ckpt, number, partial(build, kind))


def averaged():
    ema = swa_utils.AveragedModel(model := net(), multi_avg_fn=swa_utils.get_ema_multi_avg_fn(0.5))
    return job(model, optim.AdamW(model.parameters()), lambda _: ema.update_parameters(model), ema=ema)


def scaled():
    scaler, optimizer = torch.amp.GradScaler("cpu", growth_interval=2), optim.AdamW((model := net()).parameters())

    def step(_):
        scaler.scale(model(torch.ones(4)).sum()).backward()
        scaler.step(optimizer)
        scaler.update()
        optimizer.zero_grad()

    return {"model": model, "optimizer": optimizer, "scaler": scaler}, step


def with_best_weights():
    best = Holder((model := net()).state_dict())  # At first these are the model's own tensors.

    def after_step(_):
        if optimizer.state[model[0].bias]["step"] == 1:
            best.state = copy.deepcopy(model.state_dict())

    return job(model, optimizer := optim.AdamW(model.parameters()), after_step, best=best)


class GainsBuffers(nn.Module):
    def forward(self, batch):
        self.register_buffer("mean", getattr(self, "mean", 0) + batch.detach().mean(0))
        return batch - self.mean

    def _load_from_state_dict(self, state, prefix, metadata, *_):
        self.register_buffer("mean", state[f"{prefix}mean"] * metadata["version"])


def with_a_module_that_loads_by_itself():
    return job(model := torch.compile(net().append(GainsBuffers()), backend="eager"), optim.SGD(model.parameters()))


def with_a_lazy_average(wrap=lambda model: model):
    def after_step(_):
        for name, weight in model.named_parameters():
            ema.state[name] = ema.state.get(name, 0) * 0.5 + weight.detach()

    return job(model := wrap(net()), Both(model.parameters()), after_step, ema=(ema := Holder({})))


class App:
    """The idiom of DCP's tutorial."""

    def __init__(self, model, optimizer):
        self.parts = model, optimizer

    def state_dict(self):
        return dict(zip(("model", "optim"), get_state_dict(*self.parts), strict=True))

    def load_state_dict(self, state):
        set_state_dict(*self.parts, model_state_dict=state["model"], optim_state_dict=state["optim"])


def as_in_dcp_s_tutorial(wrap=lambda model: model):
    state, step = job(model := wrap(net()), optim.AdamW(model.parameters()))
    return {"app": App(**state)}, step


def test_wrappers_and_companions(ckpt):
    builds = averaged, scaled, with_best_weights, with_a_module_that_loads_by_itself, with_a_lazy_average
    with torch.compiler.set_stance("force_eager"):
        for number, build in enumerate([*builds, as_in_dcp_s_tutorial]):
            resumes_as_in_torch(ckpt, number, build)


class Preconditioned(optim.Optimizer):
    """It has a whole matrix of a weight's shape, a sharded column, and a moment in another memory layout."""

    def __init__(self, parameters):
        super().__init__([each for each in parameters if each.ndim == 2], {})

    @torch.no_grad()
    def step(self):
        for weight in self.param_groups[0]["params"]:
            state, whole = self.state[weight], weight.grad.full_tensor()
            left = state.setdefault("left", torch.eye(len(whole)).T).add_(whole @ whole.T)
            rows = state.setdefault("rows", torch.zeros_like(weight[:, :1])).add_(weight.grad.square().mean(1, True))
            direction = distribute_tensor(
                torch.linalg.solve(left, whole).contiguous(), weight.device_mesh, weight.placements
            )
            weight.sub_(direction / (rows + 1), alpha=0.1)


def preconditioned(wrap):
    return job(model := wrap(net()), Preconditioned(model.parameters()))


def plain(wrap):
    return job(model := wrap(net()), optim.AdamW(model.parameters()))


def stage_of_a_pipeline():
    model = nn.Sequential(OrderedDict({f"layer{dist.get_rank()}": net()}))
    scheduler = lr_scheduler.CosineAnnealingLR(optimizer := optim.Adam(model.parameters(), 0.1 + dist.get_rank()), 4)
    return job(model, optimizer, lambda _: scheduler.step(), scheduler=scheduler)


SHARDED = plain, with_a_lazy_average, as_in_dcp_s_tutorial, preconditioned


def train_on_two_ranks(store, run):
    with Checkpointer(store, f"{run}-oracle") as ckpt:
        for number, build in enumerate([stage_of_a_pipeline, *(partial(each, fully_shard) for each in SHARDED)]):
            resumes_as_in_torch(ckpt, number, build)
    with Checkpointer(store, run, keep_last=9) as ckpt:
        losses = []
        for number, (state, step) in enumerate([*(each(fully_shard) for each in SHARDED), plain(compiled_ddp)]):
            with torch.compiler.set_stance("force_eager"):
                step(0)
                ckpt.commit(number, state)
                losses.append([step(1), step(2), step(3)])
        assert "model.0.weight" in ckpt.describe().tensors
        ckpt.restore({"ema": (alone := Holder({}))}, 1)
        assert {type(each) for each in alone.state.values()} == {DTensor}
    return losses


def compiled_ddp(model):
    return torch.compile(DistributedDataParallel(model), backend="eager")


def resume_on_four_ranks(store, run):
    meshes = init_device_mesh("cpu", (4,)), init_device_mesh("cpu", (2, 2), mesh_dim_names=("copies", "shards"))
    cases = [
        (number, build, partial(fully_shard, mesh=mesh))
        for number, build in enumerate([*SHARDED, plain])
        for mesh in meshes
    ]
    cases += [(number, SHARDED[number], DistributedDataParallel) for number in (0, 2)] + [
        (1, SHARDED[1], lambda model: model)
    ]
    losses = []
    with Checkpointer(store, run, read_only=True) as ckpt:
        for number, build, wrap in cases:
            state, step = build(wrap)
            ckpt.restore(state, number)
            losses.append((number, [step(1), step(2), step(3)]))
    return losses


@pytest.mark.skipif(has_torch(2, 7) and not has_torch(2, 9), reason="Gloo sums the gradients that FSDP would average.")
def test_sharded_jobs_resume_on_the_same_ranks_and_on_other_layouts(healthy):
    expected, _ = on_ranks(healthy, 2, train_on_two_ranks, run := secrets.token_hex(8))
    for number, losses in on_ranks(healthy, 4, resume_on_four_ranks, run)[0]:
        assert losses == pytest.approx(expected[number], rel=1e-4), number


def compiled_layers(model):
    return nn.Sequential(*(torch.compile(each, backend="eager") for each in model))


WRAPPERS = [lambda model: model, partial(torch.compile, backend="eager"), compiled_layers, nn.DataParallel]


@pytest.mark.parametrize("leaks", [False, True], ids=["module", "state_dict"])
@torch.compiler.set_stance("force_eager")
def test_a_job_resumes_with_other_wrappers(healthy, ckpt, leaks, caplog):
    for number, before in enumerate(WRAPPERS):
        old, step = plain(before)
        step(0)
        ckpt.commit(number, old | {"model": old["model"].state_dict()} if leaks else old)
        assert leaks or "optimizer.state.model.0.bias.exp_avg" in ckpt.describe().tensors
        expected = [step(1), step(2)]
        for after in WRAPPERS:
            new, step = plain(after)
            ckpt.restore(new, unexpected="raise")
            assert [step(1), step(2)] == expected
        reader = StorageReader(healthy.store, ckpt.run, host=healthy.host("host-0"))
        dcp.load({"model": (loaded := nn.DataParallel(net()))}, storage_reader=reader)
        ckpt.restore({"model": (restored := net())})
        assert portrait(loaded.module.state_dict()) == portrait(restored.state_dict())
    assert "no place" not in caplog.text


@pytest.mark.parametrize("is_flattened", [False, True])
@pytest.mark.parametrize("has_tree", [False, True])
def test_an_optimizer_takes_what_get_state_dict_gave(ckpt, is_flattened, has_tree, caplog):
    (old, step), (new, step_again) = plain(WRAPPERS[0]), plain(WRAPPERS[0])
    step(0)
    options = StateDictOptions(flatten_optimizer_state_dict=is_flattened)
    ckpt.stores_tree = has_tree
    ckpt.commit(1, dict(zip(old, get_state_dict(*old.values(), options=options), strict=True)))
    new["optimizer"].param_groups[0].update(lr=5, params=new["optimizer"].param_groups[0]["params"][::-1])
    ckpt.restore(new, unexpected="raise")
    assert ([step(1), step(2)], caplog.text) == ([step_again(1), step_again(2)], "")


@pytest.mark.parametrize("has_tree", [False, True])
def test_bare_state_dicts_resume(ckpt, has_tree):
    ckpt.stores_tree = has_tree
    for number, kind in enumerate([optim.AdamW, Both, CountsInItsGroups]):
        (old, step), (new, step_again) = (job(model, kind(model.parameters())) for model in (net(), net()))
        step(0)
        ckpt.commit(number, {name: each.state_dict() for name, each in old.items()})
        ckpt.restore(bare := {name: each.state_dict() for name, each in new.items()})
        for name, each in new.items():
            each.load_state_dict(bare[name])
        assert [step(1), step(2)] == [step_again(1), step_again(2)]


def test_a_tied_weight_needs_only_one_of_its_names(ckpt):
    ckpt.commit(1, {"model.embed.weight": (table := torch.randn(9, 4))})
    model = nn.ModuleDict({"embed": nn.Embedding(9, 4), "head": nn.Linear(4, 9, bias=False)})
    with pytest.raises(NotFoundError, match=r"'model\.head\.weight'"):
        ckpt.restore({"model": model})
    model.head.weight = model.embed.weight
    for entry in (model, model.state_dict()):
        nn.init.zeros_(model.head.weight)
        ckpt.restore({"model": entry})
        assert model.head.weight.equal(table)


@pytest.mark.parametrize(
    "state",
    [{enum.Enum("Phase", "warm").warm: 1}, {torch.ones(1): 1}, {"0": 1, 0: {"a": 2}}, {"a.b": {}, "a": {"b": {}}}],
    ids=["enum", "tensor", "number", "dot"],
)
def test_an_object_s_keys_that_could_not_come_back_are_refused_at_the_save(ckpt, state):
    with pytest.raises(InvalidInputError, match=r"'app\.seen"):
        ckpt.save(1, {"app": Holder({"seen": state})})


def test_a_mapping_of_another_class_takes_that_from_the_fresh_state(ckpt, caplog):
    ckpt.commit(1, {"app": Holder({"user": UserDict({1: 2}), "counts": defaultdict(lambda: 5, a=1)})})
    ckpt.restore({"app": (app := Holder({"user": UserDict(), "counts": defaultdict(lambda: 5)}))})
    assert (type(app.state["user"]), app.state["counts"]["b"], caplog.text) == (UserDict, 5, "")
    ckpt.restore({"app": (empty := Holder({}))})
    assert empty.state == {"user": {1: 2}, "counts": {"a": 1}} and "'app.user' was a UserDict" in caplog.text


def test_each_change_of_form_between_two_saves_is_in_the_second(ckpt):
    one, square = torch.ones(2), torch.ones(2, 2)
    states = [
        {1: 0},
        {True: 0},
        {"True": 0},
        Counter({"True": 0}),
        {"a": {}},
        {"a": defaultdict(int)},
        {"a": defaultdict(list)},
    ]
    states += [{"a": one, "b": one}, {"a": one, "b": one + 0}, {"b": one, "a": one + 0}, {0: one}, [one], [one.numpy()]]
    states += [[square], [square.T], [nn.Parameter(square.T)], [nn.Parameter(square.T, requires_grad=False)]]
    for number, state in enumerate(states):
        ckpt.commit(number, {"app": Holder(state)})
        ckpt.restore({"app": (app := Holder(None))})
        assert portrait(app.state) == portrait(state)


@pytest.mark.parametrize("wrap", [lambda optimizer: optimizer, PerRank], ids=["by position", "PerRank"])
def test_a_cast_spares_an_optimizer_s_float32_state_and_the_bound_of_its_deque(ckpt, wrap):
    old, new = (optim.SGD([torch.ones(2, dtype=dtype)]) for dtype in (torch.bfloat16, torch.float16))
    (before,), (after,) = (each.param_groups[0]["params"] for each in (old, new))
    old.state[before] = {"moment": before * 2, "master": torch.full((2,), 1.0001), "seen": deque([1], 3)}
    ckpt.commit(1, {"w": before, "optimizer": wrap(old.state_dict())})
    ckpt.restore({"w": after, "optimizer": wrap(new)}, cast=True)
    assert portrait(new.state[after]) == portrait(old.state[before] | {"moment": after * 2})


class Ring:
    """It gives its rows from the oldest on, and loads them from the top."""

    def __init__(self, zeros, kind):
        self.rows, self.next, self.kind = zeros((3, 2)), 0, kind

    def add(self, number):
        self.rows[self.next], self.next = number + 1, (self.next + 1) % 3

    def state_dict(self):
        return self.kind(self.rows[(self.next + each) % 3] for each in range(3))

    def load_state_dict(self, rows):
        self.rows[:], self.next = 0, 0
        for number, row in enumerate(rows):
            self.rows[number] = row


class Resetting(nn.Linear):
    def load_state_dict(self, state):
        self.reset_parameters()
        super().load_state_dict(state)


class Summing(nn.Identity):
    def __init__(self):
        super().__init__()
        self.total = torch.zeros(2)

    def forward(self, batch):
        return batch + self.total.add_(batch.detach().sum(0))

    def get_extra_state(self):
        return {"total": self.total}

    def set_extra_state(self, state):
        self.total.zero_().add_(state["total"])


def test_an_object_may_clear_or_reorder_its_tensors_while_it_loads(ckpt):
    def ring(*arguments):
        return {"ring": (ring := Ring(*arguments))}, ring.add

    def with_its_optimizer(model):
        return job(model, optim.Adam(model.parameters()))

    builds = [partial(ring, zeros, kind) for zeros in (torch.zeros, np.zeros) for kind in (list, tuple)]
    builds += [lambda: with_its_optimizer(Resetting(4, 2)), lambda: with_its_optimizer(net().append(Summing()))]
    for number, build in enumerate(builds):
        resumes_as_in_torch(ckpt, number, build)


def test_an_object_that_was_written_for_dcp_need_not_load_its_tensors(ckpt):
    ckpt.commit(1, {"app": Holder({"total": torch.ones(2)})})
    (app := Holder({"total": torch.zeros(2)})).load_state_dict = lambda state: None
    ckpt.restore({"app": app})
    assert app.state["total"].tolist() == [1, 1]


@pytest.mark.parametrize("state", [1, {"a": 1}])
def test_an_object_within_another_needs_a_place(ckpt, state):
    ckpt.commit(1, {"app": Holder({"inner": Holder(state)})})
    with pytest.raises(NotFoundError, match=r"'app\.inner' was saved with an object"):
        ckpt.restore({"app": Holder({"inner": None})})


class Dotted(dict):
    __getattr__ = dict.__getitem__


def test_what_programs_often_keep_beside_their_weights(ckpt):
    def kept(number):
        loss = nn.Parameter(torch.ones(())) * number
        return Holder({"options": Dotted(rate=number), "torch": torch.__version__, "loss": loss, "last": (loss * 2,)})

    ckpt.commit(1, {"app": kept(1)})
    ckpt.restore({"app": (app := kept(2))})
    assert portrait(app.state) == portrait(kept(1).state)
