"""Seconds from `save` to its commit, and of a restore, when a coordinator or an etcd member is lost just before.

python benchmarks/failover.py
"""

import argparse
import contextlib
import os
import signal
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np

from shardline import Checkpointer
from shardline.admin.client import Admin
from shardline.catalog.gateway import Gateway
from shardline.local import LocalStore
from shardline.local.etcd.member import is_serving
from shardline.rpc.host_channel import stop_agent

REPEATS, REST_SECONDS, PATIENCE = 5, 3.0, 60.0


def leader(local: LocalStore) -> str:
    address = Admin(local.store, local.env["SHARDLINE_TOKEN"], PATIENCE).status().leader
    return next(each.name for each in local.processes if address.endswith(f":{each.port}"))


def etcd_leader(local: LocalStore) -> str:
    def leads(port: int) -> bool:
        with Gateway(f"http://127.0.0.1:{port}", local.env["SHARDLINE_TOKEN"]) as gateway:
            status = gateway.call("maintenance/status", {})
        return bool(status["leader"] == status["header"]["member_id"])

    return next(each.name for each in local.processes if each.role == "etcd" and leads(each.port))


def await_members(local: LocalStore) -> None:
    """On a busy machine a rejoin can outlast the rest, and the next fault would leave etcd no majority."""
    urls = [f"http://127.0.0.1:{each.port}" for each in local.processes if each.role == "etcd"]
    deadline = time.monotonic() + PATIENCE
    while not all(is_serving(url, local.env["SHARDLINE_TOKEN"]) for url in urls):
        if time.monotonic() > deadline:
            raise SystemExit("An etcd member did not come back.")
        time.sleep(0.1)


def time_without(local: LocalStore, name: str, fate: str, action: Callable[[], None]) -> float:
    local.kill(name) if fate == "killed" else local.signal(name, signal.SIGSTOP)
    started = time.monotonic()
    action()
    seconds = time.monotonic() - started
    local.start(name) if fate == "killed" else local.signal(name, signal.SIGCONT)
    time.sleep(REST_SECONDS)
    await_members(local)
    return seconds


@contextlib.contextmanager
def store_on_etcd(**options: Any) -> Iterator[tuple[LocalStore, Checkpointer]]:
    """A store with three etcd members, and a job of one rank whose `Checkpointer` has these options."""
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="shardline-failover-")))
        local = stack.enter_context(LocalStore(folder, etcd=3))
        os.environ.update(local.env, SHARDLINE_LOG_DIR=str(folder / "logs"))
        stack.callback(stop_agent, local.store, "host")
        ckpt = Checkpointer(local.store, "run", rank=0, world_size=1, launch="only", host="host", **options)
        yield local, stack.enter_context(ckpt)


def main() -> None:
    state = {"w": np.arange(1 << 20)}
    with store_on_etcd() as (local, ckpt):

        def save() -> None:
            if (outcome := ckpt.save(1, state).wait(PATIENCE)).status != "committed":
                raise SystemExit(outcome.reason)

        def restore() -> None:
            ckpt.restore(state)

        victims: list[tuple[str, Callable[[LocalStore], str]]] = [
            ("the standby", lambda local: {"coordinator-0": "coordinator-1"}.get(leader(local), "coordinator-0")),
            ("the leader", leader),
            ("etcd's leader", etcd_leader),
        ]
        for who, find in victims:
            for fate in ("killed", "paused"):
                for action in (save, restore):
                    times = [time_without(local, find(local), fate, action) for _ in range(REPEATS)]
                    spread = f"{statistics.median(times):.2f} s ({min(times):.2f} to {max(times):.2f})"
                    print(f"{who} {fate}, {action.__name__}: {spread}", flush=True)


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter).parse_args()
    main()
