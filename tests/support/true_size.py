"""Layouts of real trainers at about 5 TB, and all the planning of their saves and restores, with no payload."""

import asyncio
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property
from types import SimpleNamespace
from typing import Any, NamedTuple
from unittest.mock import Mock

import msgspec
import numpy as np

from shardline.agent.restore.sources import BlockFetcher
from shardline.format.lookup import Lookup
from shardline.format.manifest import build_index
from shardline.format.records import SaveId
from shardline.format.segments import Segment
from shardline.limits import SECTION_BYTES
from shardline.plan.boxes import Ints, Tensor
from shardline.plan.layout import Holdings, Layout, packing_order
from shardline.plan.ranges import boxes_of_range
from shardline.plan.restore.fetches import Fetch
from shardline.plan.restore.overlaps import Overlaps
from shardline.plan.save import plan_save, segment_starts
from shardline.protocol import restore_api

RANKS_PER_HOST, TP, WORDS = 8, 8, 128256
_STATES = [("weight", "bfloat16", 2), ("master", "float32", 4), ("mean", "float32", 4), ("variance", "float32", 4)]


class Weight(NamedTuple):
    name: str
    shape: tuple[int, int]
    tp_axis: int
    layer: int


@dataclass(frozen=True)
class Llama:
    """Its weights, with Adam's three states for each."""

    layers: int
    width: int
    hidden: int
    keys: int

    @cached_property
    def weights(self) -> list[Weight]:
        square, keys, up = (self.width, self.width), (self.keys, self.width), (self.hidden, self.width)
        layer = {"q": square, "k": keys, "v": keys, "o": square, "gate": up, "up": up, "down": up[::-1]}
        return [
            Weight("embedding", (WORDS, self.width), 0, 0),
            *(
                Weight(f"layer{number}.{name}", shape, int(name in ("o", "down")), number)
                for number in range(self.layers)
                for name, shape in layer.items()
            ),
            Weight("head", (WORDS, self.width), 0, self.layers - 1),
        ]

    @cached_property
    def tensors(self) -> list[Tensor]:
        return [Tensor(f"{state}.{w.name}", dtype, w.shape) for state, dtype, _ in _STATES for w in self.weights]

    @cached_property
    def _shapes_and_axes(self) -> Ints:
        return np.array([(*weight.shape, weight.tp_axis) for weight in self.weights])

    def cut(self, *cuts: tuple[int | None, int, int]) -> tuple[Ints, Ints]:
        """Cut every weight as `torch.chunk` does. A cut is an axis, or None for that of TP, a part, and the parts."""
        hi, tp_axes = self._shapes_and_axes[:, :2].copy(), self._shapes_and_axes[:, 2]
        lo = np.zeros_like(hi)
        for axis, part, parts in cuts:
            side = np.arange(len(hi)), tp_axes if axis is None else axis
            step = -((lo[side] - hi[side]) // parts)
            lo[side] = np.minimum(lo[side] + part * step, hi[side])
            hi[side] = np.minimum(lo[side] + step, hi[side])
        return lo, hi

    def all_states(self, rank: int, lo: Ints, hi: Ints) -> Ints:
        itemsizes = np.repeat([itemsize for *_, itemsize in _STATES], len(lo))
        sides, rest = np.tile(np.hstack([lo, hi]), (len(_STATES), 1)), np.tile([rank, 0, 1, 0], (len(itemsizes), 1))
        return np.column_stack([np.arange(len(itemsizes)), sides, itemsizes, rest])

    def layout(self, rows: Ints) -> Layout:
        rows = rows[(rows[:, 3:5] > rows[:, 1:3]).all(axis=1)]
        return Layout(self.tensors, Holdings(rows[:, 0], rows[:, 1:3], rows[:, 3:5], *rows[:, 5:].T))


Split = Callable[[Llama, int, int], Ints]
"""Given a rank and the world size, the rows of that rank's `Holdings`."""


def fsdp(model: Llama, rank: int, ranks: int) -> Ints:
    return model.all_states(rank, *model.cut((0, rank, ranks)))


def columns(model: Llama, rank: int, ranks: int) -> Ints:
    return model.all_states(rank, *model.cut((1, rank, ranks)))


def fsdp_tp(model: Llama, rank: int, ranks: int) -> Ints:
    return model.all_states(rank, *model.cut((None, rank % TP, TP), (0, rank // TP, ranks // TP)))


def hsdp(model: Llama, rank: int, ranks: int) -> Ints:
    return fsdp(model, rank % 512, 512)


def tp_pp_zero(stages: int) -> Split:
    """The weights are declared replicas. The optimizer's state is one flat buffer, cut among the copies."""

    def rows(model: Llama, rank: int, ranks: int) -> Iterator[tuple[int, ...]]:
        copies = ranks // TP // stages
        stage, copy = divmod(rank // TP, copies)
        lows, highs = (each.tolist() for each in model.cut((None, rank % TP, TP)))
        own = [n for n, weight in enumerate(model.weights) if weight.layer * stages // model.layers == stage]
        shapes = [(highs[n][0] - lows[n][0], highs[n][1] - lows[n][1]) for n in own]
        start, stop = (sum(map(math.prod, shapes)) * each // copies for each in (copy, copy + 1))
        for n, shape in zip(own, shapes, strict=True):
            yield n, *lows[n], *highs[n], 2, rank, copy, copies, 0
            for offset, sides in boxes_of_range(shape, max(start, 0), min(stop, math.prod(shape))):
                lo = np.add(lows[n], offset)
                yield from ((state * len(lows) + n, *lo, *lo + sides, 4, rank, 0, 1, 0) for state in (1, 2, 3))
            start, stop = start - math.prod(shape), stop - math.prod(shape)

    return lambda model, rank, ranks: np.array(list(rows(model, rank, ranks)), np.int64)


def ranks_of(host: int) -> range:
    return range(host * RANKS_PER_HOST, (host + 1) * RANKS_PER_HOST)


class Saved:
    def __init__(self, model: Llama, split: Split, ranks: int) -> None:
        def layout_of(host: int) -> Layout:
            whole = model.layout(np.vstack([split(model, rank, ranks) for rank in ranks_of(host)]))
            return Layout(whole.tensors, whole.boxes[packing_order(whole)])

        self.plan = plan_save(map(layout_of, range(ranks // RANKS_PER_HOST)))
        self.index = build_index(self.plan.tensors, self.plan.chunks)
        self.placements, section = restore_api.Placements([], []), 0
        for share in self.plan.assignments:
            for start in (starts := segment_starts(share.size)):
                segment = Segment(len(self.placements.placements), min(starts.step, share.size - start), 8, 2)
                self.placements.placements.append(
                    restore_api.Placement(segment, [(n, f"node-{n}:7000") for n in range(10)])
                )
                self.placements.first_sections.append(section + start // SECTION_BYTES)
            section += -(-share.size // SECTION_BYTES)

    def look_up(self, readers: list[Layout]) -> tuple[Lookup, Overlaps]:
        root, pages = self.index.root, self.index.pages
        lookup = Lookup(root, readers)
        keys = lookup.keys({number: pages[number] for number in lookup.tensor_pages()})
        overlaps = lookup.overlaps([pages[number] for number in root.pages_of_keys(keys)])
        assert not lookup.errors
        return lookup, overlaps

    def fetches(
        self, demand: restore_api.Demand, overlaps: Overlaps, owners: restore_api.Owners
    ) -> tuple[BlockFetcher, list[Fetch]]:
        async def call(request: object, kind: type, held_seconds: float = 0) -> object:
            if isinstance(request, restore_api.GetPages):
                segments = (each.segment for each in self.placements.placements)
                page = msgspec.msgpack.encode(dict(zip(self.placements.first_sections, segments, strict=True)))
                return restore_api.Pages([page] * len(request.numbers))
            return owners if kind is restore_api.Owners else self.placements

        context: Any = SimpleNamespace(leader=SimpleNamespace(call=call), peer_address=demand.address)
        context.peer_server = Mock()
        fetcher = BlockFetcher(context, SaveId("run", 1), overlaps, 600)
        return fetcher, asyncio.run(fetcher.plan(demand.restore, [], lambda: None))
