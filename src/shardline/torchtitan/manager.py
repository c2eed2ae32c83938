"""The checkpoint manager that takes the place of torchtitan's own."""

import contextlib
import json
import os
import re
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated, Any

import numpy as np
import torch
import torch.distributed as dist
import tyro
from torch.distributed.tensor import DTensor
from torchtitan.components import checkpointer as stock
from torchtitan.components.checkpointer import DATALOADER, MODEL, OPTIMIZER, TRAIN_STATE
from torchtitan.components.dataloader import ParallelAwareDataloader
from torchtitan.config.override import derive
from torchtitan.tools.logging import logger

from shardline import Admin, Description, InvalidInputError, NotFoundError, ShardlineError
from shardline.adapter import Rotation, check_store, outline_key
from shardline.torch import Checkpointer
from shardline.torchtitan.loader import (
    guard_unpickling,
    has_changed_places,
    has_kept_its_place,
    make_position_exact,
    refuse_unloadable_states,
    with_keyed_loader,
)
from shardline.torchtitan.weights import Weights

_KEEP_ALL = (1 << 63) - 1
_TOKEN_SHARES = f"{outline_key([])}-token-shares"
"""An array under the key of an outline is left out of exports, which so have only torchtitan's names."""
_RECEIPT = ".shardline-whole"
_RECEIPT_SECONDS = 30.0
_SET_ELSEWHERE = {"keep_last": "keep_latest_k", "read_only": "load_only"}
"""The options of `Checkpointer` for which torchtitan has its own."""
_ADDRESS = re.compile(r"(?P<store>shardline://[^/]+)/(?P<run>[^/]+)(?:/step-(?P<step>\d+))?/?")
_PATH = re.compile(r"(?P<store>.+?)/(?P<run>[^/]+)(?:/step-(?P<step>\d+))?/?")


class CheckpointManager(stock.CheckpointManager):
    """Saves to a run in a store, and resumes from it. docs/torchtitan.md says what torchtitan's options do here."""

    @dataclass(kw_only=True, slots=True)
    class Config(stock.CheckpointManager.Config):
        run: str = ""
        """The run's name in the store. It must be given, and stay the same when the job restarts."""

        store: str = ""
        """A folder, s3://bucket/prefix or shardline://host:port,... The default is $SHARDLINE_STORE."""

        # This is off for the reasons that `shardline.Checkpointer` gives. See journal/small-switches.md.
        start_from: tuple[str, int] | None = None
        """Another run of the store and a step, from which the job resumes while its own run has no checkpoint."""

        # With snapshots a failure costs a step or two, and not all the steps since the last save. They are off because
        # each host then needs memory for six times its share. Turn them on if it has that, and its agent is a service.
        # The gain was measured only without torchtitan, where 2.2 times fewer seconds a day were lost than with DCP
        # every 20 minutes. See journal/lost-time.md and journal/snapshots.md.
        snapshot_interval: int = 0
        """Take a snapshot every so many steps between saves. 0 takes none."""

        # A restart then trains again in seconds, and not only after its last snapshot's commit, which took 30 s on 16
        # hosts. It is off because that step can still be lost, if a host and its partner fail before the commit. Turn
        # it on with `snapshot_interval`. See journal/restoring-from-memory.md.
        resume_from_held: bool = False
        """Resume from the snapshot in the hosts' memory without waiting for its commit."""

        # Each host then takes in only its share of what the replicas have in common. It is off because without a
        # replicate degree there is little to share, and all ranks wait for each other. Turn it on if that degree is
        # above 1 and the accelerators have a faster network than the hosts. See journal/broadcast.md.
        broadcast: bool = False
        """Have one rank fetch each replicated byte of a restore, and the process group pass it on."""

        # This lets a job resume although its loader cannot be resharded. It is off because the job then trains on data
        # that it has seen. Turn it on if that is better than not resuming. Its gain was not measured. See
        # journal/torchtitan.md.
        restart_data_on_resize: bool = False
        """If the data-parallel size has changed, read the data from its beginning again instead of stopping."""

        options: Annotated[dict[str, Any], tyro.conf.Suppress] = field(default_factory=dict)
        """More options of `shardline.Checkpointer`, such as `keep_daily` or `mirror`."""

    def __init__(self, config: Config, **parts: Any) -> None:
        self._checkpointer: Checkpointer | None = None
        # For these two options, the base class would start a process group and a thread that deletes folders.
        for_base = derive(config, stock.CheckpointManager.Config, async_mode="disabled", keep_latest_k=0)
        super().__init__(for_base, **parts)
        if not self.enable:
            return
        store = config.store or os.environ.get("SHARDLINE_STORE", "")
        _check(config, store)
        self._config, self._store = config, check_store(store)
        self._weights = Weights(parts["model_parts"])
        self._is_prepared = False
        guard_unpickling(self.states[DATALOADER])
        if DATALOADER not in self.exclude_from_loading and not config.load_only:
            refuse_unloadable_states(self.states[DATALOADER])
        make_position_exact(self.states[DATALOADER])
        keep_last = config.keep_latest_k or _KEEP_ALL
        options: dict[str, Any] = {"start_from": config.start_from, **config.options}
        if not isinstance(patterns := options.get("may_differ", ()), str):  # The Checkpointer refuses that.
            # The stages' pickles of one loader differ in a seed, and a restore converts one rank's count of tokens.
            options["may_differ"] = [*patterns, f"{DATALOADER}.dp_rank_*[0-9]", f"{TRAIN_STATE}.ntokens_seen"]
        self._checkpointer = Checkpointer(store, config.run, read_only=config.load_only, keep_last=keep_last, **options)
        # Committed snapshots must oust no save.
        self._rotation = Rotation(self._checkpointer, config.keep_latest_k, by_step=True)
        logger.info(
            f"Shardline replaces that folder with run {config.run!r} at {store}. Saves go on in the background, "
            "whatever checkpoint.async_mode says, and one that comes while another is in flight is skipped."
        )

    @property
    def checkpointer(self) -> Checkpointer:
        """This rank's handle on the run, for example to read `last_commit`."""
        if self._checkpointer is None:
            raise InvalidInputError("Checkpoints are turned off. Set checkpoint.enable.")
        return self._checkpointer

    @torch.no_grad()
    def _load(self, step: int = -1) -> bool:
        try:
            saved = self.checkpointer.describe(
                step if step != -1 else "held" if self._config.resume_from_held else None
            )
        except NotFoundError:
            if step in (-1, self._step_of_parent()) or self.checkpointer.steps():
                raise
            saved = None
        if saved is None:
            return self._load_initial(step)
        if step == -1 and (in_folder := self._find_load_step()) > saved.step:
            logger.warning(f"Step {in_folder} in {self.folder} is passed over, since the run has step {saved.step}.")
        is_own = saved.step != self._step_of_parent() or bool(self.checkpointer.steps())
        # Without the rewind, the store would refuse to let the job go on from a step that is several commits old.
        if rewind := step != -1 and is_own and not self.load_only:
            logger.warning(f"checkpoint.load_step rewinds the run to step {step}. Take it out before the next restart.")
        if saved.step == 0 and any(name.startswith(f"{OPTIMIZER}.") for name in saved.tensors):
            logger.warning("Only the model is loaded from step 0. To resume from an import, import it with its --step.")
        if is_own:
            self._refuse_to_count_anew(saved.step)
        self._restore(self.checkpointer, saved, model_only=saved.step == 0, rewind=rewind)
        while step == -1 and (earlier := self._before_diverged_snapshot(saved)):
            logger.warning(f"The snapshot of step {saved.step} has NaNs, so step {earlier.step} is restored.")
            # Without the rewind, the store would refuse to let the job go on once a few such snapshots have come.
            rewind = bool(earlier.figures) and not self.load_only
            self._restore(self.checkpointer, saved := earlier, model_only=False, rewind=rewind)
        # The job that committed the last step may have died before its final weights were whole, and no save follows.
        if saved.step == self._last_step() and not self.load_only:
            self._write_final_weights(saved.step, unless_whole=True)
        return True

    def _step_of_parent(self) -> int | None:
        start_from = self._config.options.get("start_from", self._config.start_from)
        return start_from[1] if start_from else None

    def _refuse_to_count_anew(self, step: int) -> None:
        """The store would refuse the first save, but only after the job has trained up to it."""
        config = self._config
        if TRAIN_STATE not in self.exclude_from_loading or self.load_only or config.options.get("overwrite"):
            return
        firsts = config.interval, config.snapshot_interval, int(config.enable_first_step_checkpoint), self._last_step()
        if min(filter(None, firsts)) < step:
            raise InvalidInputError(
                f"With {TRAIN_STATE} in checkpoint.exclude_from_loading the job counts from 0, so its saves would not "
                f"continue run {config.run!r}, which is at step {step}. Give the new phase another `run`, with "
                f"checkpoint.initial_load_path set to {self._store}/{config.run} and initial_load_model_only off."
            )

    def _before_diverged_snapshot(self, saved: Description) -> Description | None:
        """If the restored step is a snapshot with NaNs, return the newest sound step. All ranks call this.

        torchtitan checks its loss only when it logs. That stops it before its next save, but not before a snapshot.
        Step 0 will not do, since only its model is loaded, and the rest of the state would stay the snapshot's.
        """
        step, ckpt = saved.step, self.checkpointer
        if not self._config.snapshot_interval or step % self._config.interval == 0 or step == self._last_step():
            return None
        # The store knows nothing of the values in a snapshot that is only held, or in a step of an older release.
        if saved.is_sound and (saved.figures or not any(_of_all_ranks(self._has_nan_weights()))):
            return None
        with contextlib.suppress(NotFoundError):
            sound = ckpt.describe("sound")
            if (
                sound and sound.step == step and sound.figures
            ):  # It has been committed since, and `may_be_nan` names them.
                return None
            if sound and sound.step == step:
                sound = ckpt.describe(_of_all_ranks(max((each for each in ckpt.steps() if each < step), default=0))[0])
            if sound and sound.step != 0:
                return sound
        raise InvalidInputError(
            f"The snapshot of step {step} has NaNs, and run {self._config.run!r} has no earlier step to resume from. "
            "Choose another `run` to begin again, or set checkpoint.load_step to load a step as it is."
        )

    def _has_nan_weights(self) -> bool:
        weights = (each for part in self.states[MODEL].model for each in part.parameters())
        return any((each.to_local() if isinstance(each, DTensor) else each).isnan().any() for each in weights)

    def _last_step(self) -> int | None:
        try:
            return int(self.states[TRAIN_STATE].config.training.steps)
        except (KeyError, AttributeError):  # The manager serves some other trainer than torchtitan's.
            return None

    def _load_initial(self, step: int) -> bool:
        """The run has no checkpoint, so look where torchtitan would: in its folder, and then at `initial_load_path`."""
        logger.info(f"Run {self._config.run!r} has no checkpoint yet.")
        address = _run_named_by(self.initial_load_path or "", self._store)
        if not address or step != -1 or self._find_load_step() != -1:
            has_loaded = bool(super()._load(step))
            if has_loaded and DATALOADER in self.exclude_from_loading:
                _warn_of_excluded_loader()
            return has_loaded
        with Checkpointer(address["store"], address["run"], read_only=True, **self._config.options) as source:
            if (saved := source.describe(int(address["step"]) if address["step"] else None)) is None:
                raise NotFoundError(f"checkpoint.initial_load_path names a run with no checkpoint: {address[0]}")
            self._restore(source, saved, model_only=self.initial_load_model_only)
        return True

    def _restore(self, source: Checkpointer, saved: Description, model_only: bool, rewind: bool = False) -> None:
        began, state = time.monotonic(), with_keyed_loader(self._states_to_load(model_only))
        if DATALOADER in state and not self._loader_can_resume(saved):
            del state[DATALOADER]
        elif DATALOADER not in state and not model_only:
            _warn_of_excluded_loader()
        if OPTIMIZER in state:  # Given the object itself, a restore would warn of other pipeline stages' entries.
            state[OPTIMIZER] = self.states[OPTIMIZER].state_dict()
        # The restore lasts until the objects have their state, so that a signal handler cannot save them before.
        with source.broadcasting(self._config.broadcast), source.pin(saved.step, rewind=rewind) as pinned:
            assert pinned, "A step that is named is found, or `pin` raises."
            if is_by_name := has_changed_places(state.get(DATALOADER), pinned):
                state[DATALOADER] = self.states[DATALOADER].state_dict()
            elif has_kept_its_place(state.get(DATALOADER), pinned):
                pinned.reader = pinned.reader._replace(own={DATALOADER})
            if (shares := TRAIN_STATE in state and self._token_shares()) and _TOKEN_SHARES in pinned.contents():
                state[_TOKEN_SHARES] = np.zeros(1, np.int64)
            with pinned.filling():
                source.fill(pinned, state, cast=True)
                if shares:
                    trainer = self.states[TRAIN_STATE]
                    before = state.pop(_TOKEN_SHARES).item() if _TOKEN_SHARES in state else _token_shares_of(saved)
                    trainer.ntokens_seen = trainer.ntokens_seen * (before or shares) // shares
                if OPTIMIZER in state:
                    self.states[OPTIMIZER].load_state_dict(state[OPTIMIZER])
                if is_by_name:
                    self.states[DATALOADER].load_state_dict(state[DATALOADER])
                # Some entries are only copies, such as those cut from a fused attention weight. This puts them in.
                self.states[MODEL].load_state_dict(state)
        what = "the model of step" if model_only else "step"
        logger.info(f"Restored {what} {saved.step} of run {source.run!r} in {time.monotonic() - began:.2f} seconds.")

    def _loader_can_resume(self, saved: Description) -> bool:
        """Raise if it cannot, unless the user has agreed to read the data again."""
        loader = self.states[DATALOADER]
        saved_size = _data_parallel_size_of(saved)
        if not isinstance(loader, ParallelAwareDataloader) or saved_size in (0, loader.dp_world_size):
            return True
        change = (
            f"Step {saved.step} was saved with a data-parallel size of {saved_size}, and this job has "
            f"{loader.dp_world_size}. torchtitan's data loader cannot carry its position over to another size."
        )
        if not self._config.restart_data_on_resize:
            raise InvalidInputError(
                f"{change} Keep the data-parallel size and change the other degrees, or use a loader whose state is "
                "the same on all ranks, or set restart_data_on_resize to read the data from its beginning again."
            )
        logger.warning(f"{change} It starts from the beginning, so the job repeats data that it has trained on.")
        return False

    @torch.no_grad()
    def _save(self, curr_step: int, last_step: bool = False) -> bool:
        if self.load_only:
            return False
        was_prepared, self._is_prepared = self._is_prepared, True
        every = self._config.snapshot_interval
        self._rotation.rotate()
        if last_step:
            self._commit_last(curr_step)
        elif self._should_save(curr_step):
            self.save_future = self.checkpointer.save(curr_step, self._state(), overlap=True)
            self._rotation.follow(self.save_future)
        elif every and curr_step % every == 0:
            self.save_future = self.checkpointer.snapshot(curr_step, self._state(), overlap=True)
        else:
            if not was_prepared:  # Before its first step the optimizer had no state, and asking would have stepped it.
                self.checkpointer.prepare(self._state())
            return False
        return True

    def _commit_last(self, step: int) -> None:
        """The run's latest step must be one that a restart can resume, so the final weights alone go to the folder."""
        self.checkpointer.commit(step, self._seed() if step == 0 else self._state())
        self._rotation.release_oldest()
        logger.info(f"Committed step {step} of run {self._config.run!r}.")
        self._write_final_weights(step)

    def _write_final_weights(self, step: int, unless_whole: bool = False) -> None:
        """torchtitan writes in place, so a kill would damage weights that were whole. A receipt tells if they are."""
        if not (self.last_save_in_hf or (self.last_save_model_only and step != 0)):
            return
        receipt, is_whole = Path(self._create_checkpoint_id(step), _RECEIPT), [False]
        if unless_whole and self.checkpointer.rank == 0:
            with contextlib.suppress(OSError, ValueError, ShardlineError):
                is_whole = [receipt.read_text() == self._receipt_for(step, receipt.parent)]
        if unless_whole and dist.is_initialized():
            dist.broadcast_object_list(is_whole)
        if is_whole[0]:
            return
        self._save_last_step(step)  # It returns once every rank has written.
        if self.checkpointer.rank == 0 and receipt.parent.is_dir():
            with contextlib.suppress(OSError, ShardlineError):  # Without a receipt, a restart only writes them again.
                receipt.write_text(self._receipt_for(step, receipt.parent))

    def _receipt_for(self, step: int, folder: Path) -> str:
        """Tell which commit the weights are of, in which form, and which files they made."""
        committed_at = Admin(self._store, timeout=_RECEIPT_SECONDS).find(self._config.run, step).committed_at
        stats = {str(each.relative_to(folder)): each.stat() for each in folder.rglob("*") if each.is_file()}
        files = sorted((name, stat.st_size, stat.st_mtime_ns) for name, stat in stats.items() if name != _RECEIPT)
        return json.dumps([self._config.run, committed_at, str(self.export_dtype), self.last_save_in_hf, files])

    def _state(self) -> dict[str, Any]:
        others = {name: part for name, part in self.states.items() if name != MODEL}
        if shares := self._token_shares():
            others[_TOKEN_SHARES] = np.array([shares], np.int64)
        return with_keyed_loader(others) | self._weights.to_save()

    def _token_shares(self) -> int | None:
        """Each rank counts only its own tokens, and torchtitan logs the sum over this many ranks."""
        trainer = self.states.get(TRAIN_STATE)
        if not (hasattr(trainer, "ntokens_seen") and hasattr(trainer, "parallel_dims")):
            return None
        mesh = trainer.parallel_dims.get_optional_mesh("loss")
        return 1 if mesh is None else int(mesh.size())

    def _seed(self) -> dict[str, Any]:
        weights: dict[str, Any] = self.states[MODEL].state_dict()
        floats = [name for name, each in weights.items() if torch.is_tensor(each) and each.is_floating_point()]
        return weights | {name: weights[name].to(self.export_dtype) for name in floats if self.last_save_model_only}

    def _maybe_wait_for_staging(self) -> None:
        self.checkpointer.wait_copied_or_cloned()

    def _wait_for_saving(self) -> None:
        self.checkpointer.wait()

    def _close(self) -> None:
        if self._checkpointer:  # torchtitan also closes a manager whose constructor has raised.
            self._checkpointer.close()


def _of_all_ranks(own: int) -> list[int]:
    gathered = [own] * (dist.get_world_size() if dist.is_initialized() else 1)
    if dist.is_initialized():
        dist.all_gather_object(gathered, own)
    return gathered


def _run_named_by(path: str, store: str) -> re.Match[str] | None:
    """A path or a URL outside the job's own store is torchtitan's to load. So is a folder of DCP's within it."""
    if os.path.isfile(f"{path}/.metadata"):
        return None
    in_store = (found := _PATH.fullmatch(path)) and re.match("/|s3://.|gs://.|az://.", found["store"])
    return found if found and in_store and check_store(found["store"]) == store else _ADDRESS.fullmatch(path)


def _check(config: CheckpointManager.Config, store: str) -> None:
    if not config.run or not store:
        raise InvalidInputError("Shardline needs a `run`, and either a `store` or the variable SHARDLINE_STORE.")
    if type(config.snapshot_interval) is not int or config.snapshot_interval < 0:
        raise InvalidInputError(f"`snapshot_interval` must be a number of steps, and is {config.snapshot_interval!r}.")
    for switch in ("broadcast", "restart_data_on_resize", "resume_from_held"):
        if type(getattr(config, switch)) is not bool:  # The string "false" would count as consent.
            raise InvalidInputError(f"`{switch}` must be true or false.")
    for ours, theirs in _SET_ELSEWHERE.items():
        if ours in config.options:
            raise InvalidInputError(f"Set checkpoint.{theirs} instead of the option `{ours}`.")
    if (path := config.initial_load_path or "").startswith("shardline:") and not _ADDRESS.fullmatch(path):
        raise InvalidInputError(f"Write initial_load_path as shardline://HOST:PORT/RUN[/step-N], and not as {path}.")


def _data_parallel_size_of(saved: Description) -> int:
    return sum(name.startswith(f"{DATALOADER}.dp_rank_") for name in saved.values)


def _token_shares_of(saved: Description) -> int | None:
    """Older and imported steps do not say. Their loaders tell it only if there was no room for context parallelism."""
    return saved.world_size if _data_parallel_size_of(saved) == saved.world_size > 1 else None


def _warn_of_excluded_loader() -> None:
    logger.warning(
        "The data loader is in checkpoint.exclude_from_loading, so it starts from the beginning. Every restart will "
        "repeat data until you take it out. Unlike it, restart_data_on_resize acts only when the size has changed."
    )
