"""What the verbs that run a server share."""

import socket
from typing import Annotated

import typer

from shardline.daemon.serving import LogFormat
from shardline.rpc.config import parse_address

Listen = Annotated[str, typer.Option(help="The host:port to listen on.")]
Advertise = Annotated[
    str | None, typer.Option(help="The host:port at which others reach this server, if not --listen.")
]
# Metrics let Prometheus raise alerts. They are off because their port needs no token. Turn them on in a store that is
# monitored. Their gain was not measured. See journal/small-switches.md.
_METRICS_HELP = "The host:port for Prometheus's /metrics, which needs no token."
Metrics = Annotated[str | None, typer.Option(help=_METRICS_HELP)]
AgentMetrics = Annotated[str | None, typer.Option(envvar="SHARDLINE_AGENT_METRICS", help=_METRICS_HELP)]
# JSON logs can be parsed. They are off because people read text more easily. Turn them on for a collector of logs.
# Their gain was not measured. See journal/small-switches.md.
Logs = Annotated[LogFormat, typer.Option(envvar="SHARDLINE_LOG_FORMAT", help="Logs go to standard error.")]


def advertised(listen: str, advertise: str | None) -> str:
    host, port = parse_address(advertise or listen)
    return f"{socket.gethostname()}:{port}" if host in ("0.0.0.0", "::") else advertise or listen
