"""Copies restored blocks from the agent's window into the caller's state."""

from collections.abc import Callable, Iterable, Iterator, Mapping, MutableMapping, MutableSequence
from functools import partial
from typing import Any

import numpy as np

from shardline.errors import InvalidInputError, NotFoundError, ShardlineError, UnavailableError
from shardline.format.tables import load_columns
from shardline.format.values import pack_value, unpack_value
from shardline.limits import MIB
from shardline.native.copy import Copies
from shardline.plan.batches import batched_by_size
from shardline.plan.boxes import PER_RANK, Ints, Tensor, dot
from shardline.plan.restore.pieces import PieceFinder, Pieces
from shardline.protocol.agent_api import BlocksCopied, BlocksReady, Content, Loan, Placed, PlanId, RestorePlan
from shardline.rpc.host_channel import SharedMemory
from shardline.worker.devices import DeviceArray
from shardline.worker.restore.aliases import Aliases, Filled, one_object_error
from shardline.worker.restore.device_target import DeviceTarget, OwnWindow, WindowLocks
from shardline.worker.restore.fitting import Conversion, as_saved
from shardline.worker.restore.lanes import LANES, Lane, run_in_lanes
from shardline.worker.restore.loans import Borrower
from shardline.worker.restore.receipts import Receipts
from shardline.worker.state import Box, FlatState, State, ValueRef, layout_of, locate

_LANE_BYTES_MIN = MIB

Answers = Iterable[tuple[Content, SharedMemory | None]]


class RestoreTarget:
    def __init__(
        self,
        state: State | FlatState,
        rank: int,
        world_size: int,
        saved_world_size: int,
        saved: Mapping[str, Tensor] | None = None,
        unpack: Callable[[memoryview], Any] = unpack_value,
        of_rank: int | None = None,
    ) -> None:
        """`saved` has the tensor to read for each name, if their names, dtypes or shapes may differ.

        A PerRank value that is not merged gets that `of_rank`, or else this rank's.
        """
        flat = state if isinstance(state, FlatState) else FlatState(state)
        for box, array in zip(flat.boxes, flat.arrays, strict=True):
            if isinstance(array, np.ndarray) and not array.flags.writeable:
                raise InvalidInputError(f"{box.name!r} on rank {rank} is a read-only array, and cannot be filled.")
        self._filled = Filled(flat.arrays.copy())
        self._aliases = Aliases(flat)
        self._conversions = _read_as_saved(flat, rank, saved) if saved else []
        self._rank, self._is_resized = rank, world_size != saved_world_size
        self._unpack = unpack
        self._arrays: list[Any] = flat.arrays
        self._value_boxes: list[tuple[ValueRef, range]] = []
        # In order of name, since a `merge` may use collectives and ranks may have built their dicts differently.
        for slot in sorted(flat.slots, key=lambda slot: slot.name):
            boxes = self._boxes_of(slot, rank if of_rank is None else of_rank, world_size, saved_world_size)
            self._value_boxes.append((slot, range(len(flat.boxes), len(flat.boxes) + len(boxes))))
            flat.boxes += boxes
        self._first_value = len(self._arrays)
        # These are placeholders, since only the agent's plan says how large each plain value is. A value is one
        # item, but is held as an array of bytes, since NumPy has no item of 2 GiB.
        self._arrays += [np.empty(0, np.uint8)] * (len(flat.boxes) - self._first_value)
        if saved:
            flat.boxes = [box._replace(name=saved[box.name].name) for box in flat.boxes]
        self.layout, self._box_of_row = layout_of(flat.boxes, rank, is_restore=True)
        self._receipts = Receipts(len(self._box_of_row))
        self._borrower, self._own_window = Borrower(), OwnWindow()
        self.answers_ahead: Callable[[], Answers] = list
        self.copied = self._receipts.runs
        """The worker's `Read` refers to this very list, so it is up to date when it is repeated to a new agent."""

    def begin(self, plan: RestorePlan, window: SharedMemory | None) -> None:
        """Work out the copies for the agent's next plan. A large restore has many, one after the other."""
        if window:
            try:
                self._window = WindowLocks(window.mapped())
            except OSError as error:  # a mapping takes a descriptor of its own, and address space
                raise UnavailableError(f"Rank {self._rank} cannot map the restore's window: {error}.") from error
        elif not plan.id.number:  # the kernel drops a descriptor for which the receiver has no room
            raise UnavailableError(f"Rank {self._rank} has too many open files to restore. Raise its `ulimit -n`.")
        pieces = load_columns(Pieces, plan.pieces, plan.dimensions)
        boxes = np.array(self._box_of_row, np.int64)[pieces.box]
        for piece in np.flatnonzero(boxes >= self._first_value):
            # Otherwise keep what an earlier plan filled.
            if len(self._arrays[boxes[piece]]) != pieces.itemsize[piece]:
                self._arrays[boxes[piece]] = np.empty(pieces.itemsize[piece], np.uint8)
        arrays = [self._arrays[box] for box in self._box_of_row]
        wanted = self.layout.boxes.widened(max(self.layout.boxes.dimensions, pieces.counts.shape[1]))
        pointers, strides = locate(arrays, wanted.dimensions)
        axes = slice(pieces.counts.shape[1])
        extents, strides = (each[:, axes].take(pieces.box, axis=0) for each in (wanted.hi - wanted.lo, strides))
        itemsizes = self._itemsizes()[pieces.box]
        if (
            (pieces.offset < 0).any()
            or (pieces.offset + pieces.counts > extents).any()
            or (pieces.itemsize != itemsizes).any()
        ):
            raise ShardlineError("The agent's plan does not fit the arrays.")
        self._receipts.begin(plan, pieces)
        self._devices = None
        targets = pointers[pieces.box] + dot(pieces.offset, strides)
        if any(are_on_device := [isinstance(array, DeviceArray) for array in arrays]):
            on_host = ~np.array(are_on_device)[pieces.box]
            self._devices, self._all_pieces = DeviceTarget(pieces[~on_host], arrays), PieceFinder(pieces)
            pieces, targets, strides = pieces[on_host], targets[on_host], strides[on_host]
        self._copies = Copies.of(pieces.address, targets, pieces.itemsize, pieces.counts, pieces.strides, strides)
        self._finder = PieceFinder(pieces)

    def copy(self, fill: BlocksReady, arena: SharedMemory | None = None) -> None:
        """A loan that adds nothing to `copied` is declined."""
        self._receipts.require_plan(fill.plan)
        if not fill.loan:
            self._copy_from(self._window, fill.ranges)
        elif not (arena and self._borrow(fill, partial(self._borrower.copy, fill.loan, arena))):
            return
        self._receipts.add(fill)

    def _borrow(self, fill: BlocksReady, borrow: Callable[..., bool]) -> bool:
        if not self._devices:  # A device's window holds only one loan.
            return borrow(self._copies, self._finder, _loans_in(self.answers_ahead(), fill.plan))
        if (ranges := self._own_window.fill(fill, borrow, self._all_pieces)) is not None:
            self._copy_from(self._own_window.locks, ranges)
        return ranges is not None

    def _copy_from(self, window: WindowLocks, ranges: list[Placed]) -> None:
        step = max(-(-sum(each.stop - each.start for each in ranges) // LANES), _LANE_BYTES_MIN)
        parts = (
            Placed(start, min(start + step, each.stop), each.offset + start - each.start)
            for each in ranges
            for start in range(each.start, each.stop, step)
        )
        batches = batched_by_size(parts, lambda each: each.stop - each.start, step)
        run_in_lanes([partial(self._copy_to_host, window.pointer, each) for each in batches])
        if self._devices:
            self._devices.copy(ranges, window)

    def _copy_to_host(self, window: int, ranges: list[Placed], lane: Lane) -> bool:
        with lane.writing():
            for placed in ranges:
                rows = self._finder.within(placed.start, placed.stop)
                if rows.stop > rows.start:
                    self._copies[rows].run_from(placed.start, placed.stop, window + placed.offset)
        return True

    def end(self, ending: BlocksCopied) -> None:
        """Only a plan tells of a plain value's size, or that it was saved at all. So none may be missing."""
        self._receipts.require_plan(ending.last_plan)

    def finish(self) -> None:
        wanted, filled = self.layout.boxes.volumes() * self._itemsizes(), self._receipts.bytes_by_box()
        for row in np.flatnonzero(filled != wanted)[:1]:
            name = self.layout.tensors[self.layout.boxes.tensor[row]].name
            raise ShardlineError(f"Rank {self._rank} was sent {filled[row]} of the {wanted[row]} bytes of {name!r}.")
        while self._conversions:
            self._conversions.pop().run()
        self._aliases.refuse_different()
        places: dict[tuple[int, Any], tuple[str, range]] = {}
        for slot, boxes in self._value_boxes:
            values, is_per_rank = self._values_in(boxes), slot.kind == PER_RANK
            if not (values or is_per_rank):  # an empty list that stood for no boxes of a tensor
                continue
            place = (id(slot.value), None) if is_per_rank else (id(slot.parent), slot.key)
            first, first_boxes = places.setdefault(place, (slot.name, boxes))
            if first != slot.name and pack_value(self._values_in(first_boxes)) != pack_value(values):
                raise one_object_error(first, slot.name)
            if is_per_rank:
                slot.value.value = self._choose(slot, values)
            else:
                slot.parent[slot.key] = values[0]

    def _values_in(self, boxes: range) -> list[Any]:
        return [self._unpack(self._arrays[box].data) for box in boxes if len(self._arrays[box])]

    def _itemsizes(self) -> Ints:
        """For each row of the layout."""
        arrays, first_value = self._arrays, self._first_value
        sizes = [arrays[box].itemsize if box < first_value else len(arrays[box]) for box in self._box_of_row]
        return np.array(sizes, np.int64)

    def _choose(self, slot: ValueRef, values: list[Any]) -> Any:
        """Return this rank's PerRank value. `values` leaves out the ranks that saved none."""
        if self._must_merge(slot):
            return slot.value.merge(values)
        if not values:
            # Merging here alone would mix two layouts, since the ranks that did save a value take their own.
            raise NotFoundError(
                f"Rank {self._rank} saved no {slot.name!r}, though other ranks did. Leave it out on this rank, or if "
                "the ranks have changed roles, give PerRank a `merge` and `always_merge=True` on all that have it."
            )
        return _settle(slot.value.value, values[0], self._filled)

    def _must_merge(self, slot: ValueRef) -> bool:
        return self._is_resized or bool(slot.value.always_merge)

    def _boxes_of(self, slot: ValueRef, rank: int, world_size: int, saved_world_size: int) -> list[Box]:
        if slot.kind != PER_RANK:
            if not isinstance(slot.parent, MutableMapping | MutableSequence):
                raise InvalidInputError(f"{slot.name!r} is in a read-only container, and cannot be set.")
            return [Box(slot.name, slot.kind, (), (), (), 0)]
        if slot.value.always_merge and slot.value.merge is None:
            raise InvalidInputError(f"{slot.name!r} is a PerRank with `always_merge`, so it needs a `merge`.")
        if self._is_resized and slot.value.merge is None:
            raise InvalidInputError(
                f"{slot.name!r} is a PerRank value of {saved_world_size} ranks, and the world size is now "
                f"{world_size}. Leave it out, or give PerRank a `merge` that turns all saved values into this rank's. "
                "That fetches them all, so save large ones as Keyed, of which a rank fetches only those that it names."
            )
        ranks = range(saved_world_size) if self._must_merge(slot) else [rank]
        return [Box(slot.name, PER_RANK, (saved_world_size,), (each,), (1,), 0) for each in ranks]


def _loans_in(answers: Answers, plan: PlanId) -> Iterator[tuple[Loan, SharedMemory]]:
    """Up to the first other answer, which may keep a slot of the window from other workers."""
    for content, file in answers:
        if not (isinstance(content, BlocksReady) and content.plan == plan and content.loan and file):
            return
        yield content.loan, file


def _read_as_saved(flat: FlatState, rank: int, saved: Mapping[str, Tensor]) -> list[Conversion]:
    """Give each box the saved dtype and shape."""
    layout_of(flat.boxes, rank)  # A box that is out of bounds must be refused before it is cut to size.
    conversions = []
    for number, box in enumerate(flat.boxes):
        flat.boxes[number], flat.arrays[number], conversion = as_saved(box, flat.arrays[number], saved[box.name])
        conversions += [conversion] if conversion else []
    return conversions


def _settle(old: Any, new: Any, filled: Filled) -> Any:
    """Fill an array in place, as everywhere else in the state, unless that would change what another entry got."""
    are_arrays = isinstance(old, np.ndarray) and isinstance(new, np.ndarray)
    if not (are_arrays and old.flags.writeable and (old.shape, old.dtype) == (new.shape, new.dtype)):
        return new
    if not filled.claim(old):
        return old if old.tobytes() == new.tobytes() else new
    old[...] = new
    return old
