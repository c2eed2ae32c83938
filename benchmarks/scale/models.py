"""The states that the ranks hold, as layouts at their real sizes, or narrowed so that their bytes fit."""

import math
import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from enum import StrEnum
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from shardline.bench import workload
from shardline.bench.rank import optimizer_entries
from shardline.format.tables import pack_layout
from shardline.plan.boxes import PER_RANK, VALUE, Ints, Tensor, shapes_of, starts_of
from shardline.plan.layout import Holdings, Layout

_STATES = (("model", "bfloat16"), ("master", "float32"), ("exp_avg", "float32"), ("exp_avg_sq", "float32"))
_ITEMSIZES = {"bfloat16": 2, "float32": 4, VALUE: 9, PER_RANK: 8192}
_LAYERS, _STAGES, _WIDTH, _WORDS = 64, 8, 7168, 163_840
_BYTES_PER_NAME = 39e12 / 660_000
_HIDDEN = (1536, 2048, 2560, 3072)
"""Of the experts, by layer in turn."""
_DENSE = {
    "attention.q_down": (1536, _WIDTH),
    "attention.q_up": (12288, 1536),
    "attention.kv_down": (576, _WIDTH),
    "attention.kv_up": (16384, 512),
    "attention.out": (_WIDTH, 8192),
    "attention.norm": (_WIDTH,),
    "mlp.norm": (_WIDTH,),
    "mlp.router": (1024, _WIDTH),
    "mlp.shared.gate": (2048, _WIDTH),
    "mlp.shared.up": (2048, _WIDTH),
    "mlp.shared.down": (_WIDTH, 2048),
}


class Kind(StrEnum):
    MOE = "moe"
    """Eight pipeline stages. Weights are declared replicas, and their copies cut the optimizer's state as ZeRO does."""
    FSDP = "fsdp"
    """Every rank has some rows of every tensor."""
    TORCHTITAN = "torchtitan"
    """Likewise, with the 14,400 names of its 405B model, most of which are tiny and on every rank."""


class RankState(NamedTuple):
    layout: bytes
    fingerprints: Ints

    def samples(self, step: int) -> bytes:
        """Copies of a box agree, and all else differs, from step to step too."""
        return (self.fingerprints * (2 * step + 1)).tobytes()


class _Tensors:
    def __init__(self, tensors: list[Tensor]) -> None:
        self.tensors, self.shapes = tensors, shapes_of(tensors, 2)
        self.itemsizes = np.array([_ITEMSIZES[each.dtype] for each in tensors], np.int64)
        self.hashes = np.array([zlib.crc32(each.name.encode()) for each in tensors], np.int64)


class _Held(NamedTuple):
    """The rows from `start` to before `stop` of some tensors."""

    among: _Tensors
    numbers: Ints
    start: Ints
    stop: Ints
    replica: int = 0
    replicas: int = 1


@dataclass(frozen=True)
class Model:
    kind: Kind
    names: int
    writers: int

    def state_of(self, rank: int, ranks: int) -> RankState:
        held = self.experts(rank, ranks) if self.kind is Kind.MOE else self._slices(rank, ranks)
        held.append(_whole(_tiny_entries(self.kind)))
        if ranks == self.writers:
            generator = _Tensors([Tensor("rng", PER_RANK, (ranks,))])
            held.append(_Held(generator, np.array([0]), np.array([rank]), np.array([rank + 1])))
        return _state_of(held, rank)

    def _slices(self, rank: int, ranks: int) -> list[_Held]:
        rows = (sharded := _sharded(self.kind, self.names, self.writers)).shapes[:, 0]
        return [_Held(sharded, np.arange(len(rows)), rows * rank // ranks, rows * (rank + 1) // ranks)]

    def experts(self, rank: int, ranks: int) -> list[_Held]:
        """16,384 ranks split a layer's experts 64 ways, 12,288 do so 48 ways, and 24,576 do so 96 ways."""
        stages = math.gcd(ranks, _STAGES)
        stage, place = divmod(rank, width := ranks // stages)
        copies = max(each for each in range(1, math.isqrt(width) + 1) if width % each == 0 and each <= 32)
        copy, share = divmod(place, ways := width // copies)
        experts = max(1, round(self.names / (_LAYERS * len(_STATES) * 3) - len(_DENSE) / 3))
        layers = range(_LAYERS * stage // stages, _LAYERS * (stage + 1) // stages)
        own = _expert_tensors(layers, range(experts * share // ways, experts * (share + 1) // ways))
        return [*_as_zero_does(own, copy, copies), *_as_zero_does(_dense_tensors(layers), place, width)]


@dataclass(frozen=True)
class NarrowExperts(workload.Workload):
    """The mixture of experts with all its names and rows, and only as many columns as make about `size` bytes."""

    names: int = 660_000

    def pieces(self, layout: workload.WorkloadLayout, rank: int) -> Iterator[workload.WeightPiece]:
        scale = self.size / (self.names * _BYTES_PER_NAME)
        for among, *boxes, replica, replicas in Model(Kind.MOE, self.names, self.writers).experts(rank, layout.workers):
            for number, start, stop in np.column_stack(boxes).tolist():
                if stop > start:
                    rows, columns = among.shapes[number].tolist()
                    width, name = max(1, round(columns * scale)), among.tensors[number].name
                    box = (rows, width), (start, 0), (stop - start, width)
                    yield workload.WeightPiece(name, int(among.itemsizes[number]), *box, replica, replicas)


def _with_states(shapes: dict[str, tuple[int, ...]]) -> _Tensors:
    return _Tensors([Tensor(f"{state}.{name}", dtype, shapes[name]) for state, dtype in _STATES for name in shapes])


@lru_cache(128)
def _expert_tensors(layers: range, experts: range) -> _Tensors:
    shapes: dict[str, tuple[int, ...]] = {}
    for layer in layers:
        up = _HIDDEN[layer % len(_HIDDEN)], _WIDTH
        for expert in experts:
            prefix = f"layers.{layer}.mlp.experts.{expert}"
            shapes |= {f"{prefix}.gate.weight": up, f"{prefix}.up.weight": up, f"{prefix}.down.weight": up[::-1]}
    return _with_states(shapes)


@lru_cache
def _dense_tensors(layers: range) -> _Tensors:
    """These are hot: every rank of a stage wants them."""
    shapes = {f"layers.{layer}.{name}.weight": shape for layer in layers for name, shape in _DENSE.items()}
    ends = {"embedding.weight": 0, "head.weight": _LAYERS - 1}
    return _with_states(shapes | {name: (_WORDS, _WIDTH) for name, layer in ends.items() if layer in layers})


@lru_cache
def _sharded(kind: Kind, names: int, writers: int) -> _Tensors:
    if kind is Kind.FSDP:  # a rank has 2.4 GB
        shape = 3 * writers, 200_000_000 // names
        return _Tensors([Tensor(f"model.layers.{number}.weight", "float32", shape) for number in range(names)])
    pieces = workload.Workload(workload.Model.TORCHTITAN, 5 * 10**12, 2048).pieces(workload.WorkloadLayout(1), 0)
    dtypes = {2: "bfloat16", 4: "float32"}
    return _Tensors([Tensor(each.name, dtypes[each.item_bytes], each.global_shape) for each in pieces])


@lru_cache
def _tiny_entries(kind: Kind) -> _Tensors:
    entries = optimizer_entries(0) if kind is Kind.TORCHTITAN else {"step": 0, "lr": 0.0, "tokens": 0}
    dtypes = {name: "float32" if isinstance(value, np.ndarray) else VALUE for name, value in entries.items()}
    return _Tensors([Tensor(name, dtype, ()) for name, dtype in dtypes.items()])


def _whole(tensors: _Tensors, count: int | None = None, replica: int = 0, replicas: int = 1) -> _Held:
    rows = tensors.shapes[:count, 0]
    return _Held(tensors, np.arange(len(rows)), rows * 0, rows, replica, replicas)


def _as_zero_does(tensors: _Tensors, copy: int, copies: int) -> list[_Held]:
    weights = _whole(tensors, count := len(tensors.tensors) // len(_STATES), copy, copies)
    rows, columns = tensors.shapes[:count].T
    edges = ((rows @ columns) * each // copies - starts_of(rows * columns) for each in (copy, copy + 1))
    start, stop = (np.clip(each // columns, 0, rows) for each in edges)
    return [weights, *(_Held(tensors, weights.numbers + n * count, start, stop) for n in range(1, len(_STATES)))]


def _state_of(held: list[_Held], rank: int) -> RankState:
    tensors, tables = list[Tensor](), []
    for among, numbers, start, stop, replica, replicas in held:
        numbers, start, stop = (each[stop > start] for each in (numbers, start, stop))
        tensors += map(among.tensors.__getitem__, numbers.tolist())
        lo, hi = np.column_stack([start, zero := start * 0]), np.column_stack([stop, among.shapes[numbers, 1]])
        others = among.itemsizes[numbers], zero + rank, zero + replica, zero + replicas, zero
        tables.append(Holdings(among.hashes[numbers], lo, hi, *others))
    order = sorted(range(len(tensors)), key=[each.name for each in tensors].__getitem__)
    boxes = Holdings.concatenate(tables)[np.array(order)]
    fingerprints = (boxes.tensor + (boxes.lo[:, 0] << 32)) * 0x1E3779B97F4A7C15
    boxes.tensor[:] = np.arange(len(boxes))
    return RankState(pack_layout(Layout([tensors[each] for each in order], boxes)), fingerprints)
