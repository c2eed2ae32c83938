"""How fast one storage node takes fragments, and at what cost in CPU.

    python benchmarks/node_rate.py --tls

Several client processes send fragments to one real node, which checks every block. Its files are in memory, which keeps
the disk out of it. Prints a line of JSON for each round.
"""

import asyncio
import json
import os
import secrets
import shutil
import time
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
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
def coded_sections(count: int) -> list[tuple[Segment, bytes]]:
    """Return the first fragment of each of so many segments. A client makes them once, and then only sends."""
    data, room, coded = os.urandom(SECTION_BYTES), memoryview(bytearray(2 * SECTION_BYTES)), []
    for _ in range(count):
        segment = Segment(secrets.randbits(56), SECTION_BYTES, 4, 2)
        encode(segment, spans_of(data), fragments := carve(room, 6, segment.fragment_size))
        coded.append((segment, bytes(fragments[0])))
    return coded


def send(address: str, count: int) -> int:
    save = SaveId("bench", 1 + secrets.randbits(40))

    async def put_all() -> None:
        client = Client(token_from_environment())
        for segment, fragment in coded_sections(count):
            await client.call(address, PutFragment(Fragment(save, segment, 0)), Done, payload=memoryview(fragment))
        client.close()

    asyncio.run(put_all())
    return sum(len(fragment) for _, fragment in coded_sections(count))


def main(clients: int = 12, fragments: int = 32, rounds: int = 3, tls: bool = False) -> None:
    unwind_on_signals()
    with (
        encrypting(tls),
        own_store(Path("/dev/shm")) as store,
        ProcessPoolExecutor(clients, initializer=partial(coded_sections, fragments)) as pool,
    ):
        node = store.process("node-0")
        addresses = [f"127.0.0.1:{node.port}"] * clients
        for number in range(-1, rounds):  # The first round is not counted, since it waits for the clients to start.
            with meters.cpu(figures := Figures(), "node", [node.pid]):
                started = time.monotonic()
                gb = sum(pool.map(send, addresses, [fragments] * clients)) / 1e9
                seconds = time.monotonic() - started
            line = {"gb_per_second": gb / seconds, "node_cpu_seconds_a_gb": figures["node_cpu_seconds"] / gb}
            if number >= 0:
                print(json.dumps({name: round(value, 2) for name, value in line.items()}), flush=True)
            # A virtual machine's first touch of a page costs more than the node's work on it, so use the same again.
            for folder in store.dir.glob("node-0/*/bench"):
                shutil.rmtree(folder)


if __name__ == "__main__":
    typer.run(main)
