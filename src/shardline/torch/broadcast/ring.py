"""Passes each rank's share around a ring of the ranks that want it, a batch at a time.

It uses only sends and receives within the trainer's own group, so it makes no new group, and a rank has two peers.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial

import torch
import torch.distributed as dist

from shardline import DataLossError
from shardline.adapter import MIB
from shardline.torch.broadcast.boxes import Wanted
from shardline.torch.broadcast.census import digest
from shardline.torch.broadcast.shares import Shares

_HOST_BATCH_BYTES, _DEVICE_BATCH_BYTES = 4 * MIB, 64 * MIB
"""On the host a batch should stay in the cache. On a device it must outlast the Python that queues it."""
_WORD_BYTES = 8


@dataclass
class Ring:
    ranks: tuple[int, ...]
    wanted: Sequence[Wanted]
    shares: Shares


class _Batch:
    """A stretch of a ring's bytes as a square of 64-bit words, followed by the sum of each row and of each column.

    Any device can work those out at its memory's speed. They show any change to three words or fewer, and words that
    have moved. The sums also count the ring's content and the stretch, so a sound batch cannot pass for another.
    """

    def __init__(self, buffer: torch.Tensor, ring: Ring, stretch: range, label: int) -> None:
        self._ring, self._stretch, self._label = ring, stretch, label ^ stretch.start
        side = _side_for(len(stretch))
        self.message = buffer[: side * (side + 2)]
        self._square, self._sums = self.message[: side * side].view(side, side), self.message[side * side :]
        self._bytes = self._square.view(-1).view(torch.uint8)

    def pack(self) -> None:
        for own, in_batch in self._pairs():
            in_batch.copy_(own)
        self._sums.copy_(self._work_out_sums())

    def unpack(self, is_damaged: torch.Tensor) -> None:
        """The flag stays on the device, since looking at it would wait for all that is queued."""
        is_damaged |= (self._work_out_sums() != self._sums).any()
        for own, in_batch in self._pairs():
            own.copy_(in_batch)

    def _work_out_sums(self) -> torch.Tensor:
        return torch.cat([self._square.sum(0), self._square.sum(1)]) ^ self._label

    def _pairs(self) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        for box, start, stop, at in self._ring.shares.items_in(self._stretch):
            for view in self._ring.wanted[box].views(start, stop):
                yield view, self._bytes[at : (at := at + view.numel())].view(view.shape)


class Courier:
    """Has the memory for two batches, and takes no more: one arrives while the other is passed on and unpacked."""

    def __init__(self, group: dist.ProcessGroup, device: torch.device, rings: Sequence[Ring]) -> None:
        self._group, self._rings = group, rings
        self._batch_bytes = _HOST_BATCH_BYTES if device.type == "cpu" else _DEVICE_BATCH_BYTES
        longest = max((len(each) for ring in rings for each in ring.shares.stretches), default=0)
        side = _side_for(min(longest, self._batch_bytes))
        self._buffers = torch.zeros((2, side * (side + 2)), dtype=torch.int64, device=device)
        self._is_damaged = torch.zeros((), dtype=torch.bool, device=device)
        self._errors: list[Exception] = []

    def run(self) -> None:
        """A rank that fails passes the batches on all the same, so that it holds nobody up, and raises at the end."""
        # All ranks take their rings in one order, so none waits in a circle. Those of one size mostly run side by side.
        for ring in sorted(self._rings, key=lambda ring: (len(ring.ranks), ring.ranks)):
            self._go_around(ring)
        if self._errors:
            raise self._errors[0]

    def check(self) -> None:
        if self._is_damaged.item():
            raise DataLossError(
                "The process group has delivered other bytes than were sent. The checkpoint is intact, but a link or "
                "a device is faulty. Restore again, or without `broadcast`."
            )

    def _go_around(self, ring: Ring) -> None:
        count, place = len(ring.ranks), ring.ranks.index(self._group.rank())
        peers = (dist.irecv, ring.ranks[place - 1]), (dist.isend, ring.ranks[(place + 1) % count])
        stretches, label = ring.shares.stretches, digest([each.content for each in ring.wanted])
        for start in range(0, max(map(len, stretches)), self._batch_bytes):
            held = None
            for step in range(count):
                stretch = stretches[place - step][start : start + self._batch_bytes]
                new = _Batch(self._buffers[step % 2], ring, stretch, label) if stretch else None
                if step:
                    transfers = [
                        dist.P2POp(move, batch.message, group=self._group, group_peer=peer)
                        for (move, peer), batch in zip(peers, (new, held), strict=True)
                        if batch
                    ]
                    works = dist.batch_isend_irecv(transfers) if transfers else []
                    if held and step > 1:
                        self._attempt(partial(held.unpack, self._is_damaged))
                    for work in works:
                        work.wait()
                elif new:
                    self._attempt(new.pack)
                held = new
            if held:
                self._attempt(partial(held.unpack, self._is_damaged))

    def _attempt(self, job: Callable[[], None]) -> None:
        try:
            job()
        except Exception as error:
            self._errors = self._errors or [error]


def _side_for(size: int) -> int:
    """It is odd, since an even number of flips of the top bit would leave a sum as it was."""
    return (math.isqrt(size // _WORD_BYTES) + 1) | 1
