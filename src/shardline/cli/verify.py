"""`shardline verify`"""

from rich.filesize import decimal

from shardline.admin.client import Admin
from shardline.cli.options import Json, Run, Step, Store, Timeout
from shardline.cli.output import progress_bar, say
from shardline.errors import DataLossError
from shardline.objects.address import canonical, has_servers


def verify(run: Run, store: Store, step: Step = None, json: Json = False, timeout: Timeout = 10) -> None:
    """Read every stored byte of a checkpoint, and check it.

    Storage nodes read their own disks, parity included, and what they find damaged is handed to repair.
    """
    with progress_bar("Verifying") as bar:
        found = Admin(store, timeout=timeout).verify(run, step, bar.show)
    lines = [f"Read {decimal(found.bytes_read)} of step {found.step} of {run}."]
    if not has_servers(canonical(store)):
        say(json, found, *lines, *([f"{name} is damaged or missing." for name in found.damaged] or ["All is intact."]))
        if found.damaged:
            raise DataLossError("This step cannot be restored whole. Put those files back, or use another step.")
        return None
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
