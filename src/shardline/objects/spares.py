"""The buffers from which obstore sends. See journal/buffers-beside-a-restart.md."""

import asyncio
import contextlib
import weakref
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import numpy as np

from shardline.limits import MIB
from shardline.objects.interface import PIECE_BYTES_MAX
from shardline.runtime.memory import spare_bytes

_SMALL_BYTES = MIB
"""A manifest does not queue behind the segments."""
_SHARES = 2
"""They take half of the spare memory. The reads of a part and a restore need the rest."""
_LOOK_SECONDS = 0.02


class _Loan(np.ndarray):
    lender: "Spares"


class _Entry(NamedTuple):
    buffer: memoryview
    loan: Callable[[], object]
    is_over: Callable[[], bool]


class Spares:
    """obstore does not say when it has sent a buffer, so one is reused when nothing refers to it.

    The requests of a cancelled upload go on, and keep theirs. So the bound is on the buffers, and not on each upload.
    """

    def __init__(self) -> None:
        self._buffers: list[_Entry] = []
        self._most = 1
        self._turn = asyncio.Lock()

    async def filled(
        self, size: int, fill: Callable[[memoryview], Awaitable[None]], is_over: Callable[[], bool]
    ) -> memoryview:
        """The buffer counts as lent for as long as anything refers to the result.

        A server that has answered early and reads no more may keep it for ever. So nobody waits for it once obstore's
        call `is_over`.
        """
        if size <= _SMALL_BYTES:
            await fill(small := np.empty(size, np.uint8).data)
            return small
        async with self._turn:
            while (buffer := self._next_buffer()) is None:
                await asyncio.sleep(_LOOK_SECONDS)
        loan = np.frombuffer(buffer, np.uint8, size).view(_Loan)
        loan.lender = self
        self._buffers.append(_Entry(buffer, weakref.ref(loan), is_over))
        try:
            await fill(buffer[:size])
            return loan.data
        finally:
            del loan  # A traceback would keep it, and later uploads might wait for it for ever.

    def _next_buffer(self) -> memoryview | None:
        with contextlib.suppress(OSError):  # There is no descriptor to look with.
            self._most = int(max((spare_bytes() / PIECE_BYTES_MAX + len(self._buffers)) / _SHARES, 1))
        self._buffers = [each for each in self._buffers if each.loan() is None or not each.is_over()]
        for free in [each for each in self._buffers if each.loan() is None]:
            self._buffers = [each for each in self._buffers if each is not free]
            if len(self._buffers) < self._most:
                return free.buffer
        return np.empty(PIECE_BYTES_MAX, np.uint8).data if len(self._buffers) < self._most else None
