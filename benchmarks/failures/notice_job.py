"""The job of notice.py: notice_job.py TRAINER STORE MEGABYTES STEP_SECONDS [LAST_STEP]

Each step adds one to every weight, so a restore can be checked. Each rank prints what it has done as JSON.
"""

import json
import os
import sys
import time
from typing import Any

import torch
from torch.distributed.fsdp import fully_shard

trainer, store, megabytes, step_seconds = sys.argv[1], sys.argv[2], float(sys.argv[3]), float(sys.argv[4])
end = int(sys.argv[5]) if sys.argv[5:] else 1_000_000


def say(**facts: object) -> None:
    os.write(1, b"\n" + json.dumps({"at": time.time(), "pid": os.getpid(), **facts}).encode() + b"\n")


def say_resumed(step: int, weights: torch.Tensor, began: float) -> None:
    say(resumed=step, seconds=time.monotonic() - began, is_right=bool(weights.min() == step == weights.max()))


class Model(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.weight = torch.nn.Parameter(torch.zeros(int(megabytes * 250), 1000))

    def forward(self, *_: object, **__: object) -> dict[str, torch.Tensor]:
        time.sleep(step_seconds)
        return {"loss": -self.weight.sum()}


def loop() -> None:
    """That of the README."""
    from shardline.torch import Checkpointer

    torch.distributed.init_process_group("gloo")
    model = fully_shard(Model())
    weights, optimizer = model.weight.detach().to_local(), torch.optim.SGD(model.parameters())
    state = {"model": model, "optimizer": optimizer}
    torch.distributed.barrier()
    began = time.monotonic()
    with Checkpointer(store, "run") as ckpt:
        say_resumed(last := ckpt.restore(state) or 0, weights, began)
        ckpt.wait_before_step(optimizer)
        for step in range(last + 1, end + 1):
            time.sleep(step_seconds)
            torch.distributed.barrier()
            optimizer.step()
            weights += 1
            say(step=step)
            ckpt.snapshot(step, state, overlap=True)
    torch.distributed.destroy_process_group()


def with_lightning() -> None:
    import lightning

    from shardline.lightning import ShardlineDDPStrategy

    class Module(lightning.LightningModule):
        def __init__(self) -> None:
            super().__init__()
            self.model = Model()

        def configure_optimizers(self) -> torch.optim.Optimizer:
            return torch.optim.SGD(self.parameters(), lr=1)

        def on_train_start(self) -> None:
            say_resumed(self.global_step, self.model.weight, began)

        def training_step(self, *_: object) -> Any:
            return self.model()

        def on_train_batch_end(self, *_: object) -> None:
            say(step=self.global_step)

    ranks, began = int(os.environ["LOCAL_WORLD_SIZE"]), time.monotonic()
    lightning.Trainer(
        accelerator="cpu",
        devices=ranks,
        num_nodes=int(os.environ["WORLD_SIZE"]) // ranks,
        strategy=ShardlineDDPStrategy(store, "run", snapshot_every=1),
        max_steps=end,
        barebones=True,
    ).fit(Module(), torch.utils.data.DataLoader(range(100_000)), ckpt_path="shardline")


def with_transformers() -> None:
    import transformers

    from shardline.transformers import Trainer

    class Reporter(transformers.TrainerCallback):
        def on_train_begin(self, _: Any, state: Any, *__: Any, **___: Any) -> None:
            say_resumed(state.global_step, model.weight, began)

        def on_step_end(self, _: Any, state: Any, *__: Any, **___: Any) -> None:
            say(step=state.global_step)

    model, began = Model(), time.monotonic()
    arguments = transformers.TrainingArguments(
        "/dev/shm/output",
        use_cpu=True,
        max_steps=end,
        optim="sgd",
        learning_rate=1,
        lr_scheduler_type="constant",
        max_grad_norm=0,
        disable_tqdm=True,
        remove_unused_columns=False,
        enable_jit_checkpoint=trainer.endswith("jit"),
    )
    options = {"train_dataset": [{"x": 0}] * 100_000, "callbacks": [Reporter()], "snapshot_every": 1}
    Trainer(model, arguments, store=store, run="run", **options).train(resume_from_checkpoint=True)


{"loop": loop, "lightning": with_lightning}.get(trainer, with_transformers)()
