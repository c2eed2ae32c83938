"""`shardline verify`"""

from rich.filesize import decimal

from shardline.admin.client import Admin
from shardline.cli.options import Json, Run, Step, Store, Timeout
from shardline.cli.output import progress_bar, say
from shardline.errors import DataLossError


def verify(run: Run, store: Store, step: Step = None, json: Json = False, timeout: Timeout = 10) -> None:
    """Have the nodes read every stored byte of a checkpoint from their disks, parity included, and check it.

    What is found damaged is handed to repair.
    """
    with progress_bar("Verifying") as bar:
        found = Admin(store, timeout=timeout).verify(run, step, bar.show)
    lines = [f"Read {decimal(found.bytes_read)} of step {found.step} of {run}."]
    lines += [f"{count} fragments are damaged on {node}." for node, count in sorted(found.damaged.items())]
    lines += [f"{node} did not answer." for node in sorted(found.silent)]
    if not found.lacking and not found.damaged:
        return say(json, found, *lines, f"All is intact. It can lose {found.tolerates} of the failure domains.")
    say(json, found, *lines)
    if found.tolerates < 0:
        raise DataLossError("This step may not be restorable. Bring back any node that is down, or use another step.")
    raise DataLossError(
        f"It lacks {found.lacking} fragments, but can be restored, and can lose {found.tolerates} more of the failure "
        "domains. Repair is automatic: `shardline status` shows it."
    )
