"""What a program finds in the result of `read_metadata`."""

import secrets

import torch
from harness import PATIENCE
from open_bugs import demand, open_bug

from shardline.torch import Checkpointer, StorageReader


@open_bug("journal/bugs/planner-data-is-no-dict.md")
def test_the_paths_are_a_dict_as_they_are_with_dcp_s_own_reader(healthy):
    run, options = secrets.token_hex(8), {"host": healthy.host("host-0"), "timeout": PATIENCE}
    with Checkpointer(healthy.store, run, **options) as ckpt:
        ckpt.commit(1, {"model": {"weight": torch.ones(2)}})
    paths = StorageReader(healthy.store, run, **options).read_metadata().planner_data
    assert dict(paths) == {"model.weight": ("model", "weight")}
    demand(isinstance(paths, dict), f"They are a {type(paths).__name__}.")
