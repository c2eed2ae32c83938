"""The `Fence` of a store with nodes: a change is durable, and a term confirmed, by a majority of the voters."""

import asyncio
import logging
from collections.abc import Callable, Collection

from shardline.coordinator.election.confirmation import SharedCheck
from shardline.coordinator.election.leadership import Leadership
from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.nodes.registry import NodeRegistry
from shardline.coordinator.records.lineage import Copies
from shardline.coordinator.status import problems
from shardline.coordinator.voters import majority
from shardline.coordinator.voters.replicas import Replica, Replicas
from shardline.coordinator.voters.roll_call import Answers, RollCall
from shardline.errors import UnavailableError
from shardline.format import migration
from shardline.format.records import STORE_KEY
from shardline.format.store import RecordCopy, Store
from shardline.limits import RETRY_SECONDS
from shardline.protocol.operator_api import Problem
from shardline.rpc.client import Client
from shardline.runtime.tasks import TaskScope

log = logging.getLogger(__name__)

_NO_CATALOG = "Commits and restores wait for the catalog, which the leader does not reach. See `shardline status`."


class Voters:
    def __init__(
        self,
        client: Client,
        registry: NodeRegistry,
        background: TaskScope,
        confirm_with_catalog: SharedCheck,
        leadership: Leadership,
    ) -> None:
        self.names: list[str] = []
        self.replicas = Replicas(client, registry, self.confirm)
        self.replicas.durable_voters = lambda: self.names
        self._next_names: list[str] = []
        """They differ from `names` while a change of the list is not yet durable. Everything then needs both."""
        self._registry = registry
        self._confirm_with_catalog = confirm_with_catalog
        self._leadership = leadership
        self._roll_call = RollCall(client, background)
        self._shared_roll_call = SharedCheck(self._require_roll, background)

    async def until_ready(self) -> None:
        await self._registry.changed.until(self.has_majority, None)
        while self._leadership.is_cut_off:  # the term ends if the majority goes too
            await asyncio.sleep(RETRY_SECONDS)

    async def make_durable(self, record_copy: RecordCopy) -> None:
        def is_durable() -> bool:
            return self._is_majority({each.node.name for each in self._caught_up() if each.holds(record_copy)})

        if store := migration.store_in(record_copy) if record_copy.key == STORE_KEY else None:
            self._next_names = store.voters
        self.replicas.send(record_copy)
        await self._registry.changed.until(is_durable, None)
        if store:
            if self.names != store.voters:
                log.info("The voters are now %s", ", ".join(store.voters))
            self.names = store.voters
            self._registry.follow(store)
            await self.replicas.until_prompt_nodes_have(record_copy)

    async def confirm(self) -> None:
        """The catalog may be a copy, and a voter may have an old disk. So both are asked."""
        await self._confirm_with_catalog()
        await self._shared_roll_call()

    def hindrance(self) -> str:
        return _NO_CATALOG if self._leadership.is_cut_off else str(self.why_no_majority() or "")

    def inherit(self, copies: Copies, store: Store, store_id: str | None) -> None:
        """Take the records with which the term is to begin."""
        self.names = self._next_names = store.voters
        admission = self._registry.admission
        admission.store_id, admission.former_ids = store_id, store.former_ids
        admission.lineage = copies[STORE_KEY].lineage if STORE_KEY in copies else ()
        self._registry.follow(store)
        self.replicas.inherit(copies)

    async def call_roll(self, replicas: Collection[Replica], suffice: Callable[[Collection[str]], bool]) -> bool:
        """Whether enough of these still have this leader's term, on the disks with which they took it."""
        expected = {each.node.name: (self._registry.term, each.origin.life) for each in replicas}

        def are_enough(answers: Answers) -> bool:
            return suffice({name for name, each in answers.items() if (each.term, each.life) == expected.get(name)})

        return await self._roll_call((each.node for each in replicas), are_enough)

    def suffice(self, answering: Collection[str], caught_up: Collection[str]) -> bool:
        """Whether these can confirm a term. A new store's voters are all empty, so without a run all of them can."""
        is_young = len(self.replicas.copies) <= 1 and bool(self.names)
        return self._is_majority(caught_up) or (is_young and {*self.names, *self._next_names} <= set(answering))

    def has_majority(self) -> bool:
        return self._is_majority(self._able())

    def spare_votes(self) -> int:
        return majority.spare_votes(self.names, self._able())

    def has_recovery_quorum(self) -> bool:
        """Whether so many hold this term's record that no earlier leader can act, even with one old disk."""
        return majority.has_recovery_quorum(self.names, {each.node.name for each in self._caught_up()})

    def lacking_for_recovery(self) -> list[str]:
        """Name the voters that cannot catch up, if the others will not make a majority and a recovery quorum."""
        coming = self._coming()
        holders = coming | {each.node.name for each in self._caught_up()}
        will_do = self._is_majority(coming | self._able()) and majority.has_recovery_quorum(self.names, holders)
        return [] if will_do else sorted({*self.names, *self._next_names} - coming)

    def why_no_majority(self) -> Problem | None:
        return None if self.has_majority() else problems.no_majority(len(self._next_names), self._lacking())

    def why_no_spare(self) -> Problem | None:
        is_bare = self.has_majority() and not self.spare_votes()
        return problems.no_spare_voter(len(self.names), self._lacking()) if is_bare else None

    def why_drains_wait(self, store: Store) -> list[Problem]:
        able, seated = self._able(), (name for name in store.draining if name in self.names)
        needed = (name for name in seated if not majority.has_majority(set(self.names) - {name}, able))
        return [problems.drain_waits_for_voters(name, self._lacking()) for name in needed]

    def next_names(self, store: Store) -> list[str]:
        nodes, term = self._registry.nodes, self._registry.term
        caught_up = (each.node for each in self.replicas.of(nodes) if each.has_caught_up_in(term))
        ready = {node.name for node in caught_up if node.can_store_records and not node.is_hesitant}
        return majority.next_voters(store, ready, {name for name, node in nodes.items() if node.has_failed})

    def about_to_vote(self, store: Store) -> set[str]:
        """The nodes that are well, and have yet to catch up or to take their domain's empty seat."""
        nodes, seated = self._registry.nodes, set(map(store.domain_of, store.voters))
        caught_up = {each.node for each in self.replicas.of(nodes) if each.has_caught_up_in(self._registry.term)}
        well = [node for node in nodes.values() if node.can_store_records] if self.has_majority() else []
        return {node.name for node in well if node not in caught_up or not (node.domain in seated or node.is_draining)}

    def is_outbid(self) -> bool:
        """Whether a node refuses this term. It may have taken another from a leader that never began."""
        term, ids = self._registry.term, (None, self._registry.admission.store_id)
        origins = (node.origin for node in self._registry.nodes.values() if node.up)
        theirs = (each.term for each in origins if each.store_id in ids or not self.replicas.is_sending)
        return any(each != term and each.number >= term.number for each in theirs)

    def is_superseded(self) -> bool:
        """Whether a voter has another leader, and the rest make no majority even once they have caught up."""
        has_lost_one = not set(self.names).isdisjoint(self._registry.admission.with_another_leader())
        return has_lost_one and not self._is_majority(self._coming() | self._able())

    async def _require_roll(self) -> None:
        if not await self._roll_call((node for node in self._nodes() if node.up), self._are_enough):
            raise UnavailableError(f"no majority of the voters has confirmed the leader. {self.hindrance()}".strip())

    def _are_enough(self, answers: Answers) -> bool:
        ours = {name: each for name, each in answers.items() if each.term == self._registry.term}
        store_id = self._registry.admission.store_id
        return self.suffice(
            ours, {name for name, each in ours.items() if each.caught_up_in and each.store_id == store_id}
        )

    def _is_majority(self, names: Collection[str]) -> bool:
        return majority.has_majority(self.names, names) and majority.has_majority(self._next_names, names)

    def _nodes(self) -> list[NodeState]:
        return list(filter(None, map(self._registry.nodes.get, sorted({*self.names, *self._next_names}))))

    def _caught_up(self) -> list[Replica]:
        replicas = self.replicas.of({*self.names, *self._next_names})
        return [each for each in replicas if each.has_caught_up_in(self._registry.term)]

    def _able(self) -> set[str]:
        return {each.node.name for each in self._caught_up() if each.node.can_store_records}

    def _coming(self) -> set[str]:
        able = (each for each in self.replicas.of(self.names) if each.node.can_store_records)
        return {each.node.name for each in able if each.may_catch_up or each.origin.caught_up_in}

    def _lacking(self) -> list[NodeState]:
        able = self._able()
        return [node for node in self._nodes() if node.name not in able]
