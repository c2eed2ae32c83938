"""`shardline status`"""

from collections.abc import Iterator

import msgspec
import typer
from rich.console import RenderableType
from rich.filesize import decimal
from rich.table import Table
from rich.text import Text

from shardline.admin.client import Admin
from shardline.admin.diagnosis import StoreDiagnosis
from shardline.cli.options import Json, Store, Timeout
from shardline.cli.output import say
from shardline.protocol.operator_api import ProblemCode, RepairInfo, RunInfo, Status

_NO_STATUS = Status("", [], 0, [], [], RepairInfo(0, 0, 0, None), [], [], [])
"""So that the JSON has the same keys whatever the state."""
_EXITS_WHEN_DOWN: dict[ProblemCode, int] = {"wrong_version": 1, "wrong_token": 4, "catalog_lost": 8}
_HEADLINES = {
    "serving": "The store serves.",
    "no_saves": "NO SAVE CAN COMMIT.",
    "unreadable": "SOME CHECKPOINTS CANNOT BE RESTORED.",
    "down": "THE STORE DOES NOT SERVE.",
}


def status(store: Store, json: Json = False, timeout: Timeout = 5) -> None:
    """Say whether the store serves, and if not, why and what to do. Show its nodes, runs, saves, pins and repair."""
    found = Admin(store, timeout=timeout).diagnose()
    state, exit_code = _judge(found)
    summary = {"state": state, "problems": found.problems, "coordinators": found.coordinators}
    say(json, msgspec.structs.asdict(found.status or _NO_STATUS) | summary, _HEADLINES[state], *_explain(found))
    if exit_code:
        typer.echo(f"shardline: {found.problems[0].cause}", err=True)
        raise typer.Exit(exit_code)


def _judge(found: StoreDiagnosis) -> tuple[str, int]:
    """Return the state and the exit code. While a leader serves, only what it reports itself counts."""
    if found.status is None:
        return "down", _EXITS_WHEN_DOWN.get(found.problems[0].code, 3)
    if any(each.code != "unreadable" for each in found.status.problems):
        return "no_saves", 9
    return ("unreadable", 7) if found.status.problems else ("serving", 0)


def _explain(found: StoreDiagnosis) -> Iterator[RenderableType]:
    for problem in found.problems:
        is_warning = found.status and problem not in found.status.problems
        yield f"{'Warning' if is_warning else 'Why'}: {problem.cause}"
        yield f"  What to do: {problem.remedy}"
    if found.coordinators:
        yield f"Coordinators: {', '.join(f'{each.address} ({each.role})' for each in found.coordinators)}."
    if found.status:
        yield from _describe(found.status)


def _describe(status: Status) -> Iterator[RenderableType]:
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
    if status.runs:
        yield _describe_runs(status.runs)
    for run in status.runs:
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
    yield f"Repair: {_describe_repair(status.repair)}"


def _describe_runs(runs: list[RunInfo]) -> Table:
    table = Table("run", "held step", "age", "committed step", "age", "stall", "commit", "restore", box=None)
    for each in runs:
        times = each.stall_seconds, each.commit_seconds, each.restore_seconds
        held = _step(each.held_step), _duration(each.held_age_seconds)
        committed = _step(each.committed_step), _duration(each.committed_age_seconds)
        table.add_row(Text(each.run), *held, *committed, *map(_duration, times))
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
