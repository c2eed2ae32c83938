"""2,048 writers onto 1,536 and 3,072 readers on one machine, held against the targets. Needs 32 cores and 100 GB.

    python benchmarks/full_count.py --model dense --model fsdp --model moe --out figures.json

The fully sharded state is also compared with PyTorch DCP's planning, for which torch must be installed.
"""

import json
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Annotated, Any

import numpy as np
import typer

from shardline.bench.workload import Model, Workload, WorkloadLayout
from shardline.plan.layout import owned_parts, sizes_of
from shardline.worker.state import Box, layout_of

WRITERS = 2048
READERS = {
    "1536": "1,536",
    "3072": "3,072",
    "8:weights": "8, weights only",
    "1536:transposed": "1,536, rows as columns",
}
REAL_BYTES = 5 * 10**12
HERE = Path(__file__).parent

Row = tuple[str, float, str]


def run(*command: object) -> Any:
    return json.loads(subprocess.check_output([sys.executable, *map(str, command)]))


def staged_bytes(workload: Workload, rank: int) -> int:
    boxes = [
        Box(each.name, "any", each.global_shape, each.offset, each.shape, each.item_bytes, each.replica, each.replicas)
        for each in workload.pieces(WorkloadLayout(WRITERS), rank)
    ]
    return int(sizes_of(owned_parts(layout_of(boxes, rank)[0])).sum())


def staging_balance(model: Model) -> float:
    with ProcessPoolExecutor() as pool:
        sizes = list(
            pool.map(partial(staged_bytes, Workload(model, REAL_BYTES, WRITERS)), range(WRITERS), chunksize=16)
        )
    return float(max(sizes) / np.mean(sizes))


def rows_of(model: Model, report: Any) -> Iterator[Row]:
    first, *later = saves = report["saves"]
    yield "Chunks", first["chunks"], ""
    yield "Files a save", max(save["stored_files"] for save in saves), "4,096"
    yield "Requests to nodes a save", max(save["node_requests"] for save in saves), "10,000"
    yield "Catalog writes a save", max(save["catalog_writes"] for save in saves), "10"
    yield "Stored over unique bytes", max(save["stored_bytes"] / save["unique_bytes"] for save in saves), "1.6"
    yield "Busiest worker's staged bytes over the mean, at 5 TB", staging_balance(model), "1.15"
    yield "Join, 2,048 (s)", first["join_seconds"], ""
    for label, name, limit in [
        ("Stall", "stall_seconds", ""),
        ("Commit", "commit_seconds", "15"),
        ("Coordinator CPU", "coordinator_cpu_seconds", ""),
    ]:
        yield f"{label}, first save (s)", first[name], limit
        yield f"{label}, worst later save (s)", max(save[name] for save in later), limit
    yield "Coordinator's peak memory, first save (MiB)", first["coordinator_peak_bytes"] / 2**20, "1,536"
    for readers, restore in zip(READERS.values(), report["restores"], strict=True):
        yield f"On {readers}: join (s)", restore["join_seconds"], ""
        yield f"On {readers}: restore (s)", restore["restore_seconds"], "40"
        yield f"On {readers}: delivered over unique bytes", restore["delivered_bytes"] / restore["unique_bytes"], ""
        yield (
            f"On {readers}: out of nodes over unique bytes",
            restore["node_bytes_out"] / restore["unique_bytes"],
            "1.1",
        )
        yield f"On {readers}: busiest node over the mean", restore["busiest_node_ratio"], "1.25"
        yield f"On {readers}: busiest agent over the mean", restore["busiest_agent_ratio"], "1.5"
        if "busiest_server_ratio" in restore:
            yield f"On {readers}: ... in bytes served to peers alone", restore["busiest_server_ratio"], "1.5"
        yield f"On {readers}: an agent's peak memory (MiB)", restore["agent_peak_bytes"] / 2**20, ""


def against_dcp(report: Any) -> Iterator[Row]:
    """DCP gets 300 tensors a rank. Our save has more, and also codes, writes and confirms its manifest."""
    dcp, ours = run(HERE / "dcp_planning.py"), run(HERE / "headroom.py", "--writers", WRITERS)
    first, *later = (save["coordinator_cpu_seconds"] for save in report["saves"])
    yield "DCP's coordinator CPU (s)", dcp["coordinator_seconds"], ""
    yield "... over ours, first save", dcp["coordinator_seconds"] / first, "at least 10"
    yield "... over ours, worst later save", dcp["coordinator_seconds"] / max(later), "at least 30"
    yield "One DCP rank's reading and planning (s)", dcp["reader_seconds"], ""
    yield "... over one of our hosts'", dcp["reader_seconds"] / ours["host_planning_cpu_seconds"], "at least 20"


def main(
    model: Annotated[list[Model], typer.Option(help="May be given several times.")],
    out: Annotated[Path | None, typer.Option(help="Where to keep all figures, as JSON.")] = None,
    size: str = "2GiB",
) -> None:
    options = "--writers", WRITERS, "--readers", ",".join(READERS), "--size", size, "--threads", "--json"
    reports, table = {}, dict[tuple[str, str], dict[Model, float]]()
    for each in model:
        reports[each] = report = run("-m", "shardline", "bench", "--model", each, *options)
        for label, value, limit in [*rows_of(each, report), *(against_dcp(report) if each is Model.FSDP else ())]:
            table.setdefault((label, limit), {})[each] = value
    print("| |", " | ".join(model), "| limit |\n" + "|---" * (len(model) + 2) + "|")
    for (label, limit), values in table.items():
        cells = (f"{values[each]:,.{0 if values[each] >= 100 else 2}f}" if each in values else "" for each in model)
        print(f"| {label} |", " | ".join(cell.removesuffix(".00") for cell in cells), f"| {limit} |")
    if out:
        out.write_text(json.dumps(reports, indent=1))


if __name__ == "__main__":
    typer.run(main)
