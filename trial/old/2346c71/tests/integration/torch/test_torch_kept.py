"""A save reuses what the one before worked out. That must never give a stale byte, nor keep the trainer's memory."""

import gc
import secrets
import threading
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import pytest
import torch
from harness import PATIENCE, Cluster
from torch import nn
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor, Partial, Replicate, Shard
from torch_ranks import is_identical, mesh_of, on_ranks, random_tensor, spread

from integration.torch.test_torch_overlap import assert_failed_for, save_around
from shardline import InvalidInputError, Outcome
from shardline.torch import Checkpointer, overlap, tensors


@pytest.fixture(params=["on the host", "by torch"])
def ckpt(healthy: Cluster, request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Iterator[Checkpointer]:
    """Copied by torch, plain tensors take the path that they take on an accelerator."""
    if request.param == "by torch":
        monkeypatch.setattr(tensors, "is_on_host", lambda tensor: False)
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


def move_storage(state: Any) -> None:
    """As FSDP and offloading do. Another tensor takes the old memory, so that the address changes."""
    size = (storage := state["w"].untyped_storage()).nbytes()
    storage.resize_(0)
    state["in the old memory"] = torch.zeros(size, dtype=torch.uint8)
    storage.resize_(size)
    state["w"].copy_(random_tensor(3, (8, 8)))


CHANGES: dict[str, Callable[[Any], object]] = {
    "values": lambda state: state["w"].add_(1),
    "tensor": lambda state: state.update(w=random_tensor(2, (2, 8, 8))[0]),
    "storage": lambda state: setattr(state["w"], "data", random_tensor(2, (2, 8, 8))[0]),
    "address": move_storage,
    "offset": lambda state: state["w"].as_strided_((8, 8), (8, 1), 64),
    "shape": lambda state: state["w"].as_strided_((9, 8), (8, 1)),
    "strides": lambda state: state["w"].t_(),
    "dtype": lambda state: state.update(w=state["w"].view(torch.int32)),
    "swapped": lambda state: torch.utils.swap_tensors(state["w"], state["v"]),
    "key": lambda state: state.update(x=state.pop("w")),
    "plain value": lambda state: state.update(note="after"),
    "now plain": lambda state: state.update(w=3),
}


@pytest.mark.parametrize("way", ["blocking", "cloned", "watched"])
def test_any_change_between_two_saves_is_in_the_second(
    ckpt: Checkpointer, monkeypatch: pytest.MonkeyPatch, way: str
) -> None:
    if way == "watched":
        monkeypatch.setattr(overlap, "UNKNOWN_BYTES_MAX", 0)
    for number, (what, change) in enumerate(CHANGES.items()):
        state: Any = {name: random_tensor(ord(name), (2, 8, 8))[0].detach() for name in "vw"} | {"note": "before"}
        assert ckpt.save(2 * number, state, overlap=way != "blocking").wait(PATIENCE) == Outcome("committed")
        ckpt._copy_thread.finish()
        change(state)
        assert ckpt.save(2 * number + 1, state, overlap=way != "blocking").wait(PATIENCE) == Outcome("committed")
        are_tensors = {name for name in state if isinstance(state[name], torch.Tensor)}
        restored = {name: torch.zeros_like(state[name]) if name in are_tensors else None for name in state}
        ckpt.restore(restored)
        assert all(is_identical(restored[name], state[name]) for name in are_tensors), what  # type: ignore[arg-type]
        assert all(restored[name] == state[name] for name in state.keys() - are_tensors), what


def test_what_cannot_be_saved_is_refused_after_a_good_save_too(ckpt: Checkpointer) -> None:
    good = torch.ones(4, dtype=torch.complex64)
    freed = good.clone()
    for step, bad in enumerate([good.conj(), good._neg_view(), good.to("meta"), good.to_sparse(), freed]):
        assert ckpt.save(step, {"w": freed if bad is freed else good}).wait(PATIENCE) == Outcome("committed")
        if bad is freed:
            freed.untyped_storage().resize_(0)
        with pytest.raises(InvalidInputError, match="'w'"):
            ckpt.save(100 + step, {"w": bad})


def place_the_same_memory_anew(store: str, run: str) -> None:
    mesh, local = mesh_of(2, 2), random_tensor(torch.distributed.get_rank(), (2, 2))
    line, transposed = mesh_of(-1), DeviceMesh("cpu", mesh.mesh.T.contiguous())
    placings = (mesh, [Shard(0), Shard(1)]), (mesh, [Shard(1), Shard(0)]), (transposed, [Shard(1), Shard(0)])
    with Checkpointer(store, run) as ckpt:
        for step, placing in enumerate(placings):
            tensor = DTensor.from_local(local, *placing)
            assert ckpt.save(step, {"w": tensor}, overlap=True).wait(PATIENCE) == Outcome("committed")
            ckpt.restore({"w": (restored := torch.zeros(4, 4))})
            assert is_identical(restored, tensor.full_tensor()), step
        for rows in (8, 7):  # Three of the ranks hold two rows either way.
            whole = random_tensor(rows, (rows, 2))
            outcome = ckpt.save(13 - rows, {"w": spread(whole, line, [Shard(0)])}).wait(PATIENCE)
            assert outcome == Outcome("committed")
        ckpt.save(7, {"w": DTensor.from_local(torch.ones(2), mesh, [Replicate()] * 2)}).wait(PATIENCE)
        with pytest.raises(InvalidInputError, match="placement"):
            ckpt.save(8, {"w": DTensor.from_local(torch.ones(2), mesh, [Partial()] * 2)})


def test_a_changed_placement_mesh_or_global_shape_is_in_the_next_save(healthy: Cluster) -> None:
    on_ranks(healthy, 4, place_the_same_memory_anew, secrets.token_hex(8))


@pytest.mark.parametrize("is_overlapped", [False, True])
def test_no_memory_is_kept_after_the_copy(ckpt: Checkpointer, is_overlapped: bool) -> None:
    model = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4))
    storages = [weakref.ref(tensor.untyped_storage()) for tensor in model.state_dict().values()]
    assert ckpt.save(1, {"model": model}, overlap=is_overlapped).wait(PATIENCE) == Outcome("committed")
    ckpt._copy_thread.finish()
    assert all(storage() is not None for storage in storages)
    del model
    assert not any(storage() is not None for storage in storages)


def test_memory_that_the_trainer_replaces_during_the_copy_is_still_saved(ckpt: Checkpointer) -> None:
    weight = nn.Parameter(random_tensor(1, (1 << 20,)))

    def replace() -> None:
        for _ in range(3):
            weight.data = torch.zeros(1 << 20)

    assert save_around(ckpt, {"w": weight}, replace) == Outcome("committed")
    ckpt.restore({"w": (restored := torch.zeros(1 << 20))})
    assert is_identical(restored, random_tensor(1, (1 << 20,)))


def test_memory_that_is_freed_before_a_copy_by_torch_is_not_read(
    ckpt: Checkpointer, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(tensors, "is_on_host", lambda tensor: False)
    weight = nn.Parameter(torch.ones(1 << 24))
    outcome = save_around(ckpt, {"w": weight}, lambda: weight.untyped_storage().resize_(0))
    assert outcome.status == "failed" and "memory was freed during the copy" in outcome.reason


def test_the_tensor_that_changed_is_named_whatever_its_strides(ckpt: Checkpointer) -> None:
    state = {name: nn.Parameter(torch.ones(6, 40, 5).permute(2, 0, 1)[:, :, ::2]) for name in "abc"}
    for step, name in enumerate(state):
        assert_failed_for(save_around(ckpt, state, lambda: state[name].data[2:].mul_(2), step), repr(name))  # noqa: B023


def test_a_save_in_flight_holds_no_new_object_for_each_tensor(ckpt: Checkpointer) -> None:
    """Objects that outlast two young collections count as old, and enough of them bring on a full collection."""
    model = nn.Sequential(*(nn.Linear(4, 4) for _ in range(100)))
    optimizer, may_copy = torch.optim.AdamW(model.parameters()), threading.Event()
    model(torch.ones(4)).sum().backward()
    optimizer.step()
    state = {"model": model, "optimizer": optimizer}  # 800 tensors
    assert ckpt.save(1, state, overlap=True).wait(PATIENCE) == Outcome("committed")
    ckpt._copy_thread.finish()

    def hold() -> None:
        may_copy.wait(PATIENCE)

    ckpt._copy_thread.run(hold)
    gc.collect()
    gc.freeze()  # This hides every object that exists by now from `get_objects`.
    try:
        save = ckpt.save(2, state, overlap=True)
        new_objects = len(gc.get_objects())
    finally:
        gc.unfreeze()
        may_copy.set()
    assert save.wait(PATIENCE) == Outcome("committed")
    assert new_objects < 150


@pytest.mark.parametrize("other", [1, torch.ones(1), np.ones(1), [1]], ids=["scalar", "tensor", "array", "list"])
def test_a_tensor_and_another_entry_of_its_name_are_refused(ckpt: Checkpointer, other: Any) -> None:
    for step, (inner, outer) in enumerate([(torch.ones(1), other), (other, torch.ones(1))]):
        with pytest.raises(InvalidInputError, match=r"both named 'a\.b'"):
            ckpt.save(step, {"a": {"b": inner}, "a.b": outer})


def test_a_parameter_that_becomes_a_buffer_is_cloned_from_then_on(
    ckpt: Checkpointer, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(overlap, "UNKNOWN_BYTES_MAX", 0)
    model = nn.Linear(4, 4, bias=False)
    weight = model.weight.data
    assert_failed_for(save_around(ckpt, {"model": model}, lambda: weight.add_(1)), "'model.weight'")
    del model.weight
    model.register_buffer("weight", weight)
    assert save_around(ckpt, {"model": model}, lambda: weight.add_(1), 2) == Outcome("committed")


def test_a_name_that_passes_from_a_parameter_to_a_buffer_is_cloned_from_then_on(
    ckpt: Checkpointer, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(overlap, "UNKNOWN_BYTES_MAX", 0)
    norm = nn.BatchNorm1d(4)
    weight, mean = norm.state_dict()["weight"], norm.state_dict()["running_mean"]
    assert_failed_for(save_around(ckpt, {"x": weight}, lambda: weight.add_(1)), "'x'")
    assert save_around(ckpt, {"x": mean}, lambda: mean.add_(1), 2) == Outcome("committed")


def replace_the_local_tensor_during_the_copy(store: str, run: str) -> None:
    """FSDP does this in the first forward pass after the weights were loaded."""
    weight: Any = nn.Parameter(DTensor.from_local(torch.ones(4).add_(1), mesh_of(-1), [Shard(0)]))
    weight._local_tensor.add_(1)
    with Checkpointer(store, run) as ckpt:
        outcome = save_around(ckpt, {"w": weight}, lambda: setattr(weight, "_local_tensor", torch.full((4,), 3.0)))
        assert outcome == Outcome("committed")


def test_a_new_local_tensor_with_the_same_items_does_not_fail_the_save(healthy: Cluster) -> None:
    on_ranks(healthy, 1, replace_the_local_tensor_during_the_copy, secrets.token_hex(8))
