"""A `Trainer` whose checkpoints go to Shardline. Transformers has no hook for that, so it extends private methods."""

import contextlib
import dataclasses
import json
import logging
import sys
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal

import transformers
from transformers.trainer import TRAINER_STATE_NAME
from transformers.trainer_callback import ExportableState

from shardline import InvalidInputError, PerRank, UnavailableError
from shardline.adapter import StoreAddress, check_if_named, check_run_name, check_store
from shardline.torch import Checkpointer
from shardline.transformers.generators import generator_states, set_generator_states

log = logging.getLogger("shardline")


class Trainer(transformers.Trainer):
    """Saves to Shardline whenever the training arguments ask for a checkpoint. Its steps are the `global_step`.

        trainer = Trainer(model, args, train_dataset=data, store="./checkpoints", run="my-run")
        trainer.train(resume_from_checkpoint=True)

    For a subclass of Transformers' Trainer, put this first: `class Mine(shardline.transformers.Trainer, Other)`.

    store, run: as for a Checkpointer, which is open during each `train`.
    options: the Checkpointer's options. `keep_last` is by default the arguments' `save_total_limit`.
    snapshot_every: also take a snapshot at each multiple of this, and commit the last step.
    resume_from_held: resume from the snapshot in the hosts' memory without waiting for its commit.
    """

    def __init__(
        self,
        *arguments: Any,
        store: StoreAddress,
        run: str,
        options: Mapping[str, Any] | None = None,
        # With this, a failure loses a step or two. It is off because snapshots take the hosts' memory. Turn it on if a
        # job fails often. See journal/three-more-trainers.md.
        snapshot_every: int | None = None,
        # A restart then trains again in seconds, and not only after its last snapshot's commit. It is off because that
        # step can still be lost. Turn it on with `snapshot_every`. See journal/restoring-from-memory.md.
        resume_from_held: bool = False,
        **keywords: Any,
    ) -> None:
        self._place, self._options = (check_store(store), check_run_name(run)), dict(options or {})
        self._snapshot_every = check_if_named("snapshot_every", snapshot_every, range(1, sys.maxsize))
        self._latest: Literal["held"] | None = "held" if resume_from_held else None
        self._resumed: int | None = None
        self._saved: int | None = None
        self._snapped: int | None = None
        self._generators: dict[str, Any] | None = None
        super().__init__(*arguments, **keywords)

    def train(self, resume_from_checkpoint: Any = None, trial: Any = None, *arguments: Any, **keywords: Any) -> Any:
        """With True, resume from the run's latest step, or begin the run if it has none.

        An integer names a step of the run, and a path is a checkpoint that Transformers itself wrote.
        """
        if trial is not None:
            raise InvalidInputError("The trials of a search would share one run. Give each a Trainer of its own.")
        source = resume_from_checkpoint
        with self._open() as self._ckpt, contextlib.ExitStack() as stack:
            self._resumed = self._saved = self._snapped = None
            if isinstance(source, int) and source is not False:
                state, self._asked = {"trainer_state": ""}, self._latest if source is True else source
                self._resumed = self._saved = self._ckpt.restore(state, self._asked)
                source, self._resumed_state = None, state["trainer_state"]
                if self._resumed is not None:  # The base class reads this one file by itself.
                    source = stack.enter_context(tempfile.TemporaryDirectory(prefix="shardline-trainer-"))
                    Path(source, TRAINER_STATE_NAME).write_text(state["trainer_state"])
            return super().train(source, None, *arguments, **keywords)

    def _open(self) -> Checkpointer:
        store, run = self._place
        options: dict[str, Any] = {"keep_last": self.args.save_total_limit or None} | self._options
        if not self.is_deepspeed_enabled:
            return Checkpointer(store, run, **options)
        import shardline.deepspeed

        return shardline.deepspeed.Checkpointer(store, run, **options)

    def _objects(self) -> dict[str, Any]:
        if self.is_deepspeed_enabled:
            objects = {"engine": self.model_wrapped}
        else:
            objects = {"model": self.model, "optimizer": self.optimizer}
        objects |= {"scheduler": self.lr_scheduler, "scaler": self.accelerator.scaler}
        return {name: each for name, each in objects.items() if each is not None}

    def _to_save(self) -> dict[str, Any]:
        callbacks = [*self.callback_handler.callbacks, self.control]
        fresh = transformers.TrainerState(stateful_callbacks=[c for c in callbacks if isinstance(c, ExportableState)])
        state = self._objects() | {"generators": PerRank(generator_states(self.args.device))}
        if self._ckpt.rank == 0:  # The ranks' logs differ in their timings.
            fields = {field.name: getattr(self.state, field.name) for field in dataclasses.fields(self.state)}
            state["trainer_state"] = json.dumps(fields | {"stateful_callbacks": fresh.stateful_callbacks})
            state["batch_size"] = self.get_total_train_batch_size(self.args)
        return state

    def _save_checkpoint(self, model: Any, trial: Any) -> None:
        args, step = self.args, self.state.global_step
        if args.push_to_hub or (args.load_best_model_at_end and self.state.best_global_step == step):
            super()._save_checkpoint(model, trial)  # Transformers will read these files.
        self._ckpt.wait()  # Transformers never asks whether a save was skipped. It is not, once all ranks have waited.
        self.store_flos()
        self._ckpt.save(step, self._to_save())
        self._saved = step

    def _maybe_log_save_evaluate(self, *arguments: Any, **keywords: Any) -> None:
        super()._maybe_log_save_evaluate(*arguments, **keywords)
        step = self.state.global_step
        if self._snapshot_every and step % self._snapshot_every == 0 and step not in (self._saved, self._snapped):
            self._ckpt.snapshot(step, self._to_save())
            self._snapped = step

    def _finalize_training(self, *arguments: Any, **keywords: Any) -> Any:
        """The base class may load the best weights here, which must not be saved with the last step's optimizer."""
        if self.state.global_step == self._resumed and self._asked == "held":  # This waits for that step's rescue.
            self._saved = self._ckpt.restore({"trainer_state": ""})
        if self._snapshot_every and self.state.global_step != self._saved:
            self._ckpt.commit(self.state.global_step, self._to_save())
        self.accelerator.wait_for_everyone()
        return super()._finalize_training(*arguments, **keywords)

    def _load_from_checkpoint(self, *arguments: Any, **keywords: Any) -> None:
        if self._resumed is None:
            super()._load_from_checkpoint(*arguments, **keywords)

    def _prepare_for_training(self, max_steps: int, train_dataloader: Any, resume_from_checkpoint: Any) -> Any:
        """Restore once the model is wrapped and sharded, and has its optimizer and scheduler."""
        if self._resumed is None:
            return super()._prepare_for_training(max_steps, train_dataloader, resume_from_checkpoint)
        prepared = super()._prepare_for_training(max_steps, train_dataloader, None)
        generators = PerRank(None, merge=lambda _: None)  # On another world size, each rank keeps its own.
        state = self._objects() | {"generators": generators, "batch_size": 0, "trainer_state": ""}
        self._ckpt.restore(state, self._resumed if self._asked is None else self._asked)
        if state["trainer_state"] != self._resumed_state:
            raise UnavailableError(f"Step {self._resumed} was lost or replaced while the job resumed. Start it again.")
        self._generators = generators.value
        before, now = state["batch_size"], self.get_total_train_batch_size(self.args)
        if before != now and not self.args.ignore_data_skip:
            log.warning("A step had %d samples and now has %d, so the data goes on at another place.", before, now)
        return prepared

    def _load_rng_state(self, checkpoint: str | None) -> None:
        """The base class calls this once it has skipped the batches that are done."""
        if self._resumed is None:
            super()._load_rng_state(checkpoint)
        elif self._generators:
            set_generator_states(self._generators, self.args.device)
