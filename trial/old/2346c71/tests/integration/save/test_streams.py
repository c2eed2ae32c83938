"""Segments of several sections, which hosts stream to the nodes once their share is over 320 MiB."""

import mmap
import os
import random
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
from commands import shardline
from harness import COMMITTED, Cluster, eventually, outcome_of
from hypothesis import given
from hypothesis import strategies as st
from proxy import before_nodes, holding

from shardline import Shard
from shardline.limits import MIB, SECTION_BYTES, SEGMENT_SECTIONS_MAX, SEGMENTS_AT_ONCE
from shardline.node.direct_io import ALIGNMENT
from shardline.node.filesystem import NewFile
from shardline.plan.save import segment_starts

NEXT_SECTION = b"Continue"
SHAPE = 2100, 80_001
"""Just over 20 sections, so one host makes seven segments of three. The last ends in a short block."""


@pytest.fixture(scope="module")
def whole() -> np.ndarray:
    return np.random.default_rng(0).integers(1, 1 << 31, SHAPE, np.int32)


@pytest.fixture
def wide(tmp_path: Path) -> Iterator[Cluster]:
    """With more nodes than a stripe is wide, a sealed segment can go on elsewhere."""
    with Cluster(tmp_path, nodes=12) as cluster:
        yield cluster


def widths(cluster: Cluster) -> Counter[tuple[int, int]]:
    """How many segments of data have each pair of sections and fragments."""
    fragments = Counter(tuple(path.name.split("-")[:2]) for path in cluster.fragments("run"))
    return Counter((-(-int(size) // SECTION_BYTES), count) for (_, size), count in fragments.items() if int(size) > MIB)


def drafts(cluster: Cluster, node: str) -> list[str]:
    return os.listdir(folder) if (folder := cluster.folder(node) / "incoming").exists() else []


@given(st.integers(0, 1 << 40))
def test_a_share_is_cut_into_few_segments_of_whole_sections(size: int) -> None:
    starts = segment_starts(size)
    assert starts.step % SECTION_BYTES == 0 < starts.step <= SEGMENT_SECTIONS_MAX * SECTION_BYTES
    assert len(starts) >= min(-(-size // SECTION_BYTES), SEGMENTS_AT_ONCE // 2 + 1)
    assert len(starts) < size / (SEGMENT_SECTIONS_MAX * SECTION_BYTES) + SEGMENTS_AT_ONCE


def test_a_save_of_5_tb_on_256_hosts_is_25_600_files() -> None:
    assert 256 * len(segment_starts(5 * 10**12 // 256)) * 10 == 25_600


@given(st.lists(st.tuples(st.integers(1, 5 * ALIGNMENT), st.booleans()), max_size=5))
def test_appends_of_any_size_and_alignment_make_one_file(
    tmp_path_factory: pytest.TempPathFactory, parts: list[tuple[int, bool]]
) -> None:
    path, buffer, expected = tmp_path_factory.getbasetemp() / "appended", memoryview(mmap.mmap(-1, MIB)), b""
    file = NewFile(path)
    for size, is_aligned in parts:
        data = buffer[len(expected) % ALIGNMENT + (not is_aligned) :][:size]
        data[:] = random.randbytes(size)
        file.append(data)
        expected += data
    file.close()
    assert path.read_bytes() == expected


@pytest.mark.parametrize(("nodes", "warm"), [(5, False), (6, True)])
def test_a_large_share_is_few_files_and_restores_on_another_layout(
    tmp_path: Path, whole: np.ndarray, nodes: int, warm: bool
) -> None:
    """With five nodes the code is 3+2, whose sections do not end on a page of the disk."""
    with Cluster(tmp_path, warm, nodes=nodes) as cluster:
        with cluster.launch("run", 2, hosts=1) as job:
            job.commit(1, whole)
        assert {sections for sections, _ in widths(cluster)} >= {3}
        cluster.until_full_width("run")
        with cluster.launch("run", 6, hosts=6, site="reader", read_only=True) as readers:
            assert np.array_equal(readers.restore_tensor(whole)[1], whole)
        assert (cluster.bytes_out_of_nodes() < whole.nbytes) or not warm


def test_a_read_of_a_few_rows_reads_little_of_a_large_segment(cluster: Cluster, whole: np.ndarray) -> None:
    with cluster.launch("run", 1) as job:
        job.commit(1, whole)
        cluster.until_full_width("run")
        before, rows = cluster.bytes_out_of_nodes(), np.zeros((2, SHAPE[1]), np.int32)
        assert job.ranks[0].restore({"w": Shard(rows, SHAPE, (1500, 0))}) == 1
    assert np.array_equal(rows, whole[1500:1502])
    eventually(lambda: cluster.bytes_out_of_nodes() > before)
    assert cluster.bytes_out_of_nodes() - before < 2 * MIB


@pytest.mark.parametrize("fault", ["dies", "stalls"])
def test_a_segment_is_sealed_when_a_node_is_lost_in_mid_stream(wide: Cluster, whole: np.ndarray, fault: str) -> None:
    proxies = before_nodes(wide)
    with wide.launch("run", 1) as job, holding(proxies[:1], NEXT_SECTION) as held:
        saves = job.begin(1, whole)
        held.wait()
        assert drafts(wide, "node-0")
        if fault == "dies":
            wide.local.kill("node-0")
        assert outcome_of(saves) == COMMITTED
        assert {1, 2} <= {sections for sections, _ in widths(wide)}
    if fault == "dies":
        wide.local.start("node-0")
    eventually(lambda: not drafts(wide, "node-0"))
    wide.until_full_width("run")
    wide.local.kill("node-1")
    wide.local.kill("node-2")
    wide.assert_restores("run", 1, whole)


def test_a_segment_is_written_again_when_two_nodes_are_lost_in_one_section(wide: Cluster, whole: np.ndarray) -> None:
    proxies = before_nodes(wide)
    with wide.launch("run", 1) as job, holding(proxies, NEXT_SECTION) as held:
        saves = job.begin(1, whole)
        held.wait(len(proxies))
        wide.local.kill("node-0")
        wide.local.kill("node-1")
        held.release()
        assert outcome_of(saves) == COMMITTED
    wide.local.kill("node-2")
    wide.assert_restores("run", 1, whole)


def test_rot_in_a_later_section_is_found_and_rebuilt_to_the_same_bytes(cluster: Cluster, whole: np.ndarray) -> None:
    with cluster.launch("run", 1) as job:
        job.commit(1, whole)
    cluster.until_full_width("run")
    rotten, torn = (max(cluster.fragments("run", node), key=os.path.getsize) for node in ("node-0", "node-1"))
    before = {path: path.read_bytes() for path in (rotten, torn)}
    with rotten.open("r+b") as file:
        file.seek(-MIB, os.SEEK_END)
        file.write(bytes(8))
    os.truncate(torn, len(before[torn]) - MIB)
    assert "damaged" in shardline(cluster, "verify", "run", exits=7)
    cluster.assert_restores("run", 1, whole)
    eventually(lambda: all(path.read_bytes() == data for path, data in before.items()))
