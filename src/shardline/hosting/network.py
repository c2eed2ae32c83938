"""The address at which the other hosts reach this one, where there are no servers to route towards."""

import contextlib
import errno
import os
import socket
from collections.abc import Callable
from pathlib import Path

import psutil

from shardline.errors import InvalidInputError, ShardlineError
from shardline.rpc.config import family_of

ADDRESS_VARIABLE = "SHARDLINE_ADDRESS"
LOOPBACK = "127.0.0.1"


def own_address() -> str:
    """Return what the variable names, or else an address of the interface with the default route, or of any other."""
    addresses = _addresses_by_interface()
    if wanted := os.environ.get(ADDRESS_VARIABLE):
        if wanted in addresses or any(wanted in each for each in addresses.values()):
            return addresses.get(wanted, [wanted])[0]
        known = ", ".join(f"{name} ({each[0]})" for name, each in addresses.items())
        raise InvalidInputError(
            f"{ADDRESS_VARIABLE} is {wanted!r}, which is no interface or address of this host. It has {known}."
        )
    names = [*_default_routes(), *sorted(addresses)]
    found = [addresses[name][0] for name in names if name in addresses and name != "lo"]
    return min(found, key=_is_link_local, default=LOOPBACK)


class Moves:
    """Says when an agent leaves an address. One that works is kept, unless it only stands in for a better one."""

    def __init__(self, choose: Callable[[], str], has_servers: bool) -> None:
        self._choose = choose
        self._wants_a_route = not (has_servers or os.environ.get(ADDRESS_VARIABLE))
        self._first = ""
        self._routed: set[str] = set()
        """Those that were chosen while their interface had a default route."""

    def is_outdated(self, address: str) -> bool:
        """Whether to move from that address to the one that `choose` gives."""
        if not self._first and address != LOOPBACK:
            self._first = address
        with contextlib.suppress(ShardlineError, OSError):
            if address == LOOPBACK or _is_gone(address):
                return self._choose() != address
            if address == self._first and (address in self._routed or not self._wants_a_route):
                return False
            chosen = self._choose()
            if self._wants_a_route and _has_default_route(chosen):
                self._routed.add(chosen)
            is_better = chosen == self._first or (chosen in self._routed and address not in self._routed)
            return is_better and chosen != address
        return False


def _has_default_route(address: str) -> bool:
    addresses = _addresses_by_interface()
    return any(address in addresses.get(name, ()) for name in _default_routes() if name != "lo")


def _is_gone(address: str) -> bool:
    try:
        with socket.socket(family_of(address), socket.SOCK_DGRAM) as probe:
            probe.bind((address, 0))
    except OSError as error:
        return error.errno == errno.EADDRNOTAVAIL
    return False


def _is_link_local(address: str) -> bool:
    """One of IPv4 is the last resort. A pod in an IPv6 cluster of EKS has its default route on one."""
    return address.startswith("169.254.")


def _addresses_by_interface() -> dict[str, list[str]]:
    """Of those that are up, with IPv4 first. An address that has a scope means nothing to another host."""
    up = {name for name, stats in psutil.net_if_stats().items() if stats.isup}
    usable = {
        name: [
            each.address
            for each in sorted(found, key=lambda each: (_is_link_local(each.address), each.family))
            if each.family in (socket.AF_INET, socket.AF_INET6) and "%" not in each.address
        ]
        for name, found in psutil.net_if_addrs().items()
    }
    return {name: addresses for name, addresses in usable.items() if addresses and name in up}


def _default_routes() -> list[str]:
    """Their interfaces, the cheapest first."""
    routes = []
    with contextlib.suppress(OSError):
        for name, destination, *_, metric, mask, _, _, _ in map(str.split, _lines("route")[1:]):
            routes += [(4, int(metric), name)] * (int(destination, 16) == int(mask, 16) == 0)
        for _, length, _, _, _, metric, *_, name in map(str.split, _lines("ipv6_route")):
            routes += [(6, int(metric, 16), name)] * (int(length, 16) == 0)
    return [name for *_, name in sorted(routes)]


def _lines(table: str) -> list[str]:
    return Path("/proc/net", table).read_text().splitlines()
