"""The variables that a job sets for its host's agent, which may be there already and have others."""

import contextlib
import os
from collections.abc import Mapping

OF_THE_NETWORK = ("SHARDLINE_ADDRESS", "SHARDLINE_PEER_PORTS")
"""Only these matter to a reader."""
NAMES = (
    *OF_THE_NETWORK,
    *("SHARDLINE_LOCAL_DIR", "SHARDLINE_MEMORY_DIR", "SHARDLINE_SPILL_DIR"),
    *("SHARDLINE_MEMORY_BUDGET", "SHARDLINE_DISK_WRITES", "SHARDLINE_WARM", "SHARDLINE_AGENT_METRICS"),
)
_FLAGS = dict.fromkeys(("1", "true", "t", "yes", "y", "on"), "on") | dict.fromkeys(
    ("0", "false", "f", "no", "n", "off"), "off"
)


def settings_in(variables: Mapping[str, object]) -> dict[str, str]:
    """Return those that are set, each in one spelling."""
    return {name: _spell(name, str(value)) for name in NAMES if (value := variables.get(name)) not in (None, "")}


def _spell(name: str, value: str) -> str:
    if name.endswith("_DIR"):
        return os.path.normpath(value)
    if name == "SHARDLINE_DISK_WRITES":
        with contextlib.suppress(ValueError):
            return f"{float(value):g}"
    return _FLAGS.get(value.lower(), value) if name == "SHARDLINE_WARM" else value
