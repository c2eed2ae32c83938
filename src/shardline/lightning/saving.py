"""What a strategy does with Lightning's checkpoints. `ModelParallelStrategy` ignores a `CheckpointIO` plugin."""

import contextlib
import copy
import os
import sys
import warnings
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import lightning
from lightning.pytorch.strategies import Strategy

from shardline import InvalidInputError, PerRank, Save, UnavailableError
from shardline.adapter import StoreAddress, check_if_named, check_run_name, check_store
from shardline.lightning.batches import on_another_world_size, skip_trained_batches
from shardline.lightning.finetuning import add_thawed_groups
from shardline.lightning.paths import LATEST, MARK, is_for_resuming, paths_in, real_path
from shardline.lightning.snapshots import Snapshots
from shardline.torch import Checkpointer


class _NoCheckpoint(dict[str, Any]):
    """Lightning asks what it has loaded for its version, and then loads nothing from one that is false."""

    def __bool__(self) -> bool:
        return False


class SavesToShardline(Strategy):
    """Sends a strategy's full checkpoints to Shardline, whatever their path. It comes before the strategy in the bases.

    Each save is the run's next step, whatever its `global_step`, so none replaces another. The store removes old steps
    by itself.

    store, run: as for a Checkpointer, which is then open during each `fit`, `test` and so on. Or `store` is a
        Checkpointer that the program opens and closes. `options` must then repeat its `keep_last`, if it has one.
    options: the Checkpointer's options. All other keywords go to Lightning's strategy.
    snapshot_every: take a snapshot whenever `global_step` has passed a multiple of this, and at an epoch's last batch.
    resume_from_held: resume from the snapshot in the hosts' memory without waiting for its commit.
    skip_batches: whether `fit` skips the batches that the resumed epoch has trained on.
    """

    def __init__(
        self,
        store: StoreAddress | Checkpointer,
        run: str = "",
        *,
        options: Mapping[str, Any] | None = None,
        # With this, a failure loses a step or two. It is off because snapshots take the hosts' memory. Turn it on if a
        # job fails often. See journal/three-more-trainers.md.
        snapshot_every: int | None = None,
        # A restart then trains again in seconds, and not only after its last snapshot's commit. It is off because that
        # step can still be lost. Turn it on with `snapshot_every`. See journal/restoring-from-memory.md.
        resume_from_held: bool = False,
        skip_batches: bool = True,
        **strategy_options: Any,
    ) -> None:
        super().__init__(**strategy_options)
        self.options = dict(options or {})
        self.snapshot_every = check_if_named("snapshot_every", snapshot_every, range(1, sys.maxsize))
        self.resume_from_held, self.skip_batches = resume_from_held, skip_batches
        self.keep_last: int = self.options.get("keep_last") or 0
        self.highest_step = 0
        self._last_snapshot: Save | None = None
        self._is_at_held = False
        """Whether `fit` has resumed without waiting for that step's commit, and has saved nothing since."""
        self.step_of_path: dict[str, int | None] = {}
        """Its keys are real paths. None stands for a path that has a file of its own."""
        self.saved_paths: set[str] = set()
        self.resume: int | None = None
        """The step from which `fit` resumes."""
        self.earlier_resume: int | None = None
        self._place = None if isinstance(store, Checkpointer) else (check_store(store), check_run_name(run))
        self._is_open = self._place is None
        if isinstance(store, Checkpointer):
            if run or set(self.options) - {"keep_last"}:
                raise InvalidInputError("An open Checkpointer has its run and options. Give only its `keep_last` too.")
            self._use(store)

    def setup(self, trainer: Any) -> None:
        super().setup(trainer)
        trainer.callbacks = [each for each in trainer.callbacks if not isinstance(each, Snapshots)]
        if trainer.state.fn == "fit":
            self._open()  # A wrong store shows now, and not at the first save.
            if self.snapshot_every:
                self.highest_step = self.next_step() - 1
                trainer.callbacks.append(Snapshots(self.snapshot_every))

    def teardown(self) -> None:
        try:
            self._close()
        finally:
            super().teardown()

    def save_checkpoint(self, checkpoint: dict[str, Any], filepath: Any, storage_options: object = None) -> None:
        with self._opened():
            self._save(checkpoint, filepath, storage_options)

    def load_checkpoint(self, checkpoint_path: object, weights_only: bool | None = None) -> Any:
        with self._opened():
            checkpoint = self._load(checkpoint_path, weights_only)
        if checkpoint and self.skip_batches and self._is_fitting:
            skip_trained_batches(self.lightning_module.trainer, checkpoint)
        return checkpoint

    def snapshot(self, may_be_last: bool) -> None:
        """No path stands for it, since it may never be committed. If it is, `fit` resumes from it."""
        if may_be_last:
            self.ckpt.wait()  # It is then not skipped.
        checkpoint = self.lightning_module.trainer._checkpoint_connector.dump_checkpoint(False)
        self.highest_step += 1
        self._last_snapshot = self.ckpt.snapshot(self.highest_step, self._to_save(checkpoint, self.highest_step))

    @property
    def _is_fitting(self) -> bool:
        state = self.lightning_module.trainer.state
        return bool(state.fn == "fit" and not state.finished)

    def _open(self) -> None:
        if self._place and not self._is_open:
            self._use(Checkpointer(*self._place, **self.options))

    def _use(self, ckpt: Checkpointer) -> None:
        self.ckpt, self._is_open = ckpt, True
        steps = ckpt.steps()
        self.highest_step = max([self.highest_step, *steps])
        self.keep_last = self.keep_last or (1 if steps else 3)  # An older run may have been told to keep only one.

    def _close(self) -> None:
        if self._place and self._is_open:
            self._is_open, last, self._last_snapshot = False, self._last_snapshot, None
            is_at_held, self._is_at_held = self._is_at_held, False
            with contextlib.closing(self.__dict__.pop("ckpt")) as ckpt:  # Lightning may pickle a strategy.
                # `fit` may stop early just after a snapshot that was skipped, which is no error.
                if last and not self.lightning_module.trainer.interrupted and last.wait().status == "failed":
                    raise ckpt.error_for(last.wait())
                if is_at_held and not self.lightning_module.trainer.interrupted:
                    ckpt.restore({"rest": ({},)})  # This waits for that step's rescue.

    @contextlib.contextmanager
    def _opened(self) -> Iterator[None]:
        was_open = self._is_open
        self._open()
        try:
            yield
        finally:
            if not was_open:
                self._close()

    def _to_save(self, checkpoint: dict[str, Any], resume: int | None) -> dict[str, Any]:
        self._is_at_held = False
        # The callbacks still name these paths after a restart. Other hosts may spell them otherwise than rank 0.
        checkpoint |= {"step_of_path": self.broadcast(self.step_of_path), "resume": resume}
        if not (loaders := checkpoint["loops"]["fit_loop"]["state_dict"].pop("combined_loader", None)):
            return self.state_with(checkpoint)
        return self.state_with(checkpoint | {"has_loaders": True}) | {"loaders": PerRank(loaders)}

    def _save(self, checkpoint: dict[str, Any], filepath: Any, storage_options: object) -> None:
        self.saved_paths.add(path := self.agreed_path(filepath))
        if "optimizer_states" not in checkpoint:  # No job can resume from `save_weights_only`.
            self.save_file(checkpoint, filepath, storage_options)
            return
        step = self.next_step()
        is_own = str(filepath) == LATEST or self.broadcast(is_for_resuming(self.lightning_module.trainer, path))
        resume = step if is_own else self.resume
        # A step on the side must neither retire the one to resume from, nor hide a newer snapshot.
        would_retire = resume is not None and step - resume >= self.keep_last
        if not is_own and self.broadcast(would_retire or self.snapshot_every):
            self.save_file(checkpoint, filepath, storage_options)
            return
        self.step_of_path[path] = step
        if any(getattr(each, "save_last", None) == "link" for each in self.lightning_module.trainer.callbacks):
            os.makedirs(os.path.dirname(path), exist_ok=True)  # The link goes beside the path.
        save = self.ckpt.save(step, self._to_save(checkpoint, resume))
        self._last_snapshot = None
        self.highest_step, self.earlier_resume, self.resume = step, self.resume, resume
        # The file stays the newest unless this save commits. To read `status` would keep a failure from being raised.
        if (mark := Path(path + MARK)).exists() and not save.wait().reason:
            mark.unlink(missing_ok=True)

    def _load(self, checkpoint_path: object, weights_only: bool | None) -> Any:
        """Load the step to resume from, or the step that was saved under the path, as for "best", or a real file."""
        self.ckpt.wait()  # A restore does not wait for its own job's save.
        is_held = self.resume_from_held and self._is_fitting and str(checkpoint_path) == LATEST
        if str(checkpoint_path) == LATEST:
            if (latest := self.learn_from_latest(is_held)) is None:
                if self._is_fitting:
                    return _NoCheckpoint({"pytorch-lightning_version": lightning.__version__})
                raise FileNotFoundError(f"Run {self.ckpt.run!r} has no checkpoint.")
            advice = f"To resume from such a save, give its path, or save it as {LATEST!r}."
            if (step := self.resume) is None:
                raise FileNotFoundError(f"Run {self.ckpt.run!r} has only saves that were made on the side. {advice}")
            if step != latest:
                is_held = False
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
        self._is_at_held |= is_held
        return self.load_step(step, is_held)

    def load_step(self, step: int, is_held: bool = False) -> Any:
        """No rank is a stage of a pipeline, so `fit` must have a place for all that was saved."""
        is_strict = self.optimizers and self.lightning_module.strict_loading
        checkpoint, loaders = self.rest_of(step, is_held), PerRank(None, merge=on_another_world_size)
        if self.optimizers:
            add_thawed_groups(self.lightning_module, checkpoint)
        state = self.state_with(None) | ({"loaders": loaders} if "has_loaders" in checkpoint else {})
        self._restore(state, step, is_held, unexpected="raise" if is_strict else "ignore")
        if loaders.value:
            checkpoint["loops"]["fit_loop"]["state_dict"]["combined_loader"] = loaders.value
        if "current_model_state" in checkpoint:  # `WeightAveraging` has moved the model's own weights there.
            checkpoint["current_model_state"] = copy.deepcopy(self.lightning_module.state_dict())
            self.lightning_module.load_state_dict(checkpoint["state_dict"])
        return checkpoint

    def rest_of(self, step: int, is_held: bool = False) -> dict[str, Any]:
        """Return Lightning's checkpoint without the weights and the optimizers."""
        state: dict[str, tuple[dict[str, Any]]] = {"rest": ({},)}
        self._restore(state, step, is_held)
        return {"step_of_path": {}} | state["rest"][0]

    def _restore(self, state: dict[str, Any], step: int, is_held: bool, **options: Any) -> None:
        """To name a snapshot's step would wait for its commit."""
        if self.ckpt.restore(state, "held" if is_held else step, **options) != step:
            raise UnavailableError(f"Step {step} was lost or replaced while the job resumed. Start it again.")

    def next_step(self) -> int:
        """Lightning never asks whether a save was skipped. It is not, once all ranks have waited for the last."""
        last = self.ckpt.wait()
        if last and last.reason and last.step == self.resume:
            self.resume = self.earlier_resume
        return int(self.broadcast(max(self.highest_step, last.step if last else 0) + 1))  # Trainers may share `ckpt`.

    def agreed_path(self, path: object) -> str:
        """As in the base class, rank 0 says where a path leads. Other hosts may have other links."""
        return real_path(self.broadcast(real_path(path)))

    def learn_from_latest(self, is_held: bool = False) -> int | None:
        """Return the run's latest step. It knows best, but for the paths that this process has saved."""
        state: dict[str, Any] = {"rest": ({},)}
        if (step := self.ckpt.restore(state, "held" if is_held else None)) is not None:
            (rest,) = state["rest"]
            self.highest_step = max(self.highest_step, step)
            self.step_of_path |= {path: each for path, each in paths_in(rest).items() if path not in self.saved_paths}
            self.resume = self.earlier_resume = rest.get("resume", step)
        return step

    def find_in_older_steps(self, path: str) -> int | None:
        """A Trainer that did not resume has begun a new table of paths."""
        for step in self.broadcast([] if os.path.exists(path) else self.ckpt.steps()[-2::-1]):
            if path in (paths := paths_in(self.rest_of(step))):
                return paths[path]
        return None

    def save_file(self, checkpoint: dict[str, Any], filepath: Any, storage_options: object) -> None:
        """Save to the path itself, and leave the run's steps alone."""
        self.step_of_path[path := self.agreed_path(filepath)] = None
        own = "current_model_state" if "current_model_state" in checkpoint else "state_dict"
        checkpoint[own] = super().lightning_module_state_dict()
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
