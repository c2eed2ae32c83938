"""One worker of the synthetic job. Each public method is a step that all ranks take together."""

from dataclasses import dataclass
from time import perf_counter
from typing import Any

import numpy as np

from shardline import Checkpointer, Shard
from shardline.bench import content
from shardline.bench.figures import BenchError, Figures
from shardline.bench.workload import Layout, Workload


@dataclass(frozen=True)
class Launch:
    """What all ranks of one start have in common."""

    store: str
    run: str
    name: str
    workload: Workload
    layout: Layout
    seed: int
    keep_last: int
    timeout: float


class Rank:
    def __init__(self, launch: Launch, number: int, host: str) -> None:
        self.number, self._launch, self._host = number, launch, host
        self._boxes = [(content.allocate(p), p) for p in launch.workload.pieces(launch.layout, number)]
        self._state: dict[str, Any] = {
            p.name: Shard(array, p.global_shape, p.offset, p.replica, p.replicas) for array, p in self._boxes
        }

    def join(self) -> Figures:
        launch, start = self._launch, perf_counter()
        self._checkpointer = Checkpointer(
            launch.store,
            launch.run,
            rank=self.number,
            world_size=launch.layout.workers,
            launch=launch.name,
            host=self._host,
            read_only=launch.layout.weights_only,
            keep_last=launch.keep_last,
            save_deadline=launch.timeout,
            timeout=launch.timeout,
        )
        return {"join_seconds": perf_counter() - start}

    def train(self, step: int) -> Figures:
        for array, piece in self._boxes:
            content.fill(array, piece, self._launch.seed, step)
        self._state["trainer"] = self._plain_values(step)
        return {
            "held_bytes": sum(array.nbytes for array, _ in self._boxes),
            "chunks": sum(array.size > 0 and piece.replica == 0 for array, piece in self._boxes),
        }

    def prepare(self) -> Figures:
        start = perf_counter()
        self._checkpointer.prepare(self._state)
        return {"prepare_seconds": perf_counter() - start}

    def prepare_plain_copy(self) -> Figures:
        fair_share = sum(piece.nbytes // piece.replicas for _, piece in self._boxes)
        self._source, self._target = np.ones((2, fair_share), np.uint8)
        return {}

    def plain_copy(self) -> Figures:
        """The floor under a stall: this rank's fair share, in one piece, into memory already touched."""
        start = perf_counter()
        np.copyto(self._target, self._source)
        return {"copy_seconds": perf_counter() - start}

    def save(self, step: int) -> Figures:
        start = perf_counter()
        save = self._checkpointer.save(step, self._state)
        stall = perf_counter() - start
        outcome = save.wait(self._launch.timeout)
        if outcome.status != "committed":
            raise BenchError(f"save {step} was not committed but {outcome.status}: {outcome.reason}")
        return {"stall_seconds": stall, "commit_seconds": perf_counter() - start}

    def forget(self, step: int) -> Figures:
        for array, piece in self._boxes:
            content.spoil(array, piece, self._launch.seed, step)
        if not self._launch.layout.weights_only:
            self._state["trainer"] = self._plain_values(-1)
        return {}

    def restore(self, step: int) -> Figures:
        start = perf_counter()
        restored = self._checkpointer.restore(self._state)
        if restored != step:
            raise BenchError(f"the latest save is {step}, but the restore gave {restored}")
        return {"restore_seconds": perf_counter() - start}

    def check(self, step: int) -> Figures:
        for array, piece in self._boxes:
            if (position := content.first_wrong(array, piece, self._launch.seed, step)) is not None:
                raise BenchError(f"wrong bytes restored in {piece.name} at {position}")
        if not self._launch.layout.weights_only and self._state["trainer"] != self._plain_values(step):
            raise BenchError(f"wrong plain values restored: {self._state['trainer']}")
        return {"delivered_bytes": sum(array.nbytes for array, _ in self._boxes)}

    def close(self) -> Figures:
        self._checkpointer.close()
        return {}

    def _plain_values(self, step: int) -> dict[str, object]:
        return {"step": step, "learning_rate": 3e-4 * 0.99**step, "data": f"{self._launch.seed}-{step}"}
