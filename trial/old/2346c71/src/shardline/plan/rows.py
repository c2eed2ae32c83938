"""Reduces the hosts' rows to those that the leader must plan, and remembers what each of those stands for.

torchtitan's 405B model has 30 million boxes on 2,048 ranks, and under a million are left. A bundle is planned only on
the first host that has it, and the neighbouring slices of a tensor that one host holds are joined into one box.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import fields, replace
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from shardline.errors import DataLossError, InvalidInputError
from shardline.plan.boxes import Mask, Tensor, shapes_of
from shardline.plan.bundles import Bundle, BundledLayout, Contents
from shardline.plan.layout import Holdings, Layout, continues_previous

PLAN_BYTES_MAX = 1 << 30
"""The limit on a save's planned rows and names. It allows 13 million boxes of two axes."""
_OBJECT_BYTES = 200

Deviations = Mapping[int, Mapping[int, bytes]]
"""By the number of a host's bundle and by rank, the fingerprints that differ from those of the bundle's first rank."""


class PlannedRows:
    def __init__(self, joins: bool) -> None:
        self.is_planned: list[Mask] = []
        """For each host and each of its rows, whether a planned row begins there."""
        self.is_joined: list[Mask] = []
        """For each host and each of its rows, whether it has been joined to the row before."""
        self.bundle_rows: dict[Contents, slice] = {}
        """Where each distinct bundle is among the planned rows of all hosts."""
        self._by_host: list[Sequence[Bundle]] = []
        self._planned = 0
        self._joins = joins
        self._tensors: set[Tensor] = set()
        self._last_tensors: list[Tensor] | None = None
        self._dimensions, self._other_bytes = 1, 0

    def add(self, host: Layout) -> Iterable[Layout]:
        """Return the parts of the next host's layout that have to be planned."""
        bundles = host.bundles if isinstance(host, BundledLayout) else ()
        is_joined = continues_previous(host) & self._joins
        if is_joined.any():
            last = np.flatnonzero(~np.roll(is_joined, -1))
            host = Layout(host.tensors, replace(host.boxes[~is_joined], hi=host.boxes.hi.take(last, axis=0)))
        self._planned += len(host.boxes)
        are_new = []
        for _, contents in bundles:
            are_new.append(contents not in self.bundle_rows)
            if are_new[-1]:
                self.bundle_rows[contents] = slice(self._planned, self._planned + len(contents.tensors))
                self._planned += len(contents.tensors)
        self._by_host.append(bundles)
        is_new_content = np.repeat(np.array(are_new, np.bool_), _lengths(bundles))
        self.is_planned.append(np.concatenate([~is_joined, is_new_content]))
        self.is_joined.append(np.concatenate([is_joined, np.zeros_like(is_new_content)]))
        new = [bundle for bundle, is_new in zip(bundles, are_new, strict=True) if is_new]
        parts = [host, _as_boxes(new)] if new else [host]
        self._charge(parts, bundles)
        return parts

    def _charge(self, parts: Sequence[Layout], bundles: Sequence[Bundle]) -> None:
        """Count what stays in memory of a host. Layouts compress so well that a small request could fill any leader."""
        for part in parts:
            self._dimensions = max(self._dimensions, part.boxes.dimensions)
            if part.tensors is not self._last_tensors:
                unseen = set(part.tensors) - self._tensors
                self._tensors |= unseen
                self._other_bytes += sum(_OBJECT_BYTES + len(each.name) + len(each.dtype) for each in unseen)
        self._last_tensors = parts[0].tensors
        self._other_bytes += 2 * len(self.is_planned[-1]) + sum(_OBJECT_BYTES + 8 * len(ranks) for ranks, _ in bundles)
        row_bytes = 8 * (len(fields(Holdings)) + len(Holdings.BY_AXIS) * (self._dimensions - 1))
        if self._planned * row_bytes + self._other_bytes > PLAN_BYTES_MAX:
            raise InvalidInputError(
                f"The state has too many pieces to plan: {self._planned:,} boxes of {len(self._tensors):,} tensors on "
                f"its first {len(self._by_host)} hosts. Save fewer and larger shards."
            )

    def are_joined(self) -> Mask:
        """Mark the planned rows that stand for several boxes."""
        hosts = zip(self.is_planned, self.is_joined, strict=True)
        return np.concatenate([np.roll(is_joined, -1)[is_planned] for is_planned, is_joined in hosts])

    def holders(self, boxes: Holdings, chosen: Mask) -> list[int]:
        """Return every rank that holds one of the chosen planned rows."""
        found = {contents for contents, rows in self.bundle_rows.items() if chosen[rows].any()}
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
