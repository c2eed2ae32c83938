"""What `shardline.torch.Checkpointer` makes of a state, on one rank."""

import io
import secrets
import threading
from collections.abc import Callable, Iterator
from copy import deepcopy
from dataclasses import replace
from functools import partial
from typing import Any

import ml_dtypes
import numpy as np
import pytest
import torch
from harness import PATIENCE, Cluster
from hypothesis import given, settings
from hypothesis import strategies as st
from layouts import Case, cases
from torch import nn
from torch.distributed.checkpoint.state_dict import get_optimizer_state_dict
from torch.distributed.tensor import Shard as Split
from torch.distributed.tensor.placement_types import _StridedShard
from torch_ranks import Remote, is_identical, random_tensor

from shardline import InvalidInputError, Outcome, Shard
from shardline.torch import Checkpointer, PerRank
from shardline.torch.placements import place
from shardline.torch.tensors import OnDevice

DTYPES = [torch.bfloat16, torch.float8_e4m3fn, torch.float8_e5m2, torch.float64, torch.bool, torch.complex128]


@pytest.fixture
def ckpt(healthy: Cluster) -> Iterator[Checkpointer]:
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


def commit(ckpt: Checkpointer, state: Any, step: int = 1) -> None:
    assert ckpt.save(step, state).wait(PATIENCE) == Outcome("committed")


def trainer(seed: int, steps: int, optimizer: Callable[..., torch.optim.Optimizer] = torch.optim.AdamW) -> Any:
    torch.manual_seed(seed)
    model: Any = nn.Sequential(nn.Linear(6, 6), nn.BatchNorm1d(6), nn.Linear(6, 6), nn.Linear(6, 6))
    model[2].weight = model[0].weight
    model[3].requires_grad_(False)
    state = {"model": model, "optimizer": optimizer(model.parameters(), lr=0.1 + seed)}
    for _ in range(steps):
        train(state)
    return state


def train(state: Any) -> None:
    state["model"](random_tensor(0, (4, 6))).square().sum().backward()
    state["optimizer"].step()
    state["optimizer"].zero_grad()


def assert_same_trainer(left: Any, right: Any) -> None:
    mine, theirs = ([each["model"].state_dict(), each["optimizer"].state_dict()["state"]] for each in (left, right))
    torch.testing.assert_close(mine, theirs, rtol=0, atol=0)
    assert left["optimizer"].state_dict()["param_groups"] == right["optimizer"].state_dict()["param_groups"]


@pytest.mark.parametrize("home", [torch.Tensor.detach, Remote], ids=["host", "device"])
def test_tensors_of_any_type_and_strides(ckpt: Checkpointer, home: Any) -> None:
    def tensors(seed: int) -> dict[str, torch.Tensor]:
        shapes = {"scalar": (), "empty": (0, 3), "large": (300, 501)}
        made = {
            f"{name}-{dtype}": random_tensor(seed, shape, dtype) for name, shape in shapes.items() for dtype in DTYPES
        }
        return made | {"strided": random_tensor(seed, (40, 50, 60)).permute(2, 0, 1)[::2]}

    saved, restored = tensors(1), {name: tensor.zero_() for name, tensor in tensors(2).items()}
    commit(ckpt, {name: home(tensor) for name, tensor in saved.items()})
    assert ckpt.restore({name: home(tensor) for name, tensor in restored.items()}) == 1
    assert [name for name in saved if not is_identical(saved[name], restored[name])] == []


@settings(max_examples=15)
@given(cases(ranks_max=4))
def test_any_layout_on_devices_restores_any_other(healthy: Cluster, case: Case) -> None:
    """Even ranks save from a device and odd ones from the host, so copies also pass only if both are sampled alike."""

    def on_device(shard: Shard) -> Shard:
        items = torch.from_numpy(shard.data[..., None].view(np.uint8))
        data = OnDevice(Remote(items[..., 0]))
        data.dtype, data.itemsize, data._bytes = str(shard.data.dtype), shard.data.itemsize, Remote(items)
        return replace(shard, data=data)

    def is_forwards(shard: Shard) -> bool:  # torch has no negative strides
        return min(shard.data.strides, default=0) >= 0

    def moved(state: dict[str, list[Shard]]) -> dict[str, list[Shard]]:
        return {name: [on_device(each) if is_forwards(each) else each for each in state[name]] for name in state}

    run = secrets.token_hex(8)
    with healthy.launch(run, len(case.writers)) as job:
        outcome = job.save(1, lambda rank: case.writers[rank] if rank % 2 else moved(case.writers[rank]))
    assert outcome == Outcome("committed")
    with healthy.launch(run, len(case.readers), read_only=True) as job:
        job.each(lambda reader: reader.restore(moved(case.readers[reader.rank])))
    case.assert_readers_are_filled()


@given(st.integers(0, 40), st.lists(st.tuples(st.integers(1, 4), st.integers(1, 4)), min_size=1, max_size=3), st.data())
def test_boxes_are_where_torch_puts_them(length: int, cuts: list[tuple[int, int]], data: st.DataObject) -> None:
    placements: Any = [_StridedShard(0, split_factor=factor) if factor > 1 else Split(0) for _, factor in cuts]
    counts = [count for count, _ in cuts]
    coordinate = [data.draw(st.integers(0, count - 1)) for count in counts]
    held = torch.arange(length)
    for placement, count, position in zip(placements, counts, coordinate, strict=True):
        held = placement._split_tensor(held, count, with_padding=False)[0][position]
    boxes = place([length], placements, counts, coordinate).boxes
    assert [first + at for (first,), (part,) in boxes for at in range(part.stop - part.start)] == held.tolist()


def test_numpy_restores_what_torch_saved(healthy: Cluster, ckpt: Checkpointer) -> None:
    saved = random_tensor(1, (5, 7), torch.bfloat16)
    commit(ckpt, {"model": {"w": saved}, "epoch": 3})
    state: Any = {"model.w": np.zeros((5, 7), ml_dtypes.bfloat16), "epoch": None}
    with healthy.launch(ckpt.run, 1, read_only=True) as job:
        job.ranks[0].restore(state)
    assert (state["model.w"].astype(np.float32).tolist(), state["epoch"]) == (saved.float().tolist(), 3)


def test_values_keep_their_types(ckpt: Checkpointer) -> None:
    values = {
        "betas": (0.9, 0.95),
        7: {8: [1, (2,)]},
        "of torch": [torch.Size([2, 3]), torch.int8, torch.device("cpu")],
    }
    hidden, rng = (random_tensor(1, (3,)), 5), torch.manual_seed(4).get_state()
    commit(ckpt, {**values, "file": io.BytesIO(b"abc"), "hidden": hidden, "rng": PerRank({"cpu": rng})})
    place_for_hidden = torch.zeros(3)
    state: Any = {"betas": 0, 7: {8: []}, "of torch": [], "file": None, "hidden": (place_for_hidden, 0)}
    ckpt.restore(state := state | {"rng": PerRank(None)})
    assert repr({key: state[key] for key in values}) == repr(values)
    assert (state["file"].read(), state["hidden"][1]) == (b"abc", 5)
    assert is_identical(place_for_hidden, hidden[0])
    assert is_identical(state["rng"].value["cpu"], rng)


@pytest.mark.parametrize(
    "value",
    [object(), nn.functional.relu, torch.empty(2, device="meta"), torch.eye(2).to_sparse(), PerRank([object()])],
    ids=["object", "function", "meta", "sparse", "per rank"],
)
def test_what_cannot_be_stored_is_refused_by_name(ckpt: Checkpointer, value: object) -> None:
    with pytest.raises(InvalidInputError, match=r"'outer\.inner'"):
        ckpt.save(1, {"outer": {"inner": value}})
    commit(ckpt, {"fine": 1}, step=2)


@pytest.mark.parametrize(
    "optimizer", [torch.optim.AdamW, torch.optim.Adafactor, partial(torch.optim.SGD, momentum=0.9)]
)
def test_a_fresh_optimizer_gets_its_state_and_trains_on_alike(ckpt: Checkpointer, optimizer: Any) -> None:
    old, new = trainer(0, 3, optimizer), trainer(1, 0, optimizer)
    commit(ckpt, old)
    assert ckpt.restore(new) == 1
    assert_same_trainer(old, new)
    for state in (old, new):
        train(state)
    assert_same_trainer(old, new)


def test_a_fresh_optimizer_s_dict_is_refused_where_it_would_restore_nothing(ckpt: Checkpointer) -> None:
    commit(ckpt, {"optimizer": trainer(0, 1)["optimizer"].state_dict()})
    with pytest.raises(InvalidInputError, match=r"'optimizer\.state' is empty, so 'optimizer\.state\.0\.exp_avg'"):
        ckpt.restore({"optimizer": trainer(1, 0)["optimizer"].state_dict()})


def test_with_no_checkpoint_nothing_is_asked_of_the_state(ckpt: Checkpointer) -> None:
    class Touchy:
        def state_dict(self) -> None:
            raise AssertionError("as `get_state_dict`, this would take an optimizer step")

        load_state_dict = state_dict

    assert ckpt.restore({"app": Touchy(), "loader": PerRank(Touchy())}) is None


def test_the_optimizer_waits_for_an_overlapped_copy(ckpt: Checkpointer, monkeypatch: pytest.MonkeyPatch) -> None:
    state, expected = trainer(0, 2), trainer(0, 2)
    held = threading.Event()

    def hold() -> None:  # the copy can begin only once somebody waits for it
        held.wait(PATIENCE)

    def let_go_and_wait() -> None:
        held.set()
        Checkpointer.wait_staged(ckpt)

    ckpt._copy_thread.run(hold)
    monkeypatch.setattr(ckpt, "wait_staged", let_go_and_wait)
    ckpt.wait_before_step(state["optimizer"])
    save = ckpt.save(1, state, overlap=True)
    train(state)  # its forward pass changes the batch norm's buffers
    assert save.wait(PATIENCE) == Outcome("committed")
    ckpt.restore(restored := trainer(1, 0))
    assert_same_trainer(restored, expected)


def test_an_optimizer_goes_back_to_before_a_parameter_had_state(ckpt: Checkpointer) -> None:
    old, new = trainer(0, 2), trainer(0, 2)
    commit(ckpt, old)
    new["model"][3].requires_grad_(True)
    train(new)
    ckpt.restore(new)
    assert_same_trainer(old, new)


def test_an_optimizer_gets_the_keys_that_a_scheduler_added_to_its_groups(ckpt: Checkpointer) -> None:
    old, new = trainer(0, 2), trainer(1, 0)
    torch.optim.lr_scheduler.StepLR(old["optimizer"], 5)
    commit(ckpt, old)
    ckpt.restore(new)
    assert_same_trainer(old, new)


def test_an_optimizer_refuses_state_that_was_saved_by_the_parameters_names(ckpt: Checkpointer) -> None:
    model = nn.Linear(2, 2)
    commit(ckpt, {"optimizer": get_optimizer_state_dict(model, torch.optim.AdamW(model.parameters()))})
    with pytest.raises(InvalidInputError, match=r"no place for 'optimizer\.state\.bias\.exp_avg'"):
        ckpt.restore({"optimizer": torch.optim.AdamW(model.parameters())})


class Holder:
    def __init__(self, **state: Any) -> None:
        self.state = state

    def state_dict(self) -> Any:
        return self.state

    def load_state_dict(self, state: Any) -> None:
        self.state = state


@pytest.mark.parametrize(("saved", "fresh"), [({3: torch.ones(2)}, {}), ([torch.ones(2)] * 2, [torch.zeros(2)])])
def test_an_object_with_an_empty_dict_or_a_shorter_list_is_refused(ckpt: Checkpointer, saved: Any, fresh: Any) -> None:
    commit(ckpt, {"app": Holder(count=1, seen=saved)})
    with pytest.raises(InvalidInputError, match=r"no place for 'app\.seen\.[13]'"):
        ckpt.restore({"app": Holder(count=0, seen=fresh)})
    assert ckpt.restore({"app": {"count": 0, "seen": fresh}}) == 1  # plain dicts can ask for any subset


def test_an_object_s_empty_list_does_not_pass_for_a_tensor(ckpt: Checkpointer) -> None:
    commit(ckpt, {"app": Holder(seen=torch.ones(2), unseen=[])})
    with pytest.raises(InvalidInputError, match=r"'app\.seen' was saved as float32"):
        ckpt.restore({"app": Holder(seen=[], unseen=[])})
    assert ckpt.restore({"app": Holder(seen=torch.zeros(2), unseen=[])}) == 1


def test_an_object_with_fewer_keys_is_warned_of(ckpt: Checkpointer, caplog: pytest.LogCaptureFixture) -> None:
    commit(ckpt, {"app": Holder(count=1, best=torch.ones(2))})
    ckpt.restore({"app": Holder(count=0, best=torch.zeros(2))})
    assert not caplog.text
    ckpt.restore({"app": (app := Holder(count=0))})
    assert app.state == {"count": 1}
    assert "'app.best'" in caplog.text


HISTORY = [{"loss": 2.0, 3: {"seen": [{"a": 1}], "none": {}}}, {"loss": 1.0}]
OTHER_HISTORIES = [[], [{"loss": 0.0}], [{"loss": 0.0}] * 3, [{}, {"other": 0}], [[{"loss": 0.0}]], None]


@pytest.mark.parametrize("saved", [HISTORY, [HISTORY, [HISTORY]], []], ids=["flat", "nested", "empty"])
def test_a_list_of_plain_dicts_comes_back_whole(healthy: Cluster, ckpt: Checkpointer, saved: Any) -> None:
    commit(ckpt, {"history": saved, "app": Holder(history=saved)})
    with healthy.launch(ckpt.run, 1, read_only=True) as job:
        for fresh in OTHER_HISTORIES:
            ckpt.restore(state := {"history": deepcopy(fresh), "app": (app := Holder(history=deepcopy(fresh)))})
            job.ranks[0].restore(of_numpy := {"history": deepcopy(fresh)})
            assert [state["history"], app.state["history"], of_numpy["history"]] == [saved] * 3


def test_a_list_that_was_saved_entry_by_entry_is_not_cut_short(ckpt: Checkpointer) -> None:
    """DCP saves a list of dicts under these names, and so did earlier versions."""
    commit(ckpt, {"history.0.loss": 2.0, "history.1.loss": 1.0})
    ckpt.restore(state := {"history": [{"loss": 0.0}, {"loss": 0.0}]})
    assert state["history"] == [{"loss": 2.0}, {"loss": 1.0}]
    with pytest.raises(InvalidInputError, match=r"no place for 'history\.1\.loss'"):
        ckpt.restore({"history": [{"loss": 0.0}]})


@pytest.mark.parametrize(
    ("saved", "fresh"), [({1: 0.5}, {}), ([{"loss": torch.ones(())}] * 2, [{"loss": torch.ones(())}])]
)
def test_an_empty_dict_or_a_shorter_list_of_tensors_is_warned_of(
    ckpt: Checkpointer, caplog: pytest.LogCaptureFixture, saved: Any, fresh: Any
) -> None:
    commit(ckpt, {"seen": saved})
    ckpt.restore({"seen": saved})
    assert not caplog.text
    ckpt.restore({"seen": fresh})
    assert "'seen.1" in caplog.text
