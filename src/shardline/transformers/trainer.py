"""A `Trainer` whose checkpoints go to Shardline. Transformers has no hook for that, so it extends private methods."""

import contextlib
import dataclasses
import json
import logging
import os
import sys
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal

import torch
import torch.distributed as dist
import transformers
from transformers.trainer import TRAINER_STATE_NAME
from transformers.trainer_callback import ExportableState
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR

from shardline import InvalidInputError, LaunchError, NotFoundError, PerRank, Pinned, UnavailableError
from shardline.adapter import Rotation, StoreAddress, check_if_named, check_run_name, check_store
from shardline.torch import Checkpointer
from shardline.transformers.generators import generator_states, set_generator_states

log = logging.getLogger("shardline")

_OPERATIONS = "current_flos"
"""Beside its generators, each rank saves how many floating-point operations it has yet to add to the total."""
_READERS_OPTIONS = "host", "rack", "timeout"


class Trainer(transformers.Trainer):
    """Saves to Shardline whenever the training arguments ask for a checkpoint. Its steps are the `global_step`.

        trainer = Trainer(model, args, train_dataset=data, store="./checkpoints", run="my-run")
        trainer.train(resume_from_checkpoint=True)

    For a subclass of Transformers' Trainer, put this first: `class Mine(shardline.transformers.Trainer, Other)`.

    store, run: as for a Checkpointer, which is open during each `train`.
    options: the Checkpointer's options. `keep_last` takes the place of the arguments' `save_total_limit`.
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
        self._listed = 0
        """The resumed step's number in the store, which is negative if it has made way."""
        self._has_best_weights = self._may_leave_out = False
        self._left_out: int | None = None
        """The step of the last save that was due, if an outage of the store has kept it from being made."""
        super().__init__(*arguments, **keywords)

    def train(
        self,
        resume_from_checkpoint: Any = None,
        trial: Any = None,
        *arguments: Any,
        # This is off for the reasons that `shardline.Checkpointer.restore` gives. See journal/jobs-and-runs.md.
        rewind: bool = False,
        **keywords: Any,
    ) -> Any:
        """With True, resume from the run's latest step, or begin the run if it has none.

        An integer names a step of the run, and a path is a checkpoint that Transformers itself wrote.
        With `rewind`, that step becomes the run's latest. A job needs this to go on from three or more commits back.
        """
        if trial is not None:
            raise InvalidInputError("The trials of a search would share one run. Give each a Trainer of its own.")
        source = resume_from_checkpoint
        if rewind and type(source) is not int:
            raise InvalidInputError(f"`rewind` needs a step as `resume_from_checkpoint`, which is {source!r}.")
        with self._open() as self._ckpt, contextlib.ExitStack() as stack:
            self._resumed = self._saved = self._snapped = self._left_out = None
            self._rotation = Rotation(self._ckpt, self._limit)
            if isinstance(source, int) and source is not False:
                self._asked, source = self._latest if source is True else source, None
                self._restore_trainer_state(rewind)
                if self._resumed is not None:  # The base class reads this one file by itself.
                    source = stack.enter_context(tempfile.TemporaryDirectory(prefix="shardline-trainer-"))
                    Path(source, TRAINER_STATE_NAME).write_text(self._resumed_state)
            return super().train(source, None, *arguments, **keywords)

    def _inner_training_loop(self, batch_size: Any = None, *arguments: Any, **keywords: Any) -> Any:
        """`auto_find_batch_size` calls this again, and by then this job's saves may have ousted its resumed step."""
        if self._resumed is not None and self._saved != self._resumed:
            self._ckpt.wait()
            self._rotation.rotate()
            self._asked = None
            self._restore_trainer_state(False)
            Path(keywords["resume_from_checkpoint"], TRAINER_STATE_NAME).write_text(self._resumed_state)
        return super()._inner_training_loop(batch_size, *arguments, **keywords)

    @property
    def _limit(self) -> int | None:
        return self._options.get("keep_last") or max(self.args.save_total_limit or 0, 0) or None

    def _restore_trainer_state(self, rewind: bool) -> None:
        state: dict[str, Any] = {}

        def fill(pinned: Pinned) -> None:
            nonlocal state
            self._listed = pinned.listed_step
            state = dict.fromkeys({"best_steps", "save_limit"} & pinned.values | {"trainer_state"}, "")
            self._ckpt.fill(pinned, state)

        self._resumed = self._saved = self._ckpt.restore_with(fill, self._asked, rewind=rewind)
        if self._resumed is not None:
            self._resumed_state = state["trainer_state"]
            best = json.loads(self._resumed_state)["best_global_step"]
            best_steps = state.get("best_steps", (best,) if best else ())
            self._rotation.resume(self._listed, best_steps, state.get("save_limit"))

    def _open(self) -> Checkpointer:
        store, run = self._place
        options: dict[str, Any] = {"keep_last": self._limit} | self._options
        if not self.is_deepspeed_enabled:
            return Checkpointer(store, run, **options)
        import shardline.deepspeed

        if self.args.optim == "adafactor" and not isinstance(patterns := options.get("may_differ", ()), str):
            options["may_differ"] = [*patterns, "engine.optimizer"]  # Each step finds a partition's norm anew.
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
        # To add the ranks' operations up, as a save does, would take a collective at each snapshot.
        own = generator_states(self.args.device) | {_OPERATIONS: self.current_flos}
        state = self._objects() | {"generators": PerRank(own)}
        if self._ckpt.rank == 0:  # The ranks' logs differ in their timings.
            fields = {field.name: getattr(self.state, field.name) for field in dataclasses.fields(self.state)}
            state["trainer_state"] = json.dumps(fields | {"stateful_callbacks": fresh.stateful_callbacks})
            state["batch_size"] = self.get_total_train_batch_size(self.args)
            state["best_steps"], state["save_limit"] = self._rotation.best_steps, self._limit
        return state

    def _maybe_log_save_evaluate(self, *arguments: Any, **keywords: Any) -> None:
        self._may_leave_out = True
        try:
            super()._maybe_log_save_evaluate(*arguments, **keywords)
        finally:
            self._may_leave_out = False
            if "on_save" in vars(self.callback_handler) and self._left_out is not None:
                del self.callback_handler.on_save
        if self._left_out == self.state.global_step == self.state.best_global_step:  # By its epoch's evaluation.
            self._make_up()

    def _leaves_out(self) -> bool:
        """Whether a save gives way to the training, since the one before it waits for the store. All ranks agree."""
        step = self.state.global_step
        is_needed = self.control.should_training_stop or self.args.push_to_hub or self.state.best_global_step == step
        outage = self._ckpt.wait_for_turn() if self._may_leave_out and not is_needed else ""
        if not self.accelerator.reduce(torch.tensor(float(bool(outage)), device=self.args.device), "sum"):
            return False
        if outage:
            log.warning("The save of step %d is left out, since an earlier one waits for the store. %s", step, outage)
        self._left_out, self.control.should_save = step, False
        self.callback_handler.on_save = lambda args, state, control: control  # No callback may take it for saved.
        return True

    def _make_up(self) -> None:
        self._save_checkpoint(self.model_wrapped, None)
        self.control: Any = self.callback_handler.on_save(self.args, self.state, self.control)

    def _save_checkpoint(self, model: Any, trial: Any) -> None:
        args, step = self.args, self.state.global_step
        if self._leaves_out():
            return
        self._ckpt.wait()  # Transformers never asks whether a save was skipped. It is not, once all ranks have waited.
        self._rotation.rotate()
        is_best = self.state.best_global_step == step
        has_folder = args.push_to_hub or (args.load_best_model_at_end and is_best)  # Transformers will read its files.
        if is_best:
            self._rotation.best_steps += (step,)
            self.state.best_model_checkpoint = self._folder() if has_folder else None
        self.store_flos()
        self._rotation.follow(save := self._ckpt.save(step, self._to_save()))
        self._saved, self._left_out = step, None
        if has_folder:
            # The base class replaces and removes folders, which a job that may not write the run must leave alone.
            error = self._ckpt.error_for(outcome) if (outcome := save.wait()).reason else None
            if isinstance(error, InvalidInputError | LaunchError):
                raise error
            super()._save_checkpoint(model, trial)

    def _folder(self) -> str:
        return os.path.join(self._get_output_dir(None), f"{PREFIX_CHECKPOINT_DIR}-{self.state.global_step}")

    def get_batch_samples(self, *arguments: Any, **keywords: Any) -> Any:
        """Only the next batch shows that the last step has not ended its epoch, since the data may have no length."""
        fetched = super().get_batch_samples(*arguments, **keywords)
        if fetched[0]:
            self._after_step()
        return fetched

    def _run_epoch(self, *arguments: Any, **keywords: Any) -> None:
        if self.state.global_step >= self.state.max_steps:  # The base class would give a finished run one more step.
            self.control.should_training_stop = True
            return
        super()._run_epoch(*arguments, **keywords)
        self._after_step()

    def _after_step(self) -> None:
        """Call this once the step's evaluation and save are done, and its epoch's. A resumed job makes up for none."""
        self._rotation.rotate()
        step = self.state.global_step
        if self.state.best_global_step == self._saved == step and step not in (
            self._resumed,
            *self._rotation.best_steps,
        ):
            self._rotation.best_steps += (step,)  # Its epoch's evaluation has come after its save.
        if self._snapshot_every and step % self._snapshot_every == 0 and step not in (self._saved, self._snapped):
            self._ckpt.snapshot(step, self._to_save())
            self._snapped = step

    def _finalize_training(self, *arguments: Any, **keywords: Any) -> Any:
        """The best weights may be loaded here, which must not be saved with the last step's optimizer."""
        if self._left_out is not None:
            self._make_up()
        if self.state.global_step == self._resumed and self._asked == "held":  # This waits for that step's rescue.
            self._saved = self._ckpt.restore({"trainer_state": ""})
        self._ckpt.wait()
        self._rotation.rotate()
        if self._snapshot_every and self.state.global_step != self._saved:
            self._ckpt.spare_saves(False)  # Transformers has not asked for this step, so it must oust no save.
            self._ckpt.commit(self.state.global_step, self._to_save())
        self._has_best_weights = self.args.load_best_model_at_end and self._restore_inherited_best()
        self.accelerator.wait_for_everyone()
        try:
            return super()._finalize_training(*arguments, **keywords)
        finally:
            self._has_best_weights = False

    def _restore_inherited_best(self) -> bool:
        """The folder of an earlier job's best step may have been lost with its host, so read that from the store."""
        best = max(self._rotation.best_steps, default=None)
        if best is None or self._resumed is None or best > self._resumed:
            return False
        if (listed := self._ckpt.history().get(best)) is None:
            if is_replaced := best in self._ckpt.steps():  # Its folder is then that other job's too.
                log.warning("The best step, %d, was saved again after a rewind, so the last weights stay.", best)
            return is_replaced or self._restore_best_of_parent(best)
        self._ckpt.restore(self._weights(), listed)
        self._ckpt.restore({"trainer_state": ""})  # Or this process could go on to save over the steps after the best.
        return True

    def _restore_best_of_parent(self, best: int) -> bool:
        """A branch's best step may be from before it began. The parent may have removed or replaced that since."""
        parent, start = self._options.get("start_from") or ("", 0)
        if not parent or best > start:
            return False
        options = {key: self._options[key] for key in _READERS_OPTIONS if key in self._options}
        state = {"trainer_state": ""}
        with type(self._ckpt)(self._place[0], parent, read_only=True, **options) as reader:
            with contextlib.suppress(NotFoundError):
                reader.restore(state, best)
            if state["trainer_state"] and json.loads(state["trainer_state"])["best_metric"] == self.state.best_metric:
                reader.restore(self._weights(), best)
                return True
        log.warning("Run %r no longer has the best step, %d. Without its folder, the last weights stay.", parent, best)
        return False

    def _weights(self) -> dict[str, Any]:
        return {key: each for key, each in self._objects().items() if key in ("model", "engine")}

    def _load_best_model(self) -> None:
        if not self._has_best_weights:
            super()._load_best_model()

    def _finish_best_folder(self) -> None:
        """The job that committed the latest step may have died before its folder was whole."""
        if self.args.load_best_model_at_end and self._resumed in self._rotation.best_steps:
            is_latest = not isinstance(self._asked, int) or self._ckpt.steps()[-1:] in ([], [self._listed])
            is_whole = Path(self._folder(), TRAINER_STATE_NAME).exists()  # The base class writes this file last.
            is_due = [is_latest and not is_whole]
            if dist.is_initialized():
                dist.broadcast_object_list(is_due)
            if is_due[0]:
                self._load_rng_state(None)
                super()._save_checkpoint(self.model_wrapped, None)

    def _load_from_checkpoint(self, *arguments: Any, **keywords: Any) -> None:
        if self._resumed is None:
            super()._load_from_checkpoint(*arguments, **keywords)

    def _prepare_for_training(self, max_steps: int, train_dataloader: Any, resume_from_checkpoint: Any) -> Any:
        """Restore once the model is wrapped and sharded, and has its optimizer and scheduler."""
        if self._resumed is None:
            self._snapped = self.state.global_step  # The job has yet to train, and to load its generators.
            return super()._prepare_for_training(max_steps, train_dataloader, resume_from_checkpoint)
        prepared = super()._prepare_for_training(max_steps, train_dataloader, None)
        generators = PerRank(None, merge=self._on_another_world_size)
        state = self._objects() | {"generators": generators, "batch_size": 0, "trainer_state": ""}
        self._ckpt.restore(state, self._listed if self._asked is None else self._asked)
        if state["trainer_state"] != self._resumed_state:
            raise UnavailableError(f"Step {self._resumed} was lost or replaced while the job resumed. Start it again.")
        self.current_flos: float = generators.value.pop(_OPERATIONS, 0)
        self._generators = generators.value
        before, now = state["batch_size"], self.get_total_train_batch_size(self.args)
        if before != now and not self.args.ignore_data_skip:
            log.warning("A step had %d samples and now has %d, so the data goes on at another place.", before, now)
        self._finish_best_folder()
        return prepared

    def _on_another_world_size(self, saved: list[dict[str, Any]]) -> dict[str, Any]:
        """Each rank keeps its own generators, and the first takes over all operations since the last log."""
        return {} if self._ckpt.rank else {_OPERATIONS: sum(each.get(_OPERATIONS, 0) for each in saved)}

    def _load_rng_state(self, checkpoint: str | None) -> None:
        """The base class calls this once it has skipped the batches that are done."""
        if self._resumed is None:
            super()._load_rng_state(checkpoint)
        elif self._generators:
            set_generator_states(self._generators, self.args.device)
