"""The `shardline` command. Each verb is the function of that name in the file of that name."""

import importlib
import os
import sys

import typer

from shardline.errors import InvalidInputError, ShardlineError

_VERBS = ("up", "ls", "node", "coordinator", "agent", "etcd-member", "bench", "demo")


def main() -> None:
    # NumPy would start a thread for each core in every server, for linear algebra that none of them does.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
    app.callback(help="A checkpoint store for very long training runs.")(lambda: None)
    # A host starts its agent while a job waits, so load only the verb that is asked for.
    for verb in [verb for verb in _VERBS if verb in sys.argv[1:2]] or _VERBS:
        name = verb.replace("-", "_")
        app.command(verb)(getattr(importlib.import_module(f"shardline.cli.{name}"), name))
    try:
        app(prog_name="shardline")
    except ShardlineError as error:
        print(f"shardline: {error}", file=sys.stderr)
        sys.exit(2 if isinstance(error, InvalidInputError) else 1)
