"""`shardline token`"""

import typer

from shardline.wire.config import token_from_environment
from shardline.wire.tokens import job_token


def token() -> None:
    """Print the token to give to training jobs. It can save and restore, but cannot run the store."""
    typer.echo(job_token(token_from_environment()))
