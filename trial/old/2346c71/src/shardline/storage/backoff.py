"""Remembers which addresses to keep away from for a while."""

from collections.abc import Iterable

from shardline.runtime import clock


class Backoff:
    """A set of addresses, each of which leaves it `seconds` after it was last added."""

    def __init__(self, seconds: float) -> None:
        self._seconds = seconds
        self._until: dict[str, float] = {}

    def add(self, addresses: Iterable[str]) -> None:
        """This also forgets those whose time is over, so that a process that runs for years does not collect them."""
        now = clock.now()
        self._until = {address: until for address, until in self._until.items() if until > now}
        self._until.update(dict.fromkeys(addresses, now + self._seconds))

    def __contains__(self, address: str) -> bool:
        return address in self._until and self._until[address] > clock.now()
