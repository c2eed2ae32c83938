"""A command must get the answer of a leader that is slow, as long as its timeout allows."""

import asyncio
from types import SimpleNamespace
from typing import Any, cast

import pytest

from shardline import UnavailableError
from shardline.admin.client import Admin
from shardline.protocol.coordinator_api import IsLeading
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import GetTicket, Ticket
from shardline.rpc.client import Client, LeaderClient
from shardline.runtime import clock as runtime


def waits_for(monkeypatch: pytest.MonkeyPatch, answer_seconds: float, refusals: int = 0) -> list[float]:
    """Return how long each try was prepared to wait. The timeout is 40 s, and the first tries are refused at once."""
    clock, waits = SimpleNamespace(now=0.0), list[float]()

    async def call(*_: Any, silence_seconds: float) -> Done:
        waits.append(silence_seconds)
        if len(waits) > refusals:
            clock.now += min(silence_seconds, answer_seconds)
            if answer_seconds <= silence_seconds:
                return Done()
        raise UnavailableError("no answer")

    monkeypatch.setattr(runtime, "now", lambda: clock.now)
    leader = LeaderClient(cast(Client, SimpleNamespace(call=call)), "shardline://127.0.0.1:1", 40, 10)
    try:
        asyncio.run(leader.call(IsLeading(), Done))
    finally:
        assert clock.now <= 40
    return waits


def test_a_leader_that_is_always_slow_is_given_longer(monkeypatch: pytest.MonkeyPatch) -> None:
    assert waits_for(monkeypatch, 15) == [10, 20]


def test_a_refusal_does_not_make_the_next_try_wait_longer(monkeypatch: pytest.MonkeyPatch) -> None:
    assert waits_for(monkeypatch, 1, refusals=2) == [10, 10, 10]


def test_a_silent_leader_is_given_up_at_the_timeout(monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.raises(UnavailableError):
        waits_for(monkeypatch, 1000)


@pytest.mark.parametrize("verb", ["rewind", "keep"])
def test_a_change_that_takes_most_of_the_timeout_is_sent_once(monkeypatch: pytest.MonkeyPatch, verb: str) -> None:
    clock, waits = SimpleNamespace(now=0.0), list[float]()

    async def call(_: Client, __: str, request: object, *___: Any, silence_seconds: float) -> Done | Ticket:
        if isinstance(request, GetTicket):  # the leader answers this at once
            return Ticket(1, 1)
        waits.append(silence_seconds)
        clock.now += min(silence_seconds, 4)
        if silence_seconds < 4:
            raise UnavailableError("no answer")
        return Done()

    monkeypatch.setattr(runtime, "now", lambda: clock.now)
    monkeypatch.setattr(Client, "call", call)
    getattr(Admin("shardline://127.0.0.1:1", "token", timeout=5), verb)("run", 1)
    assert waits == [5]
