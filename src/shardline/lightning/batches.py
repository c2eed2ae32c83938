"""Makes `fit` go on with the batch after the last one that it trained on. Lightning would begin the loader again.

A resumed job begins its pass once, when the samplers know their epoch, and as the saved job began it. A loader's state
is loaded if it tells the place. Otherwise the trained batches are skipped.
"""

import copy
from dataclasses import dataclass
from itertools import repeat
from typing import Any

from lightning.fabric.utilities.data import _set_sampler_epoch, sized_len
from lightning.fabric.utilities.types import _Stateful
from lightning.pytorch.callbacks import GradientAccumulationScheduler
from lightning.pytorch.loops import fit_loop
from lightning.pytorch.loops.fetchers import _PrefetchDataFetcher
from torch.utils.data import IterableDataset

from shardline.lightning.draws import Generators
from shardline.lightning.fetching import Fetcher, Order
from shardline.lightning.streams import FINISHED, is_torchdata_s, read_to_the_end, torchdata_loaders

BETWEEN_EPOCHS = "shardline_between_epochs"
"""The key that marks the checkpoint of a snapshot after an epoch."""
ORDER = "shardline_order"
"""The key of a rank's `Order` in Lightning's checkpoint."""
BEFORE_LAST = "shardline_before_last"
"""The key of the streams' states before their last batch, in a checkpoint from the end of a pass."""
_TRAINED = "shardline_trained"
"""The key of the loaders' states just after the last trained batch. It is [] if Lightning's own key has those."""


def fetch_for(strategy: type) -> None:
    """Give Trainers with such a strategy our fetcher. They begin a pass in the very call that makes theirs."""
    select = fit_loop._select_data_fetcher

    def select_ours(trainer: Any, stage: Any) -> Any:
        fetcher, resume = select(trainer, stage), _pending(trainer)
        is_replaced = isinstance(trainer.strategy, strategy) and type(fetcher) is _PrefetchDataFetcher
        if not is_replaced:
            return fetcher
        waits = bool(resume and (resume.before_last or not resume.is_left_to_data))
        loaded = vars(trainer.fit_loop).pop(_TRAINED, [])
        return Fetcher(waits, loaded if trainer.fit_loop.restarting else [])

    fit_loop._select_data_fetcher = select_ours


def note_place(trainer: Any, checkpoint: dict[str, Any], is_file: bool = False) -> None:
    """Have the checkpoint say where this rank's training is in its data. Plain Lightning may read a file."""
    saved = checkpoint["loops"]["fit_loop"]["state_dict"] if "loops" in checkpoint else {}
    states = saved.get("combined_loader", [])
    trained: list[Any] | None = None
    before_last: list[Any] = []
    if resume := _pending(trainer):
        states, trained, checkpoint[ORDER] = resume.states, [] if resume.is_after_batch else None, resume.order
        before_last = resume.before_last
    elif isinstance(fetcher := trainer.fit_loop._data_fetcher, Fetcher):
        progress, checkpoint[ORDER] = trainer.fit_loop.epoch_loop.batch_progress, fetcher.order()
        if progress.is_last_batch or BETWEEN_EPOCHS in checkpoint:
            before_last = fetcher.states_before_last()
        elif 0 < progress.current.ready == progress.current.processed:
            trained = fetcher.trained_states()
    if states:
        saved["combined_loader"] = states if is_file else trained or states
        if any(before_last):
            checkpoint[BEFORE_LAST] = before_last
        if trained is not None:
            saved[_TRAINED] = trained if is_file else []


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


def find_place(trainer: Any, checkpoint: dict[str, Any], skips: bool) -> None:
    """Find it when the next epoch begins, unless a loader or the data module keeps a state of its own.

    Lightning has no hook between giving the sampler its epoch and fetching a batch, so this wraps one call of its loop.
    """
    saved = checkpoint["loops"]["fit_loop"]["state_dict"]
    states = saved["combined_loader"] = saved.get(_TRAINED) or saved.get("combined_loader", [])
    is_left = not _are_torchdata_s(states) or (not states and type(trainer.datamodule).__qualname__ in checkpoint)
    before_last, epochs = checkpoint.get(BEFORE_LAST, []), checkpoint["loops"]["fit_loop"]["epoch_progress"]["current"]
    if epochs["ready"] == epochs["processed"] and not (BETWEEN_EPOCHS in checkpoint or _outlasts_epochs(trainer)):
        before_last = []  # Lightning loads no state after an epoch, so a program may have changed its data there.
    if (is_between := BETWEEN_EPOCHS in checkpoint) or (skips and (before_last or not is_left)):
        saved.pop("combined_loader", None)
        order = checkpoint.get(ORDER, Order())
        resume = _Resume(trainer, states, before_last, order, is_between, is_left, _TRAINED in saved)
        trainer.fit_loop.epoch_loop.on_run_start = resume
    elif _TRAINED in saved:  # Lightning loads them, and then makes the fetcher.
        vars(trainer.fit_loop)[_TRAINED] = copy.deepcopy(states)


def skip_nothing(trainer: Any) -> None:
    """A `fit` may end before any epoch, as the Tuner's does, and the next one must not skip for it."""
    vars(trainer.fit_loop.epoch_loop).pop("on_run_start", None)
    vars(trainer.fit_loop).pop(_TRAINED, None)


def go_on(trainer: Any, is_between_epochs: bool) -> None:
    """If an epoch is to begin, have the loops begin it as they do after any other.

    After a last batch they would neither count it nor call its hooks, and with `max_steps` take it for half done.
    """
    loop, batches = trainer.fit_loop, trainer.fit_loop.epoch_loop
    if loop.restarted_mid_epoch and batches.restarted_on_train_batch_end and batches.batch_progress.is_last_batch:
        batches.reset()  # This counts that batch as completed.
    elif not is_between_epochs:
        accumulate_as_before(trainer)
        if (resume := _pending(trainer)) and not batches.restarting:
            resume.end_pass()
        return
    for each in loop, batches, batches.val_loop:
        each.on_iteration_done()
    if resume := _pending(trainer):
        resume.is_between_epochs = True
        resume.end_pass()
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
    before_last: list[Any]
    order: Order
    is_between_epochs: bool
    is_left_to_data: bool
    is_after_batch: bool
    """Whether the states were taken just after a trained batch, within its pass."""
    _has_ended_pass: bool = False

    def __call__(self, fetcher: Any) -> None:
        loop = self.trainer.fit_loop.epoch_loop
        del loop.on_run_start
        trained, generators = loop.batch_progress.current.ready, Generators(fetcher.combined_loader.flattened)
        if is_ours := isinstance(fetcher, Fetcher):
            fetcher.waits = False
        with generators.borrowed():
            if not trained:
                self.end_pass()
                if is_ours and self.trainer.current_epoch and not self._has_new_loaders():
                    fetcher.start_workers([True] * len(fetcher.combined_loader.flattened))
            elif not is_ours:  # A step with `dataloader_iter` fetches by itself.
                fetcher.combined_loader._load_state_dicts(self.states)
                iter(fetcher)
            elif loop.batch_progress.is_last_batch:
                self.end_pass()
                fetcher.done = True
            else:
                if has_states := self._is_told(fetcher.combined_loader):
                    fetcher.loaded = copy.deepcopy(self.states) if self.is_after_batch else []
                    fetcher.combined_loader._load_state_dicts(self.states)
                fetcher.begin_again(self.order, trained, has_states)
        generators.set({} if not trained and self._has_new_loaders() else self.order.get("at_save", {}))
        if not trained:
            iter(fetcher)
        loop.on_run_start(fetcher)

    def _is_told(self, combined: Any) -> bool:
        """Whether any of the states tells the place."""
        pairs = zip((each for each in combined.flattened if isinstance(each, _Stateful)), self.states, strict=False)
        return any(_tells_place(*pair) for pair in pairs)

    def end_pass(self) -> None:
        """Leave the loaders as the saved pass left them, before any hook of the next epoch tells them something.

        Lightning ends an epoch at a loader's length, so a `StatefulDataLoader` has not seen its own end. A sampler or a
        dataset may take up its state only when it is next asked, which must not be in the next pass.
        """
        loop, was_ended, self._has_ended_pass = self.trainer.fit_loop, self._has_ended_pass, True
        combined, is_restarting = loop._combined_loader, loop.epoch_loop.restarting
        has_trained = loop.epoch_loop.batch_progress.total.ready
        if was_ended or not (has_trained or self.is_left_to_data) or (self._has_new_loaders() and not is_restarting):
            return
        loaders = [each for each in combined.flattened if isinstance(each, _Stateful)]
        has_length = sized_len(combined) is not None
        with Generators(combined.flattened).borrowed():
            is_loaded = (is_restarting or self.is_between_epochs) and (self.is_left_to_data or self._is_told(combined))
            for loader, state, before in zip(loaders, self.states, self.before_last or repeat(None), strict=False):
                has_ended = before and _fits(loader, state) and read_to_the_end(loader, before, state, has_length)
                if is_loaded and not has_ended:
                    self._load_at_end(loader, state)
                _set_sampler_epoch(loader, loop.epoch_progress.current.processed)

    def _load_at_end(self, loader: Any, state: Any) -> None:
        if self.is_left_to_data:
            loader.load_state_dict(state | {FINISHED: True} if FINISHED in state else state)
            return
        loader.load_state_dict(state)
        if not state[FINISHED]:
            batches = iter(loader)
            is_at_end = getattr(batches, "_num_yielded", -1) == sized_len(loader)
            if is_at_end or getattr(getattr(loader, "sampler", None), "next_yielded", None):
                next(batches, None)
        elif is_torchdata_s(loader):  # Its next `iter` would begin with this, which hands the dataset its state.
            loader._iterator, loader._initial_iter_for_state_dict = loader._get_iterator(), True

    def _has_new_loaders(self) -> bool:
        """Whether an unbroken job would have made its loaders anew for this epoch."""
        every = self.trainer.reload_dataloaders_every_n_epochs
        keeps_its_own = self.is_left_to_data and self.is_between_epochs
        return bool(every) and self.trainer.current_epoch % every == 0 and not keeps_its_own


def _pending(trainer: Any) -> _Resume | None:
    return resume if isinstance(resume := trainer.fit_loop.epoch_loop.on_run_start, _Resume) else None


def _outlasts_epochs(trainer: Any) -> bool:
    return bool(trainer.max_steps != -1 or trainer.limit_train_batches != 1)


def _fits(loader: Any, state: dict[str, Any]) -> bool:
    """Whether the loader can find its place by this state. A program may have changed its workers between epochs."""
    if FINISHED not in state:
        return True
    workers = len(state["_snapshot"]["_worker_snapshots"]) if "_snapshot" in state else 0
    return all(each.num_workers == workers for each in torchdata_loaders(loader)) and _tells_place(loader, state)


def _tells_place(loader: Any, state: dict[str, Any]) -> bool:
    """Torchdata only counts what has no state. It draws another order then, and counts a stream's batches twice."""
    loader = next(iter(torchdata_loaders(loader)), loader)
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
