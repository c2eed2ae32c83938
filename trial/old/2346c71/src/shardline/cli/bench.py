"""`shardline bench`. Versions are compared with it: add options, but keep these and their defaults."""

import os
import sys
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

from rich.console import Console
from typer import BadParameter, Option

from shardline.bench import report
from shardline.bench.job import BenchJob, BenchSettings, Trainer, own_store, unwind_on_signals
from shardline.bench.machines import Machines
from shardline.bench.workload import Model, Workload, WorkloadLayout
from shardline.cli.options import Json, parse_size
from shardline.errors import AuthenticationError
from shardline.rpc.auth.tokens import is_job_token

MODEL_HELP = "3-D parallel, fully sharded, mixture of experts, or torchtitan's 405B state with its 14,400 names."
READERS_HELP = (
    "A restore for each count, such as 12,24:transposed,4:weights. With ':weights' it reads no optimizer "
    "state; with ':transposed' what was split by rows is split by columns. '' for none."
)
TRAINER_HELP = "Whether workers wait for a commit, compute during the local copy, or compute during the upload."
WARM_HELP = "The fraction of the writers' hosts whose agents live on into the restores. 0.84 loses 1 in 6."


def bench(
    model: Annotated[Model, Option(help=MODEL_HELP)] = Model.DENSE,
    size: Annotated[str, Option(help="Unique bytes in a checkpoint, such as 500MB or 2GiB.")] = "1GiB",
    writers: Annotated[int, Option(min=1, help="Workers that save.")] = 16,
    readers: Annotated[str, Option(help=READERS_HELP)] = "12,24",
    saves: Annotated[int, Option(min=1, help="Saves to take, each of new bytes.")] = 3,
    workers_per_host: Annotated[int, Option(min=1, help="Workers that share an agent.")] = 8,
    # This fits thousands of ranks on few machines. It is off because a host's ranks then share a GIL, which inflates
    # the stall. Turn it on for the full count of workers. Its gain was not measured. See journal/benchmark-workload.md.
    threads: Annotated[bool, Option("--threads", help="A process for each host, not each rank.")] = False,
    # This measures a restore from the hosts' memory. It is off so that restores measure the nodes. Turn it on to see a
    # restart after a crash. With one host in six lost, that was 4.2 times as fast as capped nodes allow.
    # See journal/overlap-and-warm-restores.md.
    warm: Annotated[float, Option(min=0, max=1, help=WARM_HELP)] = 0,
    trainer: Annotated[Trainer, Option(help=TRAINER_HELP)] = Trainer.IDLE,
    # Not the shared option: a SHARDLINE_STORE left in the shell must not aim a benchmark at a store in use.
    store: Annotated[str | None, Option(help="Use this store, and start none of our own.")] = None,
    nodes: Annotated[int, Option(min=2, help="Own store: storage nodes.")] = 6,
    # This puts etcd's writes into the times. It is off because SQLite needs no further program. Turn it on to measure a
    # store with a standby. It gains no speed. See journal/failover.md.
    etcd: Annotated[int, Option(min=0, help="Own store: etcd members, or 0 for SQLite.")] = 0,
    parent: Annotated[Path | None, Option("--dir", help="Own store: where its temporary folder goes.")] = None,
    machines: Annotated[int, Option(min=1, help="Machines that run this same command.")] = 1,
    machine: Annotated[int, Option(min=0, help="Which of them this is. Machine 0 prints the totals.")] = 0,
    rendezvous: Annotated[str, Option(help="HOST:PORT of machine 0, where they meet.")] = "",
    run: Annotated[str | None, Option(help="A run that has no checkpoints yet. By default a new one.")] = None,
    keep_last: Annotated[int, Option(min=1, help="Checkpoints that retention keeps.")] = 3,
    seed: Annotated[int, Option(help="Chooses the bytes.")] = 0,
    timeout: Annotated[float, Option(min=1, help="Seconds that any one step may take.")] = 600,
    json: Json = False,
) -> None:
    """Time saves and restores of a synthetic model, and check every restored byte.

    Exits with 1 if anything fails or a byte is wrong, and with 2 for a bad option.
    """
    workload = Workload(model, parse_size(size), writers)
    layouts = tuple(_parse_layout(text) for text in readers.split(",") if text)
    settings = BenchSettings(
        workload, layouts, saves, workers_per_host, threads, warm, run, keep_last, seed, timeout, trainer
    )
    host, _, port = rendezvous.rpartition(":")
    if machine >= machines:
        raise BadParameter(f"--machine counts from 0 to {machines - 1}.")
    if machines > 1 and not (store and host and port.isdecimal()):
        raise BadParameter("Several machines need --store and --rendezvous HOST:PORT.")
    if store and "SHARDLINE_TOKEN" not in os.environ:
        raise BadParameter("--store needs that store's token in SHARDLINE_TOKEN.")
    if store and machine == 0 and is_job_token(os.environ["SHARDLINE_TOKEN"]):
        raise AuthenticationError("Counting the nodes' traffic takes the operator's token, and this is a job's.")

    unwind_on_signals()
    with Machines(machines, machine) as group, ExitStack() as stack:
        if machines > 1:
            group.meet((host, int(port)), settings, timeout)
        target = store or stack.enter_context(own_store(parent, nodes=nodes, etcd=etcd))
        with BenchJob(settings, target, group, lambda text: print(text, file=sys.stderr)) as job:
            saved = job.save()
            restored = [job.restore(layout) for layout in layouts]
    if machine == 0 and json:
        print(report.as_json(settings, saved, restored))
    elif machine == 0:
        Console(width=200).print(report.as_table(settings, saved, restored))


def _parse_layout(text: str) -> WorkloadLayout:
    count, *kinds = text.strip().split(":")
    if not count.isdecimal() or int(count) == 0 or set(kinds) - {"weights", "transposed"}:
        raise BadParameter(f"--readers is like 12,24:transposed,4:weights, and {text!r} does not fit.")
    return WorkloadLayout(int(count), weights_only="weights" in kinds, transposed="transposed" in kinds)
