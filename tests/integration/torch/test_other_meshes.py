"""On another mesh of the same size a rank has the same names, but it must not get the old rank's own values."""

import secrets

import numpy as np
import pytest
import torch
import torch.distributed as dist
from harness import PATIENCE
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import Replicate
from torch.distributed.tensor import Shard as Split
from torch_ranks import on_ranks, spread

from integration.torch.test_torch_oracle import Holder
from shardline import InvalidInputError, Shard
from shardline.state.tree import RankEntry
from shardline.torch import Checkpointer


def dtensor(ranks, placements, names=None, rows=8):
    return lambda: spread(torch.ones(rows, 8), DeviceMesh("cpu", torch.tensor(ranks), mesh_dim_names=names), placements)


def box(axis):
    offset = np.roll([4 * dist.get_rank(), 0], axis).tolist()
    return Shard(torch.ones(np.roll([4, 8], axis).tolist()), (8, 8), offset)


LAYOUTS = {
    "rows": dtensor([0, 1], [Split(0)]),
    "rows, on a named mesh with one more axis": dtensor([[0], [1]], [Split(0), Split(1)], ("dp", "tp")),
    "more rows": dtensor([0, 1], [Split(0)], rows=12),
    "columns": dtensor([0, 1], [Split(1)]),
    "replicated": dtensor([0, 1], [Replicate()]),
    "whole": lambda: torch.ones(8, 8),
    "rows by hand": lambda: box(0),
    "columns by hand": lambda: box(1),
}
KEEP_THEIR_PLACES = [
    ("rows", "rows"),
    ("rows", "rows, on a named mesh with one more axis"),
    ("rows", "more rows"),
    ("rows", "rows by hand"),
    ("rows by hand", "rows"),
    ("replicated", "whole"),
]
MOVE = [("rows", "columns"), ("whole", "rows"), ("rows", "replicated")]
MOVE_BY_HAND = [("rows by hand", "columns by hand"), ("rows", "columns by hand"), ("rows by hand", "whole")]


def outcomes(store, run, changes, has_marks):
    """Each restore takes a part of an entry under another name, and says whose place it has got."""
    if not has_marks:
        RankEntry.to_save = lambda entry: entry[:3]
    found = []
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        for step, (before, after) in enumerate(changes):
            model = {"weight": LAYOUTS[before](), "bias": torch.ones(8)}
            ckpt.commit(step, {"model": model, "place": dist.get_rank(), "epoch": 3})
            options = {"rename": {"model": "net"}, "resize": ["*"]}
            ckpt.restore(state := {"net": {"weight": LAYOUTS[after]()}, "epoch": 0}, **options)
            assert state["epoch"] == 3
            try:
                ckpt.restore(state := state | {"place": None}, **options)
                found.append(state["place"])
            except InvalidInputError as error:
                assert "'place' was saved with different values" in str(error)
                found.append("refused")
                ckpt.restore({"epoch": 0})
    return found


def resume_an_object(store, run):
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {"w": LAYOUTS["rows"](), "own": Holder({"mean": LAYOUTS["rows"](), "place": dist.get_rank()})})
        ckpt.restore({"w": LAYOUTS["rows"](), "own": (own := Holder({"mean": torch.zeros(()), "place": None}))})
    return own.state["place"]


def test_a_fresh_object_s_placeholder_is_no_other_layout(healthy):
    assert on_ranks(healthy, 2, resume_an_object, secrets.token_hex(8)) == [0, 1]


@pytest.mark.parametrize("has_marks", [True, False], ids=["this release", "an earlier one"])
def test_a_rank_gets_its_own_value_only_with_its_own_boxes(healthy, has_marks):
    moves = MOVE + MOVE_BY_HAND * has_marks
    found = on_ranks(healthy, 2, outcomes, secrets.token_hex(8), KEEP_THEIR_PLACES + moves, has_marks)
    assert found == [[rank] * len(KEEP_THEIR_PLACES) + ["refused"] * len(moves) for rank in range(2)]


def resume_with_a_whole_teacher(store, run):
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {"model": LAYOUTS["rows"](), "teacher": LAYOUTS["rows"](), "place": dist.get_rank()})
        ckpt.restore(state := {"model": LAYOUTS["rows"](), "teacher": LAYOUTS["whole"](), "place": None})
        with pytest.raises(InvalidInputError, match="'place' was saved with different values"):
            ckpt.restore({"model": LAYOUTS["columns"](), "teacher": LAYOUTS["whole"](), "place": None})
    return state["place"]


def test_a_whole_tensor_shows_nothing_beside_one_that_is_split_as_it_was(healthy):
    assert on_ranks(healthy, 2, resume_with_a_whole_teacher, secrets.token_hex(8)) == [0, 1]
