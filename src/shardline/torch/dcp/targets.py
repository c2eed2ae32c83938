"""The state that a `dcp.load` fills, as DCP sees it."""

import io
import logging
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain
from typing import Any

import numpy as np
import torch
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint._traverse import set_element

from shardline.torch.dcp.endings import frame_of
from shardline.torch.extra_state import (
    require_safe_extra_state,
)
from shardline.torch.tree import is_stateful

log = logging.getLogger("shardline")


def entries_to_load() -> list[tuple[str, Any]]:
    frame = frame_of("_load_state_dict")
    state = frame.f_locals.get("state_dict", {}) if frame else {}
    return [
        (f"{prefix}{key}", value)
        for prefix, branch in [("", state), *((f"{name}.", branch) for name, branch in branches_of("", state))]
        if not _is_one_value(branch)
        for key, value in (branch.items() if isinstance(branch, Mapping) else enumerate(branch))
    ]


def branches_of(prefix: str, parent: Any) -> Iterator[tuple[str, Any]]:
    """Yield every dict and list within `parent`, with its dotted name."""
    for key, value in parent.items() if isinstance(parent, Mapping) else enumerate(parent):
        if isinstance(value, Mapping | list):
            yield f"{prefix}{key}", value
            yield from branches_of(f"{prefix}{key}.", value)


def has_arrays(value: object) -> bool:
    """DCP asks for NumPy arrays and lists of them as values, though a Checkpointer stores them as tensors."""
    return _is_one_value(value) and any(isinstance(each, np.ndarray) for each in _flat(value))


def items_under(name: str, saved: Iterable[str]) -> dict[str, list[int]]:
    """Return the names in order, with their positions at each depth. Return none unless they are those of a list."""
    paths = {each: each.removeprefix(f"{name}.").split(".") for each in saved if each.startswith(f"{name}.")}
    if not all(part.isdecimal() for path in paths.values() for part in path):
        return {}
    items = {each: list(map(int, path)) for each, path in paths.items()}
    places = {tuple(path[: depth + 1]) for path in items.values() for depth in range(len(path))}
    has_gaps = any(last and (*outer, last - 1) not in places for *outer, last in places)
    return {} if has_gaps else dict(sorted(items.items(), key=lambda item: item[1]))


def nest_anew(planner: dcp.DefaultLoadPlanner, paths: Mapping[str, tuple[str | int, ...]]) -> None:
    """Move each entry of the planner's state to its path."""
    planner.mappings = {name: paths[name] for name in planner.state_dict}
    planner.original_state_dict.clear()
    for name, entry in planner.state_dict.items():
        set_element(planner.original_state_dict, paths[name], entry)


def load_value(planner: Any, item: dcp.ReadItem, value: object) -> None:
    """DCP's planner would put a value whose key is 3 under a new key "3", and leave the old value where it was."""
    require_safe_extra_state(item.dest_index.fqn, value)
    node, is_misplaced = getattr(planner, "original_state_dict", None), False
    for key in getattr(planner, "mappings", {}).get(item.dest_index.fqn, ()):
        if isinstance(node, Mapping) and key not in node:
            key, is_misplaced = next((each for each in node if str(each) == key), key), True
        try:
            parent, node = node, node[key]  # type: ignore[index]
        except (LookupError, TypeError):  # A planner of the program's own has its paths in another form.
            is_misplaced = False
            break
    if is_misplaced:
        parent[key] = value  # type: ignore[index]
    else:
        torch.save(value, buffer := io.BytesIO())  # Planners expect a pickle. This one is made from a plain value.
        planner.load_bytes(item, io.BytesIO(buffer.getvalue()))


def warn_of_unasked(names: Iterable[str]) -> None:
    """A dict may ask for any subset, but an object that gets only a part of what it saved does not go on as it was."""
    state = frame.f_locals.get("state_dict", {}) if (frame := frame_of("load")) else {}
    objects = tuple(f"{key}." for key, value in state.items() if is_stateful(value))
    if lost := [name for name in names if name.startswith(objects)]:
        log.warning(
            "%r and %d more were saved, but are not loaded, since their object's `state_dict()` lacks them on every "
            "rank. `shardline.torch.Checkpointer` gives an object all that it has saved.",
            min(lost),
            len(lost) - 1,
        )


def _is_one_value(value: object) -> bool:
    """As DCP decides."""
    return not any(isinstance(each, torch.Tensor | Mapping) for each in _flat(value))


def _flat(value: object) -> Iterator[object]:
    return chain.from_iterable(map(_flat, value)) if isinstance(value, list) else iter([value])
