"""The seconds that each accelerator loses in a day, with PyTorch DCP and with Shardline. Run it from the root:

    python -m benchmarks.lost_time all >> lost.jsonl    # 8 minutes, 32 cores, 90 GB
    python -m benchmarks.lost_time report lost.jsonl    # pools several runs

`all` measures the three targets. It needs root, cgroups of version 1, `unshare`, `tc`, and what `make test` installs.
Each measurement prints a line, and the report pools all lines. Without a file, it shows the published figures.
"""

import json
import secrets
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated, Any

import typer

from benchmarks.lost_time import everything
from benchmarks.lost_time import failures as jobs
from benchmarks.lost_time import report as tables
from benchmarks.lost_time.model import WORKER_GB
from shardline.bench.job import unwind_on_signals

app = typer.Typer(help=__doc__, add_completion=False, rich_markup_mode=None, pretty_exceptions_enable=False)
Folder = Annotated[Path | None, typer.Option("--dir", help="A folder on the disk to use.")]
WAYS_HELP = "Also save, blocking (a snapshot without overlap), and the bare copies fork and parallel."


@app.command("all")
def measure_all(
    seed: Annotated[int | None, typer.Option(help="Chooses the failures' moments. By default a new one.")] = None,
    trial: Annotated[bool, typer.Option("--trial", help="Only try the parts out, at tiny sizes.")] = False,
) -> None:
    """Measure the inputs of all three targets, and work out their days. Exits with 1 if a limit is missed."""
    seed = secrets.randbelow(1 << 20) if seed is None else seed
    with TemporaryDirectory(prefix="lost-time-") as folder:
        with (path := Path(folder, "lines")).open("w") as lines:
            for line in everything.measure(everything.TRIAL if trial else everything.STAGES, seed):
                print(line, file=lines)
                print(line, flush=True)
        report(path)


@app.command()
def calls(
    ways: Annotated[str, typer.Option(help=WAYS_HELP)] = "snapshot,dcp_blocking,dcp_background",
    worker_gb: Annotated[float, typer.Option(help="Each worker's state.")] = WORKER_GB,
    ranks: Annotated[int, typer.Option(min=1, help="Two share a host.")] = 4,
    count: Annotated[int, typer.Option(min=2, help="The calls that are timed.")] = 12,
    device: Annotated[str, typer.Option(help="Where the model is. All ranks share it.")] = "cpu",
    tokens: Annotated[int, typer.Option(min=1, help="In a batch. The pass should outlast the copy.")] = 64,
    parent: Folder = None,
) -> None:
    """Measure what one call costs a real training loop."""
    from benchmarks.lost_time.calls import Settings, measure  # Only this needs torch.

    for way in ways.split(","):
        with TemporaryDirectory(prefix="lost-time-", dir=parent) as folder:
            _print(calls={way: measure(Settings(way, worker_gb, ranks, count, device, tokens), Path(folder))})


@app.command()
def replicas(
    replica_gb: Annotated[float, typer.Option(help="What each rank holds. The model scales it up.")] = 4,
    ranks: Annotated[int, typer.Option(min=1, help="Those of one host.")] = 8,
    count: Annotated[int, typer.Option(min=2, help="The calls that are timed in each way.")] = 16,
    parent: Folder = None,
) -> None:
    """Measure what the comparison of replicas adds to a call."""
    from benchmarks.lost_time.replicas import measure

    with TemporaryDirectory(prefix="lost-time-", dir=parent) as folder:
        _print(replicas=measure(ranks, replica_gb, count, Path(folder)))


@app.command()
def failures(
    targets: Annotated[str, typer.Option(help="Or trial, which takes seconds.")] = "first,second",
    restores: Annotated[str, typer.Option(help="How the jobs restore.")] = "default,held",
    count: Annotated[int, typer.Option(min=1, help="Failures of each common kind.")] = 4,
    seed: Annotated[int, typer.Option(help="Chooses the moments and the hosts.")] = 0,
    parent: Folder = None,
) -> None:
    """Kill scaled jobs, and measure what they redo and how long their restores take."""
    with TemporaryDirectory(prefix="lost-time-", dir=parent) as folder:
        _print(failures=jobs.measure(targets.split(","), restores.split(","), count, seed, Path(folder)))


@app.command()
def report(
    lines: Annotated[Path, typer.Argument(help="What the measurements have printed.")] = tables.RESULTS,
    older: Annotated[str | None, typer.Option(help="Show the lines of this earlier commit.")] = None,
    plot: Annotated[Path | None, typer.Option(help="Also draw this picture. Needs matplotlib.")] = None,
) -> None:
    """Work out the days. Exits with 1 if a limit is missed."""
    text, is_met = tables.report(results := tables.Results(lines, older))
    print(text)
    if plot:
        from benchmarks.lost_time.plot import draw

        draw(results, plot)
    raise typer.Exit(0 if is_met else 1)


def _print(**line: Any) -> None:
    print(json.dumps(line, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    unwind_on_signals()
    app()
