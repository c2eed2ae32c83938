"""The `shardline` command. Each verb is the function of that name in the file of that name."""

import functools
import importlib
import keyword
import os
import re
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import typer

from shardline import errors
from shardline.errors import ShardlineError

_VERBS = (
    "run",
    "up",
    "status",
    "ls",
    "show",
    "diff",
    "report",
    "verify",
    "rm",
    "keep",
    "rewind",
    "flush",
    "drain",
    "maintenance",
    "copy",
    "import",
    "export",
    "recover",
    "token",
    "node",
    "coordinator",
    "agent",
    "etcd-member",
    "bench",
    "demo",
)
_EXITS = (
    (errors.InvalidInputError, 2, "bad input"),
    (errors.UnavailableError, 3, "no answer"),
    (errors.AuthenticationError, 4, "wrong token"),
    (errors.NotFoundError, 5, "not found"),
    (errors.RefusedError, 6, "refused"),
    (errors.DataLossError, 7, "damage"),
    (errors.CatalogLostError, 8, "catalog lost"),
)


def main() -> None:
    # NumPy would start a thread for each core in every server, for linear algebra that none of them does.
    if sys.argv[1:2] != ["run"]:  # which would pass it on to a trainer
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
    exits = f"Exit codes: 0 done, 1 failed, {', '.join(f'{code} {meaning}' for _, code, meaning in _EXITS)}, 9 at risk."
    app.callback(help="A checkpoint store for very long training runs.", epilog=exits)(_before_any_verb)
    # A host starts its agent while a job waits, so load only the verb that is asked for.
    for verb in [verb for verb in _VERBS if verb in sys.argv[1:2]] or _VERBS:
        name = verb.replace("-", "_") + "_" * keyword.iskeyword(verb)
        function = _refusing_urls(getattr(importlib.import_module(f"shardline.cli.{name}"), name))
        if verb == "run":  # the options and the exit codes are its command's
            app.command(verb, context_settings={"allow_interspersed_args": False})(function)
        else:
            app.command(verb, epilog=exits)(function)
    try:
        app(prog_name="shardline")
    except (ShardlineError, OSError) as error:
        print(f"shardline: {error}", file=sys.stderr)
        sys.exit(next((code for kind, code, _ in _EXITS if isinstance(error, kind)), 1))
    except UnicodeEncodeError as error:  # a shell passes any bytes
        print(f"shardline: {error.object!a} is not {error.encoding} text.", file=sys.stderr)
        sys.exit(2)
    except ModuleNotFoundError as error:
        if error.name != "torch":
            raise
        sys.exit("shardline: This needs PyTorch. Install it with `pip install 'shardline[torch]'`.")


def _show_version(is_asked: bool) -> None:
    if is_asked:
        from importlib.metadata import version

        typer.echo(f"shardline {version('shardline')}")
        raise typer.Exit


def _before_any_verb(
    version: Annotated[bool, typer.Option("--version", help="Print the version.", callback=_show_version)] = False,
) -> None:
    pass


def _refusing_urls(verb: Callable[..., None]) -> Callable[..., None]:
    """`Path` reads s3://bucket/x as a local folder named `s3:`, and the verb would report success for writing there."""

    @functools.wraps(verb)
    def checked(**arguments: object) -> None:
        for value in arguments.values():
            if isinstance(value, Path) and (url := re.fullmatch(r"([A-Za-z][\w+.:-]*):(?:/(.*))?", str(value))):
                raise errors.InvalidInputError(
                    f"{url[1]}://{url[2] or ''} is a URL, and this command takes only a path on this machine. "
                    "Use a local or mounted folder, and copy it with another tool."
                )
        verb(**arguments)

    return checked
