"""Gives each gloo group one thread. Run as a program, it then runs another: one_gloo_thread.py SCRIPT [ARGUMENT...]

In PyTorch 2.13, a group's two threads assign to one string with no lock, in `runLoop`, which can corrupt the heap.
"""

import runpy
import sys
from pathlib import Path
from typing import Any

from torch.distributed import ProcessGroupGloo

_init: Any = ProcessGroupGloo.__init__


def _init_with_one_thread(self: Any, store: Any, rank: int, size: int, timeout: Any) -> None:
    options: Any = ProcessGroupGloo._Options()  # type: ignore[attr-defined]
    options._devices, options._threads, options._timeout = [ProcessGroupGloo.create_device(interface="lo")], 1, timeout
    _init(self, store, rank, size, options)


def use_one_gloo_thread() -> None:
    """Call this before the first process group is made."""
    setattr(ProcessGroupGloo, "__init__", _init_with_one_thread)  # noqa: B010


if __name__ == "__main__":
    use_one_gloo_thread()
    del sys.argv[0]
    sys.path[0] = str(Path(sys.argv[0]).parent)
    runpy.run_path(sys.argv[0], run_name="__main__")
