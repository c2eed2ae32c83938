"""A holder of the job token that knows a launch's name can do whatever the launch's own hosts can."""

import asyncio
import contextlib
from typing import Any

import pytest
from msgspec.structs import replace

from shardline.agent.save.mirror import _bytes_of, _pieces
from shardline.errors import ShardlineError
from shardline.native.library import crc64
from shardline.protocol.messages import Done
from shardline.protocol.peer_api import BeginMirror, PutMirror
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


@pytest.mark.parametrize("is_forged", [False, pytest.param(True, marks=OPEN)])
def test_a_rescue_commits_no_mirror_that_another_job_has_sent(is_forged: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        overheard = record(cluster, BeginMirror)
        job = start(cluster, history, [Action("snapshot"), FOR_GOOD])
        assert await outcomes(job, 1) == ["held"]
        partner: Any = cluster.living_agents()["host1"]
        (launch,) = partner._launches.values()
        (part,) = launch.saves.mirrors.parts
        begin = next(each for each in overheard if each.ranks.keys() == part.stagings.keys())
        pieces = {each: bytes(_bytes_of(part.arenas[each.rank], each)) for each in _pieces(part.layout)}

        async def forge() -> None:
            client, address = Client(job_token(TOKEN)), partner._context.peer_address
            with contextlib.suppress(ShardlineError):
                # A part with other ranks takes the place of the real one, and the forged one takes its place in turn.
                await client.call(address, replace(begin, ranks=begin.ranks | {9: begin.ranks[min(begin.ranks)]}), Done)
                await client.call(address, begin, Done)
                for piece, real in pieces.items():
                    data = memoryview(bytearray(real))
                    data[len(real) // 2] ^= 1
                    put = PutMirror(begin.launch, part.attempt, piece.rank, piece.offset, crc64(data))
                    await client.call(address, put, Done, payload=data)

        cluster.power_off("host0")
        if is_forged:
            await cluster.new_process("forger", "desk").spawn(forge())
        await asyncio.sleep(0.5)
        job.kill()
        cluster.hosts = ["host1"]
        assert await restored_step(cluster, history) == 1
        if found := [*cluster.violations, *history.check()]:
            raise ForgedError(found)

    play(script, Shape(domains=3, hosts=2))
