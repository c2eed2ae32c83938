"""Compares a restore with what `torch.save`, `torch.load` and `load_state_dict` would have done."""

import io
from collections import defaultdict, deque
from collections.abc import Mapping

import numpy as np
import torch
from torch.distributed.tensor import DTensor


def through_torch(value):
    torch.save(value, file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()), weights_only=False)


def portrait(value, seen=None):
    """All that a program could tell of a value: types, order, bytes, layout, and which parts are one object."""
    seen = {} if seen is None else seen
    if isinstance(value, torch.Tensor | np.ndarray | Mapping):
        if id(value) in seen:
            return "same as", seen[id(value)][0]
        seen[id(value)] = len(seen), value
    if isinstance(value, DTensor):
        return value.shape, value.placements, value.device_mesh.shape, portrait(value.to_local().detach())
    if isinstance(value, torch.Tensor):
        strides = [stride for stride, length in zip(value.stride(), value.shape, strict=True) if length > 1]
        return (
            type(value),
            value.dtype,
            value.shape,
            value.numel() and strides,
            value.requires_grad,
            repr(value.tolist()),
        )
    if isinstance(value, np.ndarray):
        return value.dtype, value.shape, np.isfortran(value), value.tobytes()
    if isinstance(value, Mapping):
        factory = value.default_factory if isinstance(value, defaultdict) else None
        return type(value), factory, [(repr(key), portrait(item, seen)) for key, item in value.items()]
    if isinstance(value, list | tuple | deque):
        return type(value), getattr(value, "maxlen", None), [portrait(item, seen) for item in value]
    return type(value), repr(value)


def resumes_as_in_torch(ckpt, number, build, steps=3):
    """`build()` gives a dict of Stateful objects, and a function that takes one step and returns what it has seen.

    The job resumes in fresh objects, and is also rolled back in ones that have gone further.
    """

    def trained(count):
        torch.manual_seed(count)
        state, step = build()
        for each in range(count):
            step(each)
        return state, step

    def states_of(state):
        return {name: each.state_dict() for name, each in state.items()}

    def going_on(state, step):
        torch.manual_seed(0)
        return [portrait(step(each)) for each in range(steps, steps + 3)], portrait(states_of(state))

    saved, _ = trained(steps)
    ckpt.commit(number, saved)
    for count in (0, steps + 2):
        ours, theirs = trained(count), trained(count)
        ckpt.restore(ours[0], number)
        for name, state in sorted(through_torch(states_of(saved)).items()):
            theirs[0][name].load_state_dict(state)
        assert going_on(*ours) == going_on(*theirs), f"in objects that had taken {count} steps"
