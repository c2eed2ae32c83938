"""Transformer Engine unpickles its extra state, and must get none that runs code."""

import contextlib
import pickle
import secrets
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import ModuleType
from typing import Any

import numpy as np
import pytest
import standin_engine
import torch
import torch.distributed.checkpoint as dcp
from harness import PATIENCE, Cluster
from standin_engine import DelayedScaling, Format, Linear, Touch, fp8_state, packed
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

from integration.security.test_forged_arrays import Call
from shardline import InvalidInputError, NotFoundError, PerRank
from shardline.torch import Checkpointer, StorageReader, StorageWriter
from shardline.torch.dcp.launches import job_of
from shardline.torch.extra_state import require_safe_extra_state

FORMS = pytest.mark.parametrize("form", ["bytes", "signed bytes", "archive", "older archive"])
ROADS = pytest.mark.parametrize("road", ["module", "state dict", "per rank", "dcp"])
pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")


@pytest.fixture(autouse=True)
def engine() -> Iterator[None]:
    with standin_engine.imported():
        yield


def state_of(layer: torch.nn.Module, road: str) -> dict[str, Any]:
    model = torch.nn.Sequential(layer)
    return {"model": model if road == "module" else PerRank(model) if road == "per rank" else model.state_dict()}


def carry(
    cluster: Cluster, saved: torch.nn.Module, fresh: torch.nn.Module, road: str = "module", is_sound: bool = False
) -> None:
    """A sound state must also pass the save's check. Any other gets past that, so that the restore meets it."""
    hiding = contextlib.nullcontext() if is_sound else standin_engine.hidden()
    with Checkpointer(cluster.store, run := secrets.token_hex(8), host=cluster.host("host-0")) as ckpt, hiding:
        assert ckpt.save(1, state_of(saved, road)).wait(PATIENCE).status == "committed"
    load(cluster, run, fresh, road)


def load(cluster: Cluster, run: str, fresh: torch.nn.Module, road: str) -> None:
    host, state = cluster.host("host-0"), state_of(fresh, road)
    if road == "dcp":
        dcp.load(state, storage_reader=StorageReader(cluster.store, run, host=host))
    else:
        with Checkpointer(cluster.store, run, host=host, read_only=True) as ckpt:
            ckpt.restore(state)
    if isinstance(state["model"], dict):
        torch.nn.Sequential(fresh).load_state_dict(state["model"])


def blank_for(extra: Any, road: str) -> Linear:
    """DCP fills only a tensor that has the saved shape."""
    if not isinstance(extra, torch.Tensor):
        return Linear(packed(None, "archive"))
    return Linear(torch.zeros(extra.shape, dtype=torch.uint8) if road == "dcp" else None)


@ROADS
@FORMS
def test_a_sound_state_comes_back(healthy: Cluster, road: str, form: str) -> None:
    carry(healthy, Linear(extra := packed(fp8_state(), form)), fresh := blank_for(extra, road), road, is_sound=True)
    assert repr(fresh.loaded) == repr(fp8_state())


@ROADS
@FORMS
def test_a_state_that_runs_code_is_refused(healthy: Cluster, tmp_path: Path, road: str, form: str) -> None:
    extra = packed(fp8_state() | {"recipe": Touch(tmp_path / "ran")}, form)
    with pytest.raises((InvalidInputError, dcp.CheckpointException), match="Transformer Engine may unpickle it"):
        carry(healthy, Linear(extra), blank_for(extra, road), road)
    assert not (tmp_path / "ran").exists()


def test_code_within_a_tensors_bytes_is_refused(healthy: Cluster, tmp_path: Path) -> None:
    hidden = Call(torch.storage._load_from_bytes, (packed(Touch(tmp_path / "ran"), "older archive").getvalue(),))
    with pytest.raises(InvalidInputError, match=r"io\.open"):
        carry(healthy, Linear(packed(hidden)), Linear())
    assert not (tmp_path / "ran").exists()


def test_only_a_member_of_an_enum_is_looked_up_by_name(healthy: Cluster) -> None:
    carry(healthy, Linear(packed(Call(getattr, (Format, "E4M3")))), fresh := Linear(), is_sound=True)
    assert fresh.loaded is Format.E4M3
    for owner in (Format, DelayedScaling):
        with pytest.raises(InvalidInputError, match="attribute"):
            carry(healthy, Linear(packed(Call(getattr, (owner, "__init__")))), Linear())


def test_a_recipes_own_function_comes_back_once_it_is_declared_safe(healthy: Cluster) -> None:
    saved = Linear(packed({"algorithm": blank_for}))
    with pytest.raises(InvalidInputError, match="add_safe_globals"):
        carry(healthy, saved, Linear())
    with torch.serialization.safe_globals([blank_for]):
        carry(healthy, saved, Linear(), is_sound=True)


def test_megatron_s_own_recipe_comes_back(healthy: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    module: Any = ModuleType("megatron.core.extensions.transformer_engine")
    for name in ("megatron", module.__name__):
        monkeypatch.setitem(sys.modules, name, module)
    module.TEDelayedScaling = type("TEDelayedScaling", (DelayedScaling,), {"__module__": module.__name__})
    module.TELinear = type("TELinear", (), {"__module__": module.__name__})
    save(healthy, secrets.token_hex(8), saved := Linear(packed(module.TEDelayedScaling(3))), "module")
    carry(healthy, saved, fresh := Linear())
    assert fresh.loaded == module.TEDelayedScaling(3)
    with pytest.raises(InvalidInputError, match="TELinear"):
        carry(healthy, Linear(packed(module.TELinear())), Linear())


@pytest.mark.parametrize(("change", "status"), [({}, "committed"), ({"scale_fwd": torch.ones(3)}, "failed")])
def test_equal_states_on_two_ranks_are_saved(healthy: Cluster, change: dict[str, Any], status: str) -> None:
    run, states, host = secrets.token_hex(8), [fp8_state(), fp8_state() | change], healthy.host("host-0")

    def save_as(rank: int) -> str:
        with Checkpointer(healthy.store, run, rank=rank, world_size=2, launch=run, host=host) as ckpt:
            return str(ckpt.save(1, state_of(Linear(packed(states[rank])), "module")).wait(PATIENCE).status)

    with ThreadPoolExecutor(2) as pool:
        assert list(pool.map(save_as, range(2))) == [status] * 2
    for road in ("module", "state dict", "dcp") if status == "committed" else ():
        load(healthy, run, fresh := blank_for(packed(states[0]), road), road)
        assert repr(fresh.loaded) == repr(states[0])


class Other(torch.nn.Module):
    def __init__(self, extra: Any) -> None:
        super().__init__()
        self.extra = extra

    def get_extra_state(self) -> Any:
        return self.extra

    def set_extra_state(self, state: Any) -> None:
        self.extra = state


@pytest.mark.parametrize(
    ("data", "dtype", "road"),
    [
        (pickle.dumps(print), torch.uint8, "module"),
        (b"cos\nsystem\n.", torch.float32, "state dict"),
        (b"cos\nsystem\n.", torch.float32, "dcp"),
        (b'{"no": "pickle"}', torch.uint8, "state dict"),
    ],
)
def test_other_modules_get_their_state_as_it_is(healthy: Cluster, data: bytes, dtype: torch.dtype, road: str) -> None:
    extra = torch.frombuffer(bytearray(data), dtype=dtype)
    carry(healthy, Other(extra), fresh := Other(torch.zeros_like(extra)), road, is_sound=True)
    assert fresh.extra.numpy().tobytes() == data


def test_so_does_one_under_activation_checkpointing(healthy: Cluster) -> None:
    extra = torch.frombuffer(bytearray(pickle.dumps(print)), dtype=torch.uint8)
    saved, fresh = Other(extra), Other(torch.zeros_like(extra))
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0")) as ckpt:
        ckpt.commit(1, {"m": torch.nn.Sequential(checkpoint_wrapper(torch.nn.Sequential(saved)))})
        ckpt.restore({"m": torch.nn.Sequential(checkpoint_wrapper(torch.nn.Sequential(fresh)))})
    assert torch.equal(fresh.extra, extra)


def save(cluster: Cluster, run: str, layer: torch.nn.Module, road: str) -> None:
    if road != "dcp":
        with Checkpointer(cluster.store, run, host=cluster.host("host-0")) as ckpt:
            assert ckpt.save(1, state_of(layer, road)).wait(PATIENCE).status == "committed"
        return
    try:
        writer = StorageWriter(cluster.store, run, 1, host=cluster.host("host-0"))
        dcp.save(state_of(layer, road), storage_writer=writer)
    finally:
        job_of(cluster.store, run).leave_all()


@ROADS
@pytest.mark.parametrize("form", ["bytes", "archive", "older archive"])
def test_what_a_restore_would_refuse_is_refused_at_the_save(healthy: Cluster, road: str, form: str) -> None:
    layer, run = Linear(packed(fp8_state() | {"algorithm": blank_for}, form)), secrets.token_hex(8)
    with pytest.raises((InvalidInputError, dcp.CheckpointException), match=r"0\._extra_state' could not be restored"):
        save(healthy, run, layer, road)
    with contextlib.suppress(NotFoundError):
        assert not healthy.steps(run)
    with torch.serialization.safe_globals([blank_for]):
        save(healthy, run, layer, road)


@pytest.mark.parametrize("road", ["module", "per rank"])
def test_another_module_s_pickle_is_saved(healthy: Cluster, road: str) -> None:
    save(healthy, secrets.token_hex(8), Other(packed(np.ones(2))), road)


LOOKS_LIKE_A_PICKLE = torch.tensor(list(b"cos\nsystem\n"), dtype=torch.uint8)


def test_raw_bytes_stop_no_save_though_they_look_like_a_pickle(healthy: Cluster) -> None:
    save(healthy, secrets.token_hex(8), Other(LOOKS_LIKE_A_PICKLE), "state dict")


def test_an_array_that_numpy_would_not_have_written_is_refused(healthy: Cluster) -> None:
    """Our own constructor makes an empty array of this, and NumPy's would take a terabyte."""
    forged = Call(np.ones(1).__reduce__()[0], (np.ndarray, (1 << 40,), b"b"))
    with pytest.raises(InvalidInputError, match="numpy"):
        carry(healthy, Linear(packed(forged)), Linear())


def test_a_large_number_that_is_named_often_is_not_written_out_each_time() -> None:
    """These 110 kB would become 500 MB if they were pickled again."""
    data = b"\x80\2(cnumpy\ndtype\n" + pickle.dumps(1 << 800_000, 2)[2:-1] + b"q\0" + b"h\0" * 5000 + b"l."
    with pytest.raises(InvalidInputError, match="far more memory"):
        require_safe_extra_state("_extra_state", torch.frombuffer(bytearray(data), dtype=torch.uint8))


@pytest.mark.parametrize("protocol", [2, 3, 4])
def test_large_arrays_are_pickled_again_to_the_same_bytes(protocol: int) -> None:
    data = pickle.dumps([np.ones(100_000), list(range(100_000)), np.ones(3)], protocol)
    require_safe_extra_state("_extra_state", torch.frombuffer(bytearray(data), dtype=torch.uint8))


IS_REFUSED = pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="It cannot be told from a hostile pickle.")


@pytest.mark.parametrize("kind", [pytest.param("raw bytes", marks=IS_REFUSED), "NumPy"])
def test_sound_extra_state_that_has_been_committed_comes_back(healthy: Cluster, kind: str) -> None:
    extra = LOOKS_LIKE_A_PICKLE if kind == "raw bytes" else packed(np.ones(2))
    carry(healthy, Other(extra), Other(torch.zeros_like(extra)), "state dict")
