"""Runs `shardline` with one function that raises for as long as a file exists.

python buggy.py MODULE:CLASS.METHOD FILE agent --store S --host H
"""

import importlib
import sys
from pathlib import Path
from typing import Any

from shardline.cli import main

module, _, name = sys.argv.pop(1).partition(":")
switch = Path(sys.argv.pop(1))
owner = getattr(importlib.import_module(f"shardline.{module}"), name.split(".")[0])
original = vars(owner)[name.split(".")[1]]


def buggy(*arguments: Any, **options: Any) -> Any:
    if switch.exists():
        raise RuntimeError("a planted bug")
    return getattr(original, "__func__", original)(*arguments, **options)


setattr(owner, name.split(".")[1], classmethod(buggy) if isinstance(original, classmethod) else buggy)
main()
