"""Stall and restore time in torchtitan's own training loop, with Shardline and with torchtitan's DCP checkpointer.

python benchmarks/trainer_torchtitan.py     # in the environment of `make test-trainers`

A stall is `save` plus the next `maybe_wait_for_staging`, on the slowest rank. Each save has new data, and begins once
the last has ended. DCP writes one copy to a local folder, and Shardline 4+2 fragments to six nodes on the same disk.
Without an accelerator, DCP's mode "async_with_pinned_mem" stages into shared memory that is not pinned.
"""

import argparse
import json
import os
import socket
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from shardline.local import LocalStore
from shardline.rpc.host_channel import stop_agent

# These have what makes torchtitan run on the CPU.
sys.path.extend(str(Path(__file__).parents[1] / each) for each in ("tests", "tests/support"))
from trainers.torchtitan_jobs import Job, digest_of, record

INTERVAL = 2


def instrument(width: int, layers: int, last_step: int) -> None:
    """Each rank calls this before torchtitan's `main()`."""
    import torch.distributed as dist
    from torchtitan.components.checkpointer import BaseCheckpointManager, ModelWrapper
    from torchtitan.components.optimizer import OptimizersContainer
    from torchtitan.trainer import Trainer
    from trainers import torchtitan_on_cpu

    from shardline.torchtitan.weights import Weights

    current = {"step": 0}

    def timed(kind: str, method: Callable[..., Any], together: bool = False) -> Callable[..., Any]:
        def call(*arguments: Any, **named: Any) -> Any:
            if together:
                dist.barrier()
            began = time.perf_counter()
            result = method(*arguments, **named)
            record(kind, step=current["step"], seconds=time.perf_counter() - began)
            return result

        return call

    def save(manager: Any, step: int, last_step: bool, method: Any = BaseCheckpointManager.save) -> None:
        current["step"] = step
        if step % INTERVAL == 0:
            manager.maybe_wait_for_saving()
        timed("stall", method, together=True)(manager, step, last_step)

    def train_step(trainer: Any, data: Any, method: Any = Trainer.train_step) -> None:
        timed("training", method)(trainer, data)
        if trainer.step == last_step - 1:  # This is the state of the last save.
            record("state", step=trainer.step, digest=digest_of(trainer))

    def goes_on(trainer: Any) -> bool:
        if not last_step:
            record("state", step=trainer.step, digest=digest_of(trainer))
        if trainer.step >= last_step:
            trainer.checkpointer.maybe_wait_for_saving()
        return bool(trainer.step < last_step)

    vars(torchtitan_on_cpu)["counting"] = partial(torchtitan_on_cpu.counting, width, layers)
    Trainer.should_continue_training, Trainer.train_step = goes_on, train_step
    BaseCheckpointManager.save = save
    BaseCheckpointManager.maybe_wait_for_staging = timed("stall", BaseCheckpointManager.maybe_wait_for_staging)
    BaseCheckpointManager.load = timed("load", BaseCheckpointManager.load, together=True)
    ModelWrapper.state_dict = timed("state_dict", ModelWrapper.state_dict)
    setattr(Weights, "to_save", timed("state_dict", Weights.to_save))  # noqa: B010
    OptimizersContainer.state_dict = timed("state_dict", OptimizersContainer.state_dict)


def slowest(job: Job, kind: str, step: int) -> float:
    """In milliseconds. A record belongs to the step whose `save` came last before it."""
    records = [each for each in job.records(kind) if each["step"] == step]
    ranks = {each["rank"] for each in records}
    return 1000 * max((float(sum(each["seconds"] for each in records if each["rank"] == r)) for r in ranks), default=0)


def drop_from_page_cache(folder: Path) -> None:
    for path in folder.rglob("*"):
        try:
            with path.open("rb") as file:
                os.fdatasync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except OSError:  # It is a folder, or retention has just deleted it.
            pass


def measure(name: str, chosen: list[object], folder: Path, make_cold: Callable[[], None], asked: Any) -> float:
    """Print a row of the table, and return the mean of the later stalls."""
    steps = range(INTERVAL, INTERVAL * asked.saves + 1, INTERVAL)
    arguments = ["--config", "counting", "--training.steps", 10_000, "--training.local_batch_size", 1]
    arguments += ["--checkpoint.keep_latest_k", 2, *chosen]

    def run(part: str, last_step: int) -> Job:
        setup = partial(instrument, asked.width, asked.layers, last_step)
        return Job(folder / f"{name}-{part}", asked.ranks, arguments, setup=setup).finish()

    job = run("training", steps[-1] + 1)
    assert "was skipped" not in job.log and "failed:" not in job.log, job.log
    first, *later = (slowest(job, "stall", step) for step in steps)
    own, training = (
        statistics.mean(slowest(job, kind, step) for step in steps[1:]) for kind in ("state_dict", "training")
    )
    restores = []
    for part in ("warm", "cold"):
        if part == "cold":
            make_cold()
        restarted = run(part, 0)
        assert restarted.digests == job.digests, "a restore has not given every byte of the last save"
        restores.append(slowest(restarted, "load", 0))
    figures = slowest(job, "stall", 1), first, statistics.mean(later), max(later), own, training, *restores
    print(f"| {name} |", " | ".join(f"{each:.0f}" for each in figures), "|", flush=True)
    return statistics.mean(later)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--ranks", type=int, default=4, help="the size of the FSDP group")
    parser.add_argument("--width", type=int, default=1024, help="the model's dimension, a multiple of 16")
    parser.add_argument("--layers", type=int, default=4)
    parser.add_argument("--saves", type=int, default=5, help="at least 2")
    asked = parser.parse_args()
    parameters = asked.width * (11.5 * asked.width * asked.layers + 4096)
    print(f"The state has about {12e-6 * parameters:.0f} MB, on {asked.ranks} ranks. Times are in milliseconds.")
    print("| | At step 1 | First stall | Later: mean | worst | in `state_dict()` | Next step | Restore: warm | cold |")
    print("|---" * 9 + "|")
    with tempfile.TemporaryDirectory() as temporary, LocalStore((folder := Path(temporary)) / "store") as local:
        os.environ.update(local.env)
        stop = partial(stop_agent, local.store, socket.gethostname(), local.env["SHARDLINE_TOKEN"])

        def make_cold() -> None:
            stop()
            drop_from_page_cache(folder)

        theirs, ours = [], []
        try:
            for mode in ("async", "async_with_pinned_mem"):
                chosen: list[object] = ["--checkpoint.async_mode", mode, "--checkpoint.folder", folder / mode]
                theirs.append(
                    measure(f"DCP {mode}", [*chosen, "--checkpoint.interval", INTERVAL], folder, make_cold, asked)
                )
            for kind, interval, snapshot_interval in (("saves", INTERVAL, 0), ("snapshots", 10_000, INTERVAL)):
                fields = json.dumps({"store": local.store, "run": kind, "snapshot_interval": snapshot_interval})
                chosen = ["--checkpoint.interval", interval, "--override.imports"]
                chosen.append(f"shardline.torchtitan.checkpointer={fields}")
                ours.append(measure(f"Shardline {kind}", chosen, folder, make_cold, asked))
        finally:
            stop()
    print(f"A later save stalls {ours[0] / min(theirs):.2f} times as long as with DCP's better mode.")


if __name__ == "__main__":
    main()
