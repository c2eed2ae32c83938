"""Small tensors and values that many ranks hold whole, described once for all those ranks.

A trainer may have 11,000 of them on each of 2,048 ranks. A row for every copy would cost the leader gigabytes. So an
agent gathers them into bundles, and hosts that hold the same ones make the same bundles. The leader plans each distinct
bundle once, and only compares the fingerprints of its other copies.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from hashlib import blake2b
from typing import NamedTuple

import msgspec
import numpy as np

from shardline.limits import SMALL_COPY_BYTES
from shardline.plan.boxes import Ints, Tensor, shapes_of
from shardline.plan.layout import Layout, sizes_of

_MEAN_BUNDLE_LENGTH = 128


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
        cuts = [at for at, name in enumerate(names) if at and _begins_bundle(name)]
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


def _begins_bundle(name: str) -> bool:
    """The names choose the cuts, so a name that only one host has changes one bundle and leaves the others equal."""
    return blake2b(name.encode(), digest_size=1).digest()[0] % _MEAN_BUNDLE_LENGTH == 0
