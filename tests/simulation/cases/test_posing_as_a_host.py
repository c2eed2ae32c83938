"""A holder of the job token that knows a launch's name can do whatever the launch's own hosts can."""

import asyncio
import contextlib
from typing import Any

import pytest
from msgspec.structs import replace

from shardline.agent.save.mirror import _pieces
from shardline.errors import ShardlineError
from shardline.format.segments import checksum_blocks, spans_of
from shardline.protocol.messages import Done
from shardline.protocol.peer_api import BeginMirror, PutMirror
from shardline.protocol.scope import Scope
from shardline.rpc.auth.run_tokens import run_token
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.client import Client
from simulation.cases.test_kept import record
from simulation.cases.test_snapshots import FOR_GOOD, outcomes, restored_step, start
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.history import History
from simulation.programs import Action
from simulation.scenario import play


class ForgedError(Exception):
    pass


OPEN = pytest.mark.xfail(strict=True, raises=ForgedError, reason="Nothing tells a launch's hosts from another job's.")


@pytest.mark.parametrize(
    "forgers_token",
    [
        pytest.param("", id="no forger"),
        pytest.param(run_token(TOKEN, Scope(("theirs-*",))), id="a token for other runs"),
        pytest.param(run_token(TOKEN, Scope(("theirs-*",), ("*",))), id="a token that may read the run"),
        pytest.param(job_token(TOKEN), id="the job token", marks=OPEN),
    ],
)
def test_a_rescue_commits_no_mirror_that_another_job_has_sent(forgers_token: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        overheard = record(cluster, BeginMirror)
        job = start(cluster, history, [Action("snapshot"), FOR_GOOD])
        assert await outcomes(job, 1) == ["held"]
        partner: Any = cluster.living_agents()["host1"]
        (launch,) = partner._launches.values()
        (part,) = launch.saves.mirrors.parts
        begin = next(each for each in overheard if each.seal.summary.ranks == part.ranks)
        seal, starts = begin.seal, _pieces(begin)
        pieces = {each: b"".join(part.sealed.content.views(each, starts.step)) for each in starts}
        wider = replace(seal, summary=replace(seal.summary, ranks=[*part.ranks, 9]))

        async def forge() -> None:
            client, address = Client(forgers_token), partner._context.peer_address
            with contextlib.suppress(ShardlineError):
                # A part with other ranks takes the place of the real one, and the forged one takes its place in turn.
                await client.call(address, replace(begin, seal=wider), Done)
                await client.call(address, begin, Done)
                for piece, real in pieces.items():
                    data = memoryview(bytearray(real))
                    data[len(real) // 2] ^= 1
                    put = PutMirror(
                        begin.launch, seal.id, piece, checksum_blocks(seal.id, piece, spans_of(data)).tobytes()
                    )
                    await client.call(address, put, Done, payload=data)

        cluster.power_off("host0")
        if forgers_token:
            await cluster.new_process("forger", "desk").spawn(forge())
        await asyncio.sleep(0.5)
        job.kill()
        cluster.hosts = ["host1"]
        assert await restored_step(cluster, history) == 1
        if found := [*cluster.violations, *history.check()]:
            raise ForgedError(found)

    play(script, Shape(domains=3, hosts=2))
