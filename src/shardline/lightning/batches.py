"""Makes `fit` go on with the batch after the last one that it trained on. Lightning would begin the loader again.

A resumed job begins its pass once, when the samplers know their epoch, and as the saved job began it. A loader's state
is loaded if it tells the place. Otherwise the trained batches are skipped.
"""

import math
import warnings
from dataclasses import dataclass, field
from typing import Any

from lightning.fabric.utilities.data import _set_sampler_epoch, sized_len
from lightning.fabric.utilities.types import _Stateful
from lightning.pytorch.callbacks import GradientAccumulationScheduler
from lightning.pytorch.loops import fit_loop
from lightning.pytorch.loops.fetchers import _PrefetchDataFetcher
from lightning.pytorch.utilities.signature_utils import is_param_in_hook_signature
from torch.utils.data import IterableDataset

from shardline.lightning.draws import Generators
from shardline.lightning.fetching import FINISHED, Fetcher, Order, place_in
from shardline.lightning.passes import has_stateful_dataset_here, load, read_to_end

BETWEEN_EPOCHS = "shardline_between_epochs"
"""The key that marks the checkpoint of a snapshot after an epoch. Its loaders' states count only with `max_steps`, as
in Lightning's file of an epoch's end. Earlier releases took it within a fit too, and set the key to True."""
ORDER = "shardline_order"
"""The key of a rank's `Order` in Lightning's checkpoint."""
_OLDER_SNAPSHOT = (
    "An earlier release took this snapshot between two epochs, and did not note whether the loaders' states are past "
    "the ended one. A loader that goes on in that pass would shorten the next epochs, so check their length. If they "
    "are short, resume from a path that a ModelCheckpoint has saved."
)


def fetch_for(strategy: type) -> None:
    """Give Trainers with such a strategy our fetcher. They begin a pass in the very call that makes theirs."""
    select = fit_loop._select_data_fetcher

    def select_ours(trainer: Any, stage: Any) -> Any:
        if isinstance(last := trainer.fit_loop._data_fetcher, Fetcher):  # New loaders may have the same datasets.
            last.end_resumed_pass()
        fetcher, resume = select(trainer, stage), _pending(trainer)
        is_replaced = isinstance(trainer.strategy, strategy) and type(fetcher) is _PrefetchDataFetcher
        return Fetcher(waits=bool(resume and not resume.is_left_to_data)) if is_replaced else fetcher

    fit_loop._select_data_fetcher = select_ours


def note_place(trainer: Any, checkpoint: dict[str, Any]) -> None:
    """Have the checkpoint say where this rank's training is in its data."""
    if resume := _pending(trainer):
        states, checkpoint[ORDER] = resume.states, resume.order
    elif isinstance(fetcher := trainer.fit_loop._data_fetcher, Fetcher):
        counts = trainer.fit_loop.epoch_loop.batch_progress.current
        # A batch should come again if an exception has cut it short, and may if it is the only one of its pass.
        may_come_again = counts.processed < counts.ready or (fetcher.done and counts.ready == 1)
        marks = {} if may_come_again else fetcher.last_fetch()
        states, checkpoint[ORDER] = (
            fetcher.states(),
            fetcher.order() | Order(last_fetch=marks, batch=_batch_of(trainer)),
        )
    else:
        return
    if states and "loops" in checkpoint:
        checkpoint["loops"]["fit_loop"]["state_dict"]["combined_loader"] = states


def on_another_world_size(states_of_ranks: list[Any]) -> Any:
    """Give each rank the states of rank 0's loaders, as Lightning does.

    A `StatefulDataLoader` counts one rank's samples, which would now be another place. It skips batches instead.
    """
    states = states_of_ranks[0]
    return [] if _are_torchdata_s(states) else states


def common_order(orders: list[Any]) -> Any:
    """Return what all ranks had alike. Those with seeds of their own must not all draw one rank's samples."""
    common = dict(orders[0])
    for key in common.keys() - {"had_workers"}:
        states = common[key].items()
        common[key] = {name: each for name, each in states if all(o.get(key, {}).get(name) == each for o in orders)}
    return common


def find_place(trainer: Any, checkpoint: dict[str, Any]) -> None:
    """Find it when the next epoch begins, unless a loader or the data module keeps a state of its own.

    Lightning has no hook between giving the sampler its epoch and fetching a batch, so this wraps one call of its loop.
    """
    _reopen_cut_epoch(trainer, checkpoint)
    saved = checkpoint["loops"]["fit_loop"]["state_dict"]
    has_states = checkpoint.get(BETWEEN_EPOCHS, True) or trainer.max_steps != -1
    states = saved.get("combined_loader", []) if has_states else []
    if states and checkpoint.get(BETWEEN_EPOCHS):
        checkpoint[ORDER] = checkpoint.get(ORDER, Order()) | Order(place={"place": place_in(states)})
        warnings.warn(_OLDER_SNAPSHOT, stacklevel=1)
    is_left = not _are_torchdata_s(states) or (not states and type(trainer.datamodule).__qualname__ in checkpoint)
    if (is_between := BETWEEN_EPOCHS in checkpoint) or not is_left:
        saved.pop("combined_loader", None)
        order = checkpoint.get(ORDER, Order())
        trainer.fit_loop.epoch_loop.on_run_start = _Resume(trainer, states, order, is_between, is_left)


def skip_nothing(trainer: Any) -> None:
    """A `fit` may end before any epoch, as the Tuner's does, and the next one must not skip for it."""
    vars(trainer.fit_loop.epoch_loop).pop("on_run_start", None)


def go_on(trainer: Any, is_between_epochs: bool, order: Order) -> None:
    """If an epoch is to begin, have the loops begin it as they do after any other.

    After a last batch they would neither count it nor call its hooks, and with `max_steps` take it for half done.
    """
    loop, batches = trainer.fit_loop, trainer.fit_loop.epoch_loop
    is_counted = loop.restarted_on_epoch_end and isinstance(loop._data_fetcher, Fetcher)
    epochs = loop.epoch_progress
    is_after_fit = loop.restarting and epochs.total.completed == epochs.total.ready
    if loop.restarted_on_epoch_start:  # Lightning has taken this count back, and would not count the epoch again.
        epochs.current.ready += 1
    if loop.restarted_mid_epoch and batches.restarted_on_train_batch_end and batches.batch_progress.is_last_batch:
        batches.reset()  # This counts that batch as completed.
    elif is_counted and batches.batch_progress.is_last_batch and loop._data_fetcher.batches:
        loop.epoch_progress.increment_completed()  # What comes after a last batch belongs to the next epoch.
    elif not (is_between_epochs or (is_after_fit and batches.batch_progress.is_last_batch)):
        if is_counted:  # With `max_steps`, Lightning enters the saved epoch again, and counts it again at its end.
            loop.epoch_progress.total.processed -= 1
            loop.epoch_progress.current.processed -= 1
        accumulate_as_before(trainer)
        return
    if resume := _pending(trainer):
        resume.is_between_epochs = True
        if resume.is_left_to_data:  # Such a state may have the last epoch's number, so it goes before the new one.
            ended = [each | {FINISHED: True} if FINISHED in each else each for each in resume.states]
            loop._combined_loader._load_state_dicts(ended)
            if ended and isinstance(loop._data_fetcher, Fetcher):
                loop._data_fetcher.has_loaded_states = True
        else:
            resume.load_datasets(loop._combined_loader)
    if isinstance(loop._data_fetcher, Fetcher):
        loop._data_fetcher.follow_pass(order)
    for each in loop, batches, batches.val_loop:
        each.on_iteration_done()
    loop._resuming_from_checkpoint = True  # Lightning then begins no second pass.


def accumulate_as_before(trainer: Any) -> None:
    """The callback acts only when an epoch begins, and so not for the rest of a resumed one."""
    for each in trainer.callbacks:
        if isinstance(each, GradientAccumulationScheduler):
            each.on_train_epoch_start(trainer)


@dataclass
class _Resume:
    """Takes the place of the epoch loop's `on_run_start`, once."""

    trainer: Any
    states: list[Any]
    order: Order
    is_between_epochs: bool
    is_left_to_data: bool
    _saved_passes: list[tuple[Any, Any]] = field(default_factory=list)
    """The loaders whose datasets already have their states, each with the iterator that loaded it, if still open."""

    def __call__(self, fetcher: Any) -> None:
        loop = self.trainer.fit_loop.epoch_loop
        del loop.on_run_start
        self._count_in_present_batches(loop.batch_progress)
        trained, generators = loop.batch_progress.current.ready, Generators(fetcher.combined_loader.flattened)
        if is_ours := isinstance(fetcher, Fetcher):
            fetcher.waits = False
        with generators.borrowed():
            if not trained:
                self._end_pass(fetcher.combined_loader)
                if is_ours and self.trainer.current_epoch and not self._has_new_loaders():
                    fetcher.start_workers([True] * len(fetcher.combined_loader.flattened))
            elif not is_ours:  # A step with `dataloader_iter` fetches by itself.
                fetcher.combined_loader._load_state_dicts(self.states)
                iter(fetcher)
            elif loop.batch_progress.is_last_batch:
                self._end_pass(fetcher.combined_loader)
                fetcher.follow_pass(self.order)
                fetcher.stay_after_pass(self.states)
            else:
                fetcher.begin_again(self.order, trained, self._load(fetcher.combined_loader))
        generators.set({} if not trained and self._has_new_loaders() else self.order.get("at_save", {}))
        if not trained:
            iter(fetcher)
        loop.on_run_start(fetcher)

    def _count_in_present_batches(self, progress: Any) -> None:
        """If another accumulation keeps the global batch, the trained rows are another number of batches now."""
        was, now, counts = self.order.get("batch", {}), _batch_of(self.trainer), progress.current
        if progress.is_last_batch or was.keys() != now.keys() or was == now:
            return
        if math.prod(was.values()) == math.prod(now.values()):
            trained = counts.ready // was["accumulation"] * now["accumulation"]
            counts.ready = counts.started = counts.processed = counts.completed = trained

    def load_datasets(self, combined: Any) -> None:
        """Give the datasets in this process their states, before the new epoch's hooks tell them something.

        A stream with a length also ends its saved pass now, since a hook may reset its position.
        """
        if self._has_new_loaders():
            return
        loaders = (each for each in combined.flattened if isinstance(each, _Stateful))
        for loader, state in zip(loaders, self.states, strict=False):
            if has_stateful_dataset_here(loader):
                loader.load_state_dict(state)
                with Generators(combined.flattened).borrowed():
                    batches = loader._get_iterator()
                    is_open_stream = isinstance(loader.dataset, IterableDataset) and not batches._finished
                    if is_open_stream and batches._num_yielded == sized_len(loader):
                        try:
                            read_to_end(loader, batches, state)
                            batches = None
                        except Exception:  # It may need the hooks first. `_end_pass` reads it again, and lets it raise.
                            if "place" not in self.order:
                                raise
                            batches = load(loader, state)
                    self._saved_passes.append((loader, batches))

    def _load(self, combined: Any) -> bool:
        """Load the states and return True, if any of them tells the place."""
        pairs = zip((each for each in combined.flattened if isinstance(each, _Stateful)), self.states, strict=False)
        if is_told := any(_tells_place(*pair) for pair in pairs):
            combined._load_state_dicts(self.states)
            for loader, batches in self._saved_passes:
                loader._iterator, loader.next_iter_state = batches, None
                loader._initial_iter_for_state_dict = batches is not None
            if isinstance(fetcher := self.trainer.fit_loop._data_fetcher, Fetcher):
                fetcher.has_loaded_states = True
        return is_told

    def _end_pass(self, combined: Any) -> None:
        """Lightning ends an epoch at a loader's length, so a `StatefulDataLoader` has not seen its own end.

        A sampler or a dataset may take up its state only when it is next asked, which must not be in the next pass.
        """
        loop = self.trainer.fit_loop
        is_continued = loop.epoch_loop.restarting or (self.is_between_epochs and not self._has_new_loaders())
        has_trained = loop.epoch_loop.batch_progress.total.ready
        if self.is_left_to_data or not (has_trained and is_continued) or not self._load(combined):
            return
        loaders = (each for each in combined.flattened if isinstance(each, _Stateful))
        for loader, state in zip(loaders, self.states, strict=True):
            if not state[FINISHED] and (loader, None) not in self._saved_passes:
                batches = iter(loader)
                is_at_end = getattr(batches, "_num_yielded", -1) == sized_len(loader)
                if is_at_end or getattr(getattr(loader, "sampler", None), "next_yielded", None):
                    read_to_end(loader, batches, state)
                _set_sampler_epoch(loader, loop.epoch_progress.current.processed)
            elif state[FINISHED] and has_stateful_dataset_here(loader) and loader._iterator is None:
                # This gives the dataset its state now, so that it cannot undo the next epoch's hooks.
                loader._iterator, loader._initial_iter_for_state_dict = loader._get_iterator(), True

    def _has_new_loaders(self) -> bool:
        """Whether an unbroken job would have made its loaders anew for this epoch."""
        every = self.trainer.reload_dataloaders_every_n_epochs
        return bool(every) and self.trainer.current_epoch % every == 0 and not self.is_left_to_data


def _reopen_cut_epoch(trainer: Any, checkpoint: dict[str, Any]) -> None:
    """A `fit` that stops within an epoch counts it, and with `max_steps` its rest would get the next one's number.

    The epoch's closing hooks have run, so it gets the counts with which Lightning calls its opening hooks again.
    """
    loop = checkpoint["loops"]["fit_loop"]
    epochs, batches = loop["epoch_progress"], loop["epoch_loop.batch_progress"]
    is_after_fit = epochs["total"]["completed"] == epochs["total"]["ready"] and epochs["current"]["completed"]
    is_cut = batches["current"]["ready"] and not batches["is_last_batch"]
    fetches_by_itself = is_param_in_hook_signature(trainer.lightning_module.training_step, "dataloader_iter", True)
    if is_after_fit and is_cut and checkpoint.get("global_step", 0) < trainer.max_steps and not fetches_by_itself:
        for counts in epochs["total"], epochs["current"]:
            for name in "started", "processed", "completed":
                counts[name] -= 1


def _batch_of(trainer: Any) -> dict[str, int]:
    """A loader that does not tell its batch size is taken to keep it."""
    combined = trainer.fit_loop._combined_loader
    sizes = (getattr(each, "batch_size", None) for each in (() if combined is None else combined.flattened))
    rows = sum(each if type(each) is int else 1 for each in sizes)
    ranks = trainer.strategy.distributed_sampler_kwargs["num_replicas"]
    return {"rows": int(rows * ranks), "accumulation": int(trainer.accumulate_grad_batches)}


def _pending(trainer: Any) -> _Resume | None:
    return resume if isinstance(resume := trainer.fit_loop.epoch_loop.on_run_start, _Resume) else None


def _tells_place(loader: Any, state: dict[str, Any]) -> bool:
    """Torchdata only counts what has no state. It draws another order then, and counts a stream's batches twice."""
    dataset = getattr(loader, "dataset", None)
    if dataset is None or isinstance(dataset, _Stateful):
        return True
    if isinstance(dataset, IterableDataset):
        readers = state["_snapshot"]["_worker_snapshots"].values() if "_snapshot" in state else [state]
        return any((each.get("fetcher_state") or {}).get("dataset_iter_state") is not None for each in readers)
    sampler = getattr(loader.batch_sampler, "sampler", loader._index_sampler)
    if isinstance(sampler, _Stateful) or isinstance(loader.batch_sampler, _Stateful):
        return True
    with Generators([loader]).borrowed() as drawn:
        next(indices := iter(sampler), None)
    return isinstance(indices, _Stateful) or not drawn


def _are_torchdata_s(states: list[Any]) -> bool:
    return all(FINISHED in each for each in states)
