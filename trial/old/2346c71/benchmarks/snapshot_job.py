"""One host's ranks of a job that resumes, checks every byte, and then takes a snapshot after every step.

Run it on each of several machines, destroy one at a chosen moment, and start it again on the others under a new
--launch. Rank 0 of each host prints a line of JSON for the restore and for each outcome, so the newest held step of one
launch can be compared with the step that the next one restores.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated

import numpy as np
import typer
from numpy.typing import NDArray

from shardline import Checkpointer, Shard
from shardline.limits import MIB

COLUMNS = 4096


def rows_at(step: int, start: int, stop: int) -> NDArray[np.uint64]:
    """Every item differs from all others, and from itself at any other step."""
    positions = np.arange(start * COLUMNS, stop * COLUMNS, dtype=np.uint64).reshape(-1, COLUMNS)
    return (positions + np.uint64(step << 40)) * np.uint64(0x9E3779B97F4A7C15)


def main(
    store: Annotated[str, typer.Option()],
    launch: Annotated[str, typer.Option()],
    host: Annotated[int, typer.Option(help="This host's number, from 0.")],
    hosts: Annotated[int, typer.Option()],
    ranks: Annotated[int, typer.Option(help="On each host.")] = 2,
    mib: Annotated[int, typer.Option(help="Of the whole state.")] = 512,
    steps: int = 1000,
    step_seconds: float = 2,
    run: str = "snapshots",
) -> None:
    rows, world_size = mib * MIB // (8 * COLUMNS), hosts * ranks

    def train(rank: int) -> None:
        def say(**facts: object) -> None:
            if rank % ranks == 0:
                print(json.dumps({"time": round(time.time(), 1), "launch": launch, **facts}), flush=True)

        start, stop = (rows * edge // world_size for edge in (rank, rank + 1))
        data = np.zeros((stop - start, COLUMNS), np.uint64)
        state = {"weights": Shard(data, (rows, COLUMNS), (start, 0))}
        with Checkpointer(store, run, rank=rank, world_size=world_size, launch=launch) as ckpt:
            say(joined=world_size)
            began, last = time.monotonic(), ckpt.restore(state)
            if last is not None and not np.array_equal(data, rows_at(last, start, stop)):
                raise SystemExit(f"Rank {rank} has restored wrong bytes of step {last}.")
            say(restored=last, seconds=round(time.monotonic() - began, 1))
            for step in range((last or 0) + 1, (last or 0) + 1 + steps):
                time.sleep(step_seconds)
                data[:] = rows_at(step, start, stop)
                began = time.monotonic()
                status = ckpt.snapshot(step, state).wait().status  # the wait stands in for the step's collectives
                say(step=step, status=status, seconds=round(time.monotonic() - began, 1))

    with ThreadPoolExecutor(ranks) as threads:
        list(threads.map(train, range(host * ranks, (host + 1) * ranks)))


if __name__ == "__main__":
    typer.run(main)
