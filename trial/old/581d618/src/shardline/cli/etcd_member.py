"""`shardline etcd-member`"""

import logging
from pathlib import Path
from typing import Annotated

import typer

from shardline.local.etcd_member import Member, become_member, find_etcd


def etcd_member(
    dir: Annotated[Path, typer.Option(help="This member's data directory.", file_okay=False)],
    name: Annotated[str, typer.Option(help="Which of the members this one is.")],
    member: Annotated[
        list[str],
        typer.Option(help="NAME,http://IP:CLIENT_PORT,http://IP:PEER_PORT. Repeat for all, this one included."),
    ],
    binary: Annotated[Path | None, typer.Option(help="Default: SHARDLINE_ETCD, or the etcd on PATH.")] = None,
) -> None:
    """Run one etcd member, safely, be it a first start, a restart, and an empty or old disk."""
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    become_member(find_etcd(binary), dir, name, [Member.parse(text) for text in member])
