"""How fast one storage node takes fragments, and at what cost in CPU.

    python benchmarks/node_rate.py --tls

Several client processes each stream a fragment to one real node, which checks every block. Its files are in memory,
which keeps the disk out of it. Prints a line of JSON for each round.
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
from shardline.protocol.node_api import Fragment
from shardline.rpc.client import Client
from shardline.rpc.config import token_from_environment
from shardline.runtime.buffers import carve
from shardline.storage.stream import FragmentStream


@cache
def coded_fragment(sections: int) -> tuple[Segment, list[bytes]]:
    """Return a segment, and each section of its first fragment. A client makes them once, and then only sends."""
    data, room, coded = os.urandom(SECTION_BYTES), memoryview(bytearray(2 * SECTION_BYTES)), []
    segment = Segment(secrets.randbits(56), sections * SECTION_BYTES, 4, 2)
    for section in range(sections):
        records = carve(room, segment.width, segment.records_size(segment.section(section)))
        encode(segment, spans_of(data), records, section)
        coded.append(bytes(records[0]))
    return segment, coded


def send(address: str, sections: int) -> int:
    segment, coded = coded_fragment(sections)

    async def stream_all() -> None:
        client, fragment = (
            Client(token_from_environment()),
            Fragment(SaveId("bench", 1 + secrets.randbits(40)), segment, 0),
        )
        stream = FragmentStream(client, address, fragment, lambda _: None)
        for records in coded:
            await stream.send(memoryview(records))
        client.close()

    asyncio.run(stream_all())
    return segment.fragment_size


def main(clients: int = 12, sections: int = 32, rounds: int = 3, tls: bool = False) -> None:
    unwind_on_signals()
    with (
        encrypting(tls),
        own_store(Path("/dev/shm")) as store,
        ProcessPoolExecutor(clients, initializer=partial(coded_fragment, sections)) as pool,
    ):
        node = store.process("node-0")
        addresses = [f"127.0.0.1:{node.port}"] * clients
        for number in range(-1, rounds):  # The first round is not counted, since it waits for the clients to start.
            with meters.cpu(figures := Figures(), "node", [node.pid]):
                started = time.monotonic()
                gb = sum(pool.map(send, addresses, [sections] * clients)) / 1e9
                seconds = time.monotonic() - started
            line = {"gb_per_second": gb / seconds, "node_cpu_seconds_a_gb": figures["node_cpu_seconds"] / gb}
            if number >= 0:
                print(json.dumps({name: round(value, 2) for name, value in line.items()}), flush=True)
            # A virtual machine's first touch of a page costs more than the node's work on it, so use the same again.
            for folder in store.dir.glob("node-0/*/bench"):
                shutil.rmtree(folder)


if __name__ == "__main__":
    typer.run(main)
