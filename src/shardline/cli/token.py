"""`shardline token`"""

from typing import Annotated

import typer

from shardline.format.records import check_run_name
from shardline.protocol.scope import Scope
from shardline.rpc.auth.run_tokens import run_token
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.config import token_from_environment


def token(
    # With this and `--also-read`, a job can harm no other team's runs. It is off because only the operator knows their
    # names. Turn it on if teams share a store. See journal/small-switches.md.
    run: Annotated[
        list[str] | None,
        typer.Option(metavar="PATTERN", help="Open only the runs that match, as 'team-*' does. Repeat it for more."),
    ] = None,
    # This keeps an evaluator from changing a run. It is off because a trainer must save. Turn it on for all who only
    # restore. Its gain was not measured. See journal/run-tokens.md.
    read_only: Annotated[bool, typer.Option("--read-only", help="Let it restore, and not save.")] = False,
    also_read: Annotated[
        list[str] | None, typer.Option(metavar="PATTERN", help="Let it also read these runs, and start from them.")
    ] = None,
) -> None:
    """Print a token to give to training jobs. It can save and restore, but cannot run the store."""
    if also_read and not run:
        raise typer.BadParameter("--also-read needs --run, without which the token opens all runs.")
    writes, reads = {check_run_name(each) for each in run or ["*"]}, {check_run_name(each) for each in also_read or ()}
    if read_only:
        writes, reads = set(), writes | reads
    own, scope = token_from_environment(), Scope(tuple(sorted(writes)), tuple(sorted(reads)))
    typer.echo(run_token(own, scope) if run or read_only else job_token(own))
