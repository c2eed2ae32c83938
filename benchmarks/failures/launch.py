"""One launch of the job, with a rank on each host. Moments are on the monotonic clock, which all processes share."""

import contextlib
import json
import logging
import time
from collections.abc import Mapping
from itertools import count
from multiprocessing.sharedctypes import RawValue
from typing import Any

from benchmarks.failures.cluster import PATIENCE_SECONDS, Cluster, wait_for
from benchmarks.failures.rows import Scale
from benchmarks.lost_time.rank import sleep_until
from shardline import Checkpointer, Shard
from shardline.bench import content
from shardline.bench.workload import COLUMNS, ROWS, WeightPiece

TENSORS, WIDTH, ITEM_BYTES = 4, 2048, 4
FIRST_STEP = 2
"""Step 0 is committed and step 1 is held before the links are capped. So the nodes take as many transfers at once as at
full size, and not the two that they allow on a link that has always been this slow."""


class Launch:
    """Each rank notes what happens to it in the launch's file of events, which is also a timeline to read."""

    def __init__(self, cluster: Cluster, scale: Scale, name: str, racks_by_host: Mapping[str, str]) -> None:
        self._cluster, self._scale, self._name, self._racks = cluster, scale, name, racks_by_host
        self._events = cluster.folder / f"{name}.jsonl"
        self._events.touch()
        self._first_call = RawValue("d", 0)

    def begin_run(self) -> None:
        self._start(Launch._train, ROWS)

    def resume(self, held: bool, by_columns: bool) -> None:
        self._start(Launch._restore, COLUMNS if by_columns else ROWS, held)

    def train_from(self, moment: float) -> None:
        self._first_call.value = moment

    def kill(self) -> None:
        for process in self._processes:
            process.kill()
        for process in self._processes:
            process.join()

    def events(self, kind: str) -> list[dict[str, Any]]:
        lines = self._events.read_text().split("\n")[:-1]
        return [event for event in map(json.loads, lines) if event["kind"] == kind]

    def from_all(self, kind: str) -> list[dict[str, Any]]:
        """Wait until every rank has noted this."""
        wait_for(lambda: self.check() or len(self.events(kind)) == len(self._racks), f"Not all ranks are {kind}.")
        return self.events(kind)

    def check(self) -> None:
        if not all(process.is_alive() for process in self._processes):
            raise RuntimeError(f"A rank has died:\n{self._events.with_suffix('.log').read_text()[-1000:]}")

    def _start(self, *orders: Any) -> None:
        run = self._cluster.run
        self._processes = [run(host, self._name, self._work, n, host, *orders) for n, host in enumerate(self._racks)]

    # The rest runs in the ranks' processes.

    def _work(self, rank: int, host: str, task: Any, axis: int, *arguments: object) -> None:
        logging.basicConfig(format=f"%(asctime)s {host} %(message)s")
        self._rank, size = rank, len(self._racks)
        shape = int(self._scale.hosts * self._scale.host_mib * 2**20) // (TENSORS * WIDTH * ITEM_BYTES), WIDTH
        wholes = (WeightPiece(f"tensor{number}", ITEM_BYTES, shape, (0, 0), shape) for number in range(TENSORS))
        self._arrays = {piece: content.allocate(piece) for piece in (each.cut(axis, rank, size) for each in wholes)}
        self._state = {piece.name: Shard(array, shape, piece.offset) for piece, array in self._arrays.items()}
        place = {"rank": rank, "world_size": size, "launch": self._name, "host": host, "rack": self._racks[host]}
        self._ckpt = Checkpointer(self._cluster.store, "failures", **place)
        self._note("joined")
        task(self, *arguments)

    def _train(self) -> None:
        """Steps end by the clock, so the ranks keep in step. Only a kill ends this."""
        self._note("committing", step=0)
        self._ckpt.commit(0, self._state_of(0))
        self._note("committed", step=0)
        self._ckpt.snapshot(1, self._state_of(1)).wait()
        self._note("ready")
        wait_for(lambda: self._first_call.value, "Training has not begun.")
        flying = []
        for step in count(FIRST_STEP):
            end = self._first_call.value + (step - FIRST_STEP) * self._scale.step_seconds
            state = self._state_of(step)
            with contextlib.suppress(TimeoutError):
                while flying:
                    outcome = flying[0].wait(max(0, end - time.monotonic()))
                    self._note(outcome.status, step=flying.pop(0).step, reason=outcome.reason)
            sleep_until(end)
            self._note("called", step=step)
            flying.append(self._ckpt.snapshot(step, state))

    def _restore(self, held: bool) -> None:
        step = self._ckpt.restore(self._state, "held" if held else None)
        self._note("restored", step=step)
        for piece, array in self._arrays.items():
            if step is None or content.first_wrong(array, piece, 0, step):
                raise RuntimeError(f"{piece.name} does not have the bytes of step {step}.")
        self._note("checked")
        time.sleep(PATIENCE_SECONDS)

    def _state_of(self, step: int) -> dict[str, Shard]:
        for piece, array in self._arrays.items():
            content.fill(array, piece, 0, step)
        return self._state

    def _note(self, kind: str, **details: object) -> None:
        with self._events.open("a") as events:
            events.write(json.dumps({"kind": kind, "at": time.monotonic(), "rank": self._rank, **details}) + "\n")
