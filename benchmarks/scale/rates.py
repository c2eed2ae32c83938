"""What each machine's memory, disk and link can do with no store in the way, measured on all machines at once."""

import os
import socket
import threading
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from benchmarks.support import floors
from shardline.bench.machines import Machines
from shardline.limits import MIB

_STREAMS = 16
_BYTES_PER_SECOND = 160 * MIB
"""How much is copied and written for each second that the links are measured."""


class Rates(msgspec.Struct):
    """In bytes a second."""

    copy: float
    read: float
    disk_write: float
    disk_read: float
    link: float
    """What it took in while it also sent."""


def measure_rates(machines: Machines, folder: Path, port: int, seconds: float) -> Rates:
    size = round(seconds * _BYTES_PER_SECOND)
    machines.combine({})
    memory, disk = floors.memory(size), floors.disk(size, folder)
    return Rates(*memory, *disk, _link(machines, port, seconds) if machines.count > 1 else floors.loopback(4 * size))


def _link(machines: Machines, port: int, seconds: float) -> float:
    """Every machine sends to several others. The first third of the time, in which TCP gathers speed, is left out."""
    received, stop, piece = [0] * _STREAMS, threading.Event(), os.urandom(MIB)

    def send(sock: socket.socket) -> None:
        with sock, suppress(OSError):
            while not stop.is_set():
                sock.sendall(piece)

    def receive(sock: socket.socket, number: int) -> None:
        room = bytearray(MIB)
        with sock, suppress(OSError):
            while not stop.is_set() and (count := sock.recv_into(room)):
                received[number] += count

    with socket.create_server(("", port)) as listener:
        addresses = machines.gather((machines.address, listener.getsockname()[1]), for_all=True)
        steps = (1 + number * (machines.count - 1) // _STREAMS for number in range(_STREAMS))
        outgoing = [socket.create_connection(tuple(addresses[(machines.index + s) % machines.count])) for s in steps]
        threads = [threading.Thread(target=send, args=[sock]) for sock in outgoing]
        threads += [threading.Thread(target=receive, args=[listener.accept()[0], n]) for n in range(_STREAMS)]
    machines.combine({})
    for thread in threads:
        thread.start()
    time.sleep(seconds / 3)
    before, began = sum(received), time.monotonic()
    time.sleep(seconds * 2 / 3)
    rate = (sum(received) - before) / (time.monotonic() - began)
    machines.combine({})
    stop.set()
    for thread in threads:
        thread.join()
    return rate
