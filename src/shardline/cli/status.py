"""`shardline status`"""

from collections.abc import Iterator

import msgspec
from rich.console import RenderableType
from rich.filesize import decimal
from rich.table import Table

from shardline.cli.options import Json, Store, Timeout
from shardline.cli.output import say
from shardline.wire import operator
from shardline.wire.config import token_from_environment
from shardline.wire.operator_api import RepairInfo, Status


def status(store: Store, json: Json = False, timeout: Timeout = 10) -> None:
    """Show the leader, the nodes and their space, saves in flight with their slowest hosts, pins and repair."""
    found = operator.status(store, token_from_environment(), timeout)
    say(json, msgspec.structs.asdict(found), *_describe(found))


def _describe(status: Status) -> Iterator[RenderableType]:
    free, total = sum(node.free_bytes for node in status.nodes), sum(node.total_bytes for node in status.nodes)
    up = sum(node.up for node in status.nodes)
    yield f"Leader: {status.leader}."
    yield f"{up} of {len(status.nodes)} nodes are up, with {decimal(free)} free of {decimal(total)}."
    if status.refusal:
        yield f"NO SAVE CAN COMMIT. {status.refusal}"
    table = Table("node", "domain", "address", "state", "free", "used", box=None)
    for node in status.nodes:
        state = ("up" if node.up else "DOWN") + ", draining" * node.draining
        used = f"{1 - node.free_bytes / node.total_bytes:.0%}" if node.total_bytes else ""
        table.add_row(node.name, node.domain, node.address, state, decimal(node.free_bytes), used)
    yield table
    for each in status.refused:
        yield f"REFUSED: {each.name} at {each.address}: {each.reason}"
    for save in status.saves:
        yield f"Saving: step {save.step} of {save.run}, for {save.seconds:.1f} s."
        for host in save.slowest_hosts:
            yield f"  {host.host} ({host.ranks}): {host.doing}, {host.seconds:.1f} s"
    for pin in status.pins:
        yield f"Pinned: step {pin.step} of {pin.run}, by the {pin.world_size} ranks of launch {pin.launch}."
    yield f"Repair: {_describe_repair(status.repair)}"


def _describe_repair(repair: RepairInfo) -> str:
    if repair.tolerates is None:
        return "nothing to do."
    work = f"{repair.lacking} fragments are lacking" if repair.lacking else "nothing to do"
    if repair.homeless:
        work += f", and {repair.homeless} of them wait for a node to go to"
    if repair.tolerates < 0:
        return f"{work}. SOME CHECKPOINTS CANNOT BE READ NOW: see `shardline ls`."
    return f"{work}. Every checkpoint can lose {repair.tolerates} more of the failure domains."
