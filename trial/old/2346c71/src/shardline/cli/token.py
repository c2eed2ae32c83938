"""`shardline token`"""

import typer

from shardline.rpc.auth.tokens import job_token
from shardline.rpc.config import token_from_environment


def token() -> None:
    """Print the token to give to training jobs. It can save and restore, but cannot run the store."""
    typer.echo(job_token(token_from_environment()))
