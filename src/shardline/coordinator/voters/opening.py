"""How a term begins: the leader looks at the nodes' records, has the voters take its term, and calls their roll."""

import asyncio
import logging
from collections.abc import Collection, Sequence

from shardline.coordinator.nodes.context import NodeContext
from shardline.coordinator.nodes.health import count_domains
from shardline.coordinator.records import lineage
from shardline.coordinator.records.interface import copy_of
from shardline.coordinator.status import problems
from shardline.coordinator.voters import majority
from shardline.coordinator.voters.replicas import Replica
from shardline.coordinator.voters.verdict import Verdict, store_of
from shardline.errors import ShardlineError
from shardline.format.records import STORE_KEY
from shardline.format.store import Store, Term
from shardline.protocol.operator_api import Problem
from shardline.runtime import clock

log = logging.getLogger(__name__)

_FIRST_POLLS_SECONDS = 1.0
_ALL_CALL_SECONDS = 2.0
"""Every node that runs calls a new leader within this time."""
_LOOK_SECONDS = 0.1


class Opening:
    """Make it once the records are loaded."""

    def __init__(self, context: NodeContext, nodes_expected: int) -> None:
        self.nodes_expected = nodes_expected
        self.turn = asyncio.Lock()
        """A recovery holds this, so that the term does not begin meanwhile."""
        self.have_nodes_had_time = asyncio.Event()
        self._context = context
        self._records = records = context.records
        self._registry, self._voters = context.registry, context.voters
        is_blank = STORE_KEY not in records.copies
        self._verdict = None if is_blank else Verdict(records.copies, records.store, records.stored.has_receipt)
        self._first_store: Store | None = None
        self._unreadable: str | None = None
        """A run that most voters know only as it was earlier, and whose latest step the last try could not read."""
        store_id = records.copies[STORE_KEY].store_id if self._verdict else None
        self._voters.inherit(records.copies, records.store, store_id)

    @property
    def is_confirmed(self) -> bool:
        return self._first_store is not None

    async def run(self) -> None:
        """Return when the term has begun, and every record is durable."""
        registry, was_lost = self._registry, False
        self._context.background.spawn(self._let_nodes_call())
        await registry.changed.until(lambda: len(registry.up()) == len(registry.nodes), _FIRST_POLLS_SECONDS)
        while self._first_store is None:
            await registry.changed.until(lambda: self.is_confirmed or self._candidates(), _LOOK_SECONDS)
            async with self.turn:
                if not self.is_confirmed and self._candidates() and not await self._try_to_confirm():
                    await asyncio.sleep(_LOOK_SECONDS * clock.random().random())  # two that bid must not keep in step
            if (is_lost := self.is_lost()) and not was_lost:
                log.error("The catalog is behind the storage nodes. Run `shardline recover`.")
            was_lost = is_lost
        assert registry.admission.store_id
        await self._records.begin_term(registry.term, registry.admission.store_id, self._first_store)

    def is_lost(self) -> bool:
        if self.is_confirmed:
            return False
        if self._verdict:
            return self._verdict.is_lost(self._voters.replicas.all())
        # Until all have called, the first node to do so would be half of them.
        count = self.nodes_expected if self.have_nodes_had_time.is_set() else self.nodes_expected + 1
        return bool(self._records.copies or store_of([node.origin.store_id for node in self._registry.up()], count))

    def problem(self) -> Problem | None:
        """Say whom the term waits for."""
        registry, refused = self._registry, self._registry.admission.refused()
        if self.is_confirmed:
            return self._voters.why_no_majority()
        if not self._verdict:
            if strangers := [node for node in registry.up() if node.origin.store_id]:
                return problems.strangers_at_first_start(strangers)
            if len(registry.up()) < self.nodes_expected:
                return problems.waiting_for_first_nodes(len(registry.up()), self.nodes_expected, refused)
            unable = [node for node in registry.up() if not node.can_store_records]
            return problems.waiting_for_voters(len(registry.up()), unable, refused) if unable else None
        able = [each for each in self._verdict.agreeing(self._voters.replicas.all()) if each.node.can_store_records]
        if self._suffice(able):
            return problems.disks_from_a_backup(self._unreadable) if self._unreadable else None
        lacking = set(self._voters.names) - {each.node.name for each in able if each.origin.caught_up_in}
        nodes = filter(None, map(registry.nodes.get, sorted({*lacking, *self._verdict.awaited(able)})))
        others = sorted(set(self._voters.names) - lacking)
        if majority.has_majority(self._voters.names, others) and self._verdict.lack_the_last_term(able):
            return problems.outdated_voters(others, list(nodes), refused)
        return problems.waiting_for_voters(len(self._voters.names), list(nodes), refused)

    async def bid(self, replicas: Sequence[Replica]) -> None:
        """Have these take a term above all that the nodes and the catalog know."""
        registry = self._registry
        if not registry.term.number or self._voters.is_outbid():
            stamps = (stamp for replica in self._voters.replicas.all() for stamp in replica.unknown.values())
            terms = [registry.term, *(node.origin.term for node in registry.up()), *(each.term for each in stamps)]
            terms += (each.term for each in self._records.copies.values())
            await self._context.leadership.confirm()  # otherwise the highest may be our successor's
            registry.term = Term(max(terms).number + 1, clock.new_id() | 1)
        for replica in replicas:
            replica.is_invited = True
            replica.node.has_news.set()

    def conclude(self, store_id: str, store: Store, seen: Sequence[Replica]) -> None:
        """Let the term begin. It was confirmed after these replicas had been `seen`."""
        for replica in seen:
            replica.may_catch_up = True
        self._first_store, self._registry.admission.term = store, self._registry.term
        self._voters.inherit(self._records.copies, store, store_id)
        self._registry.dismiss_strangers(store)
        self._registry.note_nodes_in(store)
        self._registry.changed.fire()

    async def _try_to_confirm(self) -> bool:
        registry, voters, store = self._registry, self._voters, copy_of(self._records.store)

        def fenced() -> list[Replica]:
            return [each for each in self._candidates() if each.has_taken(registry.term)]

        if not self._verdict:
            registry.note_nodes_in(store)
            store.voters = majority.first_voters(store, [node.name for node in registry.up() if node.can_store_records])
            voters.inherit({}, store, None)
        elif not await self._may_catch_up(self._verdict):
            return False
        await self.bid(self._candidates())
        if not await registry.changed.until(lambda: self._suffice(fenced()), _FIRST_POLLS_SECONDS):
            return False
        seen, counted = voters.replicas.all(), [each for each in fenced() if each.node.name in voters.names]

        def suffice(names: Collection[str]) -> bool:
            return self._suffice([each for each in counted if each.node.name in names])

        if not (await voters.call_roll(counted, suffice) and self._candidates()):
            return False
        self.conclude(registry.admission.store_id or lineage.new_store_id(), store, seen)
        return True

    async def _may_catch_up(self, verdict: Verdict) -> bool:
        """Most disks may come from a backup. Its steps must not be deleted in favour of one that nobody has."""
        forgotten, unwitnessed = verdict.forgotten(self._candidates()), verdict.unwitnessed(self._candidates())
        try:
            for replica in self._candidates() if forgotten else ():
                if run := await self._voters.replicas.run_at_stake(replica.node, forgotten, unwitnessed):
                    self._unreadable = run
                    await asyncio.sleep(_FIRST_POLLS_SECONDS)
                    return False
        except ShardlineError:  # the next try asks again
            return False
        self._unreadable = None
        return True

    def _candidates(self) -> list[Replica]:
        """The nodes that can confirm the term, or none if they are too few or the catalog may be lost."""
        replicas = [each for each in self._voters.replicas.all() if each.node.up]
        if not self._voters.replicas.have_all_listed() or self.is_lost():
            return []
        if self._verdict:
            return agreeing if self._suffice(agreeing := self._verdict.agreeing(replicas)) else []
        # If `--nodes` is too low, the emptied disks of one server must not pass for a whole new store.
        is_early = count_domains(self._registry.up()) < 2 and not self.have_nodes_had_time.is_set()
        is_new = len(replicas) >= self.nodes_expected and not any(node.origin.store_id for node in self._registry.up())
        return replicas if is_new and not is_early else []

    def _suffice(self, replicas: Sequence[Replica]) -> bool:
        caught_up = {each.node.name for each in replicas if each.origin.caught_up_in}
        are_enough = self._voters.suffice({each.node.name for each in replicas}, caught_up)
        return are_enough and not (self._verdict and self._verdict.awaited(self._voters.replicas.all()))

    async def _let_nodes_call(self) -> None:
        """The sleeps are short, so that a pause of this process uses up only one."""
        try:
            for _ in range(round(_ALL_CALL_SECONDS / _LOOK_SECONDS)):
                await asyncio.sleep(_LOOK_SECONDS)
        finally:
            self.have_nodes_had_time.set()
