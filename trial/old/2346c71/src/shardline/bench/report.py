"""The figures as a table for people, and as JSON for programs."""

from collections.abc import Mapping, Sequence
from statistics import median

import msgspec
from rich import box
from rich.table import Table

from shardline.bench.figures import Figures
from shardline.bench.job import BenchSettings
from shardline.bench.workload import WorkloadLayout

JSON_VERSION = 1  # keys may be added; it changes when the workload or the meaning of a key does
LABELS = {
    "workers": "workers",
    "chunks": "chunks",
    "unique_bytes": "unique bytes",
    "held_bytes": "held by workers",
    "delivered_bytes": "delivered",
    "join_seconds": "join",
    "prepare_seconds": "prepare",
    "copy_seconds": "plain copy",
    "stall_seconds": "stall",
    "commit_seconds": "commit",
    "slowest_loop_loss_ratio": "training's loss of speed",
    "slowest_loop_idle_ratio": "  and time off its core",
    "restore_seconds": "restore",
    "stored_bytes": "stored",
    "stored_files": "files stored",
    "node_requests": "node requests",
    "node_bytes_in": "into nodes",
    "node_bytes_out": "out of nodes",
    "busiest_node_ratio": "  busiest / mean",
    "peer_bytes": "between hosts",
    "busiest_server_ratio": "  busiest / mean",
    "agents_bytes": "in and out of agents",
    "busiest_agent_ratio": "  busiest / mean",
    "catalog_writes": "catalog writes",
    "coordinator_cpu_seconds": "CPU: coordinator",
    "nodes_cpu_seconds": "CPU: nodes",
    "agents_cpu_seconds": "CPU: agents",
    "coordinator_peak_bytes": "coordinator's peak memory",
    "agent_peak_bytes": "agent's peak memory",
}


def as_json(settings: BenchSettings, saves: Sequence[Figures], restores: Sequence[Figures]) -> str:
    report = {"version": JSON_VERSION, "settings": settings, "saves": saves, "restores": restores}
    return msgspec.json.format(msgspec.json.encode(report)).decode()


def as_table(
    settings: BenchSettings,
    saves: Sequence[Figures],
    restores: Sequence[Figures],
    labels: Mapping[str, str] = LABELS,
) -> Table:
    first, *later = saves
    columns = [("first\nsave", first)]
    if later:
        medians = {name: median(save.get(name, 0) for save in later) for name in later[0]}
        columns.append(("later saves\n(median)", medians))
    columns += zip(map(_restore_title, settings.readers), restores, strict=True)
    table = Table("", box=box.SIMPLE_HEAD, caption="Times are the slowest worker's.")
    for title, _ in columns:
        table.add_column(title, justify="right")
    for name, label in labels.items():
        if any(name in figures for _, figures in columns):
            table.add_row(label, *(show(figures, name) for _, figures in columns))
    return table


def show(figures: Figures, name: str) -> str:
    if (value := figures.get(name)) is None:
        return ""
    if "seconds" in name:
        return f"{value:.2f} s" if value >= 1 or "cpu" in name else f"{value * 1000:.1f} ms"
    if "bytes" in name:
        return f"{value / 2**30:.2f} GiB" if value >= 2**30 else f"{value / 2**20:.1f} MiB"
    return f"{value:.2f}" if "ratio" in name else f"{value:,.0f}"


def _restore_title(layout: WorkloadLayout) -> str:
    return "restore" + "\nweights" * layout.weights_only + "\ntransposed" * layout.transposed
