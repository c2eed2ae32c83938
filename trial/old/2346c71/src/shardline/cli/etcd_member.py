"""`shardline etcd-member`"""

import logging
from pathlib import Path
from typing import Annotated

import typer

from shardline.local.etcd.member import EtcdMember, become_member, find_etcd
from shardline.rpc.auth.tokens import server_token_from_environment


def etcd_member(
    dir: Annotated[Path, typer.Option(help="This member's data directory.", file_okay=False)],
    name: Annotated[str, typer.Option(help="Which of the members this one is.")],
    member: Annotated[
        list[str],
        typer.Option(help="NAME,http://IP:CLIENT_PORT,http://IP:PEER_PORT. For all, this one too. https with TLS."),
    ],
    binary: Annotated[Path | None, typer.Option(help="Default: SHARDLINE_ETCD, or the etcd on PATH.")] = None,
) -> None:
    """Run one etcd member safely: at a first start or a restart, and on an empty or old disk too."""
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    members = [EtcdMember.parse(text) for text in member]
    become_member(find_etcd(binary), dir.absolute(), name, members, server_token_from_environment())
