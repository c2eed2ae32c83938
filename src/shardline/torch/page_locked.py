"""Host tensors to which a device can write behind the program's back, as with an offloaded optimizer."""

import weakref
from collections.abc import Iterable

import torch

from shardline.torch.devices import TransfersToHost, is_page_locked
from shardline.torch.tree import TreeToSave


class PageLocked:
    """One Checkpointer's. It looks at a state's storages again only when they are others."""

    def __init__(self) -> None:
        self._found: tuple[list[weakref.ref[torch.UntypedStorage]], bool] = [], False

    def wait_for_transfers(self, tree: TreeToSave, transfers: TransfersToHost) -> None:
        if not torch.cuda.is_initialized():
            return
        storages = [*tree.columns.storages, *(storage for _, storage in tree.shard_storages)]
        # A new storage may have the `id` of a freed one, but never its weak reference.
        if (identities := list(map(weakref.ref, storages))) != (found := self._found)[0]:
            self._found = found = identities, any(map(is_page_locked, _on_host(storages)))
        if found[1]:
            transfers.wait()


def _on_host(storages: Iterable[torch.UntypedStorage]) -> Iterable[torch.UntypedStorage]:
    return (each for each in storages if each.device.type == "cpu")
