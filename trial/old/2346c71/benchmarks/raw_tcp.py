"""What separate machines can move over plain TCP, in the pattern of a save and of a restore. No disk takes part.

    python benchmarks/raw_tcp.py serve 7300
    python benchmarks/raw_tcp.py move storage0:7300 storage1:7300 --machines 64 --machine $I --rendezvous worker0:7400

The first runs on each storage machine, and the second on each of the workers' machines. Every writing host sends an
equal part of the save and its parity to every server, and every reading host fetches an equal part of the save from
each. Machine 0 prints the slowest host's seconds as JSON.
"""

import json
import os
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import typer

from shardline.bench.machines import Machines
from shardline.cli.options import parse_size
from shardline.limits import MIB

app = typer.Typer()
_ORDER = struct.Struct("<QQ")
"""How many bytes the host will send, and how many it then wants."""
_PIECE = memoryview(os.urandom(MIB))
_SINK = memoryview(bytearray(MIB))
_STORED_OVER_UNIQUE = 10 / 8


@app.command()
def serve(port: int) -> None:
    def answer(sock: socket.socket) -> None:
        with sock:
            while order := sock.recv(_ORDER.size, socket.MSG_WAITALL):
                sent, wanted = _ORDER.unpack(order)
                receive(sock, sent)
                send(sock, wanted)

    with socket.create_server(("", port), backlog=1024) as listener:
        while True:
            threading.Thread(target=answer, args=[listener.accept()[0]], daemon=True).start()


@app.command()
def move(
    servers: list[str],
    machines: int = 1,
    machine: int = 0,
    rendezvous: str = "",
    size: str = "25GiB",
    readers: int = 48,
) -> None:
    """`readers` is the number of machines that take part in the restore."""
    each = parse_size(size) // len(servers)
    orders = {
        "save_seconds": (int(each * _STORED_OVER_UNIQUE) // machines, 1),
        "restore_seconds": (0, each // readers if machine < readers else 1),
    }

    def exchange(sock: socket.socket, order: tuple[int, int]) -> None:
        sock.sendall(_ORDER.pack(*order))
        send(sock, order[0])
        receive(sock, order[1])

    with Machines(machines, machine) as group, ThreadPoolExecutor(len(servers)) as threads:
        if machines > 1:
            group.meet(_address(rendezvous), orders["save_seconds"], 120)
        sockets, figures = [socket.create_connection(_address(server)) for server in servers], dict[str, float]()
        for name, order in orders.items():
            group.combine({})
            started = time.monotonic()
            list(threads.map(exchange, sockets, [order] * len(sockets)))
            figures |= group.combine({name: time.monotonic() - started})
    if machine == 0:
        print(json.dumps(figures))


def _address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def send(sock: socket.socket, size: int) -> None:
    for start in range(0, size, MIB):
        sock.sendall(_PIECE[: size - start])


def receive(sock: socket.socket, size: int) -> None:
    while size:
        if not (count := sock.recv_into(_SINK[:size], 0, socket.MSG_WAITALL)):
            raise ConnectionResetError("the other end has gone")
        size -= count


if __name__ == "__main__":
    app()
