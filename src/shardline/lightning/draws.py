"""The random generators from which loaders may draw their order, with their states as plain values."""

import contextlib
import random
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch

Draws = dict[str, Any]
"""The states of some generators, by name."""

_PARTS = "sampler", "batch_sampler", "dataset", "_sampler", "generator"
"""Where torch's and Lightning's loaders and samplers keep each other."""


class Generators:
    def __init__(self, loaders: list[Any]) -> None:
        self.own: dict[str, torch.Generator] = {}
        """Those of the loaders. The others are global, and so the program's."""
        parts, seen = [(str(number), each) for number, each in enumerate(loaders)], {id(torch.default_generator)}
        for name, part in parts:
            if id(part) not in seen:
                seen.add(id(part))
                if isinstance(part, torch.Generator):
                    self.own[name] = part
                held = getattr(part, "__dict__", {})
                parts += [(f"{name}.{key}", held[key]) for key in _PARTS if key in held]
        self._of_torch = self.own | {"torch": torch.default_generator}

    def states(self, names: Iterable[str] | None = None) -> Draws:
        return {name: self._state(name) for name in ([*self._of_torch, "python", "numpy"] if names is None else names)}

    def set(self, draws: Draws) -> None:
        for name, state in draws.items():
            if name == "python":
                random.setstate(state)
            elif name == "numpy":
                np.random.set_state(state)
            elif name in self._of_torch:
                self._of_torch[name].set_state(torch.frombuffer(bytearray(state), dtype=torch.uint8))

    @contextlib.contextmanager
    def watched(self) -> Iterator[Draws]:
        """Afterwards the result has the former state of each generator from which the block has drawn."""
        before, drawn = self.states(), Draws()
        try:
            yield drawn
        finally:
            drawn.update({name: before[name] for name, state in self.states().items() if state != before[name]})

    @contextlib.contextmanager
    def borrowed(self) -> Iterator[Draws]:
        """As `watched`, and the generators are then put back."""
        drawn = Draws()
        try:
            with self.watched() as drawn:
                yield drawn
        finally:
            self.set(drawn)

    def _state(self, name: str) -> Any:
        if name == "python":
            return random.getstate()
        if name == "numpy":
            return _with_lists(np.random.get_state(legacy=False))
        return self._of_torch[name].get_state().numpy().tobytes()


def _with_lists(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _with_lists(each) for key, each in value.items()}
    return value.tolist() if isinstance(value, np.ndarray) else value
