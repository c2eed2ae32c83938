"""`shardline report`"""

from pathlib import Path
from typing import Annotated

import typer

from shardline.cli.options import Json, Run, Step, Store, Timeout
from shardline.cli.output import say
from shardline.errors import InvalidInputError, NotFoundError
from shardline.format.timeline import unpack_timeline
from shardline.report.page import draw_page
from shardline.report.stragglers import find_stragglers, headline
from shardline.wire.client import Leader
from shardline.wire.config import token_from_environment
from shardline.wire.coordinator_api import Describe, Described, Recall, Recalled
from shardline.wire.manifests import look_at
from shardline.wire.operator import converse


def report(
    run: Run,
    store: Store,
    step: Step = None,
    restore: Annotated[bool, typer.Option("--restore", help="Draw the run's last restore.")] = False,
    failed: Annotated[bool, typer.Option("--failed", help="Draw the run's last failed save.")] = False,
    out: Annotated[Path | None, typer.Option(dir_okay=False, help="By default, such as RUN-save-100.html.")] = None,
    json: Json = False,
    timeout: Timeout = 10,
) -> None:
    """Draw a save or a restore as a timeline of hosts and nodes, in one HTML file, and name its straggler."""
    if (step is not None) + restore + failed > 1:
        raise InvalidInputError("Give only one of --step, --restore and --failed.")

    async def fetch(leader: Leader) -> bytes:
        if restore or failed:
            return (await leader.call(Recall(run, "restore" if restore else "failed save"), Recalled)).timeline
        described = await look_at(leader, run, step, lambda _, save: leader.call(Describe(save), Described))
        if described.timeline:
            return described.timeline
        raise NotFoundError("That step has no timeline: it was imported, or saved by an older release.")

    timeline = unpack_timeline(converse(store, token_from_environment(), fetch, timeout))
    file = out or Path(f"{run}-{timeline.kind.replace(' ', '-')}-{timeline.step}.html")
    try:
        file.write_text(draw_page(run, timeline), "utf-8")
    except OSError as error:
        raise InvalidInputError(f"{file} cannot be written: {error.strerror}. Choose another with --out.") from error
    result = {"run": run, "file": str(file), "stragglers": find_stragglers(timeline), "timeline": timeline}
    say(json, result, headline(timeline), f"Wrote {file}.")
