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
    stopped would lose a batch by it. So, as with Lightning's file, there is no read unless a new pass is seen to begin
    alike after one read and after two, and otherwise than the old pass goes on.
    """
    if not (has_stateful_dataset_here(loader) and isinstance(loader.dataset, IterableDataset)):
        next(batches, None)
        return
    state = copy.deepcopy(state)  # A stream may go on changing what it was given.
    if next(batches, batches) is batches:
        return
    seen = [_read(loader, batches)]
    for reads in 1, 2:
        batches = load(loader, state)
        for _ in range(reads):
            next(batches, None)
        seen.append(_read(loader, loader._get_iterator()))
    signs = (one == two for old, one, two in zip(*seen, strict=True) if (one == two) != (one == old))
    loader._iterator = load(loader, state)
    if next(signs, False):
        next(loader._iterator, None)


def load(loader: Any, state: dict[str, Any]) -> Any:
    loader.load_state_dict(copy.deepcopy(state))
    return loader._get_iterator()


def _read(loader: Any, batches: Any) -> tuple[bytes, bytes]:
    """The batch tells the place though the state counts passes, and the state tells it though batches are random."""
    return digest_of(next(batches, None)), digest_of(loader.dataset.state_dict())
