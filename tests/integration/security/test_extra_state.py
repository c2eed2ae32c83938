"""Transformer Engine unpickles its extra state, and must get none that runs code."""

import pickle
import secrets
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import standin_engine
import torch
import torch.distributed.checkpoint as dcp
from harness import PATIENCE, Cluster
from standin_engine import DelayedScaling, Format, Linear, Touch, fp8_state, packed

from integration.security.test_forged_arrays import Call
from shardline import InvalidInputError, PerRank
from shardline.torch import Checkpointer, StorageReader

FORMS = pytest.mark.parametrize("form", ["bytes", "signed bytes", "archive", "older archive"])
ROADS = pytest.mark.parametrize("road", ["module", "state dict", "per rank", "dcp"])
pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")


@pytest.fixture(autouse=True)
def engine() -> Iterator[None]:
    with standin_engine.imported():
        yield


def carry(cluster: Cluster, saved: torch.nn.Module, fresh: torch.nn.Module, road: str = "module") -> None:
    def state_of(layer: torch.nn.Module) -> dict[str, Any]:
        model = torch.nn.Sequential(layer)
        return {"model": model if road == "module" else PerRank(model) if road == "per rank" else model.state_dict()}

    run, host, state = secrets.token_hex(8), cluster.host("host-0"), state_of(fresh)
    with Checkpointer(cluster.store, run, host=host) as ckpt:
        assert ckpt.save(1, state_of(saved)).wait(PATIENCE).status == "committed"
    if road == "dcp":
        dcp.load(state, storage_reader=StorageReader(cluster.store, run, host=host), no_dist=True)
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
    carry(healthy, Linear(extra := packed(fp8_state(), form)), fresh := blank_for(extra, road), road)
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
    carry(healthy, Linear(packed(Call(getattr, (Format, "E4M3")))), fresh := Linear())
    assert fresh.loaded is Format.E4M3
    for owner in (Format, DelayedScaling):
        with pytest.raises(InvalidInputError, match="attribute"):
            carry(healthy, Linear(packed(Call(getattr, (owner, "__init__")))), Linear())


def test_a_recipes_own_function_comes_back_once_it_is_declared_safe(healthy: Cluster) -> None:
    saved = Linear(packed({"algorithm": blank_for}))
    with pytest.raises(InvalidInputError, match="add_safe_globals"):
        carry(healthy, saved, Linear())
    with torch.serialization.safe_globals([blank_for]):
        carry(healthy, saved, Linear())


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
    carry(healthy, Other(extra), fresh := Other(torch.zeros_like(extra)), road)
    assert fresh.extra.numpy().tobytes() == data
