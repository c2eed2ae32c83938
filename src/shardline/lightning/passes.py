"""Ends a saved pass that Lightning stopped at the loader's length, without taking a batch of the next."""

import copy
from typing import Any

from lightning.fabric.utilities.types import _Stateful
from torch.utils.data import IterableDataset

from shardline.lightning.fetching import is_torchdata_s
from shardline.lightning.marks import digest_of


def has_stateful_dataset_here(loader: Any) -> bool:
    """Whether the loader gives its state to a dataset in this process, which hooks can reach too."""
    return is_torchdata_s(loader) and not loader.num_workers and isinstance(loader.dataset, _Stateful)


def read_to_end(loader: Any, batches: Any, state: dict[str, Any]) -> None:
    """Read the iterator that has loaded this state once, and undo that if it took a batch of the next pass.

    A stream that begins every pass anew needs that read to take up its state. One that goes on where its last pass
    stopped would lose a batch by it. It is of that kind if a new pass moves its state just as the old pass does.
    """
    if not (has_stateful_dataset_here(loader) and isinstance(loader.dataset, IterableDataset)):
        next(batches, None)
        return
    state = copy.deepcopy(state)  # A stream may go on changing what it was given.
    if next(batches, batches) is batches:
        return
    in_old_pass = _after_a_read(loader, batches)
    next(_load(loader, state), None)
    goes_on = _after_a_read(loader, loader._get_iterator()) == in_old_pass
    loader._iterator = _load(loader, state)
    if not goes_on:
        next(loader._iterator, None)


def _load(loader: Any, state: dict[str, Any]) -> Any:
    loader.load_state_dict(copy.deepcopy(state))
    return loader._get_iterator()


def _after_a_read(loader: Any, batches: Any) -> bytes:
    next(batches, None)
    return digest_of(loader.dataset.state_dict())
