"""Trains with Lightning and FSDP2, and resumes by itself on any number of ranks that divides the batch of 24.

    torchrun --nproc-per-node 2 examples/train_lightning.py --store shardline://127.0.0.1:7000

To use Shardline in your own program, copy all that comes before `Model`, and the way in which `main` opens the
Checkpointer.
"""

import argparse
import os
from pathlib import Path
from typing import Any

import lightning
import torch
import torch.distributed as dist
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.strategies import ModelParallelStrategy
from torch.distributed.fsdp import fully_shard

from shardline.torch import Checkpointer

TOKENS, WIDTH, BATCH = 97, 30, 24
LATEST = "shardline"
"""The `ckpt_path` that stands for the run's latest step."""
MARK = ".newest"
"""Ends the name of an empty file, which says that the file beside it is newer than any step saved under its path."""


class ShardlineStrategy(ModelParallelStrategy):
    """Sends full checkpoints to Shardline, whatever their path. The base class ignores a `CheckpointIO` plugin.

    The store removes old steps by itself. The Checkpointer's `keep_last` says how many it keeps.
    """

    def __init__(self, ckpt: Checkpointer, **options: Any) -> None:
        super().__init__(**options)
        self.ckpt = ckpt
        self.step_of_path: dict[str, int | None] = {}
        """Its keys are real paths. None stands for a path that has a file of its own."""
        self.saved_paths: set[str] = set()
        self.held: tuple[int, list[int]] | None = None
        """The step that the model was last saved as or loaded from, and the versions of its parameters then."""

    def save_checkpoint(self, checkpoint: dict[str, Any], filepath: Any, storage_options: object = None) -> None:
        self.saved_paths.add(path := self.agreed_path(filepath))
        if "optimizer_states" not in checkpoint or self.would_replace(checkpoint["global_step"], path):
            # This goes to its path and leaves the run's steps alone. No job can resume from `save_weights_only`.
            self.step_of_path[path] = None
            checkpoint["state_dict"] = super().lightning_module_state_dict()
            if "optimizer_states" in checkpoint:
                checkpoint["optimizer_states"] = list(map(super().optimizer_state, self.optimizers))
            super().save_checkpoint(checkpoint, filepath, storage_options)
            if os.path.exists(path):
                Path(path + MARK).touch()
            return
        # Lightning never asks whether a save was skipped, and this one may be the job's last. Once all ranks have
        # waited for the save before it, it is not skipped.
        self.ckpt.wait()
        self.step_of_path[path] = checkpoint["global_step"]
        # The callbacks still name these paths after a restart. Other hosts may spell them otherwise than rank 0.
        checkpoint["step_of_path"] = self.broadcast(self.step_of_path)
        save = self.ckpt.save(checkpoint["global_step"], self.state_with(checkpoint))
        self.held = checkpoint["global_step"], self.versions()
        # The file stays the newest unless this save commits. To read `status` would keep a failure from being raised.
        if (mark := Path(path + MARK)).exists() and not save.wait().reason:
            mark.unlink(missing_ok=True)

    def load_checkpoint(self, checkpoint_path: object, weights_only: bool | None = None) -> Any:
        """Load the run's latest step, or the step that was saved under the path, as for "best", or a real file."""
        self.ckpt.wait()  # A restore does not wait for its own job's save.
        if (path := str(checkpoint_path)) != LATEST:
            path = self.agreed_path(path)
            if os.path.exists(path + MARK) and os.path.exists(path):
                return self.load_file(path, weights_only)
            if path not in self.saved_paths:  # Another job may have saved a step under it, also since the last load.
                latest: Any = {"rest": ({},)}
                self.ckpt.restore(latest)
                self.learn_paths(latest["rest"][0])
            if self.step_of_path.get(path) is None:
                return self.load_file(path, weights_only)
        self.ckpt.restore(state := self.state_with(None), self.step_of_path.get(path))
        self.held = state["rest"][0]["global_step"], self.versions()
        self.step_of_path = paths_in(state["rest"][0]) | self.step_of_path
        if path == LATEST:
            self.learn_paths(state["rest"][0])
        return state["rest"][0]

    def would_replace(self, step: int, path: str) -> bool:
        """Whether another path names this step, with other weights. Only `fit` may come to a step anew."""
        state = self.lightning_module.trainer.state
        if state.fn == "fit" and state.status == "running" and (self.held is None or self.held[0] != step):
            return False
        is_named = any(other != path and each == step for other, each in self.step_of_path.items())
        return bool(self.reduce_boolean_decision(is_named and self.held != (step, self.versions()), all=False))

    def versions(self) -> list[int]:
        """PyTorch counts the changes to a tensor. FSDP's `state_dict` has the shards, even after a forward pass."""
        tensors = torch.nn.Module.state_dict(self.lightning_module, keep_vars=True).values()
        return [each._version for each in tensors if isinstance(each, torch.nn.Parameter) and not each.is_inference()]

    def agreed_path(self, path: object) -> str:
        """As in the base class, rank 0 says where a path leads. Other hosts may have other links."""
        return real_path(self.broadcast(real_path(path)))

    def learn_paths(self, latest: dict[str, Any]) -> None:
        """The latest step knows best, but for the paths that this process has saved."""
        self.step_of_path |= {path: step for path, step in paths_in(latest).items() if path not in self.saved_paths}

    def load_file(self, path: str, weights_only: bool | None) -> Any:
        """After `fit`, the base class would look for the optimizers' state even in a checkpoint of only the weights."""
        if not os.path.exists(path):
            raise FileNotFoundError(f"No checkpoint was saved as {path}. For the run's latest step, give {LATEST!r}.")
        self.held = None
        optimizers: list[Any] = self.optimizers
        self.optimizers: list[Any] = optimizers if self.lightning_module.trainer.state.fn == "fit" else []
        try:
            return super().load_checkpoint(path, weights_only)
        finally:
            self.optimizers = optimizers

    def remove_checkpoint(self, filepath: Any) -> None:
        if not os.path.islink(filepath):  # To remove a link leaves what it leads to.
            self.step_of_path.pop(path := real_path(filepath), None)
            if (mark := Path(path + MARK)).exists():  # A read-only file system refuses even if there is none.
                mark.unlink(missing_ok=True)
        super().remove_checkpoint(filepath)

    def lightning_module_state_dict(self) -> dict[str, Any]:
        """The base class would copy the weights to the host before each save. The Checkpointer reads them in place."""
        return {}

    def optimizer_state(self, optimizer: object) -> dict[str, Any]:
        return {}

    def state_with(self, rest: object) -> dict[str, Any]:
        """A tuple is saved as one value, so a restore need not know the keys of Lightning's loops and callbacks."""
        optimizers = {"optimizers": list(self.optimizers)} if self.optimizers else {}  # Only `fit` makes them.
        return {"model": self.model, "rest": (rest,), **optimizers}


def real_path(path: object) -> str:
    return str(path) if "://" in str(path) else os.path.realpath(str(path))


def paths_in(checkpoint: dict[str, Any]) -> dict[str, int | None]:
    """An older table may have several spellings of a path. The highest of their steps counts.

    A link that has since been made at a path takes the place of what was saved there.
    """
    pairs = sorted(checkpoint.get("step_of_path", {}).items(), key=lambda pair: pair[1] or 0)
    return {real_path(path): step for path, step in pairs if not os.path.islink(path)}


class Model(lightning.LightningModule):
    def __init__(self) -> None:
        super().__init__()
        self.net = torch.nn.Sequential(torch.nn.Embedding(TOKENS, WIDTH), torch.nn.Linear(WIDTH, TOKENS))

    def configure_model(self) -> None:
        fully_shard(self.net, mesh=self.device_mesh["data_parallel"])

    def configure_optimizers(self) -> Any:
        optimizer = torch.optim.AdamW(self.parameters(), lr=0.02)
        return [optimizer], [{"scheduler": torch.optim.lr_scheduler.MultiStepLR(optimizer, [4]), "interval": "step"}]

    def training_step(self, *_: object) -> torch.Tensor:
        # Lightning does not resume a plain DataLoader within an epoch, so the batch depends on the step alone.
        samples = self.global_step * BATCH + torch.arange(self.global_rank, BATCH, dist.get_world_size())
        tokens = samples * 7 % TOKENS
        loss = torch.nn.functional.cross_entropy(self.net(tokens), (tokens + 3) % TOKENS)
        self.print(f"step {self.global_step + 1}: loss {self.trainer.strategy.reduce(loss.detach().clone()).item()}")
        return loss


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--store", required=True)
    parser.add_argument("--name", default="lightning", help="the name of the run")
    parser.add_argument("--steps", type=int, default=30)
    parser.add_argument("--save-every", type=int, default=3)
    args = parser.parse_args()

    dist.init_process_group("gloo")  # The Checkpointer needs the group first. Lightning then uses the same one.
    torch.manual_seed(0)
    with Checkpointer(args.store, args.name) as ckpt:
        trainer = lightning.Trainer(
            accelerator="cpu",
            devices=dist.get_world_size(),
            strategy=ShardlineStrategy(ckpt, data_parallel_size=dist.get_world_size(), tensor_parallel_size=1),
            callbacks=[ModelCheckpoint(every_n_train_steps=args.save_every)],
            max_steps=args.steps,
            logger=False,
            enable_progress_bar=False,
        )
        # Ask the store whether to resume. With ckpt_path="last", Lightning would look for a file and start afresh.
        trainer.fit(Model(), range(args.steps), ckpt_path=LATEST if ckpt.describe() else None)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
