"""An export in DCP's format is a backup, and an import takes the folder of a job of any size."""

import secrets
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch
import torch.distributed as dist
from commands import shardline
from harness import Cluster
from torch_ranks import on_ranks

from shardline import Admin
from shardline.admin.transfer.importing import Importer, Incoming
from shardline.format import tables
from shardline.torch import Checkpointer, PerRank
from shardline.worker.state import Box


def own_value(rank: int) -> Any:
    return {"generator": torch.full((3,), rank), "seen": "x" * 1000 * rank}


def save(store: str, run: str) -> None:
    with Checkpointer(store, run) as ckpt:
        ckpt.commit(7, {"w": torch.ones(3), "list": [1, 2, 3], "own": PerRank(own_value(dist.get_rank()))})


def resume(store: str, run: str) -> None:
    state: Any = {"w": torch.zeros(3), "list": None, "own": PerRank(None, merge=len)}
    with Checkpointer(store, run) as ckpt:
        assert ckpt.restore(state) == 7
        assert (state["w"].tolist(), state["list"]) == ([1, 1, 1], [1, 2, 3])
        assert repr(state["own"].value) == repr(own_value(dist.get_rank()) if dist.get_world_size() == 3 else 3)
        ckpt.commit(7, state)


def test_a_job_with_per_rank_values_resumes_from_its_imported_export(healthy: Cluster, tmp_path: Path) -> None:
    on_ranks(healthy, 3, save, run := secrets.token_hex(8))
    shardline(healthy, "export", run, tmp_path / "backup", "--format", "dcp")
    for ranks in 3, 2:
        shardline(healthy, "import", tmp_path / "backup", f"{run}-{ranks}", "--step", 7, "--trust-pickle")
        on_ranks(healthy, ranks, resume, f"{run}-{ranks}")


@pytest.mark.parametrize("columns", [1, 2])
def test_the_layout_of_an_import_does_not_grow_with_the_ranks_that_wrote_rows(healthy: Cluster, columns: int) -> None:
    whole, width, run = np.arange(2048 * 4, dtype=np.int32).reshape(2048, 4), 4 // columns, secrets.token_hex(8)

    def chunk(row: int, first: int) -> Incoming:
        box = Box("w", "int32", whole.shape, (row, first), (1, width), 4)
        return Incoming(box, lambda: [whole[row, first : first + width].tobytes()])

    importer = Importer([chunk(row * 5 % 2048, first) for row in range(2048) for first in range(0, 4, width)])
    assert len(next(tables.unpack_host_layouts([importer._layout])).boxes) == columns
    Admin(healthy.store).converse(lambda leader: importer.run(leader, run, 1, lambda _: None))
    with Checkpointer(healthy.store, run, host=healthy.host("host-0"), read_only=True) as ckpt:
        ckpt.restore(state := {"w": np.zeros_like(whole)})
    assert np.array_equal(state["w"], whole)
