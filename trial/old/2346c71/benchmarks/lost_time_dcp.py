"""DCP for the scaled jobs of lost_time.py, on the same capped links as Shardline's nodes.

Its files are in a local folder. Before a write or a read counts as done, as many bytes cross the links, spread evenly
over all of them. That stands for a perfect object store, which costs nothing but its links.
"""

import logging
import os
import shutil
import time
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from lost_time_model import STORED_RATIO
from lost_time_rank import Place, Restored
from lost_time_sinks import move
from torch.distributed import tensor as dtensor
from torch.distributed.checkpoint.state_dict_saver import AsyncCheckpointerType

from shardline.bench.content import Array
from shardline.bench.workload import WeightPiece

logging.disable(logging.WARNING)  # DCP warns for each tensor of each save


class _Writer(dcp.FileSystemWriter):
    def write_data(self, plan: Any, planner: Any) -> Any:
        written = super().write_data(plan, planner)
        move(up=int(STORED_RATIO * sum(result.size_in_bytes for result in written.wait())))
        return written


class _Reader(dcp.FileSystemReader):
    def read_data(self, plan: Any, planner: Any) -> Any:
        """DCP reads the whole of each saved shard of which it needs a part."""
        move(down=sum(self.storage_data[item.storage_index].length for item in plan.items))
        return super().read_data(plan, planner)


class Dcp:
    def __init__(self, place: Place, arrays: dict[WeightPiece, Array]) -> None:
        self._folder, self._rank = Path(place.store), place.rank
        os.environ.update(RANK=str(place.rank), WORLD_SIZE=str(place.world_size), DCP_USE_PREFIX_STORE="1")
        dist.init_process_group("gloo")
        mesh, placements = dist.init_device_mesh("cpu", (place.world_size,)), [dtensor.Shard(place.axis)]
        self._state = {
            piece.name: dtensor.DTensor.from_local(torch.from_numpy(array.view("i4")), mesh, placements)
            for piece, array in arrays.items()
        }
        # The first save starts DCP's background process. That takes seconds which would not scale, so it is done now.
        self._save({"nothing": torch.zeros(1)}, f"start-{place.launch}")
        self.wait()

    def join(self) -> None:
        """The process group is there already."""

    def restore(self) -> Restored:
        step, chosen_at = max(self._committed(), default=None), time.monotonic()
        if step is not None:
            dcp.load(self._state, storage_reader=_Reader(self._folder / f"step-{step}"))
        return Restored(step, chosen_at, 0)

    def begin(self, step: int) -> None:
        self.wait()
        for old in sorted(self._committed())[:-1] if self._rank == 0 else ():
            shutil.rmtree(self._folder / f"step-{old}")
        self._save(self._state, f"step-{step}")

    def commit(self, step: int) -> None:
        self.begin(step)
        self.wait()

    def wait(self) -> None:
        self._future.result()

    def _save(self, state: dict[str, Any], name: str) -> None:
        writer, kind = _Writer(self._folder / name, sync_files=True), AsyncCheckpointerType.PROCESS
        self._future: Any = dcp.async_save(state, storage_writer=writer, async_checkpointer_type=kind)

    def _committed(self) -> list[int]:
        return [int(path.parent.name.removeprefix("step-")) for path in self._folder.glob("step-*/.metadata")]
