"""How fast one storage node takes fragments, and at what cost in CPU.

    python benchmarks/node_rate.py --tls

Several client processes send fragments to one real node, which checks every block. Its files are in memory, which keeps
the disk out of it. Prints a line of JSON for each round.
"""

import asyncio
import json
import os
import secrets
import time
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from pathlib import Path

import typer
from tls import encrypting

from shardline.bench import meters
from shardline.bench.figures import Figures
from shardline.bench.job import own_store, unwind_on_signals
from shardline.format.records import SaveId
from shardline.format.segments import Segment, encode, spans_of
from shardline.limits import SECTION_BYTES
from shardline.protocol.messages import Done
from shardline.protocol.node_api import Fragment, PutFragment
from shardline.rpc.client import Client
from shardline.rpc.config import token_from_environment
from shardline.runtime.buffers import carve


@cache
def coded_section() -> tuple[Segment, list[memoryview]]:
    segment = Segment(secrets.randbits(56), SECTION_BYTES, 4, 2)
    fragments = carve(memoryview(bytearray(2 * SECTION_BYTES)), 6, segment.fragment_size)
    data = os.urandom(SECTION_BYTES)
    encode(segment, spans_of(data), fragments)
    return segment, list(fragments)


def send(address: str, count: int) -> int:
    """Send one fragment as a part of `count` different saves, so that the clients spend their time on sending."""
    segment, fragments = coded_section()

    async def put_all() -> None:
        client = Client(token_from_environment())
        for _ in range(count):
            request = PutFragment(Fragment(SaveId("bench", 1 + secrets.randbits(40)), segment, 0))
            await client.call(address, request, Done, payload=fragments[0])
        client.close()

    asyncio.run(put_all())
    return count * segment.fragment_size


def main(clients: int = 12, fragments: int = 32, rounds: int = 3, tls: bool = False) -> None:
    unwind_on_signals()
    with encrypting(tls), own_store(Path("/dev/shm")) as store, ProcessPoolExecutor(clients) as pool:
        node = store.process("node-0")
        addresses = [f"127.0.0.1:{node.port}"] * clients
        list(pool.map(send, addresses, [2] * clients))
        for _ in range(rounds):
            with meters.cpu(figures := Figures(), "node", [node.pid]):
                started = time.monotonic()
                gb = sum(pool.map(send, addresses, [fragments] * clients)) / 1e9
                seconds = time.monotonic() - started
            line = {"gb_per_second": gb / seconds, "node_cpu_seconds_a_gb": figures["node_cpu_seconds"] / gb}
            print(json.dumps({name: round(value, 2) for name, value in line.items()}), flush=True)


if __name__ == "__main__":
    typer.run(main)
