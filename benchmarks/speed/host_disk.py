"""How quickly a part goes from its arenas to the host's disk and is read back, beside plain writes and reads."""

import asyncio
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import numpy as np
import typer

from shardline.agent.save.disk import Disk, DiskCopy
from shardline.agent.save.folder import HostFolder
from shardline.agent.save.sealed import InMemory
from shardline.limits import MIB, SECTION_BYTES
from shardline.rpc.host_channel import Arena
from shardline.runtime.buffers import for_a_disk
from shardline.runtime.tasks import run_all


def plain(path: Path, size: int, is_write: bool, threads: int = 8, piece: int = 4 * MIB) -> float:
    """Direct, from huge pages, and with no copy."""

    def move(first: int) -> None:
        for offset in range(first * piece, size, threads * piece):
            (os.pwritev if is_write else os.preadv)(fd, [pages[first * piece :][:piece]], offset)

    pages = for_a_disk(threads * piece)
    pages[:] = os.urandom(len(pages))
    fd, began = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT), time.monotonic()
    os.posix_fallocate(fd, 0, size)
    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(move, range(threads)))
    os.fdatasync(fd)
    os.close(fd)
    return size / (time.monotonic() - began) / 1e9


async def ours(folder: HostFolder, source: InMemory) -> tuple[float, float]:
    async def read(address: int) -> None:
        await copy.content.read(address, min(SECTION_BYTES, source.size - address))

    copy, began = DiskCopy(disk := Disk(folder, True)), time.monotonic()
    await copy.create(folder, source.size)
    await copy.fill(source)
    os.fdatasync(copy.content._file.fd)
    written = time.monotonic()
    await run_all(map(read, range(0, source.size, SECTION_BYTES)), 4)
    rates = source.size / (written - began) / 1e9, source.size / (time.monotonic() - written) / 1e9
    copy.remove()
    await disk.close()
    return rates


def main(mib: int = 1280, tries: int = 5, folder: Annotated[Path | None, typer.Option()] = None) -> None:
    arena = Arena.create("arena", mib * MIB + 4096)
    np.asarray(arena.view)[: mib * MIB].reshape(-1, MIB)[:] = np.frombuffer(os.urandom(MIB), np.uint8)
    source, rows = InMemory.end_to_end(arena, mib * MIB), []
    with tempfile.TemporaryDirectory(dir=folder) as root:
        for _ in range(tries):
            floors = [plain(Path(root, "plain"), source.size, is_write) for is_write in (True, False)]
            Path(root, "plain").unlink()
            rows.append([*floors, *asyncio.run(ours(HostFolder(Path(root, "host")), source))])
    for name, at in ("write", 0), ("read", 1):
        (floor, rate), worst = np.median(rows, axis=0)[[at, at + 2]], min(row[at + 2] for row in rows)
        print(f"{name}: {rate:.2f} GB/s, at worst {worst:.2f}; plain {floor:.2f} GB/s; {rate / floor:.0%}")


if __name__ == "__main__":
    typer.run(main)
