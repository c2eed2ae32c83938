"""What a strategy does with Lightning's checkpoints. `ModelParallelStrategy` ignores a `CheckpointIO` plugin."""

import contextlib
import secrets
import sys
import warnings
from abc import abstractmethod
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from typing import Any

import lightning
from lightning.pytorch.strategies import Strategy

import shardline
from shardline import InvalidInputError
from shardline.adapter import StoreAddress, check_if_named, check_run_name, check_store
from shardline.lightning.batches import (
    BETWEEN_EPOCHS,
    ORDER,
    accumulate_as_before,
    fetch_for,
    find_place,
    go_on,
    note_place,
    skip_nothing,
)
from shardline.lightning.files import Pointer, own_path, real_path
from shardline.lightning.finetuning import may_thaw
from shardline.lightning.last import LAST, find_last, leave_last_to
from shardline.lightning.older import remove_mark
from shardline.lightning.optimizer_states import WITHOUT_MOMENTS, StatesToSave, with_changes
from shardline.lightning.outages import train_on_in_outages
from shardline.lightning.paths import LATEST, Paths
from shardline.lightning.run import Run, step_of
from shardline.lightning.savers import is_emergency, is_fitting, named_paths
from shardline.lightning.snapshots import Snapshots
from shardline.lightning.states import Step, state_of, unsynchronized
from shardline.torch import Checkpointer


class _NoCheckpoint(dict[str, Any]):
    """Lightning asks what it has loaded for its version, and then loads nothing from one that is false."""

    def __init__(self) -> None:
        super().__init__({"pytorch-lightning_version": lightning.__version__})

    def __bool__(self) -> bool:
        return False


class SavesToShardline(Strategy):
    """Sends the checkpoints from which a job may resume to Shardline. It comes before the strategy in the bases.

    Each is the run's next step, whatever its `global_step`, and the store keeps it until Lightning gives up its path.
    What a program saves under a path of its own may have other weights, such as averages, and goes to that path.

    store, run: as for a Checkpointer, which is then open during each `fit`, `test` and so on. Or `store` is a
        Checkpointer that the program opens and closes.
    options: the Checkpointer's options. All other keywords go to Lightning's strategy.
    snapshot_every: take a snapshot whenever `global_step` has passed a multiple of this, and after each epoch.
    resume_from_held: resume from the snapshot in the hosts' memory without waiting for its commit.
    skip_batches: whether `fit` skips the batches that the resumed epoch has trained on.
    """

    loads_in_place = False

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
        if isinstance(store, Checkpointer) and (run or set(self.options) - {"keep_last"}):
            raise InvalidInputError("An open Checkpointer has its run and options, so leave them out here.")
        self._store = store if isinstance(store, Checkpointer) else check_store(store)
        self._name = store.run if isinstance(store, Checkpointer) else check_run_name(run)
        self.saves = 0
        """How many of Lightning's checkpoints have become steps."""
        self._run: Run | None = None
        self._closing = contextlib.ExitStack()
        self._paths = Paths()
        """The table when the run was last open. `OnExceptionCheckpoint` removes its path after that."""
        self._unsynchronized: set[str] = set()
        """A layer that `fit` has thawed still differs between the ranks afterwards."""
        self._states = StatesToSave(self.loads_in_place)
        self._go_on: Callable[[], None] | None = None
        """What is left to do for a resume when training starts."""

    @property
    def is_fitting(self) -> bool:
        return is_fitting(self.lightning_module.trainer)

    def setup(self, trainer: Any) -> None:
        super().setup(trainer)
        trainer.callbacks = [each for each in trainer.callbacks if not isinstance(each, Snapshots)]
        if trainer.state.fn == "fit":
            self._open().learn()  # A wrong store shows now, and not at the first save.
            if self.snapshot_every:
                trainer.callbacks.append(Snapshots(self.snapshot_every))

    def on_train_start(self) -> None:
        super().on_train_start()
        self._open().begin_training()
        rest, self._go_on = self._go_on, None
        if rest:
            rest()

    def teardown(self) -> None:
        self._go_on, self._states = None, StatesToSave(self.loads_in_place)
        try:
            if self._run:
                skip_nothing(trainer := self.lightning_module.trainer)
                self._close(finishes=not trainer.interrupted)
        finally:
            super().teardown()

    def optimizer_state(self, optimizer: object) -> dict[str, Any]:
        """The base class may gather or copy the state before each save. The Checkpointer reads it in place."""
        return self._states.show(optimizer)

    def save_checkpoint(self, checkpoint: dict[str, Any], filepath: Any, storage_options: object = None) -> None:
        trainer, path = self.lightning_module.trainer, LATEST if str(filepath) == LATEST else own_path(filepath)
        is_own = path == LATEST or is_emergency(trainer, path) or (self.is_fitting and path in named_paths(trainer))
        path, is_own = self.broadcast((path, is_own))  # As in the base class, rank 0 says where a path leads.
        self._states.settle(checkpoint, self.optimizers)
        if "optimizer_states" in checkpoint:
            note_place(trainer, checkpoint)
        if is_own and "optimizer_states" in checkpoint:  # No job can resume from `save_weights_only`.
            with self._opened() as run:
                run.save(path, state_of(checkpoint, self.lightning_module, self.optimizers, self.loads_in_place))
            self.saves += 1
        else:
            order = checkpoint.get(ORDER)
            if not self.reduce_boolean_decision(self.broadcast(order) == order):  # A file has only rank 0's.
                checkpoint.pop(ORDER, None)
            self.save_file(checkpoint, filepath, storage_options)
            with self._opened() as run:
                run.note_file(own_path(path))
                if "optimizer_states" in checkpoint and not (trainer.checkpoint_callbacks or self.snapshot_every):
                    run.note_work_on_the_side()

    def snapshot(self, checkpoint: dict[str, Any], may_be_last: bool) -> None:
        self._states.settle(checkpoint, self.optimizers)
        note_place(self.lightning_module.trainer, checkpoint)
        self._open().snapshot(
            state_of(checkpoint, self.lightning_module, self.optimizers, self.loads_in_place), may_be_last
        )

    def remove_checkpoint(self, filepath: Any) -> None:
        """As in the base class, rank 0's call is enough."""
        if self._run and not self._run.may_delete(own_path(filepath)):
            return
        super().remove_checkpoint(filepath)
        if self.is_global_zero:
            remove_mark(own_path(filepath))
        if self._run:
            self._run.paths.remove(own_path(filepath))
        elif self.is_global_zero and (step := self._paths.steps.pop(own_path(filepath), None)) is not None:
            with self._opened_alone() as ckpt:
                ckpt.release(step)

    def load_checkpoint(self, checkpoint_path: object, weights_only: bool | None = None) -> Any:
        if self.is_fitting:
            self._open()  # It stays open, since a launch may save only if it has resumed.
        with self._opened() as run:
            run.ckpt.wait()  # A restore does not wait for its own job's save.
            if checkpoint_path == LAST and not (checkpoint_path := find_last(self.lightning_module.trainer, run)):
                return _NoCheckpoint()
            if str(checkpoint_path) == LATEST:
                checkpoint = self._load_latest(run)
            elif pointer := run.find(path := self.broadcast(real_path(checkpoint_path))):
                checkpoint = self._load_pointer(run, pointer)
            else:
                checkpoint = self.load_file(path, weights_only)
                if self.is_fitting:
                    run.note_resume_from_file()
        if self.is_fitting and "loops" in checkpoint:
            self._prepare_to_go_on(checkpoint)
        return checkpoint

    @abstractmethod
    def load_step(self, step: Step) -> dict[str, Any]:
        """Do for a step what the base class's `load_checkpoint` does for a file."""

    def save_file(self, checkpoint: dict[str, Any], filepath: Any, storage_options: object) -> None:
        states = checkpoint.get("optimizer_states", [])
        for number, optimizer in enumerate(self.optimizers[: len(states)]):
            if not states[number] or WITHOUT_MOMENTS in states[number]:
                states[number] = with_changes(states[number], super().optimizer_state(optimizer))
        super().save_checkpoint(checkpoint, filepath, storage_options)

    def load_file(self, path: str, weights_only: bool | None) -> Any:
        return super().load_checkpoint(path, weights_only)

    def _load_latest(self, run: Run) -> dict[str, Any]:
        state: dict[str, Any] = {"rest": ({},)}
        is_held = self.resume_from_held and self.is_fitting
        if (latest := run.ckpt.restore(state, "held" if is_held else None)) is None:
            if self.is_fitting:
                run.has_found_nothing = True
                return _NoCheckpoint()
            raise FileNotFoundError(f"Run {self._name!r} has no checkpoint.")
        run.learn_from(latest, rest := state["rest"][0])
        # Earlier releases made steps of a program's own saves too, and noted in each the step to resume from.
        advice = "To resume from such a save, give its path."
        if (step := rest.get("resume", latest)) is None:
            raise FileNotFoundError(f"Run {self._name!r} has only saves that were made on the side. {advice}")
        if step != latest:
            is_held = False
            warnings.warn(f"Loading step {step}, since later ones were saved on the side. {advice}", stacklevel=1)
        run.has_resumed, run.is_at_held = True, is_held
        return self.load_step(Step(run.ckpt, step, is_held))

    def _load_pointer(self, run: Run, pointer: Pointer) -> dict[str, Any]:
        ckpt, what = run.ckpt, f"{pointer.path} was saved as step {pointer.step} of run {pointer.run!r}"
        if pointer.run != self._name:
            if isinstance(self._store, Checkpointer):
                raise InvalidInputError(f"{what}. To read another run, give the strategy a store and no Checkpointer.")
            ckpt = Checkpointer(self._store, pointer.run, read_only=True, **self._options_for_joining())
            self._closing.enter_context(contextlib.closing(ckpt))
        if self.broadcast(step_of(ckpt, pointer.step, pointer.path)) != pointer.step:
            raise FileNotFoundError(
                f"{what}, which this store does not have. That save was lost, or its step has been removed. "
                f"To resume from the run's newest checkpoint, give {LATEST!r}."
            )
        is_aside = not self.is_fitting and self.broadcast(pointer.step not in ckpt.steps()[-1:])
        checkpoint = self.load_step(Step(ckpt, pointer.step, is_aside=is_aside))
        if self.is_fitting and ckpt is run.ckpt:
            # Lightning may go on from any of its checkpoints. The later ones stay for as long as their paths do.
            ckpt.restore({"rest": ({},)})
            run.has_resumed = run.goes_by_files = True
        return checkpoint

    def _prepare_to_go_on(self, checkpoint: dict[str, Any]) -> None:
        trainer = self.lightning_module.trainer
        if self.skip_batches or BETWEEN_EPOCHS in checkpoint:
            find_place(trainer, checkpoint)
            self._go_on = partial(go_on, trainer, BETWEEN_EPOCHS in checkpoint, checkpoint.get(ORDER, {}))
        else:
            self._go_on = partial(accumulate_as_before, trainer)

    def _open(self) -> Run:
        if not self._run:
            module, ckpt = self.lightning_module, self._store
            if not isinstance(ckpt, Checkpointer):
                self._unsynchronized.update(unsynchronized(module, may_thaw(module.trainer)))
                patterns = self.options.get("may_differ", ())
                if not isinstance(patterns, str):  # The Checkpointer refuses that.
                    patterns = [*patterns, *sorted(self._unsynchronized)]
                ckpt = Checkpointer(ckpt, self._name, **self.options | {"may_differ": patterns})
                self._closing.enter_context(contextlib.closing(ckpt))
            self._run = Run(ckpt, module.trainer)
        return self._run

    def _close(self, finishes: bool) -> None:
        """Nothing that is open stays in the strategy, since Lightning may pickle that."""
        run, self._run = self._run, None
        with self._closing:
            if run:
                self._paths = run.paths
                if finishes:
                    run.finish()

    @contextlib.contextmanager
    def _opened(self) -> Iterator[Run]:
        if self._run:
            yield self._run
            return
        try:
            yield self._open()
        except BaseException:
            self._close(finishes=False)
            raise
        self._close(finishes=True)

    def _opened_alone(self) -> contextlib.AbstractContextManager[shardline.Checkpointer]:
        if isinstance(self._store, Checkpointer):
            return contextlib.nullcontext(self._store)
        launch, options = secrets.token_hex(8), self._options_for_joining()
        return shardline.Checkpointer(self._store, self._name, rank=0, world_size=1, launch=launch, **options)

    def _options_for_joining(self) -> dict[str, Any]:
        return {name: self.options[name] for name in ("host", "timeout") if name in self.options}


leave_last_to(SavesToShardline)
fetch_for(SavesToShardline)
train_on_in_outages(SavesToShardline)
