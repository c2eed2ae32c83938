"""How long a small mixture of experts takes to commit, beside as many bytes under few names. All processes are real.

    python -m benchmarks.scale.small_experts --form shards --form arrays --form nested --form absent --form few

A host is a process, and its ranks are threads. Each expert is held by two ranks.
"""

import multiprocessing
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from enum import StrEnum
from multiprocessing.synchronize import Barrier
from typing import Annotated, Any

import numpy as np
import typer

from shardline import Checkpointer, Shard
from shardline.bench import meters
from shardline.bench.figures import Figures
from shardline.bench.job import own_store, unwind_on_signals
from shardline.rpc.host_channel import agent_pid, stop_agent

_PER_HOST, _COPIES, _SAVES, _PATIENCE = 8, 2, 3, 600


class Form(StrEnum):
    SHARDS = "shards"
    """Declared replicas."""
    ARRAYS = "arrays"
    NESTED = "nested"
    """A dict for each expert."""
    ABSENT = "absent"
    """Every rank also names the experts that it does not hold, with an empty list."""
    FEW = "few"
    """Thirty names on each rank."""


def state_of(form: Form, rank: int, ranks: int, names: int, size: int) -> dict[str, Any]:
    copy, share = divmod(rank, ways := ranks // _COPIES)
    experts = 10 * ways if form is Form.FEW else names // 3
    state: dict[str, Any] = {}
    for expert in range(experts) if form is Form.ABSENT else range(share, experts, ways):
        own: dict[str, Any] = {}
        for name in "gate", "up", "down":
            if expert % ways != share:
                own[name] = []
                continue
            array = np.full((size // (3 * experts * 64), 16), expert, np.float32)
            is_plain = form in (Form.ARRAYS, Form.NESTED)
            own[name] = array if is_plain else Shard(array, array.shape, (0, 0), copy, _COPIES)
        prefix = f"layers.{expert // 1024}.experts.{expert % 1024}"
        state |= {prefix: own} if form is Form.NESTED else {f"{prefix}.{name}": each for name, each in own.items()}
    return state


def play_host(store: str, form: Form, host: int, ranks: int, names: int, size: int, hosts: Barrier) -> None:
    together = threading.Barrier(_PER_HOST, lambda: hosts.wait(_PATIENCE) and None)

    def play(rank: int) -> None:
        state, place = state_of(form, rank, ranks, names, size), {"rank": rank, "host": f"host-{host}"}
        with Checkpointer(store, form.value, world_size=ranks, launch="one", stall_limit=300, **place) as ckpt:
            for step in range(1, _SAVES + 1):
                together.wait()
                ckpt.commit(step, state)
                together.wait()

    with ThreadPoolExecutor(_PER_HOST) as pool:
        list(pool.map(play, range(host * _PER_HOST, (host + 1) * _PER_HOST)))


def main(
    form: Annotated[list[Form], typer.Option(help="May be given several times.")],
    ranks: int = 256,
    names: int = 100_000,
    mebibytes: int = 768,
) -> None:
    unwind_on_signals()
    spawn, hosts = multiprocessing.get_context("spawn"), range(ranks // _PER_HOST)
    print("| Form | Save | Commit (s) | CPU: workers | agents | leader |\n|---|--:|--:|--:|--:|--:|")
    with own_store() as store:
        leader = [each.pid for each in store.processes if each.role == "coordinator"]
        try:
            for each in form:
                barrier = spawn.Barrier(len(hosts) + 1)
                arguments = ((store.store, each, host, ranks, names, mebibytes << 20, barrier) for host in hosts)
                workers = [spawn.Process(target=play_host, args=some, daemon=True) for some in arguments]
                for worker in workers:
                    worker.start()
                for save in range(1, _SAVES + 1):
                    barrier.wait(_PATIENCE)
                    began, cpu = time.monotonic(), Figures()
                    with (
                        meters.cpu(cpu, "leader", leader),
                        meters.cpu(cpu, "agents", [agent_pid(store.store, f"host-{host}") or 0 for host in hosts]),
                        meters.cpu(cpu, "workers", [worker.pid or 0 for worker in workers]),
                    ):
                        barrier.wait(_PATIENCE)
                    cells = (f"{value:.2f}" for value in (time.monotonic() - began, *cpu.values()))
                    print(f"| {each} | {save} | {' | '.join(cells)} |", flush=True)
                for worker in workers:
                    worker.join()
        finally:
            for host in hosts:
                stop_agent(store.store, f"host-{host}")


if __name__ == "__main__":
    typer.run(main)
