"""Small tensors and values that many ranks hold whole, described once for all those ranks.

A trainer may have 11,000 of them on each of 2,048 ranks. A row for every copy would cost the leader gigabytes. So an
agent gathers them into bundles, and hosts that hold the same ones make the same bundles. The leader plans each distinct
bundle once, and only compares the fingerprints of its other copies.
"""

import zlib
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from shardline.errors import DataLossError
from shardline.limits import SMALL_COPY_BYTES
from shardline.plan.boxes import Ints, Mask, Tensor, shapes_of
from shardline.plan.layout import Holdings, Layout, sizes_of

_MEAN_BUNDLE_LENGTH = 256

Deviations = Mapping[int, Mapping[int, bytes]]
"""By the number of a host's bundle and by rank, the fingerprints that differ from those of the bundle's first rank."""


class Contents(msgspec.Struct, array_like=True, eq=False):
    """The leader reads equal bytes into one object, so it can tell equal contents by their identity."""

    tensors: list[Tensor]
    itemsizes: list[int]


class Bundle(NamedTuple):
    ranks: list[int]
    """Each of these ranks of one host holds all of the contents."""
    contents: Contents


@dataclass(frozen=True)
class BundledLayout(Layout):
    """A host's rows are its boxes, followed by the contents of its bundles as their first ranks hold them."""

    bundles: Sequence[Bundle] = ()


def bundle_up(host: Layout) -> tuple[BundledLayout, Ints, list[Ints]]:
    """Also return the rows that stay boxes, and for each bundle a matrix with a line of rows for each of its ranks."""
    boxes = host.boxes
    is_bundled = (boxes.hi - boxes.lo == shapes_of(host.tensors, boxes.dimensions)[boxes.tensor]).all(axis=1)
    is_bundled &= (sizes_of(boxes) < SMALL_COPY_BYTES) & (boxes.replicas == 1) & (boxes.may_differ == 0)
    small, ranks = np.flatnonzero(is_bundled), boxes.rank.tolist()
    copies: defaultdict[tuple[int, int], list[int]] = defaultdict(list)
    for row, number, itemsize in np.column_stack([small, boxes.tensor[small], boxes.itemsize[small]]).tolist():
        copies[number, itemsize].append(row)
    alike: defaultdict[tuple[str, tuple[int, ...]], list[tuple[str, list[int]]]] = defaultdict(list)
    for (number, _), rows in copies.items():
        alike[host.tensors[number].dtype, tuple(ranks[row] for row in rows)].append((host.tensors[number].name, rows))

    bundles, matrices = [], []
    for (_, holders), members in sorted(alike.items()):
        names, rows_by_name = zip(*sorted(members), strict=True)
        # The names choose the cuts, so a name that only this host has changes one bundle and leaves the others equal.
        cuts = [at for at, name in enumerate(names) if at and zlib.crc32(name.encode()) % _MEAN_BUNDLE_LENGTH == 0]
        for matrix in np.split(np.array(rows_by_name).T, cuts, axis=1):
            tensors = [host.tensors[number] for number in boxes.tensor[matrix[0]].tolist()]
            bundles.append(Bundle(list(holders), Contents(tensors, boxes.itemsize[matrix[0]].tolist())))
            matrices.append(matrix)

    rest, is_listed = boxes[~is_bundled], np.ones(len(host.tensors), np.bool_)
    is_listed[boxes.tensor[is_bundled]] = False  # a tensor with no rows stays listed, since its shape is checked too
    is_listed[rest.tensor] = True
    listed = [host.tensors[number] for number in np.flatnonzero(is_listed).tolist()]
    rest = replace(rest, tensor=(np.cumsum(is_listed) - 1)[rest.tensor])
    return BundledLayout(listed, rest, bundles), np.flatnonzero(~is_bundled), matrices


class DistinctBundles:
    """Which of the hosts' rows the leader plans, and which ranks hold further copies of those."""

    def __init__(self) -> None:
        self.is_planned: list[Mask] = []
        """For each host and each of its rows. A bundle is planned on the first host that has it."""
        self.rows: dict[Contents, slice] = {}
        """Where each distinct bundle is among the planned rows of all hosts."""
        self._by_host: list[Sequence[Bundle]] = []
        self._planned = 0

    def add(self, host: Layout) -> Iterable[Layout]:
        """Return the parts of the next host's layout that have to be planned."""
        bundles = host.bundles if isinstance(host, BundledLayout) else ()
        self._planned += len(host.boxes)
        are_new = []
        for _, contents in bundles:
            are_new.append(contents not in self.rows)
            if are_new[-1]:
                self.rows[contents] = slice(self._planned, self._planned + len(contents.tensors))
                self._planned += len(contents.tensors)
        self._by_host.append(bundles)
        self.is_planned.append(np.repeat([True, *are_new], [len(host.boxes), *_lengths(bundles)]))
        new = [bundle for bundle, is_new in zip(bundles, are_new, strict=True) if is_new]
        return [host, _as_boxes(new)] if new else [host]

    def holders(self, boxes: Holdings, chosen: Mask) -> list[int]:
        """Return every rank that holds one of the chosen planned rows."""
        found = {contents for contents, rows in self.rows.items() if chosen[rows].any()}
        others = (rank for bundles in self._by_host for ranks, each in bundles if each in found for rank in ranks)
        return [*np.unique(boxes.rank[chosen]).tolist(), *others]

    def versions(
        self, samples: Sequence[NDArray[np.uint64]], deviations: Sequence[Deviations]
    ) -> dict[tuple[Contents, bytes], list[int]]:
        """Group the ranks that hold each bundle by the fingerprints that their hosts have reported."""
        versions: defaultdict[tuple[Contents, bytes], list[int]] = defaultdict(list)
        for bundles, found, deviating in zip(self._by_host, samples, deviations, strict=True):
            lengths = _lengths(bundles)
            edges = pairwise(np.cumsum([len(found) - sum(lengths), *lengths]).tolist())
            for number, ((ranks, contents), (start, stop)) in enumerate(zip(bundles, edges, strict=True)):
                usual, others = found[start:stop].tobytes(), deviating.get(number, {})
                versions[contents, usual] += [rank for rank in ranks if rank not in others]
                for rank, fingerprints in others.items():
                    if len(fingerprints) != len(usual):
                        raise DataLossError("A host did not sample every box of its layout.")
                    versions[contents, fingerprints].append(rank)
        return versions


def _lengths(bundles: Sequence[Bundle]) -> list[int]:
    return [len(bundle.contents.tensors) for bundle in bundles]


def _as_boxes(bundles: Sequence[Bundle]) -> Layout:
    tensors = [tensor for bundle in bundles for tensor in bundle.contents.tensors]
    itemsizes = np.array([itemsize for bundle in bundles for itemsize in bundle.contents.itemsizes], np.int64)
    ranks = np.repeat([bundle.ranks[0] for bundle in bundles], _lengths(bundles))
    hi, zero = shapes_of(tensors, max([1, *(len(tensor.shape) for tensor in tensors)])), np.zeros_like(itemsizes)
    return Layout(tensors, Holdings(np.arange(len(tensors)), hi * 0, hi, itemsizes, ranks, zero, zero + 1, zero))
