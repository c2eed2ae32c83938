"""The example's training under torchrun, with a record of each step. It can wait, or crash, at one of them.

recorded_training.py STORE RUN FOLDER STEPS SAVE_EVERY [wait|crash|die]

It makes a save every so many steps in place of the example's snapshots, unless SAVE_EVERY is 0.
"""

import hashlib
import json
import os
import runpy
import signal
import sys
from pathlib import Path
from typing import Any

import old_fsdp_on_cpu  # noqa: F401
import torch.distributed as dist
from harness import PATIENCE, eventually

from shardline import Save
from shardline.torch import Checkpointer

FIRST_SAVE = 10
FATAL_STEP = 8


def digest(state: dict[str, Any]) -> str:
    hashed, moments = hashlib.sha256(), state["optimizer"].state
    for parameter in state["model"].parameters():
        for tensor in (parameter, moments[parameter]["exp_avg"], moments[parameter]["exp_avg_sq"]):
            hashed.update(tensor.full_tensor().detach().numpy().tobytes())
    return hashed.hexdigest()


def main(store: str, run: str, folder: str, steps: str, save_every: str, twist: str = "") -> None:
    example = runpy.run_path(str(Path(__file__).parents[2] / "examples" / "train.py"))
    dist.init_process_group("gloo")
    state, sign = example["build"](), Path(folder, "go-on")
    snapshots: list[Save] = []

    def note(**facts: object) -> None:
        with Path(folder, f"{dist.get_rank()}.jsonl").open("a") as file:
            print(json.dumps(facts | {"pid": os.getpid()}), file=file)

    class Recording(Checkpointer):
        def restore(self, *arguments: Any, **options: Any) -> int | None:
            if step := super().restore(*arguments, **options):
                note(restored=step, digest=digest(state))
            return step

        def snapshot(self, step: int, state: Any, *, overlap: bool = False) -> Any:
            if int(save_every):
                return self.save(step, state, overlap=overlap) if step % int(save_every) == 0 else None
            if snapshots:  # as a real step would, this outlasts the mirror of the one before
                note(snapshot=snapshots[-1].step, status=snapshots[-1].wait(PATIENCE).status)
            if twist == "die" and step == FATAL_STEP:
                dist.barrier()
                os.kill(os.getpid(), signal.SIGKILL)
            snapshots.append(super().snapshot(step, state, overlap=overlap))
            return snapshots[-1]

        def commit(self, step: int, state: Any) -> None:
            if int(save_every) <= int(steps):  # otherwise the test wants a trial that leaves the run as it is
                super().commit(step, state)

    host = None if int(save_every) else f"host-{dist.get_rank() // 2}"
    with Recording(store, run, host=host) as ckpt:
        for step, loss in example["train"](ckpt, state, int(steps)):
            note(step=step, loss=loss.hex(), digest=digest(state))
            if twist and step == FIRST_SAVE:
                eventually(lambda: ckpt.steps() and (twist != "wait" or sign.exists()))
            if twist == "crash" and step == FIRST_SAVE + 3 and ckpt.rank == 1 and not sign.exists():
                sign.touch()
                os.kill(os.getpid(), signal.SIGKILL)
    dist.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])
