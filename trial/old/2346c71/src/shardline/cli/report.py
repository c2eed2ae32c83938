"""`shardline report`"""

from pathlib import Path
from typing import Annotated

import typer

from shardline.admin.client import Admin
from shardline.admin.report.page import draw_page
from shardline.admin.report.stragglers import find_stragglers, headline
from shardline.cli.options import Json, Run, Step, Store, Timeout
from shardline.cli.output import say
from shardline.errors import InvalidInputError


def report(
    run: Run,
    store: Store,
    step: Step = None,
    # These two choose another timeline than a committed save's, which is the one that is kept. Turn one on to explain a
    # slow restore or a failed save. Their gain was not measured. See journal/timelines.md.
    restore: Annotated[bool, typer.Option("--restore", help="Draw the run's last restore.")] = False,
    failed: Annotated[bool, typer.Option("--failed", help="Draw the run's last failed save.")] = False,
    out: Annotated[Path | None, typer.Option(dir_okay=False, help="By default, such as RUN-save-100.html.")] = None,
    json: Json = False,
    timeout: Timeout = 10,
) -> None:
    """Draw a save or a restore as a timeline of hosts and nodes, in one HTML file, and name its straggler."""
    if (step is not None) + restore + failed > 1:
        raise InvalidInputError("Give only one of --step, --restore and --failed.")
    admin = Admin(store, timeout=timeout)
    if restore or failed:
        timeline = admin.last_timeline(run, "restore" if restore else "failed save")
    else:
        timeline = admin.timeline(run, step)
    file = out or Path(f"{run}-{timeline.kind.replace(' ', '-')}-{timeline.step}.html")
    try:
        file.write_text(draw_page(run, timeline), "utf-8")
    except OSError as error:
        raise InvalidInputError(f"{file} cannot be written: {error.strerror}. Choose another with --out.") from error
    result = {"run": run, "file": str(file), "stragglers": find_stragglers(timeline), "timeline": timeline}
    say(json, result, headline(timeline), f"Wrote {file}.")
