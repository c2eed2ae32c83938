"""A real JAX job of several processes is killed, and resumes. A job that never stopped says what it must then do."""

import contextlib
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import pytest
from harness import PATIENCE, Cluster, eventually
from proxy import PUT, before_nodes, holding

from shardline.local.ports import Ports
from trainers import jax_training
from trainers.jax_training import LAST_STEP, SAVED_STEP, TABLE_BYTES


class Layout(NamedTuple):
    processes: int
    data: int
    model: int


FIRST, OTHER = Layout(2, 2, 2), Layout(3, 2, 3)
Records = list[dict[str, Any]]


class Job(NamedTuple):
    folder: Path
    ranks: list["subprocess.Popen[bytes]"]

    def records(self, having: str) -> list[Records]:
        """By rank. A line that is still being written is left out."""
        texts = ((self.folder / f"{rank}.jsonl").read_text() for rank in range(len(self.ranks)))
        return [[each for each in map(json.loads, text.split("\n")[:-1]) if having in each] for text in texts]

    def wait_for(self, having: str, count: int) -> None:
        def is_there() -> bool:
            assert [rank.poll() for rank in self.ranks] == [None] * len(self.ranks)
            return all(len(records) >= count for records in self.records(having))

        eventually(is_there, 3 * PATIENCE)

    def wait(self) -> None:
        eventually(lambda: any(codes := [rank.poll() for rank in self.ranks]) or None not in codes, 3 * PATIENCE)
        assert [rank.returncode for rank in self.ranks] == [0] * len(self.ranks)

    def kill(self) -> None:
        for rank in self.ranks:
            rank.kill()
        for rank in self.ranks:
            rank.wait()


@contextlib.contextmanager
def started(store: str, mode: str, layout: Layout, parent: Path, orbax: Path, seed: int = 1) -> Iterator[Job]:
    (folder := parent / f"{mode}-{secrets.token_hex(4)}").mkdir()
    with contextlib.closing(Ports()) as ports:
        words = [jax_training.__file__, store, mode, folder, orbax, f"127.0.0.1:{ports.claim_any()}", seed]
        job = Job(folder, [])
        try:
            for rank in range(layout.processes):
                (folder / f"{rank}.jsonl").touch()
                job.ranks.append(subprocess.Popen([sys.executable, *map(str, [*words, rank, *layout])]))
            yield job
        finally:
            job.kill()


def steps_of(job: Job) -> Records:
    """Wait for the job's end, and return each step's loss and digest, on which the ranks must agree."""
    job.wait()
    first, *others = job.records("digest")
    assert all(each == first for each in others)
    return first


class Uninterrupted(NamedTuple):
    steps: Records
    orbax: Path
    """Where stock Orbax has saved it."""


@pytest.fixture(scope="module")
def uninterrupted(tmp_path_factory: pytest.TempPathFactory) -> Uninterrupted:
    folder = tmp_path_factory.mktemp("uninterrupted")
    with started("", "orbax", FIRST, folder, folder / "orbax") as job:
        return Uninterrupted(steps_of(job), folder / "orbax")


@pytest.fixture
def store(cluster: Cluster) -> str:
    for rank in range(OTHER.processes):
        cluster.host(f"host-{rank}")
    return cluster.store


def assert_resumes(store: str, layout: Layout, folder: Path, expected: Records, mode: str = "resume") -> None:
    """The job would begin with other weights, so it can agree with the uninterrupted one only by restoring."""
    with started(store, mode, layout, folder, folder / "orbax", seed=2) as job:
        restored, *trained = steps_of(job)
    assert restored == {"step": SAVED_STEP, "digest": expected[SAVED_STEP - 1]["digest"]}
    assert len(trained) == LAST_STEP - SAVED_STEP
    if layout == FIRST:
        assert trained == expected[SAVED_STEP:]
    losses = [each["loss"] for each in expected[SAVED_STEP:]]
    assert [each["loss"] for each in trained] == pytest.approx(losses, rel=1e-5)


def test_a_job_killed_during_a_save_resumes_on_either_layout(
    cluster: Cluster, store: str, tmp_path: Path, uninterrupted: Uninterrupted
) -> None:
    nodes = before_nodes(cluster)
    with started(store, "save", FIRST, tmp_path, tmp_path) as job:
        job.wait_for("loss", LAST_STEP - 1)
        with holding(nodes, PUT, let_pass=1) as puts:  # The nodes get a part of the second save, and never all.
            (job.folder / "go-on").touch()
            job.wait_for("saving", 1)
            puts.wait()
            for rank in range(FIRST.processes):  # An agent would finish the upload without its worker.
                os.kill(cluster.agent(f"host-{rank}"), signal.SIGKILL)
            job.kill()
    assert cluster.steps("run") == [SAVED_STEP]
    # All four devices hold the table, and each of two processes has read its own half and the other's.
    assert all(1 <= first["bytes_read"] / TABLE_BYTES < 1.05 for (first,) in job.records("bytes_read"))
    for layout in (FIRST, OTHER):
        assert_resumes(store, layout, tmp_path, uninterrupted.steps)


def test_a_killed_job_resumes_from_its_snapshot_through_a_folder(hosted_folder, tmp_path, uninterrupted):
    with started(hosted_folder.store, "snapshot", FIRST, tmp_path, tmp_path) as job:
        job.wait_for("snapshot", SAVED_STEP)
    assert_resumes(hosted_folder.store, OTHER, tmp_path, uninterrupted.steps)


def test_a_process_reads_a_replica_once(store: str, tmp_path: Path) -> None:
    """Each of three writes a third. It reads the rest only to hash it."""
    with started(store, "save", OTHER, tmp_path, tmp_path) as job:
        job.wait_for("loss", LAST_STEP - 1)
    shares = sorted(only["bytes_read"] / TABLE_BYTES for (only,) in job.records("bytes_read"))
    assert len(shares) == 3 and all(1 <= share < 1.05 for share in shares)


def test_a_killed_job_resumes_from_its_last_overlapped_snapshot_on_either_layout(
    cluster: Cluster, store: str, tmp_path: Path, uninterrupted: Uninterrupted
) -> None:
    with started(store, "snapshot", FIRST, tmp_path, tmp_path) as job:
        job.wait_for("snapshot", SAVED_STEP)
        assert {each["status"] for records in job.records("snapshot") for each in records} == {"held"}
        assert SAVED_STEP not in cluster.steps("run")
        job.kill()
    for layout in (OTHER, FIRST):
        assert_resumes(store, layout, tmp_path, uninterrupted.steps)
    assert [each.rescued for each in cluster.listing("run") if each.step == SAVED_STEP] == [True]


def test_what_orbax_wrote_is_imported_on_another_layout_and_resumes(
    store: str, tmp_path: Path, uninterrupted: Uninterrupted
) -> None:
    shutil.copytree(uninterrupted.orbax, tmp_path / "orbax")
    assert_resumes(store, OTHER, tmp_path, uninterrupted.steps, mode="import")
    shutil.rmtree(tmp_path / "orbax")
    assert_resumes(store, FIRST, tmp_path, uninterrupted.steps, mode="import")


def test_leaves_that_not_all_processes_share(store: str, tmp_path: Path) -> None:
    with started(store, "uneven", FIRST, tmp_path, tmp_path) as job:
        job.wait()
    assert job.records("restored") == [
        [{"differing": ["failed", True], "restored": [[7, 7, 7, 7], 5, 7]}],
        [{"differing": ["failed", True], "restored": [[], 5, 8]}],
    ]
