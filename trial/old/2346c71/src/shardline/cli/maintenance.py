"""`shardline maintenance`"""

import re
from typing import Annotated

import typer

from shardline.admin.client import Admin
from shardline.cli.options import Json, Store, Timeout
from shardline.cli.output import say
from shardline.errors import InvalidInputError

_UNITS = {"s": 1, "m": 60, "h": 3600}


def maintenance(
    domain: Annotated[str, typer.Argument(help="A failure domain in `shardline status`.")],
    store: Store,
    duration: Annotated[str, typer.Option("--for", help="Such as 90s, 30m or 2h, and at most 8h.")] = "",
    # This lets repair begin at once. It is off because it reverses the verb. Turn it on if the domain is back early, or
    # will not be back. Its gain was not measured. See journal/repair-beside-jobs.md.
    undo: Annotated[bool, typer.Option("--undo", help="End the maintenance now.")] = False,
    json: Json = False,
    timeout: Timeout = 30,
) -> None:
    """Announce that a failure domain will be away, so that only what has no margin left is rebuilt meanwhile.

    It ends by itself. It is refused if some checkpoint could not be restored without the domain.
    """
    parts = re.fullmatch(r"(\d+(?:\.\d+)?)([smh])", duration)
    if bool(duration) == undo or (duration and not parts):
        raise InvalidInputError("Give either --for with a number and its unit, such as 90s, 30m or 2h, or --undo.")
    seconds = float(parts[1]) * _UNITS[parts[2]] if parts else None
    admin = Admin(store, timeout=timeout)
    stops_saves = not undo and len({n.domain for n in admin.status().nodes if n.up and not n.draining} - {domain}) < 2
    admin.maintenance(domain, seconds=seconds, undo=undo)
    state = "is not under maintenance" if undo else f"is under maintenance for {duration}, and can be stopped"
    if stops_saves:
        state += ". Saves fail while it is away, since they need two other domains"
    say(json, {"domain": domain, "seconds": seconds}, f"Domain {domain} {state}.")
