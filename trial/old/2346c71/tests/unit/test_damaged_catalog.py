"""One bit of the SQLite catalog flips where no checksum of ours covers it."""

import asyncio
import sqlite3
from contextlib import closing
from pathlib import Path
from unittest import mock

import pytest

from shardline.catalog import SqliteCatalog
from shardline.coordinator.election.leadership import Leadership, campaign
from shardline.coordinator.records.pieces import StoredRecords
from shardline.errors import UnavailableError
from shardline.format.records import RecordCopy


async def lead(path: Path, write: int) -> list[int]:
    """Return the versions that the term finds, and write this one."""
    with closing(SqliteCatalog(path)) as catalog:
        stored = StoredRecords(Leadership(catalog, catalog.transact({}, {"leader": b"us"}) or 0, "us"))
        found = await stored.load()
        await stored.write(RecordCopy("store", "run.a", write, b""))
        return [each.version for each in found]


@pytest.mark.parametrize("flipped", [b"run.e", b"run.A", b"run.\xe1"])
@pytest.mark.parametrize("place", ["index", "table"])
def test_a_record_under_a_damaged_key_does_not_hide_its_later_versions(
    tmp_path: Path, place: str, flipped: bytes
) -> None:
    asyncio.run(lead(path := tmp_path / "catalog", 1))
    with closing(sqlite3.connect(path)) as db:
        query = "SELECT rootpage FROM sqlite_master WHERE type = ? AND tbl_name = 'entries'"
        (page,) = db.execute(query, [place]).fetchone()
    data, span = bytearray(path.read_bytes()), slice((page - 1) * 4096, page * 4096)
    data[span] = data[span].replace(b"records/run.a", b"records/" + flipped)
    path.write_bytes(data)
    assert [asyncio.run(lead(path, version)) for version in (2, 3, 4)] == [[1], [2], [3]]


def test_a_damaged_leader_key_is_claimed_like_a_dead_leaders(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("shardline.coordinator.election.leadership._CHALLENGE_SECONDS", 0)
    client = mock.Mock(call=mock.AsyncMock(side_effect=UnavailableError("no such host")))
    with closing(SqliteCatalog(tmp_path / "catalog")) as catalog:
        catalog.transact({}, {"leader": b"h\xe5re:1 word"})
        leadership = asyncio.run(asyncio.wait_for(campaign(catalog, client, "here:1"), 20))
        assert catalog.get("leader") == leadership.claim
