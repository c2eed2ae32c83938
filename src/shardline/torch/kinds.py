"""PyTorch's classes of distributed tensors, which take most of a second to import.

A program that has not imported one has no instance of it. So until it does, the name stands for a class without any.
Look a name up at each use, as `kinds.DTensor`.
"""

import sys
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from torch.distributed._shard.sharded_tensor import ShardedTensor as ShardedTensor
    from torch.distributed.tensor import DTensor as DTensor
    from torch.distributed.tensor import Replicate as Replicate
    from torch.distributed.tensor import Shard as Shard
    from torch.distributed.tensor.placement_types import _StridedShard

    StridedShard = _StridedShard
else:
    _HOMES = {
        "DTensor": ("torch.distributed.tensor", "DTensor"),
        "Replicate": ("torch.distributed.tensor", "Replicate"),
        "Shard": ("torch.distributed.tensor", "Shard"),
        "StridedShard": ("torch.distributed.tensor.placement_types", "_StridedShard"),
        "ShardedTensor": ("torch.distributed._shard.sharded_tensor", "ShardedTensor"),
    }

    class _Absent:
        pass

    def __getattr__(name: str) -> type:
        if name not in _HOMES:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        module, its_name = _HOMES[name]
        if (found := getattr(sys.modules.get(module), its_name, None)) is None:
            return _Absent
        globals()[name] = found
        return found
