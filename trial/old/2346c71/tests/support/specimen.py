"""The checkpoint in tests/fixtures, and how it was made: `python tests/support/specimen.py
tests/fixtures/format-2.tar.xz`.

Never make a fixture again. Its use is that older code wrote it: format 1 is of commit bebfca8, and 2 of 90ca3b9.
"""

import sqlite3
import sys
import tarfile
import tempfile
from contextlib import closing
from pathlib import Path

import ml_dtypes
import numpy as np
from harness import Cluster, State, eventually, split

from shardline import PerRank, Shard

RUN, STEP, WORLD_SIZE = "specimen", 200, 4

# One host's rows end in a second block, which is short and needs padding.
ROWS = (np.arange(132 * 251) % 97).astype(np.int32).reshape(132, 251)
COLUMNS = np.arange(6 * 10).reshape(6, 10).astype(ml_dtypes.bfloat16)
COPIES = np.linspace(-1, 1, 33)
VALUES = {
    "scalars": (None, True, -7, 1 << 80, 3e-4, 1 + 2j, "naïve", b"\x00\xff", bytearray(b"ab"), np.float32(1.5)),
    "collections": [{1: "one"}, {2}, frozenset({3}), (np.arange(3, dtype=np.uint8),)],
    "empty": [],
}


def state_of(rank: int) -> State:
    return {
        "model": {"rows": split(ROWS, rank, WORLD_SIZE), "columns": split(COLUMNS, rank, WORLD_SIZE, axis=1)},
        "copies": Shard(COPIES, COPIES.shape, (0,), replica=rank, replicas=WORLD_SIZE),
        "count": np.array(STEP),
        "values": dict(VALUES),
        "seed": PerRank(1000 + rank),
    }


def make(archive: Path, scratch: Path) -> None:
    with Cluster(scratch) as cluster:
        with cluster.launch(RUN, WORLD_SIZE, keep_last=1) as job:
            job.commit(STEP - 100)  # so that the records tell of a retired save too
            assert job.save(STEP, state_of).status == "committed"
        eventually(lambda: cluster.listing(RUN)[0].tolerates == 2 and len(cluster.stored_serials(RUN)) == 1)
        names = [each.name for each in cluster.local.processes]
        for name in names:
            cluster.local.kill(name)
        with closing(sqlite3.connect(cluster.folder("coordinator-0") / "catalog.sqlite")) as catalog:
            catalog.execute("PRAGMA wal_checkpoint")
        with tarfile.open(archive, "x:xz") as tar:
            for name in names:
                tar.add(cluster.folder(name), name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        make(Path(sys.argv[1]), Path(folder))
