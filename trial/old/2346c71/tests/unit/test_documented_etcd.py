"""An etcd that is set up as the documents say has room for the history that a busy run makes."""

import re
from pathlib import Path

QUOTA_BYTES = 2 << 30
RECORD_BYTES = 125_000
"""A run with 1,000 kept steps. etcd's history has the whole record for each write."""
WRITES_PER_SECOND = 200


def test_the_documented_compaction_keeps_the_history_within_the_default_quota() -> None:
    text = (Path(__file__).parents[2] / "docs" / "deployment.md").read_text()
    ((number, unit),) = re.findall(r"--auto-compaction-retention (\d+)([smh])", text)
    kept_seconds = 2 * int(number) * {"s": 1, "m": 60, "h": 3600}[unit]  # etcd compacts once in each period
    assert kept_seconds * WRITES_PER_SECOND * RECORD_BYTES < QUOTA_BYTES / 2
