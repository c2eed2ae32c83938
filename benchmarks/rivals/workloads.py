"""The states of ratios.py, each with the layout that writes it and the one that reads it."""

import math
from typing import Any, NamedTuple

import numpy as np
import torch
import torch.distributed as dist
from torch.distributed import tensor as dtensor
from torch.distributed.tensor._utils import compute_local_shape_and_global_offset

Shapes = dict[str, tuple[int, ...]]
_ROWS, _COLUMNS, _ALIKE = dtensor.Shard(0), dtensor.Shard(1), dtensor.Replicate()


class Layout(NamedTuple):
    mesh: tuple[int, ...]
    placements: list[Any] | None
    """None stands for the parameters of a `DistributedDataParallel`."""


class Workload(NamedTuple):
    shapes: Shapes
    writers: Layout
    readers: Layout

    @property
    def unique_bytes(self) -> int:
        return 4 * sum(map(math.prod, self.shapes.values()))


def workloads(scale: float, ranks: int) -> dict[str, Workload]:
    """`ranks` write, and three quarters as many read."""
    fewer, side = ranks * 3 // 4, math.isqrt(ranks)
    writers, readers = Layout((ranks,), [_ROWS]), Layout((fewer,), [_ROWS])
    replicas = (Layout(mesh, [_ALIKE, _ROWS]) for mesh in ((ranks // side, side), (fewer // 2, 2)))
    small = {f"e{number // 3}.w{number % 3}": (96, 128) for number in range(max(1, int(3000 * scale)))}
    return {
        "fsdp": Workload(_llama(2048, 5, scale), writers, readers),
        "hsdp": Workload(_llama(2048, 5, scale), *replicas),
        "ddp": Workload(_llama(1024, 9, scale), Layout((ranks,), None), Layout((fewer,), None)),
        "columns": Workload(_llama(2048, 5, scale), writers, Layout((fewer,), [_COLUMNS])),
        "many": Workload(small, writers, readers),
        "uneven": Workload(_uneven(scale), writers, readers),
    }


def _llama(width: int, layers: int, scale: float) -> Shapes:
    """Weights and two moments. Below one layer, the width shrinks."""
    width = width if layers * scale >= 1 else max(32, int(width * math.sqrt(layers * scale)) // 32 * 32)
    shapes, inner = {"embed": (32000, width)} if scale >= 1 else {}, width * 7 // 2
    block = {"q": (width, width), "k": (width // 4, width), "v": (width // 4, width), "o": (width, width)}
    block |= {"up": (inner, width), "gate": (inner, width), "down": (width, inner), "n1": (width,), "n2": (width,)}
    for layer in range(max(1, round(layers * scale))):
        shapes |= {f"layer{layer}.{name}": shape for name, shape in block.items()}
    return {f"{name}.{kind}": shape for name, shape in shapes.items() for kind in ("weight", "mean", "variance")}


def _uneven(scale: float) -> Shapes:
    sizes = np.exp(np.random.default_rng(7).uniform(2, 8.3, (int(750 * scale), 2))).astype(int) | 1
    return {"table": (int(500_001 * scale), 257)} | {f"t{n}": (a, b) for n, (a, b) in enumerate(sizes.tolist())}


class Tensors:
    """One rank's share. Each word depends on the step, the tensor and the global position alone."""

    def __init__(self, shapes: Shapes, layout: Layout) -> None:
        mesh = dist.init_device_mesh("cpu", layout.mesh)
        self.flat: dict[str, Any] = {}
        """What DCP is given."""
        self.views, self._keys = [], []
        for number, (name, shape) in enumerate(shapes.items()):
            if layout.placements is None:
                local, offset = torch.zeros(shape), (0,) * len(shape)
                self.flat[name] = torch.nn.Parameter(local, requires_grad=False)
            else:
                where = [_ROWS if each == _COLUMNS and len(shape) == 1 else each for each in layout.placements]
                size, offset = compute_local_shape_and_global_offset(shape, mesh, where)
                local, stride = torch.zeros(size), torch.empty(shape, device="meta").stride()
                self.flat[name] = dtensor.DTensor.from_local(local, mesh, where, shape=torch.Size(shape), stride=stride)
            random = np.random.default_rng(number)
            keys = [
                random.integers(1 << 32, size=whole, dtype=np.uint32)[start : start + size]
                for whole, start, size in zip(shape, offset, local.shape, strict=True)
            ]
            rows, columns = [np.zeros(1, np.uint32), *keys][-2:]
            self.views.append(local.numpy().view(np.uint32).reshape(len(rows), len(columns)))
            self._keys.append((rows, columns))
        self.ours = self.flat if layout.placements else {"model": _in_ddp(list(self.flat.values()))}
        """What Shardline is given."""

    def fill(self, step: int) -> None:
        for view, (rows, columns) in zip(self.views, self._keys, strict=True):
            np.add((rows + np.uint32(step * 7919))[:, None], columns, out=view)

    def check(self, step: int) -> None:
        for name, view, (rows, columns) in zip(self.flat, self.views, self._keys, strict=True):
            for at in range(0, len(rows), 256):
                wanted = (rows[at : at + 256] + np.uint32(step * 7919))[:, None] + columns
                if not np.array_equal(view[at : at + 256], wanted):
                    raise RuntimeError(f"Rank {dist.get_rank()} restored wrong bytes in {name}.")


def _in_ddp(parameters: list[torch.nn.Parameter]) -> torch.nn.Module:
    """Only the smallest is trained, so that DDP's buckets of gradients take no memory."""
    min(parameters, key=torch.numel).requires_grad = True
    return torch.nn.parallel.DistributedDataParallel(torch.nn.ParameterList(parameters), init_sync=False)
