"""Keeps torchdata's `nodes.Loader` from ignoring the state that it loads.

A fresh one begins a pass when it is asked for its state, and its next `iter` gives that pass whatever it has loaded
since. A restore must ask an object that has tensors to fill or no stored tree, and `dcp.load` asks every object.
"""

import sys
from functools import cache, wraps
from typing import Any


def let_loaders_be_asked() -> None:
    """The loader may lie anywhere within an object, so this changes its class."""
    if module := sys.modules.get("torchdata.nodes.loader"):
        _prefer_loaded_state(module.Loader)


@cache
def _prefer_loaded_state(kind: Any) -> None:
    @wraps(begin_pass := kind.__iter__)
    def begin_from_loaded_state(loader: Any) -> Any:
        if getattr(loader, "_next_iter_state_dict", None) is not None:
            loader._iter_for_state_dict = False
        return begin_pass(loader)

    kind.__iter__ = begin_from_loaded_state
