"""An import that is fenced, slow or cut off."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Callable, Iterator

import pytest
from harness import PATIENCE, Cluster, eventually, tensor_of

from shardline import UnavailableError
from shardline.admin.transfer import importing
from shardline.protocol.coordinator_api import HostStatus
from shardline.protocol.messages import Message
from shardline.rpc.client import Client, LeaderClient, R
from shardline.worker.state import Box

LEASE_SECONDS = 8


def import_step(
    cluster: Cluster, run: str, before_call: Callable[[bool], None], seconds: float = 0, step: int = 1
) -> None:
    """`before_call` hears whether the call is the one that reports the upload."""

    class Meddled(LeaderClient):
        async def call(self, request: Message, reply_type: type[R], held_seconds: float = 0) -> R:
            is_report = isinstance(request, HostStatus) and any(save.report for save in request.saves)
            await asyncio.to_thread(before_call, is_report)
            return await super().call(request, reply_type, held_seconds)

    def read() -> Iterator[bytes]:
        time.sleep(seconds)
        yield whole.tobytes()

    whole = tensor_of(1)
    importer = importing.Importer([importing.Incoming(Box("w", "int32", whole.shape, (0, 0), whole.shape, 4), read)])

    async def conduct() -> None:
        with contextlib.closing(Client(cluster.token)) as client:
            await importer.run(Meddled(client, cluster.store, PATIENCE), run, step, lambda _: None)

    asyncio.run(conduct())


def test_an_import_that_is_fenced_after_its_commit_has_succeeded(healthy: Cluster) -> None:
    run, calls = secrets.token_hex(8), [False]

    def fence_after_the_report(is_report: bool) -> None:
        if calls[-1]:
            eventually(lambda: healthy.steps(run))
            with healthy.launch(run, 1) as job:
                job.restore_tensor(tensor_of(1))
                job.commit(2)
            time.sleep(0.5)  # for the import's session to notice
        calls.append(is_report)

    import_step(healthy, run, fence_after_the_report)
    healthy.assert_restores(run, 1, named=True)


def test_an_import_may_take_any_time_but_a_dead_one_is_given_up(
    healthy: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its open save would keep its space, slow repair down, and hold up every drain."""
    monkeypatch.setattr(importing, "_SILENCE_SECONDS", LEASE_SECONDS)
    import_step(healthy, run := secrets.token_hex(8), lambda _: None, seconds=LEASE_SECONDS + 1)

    def die(is_report: bool) -> None:
        if is_report:
            assert healthy.stored_serials(run) == {1, 2}
            raise UnavailableError("cut off")

    with pytest.raises(UnavailableError):
        import_step(healthy, run, die, step=2)
    eventually(lambda: healthy.stored_serials(run) == {1})
    healthy.assert_restores(run, 1)
