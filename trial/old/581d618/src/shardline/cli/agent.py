"""`shardline agent`"""

import socket
from typing import Annotated

import typer

from shardline.agent.server import Agent, claim_host
from shardline.cli.options import Store, run_server
from shardline.wire.config import token_from_environment


def agent(
    store: Store,
    host: Annotated[str, typer.Option(help="The `host` of the workers to serve.")] = socket.gethostname(),
    idle_seconds: Annotated[
        float, typer.Option(envvar="SHARDLINE_AGENT_IDLE_SECONDS", help="Exit after this long with no workers.")
    ] = 300,
) -> None:
    """Run a host's agent. Workers start one by themselves if there is none."""
    token = token_from_environment()
    run_server(Agent(store, token).run(claim_host(store, host, token), idle_seconds))
