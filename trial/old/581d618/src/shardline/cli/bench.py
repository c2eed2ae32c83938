"""`shardline bench`. Versions are compared with it: add options, but keep these and their defaults."""

import os
import re
import sys
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

from rich.console import Console
from typer import BadParameter, Option

from shardline.bench import report
from shardline.bench.job import Job, Settings, own_store, unwind_on_signals
from shardline.bench.machines import Machines
from shardline.bench.workload import Layout, Model, Workload

UNITS = {"": 1, "KB": 10**3, "MB": 10**6, "GB": 10**9, "KiB": 2**10, "MiB": 2**20, "GiB": 2**30}
READERS_HELP = (
    "A restore for each count, such as 12,24:transposed,4:weights. With ':weights' it reads no optimizer "
    "state; with ':transposed' what was split by rows is split by columns. '' for none."
)
WARM_HELP = "The fraction of the writers' hosts whose agents live on into the restores. 0.84 loses 1 in 6."


def bench(
    model: Annotated[Model, Option(help="3-D parallel, fully sharded or mixture of experts.")] = Model.DENSE,
    size: Annotated[str, Option(help="Unique bytes in a checkpoint, such as 500MB or 2GiB.")] = "1GiB",
    writers: Annotated[int, Option(min=1, help="Workers that save.")] = 16,
    readers: Annotated[str, Option(help=READERS_HELP)] = "12,24",
    saves: Annotated[int, Option(min=1, help="Saves to take, each of new bytes.")] = 3,
    workers_per_host: Annotated[int, Option(min=1, help="Workers that share an agent.")] = 8,
    threads: Annotated[bool, Option("--threads", help="A process for each host, not each rank.")] = False,
    warm: Annotated[float, Option(min=0, max=1, help=WARM_HELP)] = 0,
    store: Annotated[str | None, Option(help="Use this store, and start none of our own.")] = None,
    nodes: Annotated[int, Option(min=2, help="Own store: storage nodes.")] = 6,
    etcd: Annotated[int, Option(min=0, help="Own store: etcd members, or 0 for SQLite.")] = 0,
    parent: Annotated[Path | None, Option("--dir", help="Own store: where its temporary folder goes.")] = None,
    machines: Annotated[int, Option(min=1, help="Machines that run this same command.")] = 1,
    machine: Annotated[int, Option(min=0, help="Which of them this is. Machine 0 prints the totals.")] = 0,
    rendezvous: Annotated[str, Option(help="HOST:PORT of machine 0, where they meet.")] = "",
    run: Annotated[str | None, Option(help="The run's name. By default a new one.")] = None,
    keep_last: Annotated[int, Option(min=1, help="Checkpoints that retention keeps.")] = 3,
    seed: Annotated[int, Option(help="Chooses the bytes.")] = 0,
    timeout: Annotated[float, Option(min=1, help="Seconds that any one step may take.")] = 600,
    json: Annotated[bool, Option("--json", help="Print JSON, not a table.")] = False,
) -> None:
    """Time saves and restores of a synthetic model, and check every restored byte.

    Exits with 1 if anything fails or a byte is wrong, and with 2 for a bad option.
    """
    workload = Workload(model, _parse_size(size), writers)
    layouts = tuple(_parse_layout(text) for text in readers.split(",") if text)
    settings = Settings(workload, layouts, saves, workers_per_host, threads, warm, run, keep_last, seed, timeout)
    host, _, port = rendezvous.rpartition(":")
    if machine >= machines:
        raise BadParameter(f"--machine counts from 0 to {machines - 1}.")
    if machines > 1 and not (store and host and port.isdecimal()):
        raise BadParameter("Several machines need --store and --rendezvous HOST:PORT.")
    if store and "SHARDLINE_TOKEN" not in os.environ:
        raise BadParameter("--store needs that store's token in SHARDLINE_TOKEN.")

    unwind_on_signals()
    with Machines(machines, machine) as group, ExitStack() as stack:
        if machines > 1:
            group.meet((host, int(port)), settings, timeout)
        target = store or stack.enter_context(own_store(parent, nodes=nodes, etcd=etcd))
        with Job(settings, target, group, lambda text: print(text, file=sys.stderr)) as job:
            saved = job.save()
            restored = [job.restore(layout) for layout in layouts]
    if machine == 0 and json:
        print(report.as_json(settings, saved, restored))
    elif machine == 0:
        Console(width=200).print(report.as_table(settings, saved, restored))


def _parse_size(text: str) -> int:
    match = re.fullmatch(r"(\d+(?:\.\d+)?) ?([KMG]i?B|)", text)
    if not match:
        raise BadParameter(f"--size is like 500MB or 2GiB, not {text!r}.")
    return int(float(match[1]) * UNITS[match[2]])


def _parse_layout(text: str) -> Layout:
    count, *kinds = text.strip().split(":")
    if not count.isdecimal() or int(count) == 0 or set(kinds) - {"weights", "transposed"}:
        raise BadParameter(f"--readers is like 12,24:transposed,4:weights, and {text!r} does not fit.")
    return Layout(int(count), weights_only="weights" in kinds, transposed="transposed" in kinds)
