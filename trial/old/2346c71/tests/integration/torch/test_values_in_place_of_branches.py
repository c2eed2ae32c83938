"""What one side takes for a plain value, and the other for an array or a branch, comes back rightly or is refused."""

import copy
import secrets
from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest
import torch
import torch.distributed.checkpoint as dcp
from harness import PATIENCE, Cluster

import shardline
from integration.torch.test_dcp_writer import write
from integration.torch.test_torch_resuming import Logging
from shardline import InvalidInputError
from shardline.torch import Checkpointer, StorageReader

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


@pytest.fixture
def ckpt(healthy: Cluster) -> Iterator[Checkpointer]:
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


@pytest.fixture
def written(healthy: Cluster) -> Iterator[Checkpointer]:
    run = write(healthy, {"counts": np.arange(1.0, 5.0), "sampler": {"order": np.arange(3)}})
    with Checkpointer(healthy.store, run, host=healthy.host("host-0"), read_only=True) as ckpt:
        yield ckpt


@pytest.mark.parametrize("name", ["config", "settings"], ids=["before the model", "after it"])
@pytest.mark.parametrize("wrap", [lambda own: own, lambda own: {"inner": own}], ids=["whole", "within"])
def test_extra_state_overwrites_no_entry_that_shares_its_dict(ckpt: Checkpointer, name: str, wrap: Any) -> None:
    def fresh() -> dict[str, Any]:
        return {name: (own := {"heads": 8}), "model": Logging(wrap(own), copy.copy)}

    ckpt.commit(1, {name: {"heads": 8}, "model": Logging(wrap({"heads": 1}), copy.copy)})
    with pytest.raises(InvalidInputError, match=f"'{name}.heads'"):
        ckpt.restore(fresh())
    ckpt.commit(2, {name: {"heads": 2}, "model": Logging(wrap({"heads": 2}), copy.copy)})
    ckpt.restore(state := fresh())
    assert (state[name], state["model"].extra) == ({"heads": 2}, wrap({"heads": 2}))
    ckpt.commit(3, {"model": state["model"]})
    assert ckpt.restore(fresh(), missing="skip") == 3


def test_what_was_none_at_the_save_is_skipped_as_missing(ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"w": torch.ones(2), "ema": None, "options": None, "tables": 0})
    before = (ema := torch.nn.Linear(1, 1, bias=False)).weight.item()
    state: Any = {"w": torch.zeros(2), "ema": ema, "options": {"decay": 0.5}, "tables": [np.ones(1)]}
    ckpt.restore(state, missing="skip")
    assert ckpt.last_restore and ckpt.last_restore.missing == ("ema.weight", "options.decay", "tables.0")
    assert (state["w"].sum(), ema.weight.item(), state["options"]) == (2, before, {"decay": 0.5})


def test_a_dict_that_dcp_saved_whole_is_not_skipped_as_missing(healthy: Cluster) -> None:
    run = write(healthy, {"options": {"decay": 0.9}}, flatten_state_dict=False)
    with Checkpointer(healthy.store, run, host=healthy.host("host-0"), read_only=True) as ckpt:
        ckpt.restore(state := {"options": {"decay": 0.5}}, missing="skip")
    assert state == {"options": {"decay": 0.9}}


@pytest.mark.parametrize("array", [np.zeros(6), np.zeros(4, np.int8)], ids=["shape", "dtype"])
def test_an_array_that_dcp_saved_is_refused_where_it_does_not_fit(written: Checkpointer, array: Any) -> None:
    with pytest.raises(InvalidInputError, match="'counts' was saved as float64"):
        written.restore({"counts": array})


def test_an_array_that_dcp_saved_is_cast_and_resized(written: Checkpointer) -> None:
    longer, shorter = np.zeros(6), np.zeros(2, np.float32)
    written.restore({"counts": longer}, resize=["counts"])
    written.restore({"counts": shorter}, resize=["counts"], cast=True)
    assert (longer.tolist(), shorter.tolist()) == ([1, 2, 3, 4, 0, 0], [1, 2])


def test_an_object_gets_an_array_that_dcp_saved_at_any_shape(written: Checkpointer) -> None:
    class Sampler:
        order = np.zeros(0)

        def state_dict(self) -> dict[str, Any]:
            return {"order": self.order}

        def load_state_dict(self, state: dict[str, Any]) -> None:
            self.order = state["order"]

    written.restore({"sampler": (sampler := Sampler())})
    assert sampler.order.tolist() == [0, 1, 2]


def test_the_numpy_checkpointer_fills_an_array_that_dcp_saved(healthy: Cluster) -> None:
    run, host = write(healthy, {"counts": np.ones(4)}), healthy.host("host-0")
    with shardline.Checkpointer(healthy.store, run, rank=0, world_size=1, launch="r", host=host) as ckpt:
        ckpt.restore({"counts": (counts := np.zeros(4))})
    assert counts.sum() == 4


def test_it_checks_and_fits_an_array_that_dcp_saved_like_any_other(healthy: Cluster) -> None:
    run = write(healthy, {"counts": np.arange(4.0), "other": np.ones(4), "w": torch.ones(2), "n": 3})
    with shardline.Checkpointer(healthy.store, run, rank=0, world_size=1, launch="r", host=healthy.host("host-0")) as c:
        state: Any = {"counts": shardline.Shard(np.zeros(2), (4,), (2,)), "w": np.zeros(2, np.float32), "n": 0}
        c.restore(state)
        assert (state["counts"].data.tolist(), state["w"].tolist(), state["n"]) == ([2, 3], [1, 1], 3)
        c.restore({"new": (longer := np.full(5, 9, np.float32))}, cast=True, resize=["new"], rename={"counts": "new"})
        assert longer.tolist() == [0, 1, 2, 3, 9]
        unfit: list[Any] = [
            {"counts": np.zeros(5)},
            {"counts": shardline.Shard(np.zeros(2), (4,), (3,))},
            {"n": np.zeros(())},
            dict.fromkeys(["counts", "other"], np.zeros(4)),
        ]
        for each in unfit:
            with pytest.raises(InvalidInputError, match=f"'{max(each)}'"):
                c.restore(each)


@pytest.mark.parametrize("is_partial", [False, True])
def test_dcp_loads_a_list_of_arrays_that_the_checkpointer_saved(
    healthy: Cluster, ckpt: Checkpointer, is_partial: bool
) -> None:
    def lists(seed: int) -> dict[str, Any]:
        nested = [[np.full(seed, seed), "text" * seed], seed, []]
        return {"long": [np.full(2, seed + at) for at in range(6 * seed)], "dict": {"nested": nested}}

    ckpt.commit(1, lists(2))
    reader = StorageReader(healthy.store, ckpt.run, host=healthy.host("host-0"))
    dcp.load(state := lists(1), storage_reader=reader, planner=dcp.DefaultLoadPlanner(allow_partial_load=is_partial))
    assert repr(state) == repr(lists(2))


def test_an_array_of_strings_stops_no_load_of_dcp_s(healthy: Cluster, ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"w": torch.ones(2), "classes": np.array(["cat", "dog"])})
    reader = StorageReader(healthy.store, ckpt.run, host=healthy.host("host-0"))
    dcp.load({"w": (weight := torch.zeros(2))}, storage_reader=reader)
    dcp.load(state := {"classes": np.array([""])}, storage_reader=reader)
    assert (weight.tolist(), state["classes"].tolist()) == ([1, 1], ["cat", "dog"])


class Wrapper:
    def __init__(self) -> None:
        self.model = torch.nn.Linear(1, 1)

    def state_dict(self) -> Any:
        return self.model

    def load_state_dict(self, state: Any) -> None:
        self.model.load_state_dict(state)


def test_a_state_dict_that_is_another_object_is_refused_for_that_reason(ckpt: Checkpointer) -> None:
    with pytest.raises(InvalidInputError, match=r"`state_dict\(\)` of 'app' is a Linear"):
        ckpt.commit(1, {"app": Wrapper()})


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="It is not known which of the two loads the state.")
def test_a_state_dict_may_be_another_object(ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"app": Wrapper()})
