"""One worker of the synthetic job. Each public method is a step that all ranks take together."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, partial
from time import perf_counter, thread_time
from typing import TYPE_CHECKING, Any

import numpy as np

from shardline import Checkpointer, Save, Shard
from shardline.bench import content
from shardline.bench.figures import BenchError, Figures
from shardline.bench.workload import TORCHTITAN_PARAMETERS, TORCHTITAN_SETTINGS, Model, Workload, WorkloadLayout

if TYPE_CHECKING:
    from shardline.bench.device import DeviceCopies


@dataclass(frozen=True)
class BenchLaunch:
    """What all ranks of one start have in common."""

    store: str
    run: str
    name: str
    workload: Workload
    layout: WorkloadLayout
    seed: int
    keep_last: int
    timeout: float
    device: str | None = None
    workers_per_rack: int | None = None


class Rank:
    def __init__(self, launch: BenchLaunch, number: int, host: str) -> None:
        self.number, self._launch, self._host = number, launch, host
        self._boxes = [(content.allocate(p), p) for p in launch.workload.pieces(launch.layout, number)]
        self._state: dict[str, Any] = {
            p.name: Shard(array, p.global_shape, p.offset, p.replica, p.replicas) for array, p in self._boxes
        }

    @cached_property
    def _device(self) -> "DeviceCopies | None":
        """It is first asked for within a step, which reports what goes wrong."""
        if not self._launch.device:
            return None
        from shardline.bench.device import DeviceCopies  # Only this option needs PyTorch.

        device = DeviceCopies(self._launch.device, self.number, [array for array, _ in self._boxes])
        for array, (_, piece) in zip(device.arrays, self._boxes, strict=True):
            self._state[piece.name].data = array
        return device

    def sizes(self) -> Figures:
        pieces = [piece for _, piece in self._boxes]
        return {"held_bytes": sum(p.nbytes for p in pieces), "share_bytes": sum(p.nbytes / p.replicas for p in pieces)}

    def join(self) -> Figures:
        launch, start = self._launch, perf_counter()
        self._checkpointer = Checkpointer(
            launch.store,
            launch.run,
            rank=self.number,
            world_size=launch.layout.workers,
            launch=launch.name,
            host=self._host,
            rack=f"rack{self.number // launch.workers_per_rack}" if launch.workers_per_rack else None,
            read_only=launch.layout.read_only or launch.layout.weights_only,
            keep_last=launch.keep_last,
            save_deadline=launch.timeout,
            timeout=launch.timeout,
        )
        return {"join_seconds": perf_counter() - start}

    def train(self, step: int) -> Figures:
        for array, piece in self._boxes:
            content.fill(array, piece, self._launch.seed, step)
        if self._device:
            self._device.upload()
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
        if self._device:
            self._plain_copy = self._device.plain_copy(fair_share)
        else:
            self._plain_copy = partial(np.copyto, *np.ones((2, fair_share), np.uint8))
        return {}

    def plain_copy(self) -> Figures:
        """Time the least that a stall could take: one copy of this rank's fair share, into memory already touched."""
        start = perf_counter()
        self._plain_copy()
        return {"copy_seconds": perf_counter() - start}

    def note_slowest_copy(self, seconds: float) -> Figures:
        """Remember the slowest rank's copy time. A rank that began early can have taken only a third as long."""
        self._copy_seconds = seconds
        return {}

    def save(self, step: int) -> Figures:
        start = perf_counter()
        save = self._checkpointer.save(step, self._state)
        return {"stall_seconds": perf_counter() - start} | self._commit(save, start)

    def snapshot(self, step: int) -> Figures:
        start = perf_counter()
        save = self._checkpointer.snapshot(step, self._state)
        stall, outcome = perf_counter() - start, save.wait(self._launch.timeout)
        if outcome.status != "held":
            raise BenchError(f"snapshot {step} was not held but {outcome.status}: {outcome.reason}")
        return {"stall_seconds": stall, "held_seconds": perf_counter() - start}

    def save_overlapped(self, step: int) -> Figures:
        """Save with `overlap` during a simulated training pass, which is pure Python and lasts twice the plain copy."""
        start = perf_counter()
        save = self._checkpointer.save(step, self._state, overlap=True)
        returned = perf_counter()
        _spin(until=lambda: perf_counter() > returned + 2 * self._copy_seconds)
        passed = perf_counter()
        save.wait_staged()
        stall = returned - start + perf_counter() - passed
        for array, _ in self._boxes:  # as the optimizer would
            array.flat[-1:] ^= 1
        return {"stall_seconds": stall} | self._commit(save, start)

    def save_while_busy(self, step: int) -> Figures:
        """How much slower a loop of pure Python runs during the upload than just before and after it."""

        def rate_for_a_second() -> float:
            stop = perf_counter() + 1
            return _spin(until=lambda: perf_counter() > stop)

        before, start = rate_for_a_second(), perf_counter()
        save = self._checkpointer.save(step, self._state)
        returned, cpu_seconds = perf_counter(), thread_time()
        during = _spin(until=lambda: _has_outcome(save))
        # Cores of a virtual machine change speed by themselves. The time spent off the core does not depend on that.
        idle = 1 - (thread_time() - cpu_seconds) / (perf_counter() - returned)
        figures = {"stall_seconds": returned - start, "slowest_loop_idle_ratio": idle} | self._commit(save, start)
        loss = 1 - 2 * during / (before + rate_for_a_second())
        return figures | {"slowest_loop_loss_ratio": loss, "all_loops_loss": loss}

    def forget(self, step: int) -> Figures:
        for array, piece in self._boxes:
            content.spoil(array, piece, self._launch.seed, step)
        if self._device:
            self._device.upload()
        if not self._launch.layout.weights_only:
            self._state["trainer"] = self._plain_values(-1)
        return {}

    def restore(self, step: int) -> Figures:
        start = perf_counter()
        restored = self._checkpointer.restore(self._state, "held" if self._launch.layout.from_memory else None)
        if restored != step:
            raise BenchError(f"the latest save is {step}, but the restore gave {restored}")
        return {"restore_seconds": perf_counter() - start}

    def check(self, step: int) -> Figures:
        if self._device:
            self._device.download()
        for array, piece in self._boxes:
            if (position := content.first_wrong(array, piece, self._launch.seed, step)) is not None:
                raise BenchError(f"wrong bytes restored in {piece.name} at {position}")
        if not self._launch.layout.weights_only and self._state["trainer"] != self._plain_values(step):
            raise BenchError(f"wrong plain values restored: {str(self._state['trainer'])[:200]}")
        return {"delivered_bytes": sum(array.nbytes for array, _ in self._boxes)}

    def close(self) -> Figures:
        self._checkpointer.close()
        return {}

    def _commit(self, save: Save, start: float) -> Figures:
        outcome = save.wait(self._launch.timeout)
        if outcome.status != "committed":
            raise BenchError(f"save {save.step} was not committed but {outcome.status}: {outcome.reason}")
        return {"commit_seconds": perf_counter() - start}

    def _plain_values(self, step: int) -> dict[str, object]:
        values = {"step": step, "learning_rate": 3e-4 * 0.99**step, "data": f"{self._launch.seed}-{step}"}
        return values | (optimizer_entries(step) if self._launch.workload.model is Model.TORCHTITAN else {})


def optimizer_entries(step: int) -> dict[str, object]:
    """Return torchtitan's tiny entries. All ranks have the same, and no two of them are equal."""
    entries: dict[str, object] = {}
    for number in range(TORCHTITAN_PARAMETERS):
        entries[f"optimizer.state.{number}.step"] = np.array(step + number / 1024, np.float32)
        for key in TORCHTITAN_SETTINGS:
            entries[f"optimizer.param_groups.{number}.{key}"] = step + len(entries) / 2**14
    return entries


def _spin(until: Callable[[], bool]) -> float:
    """Hold the GIL as a training loop in Python would. Return the rounds a second."""
    start, rounds = perf_counter(), 0
    while not until():
        sum(number * number for number in range(20_000))
        rounds += 1
    return rounds / (perf_counter() - start)


def _has_outcome(save: Save) -> bool:
    with suppress(TimeoutError):
        return bool(save.wait(0))
    return False
