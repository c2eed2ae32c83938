"""What earlier commits saved through each adapter restores with its values. tests/trainers has the other adapters."""

import numpy as np
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from fixtures import old_adapters
from fixtures.torch_states import STATES, STEP, contents, dcp_style, lbfgs
from specimen import COLUMNS, ROWS, VALUES
from torch_ranks import needs_torch, on_ranks

from shardline import Keyed, PerRank
from shardline.torch import Checkpointer, StorageReader

old_store = old_adapters.old_store


def restore_all(store, commit):
    """Return for each way of reading the run whose state it should give, and what it gave."""
    found = {}

    def restore(run, state):
        # That commit did not store the form of what grows in training, so its programs had to supply it.
        if commit == "9c4015d" and run == "lbfgs":
            state = lbfgs(False, has_stepped=True)
        if commit == "9c4015d" and run in ("fsdp", "ddp"):
            meter = getattr(state["model"], "module", state["model"])[3]
            meter.extra |= {"peaks": [torch.zeros(2) for _ in range(3)], "by_call": dict.fromkeys([1, 2, 3])}
        with Checkpointer(store, run, read_only=True) as ckpt:
            assert ckpt.restore(state) == STEP
        return contents(state)

    for run, build in STATES.items():
        if run != "by_rank" or dist.get_world_size() == 2:
            found[run] = run, restore(run, build(False))
    for run in ("dcp_backend", "dcp_import", "dcp_style"):
        found[run] = "dcp_style", restore(run, dcp_style(False))
        dcp.load(state := dcp_style(False), storage_reader=StorageReader(store, run))
        found[f"{run} by dcp.load"] = "dcp_style", contents(state)
    found["safetensors_import"] = "weights", restore("safetensors_import", {"model": lbfgs(False)["model"]})
    return found


@needs_torch(2, 7, reason="the schedulers of these checkpoints, which have no `verbose`")
def test_numpy_pytorch_dcp_and_imports_restore(old_store):
    cluster, expected = old_store
    model = {"rows": np.zeros_like(ROWS), "columns": np.zeros_like(COLUMNS)}
    state = {"model": model, "values": dict.fromkeys(VALUES), "seed": PerRank(None, merge=list), "at": Keyed(3)}
    with cluster.launch("numpy", 1, read_only=True) as job:
        assert job.ranks[0].restore(state) == STEP
    assert np.array_equal(model["rows"], ROWS) and np.array_equal(model["columns"], COLUMNS)
    assert repr(state["values"]) == repr(VALUES)
    assert (state["seed"].value, state["at"].value) == ([1000, 1001, 1002, 1003], -3)

    expected["weights"] = [{"model": expected["lbfgs"][0]["model"]}]
    for world_size in (2, 3):
        for rank, found in enumerate(on_ranks(cluster, world_size, restore_all, expected["commit"])):
            for way, (run, restored) in found.items():
                assert restored == expected[run][rank if run == "by_rank" else 0], (way, world_size, rank)
