"""`shardline up`"""

import signal
import time
from contextlib import suppress
from pathlib import Path
from types import FrameType
from typing import Annotated, NoReturn

import typer

from shardline.local import LocalStore

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
REAP_SECONDS = 0.05


def up(
    dir: Annotated[Path, typer.Option(help="Where the data, the logs and cluster.json go.", file_okay=False)],
    nodes: Annotated[int, typer.Option(min=2, help="Storage nodes.")] = 6,
    domains: Annotated[
        int | None, typer.Option(min=1, help="Failure domains to deal the nodes into. By default, each is its own.")
    ] = None,
    # With etcd a standby can take over: a save committed 2.2 s after the leader was killed. It is off because SQLite
    # needs no further servers. On one machine, turn it on only to try a failover. See journal/failover.md.
    etcd: Annotated[int, typer.Option(min=0, help="etcd members. With none, the catalog is SQLite.")] = 0,
) -> None:
    """Run a whole store on this machine, until a signal stops it."""
    for number in STOP_SIGNALS:
        if (number, signal.getsignal(number)) != (signal.SIGHUP, signal.SIG_IGN):  # as nohup leaves it
            signal.signal(number, _interrupt)
    with suppress(KeyboardInterrupt), LocalStore(dir, nodes=nodes, domains=domains, etcd=etcd) as local:
        if local.cluster_file.exists():
            _tell(f"Serving {local.store}. The token and the processes are in {local.cluster_file}.")
        else:
            _tell(f"Serving {local.store}. The disk is full. The token is in {local.dir / 'identity.json'}.")
        if local.needs_recovery:
            _tell("The catalog knows less than the nodes. The store waits for `shardline recover`.")
        _report_deaths(local)


def _tell(news: str) -> None:
    with suppress(OSError):  # a stdout that is closed, or on the full disk, is no reason to stop the store
        typer.echo(news)


def _report_deaths(local: LocalStore) -> NoReturn:
    reported: set[str] = set()
    while True:
        time.sleep(REAP_SECONDS)
        for name, status in local.reap().items():
            if name not in reported:
                reported.add(name)
                _tell(f"{name} ended with status {status}. Its argv in cluster.json starts it again.")


def _interrupt(_number: int, _frame: FrameType | None) -> NoReturn:
    # A second signal must not cut short the stopping of the servers.
    for number in STOP_SIGNALS:
        signal.signal(number, signal.SIG_IGN)
    raise KeyboardInterrupt
