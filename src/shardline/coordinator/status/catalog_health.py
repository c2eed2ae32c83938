"""Records how the catalog's calls go, so that `shardline status` need not wait for a catalog that hangs."""

import contextlib
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from shardline.catalog import Catalog, Entry, TooLargeError
from shardline.catalog.interface import SoundnessCheck
from shardline.coordinator.status import problems
from shardline.protocol.operator_api import Problem
from shardline.runtime import clock

_SLOW_SECONDS, _HUNG_SECONDS = 1.0, 10.0
_RECENT_SECONDS = 60.0
"""Older calls are not reported. A standby may never write again, and its last failure must not show for ever."""


class _Call(NamedTuple):
    ended_at: float
    seconds: float
    error: str


class MonitoredCatalog:
    """A `Catalog` that passes every call on. Threads share it, and each change of its state is one assignment."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._started_at: dict[object, float] = {}
        self._last: dict[str, _Call] = {}

    def get(self, key: str) -> Entry | None:
        with self._noting("read"):
            return self._catalog.get(key)

    def scan(self, prefix: str, is_sound: SoundnessCheck | None = None) -> dict[str, Entry]:
        with self._noting("read"):
            return self._catalog.scan(prefix, is_sound)

    def transact(self, expect: Mapping[str, int | Entry], write: Mapping[str, bytes | None]) -> int | None:
        with self._noting("write"):
            return self._catalog.transact(expect, write)

    def close(self) -> None:
        self._catalog.close()

    def hangs(self) -> bool:
        return self._longest_wait() > _HUNG_SECONDS

    def problems(self, coordinator: str) -> list[Problem]:
        now = clock.now()
        last = {kind: call for kind, call in self._last.copy().items() if now - call.ended_at < _RECENT_SECONDS}
        if "read" in last and last["read"].error:
            return [problems.catalog_unavailable(coordinator, last["read"].error)]
        if "write" in last and last["write"].error:
            return [problems.catalog_refuses_writes(coordinator, last["write"].error)]
        slowest = max([self._longest_wait(), *(call.seconds for call in last.values())])
        return [problems.catalog_slow(coordinator, slowest)] if slowest > _SLOW_SECONDS else []

    def _longest_wait(self) -> float:
        return max((clock.now() - started_at for started_at in self._started_at.copy().values()), default=0)

    @contextlib.contextmanager
    def _noting(self, kind: str) -> Iterator[None]:
        call, failure = object(), ""
        self._started_at[call] = clock.now()
        try:
            yield
        except TooLargeError:  # the catalog is well
            raise
        except Exception as error:
            failure = str(error) or repr(error)
            raise
        finally:
            self._last[kind] = _Call(now := clock.now(), now - self._started_at.pop(call), failure)
