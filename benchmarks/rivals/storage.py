"""The part of peers.py in which both libraries use the same folder or the same S3 server, beside plain clients."""

import math
import os
import secrets
import sys
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, replace
from datetime import timedelta
from mmap import MAP_PRIVATE, PAGESIZE, mmap
from pathlib import Path
from statistics import median
from typing import Any

import numpy as np
import obstore
import torch.distributed as dist
from obstore.store import S3Store

from benchmarks.rivals.connector import s3_reader, s3_writer
from benchmarks.rivals.ranks import (
    ROW_BYTES,
    SETTLE_SECONDS,
    Dcp,
    Folder,
    Seconds,
    Settings,
    Shardline,
    System,
    drop_page_cache,
    launch,
    record,
    scratch,
    start_together,
    time_restores,
    time_saves,
)
from benchmarks.support import links
from shardline.bench.job import own_store
from shardline.linux import MADV_HUGEPAGE

sys.path.append(str(Path(__file__).parents[2] / "tests/support"))
from s3_server import BUCKET, S3Server

_PLAIN_PIECE_BYTES = 32 << 20
_PLAIN_STREAMS = 2
"""For each rank."""

Row = tuple[str, str, list[float]]
"""What was measured, for whom, and each try's figure."""


@dataclass(frozen=True)
class Prefix:
    """`s3torchconnector`'s storage for DCP."""

    endpoint: str
    merge_reads: bool = True

    def create(self, step: int) -> None:
        """A prefix needs no making."""

    def delete(self, step: int) -> None:
        store = S3Store(BUCKET, client_options={"allow_http": True})
        obstore.delete(store, [each["path"] for each in obstore.list(store, f"dcp/{step}").collect()])

    def writer(self, step: int) -> Any:
        return s3_writer(self.endpoint, f"s3://{BUCKET}/dcp/{step}", is_signed=True)

    def reader(self, step: int) -> Any:
        return s3_reader(self.endpoint, f"s3://{BUCKET}/dcp/{step}", self.merge_reads, is_signed=True)


@dataclass(frozen=True)
class PlainFiles:
    folder: Path
    flags: int = 0

    def put(self, name: str, data: memoryview) -> None:
        file = os.open(self.folder / name, os.O_WRONLY | os.O_CREAT | self.flags)
        for start in range(0, len(data), _PLAIN_PIECE_BYTES):
            os.write(file, data[start : start + _PLAIN_PIECE_BYTES])
        os.fsync(file)
        os.close(file)

    def get(self, name: str, out: memoryview) -> None:
        file = os.open(self.folder / name, os.O_RDONLY | self.flags)
        for start in range(0, len(out), _PLAIN_PIECE_BYTES):
            os.readv(file, [out[start : start + _PLAIN_PIECE_BYTES]])
        os.close(file)

    def delete(self, name: str) -> None:
        (self.folder / name).unlink()


class PlainHttp:
    """One signed request for each object, straight from or into memory that is ready, and with no checksum."""

    def put(self, name: str, data: memoryview) -> None:
        self._ask("PUT", name, data).close()

    def get(self, name: str, out: memoryview) -> None:
        with self._ask("GET", name) as answer:
            answer.readinto(out)

    def delete(self, name: str) -> None:
        self._ask("DELETE", name).close()

    def _ask(self, method: Any, name: str, data: memoryview | None = None) -> Any:
        url = obstore.sign(S3Store(BUCKET), method, name, timedelta(hours=1))
        return urllib.request.urlopen(urllib.request.Request(url, data, method=method))


def time_plain(
    _: object,
    client: PlainFiles | PlainHttp,
    files: Path,
    size: int,
    repeats: int,
    settle_seconds: float = SETTLE_SECONDS,
) -> Seconds:
    """The ranks write equal shares of the state's unique bytes, and read them back cold."""
    share = size // dist.get_world_size() // _PLAIN_STREAMS // PAGESIZE * PAGESIZE
    buffers = {secrets.token_hex(8): _in_huge_pages(share) for _ in range(_PLAIN_STREAMS)}
    noise, seconds = np.random.default_rng().bytes(share), {}

    def timed(figure: str, move: Callable[[str, memoryview], None], content: bytes) -> None:
        for buffer in buffers.values():
            buffer[:] = content
        if dist.get_rank() == 0:
            drop_page_cache(files)
            time.sleep(settle_seconds)
        start = start_together()
        with ThreadPoolExecutor() as pool:
            list(pool.map(move, buffers, buffers.values()))
        record(seconds, **{figure: time.perf_counter() - start})
        assert all(bytes(buffer) == noise for buffer in buffers.values())

    for _ in range(repeats):
        timed("commit", client.put, noise)
        timed("restore", client.get, bytes(share))
        for name in buffers:
            client.delete(name)
    return seconds


def _in_huge_pages(size: int) -> memoryview:
    (memory := mmap(-1, size, MAP_PRIVATE)).madvise(MADV_HUGEPAGE)
    return memoryview(memory)


def in_a_folder(settings: Settings, parent: Path | None) -> Iterator[Row]:
    for name, flags in (("Plain files", 0), ("Plain files, direct I/O", os.O_DIRECT)):
        with scratch(parent) as folder:
            yield from _plain(name, settings, PlainFiles(folder, flags), folder)
    with scratch(parent) as folder:
        yield from _library("dcp.save", settings, folder, [Dcp(Folder(folder), blocking=True)])
    with scratch(parent) as folder:
        yield from _library("Shardline", settings, folder, [Shardline(str(folder), settings.workers_max)])
        yield "Objects of a save", "Shardline", [len(list(folder.glob("*/saves/*/*")))]
    with scratch(parent) as folder, own_store(folder) as local:
        yield from _library("Shardline on nodes", settings, folder, [Shardline(local.store, settings.workers_max)])


def on_s3(settings: Settings, parent: Path | None, mbit: float | None = None) -> Iterator[Row]:
    """With `mbit`, the server's link is capped for the restores."""
    if not mbit:
        with _server(parent) as server:
            yield from _plain("Raw client", settings, PlainHttp(), server.folder)
    with _server(parent) as server:
        prefix, cap = Prefix(server.endpoint), mbit and {server.port: mbit}
        systems: list[System] = [Dcp(each, blocking=True) for each in (prefix, replace(prefix, merge_reads=False))]
        yield from _library("s3torchconnector", settings, server.folder, systems, cap)
    with _server(parent) as server:
        ours, cap = Shardline(server.new_address(), settings.workers_max), mbit and {server.port: mbit}
        yield from _library("Shardline", settings, server.folder, [ours], cap)


@contextmanager
def _server(parent: Path | None) -> Iterator[S3Server]:
    with scratch(parent) as folder, S3Server(folder) as server:
        os.environ.update(server.env)
        yield server


def _plain(name: str, settings: Settings, client: PlainFiles | PlainHttp, files: Path) -> Iterator[Row]:
    print(f"{name}: writing and reading", file=sys.stderr)
    seconds = launch(
        settings.writers,
        math.prod(settings.writers),
        time_plain,
        client,
        files,
        settings.rows * ROW_BYTES,
        settings.saves,
    )
    yield "Commit (s)", name, seconds["commit"]
    for mesh in settings.readers:
        yield f"Cold restore on {mesh[0]}x{mesh[1]} (s)", name, seconds["restore"]


def _library(name: str, settings: Settings, files: Path, systems: list[System], cap: Any = None) -> Iterator[Row]:
    """A restore counts with the best of the settings in `systems`."""
    print(f"{name}: saving", file=sys.stderr)
    saves = 0 if cap else settings.saves
    try:
        seconds = launch(settings.writers, settings.rows, time_saves, systems[0], saves)
        if saves:
            yield "Commit (s)", name, seconds["commit"]
        for mesh in settings.readers:
            print(f"{name}: restoring on {math.prod(mesh)} ranks", file=sys.stderr)
            tries = []
            for system in systems:
                if cap:
                    links.cap(cap)
                (seconds,) = launch(mesh, settings.rows, time_restores, [system], files, saves + 1, settings.restores)
                tries.append((seconds["restore"], links.bytes_sent()[0] / settings.restores if cap else 0))
            restores, size = min(tries, key=lambda each: median(each[0]))
            yield f"Cold restore on {mesh[0]}x{mesh[1]} (s)", name, restores
            if cap:
                yield f"Read over unique bytes on {mesh[0]}x{mesh[1]}", name, [size / (settings.rows * ROW_BYTES)]
    finally:
        systems[0].make_cold()
