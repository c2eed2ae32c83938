"""A restore from the hosts' memory, beside DCP's from the page cache, on the state and the ranks of peers.py.

python -m benchmarks.rivals.from_memory [--gib 4] [--readers 4x4,6x2,3x8]
"""

import json
import math
import time
from statistics import median

import typer

from benchmarks.rivals.ranks import (
    ROW_BYTES,
    Dcp,
    Folder,
    Seconds,
    Shardline,
    State,
    System,
    launch,
    record,
    scratch,
    start_together,
)
from shardline.bench.job import own_store, unwind_on_signals

STEP = 1


def save(state: State, systems: dict[str, System]) -> None:
    state.fill(STEP)
    for system in systems.values():
        with system.join(state) as client:
            client.before_save(STEP)
            start_together()
            assert client.save(STEP)(600)


def restore(state: State, systems: dict[str, System], repeats: int) -> Seconds:
    seconds: Seconds = {}
    for name, system in [*systems.items()] * repeats:
        state.spoil(STEP)
        with system.join(state) as client:
            start = start_together()
            client.restore(STEP)
            record(seconds, **{name: time.perf_counter() - start})
        state.check(STEP)
    return seconds


def main(gib: float = 4, writers: str = "4x4", readers: str = "4x4,6x2,3x8", restores: int = 3) -> None:
    """Prints a line of JSON for each layout of the readers, with the slowest rank's seconds."""
    unwind_on_signals()
    first, *meshes = (tuple(map(int, text.split("x"))) for text in (writers, *readers.split(",")))
    counts = [math.prod(mesh) for mesh in (first, *meshes)]
    rows = math.lcm(*counts) * max(1, round(gib * 2**30 / ROW_BYTES / math.lcm(*counts)))
    with scratch(None) as folder, own_store() as local:
        systems = {"dcp": Dcp(Folder(folder), blocking=True), "shardline": Shardline(local.store, max(counts))}
        try:
            launch(first, rows, save, systems)
            for mesh in meshes:
                seconds = launch(mesh, rows, restore, systems, restores)
                line = {name: [round(each, 3) for each in tries] for name, tries in seconds.items()}
                ratio = median(seconds["dcp"]) / median(seconds["shardline"])
                print(json.dumps({"readers": mesh, **line, "times_faster": round(ratio, 2)}), flush=True)
        finally:
            systems["shardline"].make_cold()


if __name__ == "__main__":
    typer.run(main)
