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
    nodes: Annotated[int, typer.Option(min=1, help="Storage nodes.")] = 6,
    etcd: Annotated[int, typer.Option(min=0, help="etcd members. With none, the catalog is SQLite.")] = 0,
) -> None:
    """Run a whole store on this machine, until a signal stops it."""
    for number in STOP_SIGNALS:
        if (number, signal.getsignal(number)) != (signal.SIGHUP, signal.SIG_IGN):  # as nohup leaves it
            signal.signal(number, _interrupt)
    with suppress(KeyboardInterrupt), LocalStore(dir, nodes=nodes, etcd=etcd) as local:
        typer.echo(f"Serving {local.store}. The token and the processes are in {local.cluster_file}.")
        if local.needs_recovery:
            typer.echo("The catalog knows less than the nodes. The store waits for `shardline recover`.")
        _report_deaths(local)


def _report_deaths(local: LocalStore) -> NoReturn:
    reported: set[str] = set()
    while True:
        time.sleep(REAP_SECONDS)
        for name, status in local.reap().items():
            if name not in reported:
                reported.add(name)
                with suppress(OSError):  # a closed stdout is no reason to stop the store
                    typer.echo(f"{name} ended with status {status}. Its argv in cluster.json starts it again.")


def _interrupt(_number: int, _frame: FrameType | None) -> NoReturn:
    # A second signal must not cut short the stopping of the servers.
    for number in STOP_SIGNALS:
        signal.signal(number, signal.SIG_IGN)
    raise KeyboardInterrupt
