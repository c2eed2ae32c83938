"""What an overlapped snapshot from a device costs the host, beside a trainer that is bound by launching kernels.

    python -m benchmarks.speed.device_calls [--tensors 800 --tensors 3400] [--runs 21]

Without CUDA, CPU tensors take the path for devices, with its clone but with no streams or events. They are tiny, so
only Python and torch count. The step runs tiny operators, each of which gives up the GIL as a launch does. Prints
medians in milliseconds, and checks the last snapshot.
"""

import contextlib
import socket
import time
from collections.abc import Callable, Iterator
from itertools import count
from statistics import median, quantiles
from tempfile import TemporaryDirectory
from unittest import mock

import torch
import typer

from shardline.rpc.host_channel import stop_agent
from shardline.torch import Checkpointer

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
_TRANSFERS = 37
"""As many as a state of 2.44 GB takes."""


@contextlib.contextmanager
def as_on_a_device(size: int) -> Iterator[None]:
    changes = {
        "torch.tensors._BYTES_PER_CALL": size // _TRANSFERS,
        "worker.save.device_plan.STRETCH_BYTES": size // _TRANSFERS,
    }
    always: dict[str, object] = {"torch.tensors.is_on_host": lambda _: False}
    always |= dict.fromkeys(["torch.tensors.is_cuda", "torch.clones.has_room"], lambda *_: True)
    with contextlib.ExitStack() as stack:
        for name, value in (changes | (always if DEVICE == "cpu" else {})).items():
            stack.enter_context(mock.patch(f"shardline.{name}", value))
        yield


def seconds_of(job: Callable[[], object]) -> float:
    began = time.perf_counter()
    job()
    return time.perf_counter() - began


def measure(store: str, tensors: int, runs: int, launches: int) -> str:
    state = {f"t{number}": torch.nn.Parameter(torch.randn(4, 4, device=DEVICE), False) for number in range(tensors)}
    steps, counter, rows = count(1), torch.zeros(8, device=DEVICE), []

    def train() -> None:
        for _ in range(launches):
            counter.add_(1)

    def snapshot_and_train() -> None:
        save = ckpt.snapshot(next(steps), state, overlap=True)
        train()
        save.wait_staged()

    with as_on_a_device(64 * tensors), Checkpointer(store, f"run{tensors}") as ckpt:
        for _ in range(runs + 3):
            torch._foreach_add_(list(state.values()), 1)
            before, both = seconds_of(train), seconds_of(snapshot_and_train)
            if not (outcome := ckpt.wait()) or outcome.status != "held":
                raise SystemExit(f"A snapshot ended as {outcome}.")
            step = (before + seconds_of(train)) / 2
            own, every = time.thread_time(), time.process_time()
            ckpt.snapshot(next(steps), state, overlap=True).wait()
            own, every = time.thread_time() - own, time.process_time() - every
            rows.append([1000 * each for each in (both - step, step, own, every - own)])
        ckpt.restore(found := {name: torch.zeros_like(each) for name, each in state.items()}, "held")
    if not all(found[name].equal(each) for name, each in state.items()):
        raise SystemExit("The restore has other bytes than were saved.")
    added, *others = zip(*rows[3:], strict=True)
    (low, middle, high), (step, own, every) = quantiles(added), map(median, others)
    return (
        f"{tensors} tensors on {DEVICE}: {middle:.1f} ms added to a step of {step:.0f} (quartiles {low:.1f} and "
        f"{high:.1f}); CPU in the call {own:.1f}, on other threads {every:.1f}"
    )


def main(tensors: list[int] | None = None, runs: int = 21, launches: int = 60_000) -> None:
    torch.set_num_threads(1)
    with TemporaryDirectory(prefix="shardline-") as store:
        try:
            for each in tensors or (800, 3400):
                print(measure(store, each, runs, launches), flush=True)
        finally:
            stop_agent(store, socket.gethostname())


if __name__ == "__main__":
    typer.run(main)
