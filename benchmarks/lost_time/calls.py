"""What one call costs a real training loop, at the real size. A copy does not scale with links, so nothing is scaled.

Each rank trains a transformer of its own with AdamW, as a stage of a pipeline does. Its tensors lie wherever torch has
allocated them. The cost is how much longer the steps take, on the slowest rank, from the call until its outcome. That
covers the call, the wait before the optimizer, page faults, the GIL, and memory's bandwidth. The steps to compare with
are those just before and after. A day counts only the part for which the trainer cannot run.
"""

import resource
import time
from contextlib import ExitStack
from pathlib import Path
from statistics import mean, median, stdev
from typing import NamedTuple

import torch
import torch.distributed as dist
from torch import nn

from benchmarks.lost_time.model import Cost
from benchmarks.lost_time.ways import OURS, RANKS_PER_HOST, Way, opened
from benchmarks.rivals.ranks import launch
from shardline.bench.job import own_store
from shardline.rpc.host_channel import stop_agent

WIDTH, BYTES_PER_PARAMETER = 1024, 12
_SETTLING_CALLS = 5
"""These get the memory ready: each arena, each mirror, and the huge pages."""


class Settings(NamedTuple):
    way: str
    worker_gb: float
    ranks: int
    calls: int
    device: str
    tokens: int


class _Step(NamedTuple):
    """All but the last two are seconds, and the slowest rank's."""

    whole: float
    in_call: float
    waiting: float
    off_core: float
    """While the trainer neither called nor waited."""
    queued: float
    """While it could have run and had no core, in the call or after it."""
    call_cpu: float
    """That of all the process's threads."""
    faults: float
    is_pending: float


class Trainer:
    def __init__(self, worker_gb: float, device: str, tokens: int) -> None:
        parameters = worker_gb * 1e9 / BYTES_PER_PARAMETER
        width = WIDTH if parameters > 12 * WIDTH**2 else WIDTH // 8
        with torch.device(device):
            layers = range(max(1, round(parameters / 12 / width**2)))
            self.model = nn.Sequential(*(nn.TransformerEncoderLayer(width, 8, 4 * width, 0) for _ in layers))
            self._batch = torch.randn(min(tokens, 1024), -(-tokens // 1024), width)
        self.optimizer = torch.optim.AdamW(self.model.parameters(), 1e-5, fused=True)
        self.run_pass()
        self.optimizer.step()

    def run_pass(self) -> None:
        """The gradients stay where they are. To allocate them anew makes a step's time vary by a third."""
        self.optimizer.zero_grad(set_to_none=False)
        with torch.autocast(self._batch.device.type, enabled=not self._batch.is_cpu):
            loss = self.model(self._batch).square().mean()
        loss.backward()

    def step(self, way: Way | None, number: int | None = None) -> _Step:
        """Begin with a call if a `number` is given."""
        dist.barrier()
        faults, queued, all_threads, began = _faults(), _queued_seconds(), time.process_time(), time.perf_counter()
        if way and number is not None:
            way.call(number)
        called, on_core = time.perf_counter(), time.thread_time()
        call_cpu = time.process_time() - all_threads
        self.run_pass()
        passed = time.perf_counter()
        if way:
            way.wait_staged()
        waiting = time.perf_counter() - passed
        self.optimizer.step()
        off_core = time.perf_counter() - called - waiting - (time.thread_time() - on_core)
        queued = _queued_seconds() - queued
        if not self._batch.is_cpu:
            torch.accelerator.current_stream().synchronize()
        seconds = time.perf_counter() - began, called - began, waiting, off_core, queued, call_cpu
        figures = torch.tensor([*seconds, _faults() - faults, bool(way and not way.is_over())], dtype=torch.float64)
        dist.all_reduce(figures, dist.ReduceOp.MAX)
        return _Step(*figures.tolist())


def _faults() -> int:
    return resource.getrusage(resource.RUSAGE_THREAD).ru_minflt


def _queued_seconds() -> float:
    return int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9


def _time_calls(_: object, settings: Settings, store: str) -> Cost:
    trainer = Trainer(settings.worker_gb, settings.device, settings.tokens)
    first_steps = [trainer.step(None).whole for _ in range(3)]
    costs: list[tuple[float, ...]] = []
    with opened(settings.way, trainer.model, trainer.optimizer, store) as way:
        before = trainer.step(None)
        for number in range(_SETTLING_CALLS + settings.calls):
            steps = [trainer.step(way, number)]
            while steps[-1].is_pending:
                steps.append(trainer.step(way))
            after = trainer.step(None) if number >= _SETTLING_CALLS - 1 else before
            usual = map(mean, zip(before, after, strict=True))
            more = (sum(each) - len(steps) * own for own, each in zip(usual, zip(*steps, strict=True), strict=True))
            costs.append((*list(more)[:-1], after.whole))
            before = after
        dist.barrier()
    whole, in_call, waiting, off_core, *causes, faults, steps_after = zip(*costs[_SETTLING_CALLS:], strict=True)
    settling = sum(each[1] + each[2] for each in costs[:_SETTLING_CALLS])
    seconds = mean(whole), stdev(whole) / len(whole) ** 0.5, mean(in_call), max(in_call), mean(waiting), mean(off_core)
    steps_ms = 1e3 * median(first_steps), 1e3 * median(steps_after), 1e3 * settling
    causes_ms = (round(1e3 * mean(each), 1) for each in causes)
    return Cost(*(round(1e3 * each, 1) for each in seconds), round(mean(faults)), *map(round, steps_ms), *causes_ms)


def measure(settings: Settings, folder: Path) -> Cost:
    with ExitStack() as stack:
        store = str(folder)
        if settings.way in OURS:
            store = stack.enter_context(own_store(folder)).store
            for rank in range(0, settings.ranks, RANKS_PER_HOST):
                stack.callback(stop_agent, store, f"host{rank // RANKS_PER_HOST}")
        return launch((1, settings.ranks), settings.ranks, _time_calls, settings, store)
