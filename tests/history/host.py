"""A training host. It forks a process for each rank of a launch that the conductor places on it."""

import contextlib
import ctypes
import os
import signal
import sys
import threading
import time

import msgspec

from history import record
from history.hardships import INTERRUPTION
from history.programs import SlippingRank
from history.ranks import TICK_SECONDS, Rank, WarmRank
from history.record import SLIPS, SNAP, WARM, Launch, Line, sort_of
from history.snapshots import SnapshotRank
from shardline.protocol.agent_api import AgentTraffic
from shardline.rpc.host_channel import agent_traffic

_PR_SET_CHILD_SUBREAPER = 36
_RANKS = {"": Rank, WARM: WarmRank, SLIPS: SlippingRank, SNAP: SnapshotRank}


def serve(host: str, store: str, conductor: tuple[str, int]) -> None:
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1)  # so the detached agent is our child, and can be found
    signal.signal(INTERRUPTION, lambda *_: time.sleep(0.001))  # the workers inherit it
    for agent in (host, host + WARM):
        threading.Thread(target=_report_serving, args=(agent, store, Line(conductor)), daemon=True).start()
    line, newest = Line(conductor), None
    while True:
        newest, launches = line.send(record.Poll(host, newest), tuple[int, list[Launch]])
        for launch in launches:
            for rank in (rank for rank, name in enumerate(launch.hosts) if name == host):
                if os.fork() == 0:
                    try:
                        if disk := os.environ.get("SHARDLINE_LOCAL_DIR"):  # or one sort's agent would serve another's
                            os.environ["SHARDLINE_LOCAL_DIR"] = f"{disk}/local{sort_of(launch.run)}"
                        _RANKS[sort_of(launch.run)](launch, rank, Line(conductor)).work(store)
                    finally:
                        os._exit(0)
        with contextlib.suppress(ChildProcessError):
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass
        time.sleep(2 * TICK_SECONDS)


def _report_serving(host: str, store: str, line: Line) -> None:
    """Restores also succeed if no host serves anything, and would then say nothing about the peer and warm paths."""
    before = AgentTraffic()
    while True:
        time.sleep(2 * TICK_SECONDS)
        with contextlib.suppress(OSError, msgspec.DecodeError):  # there is no agent just now
            now = agent_traffic(store, host)
            if now.bytes_out > before.bytes_out:
                line.send(record.Passed(host, now.bytes_out - before.bytes_out))
            for run, size in now.bytes_warm.items():
                if (more := size - before.bytes_warm.get(run, 0)) > 0:
                    line.send(record.Recalled(host, more, run))
            before = now


if __name__ == "__main__":
    serve(sys.argv[1], sys.argv[2], (sys.argv[3], int(sys.argv[4])))
