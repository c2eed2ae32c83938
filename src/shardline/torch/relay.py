"""A restore in which each replica reads only its part of a DTensor, and gets the rest over the process group."""

from collections import defaultdict
from typing import NamedTuple

import torch
import torch.distributed as dist
from torch.distributed.tensor import DTensor

from shardline.limits import MIB
from shardline.torch.tensors import Sharder, bytes_of, data_of
from shardline.torch.tree import Template
from shardline.worker import Shard

_PART_BYTES = 32 * MIB
"""Larger tensors are cut by rows, so that one embedding does not fall to one replica."""


class _Part(NamedTuple):
    rows: torch.Tensor
    group: dist.ProcessGroup
    reader: int


class Relay:
    """Narrows the template to this rank's parts, until `complete`. Replicas hold the same boxes, and deal alike."""

    def __init__(self, template: Template, sharder: Sharder) -> None:
        self._template, self._whole = template, {name: template.flat[name] for name in template.dtensors}
        self._parts: list[_Part] = []
        self._loads: defaultdict[dist.ProcessGroup, defaultdict[int, int]] = defaultdict(lambda: defaultdict(int))
        for name, tensor in sorted(template.dtensors.items()):
            placing, local = sharder.placing(name, tensor), tensor._local_tensor
            is_simple = type(local) is torch.Tensor and local.ndim > 0 and local.numel() > 0 and local.is_contiguous()
            if placing and placing.replicas > 1 and len(placing.boxes) == 1 and is_simple:
                template.flat[name] = self._deal(name, tensor, placing.boxes[0][0])

    def complete(self) -> None:
        sends = [
            dist.broadcast(bytes_of(rows), group_src=reader, group=group, async_op=True)
            for rows, group, reader in self._parts
        ]
        for send in sends:
            send.wait()
        self._template.flat |= self._whole

    def _deal(self, name: str, tensor: DTensor, offset: tuple[int, ...]) -> list[Shard]:
        mesh, local = tensor.device_mesh, tensor._local_tensor
        # If it is replicated along several axes of the mesh, the agents share along the others.
        axis = max((axis for axis, each in enumerate(tensor.placements) if each.is_replicate()), key=mesh.size)
        group = mesh.get_group(axis)
        loads, step, mine = self._loads[group], max(1, _PART_BYTES * len(local) // local.nbytes), []
        for first in range(0, len(local), step):
            rows, reader = local[first : first + step], min(range(group.size()), key=loads.__getitem__)
            loads[reader] += rows.nbytes
            self._parts.append(_Part(rows, group, reader))
            if reader == group.rank():
                mine.append(Shard(data_of(name, rows), tuple(tensor.shape), (offset[0] + first, *offset[1:])))
        return mine
