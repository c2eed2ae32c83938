"""`shardline recover`: fences the nodes, rebuilds the catalog from them, and lets the term begin."""

import logging
from collections.abc import Collection, Sequence

from shardline.coordinator.nodes.context import NodeContext
from shardline.coordinator.records import lineage, recovery
from shardline.coordinator.status import problems
from shardline.coordinator.voters import majority
from shardline.coordinator.voters.opening import Opening
from shardline.coordinator.voters.replicas import Replica
from shardline.coordinator.voters.verdict import store_of
from shardline.errors import UnavailableError
from shardline.format import migration
from shardline.format.records import STORE_KEY, SaveId
from shardline.format.store import TERM_SHIFT, RecordCopy
from shardline.limits import CONTROL_SECONDS
from shardline.protocol.operator_api import Recover, Recovered

log = logging.getLogger(__name__)


class Recovering:
    """One try, during the opening's turn. A command that gets `UnavailableError` asks again."""

    def __init__(self, context: NodeContext, opening: Opening, request: Recover) -> None:
        self._context, self._opening, self._request = context, opening, request
        self._records, self._registry, self._replicas = context.records, context.registry, context.voters.replicas

    async def run(self) -> Recovered:
        answering = self._own_replicas()
        holders, addresses = await self._fetch(answering), {each.node.name: each.node.address for each in answering}
        clones = recovery.from_elsewhere(self._records.copies, holders, addresses)
        replicas = [each for each in answering if each.node.name not in clones]
        holders = {name: each for name, each in holders.items() if name not in clones}
        if not replicas:
            raise UnavailableError(
                f"nothing was changed. Only {clones[0]} answers, at a new address and with records that the catalog "
                "does not know, so it may come from a clone. If not, start a second node, which may be empty"
            )
        if not (self._records.copies or any(holders.values())):
            raise UnavailableError("no storage node that answers has a record, so there is nothing to recover from")
        plan = recovery.plan(self._records.copies, holders, self._request.force)
        members = migration.store_in(plan.newest[STORE_KEY]).nodes
        strays = [name for name in plan.left_out if members.get(name) != addresses[name]]
        replicas = [each for each in replicas if each.node.name not in strays]
        self._require_enough(plan, replicas)
        deletions = set(plan.deletions)
        for run, latest, retired in plan.retirements:
            if not (latest and await self._context.manifest_store.is_readable(SaveId(run, latest.serial), latest)):
                deletions.update(retired)
        used = {each.node for each in replicas if each.node.name not in plan.left_out}
        left_out = [f"{node.name} at {node.address}" for node in self._registry.up() if node not in used]
        left_out += [f"{each.name} at {each.address}" for each in self._registry.admission.refused()]
        if self._request.is_dry_run or not deletions <= set(self._request.consent):
            return Recovered(plan.runs, False, sorted(deletions), left_out)

        fenced = await self._fence(replicas)
        self._require_enough(plan, fenced)
        for each in fenced:
            if each.stamps != {key: record_copy.stamp for key, record_copy in holders[each.node.name].items()}:
                raise UnavailableError(f"another leader has just changed the records of {each.node.name}")
        if not self._request.force:
            await self._require_roll(plan, fenced)
        await self._records.adopt(plan.changes)
        self._conclude(plan.newest[STORE_KEY], replicas, [each.node.name for each in fenced])
        log.warning("Recovered the catalog, with news of %d runs", len(plan.runs))
        for deletion in sorted(deletions):
            log.warning("An operator agreed to give up step %d of run %r", deletion.step, deletion.run)
        return Recovered(plan.runs, True, sorted(deletions), left_out, self._request.force)

    def _own_replicas(self) -> list[Replica]:
        """A blank catalog does not say which store this is, and another store's disk must be left alone."""
        replicas = [each for each in self._replicas.all() if each.node.up]
        if not replicas or not self._replicas.have_all_listed():
            raise UnavailableError("the leader has yet to hear the storage nodes. Start them")
        ids = [each.origin.store_id for each in replicas]
        if self._registry.admission.store_id or not any(ids):
            return replicas
        if not (ours := store_of(ids, 0 if self._request.force else self._opening.nodes_expected)):
            strangers = [each.node for each in replicas if each.origin.store_id]
            raise UnavailableError(f"nothing was changed. {problems.strangers_at_first_start(strangers)}")
        others = [each for each in replicas if lineage.first_id(each.origin.store_id or ours) != ours]
        doubtful = [*(each.node.name for each in others), *(each.name for each in self._registry.admission.refused())]
        if doubtful and self._request.force:
            raise UnavailableError(
                f"nothing was changed. The disks of {', '.join(doubtful)} may be of a different store than the "
                "others'. Stop the wrong ones"
            )
        return [each for each in replicas if each not in others]

    async def _fetch(self, replicas: Sequence[Replica]) -> recovery.Holders:
        seen: dict[RecordCopy, RecordCopy] = {}  # most nodes have the same, which must not take memory for each
        return {
            replica.node.name: {
                each.key: seen.setdefault(each, each) for each in await self._replicas.fetch(replica.node)
            }
            for replica in replicas
        }

    async def _fence(self, replicas: Sequence[Replica]) -> list[Replica]:
        """Return those that have taken the term. One whose disk hangs is not waited for."""
        registry = self._registry

        def have_all_answered() -> bool:
            return all(each.has_taken(registry.term) or not each.node.can_store_records for each in replicas)

        await self._opening.bid(replicas)
        await registry.changed.until(have_all_answered, CONTROL_SECONDS)
        return [each for each in replicas if each.has_taken(registry.term)]

    def _require_enough(self, plan: recovery.RecoveryPlan, replicas: Sequence[Replica]) -> None:
        store = migration.store_in(store_copy := plan.newest[STORE_KEY])
        if self._request.force:
            if all(each.node.name in store.drained for each in replicas):
                raise UnavailableError("no storage node can store a record, so there is none to go on with")
            return
        origins = {each.node.name: each.origin for each in replicas}
        heard = {name for name, each in origins.items() if each.caught_up_in and each.store_id == store_copy.store_id}
        lacking = set(migration.awaited_witnesses(store_copy, heard))
        if lacking or not majority.has_recovery_quorum(store.voters, heard):
            raise UnavailableError(
                problems.recovery_waits(len(store.voters), sorted(lacking | set(store.voters) - heard))
            )

    async def _require_roll(self, plan: recovery.RecoveryPlan, fenced: Sequence[Replica]) -> None:
        voters = migration.store_in(plan.newest[STORE_KEY]).voters
        caught_up = [each for each in fenced if each.origin.caught_up_in and each.node.name in voters]
        if not await self._context.voters.call_roll(
            caught_up, lambda names: majority.has_recovery_quorum(voters, names)
        ):
            raise UnavailableError("some voters have left this leader's term meanwhile. Stop any other coordinator")

    def _conclude(self, store_copy: RecordCopy, replicas: Sequence[Replica], fenced: Collection[str]) -> None:
        store, store_id = migration.store_in(store_copy), store_copy.store_id
        if self._request.force:
            store.domains |= {each.node.name: each.node.domain for each in replicas}
            store.voters = majority.first_voters(store, set(fenced) - set(store.drained))
            store.first_serial, store.maintenance = self._registry.term.number << TERM_SHIFT, None
            store_id = lineage.new_store_id(store_id)
        ids = (*store.former_ids, store_copy.store_id, *(each.origin.store_id for each in replicas))
        store.former_ids = [each for each in dict.fromkeys(ids) if each and each != store_id]
        self._opening.conclude(store_id, store, replicas)
