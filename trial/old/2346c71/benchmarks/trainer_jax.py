"""Compares the stall and the restore of `shardline.jax` with those of Orbax's asynchronous checkpointer.

Each process has one CPU device, and the state is sharded by rows. Every step donates the state and gives it new bytes.
The ways take turns, and each save has ended before the next begins. "call" is the time in `save`. "stall" adds how much
longer the next step takes than one that follows no save, since a save can push its cost into that step. Restores are
by columns, and every byte is checked. Each figure is that of the slowest process. Prints JSON.
"""

import json
import multiprocessing
import os
import shutil
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack, closing
from functools import partial
from multiprocessing.connection import wait
from pathlib import Path
from statistics import mean, median
from tempfile import TemporaryDirectory
from time import perf_counter
from typing import Any

import numpy as np
import typer

from shardline.bench.job import own_store, unwind_on_signals
from shardline.local.ports import Ports
from shardline.rpc.host_channel import stop_agent

LEAVES, COLUMNS = 96, 3072
OURS = {"shardline": False, "shardline, overlap": True}
ORBAX: dict[str, dict[str, bool]] = {
    "orbax": {},
    "orbax, no compression": {"use_compression": False},
    "orbax, no compression, pinned": {"use_compression": False, "enable_pinned_host_transfer": True},
}


class Rank:
    """JAX is imported only here, so that `--help` works without it."""

    def __init__(self, store: str, folder: Path, address: str, processes: int, rank: int, rows: int) -> None:
        import jax
        from jax.experimental import multihost_utils
        from jax.sharding import Mesh, NamedSharding, PartitionSpec

        os.environ["GLOO_SOCKET_IFNAME"] = "lo"
        jax.config.update("jax_platforms", "cpu")
        jax.distributed.initialize(address, processes, rank, coordinator_bind_address=address)
        mesh = Mesh(np.array(jax.devices()), ("x",))
        self.by_rows, self.by_columns = (NamedSharding(mesh, PartitionSpec(*spec)) for spec in (["x"], [None, "x"]))
        self.jax, self.multihost, self.shape = jax, multihost_utils, (rows, COLUMNS)
        self.store, self.folder, self.rank = store, folder, rank
        self.train = jax.jit(partial(jax.tree.map, lambda leaf: leaf + 1), donate_argnums=0)
        self.step, self.state = 0, self.state_at(0, self.by_rows)
        self.saved_steps: dict[str, int] = {}

    def state_at(self, step: int, sharding: Any) -> Any:
        random = self.jax.random
        make = self.jax.jit(lambda seed, step: random.bits(random.key(seed), self.shape) + step, out_shardings=sharding)
        return self.jax.block_until_ready({f"w{seed}": make(seed, np.uint32(step)) for seed in range(LEAVES)})

    def start_together(self) -> float:
        self.multihost.sync_global_devices("start")
        return perf_counter()

    def slowest(self, seconds: float) -> float:
        return float(self.multihost.process_allgather(np.float32(seconds)).max())

    def take_step(self, start: float) -> float:
        self.step, self.state = self.step + 1, self.jax.block_until_ready(self.train(self.state))
        return self.slowest(perf_counter() - start)

    def open(self, way: str, read_only: bool = False) -> Any:
        import orbax.checkpoint as ocp

        from shardline.jax import Checkpointer

        if way in ORBAX:
            return closing(ocp.AsyncCheckpointer(ocp.PyTreeCheckpointHandler(**ORBAX[way])))
        run = way.replace(", ", "-")
        return Checkpointer(self.store, run, host=f"host{self.rank}", keep_last=1, read_only=read_only)

    def time_save(self, way: str, ckpt: Any) -> dict[str, float]:
        plain_step = median(self.take_step(self.start_together()) for _ in range(3))
        if self.rank == 0:
            shutil.rmtree(self.folder / way, ignore_errors=True)
        self.saved_steps[way], start = self.step, self.start_together()
        if way in ORBAX:
            ckpt.save(self.folder / way, self.state)
        else:
            ckpt.save(self.step, self.state, overlap=OURS[way])
        call = perf_counter() - start
        stall = self.take_step(start) - plain_step
        if way in ORBAX:
            ckpt.wait_until_finished()
        elif (outcome := ckpt.wait()).status != "committed":
            raise RuntimeError(outcome)
        return {"call": self.slowest(call), "stall": stall, "done": self.slowest(perf_counter() - start)}

    def time_restore(self, way: str, before: Callable[[], None]) -> float:
        import orbax.checkpoint as ocp

        like = dict.fromkeys(self.state, self.jax.ShapeDtypeStruct(self.shape, np.uint32, sharding=self.by_columns))
        self.start_together()
        before()
        with self.open(way, read_only=True) as ckpt:
            start = self.start_together()
            if way in ORBAX:
                tree = ckpt.restore(self.folder / way, restore_args=ocp.checkpoint_utils.construct_restore_args(like))
            else:
                tree = ckpt.restore(like)[1]
            self.jax.block_until_ready(tree)
            seconds = self.slowest(perf_counter() - start)
        for name, expected in self.state_at(self.saved_steps[way], self.by_columns).items():
            if not np.array_equal(tree[name].addressable_data(0), expected.addressable_data(0)):
                raise RuntimeError(f"{way} has restored other bytes for {name}.")
        return seconds

    def cool_down(self) -> None:
        from peer_ranks import drop_page_cache

        stop_agent(self.store, f"host{self.rank}")
        drop_page_cache(self.folder)


def measure(saves: int, *arguments: Any) -> None:
    rank, seconds = Rank(*arguments), defaultdict[str, dict[str, Any]](dict)
    with ExitStack() as stack:
        checkpointers = {way: stack.enter_context(rank.open(way)) for way in OURS | ORBAX}
        for way in OURS:
            checkpointers[way].restore(rank.state)  # Every job begins so, and this gets the shared memory ready.
        turns = [{way: rank.time_save(way, ckpt) for way, ckpt in checkpointers.items()} for _ in range(saves)]
    for way in checkpointers:
        for what in ("call", "stall", "done"):
            first, *later = (round(turn[way][what], 3) for turn in turns)
            seconds[way][what] = {"first": first, "later mean": round(mean(later), 3), "later worst": max(later)}
    for what, before in {"warm restore": lambda: None, "cold restore": rank.cool_down}.items():
        for way in checkpointers:
            seconds[way][what] = round(rank.time_restore(way, before), 3)
    if rank.rank == 0:
        ours, theirs = (min(seconds[way]["stall"]["later mean"] for way in ways) for ways in (OURS, ORBAX))
        size = LEAVES * rank.shape[0] * COLUMNS * 4
        print(json.dumps({"bytes": size, "seconds": seconds, "best stall over Orbax's best": round(ours / theirs, 2)}))


def main(gib: float = 1, processes: int = 2, saves: int = typer.Option(5, min=2)) -> None:
    unwind_on_signals()
    rows = processes * max(1, round(gib * 2**30 / (LEAVES * COLUMNS * 4 * processes)))
    with TemporaryDirectory(prefix="jax-") as name, own_store(Path(name)) as local, closing(Ports()) as ports:
        job = saves, local.store, Path(name), f"127.0.0.1:{ports.claim_any()}", processes
        process = multiprocessing.get_context("spawn").Process
        ranks = [process(target=measure, args=(*job, rank, rows)) for rank in range(processes)]
        try:
            for each in ranks:
                each.start()
            while not any(each.exitcode for each in ranks) and (left := [each for each in ranks if each.is_alive()]):
                wait([each.sentinel for each in left])
        finally:
            for rank, each in enumerate(ranks):
                each.kill()
                each.join()
                stop_agent(local.store, f"host{rank}")
    raise typer.Exit(any(each.exitcode for each in ranks))


if __name__ == "__main__":
    main.__doc__ = __doc__
    typer.run(main)
