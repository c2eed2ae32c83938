"""Host tensors to which a device can write behind the program's back, as with an offloaded optimizer."""

import time
from collections.abc import Iterable

import torch

from shardline.torch.devices import QueuedWork
from shardline.torch.tree import TreeToSave


class PageLocked:
    """One Checkpointer's. It looks at a state's storages again only when they are others."""

    def __init__(self) -> None:
        self._found: tuple[list[int], bool] = [], False

    def wait_for_transfers(self, tree: TreeToSave, stall_limit: float) -> None:
        """A `non_blocking` copy to such a tensor may still be queued. After `stall_limit` the save fails by itself."""
        if not torch.cuda.is_initialized():
            return
        storages = [*tree.columns.storages, *(storage for _, storage in tree.shard_storages)]
        if (identities := list(map(id, storages))) != self._found[0]:
            self._found = identities, any(map(is_page_locked, _on_host(storages)))
        if self._found[1]:
            QueuedWork([torch.device("cuda", torch.cuda.current_device())]).wait(time.monotonic() + stall_limit)


def is_page_locked(storage: torch.UntypedStorage) -> bool:
    return torch.empty(0, dtype=torch.uint8, device=storage.device).set_(storage).is_pinned()


def _on_host(storages: Iterable[torch.UntypedStorage]) -> Iterable[torch.UntypedStorage]:
    return (each for each in storages if each.device.type == "cpu")
