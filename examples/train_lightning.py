"""Trains with Lightning and FSDP2, and resumes by itself on any number of ranks that divides the batch of 24.

    torchrun --nproc-per-node 2 examples/train_lightning.py --store ./checkpoints

To use Shardline in your own program, copy all that comes before `Model`, and the way in which `main` opens the
Checkpointer.
"""

import argparse
import copy
import os
import warnings
from pathlib import Path
from typing import Any

import lightning
import torch
import torch.distributed as dist
from lightning.pytorch.callbacks import ModelCheckpoint, OnExceptionCheckpoint
from lightning.pytorch.strategies import ModelParallelStrategy
from torch.distributed.fsdp import fully_shard

from shardline.torch import Checkpointer

TOKENS, WIDTH, BATCH = 97, 30, 24
LATEST = "shardline"
"""The path that stands for the save from which `fit` resumes."""
MARK = ".newest"
"""Ends the name of an empty file, which says that the file beside it is newer than any step saved under its path."""


class ShardlineStrategy(ModelParallelStrategy):
    """Sends full checkpoints to Shardline, whatever their path. The base class ignores a `CheckpointIO` plugin.

    Each save is the run's next step, whatever its `global_step`, so none replaces another. The store removes old steps
    by itself. Give this class the same `keep_last` as the Checkpointer.
    """

    def __init__(self, ckpt: Checkpointer, keep_last: int = 3, **options: Any) -> None:
        super().__init__(**options)
        self.ckpt, self.keep_last = ckpt, keep_last
        self.highest_step = max(ckpt.steps(), default=0)
        self.step_of_path: dict[str, int | None] = {}
        """Its keys are real paths. None stands for a path that has a file of its own."""
        self.saved_paths: set[str] = set()
        self.resume: int | None = None
        """The step from which `fit` resumes."""
        self.earlier_resume = self.resume

    def save_checkpoint(self, checkpoint: dict[str, Any], filepath: Any, storage_options: object = None) -> None:
        self.saved_paths.add(path := self.agreed_path(filepath))
        if "optimizer_states" not in checkpoint:  # No job can resume from `save_weights_only`.
            self.save_file(checkpoint, filepath, storage_options)
            return
        step = self.next_step()
        resume = step if str(filepath) == LATEST or self.broadcast(self.is_for_resuming(path)) else self.resume
        if resume is not None and step - resume >= self.keep_last:  # One more step would retire that one.
            self.save_file(checkpoint, filepath, storage_options)
            return
        self.step_of_path[path] = step
        if any(getattr(each, "save_last", None) == "link" for each in self.lightning_module.trainer.callbacks):
            os.makedirs(os.path.dirname(path), exist_ok=True)  # The link goes beside the path.
        # The callbacks still name these paths after a restart. Other hosts may spell them otherwise than rank 0.
        checkpoint |= {"step_of_path": self.broadcast(self.step_of_path), "resume": resume}
        save = self.ckpt.save(step, self.state_with(checkpoint))
        self.highest_step, self.earlier_resume, self.resume = step, self.resume, resume
        # The file stays the newest unless this save commits. To read `status` would keep a failure from being raised.
        if (mark := Path(path + MARK)).exists() and not save.wait().reason:
            mark.unlink(missing_ok=True)

    def load_checkpoint(self, checkpoint_path: object, weights_only: bool | None = None) -> Any:
        """Load the step to resume from, or the step that was saved under the path, as for "best", or a real file."""
        self.ckpt.wait()  # A restore does not wait for its own job's save.
        if str(checkpoint_path) == LATEST:
            if (latest := self.learn_from_latest()) is None:
                raise FileNotFoundError(f"Run {self.ckpt.run!r} has no checkpoint.")
            advice = f"To resume from such a save, give its path, or save it as {LATEST!r}."
            if (step := self.resume) is None:
                raise FileNotFoundError(f"Run {self.ckpt.run!r} has only saves that were made on the side. {advice}")
            if step != latest:
                warnings.warn(f"Loading step {step}, since later ones were saved on the side. {advice}", stacklevel=1)
        else:
            path = self.agreed_path(checkpoint_path)
            if os.path.exists(path + MARK) and os.path.exists(path):
                return self.load_file(path, weights_only)
            if path not in self.saved_paths:  # Another job may have saved a step under it, also since the last load.
                self.learn_from_latest()
            step = self.step_of_path[path] if path in self.step_of_path else self.find_in_older_steps(path)
            if step is None:
                return self.load_file(path, weights_only)
        return self.load_step(step)

    def load_step(self, step: int) -> Any:
        """No rank is a stage of a pipeline, so `fit` must have a place for all that was saved."""
        is_strict = self.optimizers and self.lightning_module.strict_loading
        self.ckpt.restore(state := self.state_with(None), step, unexpected="raise" if is_strict else "ignore")
        (checkpoint,) = state["rest"]
        if "current_model_state" in checkpoint:  # `WeightAveraging` has moved the model's own weights there.
            checkpoint["current_model_state"] = copy.deepcopy(self.lightning_module.state_dict())
            self.lightning_module.load_state_dict(checkpoint["state_dict"])
        return checkpoint

    def next_step(self) -> int:
        """Lightning never asks whether a save was skipped. It is not, once all ranks have waited for the last."""
        last = self.ckpt.wait()
        if last and last.reason and last.step == self.resume:
            self.resume = self.earlier_resume
        return self.broadcast(max(self.highest_step, last.step if last else 0) + 1)  # Trainers may share `ckpt`.

    def is_for_resuming(self, path: str) -> bool:
        """Whether Lightning itself saves there. What a program saves may have other weights, such as averages."""
        trainer, own = self.lightning_module.trainer, list[str]()
        is_fitting = trainer.state.fn == "fit" and not trainer.state.finished
        for each in trainer.callbacks if is_fitting else ():
            if isinstance(each, ModelCheckpoint):
                own += each.best_model_path, each.last_model_path, *each.best_k_models
            elif isinstance(each, OnExceptionCheckpoint):
                own.append(each.ckpt_path)
        return path in map(real_path, own) or os.path.basename(path).startswith("hpc_ckpt_")  # Slurm has preempted it.

    def agreed_path(self, path: object) -> str:
        """As in the base class, rank 0 says where a path leads. Other hosts may have other links."""
        return real_path(self.broadcast(real_path(path)))

    def learn_from_latest(self) -> int | None:
        """Return the run's latest step. It knows best, but for the paths that this process has saved."""
        if (step := self.ckpt.restore(state := {"rest": ({},)})) is not None:
            (rest,) = state["rest"]
            self.highest_step = max(self.highest_step, step)
            self.step_of_path |= {path: each for path, each in paths_in(rest).items() if path not in self.saved_paths}
            self.resume = self.earlier_resume = rest.get("resume", step)
        return step

    def find_in_older_steps(self, path: str) -> int | None:
        """A Trainer that did not resume has begun a new table of paths."""
        for step in self.broadcast([] if os.path.exists(path) else self.ckpt.steps()[-2::-1]):
            self.ckpt.restore(state := {"rest": ({},)}, step)
            if path in (paths := paths_in(state["rest"][0])):
                return paths[path]
        return None

    def save_file(self, checkpoint: dict[str, Any], filepath: Any, storage_options: object) -> None:
        """Save to the path itself, and leave the run's steps alone."""
        self.step_of_path[path := self.agreed_path(filepath)] = None
        checkpoint["state_dict"] = super().lightning_module_state_dict()
        if "optimizer_states" in checkpoint:
            checkpoint["optimizer_states"] = list(map(super().optimizer_state, self.optimizers))
        super().save_checkpoint(checkpoint, filepath, storage_options)
        if os.path.exists(path):
            Path(path + MARK).touch()

    def load_file(self, path: str, weights_only: bool | None) -> Any:
        """After `fit`, the base class would look for the optimizers' state even in a checkpoint of only the weights."""
        if not os.path.exists(path):
            raise FileNotFoundError(f"No checkpoint was saved as {path}. To resume the run, give {LATEST!r}.")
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
