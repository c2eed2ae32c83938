"""The arguments and options that several verbs share."""

import re
from fnmatch import fnmatchcase
from typing import Annotated, Any

import typer

from shardline.errors import InvalidInputError
from shardline.format.records import check_run_name
from shardline.runtime.sizes import bytes_of

STEP_BOUNDS: dict[str, Any] = {"min": -(1 << 63), "max": (1 << 63) - 1, "metavar": "STEP"}

Store = Annotated[
    str, typer.Option(envvar="SHARDLINE_STORE", help="A folder, s3://bucket/prefix or shardline://host:port,...")
]
Timeout = Annotated[float, typer.Option(min=0, help="Seconds to wait for the store.")]
# JSON can be parsed. It is off because people read tables more easily. Turn it on in a script. Its gain was not
# measured. See journal/small-switches.md.
Json = Annotated[bool, typer.Option("--json", help="Print the result as JSON.")]
Run = Annotated[str, typer.Argument(help="The run's name.", callback=check_run_name)]
Match = Annotated[list[str] | None, typer.Option(help="Only names like this, such as 'model.*'. Repeats.")]
Step = Annotated[int | None, typer.Option(help="By default, the latest.", **STEP_BOUNDS)]


def parse_step_or_sound(text: str) -> Any:
    """Typer takes no union for a parameter's type."""
    if text == "sound" or (re.fullmatch(r"[-+]?\d+", text) and STEP_BOUNDS["min"] <= int(text) <= STEP_BOUNDS["max"]):
        return text if text == "sound" else int(text)
    raise typer.BadParameter(f"A step is an integer of 64 bits or the word sound, not {text!r}.")


def matches(name: str, globs: list[str] | None) -> bool:
    return not globs or any(fnmatchcase(name, glob) for glob in globs)


def parse_size(text: str) -> int:
    try:
        return bytes_of(text)
    except InvalidInputError as error:
        raise typer.BadParameter(str(error)) from None
