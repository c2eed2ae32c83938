"""Brings every node's copies of the records up to date, voter or not, so that any node can take a seat.

One task for each node does whatever the leader is ready for, in this order:

    always                  list the node's copies
    once it has a term      have the node take that term
    once it is confirmed    set unknown copies aside, say which saves are dead, and send the copies that it lacks
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field

from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.nodes.registry import NodeRegistry
from shardline.coordinator.records import lineage
from shardline.coordinator.voters import majority
from shardline.errors import ShardlineError, UnavailableError
from shardline.format import migration
from shardline.format.records import STORE_KEY, Checkpoint, SaveId
from shardline.format.store import RecordCopy, Stamp, Term
from shardline.limits import TRANSFER_SECONDS
from shardline.protocol import node_api as api
from shardline.protocol.messages import Done, Message
from shardline.rpc.client import Client, R
from shardline.runtime import clock
from shardline.runtime.tasks import wait_for_event

log = logging.getLogger(__name__)

_LAST_NODE_SECONDS = 0.5


@dataclass(eq=False)
class Replica:
    """What the leader knows of a node's records in one `Origin.life`."""

    node: NodeState
    origin: api.Origin
    stamps: dict[str, Stamp] = field(default_factory=dict)
    unknown: dict[str, Stamp] = field(default_factory=dict)
    is_invited: bool = False
    """A leader that has yet to be confirmed offers its term only to these, and leaves a stranger's disk alone."""
    lead: api.Lead | None = None
    """What it has taken. From then on only this leader changes its records, so `stamps` is exact."""
    may_catch_up: bool = False
    """An empty node may have forgotten a later term. So it gets nothing until the leader is confirmed without it."""
    maybe_lacking: set[str] = field(default_factory=set)
    untold: set[str] = field(default_factory=set)
    """The runs of whose dead saves it has yet to hear."""

    def holds(self, record_copy: RecordCopy) -> bool:
        return self.stamps.get(record_copy.key) == record_copy.stamp

    def has_taken(self, term: Term) -> bool:
        return self.lead is not None and self.lead.term == term

    def has_caught_up_in(self, term: Term) -> bool:
        return self.has_taken(term) and STORE_KEY in self.stamps and self.stamps[STORE_KEY].term == term

    def is_ahead_of(self, listing: api.RecordList) -> bool:
        """Whether the node has held a version of a run's record that the listing lacks."""
        held = ((key, each) for key, each in self.stamps.items() if key != STORE_KEY and key not in self.unknown)
        return any(key not in listing.stamps or listing.stamps[key].version < each.version for key, each in held)


class Replicas:
    def __init__(self, client: Client, registry: NodeRegistry, confirm: Callable[[], Awaitable[None]]) -> None:
        self.copies: dict[str, RecordCopy] = {}
        """The newest that the catalog has. Some may not be durable yet."""
        self.is_sending = False
        self.put_back: dict[str, float] = {}
        """The nodes whose disks have gone back in this term and are left alone, and since when."""
        self.in_doubt: set[str] = set()
        """Those of them that have a witness, but whose own steps may be all that can still be read."""
        self.is_readable: Callable[[SaveId, Checkpoint], Awaitable[bool]] = lambda *_: asyncio.sleep(0, False)
        self.durable_voters: Callable[[], list[str]] = list
        """One that is losing its seat is among them until a majority has stored that."""
        self._client = client
        self._registry, self._admission = registry, registry.admission
        self._confirm = confirm
        self._by_name: dict[str, Replica] = {}
        self._last_lives: dict[str, Replica] = {}
        registry.keep_informed = self._keep_informed

    def of(self, names: Iterable[str]) -> list[Replica]:
        nodes, found = self._registry.nodes, filter(None, map(self._by_name.get, names))
        return [each for each in found if nodes.get(each.node.name) is each.node]

    def all(self) -> list[Replica]:
        return self.of(sorted(self._registry.nodes))

    def have_all_listed(self) -> bool:
        listed = {each.node for each in self.all() if each.origin.life == each.node.origin.life}
        return all(node in listed or not node.takes_record_copies for node in self._registry.up())

    def inherit(self, copies: lineage.Copies) -> None:
        is_same, self.copies = copies == self.copies, dict(copies)
        for replica in () if is_same else self.all():
            replica.unknown = lineage.unknown(self.copies, replica.stamps)
            replica.maybe_lacking = set(self.copies)

    def send(self, record_copy: RecordCopy) -> None:
        """The first must be the store's record of a confirmed term. All inherited records go before it."""
        self.is_sending, self.copies[record_copy.key] = True, record_copy
        for replica in self._by_name.values():
            replica.maybe_lacking.add(record_copy.key)
            replica.node.has_all_records = False
            if record_copy.key == STORE_KEY:
                replica.node.has_store_record_since = math.inf
            replica.node.has_news.set()

    def tell_dead(self, runs: Sequence[str]) -> None:
        for replica in self._by_name.values():
            replica.untold.update(runs)
            replica.node.has_news.set()

    async def until_prompt_nodes_have(self, record_copy: RecordCopy) -> None:
        """Nothing rests on this short wait. It gives the record more copies, and the next save the room of the last."""

        def have_all_heard() -> bool:
            prompt = (each for each in self.of(self._registry.nodes) if each.node.is_prompt)
            return all(each.holds(record_copy) and record_copy.run not in each.untold for each in prompt)

        await self._registry.changed.until(have_all_heard, _LAST_NODE_SECONDS)

    async def fetch(self, node: NodeState) -> list[RecordCopy]:
        """Return all copies that the node held at one moment."""
        first = await self._client.call(node.named_address, api.GetRecordCopies(), api.RecordCopies)
        for batch in range(1, first.batches):
            reply = await self._client.call(node.named_address, api.GetRecordCopies(batch), api.RecordCopies)
            if reply.digest != first.digest:
                raise UnavailableError(f"the record copies of {node.name} changed while they were read")
            first.record_copies += reply.record_copies
        return first.record_copies

    async def run_at_stake(
        self, node: NodeState, keys: Collection[str], unwitnessed: Collection[str] = ()
    ) -> str | None:
        """Name one of these runs of which the node, by catching up, would give a step for one that cannot be read.

        Where no voter has the catalog's change, it must gain a step too. The backup may be there to undo an `rm`.
        """
        for old in await self.fetch(node) if keys else ():
            if old.key not in keys or not _gives_a_step_up(old, self.copies[old.key]):
                continue
            latest = next(reversed(migration.run_in(self.copies[old.key]).checkpoints), None)
            if latest and latest.serial not in old.committed_serials:
                if not await self.is_readable(SaveId(old.run, latest.serial), latest):
                    return old.run
            elif old.key in unwitnessed:
                return old.run
        return None

    async def _keep_informed(self, node: NodeState) -> None:
        while True:
            await wait_for_event(node.has_news, None)
            node.has_news.clear()
            try:
                if node.up:
                    await self._inform(node)
                    node.takes_record_copies = True
            except ShardlineError as error:  # the next poll brings another try
                if node.takes_record_copies:
                    log.warning("%s does not store records: %s", node.name, error)
                node.takes_record_copies = False
            self._registry.changed.fire()

    async def _inform(self, node: NodeState) -> None:
        replica, term = self._by_name.get(node.name), self._registry.term
        if replica and (replica.node is not node or replica.origin.life != node.origin.life):
            self._last_lives[node.name] = self._by_name.pop(node.name)
            replica, node.has_all_records, node.has_store_record_since = None, False, math.inf
        if replica is None or (replica.origin != node.origin and not self.is_sending):
            listing = await self._client.call(node.named_address, api.ListRecords(), api.RecordList)
            if listing.origin.life != node.origin.life:  # no poll has admitted that disk yet
                return
            last_life = self._last_lives.get(node.name)
            has_gone_back = self.is_sending and last_life and last_life.is_ahead_of(listing)
            if has_gone_back and not await self._is_only_old(node, listing):
                return
            self.put_back.pop(node.name, None)
            self._last_lives.pop(node.name, None)
            self._by_name[node.name] = replica = replica or Replica(node, listing.origin)
            self._take_listing(replica, listing)
            self._registry.changed.fire()
        if not (replica.is_invited or self.is_sending):
            return
        store_id = self._admission.store_id if self.is_sending else replica.origin.store_id
        if replica.lead != (lead := api.Lead(term, store_id or self._admission.store_id or "", replica.origin.life)):
            request = api.TakeTerm(lead, self._admission.former_ids if self.is_sending else [])
            self._take_listing(replica, await self._call(node, request, api.RecordList))
            replica.lead, replica.maybe_lacking, replica.untold = lead, set(self.copies), set(self._registry.serials)
            node.has_news.set()
        elif self.is_sending and await self._may_catch_up(replica):
            await self._set_aside(replica, lead)
            await self._tell_dead(replica, term)  # first, since that may make the room for a copy
            await self._put(replica, lead)

    async def _is_only_old(self, node: NodeState, listing: api.RecordList) -> bool:
        """Whether a disk that has gone back may catch up. If most come from a backup, its steps may be the only ones.

        So most voters must since have shown a newer disk, or one must have, and the newer steps must be readable.
        """
        since = self.put_back.setdefault(node.name, clock.now())
        voters = migration.store_in(self.copies[STORE_KEY]).voters
        seated = self.of({*voters, *self.durable_voters()})
        heard = (each for each in seated if each.origin.life == each.node.origin.life)
        witnesses = {each.node.name for each in heard if each.node.asked_at > since and each.is_ahead_of(listing)}
        runs = (listing.stamps.keys() & self.copies.keys()) - {STORE_KEY}
        if witnesses and not majority.has_majority(voters, witnesses) and await self.run_at_stake(node, runs):
            self.in_doubt.add(node.name)
            return False
        self.in_doubt.discard(node.name)
        return bool(witnesses)

    def _take_listing(self, replica: Replica, listing: api.RecordList) -> None:
        if listing.stamps != replica.stamps:
            replica.unknown = lineage.unknown(self.copies, listing.stamps)
        replica.origin, replica.stamps = listing.origin, listing.stamps

    async def _may_catch_up(self, replica: Replica) -> bool:
        if not (replica.may_catch_up or replica.origin.caught_up_in):
            try:
                await self._confirm()
            except UnavailableError:
                return False
        replica.may_catch_up = True
        return True

    async def _set_aside(self, replica: Replica, lead: api.Lead) -> None:
        for key, stamp in sorted(replica.unknown.items()):
            if key != STORE_KEY:
                await self._call(replica.node, api.SetRecordAside(lead, key, stamp, key in self.copies), Done)
                log.warning("%s has set aside a copy of %r that the catalog does not know", replica.node.name, key)
            del replica.unknown[key], replica.stamps[key]

    async def _tell_dead(self, replica: Replica, term: Term) -> None:
        serials = self._registry.serials
        if told := {run: serials[run] for run in sorted(replica.untold)}:
            await self._call(replica.node, api.DeleteDead(term, told), Done)
            replica.untold -= {run for run, each in told.items() if serials[run] is each}

    async def _put(self, replica: Replica, lead: api.Lead) -> None:
        # The store's record goes last, since a node that has it counts as having every record from before it.
        keys, node = sorted(replica.maybe_lacking, key=lambda key: (key == STORE_KEY, key)), replica.node
        lacking = [self.copies[key] for key in keys if not replica.holds(self.copies[key])]
        for batch in api.in_batches(lacking) if lacking else ():
            await self._call(node, api.PutRecordCopies(lead, batch), Done)
            replica.stamps.update((each.key, each.stamp) for each in batch)
        replica.maybe_lacking = {key for key in replica.maybe_lacking if not replica.holds(self.copies[key])}
        node.has_all_records = not replica.maybe_lacking
        if STORE_KEY not in replica.maybe_lacking:
            node.has_store_record_since = min(node.has_store_record_since, clock.now())

    async def _call(self, node: NodeState, request: Message, reply_type: type[R]) -> R:
        return await self._client.call(node.named_address, request, reply_type, silence_seconds=TRANSFER_SECONDS)


def _gives_a_step_up(old: RecordCopy, new: RecordCopy) -> bool:
    """A retired step that a reader has pinned is still live, but goes with that pin."""
    before, after = ({each.serial for each in migration.run_in(copy).checkpoints} for copy in (old, new))
    return not (before <= after and set(old.committed_serials) <= set(new.live_serials))
