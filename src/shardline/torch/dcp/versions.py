"""What the DCP backend must know of the releases of PyTorch and Python. It relies on more than DCP promises."""

import contextlib
import logging
import os
import sys
from functools import cache
from multiprocessing.resource_sharer import DupFd

import torch

from shardline import VersionError

log = logging.getLogger("shardline")

_OLDEST, _NEWEST_TESTED = (2, 13), (2, 14)


def require_supported_torch() -> None:
    """Under 2.11, for one, a save that follows a refused one would commit without its new entries."""
    release = tuple(map(int, torch.__version__.split(".")[:2]))
    if release < _OLDEST:
        raise VersionError(
            f"StorageWriter and StorageReader need torch {_OLDEST[0]}.{_OLDEST[1]} or later, and this is "
            f"{torch.__version__}, under which a save can lose entries. Upgrade torch."
        )
    if release > _NEWEST_TESTED:
        _warn_once(torch.__version__)


def prepare_for_exit() -> None:
    """`async_save` passes tensors to its process through a thread of `multiprocessing`, which starts on first use.

    Three releases of Python refuse that thread once the main module has ended, so there we use it beforehand.
    """
    if (3, 12) <= sys.version_info < (3, 12, 3):
        with contextlib.suppress(RuntimeError), open(os.devnull) as file:  # If it has ended, `async_save` raises too.
            os.close(DupFd(file.fileno()).detach())


@cache
def _warn_once(version: str) -> None:
    log.warning("The DCP backend is tested up to torch %d.%d, and this is %s.", *_NEWEST_TESTED, version)
