"""A save keeps to its `stall_limit` while it encodes a long plain value."""

import secrets
import time

import pytest
from harness import PATIENCE, Cluster

import shardline


class Slow:
    """Encoding one takes 10 ms."""

    encoded = 0

    def encode(self) -> int:
        Slow.encoded += 1
        time.sleep(0.01)
        return 0


shardline.register_type(Slow, "tests.Slow", Slow.encode, lambda _: Slow())


def test_a_save_stops_encoding_at_its_stall_limit(healthy: Cluster) -> None:
    with healthy.launch(secrets.token_hex(8), 1, stall_limit=0.2) as job:
        outcome = job.ranks[0].save(1, {"log": [Slow() for _ in range(300)]}).wait(0)
        assert outcome.status == "failed" and "stall_limit" in outcome.reason
        assert Slow.encoded <= 21


def test_a_save_whose_adapter_overruns_the_stall_limit_fails(healthy: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    def adapt(state: object, overlap: bool) -> object:
        time.sleep(3.1)
        return state

    with healthy.launch(secrets.token_hex(8), 1, stall_limit=3) as job:
        monkeypatch.setattr(job.ranks[0], "adapt", adapt)
        outcome = job.ranks[0].save(1, {"step": 1}).wait(PATIENCE)
        assert outcome.status == "failed" and "stall_limit" in outcome.reason
