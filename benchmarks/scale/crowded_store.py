"""A store of hundreds of nodes and hundreds of large checkpoints, on one machine.

The leader and the nodes are the product's, and talk over TCP. The catalog is SQLite. This is what is not real:

- A process runs many nodes, and they do not scrub.
- The kept checkpoints are copies of one real save, with other segment ids, and with each server's part moved to another
  server. Their folders and catalog records are real. Their files are made up when a node lists or reads them, with
  valid checksums: the manifests as they would be, and the data as zeros. What repair adds to them is a real file.
"""

import asyncio
import logging
import multiprocessing
import os
import secrets
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import cache, lru_cache, partial
from multiprocessing.process import BaseProcess
from pathlib import Path
from random import Random

import msgspec

from shardline.admin.client import Admin
from shardline.catalog import SqliteCatalog
from shardline.coordinator.leader import LeaderSettings
from shardline.coordinator.records import rules
from shardline.coordinator.server import Coordinator
from shardline.daemon.serving import run_server
from shardline.format.manifest import Manifest, pack_manifest
from shardline.format.records import Attempt, Checkpoint, RetentionChange, Run, SaveId
from shardline.format.segments import Segment, encode, spans_of
from shardline.limits import SECTION_BYTES
from shardline.local.ports import HOST, Ports
from shardline.node.filesystem import FileSystem
from shardline.node.server import Node
from shardline.protocol.operator_api import Status
from shardline.rpc.config import token_from_environment
from shardline.rpc.server import listen

PATIENCE = 600.0
_KEPT_PREFIX = "kept-"


class Original(msgspec.Struct):
    """The real save of which the kept checkpoints are copies."""

    checkpoint: Checkpoint
    manifest: Manifest
    names: list[list[str]]
    """Each node's files."""
    runs: int
    kept_per_run: int


class Copies:
    def __init__(self, folder: Path, servers: int, disks: int) -> None:
        self.original = msgspec.msgpack.decode((folder / "original").read_bytes(), type=Original)
        self._servers, self._disks = servers, disks
        self._parts = {segment.id: number for number, segment in enumerate(self.original.checkpoint.manifest)}
        self._names = [[(int(name[:16], 16), name[16:]) for name in names] for names in self.original.names]
        self._manifest = lru_cache(4)(self._pack_manifest)

    def names(self, save: SaveId, node: int) -> list[str]:
        salt = _salt(save)
        names = self._names[(node + salt % self._servers * self._disks) % len(self._names)]
        return [f"{segment_id ^ salt:016x}{rest}" for segment_id, rest in names]

    def checkpoint(self, save: SaveId, epoch: int) -> Checkpoint:
        old = self.original.checkpoint
        manifest = tuple(_salted(old.manifest, save))
        return msgspec.structs.replace(old, serial=save.serial, step=save.serial, epoch=epoch, manifest=manifest)

    def contents(self, save: SaveId, segment: Segment, index: int, section: int) -> memoryview:
        blocks = segment.section(section)
        if (part := self._parts.get(segment.id ^ _salt(save))) is None:
            plain = bytes(segment.plain_size(blocks))
        else:
            plain = self._manifest(save)[part * SECTION_BYTES :][: segment.size]
        records = [memoryview(bytearray(segment.records_size(blocks))) for _ in range(segment.width)]
        encode(segment, spans_of(plain), records, section)
        return records[index]

    def _pack_manifest(self, save: SaveId) -> bytes:
        old = self.original.manifest
        return pack_manifest(msgspec.structs.replace(old, segments=_salted(old.segments, save)))


@cache
def _salt(save: SaveId) -> int:
    return Random(f"{save.run}/{save.serial}").getrandbits(62)


def _salted(segments: Sequence[Segment], save: SaveId) -> list[Segment]:
    salt = _salt(save)
    return [msgspec.structs.replace(each, id=each.id ^ salt) for each in segments]


def _segment_of(name: str) -> Segment:
    segment_id, size, code = name.split("-")
    return Segment(int(segment_id, 16), int(size), int(code[0]), int(code[2]))


@cache
def _size_of(name_without_id: str) -> int:
    return _segment_of("0" + name_without_id).fragment_size


class MadeUpFiles(FileSystem):
    """The real file system, in which the folder of a kept checkpoint also seems to hold that checkpoint's files."""

    def __init__(self, node: int, copies: Callable[[], Copies]) -> None:
        self._node, self._copies = node, copies

    def entries(self, folder: Path) -> list[str]:
        names = super().entries(folder)
        if (save := self._kept_in(folder)) and folder.exists():
            names += self._copies().names(save, self._node)
        return names

    def size(self, path: Path | str) -> int:
        name = str(path).rpartition("/")[2]
        return _size_of(name[16:]) if f"/{_KEPT_PREFIX}" in str(path) else super().size(path)

    def read_ranges(self, path: Path, ranges: Sequence[tuple[int, int]], buffer: memoryview) -> list[memoryview]:
        if (save := self._kept_in(path.parent)) is None or path.exists():
            return super().read_ranges(path, ranges, buffer)
        segment, ((offset, _),) = _segment_of(path.name), ranges  # a section is one block
        return [self._copies().contents(save, segment, int(path.name[-1]), offset // segment.record_offset(1))]

    def _kept_in(self, folder: Path) -> SaveId | None:
        if folder.parent.name.startswith(_KEPT_PREFIX) and int(folder.name) <= self._copies().original.kept_per_run:
            return SaveId(folder.parent.name, int(folder.name))
        return None


class NodeWithoutScrub(Node):
    async def _scrub(self) -> None:
        pass


def kept_run(number: int) -> str:
    return f"{_KEPT_PREFIX}{number:02}"


class CrowdedStore:
    def __init__(self, folder: Path, servers: int, disks: int, ports: list[int]) -> None:
        self.folder, self.servers, self.disks = folder, servers, disks
        self.address, *self._addresses = (f"{HOST}:{port}" for port in ports)
        self.store = f"shardline://{self.address}"
        self.processes: dict[str, BaseProcess] = {}

    @property
    def leader_pid(self) -> int:
        return self.processes["leader"].pid or 0

    def status(self) -> Status:
        return Admin(self.store, timeout=PATIENCE).status()

    def start_leader(self, adds_kept: bool = False) -> None:
        self._start("leader", CrowdedStore._lead, adds_kept)

    def start_nodes(self, name: str, numbers: range) -> None:
        self._start(name, CrowdedStore._serve_nodes, numbers)

    def kill(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.join()

    def files_of(self, save: SaveId) -> list[list[str]]:
        folders = (self._save_folder(node, save) for node in range(len(self._addresses)))
        return list(map(FileSystem().entries, folders))

    def keep_copies(self, original: Original) -> None:
        """This restarts the leader. The nodes find the new folders by themselves."""
        (self.folder / "original").write_bytes(msgspec.msgpack.encode(original))
        for run in map(kept_run, range(original.runs)):
            for serial in range(1, original.kept_per_run + 1):
                for node in range(len(self._addresses)):
                    os.makedirs(self._save_folder(node, SaveId(run, serial)))
        self.kill("leader")
        self.start_leader(adds_kept=True)

    def until(self, condition: Callable[[Status], bool]) -> None:
        give_up = time.monotonic() + PATIENCE
        while not condition(status := self.status()):
            assert time.monotonic() < give_up, f"the store does not get there: {status.repair}, {status.problems}"
            time.sleep(0.5)

    def __getstate__(self) -> object:
        return self.__dict__ | {"processes": {}}

    def _save_folder(self, node: int, save: SaveId) -> Path:
        return self.folder / f"node-{node}/saves/{save.run}/{save.serial}"

    def _start(self, name: str, target: Callable[..., None], *arguments: object) -> None:
        context = multiprocessing.get_context("spawn")
        self.processes[name] = context.Process(target=_logging, args=(self, name, target, *arguments), daemon=True)
        self.processes[name].start()

    def _serve_nodes(self, numbers: range) -> None:
        copies = cache(partial(Copies, self.folder, self.servers, self.disks))

        async def serve(number: int) -> None:
            name, address, files = f"node-{number}", self._addresses[number], MadeUpFiles(number, copies)
            domain = f"server-{number // self.disks}"
            node = NodeWithoutScrub(name, self.folder / name, token_from_environment(), domain=domain, files=files)
            await node.run(listen(address), address, self.store)

        async def serve_all() -> None:
            await asyncio.gather(*map(serve, numbers))

        run_server(serve_all, None, list)

    def _lead(self, adds_kept: bool) -> None:
        settings = LeaderSettings(self.address, len(self._addresses), PATIENCE, is_catalog_embedded=True)
        coordinator = Coordinator(SqliteCatalog(self.folder / "catalog.sqlite"), settings)

        async def add_kept() -> None:
            copies = Copies(self.folder, self.servers, self.disks)
            while not (coordinator._acting_leader and coordinator._acting_leader._is_serving):
                await asyncio.sleep(0.1)
            for run in map(kept_run, range(copies.original.runs)):
                await coordinator._acting_leader._records.update(run, partial(_commit_copies, copies))

        async def lead() -> None:
            leading = coordinator.run(listen(self.address), token_from_environment())
            await asyncio.gather(leading, *([add_kept()] if adds_kept else []))

        run_server(lead, None, list)


def _commit_copies(copies: Copies, run: Run) -> None:
    rules.begin_launch(run, "earlier", copies.original.checkpoint.world_size, False, ())
    intent = rules.Intent(retention=RetentionChange(keep_last=1, keep_every=1))
    for step in range(1, copies.original.kept_per_run + 1):
        serial = rules.open_save(run, "earlier", Attempt(step, 0), PATIENCE, intent)
        assert serial is not None
        checkpoint = copies.checkpoint(SaveId(run.name, serial), run.launches[-1].epoch)
        rules.commit_save(run, "earlier", checkpoint, (), intent)


def _logging(store: CrowdedStore, name: str, target: Callable[..., None], *arguments: object) -> None:
    logging.basicConfig(filename=store.folder / f"{name}.log", level=logging.INFO, format="%(asctime)s %(message)s")
    target(store, *arguments)


@contextmanager
def crowded_store(folder: Path, servers: int, disks: int, processes: int) -> Iterator[CrowdedStore]:
    """The first server has a process of its own, called "first server", so that it can be killed."""
    os.environ["SHARDLINE_TOKEN"] = secrets.token_hex(32)
    with ExitStack() as stack:
        stack.callback((ports := Ports()).close)
        store = CrowdedStore(folder, servers, disks, [ports.claim_any() for _ in range(1 + servers * disks)])
        stack.callback(lambda: list(map(store.kill, list(store.processes))))
        store.start_leader()
        store.start_nodes("first server", range(disks))
        for number in range(processes):
            store.start_nodes(f"nodes-{number}", range(disks + number, servers * disks, processes))
        store.until(lambda status: sum(node.up for node in status.nodes) == servers * disks)
        yield store
