"""The releases of PyTorch that the DCP backend works with. It relies on more of DCP than DCP's documents promise."""

import logging
from functools import cache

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


@cache
def _warn_once(version: str) -> None:
    log.warning("The DCP backend is tested up to torch %d.%d, and this is %s.", *_NEWEST_TESTED, version)
