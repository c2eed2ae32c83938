"""`drain` says why it cannot end."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from shardline.admin import client
from shardline.coordinator.status import problems
from shardline.errors import RefusedError


def test_a_drain_that_waits_for_a_dead_witness_gives_the_remedy(monkeypatch: pytest.MonkeyPatch) -> None:
    status = SimpleNamespace(
        drained=[],
        nodes=[SimpleNamespace(name="dead", draining=True)],
        repair=SimpleNamespace(lacking=0, homeless=0, tolerates=1),
        warnings=[],
        problems=[problems.too_few_witnesses(2, [])],
    )
    leader = mock.Mock(call=mock.AsyncMock(side_effect=[status] * 5 + [AssertionError("it still waits")]))
    monkeypatch.setattr(client, "_LOOK_SECONDS", 0)
    monkeypatch.setattr(client, "_STUCK_SECONDS", -1)
    with pytest.raises(RefusedError, match="recover --force"):
        asyncio.run(client._until_drained(leader, "dead", print))
