"""Saves and restores on a real CUDA device. Without one, all of these are skipped."""

import math
import secrets

import pytest
import torch
from harness import PATIENCE
from overlapping import save_around
from torch import nn
from torch.utils._pytree import tree_map_only
from torch_ranks import is_identical, random_tensor

from shardline import Outcome, Shard
from shardline.torch import Checkpointer
from shardline.torch.tensors import OnDevice
from shardline.worker.copy_thread import CopyThread
from shardline.worker.save.staging import Stager

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="It needs a CUDA device.")

ITEMS = 1 << 24


@pytest.fixture
def ckpt(healthy):
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


@pytest.fixture(params=["room for a clone", "no room"])
def any_room(request, monkeypatch):
    if request.param == "no room":
        monkeypatch.setattr("shardline.torch.devices._SPARE_SHARE", 1.0)


def assert_holds(ckpt, expected):
    for device in ("cpu", "cuda"):
        ckpt.restore(found := {name: torch.zeros_like(each, device=device) for name, each in expected.items()})
        assert [name for name in expected if not is_identical(found[name].cpu(), expected[name].cpu())] == []


@pytest.mark.usefixtures("any_room")
def test_every_kind_of_tensor_is_saved_as_it_was_at_the_call(ckpt):
    dtypes = torch.int8, torch.float64, torch.bfloat16, torch.float8_e4m3fn, torch.bool, torch.complex64
    state = {str(number): random_tensor(number, (333, 7), dtype).cuda() for number, dtype in enumerate(dtypes)}
    state |= {"scalar": torch.tensor(3.0).cuda(), "empty": torch.ones(0, 3).cuda()}
    state |= {"gaps": random_tensor(1, (40, 50, 60)).cuda().permute(2, 0, 1)[::2], "host": torch.ones(3)}
    state |= {"unaligned": random_tensor(2, (65,), torch.int8).cuda()[1:]}
    expected = {name: each.clone() for name, each in state.items()}
    ckpt.commit(1, state)
    assert_holds(ckpt, expected)
    assert save_around(ckpt, state, lambda: [each.zero_() for each in state.values()], 2) == Outcome("committed")
    assert_holds(ckpt, expected)


def test_the_call_waits_for_no_kernel_and_saves_what_they_compute(ckpt):
    with torch.cuda.stream(stream := torch.cuda.Stream()):
        state = {"w": torch.zeros(ITEMS, device="cuda").add_(1)}
        assert ckpt.save(1, state, overlap=True).wait(PATIENCE) == Outcome("committed")
        torch.cuda._sleep(2_000_000_000)  # cycles, which take about a second
        state["w"].add_(1)
        save = ckpt.save(2, state, overlap=True)
        assert not stream.query()
        state["w"].add_(1)
    assert save.wait(PATIENCE) == Outcome("committed")
    assert_holds(ckpt, {"w": torch.full((ITEMS,), 2.0)})


@pytest.mark.usefixtures("any_room")
def test_a_graph_may_replay_a_fused_optimizer_during_the_copy(ckpt):
    def build():
        model = nn.Sequential(*(nn.Linear(512, 512) for _ in range(20))).cuda()
        return {"model": model, "optimizer": torch.optim.AdamW(model.parameters(), fused=True, capturable=True)}

    def values(state):
        both = state["model"].state_dict(), state["optimizer"].state_dict()["state"]
        return tree_map_only(torch.Tensor, torch.Tensor.cpu, both)

    state, graph = build(), torch.cuda.CUDAGraph()
    for each in state["model"].parameters():
        each.grad = torch.randn_like(each)
    state["optimizer"].step()
    with torch.cuda.graph(graph):
        state["optimizer"].step()
    for step in (1, 2):
        expected = values(state)
        assert save_around(ckpt, state, graph.replay, step) == Outcome("committed")
        assert not values(state)[0]["0.weight"].equal(expected[0]["0.weight"])
        ckpt.restore(fresh := build())
        torch.testing.assert_close(values(fresh), expected, rtol=0, atol=0)


@pytest.mark.usefixtures("any_room")
def test_memory_may_be_freed_and_used_again_during_the_copy(ckpt):
    def free():
        weight.untyped_storage().resize_(0)
        torch.full((ITEMS,), 7.0, device="cuda")

    weight = torch.ones(ITEMS, device="cuda")
    assert save_around(ckpt, {"w": weight}, free) == Outcome("committed")
    assert_holds(ckpt, {"w": torch.ones(ITEMS)})


def test_a_device_may_write_to_page_locked_memory_during_the_copy(ckpt):
    weight, sevens = nn.Parameter(torch.ones(ITEMS).pin_memory()), torch.full((ITEMS,), 7.0, device="cuda")
    assert save_around(ckpt, {"w": weight}, lambda: weight.data.copy_(sevens)) == Outcome("committed")
    assert_holds(ckpt, {"w": torch.ones(ITEMS)})


def test_a_clone_is_made_only_if_the_step_s_peak_leaves_room(ckpt):
    def cloned_bytes(step):
        assert save_around(ckpt, state, lambda: None, step) == Outcome("committed")
        ckpt._copy_thread.finish()
        return torch.cuda.memory_allocated() - before

    state = {"w": torch.ones(ITEMS, device="cuda")}
    before = torch.cuda.memory_allocated()
    assert cloned_bytes(0) == cloned_bytes(1) >= 4 * ITEMS
    try:
        torch.cuda.empty_cache()
        torch.empty(int(0.98 * torch.cuda.mem_get_info()[0]), dtype=torch.uint8, device="cuda")
        torch.cuda.empty_cache()
        assert cloned_bytes(2) == 0
    finally:
        torch.cuda.reset_peak_memory_stats()


@pytest.mark.parametrize("columns", [slice(0, 5000), slice(1001, 3500)], ids=["whole rows", "some columns"])
def test_a_large_restore_gives_every_byte_behind_the_trainer_s_kernels(ckpt, columns, caplog):
    """Each stretch of the window is used often enough to be page-locked."""
    saved = {f"w{n}": torch.randn(2000, 5000, device="cuda") for n in range(30)}
    ckpt.commit(1, saved)
    found = {name: torch.empty_like(each[:, columns].T.contiguous()).T for name, each in saved.items()}
    found["w0"] = found["w0"].contiguous()
    torch.cuda._sleep(500_000_000)
    torch._foreach_zero_(list(found.values()))
    ckpt.restore({name: Shard(each, (2000, 5000), (0, columns.start)) for name, each in found.items()})
    assert all(each.equal(saved[name][:, columns]) for name, each in found.items())
    assert "page-locked" not in caplog.text


def test_replicas_on_the_device_have_the_fingerprints_of_those_on_the_host():
    wholes, thread = [torch.randn(3000, 3001) for _ in range(6)], CopyThread()
    on_gpu, on_host = (
        {f"w{n}": Shard(wrap(each), each.shape, (0, 0), 0, 3) for n, each in enumerate(wholes)}
        for wrap in (lambda each: OnDevice(each.cuda()), torch.Tensor.numpy)
    )
    found, expected = (Stager(0, 3, thread).plan(each, 1).make(math.inf) for each in (on_gpu, on_host))
    thread.close()
    assert found == expected is not None and on_gpu["w0"].data.hasher()
