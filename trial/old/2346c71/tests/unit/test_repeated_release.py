"""`keep --undo` and `rewind` may reach one leader, lose their answer, and be repeated to the next."""

from typing import Any
from unittest import mock

import pytest

from shardline import Admin, NotFoundError
from shardline.protocol.operator_api import Keep
from shardline.rpc.client import LeaderClient


def keep(undo: bool, is_there_at_first: bool) -> None:
    async def call(self: LeaderClient, request: Any, *arguments: Any) -> None:
        if isinstance(request, Keep) or not is_there_at_first:
            raise NotFoundError("The run has no such step.")

    with mock.patch.object(LeaderClient, "call", call):
        Admin("shardline://127.0.0.1:1", "a token of sufficient length for any store").keep("run", 1, undo=undo)


def test_a_release_succeeds_if_retention_has_taken_the_step_before_its_answer() -> None:
    keep(undo=True, is_there_at_first=True)


@pytest.mark.parametrize(("undo", "is_there_at_first"), [(True, False), (False, True)])
def test_any_other_missing_step_is_reported(undo: bool, is_there_at_first: bool) -> None:
    with pytest.raises(NotFoundError):
        keep(undo, is_there_at_first)


def test_each_change_has_a_number_of_its_own() -> None:
    admin = Admin("shardline://127.0.0.1:1", "a token of sufficient length for any store")
    with mock.patch.object(LeaderClient, "call") as call:
        admin.rewind("run", 1)
        admin.rewind("run", 1)
        admin.keep("run", 1)
        admin.keep("run", 1, undo=True)
        admin.remove_run("run")
    assert len({0, *(getattr(each.args[0], "id", 0) for each in call.call_args_list)}) == 6
