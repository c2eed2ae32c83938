"""`shardline report`"""

import contextlib
from pathlib import Path
from typing import Annotated

import typer

from shardline.admin.client import Admin
from shardline.admin.report.norms import read_norms
from shardline.admin.report.page import draw_page
from shardline.admin.report.stragglers import find_stragglers, headline
from shardline.cli.options import Json, Match, Run, Step, Store, Timeout, matches
from shardline.cli.output import say
from shardline.errors import InvalidInputError, NotFoundError


def report(
    run: Run,
    store: Store,
    step: Step = None,
    # These two choose another timeline than a committed save's, which is the one that is kept. Turn one on to explain a
    # slow restore or a failed save. Their gain was not measured. See journal/timelines.md.
    restore: Annotated[bool, typer.Option("--restore", help="Draw the run's last restore.")] = False,
    failed: Annotated[bool, typer.Option("--failed", help="Draw the run's last failed save.")] = False,
    out: Annotated[Path | None, typer.Option(dir_okay=False, help="By default, such as RUN-save-100.html.")] = None,
    match: Match = None,
    json: Json = False,
    timeout: Timeout = 10,
) -> None:
    """Write one HTML file with the run's norms over its checkpoints, and the timeline of a save or a restore.

    It names the first tensor whose norm jumps, and the slowest host or node.
    """
    if (step is not None) + restore + failed > 1:
        raise InvalidInputError("Give only one of --step, --restore and --failed.")
    admin, norms, timeline = Admin(store, timeout=timeout), None, None
    if restore or failed:
        timeline = admin.last_timeline(run, "restore" if restore else "failed save")
    else:
        number = admin.find(run, step).step
        norms = admin.converse(lambda leader: read_norms(leader, run, lambda name: matches(name, match)))
        if match and norms and not (norms.names or norms.values):
            raise NotFoundError("No floating-point entry matches. `shardline show` lists the names.")
        with contextlib.suppress(NotFoundError) if norms else contextlib.nullcontext():  # an import has no timeline
            timeline = admin.timeline(run, step)
    what = f"{timeline.kind.replace(' ', '-')}-{timeline.step}" if timeline else f"save-{number}"
    file = out or Path(f"{run}-{what}.html")
    try:
        file.write_text(draw_page(run, timeline, norms), "utf-8")
    except OSError as error:
        raise InvalidInputError(f"{file} cannot be written: {error.strerror}. Choose another with --out.") from error
    jumps = norms.jumps if norms else {}
    onset = jumps[norms.onset] if norms and norms.onset is not None else None
    result: dict[str, object] = {
        "run": run,
        "file": str(file),
        "stragglers": find_stragglers(timeline) if timeline else [],
    }
    result |= {"timeline": timeline, "jumps": list(jumps.values()), "onset": onset}
    headlines = headline(timeline) if timeline else "", *((norms.headline(), norms.advice(run)) if norms else ())
    say(json, result, *filter(None, headlines), f"Wrote {file}.")
