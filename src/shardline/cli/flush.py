"""`shardline flush`"""

import asyncio

from shardline.cli.options import Json, Run, Store, Timeout
from shardline.cli.output import say
from shardline.errors import NotSavedError
from shardline.limits import RETRY_SECONDS
from shardline.wire.client import Leader
from shardline.wire.config import token_from_environment
from shardline.wire.operator import converse
from shardline.wire.operator_api import Flush, Flushed

_FAILURES_MAX = 3


def flush(run: Run, store: Store, json: Json = False, timeout: Timeout = 30) -> None:
    """Commit the run's newest snapshot now, and return when that is done. The job goes on undisturbed."""
    reply = converse(store, token_from_environment(), lambda leader: until_committed(leader, run), timeout)
    latest = "It has no checkpoint." if reply.step is None else f"Its latest step is {reply.step}."
    done = f"Committed the newest snapshot of {run}." if reply.target else f"{run} has no snapshot to commit."
    say(json, {"run": run, "step": reply.step, "flushed": reply.target is not None}, f"{done} {latest}")


async def until_committed(leader: Leader, run: str) -> Flushed:
    reply = first = await leader.call(Flush(run), Flushed)
    while not reply.is_done:
        if reply.failures - first.failures >= _FAILURES_MAX:
            raise NotSavedError(f"The store keeps failing to commit the snapshot of run {run!r}. {reply.reason}")
        await asyncio.sleep(RETRY_SECONDS)
        reply = await leader.call(Flush(run, reply.target), Flushed)
        first = first if first.target else reply
    return reply
