"""What a coordinator learns from the storage nodes that call it, and from the other coordinators that they name.

Every node calls every coordinator in its `--store`, standbys included. That tells a coordinator whether it is one of
the store's own, and where the others are, without asking the catalog, which may be the wrong one.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Iterator, Mapping

import msgspec

from shardline import runtime
from shardline.catalog import Catalog
from shardline.coordinator import precedence
from shardline.coordinator.ledger import RECORDS_PREFIX
from shardline.errors import AuthenticationError, ShardlineError, VersionError
from shardline.format.records import STORE_KEY, Note, Store
from shardline.format.seals import unseal
from shardline.wire.client import Client
from shardline.wire.coordinator_api import Announce, GetProfile, Profile

_REFUSED_PREFIX = "refused/"
POST_SECONDS = 20.0
"""How often a refused coordinator says so in the catalog. Every write there takes space until etcd compacts."""
_RECENT_SECONDS = 10.0
_ANSWER_SECONDS = 1.0


class Callers:
    """The nodes that have announced themselves to this process, each with its last announcement."""

    def __init__(self) -> None:
        self._last: dict[tuple[str, str], tuple[float, Announce]] = {}

    def __len__(self) -> int:
        return len(self._last)

    def add(self, announce: Announce) -> None:
        self._last[announce.name, announce.address] = runtime.now(), announce

    def include_a_node_of(self, store_id: str, store: Store) -> bool:
        """An emptied node has no store id, and is known by its name and address."""
        return any(
            announce.origin.store_id == store_id if announce.origin.store_id else store.nodes.get(name) == address
            for (name, address), (_, announce) in self._last.items()
        )

    def coordinators(self) -> dict[str, float]:
        """The addresses that the nodes call now, each with the share of the nodes that do."""
        oldest = runtime.now() - _RECENT_SECONDS
        lists = [dict.fromkeys(announce.coordinators) for at, announce in self._last.values() if at > oldest]
        counts = Counter(address for addresses in lists for address in addresses)
        return {address: count / len(lists) for address, count in counts.items()}


class Peers:
    """The other coordinators, as one term has found them. It keeps the last answer of one that has fallen silent."""

    def __init__(self, client: Client, callers: Callers) -> None:
        self._profiles: dict[str, Profile] = {}
        self._client = client
        self._callers = callers
        self._own_addresses: set[str] = set()
        self._latest: dict[str, Profile | ShardlineError] = {}
        self._asking = asyncio.Lock()

    async def ask(self, me: Profile) -> None:
        """Callers that come while the question is out share its answers."""
        is_shared = self._asking.locked()
        async with self._asking:
            addresses = [each for each in self._callers.coordinators() if each not in self._own_addresses]
            if not (is_shared and self._latest.keys() >= set(addresses)):
                answers = await asyncio.gather(*(self._ask(address, me) for address in addresses))
                self._latest = dict(zip(addresses, answers, strict=True))

    def named_by_most_nodes(self) -> Iterator[tuple[str, Profile]]:
        """One node with a wrong `--store` must not be able to stop a recovery."""
        shares = self._callers.coordinators()
        return ((address, each) for address, each in self._profiles.items() if shares.get(address, 1) >= 0.5)

    def latest(self) -> Mapping[str, Profile | AuthenticationError | VersionError]:
        """Those that answered last time, even if only to refuse the connection."""
        return {
            address: answer
            for address, answer in self._latest.items()
            if isinstance(answer, Profile | AuthenticationError | VersionError) and address not in self._own_addresses
        }

    async def _ask(self, address: str, me: Profile) -> Profile | ShardlineError:
        try:
            profile = await self._client.call(address, GetProfile(me), Profile, silence_seconds=_ANSWER_SECONDS)
        except ShardlineError as error:
            return error
        if profile.process_id == me.process_id:
            self._own_addresses.add(address)
        elif not precedence.is_between_terms(self._profiles.get(address), profile):
            self._profiles[address] = profile
        return profile


def read_store(catalog: Catalog) -> tuple[str, Store] | None:
    """Return the store's id and record, or None if the catalog is blank or the record is unreadable. This blocks."""
    entry = catalog.get(RECORDS_PREFIX + STORE_KEY)
    with contextlib.suppress(msgspec.DecodeError):
        note = msgspec.msgpack.decode(unseal(entry.value if entry else b"") or b"", type=Note)
        return note.store_id, msgspec.msgpack.decode(note.body, type=Store)
    return None


def post_refusal(catalog: Catalog, address: str, reason: str) -> None:
    """Tell the catalog's leader, which would not take a call from a coordinator with another token. This blocks."""
    catalog.transact({}, {_REFUSED_PREFIX + address: reason.encode() or None})


class PostedRefusals:
    """Reads what `post_refusal` has written, and deletes what is no longer renewed."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._first_seen: dict[int, float] = {}
        """By revision, since the clocks of two machines cannot be compared."""

    def read(self) -> dict[str, str]:
        """Return the reasons by address. This blocks."""
        posted, now, reasons = self._catalog.scan(_REFUSED_PREFIX), runtime.now(), {}
        self._first_seen = {entry.revision: self._first_seen.get(entry.revision, now) for entry in posted.values()}
        for key, entry in posted.items():
            if now - self._first_seen[entry.revision] < 1.5 * POST_SECONDS:
                reasons[key.removeprefix(_REFUSED_PREFIX)] = entry.value.decode(errors="replace")
            else:
                self._catalog.transact({key: entry.revision}, {key: None})
        return reasons
