"""The two things that every client needs: the store's address and its token."""

import os

from shardline.errors import AuthenticationError, InvalidInputError

_SCHEME = "shardline://"


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise InvalidInputError(f"{address!r} is not an address. Write it as host:port.")
    return host.strip("[]"), int(port)


def parse_store(store: str) -> list[str]:
    """Return the coordinators' addresses."""
    if not isinstance(store, str) or not store.startswith(_SCHEME):
        raise InvalidInputError(f"{store!r} is not a store. Write it as {_SCHEME}host:port,host:port.")
    addresses = store.removeprefix(_SCHEME).rstrip("/").split(",")
    for address in addresses:
        parse_address(address)
    return addresses


def token_from_environment() -> str:
    token = os.environ.get("SHARDLINE_TOKEN")
    if not token:
        raise AuthenticationError("Set SHARDLINE_TOKEN to the store's token. `shardline up` puts it in cluster.json.")
    return token
