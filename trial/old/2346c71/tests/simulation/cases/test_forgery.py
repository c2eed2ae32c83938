"""A job's token changes no committed step, whatever a node knows of the commit."""

import asyncio
import contextlib

import pytest

from shardline.errors import AuthenticationError
from shardline.format.segments import encode, spans_of
from shardline.protocol.coordinator_api import Placement
from shardline.protocol.messages import Done
from shardline.protocol.node_api import Fragment, PutFragment
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.client import Client
from shardline.storage.reader import SegmentReader
from simulation.cases.test_cases import finish, start
from simulation.cases.test_kept import record
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.disk import Folder
from simulation.faults import next_message
from simulation.history import History
from simulation.programs import Action
from simulation.scenario import play


async def commit_without_node0(cluster: Cluster, history: History, trouble: str) -> PutFragment:
    """Return a put of the save's data. node0 is running afterwards, and has not heard of the commit."""
    await asyncio.sleep(2)
    puts = record(cluster, PutFragment)
    if trouble != "cut off":
        cluster.kill("node0")
    job = start(cluster, history, Action("save"))
    await next_message(cluster, "PutFragment", 10)
    cluster.network.cuts += [({"server0"}, {"coordinator0"}), ({"coordinator0"}, {"server0"})]
    assert await finish(job, 60) == ["committed"] * 2
    if trouble == "emptied":
        cluster.drives["node0"].root = Folder()
    cluster.start("node0")
    await asyncio.sleep(1)
    put: PutFragment = puts[0]
    return put


async def count_taken(cluster: Cluster, fragment: Fragment, **key: int) -> int:
    """Offer node0 all fragments of the segment, coded from other bytes."""

    async def forge() -> int:
        segment, taken = fragment.segment, 0
        records = [memoryview(bytearray(segment.fragment_size)) for _ in range(segment.width)]
        zeros = bytearray(segment.size)  # spans keep no memory alive
        encode(segment, spans_of(zeros), records)
        for index, payload in enumerate(records):
            with contextlib.suppress(AuthenticationError):
                request = PutFragment(Fragment(fragment.save, segment, index), **key)
                await Client(job_token(TOKEN)).call(cluster.address_of("node0"), request, Done, payload=payload)
                taken += 1
        return taken

    return await cluster.new_process("forger", "desk").spawn(forge())


@pytest.mark.parametrize("trouble", ["down", "emptied", "cut off"])
def test_a_node_that_has_missed_a_commit_takes_no_fragment_of_it_from_another_job(trouble: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        put = await commit_without_node0(cluster, history, trouble)
        assert await count_taken(cluster, put.fragment) == 0
        cluster.network.cuts.clear()
        await asyncio.sleep(5)
        await finish(start(cluster, history, Action("restore")))

    play(script, Shape(domains=6))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing binds a committed step to one content.")
def test_a_writer_that_has_kept_its_key_cannot_give_its_own_step_a_second_content() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        put = await commit_without_node0(cluster, history, "cut off")
        assert await count_taken(cluster, put.fragment, write_key=put.write_key) == 0

    play(script, Shape(domains=6))


class TwoContentsError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=TwoContentsError, reason="Nothing binds a committed step to one content.")
def test_a_writer_cannot_give_its_step_two_contents_before_the_commit() -> None:
    """No node misses anything here, so no rule about what a node knows of a commit could prevent it."""

    async def script(cluster: Cluster, history: History) -> None:
        await asyncio.sleep(2)
        puts, job = record(cluster, PutFragment), start(cluster, history, Action("save"))
        await next_message(cluster, "PutFragment", 10)
        cluster.processes["agent@host0"].pause()
        fragment = puts[0].fragment
        await count_taken(cluster, fragment, write_key=puts[0].write_key)
        cluster.processes["agent@host0"].resume()
        assert await finish(job, 60) == ["committed"] * 2

        async def read_from(*nodes: str) -> bytes:
            holders = [(index, cluster.address_of(node)) for index in range(fragment.segment.width) for node in nodes]
            out = memoryview(bytearray(fragment.segment.plain_size((0,))))
            await SegmentReader(Client(TOKEN)).read(fragment.save, Placement(fragment.segment, holders), (0,), out)
            return bytes(out)

        reader = cluster.new_process("reader", "desk")
        others = sorted(cluster.nodes.keys() - {"node0"})
        if await reader.spawn(read_from("node0")) != await reader.spawn(read_from(*others)):
            raise TwoContentsError

    play(script, Shape(domains=6))
