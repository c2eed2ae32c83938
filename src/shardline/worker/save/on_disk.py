"""An arena that is a file on the host's disk, for a rank whose state does not fit in memory a second time.

The kernel can drop its pages whenever the trainer needs the memory. The disk may fail or rot, so no write to it may
raise a signal, and the agent checks what it reads against a digest of the sources.
"""

import contextlib
import errno
import mmap
import os
import struct
import time
from collections.abc import Iterator

import numpy as np

from shardline.errors import StagingError
from shardline.limits import MIB
from shardline.native.copy import Copies, catching_faults
from shardline.rpc.host_channel import Arena, SharedMemory
from shardline.runtime.memory import available_bytes
from shardline.runtime.threads import start_daemon
from shardline.worker.copy_thread import Latch

_GENERATION = struct.Struct("q")
_FLUSH_SECONDS = 0.005
_FREE_BYTES_MIN = 90 * MIB
"""For the agent's buffers, and a section in the page cache. With 80 MiB, jobs were killed."""


def require_room_for_buffers(rank: int, bucket_bytes: int) -> None:
    if (available := available_bytes()) < (needed := _FREE_BYTES_MIN + bucket_bytes):
        raise StagingError(
            f"Rank {rank} finds only {max(available, 0) / MIB:,.0f} MiB of memory, and to save from the disk takes "
            f"{needed // MIB}. Give the job more memory."
        )


class DiskArena(Arena):
    is_on_disk = True

    def __init__(self, file: SharedMemory, size: int) -> None:
        super().__init__(file.detach())
        os.ftruncate(self.fd, size + -size % mmap.PAGESIZE + _GENERATION.size)
        self._generation = 0
        self.mapped()

    @property
    def generation(self) -> int:
        return self._generation

    def begin_overwriting(self) -> None:
        self._generation += 1
        os.pwrite(self.fd, _GENERATION.pack(self._generation), self.capacity)

    def empty(self) -> None:
        """Call this before each copy. The kernel would otherwise read every page from the disk before it is written."""
        try:
            self.give_up()
            os.posix_fallocate(self.fd, 0, len(self.view))
        except OSError as error:
            raise StagingError(
                f"The state does not fit in memory, and SHARDLINE_SPILL_DIR cannot take it: {error.strerror}."
            ) from None
        self.digest = 0

    def copy(self, parts: Copies, deadline: float) -> bool:
        with self.writing(deadline):
            return self.put(parts, deadline)

    def put(self, parts: Copies, deadline: float) -> bool:
        """Like `copy`, for a caller that is `writing`."""
        return parts.run(deadline) and self._add(parts.moved(np.array(0), -self.pointer), deadline)

    def replace(self, offset: int, data: bytes, deadline: float) -> bool:
        """The caller is `writing`. If the disk has spoiled the old bytes, the digest no longer fits."""
        old = Copies(np.array([[self.pointer + offset, offset, 1, len(data), 1, 1]]))
        new = Copies(np.array([[np.frombuffer(data, np.uint8).ctypes.data, self.pointer + offset, 1, len(data), 1, 1]]))
        return self._add(old, deadline, -1) and self.put(new, deadline)

    @contextlib.contextmanager
    def writing(self, deadline: float) -> Iterator[None]:
        """Have pages written as they are filled. The kernel waits for those, but kills for ones that are only dirty."""

        def flush() -> None:
            try:
                while not is_over.wait(_FLUSH_SECONDS):
                    os.fdatasync(self.fd)
                os.fdatasync(self.fd)
            except OSError as error:
                errors.append(error)
            finally:
                is_flushed.set()

        is_over, is_flushed, errors = Latch(), Latch(), list[OSError]()
        start_daemon(flush, "shardline-flush")
        try:
            with catching_faults():
                yield
        except BufferError:
            errors.append(OSError(errno.EIO, os.strerror(errno.EIO)))
        finally:
            is_over.set()
        if not is_flushed.wait(deadline - time.monotonic()):
            raise StagingError("SHARDLINE_SPILL_DIR has not taken the state within the stall_limit.")
        if errors:
            raise StagingError(f"SHARDLINE_SPILL_DIR has failed: {errors[0].strerror}.")

    def _add(self, sources: Copies, deadline: float, sign: int = 1) -> bool:
        if (found := sources.hashes(deadline)) is not None:
            self.digest = ((self.digest or 0) + sign * int(found.sum())) % 2**64
        return found is not None
