"""Finds the bytes of a state's tensors at each save, without working out again what has not changed.

A job may save after every step. Building Shards and arrays for all its tensors each time takes milliseconds, and
their number brings on garbage collections of the whole process. So each tensor's box is kept under its name, beside
everything that the box was worked out from, and that is compared at every save. Addresses on the host are never kept.
Nor is any tensor or storage, so the trainer's memory is freed exactly when it would be without a Checkpointer.
"""

from itertools import chain, compress
from typing import Any, NamedTuple

import numpy as np
from torch import Tensor

from shardline import State
from shardline.adapter import Box, FlatState, LocatedState, Recorder, Scalars, Sources, marks_of, pack_plain
from shardline.torch import kinds, tensors
from shardline.torch.devices import Downloads
from shardline.torch.insides import beyond_placements
from shardline.torch.orders import Orders
from shardline.torch.protocols import MARKS
from shardline.torch.tensors import InStorage, Sharder, require_dense
from shardline.torch.tree import TensorColumns, TreeToSave


class _Kept(NamedTuple):
    """A tensor of which this rank holds exactly one box, in ordinary memory."""

    box: Box
    strides: tuple[int, ...]
    on_device: InStorage | None


class _Known:
    """What was worked out for some ordinary tensors. It never changes, so a signal handler's save cannot spoil it."""

    def __init__(self, names: list[str], signatures: list[Any], kept: list[_Kept | None]) -> None:
        """A signature has all that a tensor's box depends on. None in `kept` means to work it out at every save."""
        self.names, self.signatures, self.kept = names, signatures, kept
        self.views = [each.on_device if each else None for each in kept]
        self.without_box = [position for position, each in enumerate(kept) if each is None]
        self.sources = Sources()
        """It lacks the pointers, and whatever would keep memory alive."""
        for box, strides, on_device in filter(None, kept):
            if on_device:
                self.sources.on_devices[len(self.sources.boxes)] = on_device
            self.sources.boxes.append(box)
            self.sources.strides.append(strides)

    def in_order_of(self, names: list[str]) -> "_Known":
        if names == self.names:
            return self
        signatures, kept = (dict(zip(self.names, each, strict=True)) for each in (self.signatures, self.kept))
        return _Known(names.copy(), list(map(signatures.get, names)), list(map(kept.get, names)))

    def updated(self, changed: dict[int, tuple[Any, _Kept | None]]) -> "_Known":
        signatures, kept = self.signatures.copy(), self.kept.copy()
        for position, pair in changed.items():
            signatures[position], kept[position] = pair
        return _Known(self.names, signatures, kept)


class Locator:
    """One Checkpointer's. It remembers only the last state that it was given."""

    def __init__(self, sharder: Sharder) -> None:
        self._sharder, self._recorder, self._orders = sharder, Recorder(), Orders()
        self._known, self._scalars, self._other_boxes = _Known([], [], []), Scalars(), list[Box]()
        self._marked = list[Box](), b""

    def walk(self, state: State, downloads: Downloads | None = None) -> TreeToSave:
        return TreeToSave(state, Scalars(self._scalars), Recorder(self._recorder), downloads)

    def locate(self, tree: TreeToSave) -> LocatedState:
        columns = tree.columns = TensorColumns(list(tree.ordinary), list(tree.ordinary.values()))
        values, arrays = dict[str, Any](), dict[str, Any]()
        known, pointers = self._read(columns, self._known.in_order_of(columns.names))
        self._known = known
        sources = known.sources.copy()
        sources.pointers += compress(pointers, known.kept) if known.without_box else pointers
        sources.keep_alive.append(columns.storages)
        without_box = {columns.names[position]: columns.tensors[position] for position in known.without_box}
        for name, leaf in (without_box | tree.flat).items():
            if name in tree.tensors:
                shards = self._sharder.shards(name, leaf)
                (arrays if shards else values)[name] = shards  # An empty list says that this rank holds no part.
            else:
                (arrays if name in tree.shards or isinstance(leaf, np.ndarray) else values)[name] = leaf
        for name in filter(tree.tensors.__contains__, tree.flat):
            columns.add(name, tree.tensors[name])
        flat = FlatState(arrays, self._other_boxes)
        sources.add(flat.boxes, flat.arrays)
        scalars = tree.scalars.pack(pack_plain, chain(tree.tensors, tree.flat))
        self._scalars, self._other_boxes = tree.scalars, flat.boxes
        return LocatedState(values, sources, scalars)

    def stored_tree(self, tree: TreeToSave, located: LocatedState, has_other_ranks: bool) -> dict[str, Any]:
        """Call this after `locate`. Return the entries that hold the state's tree."""
        marks = self._marks_of(located.sources.boxes) if has_other_ranks else None
        entries = tree.stored_tree(located.scalars, self._known.signatures, marks, self._orders)
        tree.recorder.release()
        self._recorder = tree.recorder
        return entries

    def _marks_of(self, boxes: list[Box]) -> bytes:
        """Boxes are kept from save to save, so the usual comparison is one of addresses."""
        if (marked := self._marked)[0] != boxes:
            self._marked = marked = boxes.copy(), marks_of(boxes)
        return marked[1]

    def _read(self, columns: TensorColumns, known: _Known) -> tuple[_Known, list[int]]:
        """Fill the columns for the ordinary tensors. Return what is known of them now, and their addresses.

        This loop takes most of a call's time. It reads all that a save needs of a tensor in one visit, since thousands
        of tensors do not stay in the processor's cache from one pass to the next.
        """
        pointers, changed, dtensor = list[int](), dict[int, Any](), kinds.DTensor
        for tensor, last, view in zip(columns.tensors, known.signatures, known.views, strict=True):
            local, mesh, placements, order, meta = tensor, None, None, None, None
            if type(tensor) is dtensor:
                local, spec = tensor._local_tensor, tensor._spec
                mesh, placements, order, meta = spec.mesh, spec.placements, beyond_placements(spec), spec.tensor_meta
            try:
                storage, pointer = local.untyped_storage(), local.data_ptr()
                shape, strides, size, is_cpu = local.shape, local.stride(), storage.nbytes(), local.is_cpu
            except RuntimeError:  # It is sparse or nested, and this says which.
                require_dense(columns.names[len(pointers)], local)
                raise
            is_conj, is_neg = local.is_conj(), local.is_neg()
            signature = mesh, placements, order, meta, local.dtype, shape, strides, size, is_cpu, is_conj, is_neg
            if not (MARKS.isdisjoint(tensor.__dict__) and (local is tensor or MARKS.isdisjoint(local.__dict__))):
                changed[len(pointers)] = None, None  # It may say something else at the next save.
            elif signature != last or (view and not view.is_at(storage, pointer)):
                changed[len(pointers)] = signature, self._work_out(columns.names[len(pointers)], tensor, local)
            pointers.append(pointer)
            columns.storages.append(storage)
        return known.updated(changed) if changed else known, pointers

    def _work_out(self, name: str, tensor: Tensor, local: Tensor) -> _Kept | None:
        boxes = FlatState({name: self._sharder.shards(name, tensor)}).boxes  # This refuses what cannot be saved.
        if len(boxes) != 1 or boxes[0].shape != local.shape or not (local.is_cpu or local.is_cuda):
            return None
        if not tensors.is_on_host(local):
            return _Kept(boxes[0], (), InStorage(local))
        return _Kept(boxes[0], tuple(stride * local.itemsize for stride in local.stride()), None)
