"""Stands in for Transformer Engine, which needs an accelerator. Its extra state has the forms of that library's."""

import contextlib
import dataclasses
import enum
import io
import pickle
import sys
from collections.abc import Iterator
from pathlib import Path
from types import ModuleType
from typing import Any, NamedTuple

import torch

RECIPES = "transformer_engine.common.recipe"


class _FormatHelper(NamedTuple):
    max_fwd: float
    max_bwd: float


class Format(enum.Enum):
    E4M3 = _FormatHelper(448, 448)
    HYBRID = _FormatHelper(448, 57344)


@dataclasses.dataclass
class DelayedScaling:
    margin: int = 0
    fp8_format: Format = Format.HYBRID


class Linear(torch.nn.Module):
    def __init__(self, extra: Any = None) -> None:
        super().__init__()
        self.extra, self.loaded = torch.empty(0, dtype=torch.uint8) if extra is None else extra, None

    def get_extra_state(self) -> Any:
        return self.extra

    def set_extra_state(self, state: Any) -> None:
        if isinstance(state, io.BytesIO):
            self.loaded = torch.load(io.BytesIO(state.getvalue()), weights_only=False)
        elif state.numel():
            self.loaded = pickle.loads(state.numpy().tobytes())


_NAMED: list[type] = [_FormatHelper, Format, DelayedScaling]
for _kind in _NAMED:
    _kind.__module__ = RECIPES
Linear.__module__ = "transformer_engine.pytorch.module.linear"


@contextlib.contextmanager
def imported() -> Iterator[None]:
    modules = {name: ModuleType(name) for name in ("transformer_engine", "transformer_engine.common", RECIPES)}
    vars(modules[RECIPES]).update({kind.__name__: kind for kind in _NAMED})
    sys.modules.update(modules)
    try:
        yield
    finally:
        for name in modules:
            del sys.modules[name]


@contextlib.contextmanager
def hidden() -> Iterator[None]:
    """A save within this checks nothing, like that of an earlier version or of a hostile program."""
    engine = sys.modules.pop("transformer_engine")
    try:
        yield
    finally:
        sys.modules["transformer_engine"] = engine


class Touch:
    """Whoever unpickles this makes a file."""

    def __init__(self, path: Path) -> None:
        self.path = path

    def __reduce__(self) -> tuple[Any, ...]:
        return open, (str(self.path), "w")


def fp8_state() -> dict[str, Any]:
    extra = {"num_gemms": 1, "fp8_checkpoint": True}
    return {"recipe": DelayedScaling(3), "scale_fwd": torch.arange(3.0), "extra_fp8_variables": extra}


def packed(state: object, form: str = "bytes") -> Any:
    if form in ("archive", "older archive"):
        torch.save(state, buffer := io.BytesIO(), _use_new_zipfile_serialization=form == "archive")
        return buffer
    return torch.frombuffer(bytearray(pickle.dumps(state)), dtype=torch.uint8 if form == "bytes" else torch.int8)
