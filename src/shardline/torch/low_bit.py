"""The moments of torchao's low-bit optimizers, which are stored as the plain tensors that they are made of.

Such a moment has `codes` for its items in C order, a `scale` for each block of items, and perhaps a `qmap` that says
what the codes mean. A rank that holds a range of the moment's rows holds the same share of its codes and scales.
"""

from typing import Any, NamedTuple

import torch

from shardline import InvalidInputError
from shardline.torch import kinds
from shardline.torch.placements import Placing


class LowBitPart(NamedTuple):
    moment: torch.Tensor
    attribute: str
    local: torch.Tensor

    def place(self, name: str, placing: Placing) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """Return the part's global shape and this rank's offset in it, given the placing of the moment."""
        (all_rows, *row_shape), (length, *rest) = placing.global_shape, self.local.shape
        rows, first_row = placing.local_shape[0], placing.boxes[0][0][0]
        is_range = len(placing.boxes) == 1 and list(placing.local_shape[1:]) == row_shape
        if not is_range or length * all_rows % rows or length * first_row % rows:
            raise _blocks_are_cut(name)
        return (length * all_rows // rows, *rest), (length * first_row // rows, *[0] * len(rest))


def is_low_bit(tensor: torch.Tensor) -> bool:
    return type(_local(tensor)).__module__.startswith("torchao.optim.")


def low_bit_parts(moment: torch.Tensor) -> list[LowBitPart]:
    local = _local(moment)
    return [LowBitPart(moment, each, getattr(local, each)) for each in local.__tensor_flatten__()[0]]


def blank_low_bit(name: str, optimizer: Any, parameter: torch.Tensor, key: str) -> torch.Tensor | None:
    """Return a moment to restore into, or None if this is not one of torchao's optimizers.

    The optimizer's own `_new_buffer` would not do. It leaves small shards unquantized, and a shard may have become
    small because the job has grown.
    """
    if not hasattr(optimizer, "_subclass_zeros"):
        inner = getattr(optimizer, "optimizer", None)  # Accelerate wraps every optimizer.
        return blank_low_bit(name, inner, parameter, key) if isinstance(inner, torch.optim.Optimizer) else None
    local = _local(parameter)
    if not local.numel() or local.numel() % optimizer.block_size:
        raise _blocks_are_cut(name)
    moment: torch.Tensor = optimizer._subclass_zeros(local, key == "exp_avg", optimizer.block_size)
    if isinstance(parameter, kinds.DTensor):
        mesh, placements = parameter.device_mesh, parameter.placements
        moment = kinds.DTensor.from_local(moment, mesh, placements, shape=parameter.shape, stride=parameter.stride())
    return moment.to(parameter.device)


def _local(tensor: torch.Tensor) -> Any:
    return tensor._local_tensor if type(tensor) is kinds.DTensor else tensor


def _blocks_are_cut(name: str) -> InvalidInputError:
    return InvalidInputError(
        f"{name!r} belongs to a low-bit optimizer, which quantizes blocks of consecutive items. Each rank must hold "
        "one range of the parameter's rows that is a whole number of blocks, and this rank does not."
    )
