"""PyTorch writes each tensor's address into a pickle, so equal FP8 states can differ in their length."""

import io
import pickle
import secrets
import struct
from collections.abc import Iterator
from contextlib import ExitStack
from typing import Any

import pytest
import standin_engine
import torch
from harness import PATIENCE, Cluster, on_every_rank
from standin_engine import Linear, fp8_state

from shardline.torch import Checkpointer

HEAP, THREAD = 94_464_178_250_112, 139_901_234_567_168
"""On Linux, a thread's allocations have one digit more than those of the main heap."""


@pytest.fixture(autouse=True)
def engine() -> Iterator[None]:
    with standin_engine.imported():
        yield


def pickled_at(address: int, **change: Any) -> torch.Tensor:
    def key(number: int) -> bytes:
        return pickle.BINUNICODE + struct.pack("<I", len(str(number))) + str(number).encode()

    class Pickler(pickle.Pickler):
        def reducer_override(self, value: Any) -> Any:
            if not isinstance(value, torch.TypedStorage):
                return NotImplemented
            load, (data,) = value.__reduce__()
            old = key(value._untyped_storage._cdata)
            assert data.count(old) == 2
            return load, (data.replace(old, key(address)),)

    Pickler(buffer := io.BytesIO()).dump(fp8_state() | change)
    return torch.frombuffer(bytearray(buffer.getvalue()), dtype=torch.uint8)


def launch(cluster: Cluster, stack: ExitStack, run: str, size: int, **options: Any) -> list[Checkpointer]:
    name, hosts = secrets.token_hex(8), [cluster.host(f"host-{rank // 2}") for rank in range(size)]

    def join(rank: int) -> Checkpointer:
        return Checkpointer(cluster.store, run, rank=rank, world_size=size, launch=name, host=hosts[rank], **options)

    ranks = on_every_rank(range(size), join)
    stack.callback(on_every_rank, range(size), lambda rank: ranks[rank].close())
    return ranks


def outcomes(ranks: list[Checkpointer], states: list[Any], step: int = 1, verb: str = "save") -> list[Any]:
    return on_every_rank(range(len(ranks)), lambda rank: getattr(ranks[rank], verb)(step, states[rank]).wait(PATIENCE))


def assert_disagree(found: list[Any], name: str) -> None:
    assert [(each.status, f"The ranks disagree on {name!r}" in each.reason) for each in found] == [("failed", True)] * 2


def states_with(pickles: list[torch.Tensor]) -> list[Any]:
    return [{"m": Linear(each)} for each in pickles]


def restored(ranks: list[Checkpointer], step: int, wanted: Any = None) -> list[bytes]:
    layers = [Linear() for _ in ranks]
    for layer in layers:
        layer.set_extra_state = lambda state, layer=layer: setattr(layer, "loaded", state.numpy().tobytes())
    steps = on_every_rank(range(len(ranks)), lambda rank: ranks[rank].restore({"m": layers[rank]}, wanted))
    assert steps == [step] * len(ranks)
    return [layer.loaded for layer in layers]


def test_the_lowest_rank_s_bytes_come_back(healthy: Cluster) -> None:
    turns = [HEAP, THREAD, THREAD, 4096], [THREAD, HEAP, HEAP + 64, HEAP], [HEAP, HEAP + 64, HEAP, THREAD]
    with ExitStack() as stack:
        ranks = launch(healthy, stack, run := secrets.token_hex(8), 4)
        for step, addresses in enumerate(turns, 1):
            pickles = [pickled_at(address, scale_fwd=torch.full((3,), float(step))) for address in addresses]
            assert [each.status for each in outcomes(ranks, states_with(pickles), step)] == ["committed"] * 4
            assert restored(ranks, step) == [pickles[0].numpy().tobytes()] * 4
    with ExitStack() as stack:
        assert restored(launch(healthy, stack, run, 3, read_only=True), 3) == [pickles[0].numpy().tobytes()] * 3


def test_so_do_they_from_a_snapshot(healthy: Cluster) -> None:
    pickles = list(map(pickled_at, [THREAD, HEAP, HEAP, 4096]))
    with ExitStack() as stack:
        ranks = launch(healthy, stack, secrets.token_hex(8), 4)
        assert [each.status for each in outcomes(ranks, states_with(pickles), verb="snapshot")] == ["held"] * 4
        assert restored(ranks, 1, "held") == [pickles[0].numpy().tobytes()] * 4


@pytest.mark.parametrize(("may_differ", "status"), [((), "failed"), (("*_extra_state",), "committed")])
def test_other_scales_fail_the_save_unless_they_may_differ(healthy: Cluster, may_differ: Any, status: str) -> None:
    states = states_with([pickled_at(HEAP), pickled_at(THREAD, scale_fwd=torch.ones(3))])
    with ExitStack() as stack:
        ranks = launch(healthy, stack, secrets.token_hex(8), 2, may_differ=may_differ)
        assert [each.status for each in outcomes(ranks, states)] == [status] * 2


@pytest.mark.parametrize("other", [torch.empty(0, dtype=torch.uint8), torch.ones(5, dtype=torch.uint8)])
@pytest.mark.parametrize("order", [1, -1])
def test_a_pickle_stands_for_no_other_kind_of_state(healthy: Cluster, other: torch.Tensor, order: int) -> None:
    states = states_with([pickled_at(HEAP), other][::order])
    with ExitStack() as stack:
        ranks = launch(healthy, stack, secrets.token_hex(8), 2, may_differ=["*"])
        assert_disagree(outcomes(ranks, states), "m._extra_state")


def test_other_tensors_that_may_differ_need_one_shape(healthy: Cluster) -> None:
    """A rank could not restore the other's."""
    states = [{"m": Linear(pickled_at(HEAP)), "x": torch.ones(rank + 1)} for rank in range(2)]
    with ExitStack() as stack:
        ranks = launch(healthy, stack, secrets.token_hex(8), 2, may_differ=["*"])
        assert_disagree(outcomes(ranks, states), "x")
