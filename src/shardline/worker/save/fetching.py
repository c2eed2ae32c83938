"""The part of a local copy that reads from devices. The trainer's thread queues work there, and never waits for it."""

import contextlib
from collections.abc import Callable, Hashable, Iterable, Mapping
from functools import partial
from operator import is_
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary, ref

import numpy as np
from numpy.typing import NDArray

from shardline.limits import MIB
from shardline.native.copy import Copies
from shardline.plan.batches import batched_by_size
from shardline.plan.boxes import Ints, Mask
from shardline.plan.fingerprints import unstaged_parts
from shardline.plan.layout import arena_offsets
from shardline.rpc.host_channel import Arena
from shardline.worker.devices import Clone, DeviceArray, Read, Transfer
from shardline.worker.logs import log
from shardline.worker.save.device_plan import DevicePlan, Piece, Placement, Rows, Stretch
from shardline.worker.save.locking import lock_pages_once
from shardline.worker.save.on_disk import DiskArena

_PASSING_BYTES = 8 * MIB
"""How much is on its way from a device to the disk at once. That rank is short of memory."""

Clones = dict[Hashable, Clone]
"""By device."""


class Fetch(NamedTuple):
    run: Callable[[float], NDArray[np.uint64] | None]
    """Returns the hash of each row's unstaged bytes, or None once the deadline passes. The host's rows get 0."""
    is_set_aside: bool
    """Whether all that it reads is out of the trainer's reach."""


class _Kept(NamedTuple):
    plan: DevicePlan
    shared: set[int]
    """The boxes that have bytes to be hashed."""
    targets: WeakKeyDictionary[Arena, dict[tuple[bool, int], list[Any]]]
    """The library's views of an arena or a scratch, by whether they are for clones, and by the list of transfers."""


class _Queued(NamedTuple):
    """What one save has queued on its devices."""

    kept: _Kept
    arrays: list[DeviceArray]
    clones: Clones
    sums: list[tuple[Ints, DeviceArray]]
    """Rows, and where their hashes will be."""
    read: Read


class Fetcher:
    """One rank's. It keeps the last plan, and a clone on each device."""

    def __init__(self) -> None:
        self._kept: _Kept | None = None
        self._last: tuple[_Kept | None, list[ref[DeviceArray]]] = None, []
        self._scratches: list[Arena] = []
        self._clones: list[Clones] = []
        """Like the scratches, only those that are not in use. A call may fetch while the copy thread does."""
        self._has_warned = False

    def prepare(self, rows: Rows, on_devices: Mapping[int, DeviceArray]) -> None:
        """A library may take seconds to make its first `Hasher`."""
        self._kept_for(rows, on_devices)

    def begin(
        self, rows: Rows, on_devices: Mapping[int, DeviceArray], arena: Arena, compared: Mask, overlap: bool
    ) -> Fetch:
        kept, arrays = self._kept_for(rows, on_devices), list(on_devices.values())
        unchanging = arrays[0].set_aside(arrays) if overlap else None
        clones = self._clone(kept.plan, arrays) if overlap and not unchanging else {}
        arrays, sums = list(unchanging or arrays), []
        for hasher, (numbers, hashed, table) in kept.plan.ranges.items():
            if len(table := table[compared[hashed][table[:, 0]]]):
                sums.append((hashed, hasher([arrays[number] for number in numbers], table)))
        if overlap and not kept.plan.staged and not kept.plan.batches:
            unchanging = arrays
        read = arrays[0].plan_reads([*(clones.values() or arrays), *(array for _, array in sums)])
        run = partial(self._fetch, _Queued(kept, arrays, clones, sums, read), arena, compared)
        return Fetch(run, bool(unchanging or clones))

    def release(self) -> None:
        self._kept, self._last, self._scratches, self._clones = None, (None, []), [], []

    def _kept_for(self, rows: Rows, on_devices: Mapping[int, DeviceArray]) -> _Kept:
        kept = kept if (kept := self._kept) and kept.plan.rows is rows else None
        arrays = on_devices.values()
        # An adapter that keeps its arrays between saves is spared the rest. Weak references keep no memory alive.
        refs, last = list(map(ref, arrays)), self._last
        if kept and kept is last[0] and kept.plan.placement.boxes == list(on_devices) and all(map(is_, refs, last[1])):
            return kept
        shared = kept.shared if kept else set(rows.boxes[unstaged_parts(rows.held, rows.owned)[0]].tolist())
        hashers = [each.hasher() if box in shared else None for box, each in on_devices.items()]
        placement = Placement(list(on_devices), [len(a.shape) for a in arrays], [a.device for a in arrays], hashers)
        if not kept or kept.plan.placement != placement:
            self._kept = kept = _Kept(DevicePlan(rows, placement), shared, WeakKeyDictionary())
        self._last = kept, refs
        return kept

    def _clone(self, plan: DevicePlan, arrays: list[DeviceArray]) -> Clones:
        """Return none unless all devices have room."""
        idle, clones = Clones(), Clones()
        with contextlib.suppress(IndexError):
            idle = self._clones.pop()
        for device, (numbers, parts, size) in plan.images.items():
            if (clone := idle.pop(device, None) or arrays[numbers[0]].new_clone()) is None:
                return {}
            if not clone.fill([arrays[number] for number in numbers], parts, size):
                if not self._has_warned:
                    log.warning(
                        "Shardline finds no room on %s for a clone of %d MiB. A call with `overlap` waits for the "
                        "transfer to the host whenever that is so.",
                        device,
                        -(-size // MIB),
                    )
                self._has_warned = True
                return {}
            clones[device] = clone
        return clones

    def _fetch(self, queued: _Queued, arena: Arena, compared: Mask, deadline: float) -> NDArray[np.uint64] | None:
        """A clone is kept only if all has gone well, since a device may otherwise have yet to fill it."""
        plan, first, idle = queued.kept.plan, queued.arrays[0], self._clones
        lock_pages_once(arena, first.page_locker())
        if isinstance(arena, DiskArena):
            if not self._stage_on_disk(queued, arena, deadline):
                return None
        elif not queued.read(_transfers(queued, arena, 0), deadline):
            return None
        hashes = np.zeros(len(compared), np.uint64)
        for rows, sums in queued.sums:
            host = np.empty((len(rows), 8), np.uint8)
            if not queued.read([Transfer(sums, (), sums.target_for(host), host.size)], deadline):
                return None
            hashes[rows] = host.view(np.uint64)[:, 0]
        if wanted := [(number, each) for number, each in enumerate(plan.batches, 1) if compared[each.rows].any()]:
            lock_pages_once(scratch := self._take_scratch(max(each.size for each in plan.batches)), first.page_locker())
            for number, batch in wanted:
                parts = Copies(batch.table).moved(np.array(scratch.pointer), 0)
                if not queued.read(_transfers(queued, scratch, number), deadline):
                    return None
                if (found := parts.hashes(deadline)) is None:
                    return None
                np.add.at(hashes, batch.rows, found * compared[batch.rows])
            self._scratches.append(scratch)
        if queued.clones:
            idle[:] = [queued.clones]
        return hashes

    def _stage_on_disk(self, queued: _Queued, arena: DiskArena, deadline: float) -> bool:
        """The bytes pass through memory, so that their digest is taken before the disk can spoil them."""
        plan, arrays, first = queued.kept.plan, queued.arrays, queued.arrays[0]
        whole = plan.staged
        if queued.clones:
            stretches = plan.stretches[0]
            arrays = [queued.clones[each.device] for each in stretches]
            whole = [
                Piece(0, number, (slice(start, start + size),), (size, 1), offset)
                for number, (_, start, offset, size) in enumerate(stretches)
            ]
        pieces = (each for piece in whole for each in piece.cut(_PASSING_BYTES))
        for batch in batched_by_size(pieces, lambda each: each.size, _PASSING_BYTES):
            starts, size = arena_offsets(np.array([each.size for each in batch], np.int64))
            lock_pages_once(scratch := self._take_scratch(max(size, _PASSING_BYTES)), first.page_locker())
            transfers, table = [], []
            for each, start in zip(batch, starts.tolist(), strict=True):
                target = first.target_for(np.ndarray(each.shape, np.uint8, scratch.view, start))
                transfers.append(Transfer(arrays[each.array], each.part, target, each.size))
                table.append([scratch.pointer + start, arena.pointer + each.offset, 1, each.size, 1, 1])
            if not (queued.read(transfers, deadline) and arena.put(Copies(np.array(table)), deadline)):
                return False
            self._scratches.append(scratch)
        return True

    def _take_scratch(self, size: int) -> Arena:
        with contextlib.suppress(IndexError):
            if len((scratch := self._scratches.pop()).view) >= size:
                return scratch
        return Arena.create("scratch", size)


def _transfers(queued: _Queued, memory: Arena, number: int) -> Iterable[Transfer]:
    """With 0 they are those into the arena, and otherwise those of that batch."""
    (plan, _, kept), arrays, clones = queued.kept, queued.arrays, queued.clones
    pieces: list[Piece] = plan.batches[number - 1].pieces if number else plan.staged
    stretches: list[Stretch] = plan.stretches[number] if clones else []
    if (targets := kept.setdefault(memory, {}).get(key := (bool(clones), number))) is None:
        places = [((s.size, 1), s.offset) for s in stretches] if clones else [(p.shape, p.offset) for p in pieces]
        hosts = (np.ndarray(shape, np.uint8, memory.view, offset) for shape, offset in places)
        targets = kept[memory][key] = list(map(arrays[0].target_for, hosts))
    if clones:
        return (
            Transfer(clones[device], (slice(start, start + size),), target, size)
            for (device, start, _, size), target in zip(stretches, targets, strict=True)
        )
    return (Transfer(arrays[p.array], p.part, target, p.size) for p, target in zip(pieces, targets, strict=True))
