"""`shardline status`"""

import time
from collections.abc import Iterator
from typing import Annotated

import msgspec
import typer
from rich.console import RenderableType
from rich.filesize import decimal
from rich.table import Table
from rich.text import Text

from shardline.admin.client import Admin
from shardline.admin.diagnosis import NO_STATUS, StoreDiagnosis
from shardline.cli.options import Json, Store, Timeout
from shardline.cli.output import say
from shardline.errors import NotFoundError
from shardline.protocol.operator_api import Problem, ProblemCode, RepairInfo, RunInfo, Status

_EXITS_WITHOUT_STATUS: dict[ProblemCode, int] = {"wrong_version": 1, "wrong_token": 4, "catalog_lost": 8}
_FAULTS_OF_THE_CALLER: set[ProblemCode] = {"wrong_version", "wrong_token"}
_HEADLINES = {
    "serving": "The store serves.",
    "at_risk": "The store serves, but THE WORK OF SOME RUN IS AT RISK.",
    "no_saves": "NO SAVE CAN COMMIT.",
    "unreadable": "SOME CHECKPOINTS CANNOT BE RESTORED.",
    "down": "THE STORE DOES NOT SERVE.",
    "unknown": "This command cannot tell whether the store serves.",
}


def status(
    store: Store,
    run: Annotated[str | None, typer.Argument(help="Judge only this run. By default, all.")] = None,
    # This lets a script or a probe learn that a run is not protected. It is off because the exit code otherwise tells
    # of the store alone. Turn it on to watch over runs. See journal/seeing-that-a-run-is-protected.md.
    check: Annotated[
        bool, typer.Option("--check", help="Exit with 9 if commits fail or are overdue, or a latest step has NaNs.")
    ] = False,
    json: Json = False,
    timeout: Timeout = 5,
) -> None:
    """Say whether the store serves and its runs are protected, and if not, why and what to do."""
    found = Admin(store, timeout=timeout).diagnose()
    if found.status and run is not None:
        found.status.runs = [each for each in found.status.runs if each.run == run]
        if not found.status.runs:
            raise NotFoundError(f"The store has no run {run!r}. `shardline status` without a name lists those it has.")
    (state, exit_code), causes = _judge(found), found.problems[:1]
    risks = [risk for each in (found.status or NO_STATUS).runs for risk in each.risks]
    if unknown := [each.risks[0] for each in (found.status or NO_STATUS).runs if each.state == "unknown"]:
        state, exit_code = ("unreadable", 7) if any(each.code == "unreadable" for each in unknown) else ("unknown", 1)
        causes = unknown
    headline = _HEADLINES["at_risk" if risks and not exit_code else state]
    lines = list(_explain(found, risks))
    if check and risks and not exit_code:
        state, exit_code, causes, found.problems = "at_risk", 9, risks, risks + found.problems
    found.problems = unknown + found.problems
    summary = {"state": state, "problems": found.problems, "coordinators": found.coordinators}
    # The JSON has the same keys whatever the state.
    say(json, msgspec.structs.asdict(found.status or NO_STATUS) | summary, headline, *lines)
    if exit_code:
        typer.echo("\n".join(f"shardline: {each.cause}" for each in causes), err=True)
        raise typer.Exit(exit_code)


def _judge(found: StoreDiagnosis) -> tuple[str, int]:
    """Return the state and the exit code. While a leader serves, only what it reports itself counts."""
    if found.status is None:
        code = found.problems[0].code
        return "unknown" if code in _FAULTS_OF_THE_CALLER else "down", _EXITS_WITHOUT_STATUS.get(code, 3)
    if any(each.code != "unreadable" for each in found.status.problems):
        return "no_saves", 9
    return ("unreadable", 7) if found.status.problems else ("serving", 0)


def _explain(found: StoreDiagnosis, risks: list[Problem]) -> Iterator[RenderableType]:
    for problem in found.problems:
        is_warning = found.status and problem not in found.status.problems
        yield f"{'Warning' if is_warning else 'Why'}: {problem.cause}"
        yield f"  What to do: {problem.remedy}"
    for risk in risks:
        yield f"At risk: {risk.cause}"
        yield f"  What to do: {risk.remedy}"
    if found.coordinators:
        yield f"Coordinators: {', '.join(f'{each.address} ({each.role})' for each in found.coordinators)}."
    if found.status:
        yield from _describe(found.status)


def _describe(status: Status) -> Iterator[RenderableType]:
    """A folder or a bucket has no leader of its own, no nodes and no repair."""
    if status.leader:
        yield from _describe_nodes(status)
    if status.runs:
        yield _describe_runs(status.runs)
    for run in status.runs:
        if failure := run.last_failure:
            ago = _duration(max(time.time() - failure.failed_at, 0))
            is_told = any(failure.reason in each.cause for each in run.risks)
            yield f"Last failure in {run.run}: step {failure.step}, {ago} ago" + (
                "." if is_told else f": {failure.reason}"
            )
        if run.archived_step is not None:
            lag = f", {_duration(run.archive_lag_seconds)} behind the latest commit" * bool(run.archive_lag_seconds)
            yield f"Archive of {run.run}: step {run.archived_step}{lag}."
        if run.given_up:
            yield f"Given up in {run.run}: {run.given_up}"
    for save in status.saves:
        yield f"Saving: step {save.step} of {save.run}, for {save.seconds:.1f} s."
        for host in save.slowest_hosts:
            yield f"  {host.host} ({host.ranks}): {host.doing}, {host.seconds:.1f} s"
    for pin in status.pins:
        yield f"Pinned: step {pin.step} of {pin.run}, by the {pin.world_size} ranks of launch {pin.launch}."
    if status.maintenance:
        yield (
            f"Maintenance: domain {status.maintenance.domain}, for {_duration(status.maintenance.seconds_left)} more. "
            "While a node of it is down, only what has no margin left is rebuilt."
        )
    if status.leader:
        yield f"Repair: {_describe_repair(status.repair)}"


def _describe_nodes(status: Status) -> Iterator[RenderableType]:
    free, total = sum(node.free_bytes for node in status.nodes), sum(node.total_bytes for node in status.nodes)
    up = sum(node.up for node in status.nodes)
    yield f"Leader: {status.leader}."
    yield f"{up} of {len(status.nodes)} nodes are up, with {decimal(free)} free of {decimal(total)}."
    table = Table("node", "domain", "address", "state", "free", "used", box=None)
    for node in status.nodes:
        state = ("up" if node.up else "DOWN") + ", draining" * node.draining
        state += f", disk {node.disk_fault.kind.upper()}" if node.disk_fault else ""
        used = f"{1 - node.free_bytes / node.total_bytes:.0%}" if node.total_bytes else ""
        table.add_row(node.name, node.domain, node.address, state, decimal(node.free_bytes), used)
    yield table
    for node in status.nodes:
        if node.health in ("suspect", "late"):  # the table shows the other states
            yield f"{node.health.upper()}: {node.health_reason}"
    for each in status.refused:
        yield f"REFUSED: {each.name} at {each.address}: {each.reason}"


def _describe_runs(runs: list[RunInfo]) -> Table:
    steps = "run", "held step", "age", "committed step", "age"
    table = Table(*steps, "state", "steps at risk", "stall", "commit", "restore", box=None)
    for each in runs:
        times = each.stall_seconds, each.commit_seconds, each.restore_seconds
        held = _step(each.held_step), _duration(each.held_age_seconds)
        committed = _step(each.committed_step), _duration(each.committed_age_seconds)
        at_risk = "unknown" if each.steps_at_risk is None else str(each.steps_at_risk)
        table.add_row(Text(each.run), *held, *committed, each.state, at_risk, *map(_duration, times))
    return table


def _step(step: int | None) -> str:
    return "-" if step is None else str(step)


def _duration(seconds: float | None) -> str:
    if seconds is None:
        return "-"
    if seconds < 1:
        return f"{seconds * 1000:.0f} ms"
    if seconds < 120:
        return f"{seconds:.1f} s"
    return f"{seconds / 60:.0f} min" if seconds < 7200 else f"{seconds / 3600:.0f} h"


def _describe_repair(repair: RepairInfo) -> str:
    if repair.unchecked and (repair.tolerates is None or (repair.tolerates >= 0 and not repair.lacking)):
        return f"{repair.unchecked} checkpoints have yet to be checked."
    if repair.tolerates is None:
        return "nothing to do."
    work = f"{repair.lacking} fragments are lacking" if repair.lacking else "nothing to do"
    if repair.homeless:
        work += f", and {repair.homeless} of them wait for a node to go to"
    if repair.tolerates < 0:
        return f"{work}. SOME CHECKPOINTS CANNOT BE READ NOW: see `shardline ls`."
    if repair.unchecked:
        return f"{work}, and {repair.unchecked} checkpoints have yet to be checked."
    return f"{work}. Every checkpoint can lose {repair.tolerates} more of the failure domains."
