"""What this machine can do with no store in the way, in bytes a second."""

import mmap
import os
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from shardline import linux
from shardline.limits import MIB

_PIECE_BYTES = 8 * MIB


def loopback(size: int, streams: int = 4) -> float:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        pairs = [(socket.create_connection(listener.getsockname()), listener.accept()[0]) for _ in range(streams)]
    pieces = size // _PIECE_BYTES // streams

    def move(number: int, piece: mmap.mmap) -> None:
        with pairs[number // 2][number % 2] as sock:
            for _ in range(pieces):
                sock.recv_into(piece, 0, socket.MSG_WAITALL) if number % 2 else sock.sendall(piece)

    return pieces * streams * _PIECE_BYTES / _seconds_of(move, 2 * streams)


def durable_writes(size: int) -> float:
    return disk(size)[0]


def disk(size: int, parent: Path | None = None) -> tuple[float, float]:
    """Durable writes, and reads. Both go past the page cache, which on our machines is faster than through it."""
    threads = min(48, size // _PIECE_BYTES)
    pieces = size // _PIECE_BYTES // threads

    def write(number: int, piece: mmap.mmap) -> None:
        with open(os.open(Path(folder, str(number)), os.O_WRONLY | os.O_CREAT | os.O_DIRECT), "wb", 0) as file:
            for _ in range(pieces):
                file.write(piece)
            os.fsync(file.fileno())

    def read(number: int, piece: mmap.mmap) -> None:
        with open(os.open(Path(folder, str(number)), os.O_RDONLY | os.O_DIRECT), "rb", 0) as file:
            while file.readinto(piece):
                pass

    with TemporaryDirectory(dir=parent) as folder:
        writing, reading = _seconds_of(write, threads), _seconds_of(read, threads)
    os.sync()
    moved = pieces * threads * _PIECE_BYTES
    return moved / writing, moved / reading


def memory(size: int) -> tuple[float, float]:
    """Copies into memory that is already touched, and plain reads, on all cores at once. Each is the best of three."""
    threads = len(os.sched_getaffinity(0))
    with ThreadPoolExecutor(threads) as pool:
        pairs = list(pool.map(lambda _: np.ones((2, size // threads // 8), np.uint64), range(threads)))

        def rate(work: Callable[[np.ndarray], object]) -> float:
            started = time.monotonic()
            list(pool.map(work, pairs))
            return size / (time.monotonic() - started)

        copies = max(rate(lambda pair: np.copyto(*pair)) for _ in range(3))
        return copies, 2 * max(rate(np.sum) for _ in range(3))


def _seconds_of(work: Callable[[int, mmap.mmap], None], threads: int) -> float:
    pieces = [mmap.mmap(-1, _PIECE_BYTES, mmap.MAP_PRIVATE) for _ in range(threads)]
    for piece in pieces:
        piece.madvise(linux.MADV_HUGEPAGE)
        piece[:] = os.urandom(_PIECE_BYTES)
    started = time.monotonic()
    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(work, range(threads), pieces))
    return time.monotonic() - started
