"""A kernel that does not overcommit sends SIGBUS to whoever touches shared memory beyond its limit."""

from pathlib import Path

import pytest

from shardline.limits import MIB
from shardline.runtime.memory import available_bytes


@pytest.mark.parametrize(("mode", "committed", "mebibytes"), [(2, 3500, 364), (2, 100, 1024), (0, 3500, 1024)])
def test_the_limit_counts_only_where_it_is_enforced(tmp_path: Path, mode: int, committed: int, mebibytes: int) -> None:
    (settings := tmp_path / "proc/sys/vm").mkdir(parents=True)
    for name, value in {"overcommit_memory": mode, "admin_reserve_kbytes": 8192, "user_reserve_kbytes": 131072}.items():
        (settings / name).write_text(f"{value}\n")
    lines = {"MemAvailable": 1024, "CommitLimit": 4000, "Committed_AS": committed}
    (tmp_path / "proc/meminfo").write_text("".join(f"{name}: {size * 1024} kB\n" for name, size in lines.items()))
    assert available_bytes(tmp_path) == mebibytes * MIB
