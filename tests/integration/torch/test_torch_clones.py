"""The kept clone, the hash on the device and values that arrive late, on the stand-in for CUDA."""

import gc
import math
import secrets
import threading
import weakref

import numpy as np
import pytest
import standin_saves
import torch
from harness import PATIENCE
from overlapping import save_around
from standin_device import OnGpu
from standin_saves import ITEMS, assert_saves_exactly, weights
from torch import nn

from shardline import Keyed, Outcome, PerRank, Shard
from shardline.torch import Checkpointer, hashing, tensors, values
from shardline.torch.tensors import OnDevice
from shardline.worker.copy_thread import CopyThread
from shardline.worker.save import device_plan
from shardline.worker.save.staging import Stager
from shardline.worker.save.written import PageWatch

cuda, opened = standin_saves.cuda, standin_saves.opened


def test_one_clone_is_kept_until_the_close_and_needs_room_only_once(cuda, opened):
    cuda.reserved = cuda.peak = (95 << 20) - 3 * 4 * ITEMS
    with opened() as ckpt:
        for step in range(4):
            state = weights(2) | {"text": PerRank("x" * 10 ** (step + 2))}  # which changes the layout
            assert ckpt.save(step, state, overlap=True).wait(PATIENCE) == Outcome("committed")
            memory = weakref.ref(state["w1"].hidden.untyped_storage())
            expected = state.pop("w1").hidden.clone()
            ckpt.restore({"w1": (restored := torch.zeros(ITEMS))})
            ckpt._copy_thread.finish()
            assert restored.equal(expected) and memory() is None
        assert len(cuda.clones) == 1 and len(cuda.kernels) == 4
    gc.collect()
    assert cuda.clones[0]() is None


def test_the_clone_grows_with_the_state_and_yields_to_a_trainer_that_needs_its_room(cuda, opened):
    with opened() as ckpt:
        for step, count in enumerate([2, 5, 3]):
            assert_saves_exactly(ckpt, step, weights(count), overlap=True)
        assert [each() is None for each in cuda.clones] == [True, False]
        cuda.peak = 96 << 20
        assert_saves_exactly(ckpt, 3, weights(3), overlap=True)
        assert [each() for each in cuda.clones] == [None, None]


@pytest.mark.parametrize("has_large_host_tensor", [False, True])
def test_the_optimizer_waits_only_for_a_copy_that_reads_the_state(cuda, opened, monkeypatch, has_large_host_tensor):
    on_host, waits = nn.Parameter(torch.zeros(1 << 20 if has_large_host_tensor else 1)), []
    optimizer = torch.optim.SGD([on_host])
    with opened() as ckpt, cuda.trainer_stream.running_kernels():
        ckpt.wait_before_step(optimizer)
        save = ckpt.snapshot(1, weights(2) | {"host": on_host}, overlap=True)
        monkeypatch.setattr(ckpt, "wait_staged", lambda: waits.append(True))
        optimizer.step()
        cuda.trainer_stream.is_idle.set()
        assert save.wait(PATIENCE).status == "held"
    assert waits == [True] * has_large_host_tensor


def test_a_call_waits_for_the_copy_that_still_reads_the_clone(cuda, opened):
    state = weights(2)
    with opened() as ckpt:
        expected = state["w0"].hidden.clone()
        with cuda.trainer_stream.running_kernels():
            first = ckpt.save(1, state, overlap=True)
            state["w0"].hidden.add_(1)
            threading.Timer(0.2, cuda.trainer_stream.is_idle.set).start()
            ckpt.snapshot(2, state, overlap=True).wait(PATIENCE)
        assert first.wait(PATIENCE) == Outcome("committed") and len(cuda.clones) == 1
        ckpt.restore({"w0": (restored := torch.zeros(ITEMS))}, 1)
    assert restored.equal(expected)


def replicas():
    """They are cut along each axis and within words. Some cannot be hashed in place, and one is too small to cut."""
    torch.manual_seed(0)
    noise = lambda *shape: torch.randint(0, 256, shape, dtype=torch.uint8)  # noqa: E731
    return {
        "rows": torch.randn(301, 257),
        "inner": torch.randn(2, 2, 1001, 3).bfloat16(),
        "odd": noise(10_007),
        "small": noise(5),
        "scalar": torch.tensor(1.5),
        "transposed": torch.randn(70, 90).T,
        "unaligned": noise(9001)[1:],
    }


def staged(wholes, wrap, rank, overlap=False, change=lambda: None):
    """Return the hashes and the staged bytes. The padding between those may be anything."""
    state = {name: Shard(wrap(name, each), each.shape, (0,) * each.ndim, rank, 3) for name, each in wholes.items()}
    state["on the host"] = np.arange(100)
    stager, watch = Stager(rank, 3, thread := CopyThread()), PageWatch()
    copy = stager.plan(state, 1, overlap=overlap)
    copy = copy.begin(watch, math.inf) if overlap else copy
    change()
    hashes, plan = copy.make(math.inf), stager._copy_plan
    sizes = plan.owned.volumes() * plan.owned.itemsize
    parts = [bytes(copy.arena.view[start : start + size]) for start, size in zip(plan.offsets, sizes, strict=True)]
    watch.close()
    thread.close()
    return hashes, parts


def on_gpu(_, tensor):
    return OnDevice(OnGpu(tensor))


@pytest.fixture
def small_pieces(monkeypatch):
    monkeypatch.setattr("shardline.plan.layout.PIECE_BYTES_MIN", 1000)
    monkeypatch.setattr(device_plan, "SCRATCH_BYTES", 20_000)
    monkeypatch.setattr(device_plan, "STRETCH_BYTES", 7001)


@pytest.mark.usefixtures("small_pieces")
@pytest.mark.parametrize("overlap", [False, True])
def test_replicas_on_a_device_give_the_host_s_hashes_and_bytes(cuda, overlap):
    for rank in range(3):
        wholes = replicas()
        expected = staged(wholes, tensors.data_of, rank)
        change = (lambda wholes=wholes: [each.zero_() for each in wholes.values()]) if overlap else lambda: None
        assert staged(wholes, on_gpu, rank, overlap, change) == expected
    assert cuda.kernels.count(("hash", cuda.trainer_stream)) == 3


@pytest.mark.usefixtures("small_pieces")
def test_only_a_rank_s_own_part_is_cloned_and_crosses_to_the_host(cuda):
    wholes, sizes = {"w": torch.randn(300, 256)}, []
    assert OnDevice(OnGpu(wholes["w"])).hasher()
    cuda.bytes_copied = 0
    staged(wholes, on_gpu, 1, overlap=True, change=lambda: sizes.append(cuda.clones[0]().nbytes()))
    assert sizes == [third := wholes["w"].nbytes // 3] and cuda.bytes_copied < 1.1 * third


@pytest.mark.usefixtures("small_pieces")
@pytest.mark.parametrize("fault", ["another hash", "no compiler"])
def test_the_host_hashes_replicas_if_the_kernel_fails_its_first_use(cuda, monkeypatch, caplog, fault):
    if fault == "another hash":
        monkeypatch.setattr(hashing, "WORD_KEYS", hashing.WORD_KEYS[::-1])
    else:
        monkeypatch.setattr("standin_device._kernel", dict)
    for overlap in False, True:
        assert staged(replicas(), on_gpu, 1, overlap) == staged(replicas(), tensors.data_of, 1)
    assert caplog.text.count("Replicas cannot be hashed on cuda:3") == 1


@pytest.fixture
def plain_on_gpu(monkeypatch):
    """A plain value may hold no subclass, so the stand-in passes for a plain tensor there."""
    monkeypatch.setattr(values, "type", lambda value: torch.Tensor if type(value) is OnGpu else type(value), False)


@pytest.mark.usefixtures("plain_on_gpu")
@pytest.mark.parametrize("overlap", [False, True])
def test_a_tensor_in_a_plain_value_is_saved_without_a_wait_for_kernels(cuda, opened, overlap):
    def state_of(tensor, array):
        return {"own": PerRank([tensor, array]), "keyed": Keyed(7, {"t": tensor}), "betas": (tensor, 0.5)}

    state = state_of(tensor := OnGpu(torch.arange(3.0)), array := np.arange(4))
    with opened(stall_limit=2) as ckpt:
        with cuda.trainer_stream.running_kernels():
            if not overlap:
                threading.Timer(0.1, cuda.trainer_stream.is_idle.set).start()
            save = ckpt.save(1, state, overlap=overlap)
            tensor.hidden.zero_()
            array.fill(9)
        assert save.wait(PATIENCE) == Outcome("committed")
        with cuda.trainer_stream.running_kernels():
            outcome = ckpt.save(2, state, overlap=overlap).wait(PATIENCE)
        assert outcome.status == "failed" and "stall_limit" in outcome.reason
        ckpt.restore(found := state_of(torch.zeros(3), np.zeros(4, int)))
    for each in found["own"].value[0], found["keyed"].value["t"], found["betas"][0]:
        assert each.tolist() == [0, 1, 2]
    assert found["own"].value[1].tolist() == [0, 1, 2, 3]


def test_the_kept_views_follow_tensors_that_move_or_change_their_strides(healthy, monkeypatch):
    """The views are kept only for plain tensors, so here those on the CPU pass for a device's."""
    monkeypatch.setattr(tensors, "is_on_host", lambda _: False)
    monkeypatch.setattr(tensors, "is_cuda", lambda _: True)
    monkeypatch.setattr("shardline.torch.clones.has_room", lambda *_: True)
    state = {name: nn.Parameter(torch.randn(30, 30), False) for name in "abc"}
    changes = [
        lambda: None,
        lambda: state["a"].add_(1),
        lambda: state["b"].set_(torch.randn(30, 30)),
        lambda: state["b"].t_(),
        lambda: state.update(a=state["c"], c=state["a"]),
        lambda: state.update(d=torch.randn(1000)),
    ]
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        for step, change in enumerate(changes):
            change()
            expected = {name: each.clone() for name, each in state.items()}
            assert save_around(ckpt, state, lambda: state["a"].neg_(), step) == Outcome("committed")
            ckpt.restore(found := {name: torch.zeros_like(each) for name, each in state.items()})
            assert all(found[name].equal(each) for name, each in expected.items())
        memory = weakref.ref(state.pop("d").untyped_storage())
        ckpt._copy_thread.finish()
        assert memory() is None
