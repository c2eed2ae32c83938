"""What PyTorch DCP's own planning code costs on a fully sharded state, at its best. Needs torch.

    python benchmarks/dcp_planning.py --writers 2048 --readers 3072 --tensors 300

There is no data, network or collective, the cycle collector is off, and every tensor is cut along its longest axis,
which spares DCP's validation its quadratic case. Prints CPU seconds as JSON.
"""

import gc
import json
import pickle
import tempfile
import time
from collections.abc import Callable
from typing import Any, TypeVar

import torch
import typer
from torch.distributed.checkpoint.default_planner import DefaultSavePlanner, create_default_local_load_plan
from torch.distributed.checkpoint.filesystem import FileSystemReader, FileSystemWriter, _StorageInfo
from torch.distributed.checkpoint.metadata import ChunkStorageMetadata, MetadataIndex, TensorProperties
from torch.distributed.checkpoint.planner import SavePlan, TensorWriteData, WriteItem, WriteItemType
from torch.distributed.checkpoint.storage import WriteResult

T = TypeVar("T")

SHAPE = torch.Size([49152, 16384])


class Rows:
    """A rank's rows of a tensor, through the hooks by which DCP asks a DTensor."""

    def __init__(self, rank: int, ranks: int) -> None:
        start, stop = (SHAPE[0] * edge // ranks for edge in (rank, rank + 1))
        self.chunk = ChunkStorageMetadata(torch.Size([start, 0]), torch.Size([stop - start, SHAPE[1]]))

    def size(self) -> torch.Size:
        return SHAPE

    def __create_chunk_list__(self) -> list[ChunkStorageMetadata]:
        return [self.chunk]

    def __create_write_items__(self, name: str, _: object) -> list[WriteItem]:
        data = TensorWriteData(self.chunk, TensorProperties(dtype=torch.float32), SHAPE)
        return [WriteItem(MetadataIndex(name, self.chunk.offsets), WriteItemType.SHARD, tensor_data=data)]


def state_of(rank: int, ranks: int, tensors: int) -> dict[str, Any]:
    return {f"model.layers.{number}.weight": Rows(rank, ranks) for number in range(tensors)}


def results_of(rank: int, plan: SavePlan) -> list[WriteResult]:
    file = f"__{rank}_0.distcp"
    return [WriteResult(item.index, 1 << 20, _StorageInfo(file, n << 20, 1 << 20)) for n, item in enumerate(plan.items)]


def main(writers: int = 2048, readers: int = 3072, tensors: int = 300) -> None:
    figures = {"coordinator_seconds": 0.0, "reader_seconds": 0.0}

    def timed(who: str, step: Callable[[], T]) -> T:
        started = time.process_time()
        result = step()
        figures[f"{who}_seconds"] += time.process_time() - started
        return result

    gc.disable()
    torch.set_num_threads(1)
    gathered = []
    for rank in range(writers):
        planner = DefaultSavePlanner()
        planner.set_up_planner(state_of(rank, writers, tensors))
        gathered.append(pickle.dumps(planner.create_local_plan()))
    local_plans = timed("coordinator", lambda: list(map(pickle.loads, gathered)))
    plans, metadata = timed("coordinator", lambda: planner.create_global_plan(local_plans))
    timed("coordinator", lambda: list(map(pickle.dumps, plans)))
    reported = [pickle.dumps(results_of(rank, plan)) for rank, plan in enumerate(plans)]
    results = timed("coordinator", lambda: list(map(pickle.loads, reported)))
    with tempfile.TemporaryDirectory() as folder:
        timed("coordinator", lambda: FileSystemWriter(folder, sync_files=False).finish(metadata, results))
        saved = timed("reader", FileSystemReader(folder).read_metadata)
    wanted = state_of(readers // 2, readers, tensors)
    timed("reader", lambda: create_default_local_load_plan(wanted, saved))
    print(json.dumps({name: round(seconds, 3) for name, seconds in figures.items()}))


if __name__ == "__main__":
    typer.run(main)
