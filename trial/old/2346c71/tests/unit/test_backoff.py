import pytest

from shardline.runtime import clock
from shardline.storage.backoff import Backoff


def test_an_address_is_kept_away_from_until_its_last_failure_is_long_ago(monkeypatch: pytest.MonkeyPatch) -> None:
    backoff = Backoff(10)
    for now, failed, avoided in [(0, "ab", "ab"), (6, "b", "ab"), (10, "", "b"), (15, "c", "bc"), (25, "", "")]:
        monkeypatch.setattr(clock, "now", lambda now=now: now)
        backoff.add(failed)
        assert [address for address in "abc" if address in backoff] == list(avoided)
    assert not backoff._until
