"""`shardline agent`"""

import asyncio
import logging
import signal
import socket
from typing import Annotated

import typer

from shardline.agent.context import listen_for_peers
from shardline.agent.save import freeing
from shardline.agent.server import Agent, claim_host
from shardline.cli.options import Store
from shardline.cli.serving import LogFormat, Logs, Metrics, begin_logging, run_server
from shardline.errors import UnavailableError
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.config import token_from_environment


def agent(
    store: Store,
    host: Annotated[str, typer.Option(help="The `host` of the workers to serve.")] = socket.gethostname(),
    idle_seconds: Annotated[
        float, typer.Option(envvar="SHARDLINE_AGENT_IDLE_SECONDS", help="Exit after this long with no workers.")
    ] = 300,
    # This keeps snapshots when a scheduler kills all of a job's processes. It is off because an agent that workers
    # start should exit when they have gone. Turn it on in a service. Its gain was not measured. See
    # journal/service-agent.md.
    stay: Annotated[
        bool,
        typer.Option("--stay", help="For a service: never exit, and take over from an agent that workers started."),
    ] = False,
    peer_ports: Annotated[
        str,
        typer.Option(
            envvar="SHARDLINE_PEER_PORTS",
            help="Where to serve blocks to other hosts: a range such as 7200-7299, 0 for any port, or off.",
        ),
    ] = "0",
    warm: Annotated[
        bool,
        typer.Option(envvar="SHARDLINE_WARM", help="Keep the last save in memory, and serve it to the next launch."),
    ] = True,
    metrics: Metrics = None,
    log_format: Logs = LogFormat.TEXT,
) -> None:
    """Run a host's agent. Workers start one by themselves if there is none.

    On SIGTERM it first has the newest snapshot committed, and finishes any upload.
    """
    begin_logging(log_format)
    token = job_token(token_from_environment())
    listener, peer_listener = claim_host(store, host, token, is_service=stay), None
    if peer_ports != "off":
        try:
            peer_listener = listen_for_peers(store, peer_ports)
        except UnavailableError as error:  # saves and restores work without peers
            logging.warning("This host cannot mirror snapshots or share blocks yet, and will keep trying. %s", error)
    freeing.start()
    role = Agent(store, token, peer_listener, warm, host)

    async def run() -> None:
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, role.stop)
        signal.pthread_sigmask(signal.SIG_SETMASK, ())  # the worker that has started it may block signals
        if peer_ports != "off" and not peer_listener:
            role.listen_later(lambda: listen_for_peers(store, peer_ports))
        await role.run(listener, idle_seconds, stay)

    run_server(run, metrics, role.metrics)
