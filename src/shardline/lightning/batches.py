"""Makes `fit` go on with the batch after the last one that it trained on. Lightning would begin the loader again."""

import itertools
from typing import Any


def on_another_world_size(states_of_ranks: list[Any]) -> Any:
    """Give each rank the states of rank 0's loaders, as Lightning does.

    A `StatefulDataLoader` counts one rank's samples, which would now be another place. It skips batches instead.
    """
    states = states_of_ranks[0]
    return [] if all("_iterator_finished" in each for each in states) else states


def skip_trained_batches(trainer: Any, checkpoint: dict[str, Any]) -> None:
    """Skip them when the next epoch begins, unless a loader or the data module keeps a state of its own.

    Lightning has no hook between giving the sampler its epoch and fetching a batch, so this wraps one call of its loop.
    """
    if checkpoint["loops"]["fit_loop"]["state_dict"].get("combined_loader"):
        return
    if type(trainer.datamodule).__qualname__ in checkpoint:
        return
    loop, epoch = trainer.fit_loop.epoch_loop, checkpoint["epoch"]

    def on_run_start(fetcher: Any) -> None:
        del loop.on_run_start
        if fetcher.length is not None:
            iter(fetcher)  # The loader's workers began before the sampler knew its epoch.
        progress = loop.batch_progress
        is_midway = trainer.current_epoch == epoch and not progress.is_last_batch
        if is_midway and hasattr(fetcher, "batches"):  # A step that takes `dataloader_iter` fetches by itself.
            skipped = sum(1 for _ in itertools.islice(iter(fetcher.__next__, None), progress.current.ready))
            fetcher.fetched -= skipped  # Lightning adds them by itself.
        loop.on_run_start(fetcher)

    loop.on_run_start = on_run_start
