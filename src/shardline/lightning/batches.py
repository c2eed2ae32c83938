"""Makes `fit` go on with the batch after the last one that it trained on. Lightning would begin the loader again."""

import itertools
from typing import Any

from lightning.pytorch.callbacks import GradientAccumulationScheduler

_FINISHED = "_iterator_finished"


def on_another_world_size(states_of_ranks: list[Any]) -> Any:
    """Give each rank the states of rank 0's loaders, as Lightning does.

    A `StatefulDataLoader` counts one rank's samples, which would now be another place. It skips batches instead.
    """
    states = states_of_ranks[0]
    return [] if _are_torchdata_s(states) else states


def at_their_ends(states: list[Any]) -> list[Any]:
    """Lightning ends an epoch at a loader's length, so a `StatefulDataLoader` has not seen its own end."""
    return [each | {_FINISHED: True} if _FINISHED in each else each for each in states]


def skip_trained_batches(trainer: Any, checkpoint: dict[str, Any]) -> None:
    """Skip them when the next epoch begins, unless a loader or the data module keeps a state of its own.

    Lightning has no hook between giving the sampler its epoch and fetching a batch, so this wraps one call of its loop.
    """
    states = checkpoint["loops"]["fit_loop"]["state_dict"].get("combined_loader", [])
    if not _are_torchdata_s(states) or (not states and type(trainer.datamodule).__qualname__ in checkpoint):
        return
    loop, epoch = trainer.fit_loop.epoch_loop, checkpoint["epoch"]

    def on_run_start(fetcher: Any) -> None:
        del loop.on_run_start
        progress = loop.batch_progress
        if fetcher.length is not None:
            if states and progress.current.ready:
                trainer.fit_loop._combined_loader._load_state_dicts(states)
            elif states and loop.restarting:
                trainer.fit_loop._combined_loader._load_state_dicts(at_their_ends(states))
            iter(fetcher)  # The loader began before the sampler knew its epoch.
        is_midway = trainer.current_epoch == epoch and not progress.is_last_batch
        if is_midway and not states and hasattr(fetcher, "batches"):  # A step with `dataloader_iter` fetches by itself.
            skipped = sum(1 for _ in itertools.islice(iter(fetcher.__next__, None), progress.current.ready))
            fetcher.fetched -= skipped  # Lightning adds them by itself.
        loop.on_run_start(fetcher)

    loop.on_run_start = on_run_start


def skip_nothing(trainer: Any) -> None:
    """A `fit` may end before any epoch, as the Tuner's does, and the next one must not skip for it."""
    vars(trainer.fit_loop.epoch_loop).pop("on_run_start", None)


def accumulate_as_before(trainer: Any) -> None:
    """The callback acts only when an epoch begins, and so not for the rest of a resumed one."""
    for each in trainer.callbacks:
        if isinstance(each, GradientAccumulationScheduler):
            each.on_train_epoch_start(trainer)


def _are_torchdata_s(states: list[Any]) -> bool:
    return all(_FINISHED in each for each in states)
