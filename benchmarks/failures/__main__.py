"""Times how soon a job has its state again after each kind of failure, and counts the steps that it has lost.

    python -m benchmarks.failures [ROW...]

Sixteen hosts in four racks take a snapshot every 10 s, on links that are capped so that a mirror takes 7 s and a commit
about 30 s. Each failure has a store and a job of its own, and the job restarts at once and checks every byte. The jobs
mostly wait for their links, so they run side by side, in 2.5 GB each. This needs `unshare`, `ip`, `tc` and etcd.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated

import typer

from benchmarks.failures.drill import Loss, Orders
from benchmarks.failures.rows import ROWS, SICK_RATIO_MAX, TRIAL, Scale

ALL_ROWS = ROWS | TRIAL
_LONG_STEPS = 30
_HALF_THE_CORES = max(1, len(os.sched_getaffinity(0)) // 2)


def main(
    rows: Annotated[list[str] | None, typer.Argument(help=f"By default all of: {', '.join(ROWS)}.")] = None,
    count: Annotated[int, typer.Option(min=1, help="Failures for each row, spread evenly from a random moment.")] = 5,
    side_by_side: Annotated[int, typer.Option(min=1, help="Each job needs about two cores.")] = _HALF_THE_CORES,
    seed: Annotated[int | None, typer.Option(help="Repeats an earlier run's moments, racks and victims.")] = None,
    keep: Annotated[Path | None, typer.Option(help="A new folder in which to keep the logs and timelines.")] = None,
) -> None:
    """Print each failure's figures, and the worst beside the target. Exit with 1 if a job broke, and 3 for a miss."""
    if unknown := set(rows or ()) - ALL_ROWS.keys():
        raise typer.BadParameter(f"There is no row {min(unknown)!r}. The rows are {', '.join(ROWS)}.")
    names = list(dict.fromkeys(each for name in rows or ROWS for each in (ALL_ROWS[name].control, name) if each))
    seed = random.randrange(10**6) if seed is None else seed
    start = random.Random(seed).random()
    moments = [(start + part) / count for part in range(count)]
    with TemporaryDirectory(prefix="shardline-") as temporary:
        losses = _measure(names, moments, side_by_side, keep.expanduser().resolve() if keep else Path(temporary))
    print(f"Seed {seed}, moments {' '.join(f'{each:.2f}' for each in moments)}.")
    if usual := [each for name in names if ALL_ROWS[name].scale == Scale() for each in losses[name] if each]:
        mirrors = [each.mirror_seconds for each in usual]
        print(f"Mirrors took {min(mirrors)} to {max(mirrors)} s.")
    verdicts = [_judge(name, losses) for name in names]
    raise typer.Exit(1 if any(None in each for each in losses.values()) else 0 if all(verdicts) else 3)


def _measure(names: list[str], moments: list[float], side_by_side: int, folder: Path) -> dict[str, list[Loss | None]]:
    """The longest go first. A large job would slow the others, so it runs when only the longest are left."""
    large = [name for name in names if ALL_ROWS[name].scale.is_large]
    futures: dict[str, list[Future[Loss | None]]] = {}
    with ThreadPoolExecutor(side_by_side) as threads:
        for name in sorted(set(names) - set(large), key=lambda name: -ALL_ROWS[name].trouble_steps):
            for number, moment in enumerate(moments):
                futures.setdefault(name, []).append(threads.submit(_drill, name, moment, folder / f"{name}-{number}"))
                time.sleep(1)  # Starting is what takes the cores.
        wait(each for name in futures if ALL_ROWS[name].trouble_steps < _LONG_STEPS for each in futures[name])
        losses = {name: [_drill(name, at, folder / f"{name}-{n}") for n, at in enumerate(moments)] for name in large}
    return losses | {name: [each.result() for each in row] for name, row in futures.items()}


def _drill(name: str, moment: float, folder: Path) -> Loss | None:
    """Return None if the job breaks down, or gets a wrong byte or a mix of steps."""
    folder.mkdir(parents=True)
    command = [sys.executable, "-m", "benchmarks.failures.drill", json.dumps(Orders(name, moment, str(folder)))]
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    done = subprocess.run(command, cwd=Path(__file__).parents[2], env=environment, capture_output=True, text=True)
    (folder / "drill.log").write_text(done.stderr)
    for stored in ("disks", "store"):
        shutil.rmtree(folder / stored, ignore_errors=True)
    if done.returncode:
        print(f"{folder.name} broke down:\n{done.stderr[-1500:]}", file=sys.stderr)
        return None
    return Loss(*json.loads(done.stdout))


def _judge(name: str, losses: dict[str, list[Loss | None]]) -> bool:
    row, own = ALL_ROWS[name], [each for each in losses[name] if each]
    if len(own) < len(losses[name]):
        print(f"{name}: BROKE DOWN")
        return False
    if row.control:
        pairs = zip(own, losses[row.control], strict=True)
        ratios = (sick.seconds / dead.seconds for sick, dead in pairs if dead)
        worst, limit, unit = max(ratios, default=float("nan")), SICK_RATIO_MAX, f"times {row.control}"
    elif row.steps_max:
        worst, limit, unit = max(each.steps for each in own), row.steps_max, "steps"
    else:
        worst, limit, unit = max(each.seconds for each in own), row.seconds_max, "s"
    is_met = limit is None or worst <= limit
    target = "" if limit is None else f", target {limit:.3g}{'' if is_met else ', MISSED'}"
    each = "; ".join(f"{loss.seconds:.1f} s, {loss.steps} lost" for loss in own)
    print(f"{name}: worst {worst:.3g} {unit}{target} ({each})")
    return is_met


if __name__ == "__main__":
    typer.run(main)
