"""Which key an agent uses while it may borrow one."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from shardline.errors import AuthenticationError
from shardline.objects.borrowing import Borrowing


def test_a_key_that_may_not_list_uploads_does_not_count_as_refused():
    objects = Borrowing(AsyncMock(**{"abort_uploads.side_effect": AuthenticationError}))
    with pytest.raises(AuthenticationError):
        asyncio.run(objects.abort_uploads("run/saves", bool))
    assert not objects.was_refused


def test_the_own_key_has_its_turn_again_once_a_lent_one_is_refused():
    objects = Borrowing(AsyncMock(**{"get.return_value": b"own"}))
    objects.was_refused, objects.may_borrow = True, lambda _: True
    objects.lent["run"] = AsyncMock(**{"get.side_effect": AuthenticationError})
    with pytest.raises(AuthenticationError):
        asyncio.run(objects.get("run/record"))
    assert asyncio.run(objects.get("run/record")) == b"own" and not objects.was_refused
