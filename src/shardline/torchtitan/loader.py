"""Saves the position of torchtitan's data loader, so that a restart neither skips nor repeats data."""

import pickle
from functools import partial
from typing import Any

import numpy as np
from torchtitan.components.checkpointer import DATALOADER
from torchtitan.components.dataloader import ParallelAwareDataloader

from shardline import InvalidInputError, Keyed, Pinned
from shardline.torch.dcp.nesting import Outline
from shardline.torch.dcp.unpickling import load_state, names_in, pickle_again


def guard_unpickling(loader: Any) -> None:
    """torchtitan's loader unpickles its saved state, so whoever can commit a step could run code in the trainer.

    It now gets a pickle that is made here, from what a fixed list of constructors has built.
    """
    if not isinstance(loader, ParallelAwareDataloader):
        return
    load_state_dict, key = loader.load_state_dict, f"dp_rank_{loader.dp_rank}"

    def load_checked(state: dict[str, Any]) -> None:
        if isinstance(state.get(key), bytes | bytearray | np.ndarray | np.generic):  # all that `pickle.loads` takes
            try:
                state = state | {key: pickle_again(load_state(state[key]), memoryview(state[key]).nbytes)}
            except (pickle.UnpicklingError, RecursionError) as error:
                raise InvalidInputError(f"'{DATALOADER}.{key}' is not loaded, since {error}.") from None
        load_state_dict(state)

    loader.load_state_dict = load_checked


def refuse_unloadable_states(loader: Any) -> None:
    """Otherwise a job would save for days, and learn only at its first restart that it cannot resume."""
    if not isinstance(loader, ParallelAwareDataloader):
        return
    state_dict, key, accepted = loader.state_dict, f"dp_rank_{loader.dp_rank}", set[tuple[str, str]]()

    def checked() -> dict[str, Any]:
        state: dict[str, Any] = state_dict()
        if isinstance(data := state.get(key), bytes):
            try:
                Outline(data)
                if not (names := names_in(data)) <= accepted:  # The full check is too slow for every snapshot.
                    load_state(data)
                    accepted.update(names)
            except pickle.UnpicklingError as error:
                raise InvalidInputError(f"'{DATALOADER}.{key}' could not be restored, since {error}.") from None
        return state

    loader.state_dict = checked


def make_position_exact(loader: Any) -> None:
    """Call this before the loader starts its worker processes."""
    if not isinstance(loader, ParallelAwareDataloader) or not loader.num_workers:
        return
    # torchtitan has the workers note their positions only once in an interval. In between, the state is a count of
    # batches to pass over, which would skip or repeat data under another batch size.
    loader.snapshot_every_n_steps = 1
    if hasattr(loader.dataset, "state_dict"):
        loader.dataset.state_dict = partial(_copy_of_state, loader.dataset)


def _copy_of_state(dataset: Any) -> Any:
    """torchtitan's datasets give their own buffers, and a worker sends them on another thread while it reads on.

    A buffer could so gain a document that the position does not count, and a restart would train on that twice.
    """
    return pickle.loads(pickle.dumps(type(dataset).state_dict(dataset)))  # `deepcopy` is slow for long lists.


class _KeyedLoader:
    """Stands for torchtitan's loader, and keeps its names.

    The stages of a pipeline read the same data, but their pickled states differ in a seed, so a save would warn.
    That state's length also changes with each step, and as an ordinary value it would make the leader plan again.
    """

    def __init__(self, loader: Any) -> None:
        self._loader = loader

    def state_dict(self) -> list[Keyed]:
        return [Keyed(key, value) for key, value in self._loader.state_dict().items()]

    def load_state_dict(self, entries: list[Keyed]) -> None:
        self._loader.load_state_dict({each.key: each.value for each in entries})


def has_changed_places(loader: Any, pinned: Pinned) -> bool:
    """Whether the rank with this number saved another data-parallel rank's position, which an object would get back."""
    names = _names_of_position(loader, pinned)
    return bool(names) and pinned.saved(pinned.contents(), ()).leaves.isdisjoint(names)


def has_kept_its_place(loader: Any, pinned: Pinned) -> bool:
    """Whether the rank with this number saved this position, and so this loader, however the model is split now."""
    names = _names_of_position(loader, pinned)
    return bool(names) and (saved := pinned.saved(pinned.contents(), ())).is_own and not saved.leaves.isdisjoint(names)


def _names_of_position(loader: Any, pinned: Pinned) -> list[str]:
    if not isinstance(loader, ParallelAwareDataloader):
        return []
    name, contents = f"{DATALOADER}.dp_rank_{loader.dp_rank}", pinned.contents()
    return [name] if name in contents else list(contents.names_under(f"{name}."))


def with_keyed_loader(state: dict[str, Any]) -> dict[str, Any]:
    """A loader that has a `state_dict` of its own is saved as any other object."""
    is_stock = getattr(type(state.get(DATALOADER)), "state_dict", None) is ParallelAwareDataloader.state_dict
    return state | {DATALOADER: _KeyedLoader(state[DATALOADER])} if is_stock else dict(state)
