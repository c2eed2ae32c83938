"""The two things that every client needs: the store's address and its token."""

import os
import re
import socket
from collections.abc import Iterable

from shardline.errors import AuthenticationError, InvalidInputError

_SCHEME = "shardline://"
_ADDRESS = re.compile(r"\[?((?:[\w:%-]{1,63}\.){0,16}[\w:%-]{1,63}\.?)\]?:(\d{1,5})", re.ASCII)


def parse_address(address: str) -> tuple[str, int]:
    match = _ADDRESS.fullmatch(address)
    if not match or int(match[2]) > 65535:
        raise InvalidInputError(f"{address!r} is not an address. Write it as host:port.")
    return match[1], int(match[2])


def named(name: str, address: str) -> str:
    """Return an address at which a client accepts only the node or the agent with this name."""
    return f"{name}@{address}"


def split_named(address: str) -> tuple[str, str]:
    """Return the name, which is empty if the address has none, and the host:port."""
    name, _, rest = address.rpartition("@")
    return name, rest


def family_of(host: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in host else socket.AF_INET


def parse_store(store: str) -> list[str]:
    """Return the coordinators' addresses."""
    if not isinstance(store, str) or not store.startswith(_SCHEME):
        raise InvalidInputError(f"{store!r} is not a store. Write it as {_SCHEME}host:port,host:port.")
    addresses = store.removeprefix(_SCHEME).rstrip("/").split(",")
    for address in addresses:
        parse_address(address)
    return addresses


def format_store(addresses: Iterable[str]) -> str:
    return _SCHEME + ",".join(addresses)


def token_from_environment() -> str:
    token = os.environ.get("SHARDLINE_TOKEN")
    if not token:
        raise AuthenticationError("Set SHARDLINE_TOKEN to the store's token. `shardline up` puts it in cluster.json.")
    return token
