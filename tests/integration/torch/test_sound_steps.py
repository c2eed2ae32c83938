"""PyTorch's Checkpointer and the DCP backend take `may_be_nan` and "sound"."""

import pytest
import torch
import torch.distributed.checkpoint as dcp

from shardline import Admin
from shardline.torch import Checkpointer, StorageReader, StorageWriter

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")


def state_of(value):
    weights = {name: torch.full((70,), value).to(getattr(torch, name)) for name in ("bfloat16", "float8_e4m3fn")}
    return {"model": weights, "metrics": {"best": torch.tensor(torch.nan)}}


@pytest.mark.parametrize("pattern", ["metrics.*", "metrics"])
def test_a_checkpointer_goes_back(hosted_folder, pattern):
    with Checkpointer(hosted_folder.store, "run", keep_last=1, may_be_nan=[pattern]) as ckpt:
        for step, value in enumerate([1.0, 2.0, torch.nan, torch.nan]):
            ckpt.commit(step, state_of(value))
        assert [each.nans for each in ckpt.describe().figures.values()] == [1, 70, 70]
        assert ckpt.restore(state := state_of(0.0), "sound", rewind=True) == 1
    assert state["model"]["bfloat16"].eq(2).all()


def test_dcp_loads_the_sound_step(hosted_folder):
    store = hosted_folder.store
    for step, value in enumerate([1.0, 2.0, torch.nan]):
        dcp.save(state_of(value), storage_writer=StorageWriter(store, "run", step, may_be_nan=["metrics.*"]))
    assert [each.sound for each in Admin(store).checkpoints()] == [True, True, False]
    dcp.load(state := state_of(0.0), storage_reader=(reader := StorageReader(store, "run", "sound")))
    assert reader.step == 1 and state["model"]["bfloat16"].eq(2).all()
