"""A store that older code wrote stays readable, and is laid out as docs/format.md says."""

import shutil
import subprocess
import zlib
from functools import reduce
from operator import xor
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from commands import shardline
from harness import PATIENCE, Cluster, State, split
from msgspec.msgpack import decode
from specimen import COLUMNS, COPIES, ROWS, RUN, STEP, VALUES

from shardline import PerRank
from shardline.format import READABLE_FORMATS


@pytest.fixture(params=sorted({1, 2, *READABLE_FORMATS}))
def version(request: pytest.FixtureRequest) -> int:
    """A new format needs a fixture, and an old one cannot drop out of these tests unseen."""
    return int(request.param)


@pytest.fixture
def folder(tmp_path: Path, version: int) -> Path:
    archive = Path(__file__).parents[2] / "fixtures" / f"format-{version}.tar.xz"
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", archive, "--directory", tmp_path], check=True)
    return tmp_path


def assert_restores(cluster: Cluster) -> None:
    def blank(rank: int) -> State:
        return {
            "model": {"rows": split(0 * ROWS, rank, 3, axis=1), "columns": split(np.zeros_like(COLUMNS), rank, 3)},
            "copies": np.zeros_like(COPIES),
            "count": np.array(0),
            "values": dict.fromkeys(VALUES),
            "seed": PerRank(None, merge=list),
        }

    states = [blank(rank) for rank in range(3)]
    with cluster.launch(RUN, 3, read_only=True) as job:
        assert job.each(lambda ckpt: ckpt.restore(states[ckpt.rank])) == [STEP] * 3
    assert np.array_equal(np.hstack([state["model"]["rows"].data for state in states]), ROWS)
    assert np.array_equal(np.vstack([state["model"]["columns"].data for state in states]), COLUMNS)
    for state in states:
        assert np.array_equal(state["copies"], COPIES)
        assert (state["count"], state["seed"].value) == (STEP, [1000, 1001, 1002, 1003])
        assert repr(state["values"]) == repr(VALUES)  # types too


def test_it_restores_and_its_run_goes_on(folder: Path) -> None:
    with Cluster(folder) as cluster:
        assert_restores(cluster)
        with cluster.launch(RUN, 2) as job:
            job.commit(STEP + 100)
        assert cluster.steps(RUN) == [STEP, STEP + 100]


def test_it_restores_with_nodes_missing_and_is_repaired_to_the_same_bytes(folder: Path) -> None:
    with Cluster(folder) as cluster:
        before = {path.name: path.read_bytes() for path in cluster.fragments(RUN)}
        cluster.local.kill("node-0")
        cluster.local.kill("node-3")
        assert_restores(cluster)
        cluster.local.start("node-3")
        cluster.restart("node-0", emptied=True)
        cluster.until_full_width(RUN)
        assert before.items() <= {path.name: path.read_bytes() for path in cluster.fragments(RUN)}.items()


def test_its_catalog_is_recovered_from_the_nodes(folder: Path) -> None:
    shutil.rmtree(folder / "coordinator-0")
    with Cluster(folder) as cluster:
        assert cluster.local.needs_recovery
        assert RUN in shardline(cluster, "recover", "--timeout", PATIENCE)
        assert_restores(cluster)


def test_the_document_is_enough_to_read_it(folder: Path, version: int) -> None:
    """This and the functions below use nothing of Shardline's."""
    sealed = (folder / "node-0" / "notes" / f"run.{RUN}").read_bytes()
    assert zlib.crc32(sealed[:-4]).to_bytes(4, "little") == sealed[-4:]
    checkpoint = decode(decode(sealed[:-4])["body"])["checkpoints"][-1]
    saves = f"node-*/saves/{RUN}/{checkpoint['serial']}"
    manifest = b"".join(read_segment(folder, saves, *segment) for segment in checkpoint["manifest"])
    assert manifest[0] == version
    segments, ((dimensions, first_names, _, _), pages), *_ = decode(manifest[1:])
    data = [read_segment(folder, saves, *segment) for segment in segments]
    tensors = [tensor for page in pages[: len(first_names)] for tensor in decode(zlib.decompress(page))[0]]
    wanted = tensors.index(["model.rows", "int32", list(ROWS.shape)])
    found = np.zeros_like(ROWS)
    for tensor, *corners, _, address, _ in (row for page in pages[len(first_names) :] for row in read_table(page)):
        if tensor == wanted:
            box = found[tuple(map(slice, corners[:dimensions], corners[dimensions:]))]
            box[...] = np.frombuffer(data[address >> 25], "<i4", box.size, address % (1 << 25)).reshape(box.shape)
    assert np.array_equal(found, ROWS)


def read_table(data: bytes) -> Any:
    rows, _, deltas = decode(data)
    return np.frombuffer(zlib.decompress(deltas), "<i8").reshape(-1, rows).cumsum(axis=1).T.tolist()


def read_segment(folder: Path, saves: str, id: int, size: int, k: int, m: int) -> bytes:
    def checksum(number: int, index: int, data: bytes) -> bytes:
        return crc64(id ^ (17 * number + index + 1) * 0x9E3779B97F4A7C15 % (1 << 64), data).to_bytes(8, "little")

    files = [next(folder.glob(f"{saves}/{id:016x}-{size}-{k}+{m}.{index}")).read_bytes() for index in range(k + m)]
    blocks = []
    for number, start in enumerate(range(0, size, 65536)):
        records = [file[number * (-(-65536 // k) + 16) :][: -(-65536 // k) + 16] for file in files]
        cells = [record[:-16] for record in records]
        blocks.append(b"".join(cells[:k])[: min(65536, size - start)])
        for index, record in enumerate(records):
            assert record[-16:] == checksum(number, 16, blocks[-1]) + checksum(number, index, record[:-8])
        for index in range(k, k + m):
            terms = (np.frombuffer(cells[j].translate(dividing_by(index ^ j)), np.uint8) for j in range(k))
            assert reduce(xor, terms).tobytes() == cells[index]
    return b"".join(blocks)


def crc64(seed: int, data: bytes) -> int:
    crc = seed ^ 0xFFFFFFFFFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0xC96C5795D7870F42 * (crc & 1)
    return crc ^ 0xFFFFFFFFFFFFFFFF


def dividing_by(divisor: int) -> bytes:
    """In GF(256), as a table for `bytes.translate`."""
    powers = [1]
    while len(powers) < 255:
        powers.append(powers[-1] << 1 ^ 0x11D * (powers[-1] >> 7))
    return bytes([0, *(powers[powers.index(value) - powers.index(divisor)] for value in range(1, 256))])
