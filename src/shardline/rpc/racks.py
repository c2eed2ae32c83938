"""Finds out which rack a worker's host is in."""

import os

from shardline.errors import InvalidInputError
from shardline.format.timeline import NAME_LENGTH_MAX


def named_rack(rack: str | None) -> str:
    """The rack that the program or `SHARDLINE_RACK` names, or "" if neither does."""
    if rack is None:
        return _checked("SHARDLINE_RACK", name) if (name := os.environ.get("SHARDLINE_RACK", "").strip()) else ""
    return _checked("`rack`", rack)


def slurm_switch() -> str:
    """The switch next to this machine, or "" if Slurm has no topology.

    The address is as "spine.leaf.node", with a missing level left empty. The node's name may have periods too.
    """
    address, pattern = (os.environ.get(f"SLURM_TOPOLOGY_ADDR{end}", "") for end in ("", "_PATTERN"))
    switches = address.split(".")[: (pattern or address).count(".")]
    return next(filter(None, reversed(switches)), "")[:NAME_LENGTH_MAX]


def _checked(source: str, name: object) -> str:
    if not (isinstance(name, str) and name.isprintable() and 0 < len(name.strip()) <= NAME_LENGTH_MAX):
        raise InvalidInputError(f"{source} must be a name of 1 to {NAME_LENGTH_MAX} characters, and is {name!r}.")
    return name.strip()
