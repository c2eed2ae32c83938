"""The leader's view of the catalog's records, and their replication to the nodes.

The leader writes every change to the catalog, then copies it to the nodes, and only then applies it to `Records.store`
or `Records.runs`. So a node with a newer record than the catalog's proves that the catalog was lost or rolled back.

A commit is written twice. The first version lets the nodes delete nothing. Once a quorum holds it, a second version
marks it as settled. The nodes then delete what it has retired, and a later leader need not replicate it before serving.

If the witnesses stop taking writes between the two, the commit is *stuck*. It can be neither shown nor withdrawn, so
the first version also carries the run as it was. Other launches join and restore from that until the commit settles.
"""

import asyncio
import contextlib
import logging
import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from typing import TypeVar

import msgspec

from shardline.catalog import TooLargeError
from shardline.coordinator.election.leadership import Leadership
from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.nodes.registry import NodeRegistry
from shardline.coordinator.records import lineage, quorum, recovery, rules
from shardline.coordinator.records.pieces import StoredRecords
from shardline.coordinator.status import problems
from shardline.errors import RefusedError, UnavailableError, VersionError
from shardline.format import READABLE_RECORD_FORMATS, RECORD_FORMAT
from shardline.format.records import (
    CHANGE_MARK_KEY,
    RUN_KEY_PREFIX,
    STORE_KEY,
    TERM_SHIFT,
    RecordCopy,
    Run,
    Store,
    Term,
)
from shardline.limits import CONTROL_SECONDS
from shardline.protocol.operator_api import Problem
from shardline.runtime import clock

T = TypeVar("T")

log = logging.getLogger(__name__)

_LAST_WITNESS_SECONDS = 0.5
_COMMIT_PATIENCE_SECONDS = 10.0
"""How long a commit waits for enough nodes that could witness it, before it fails without having been written."""
_OPERATOR_PATIENCE_SECONDS = 2.0
STUCK_SECONDS = 30.0
"""A save's commit that has found no quorum for this long is stuck. Restores then go on without it."""
STUCK = "the run's last commit waits for enough storage nodes to take a copy of its record"


def copy_of(record: T) -> T:
    return msgspec.msgpack.decode(msgspec.msgpack.encode(record), type=type(record))


def _run_in(body: bytes) -> Run:
    return msgspec.msgpack.decode(body, type=Run)


def _as_node(holder: recovery.RecordHolder) -> NodeState:
    return NodeState(
        holder.name,
        holder.address,
        record_versions={key: record_copy.version for key, record_copy in holder.record_copies.items()},
    )


class Records:
    def __init__(self, leadership: Leadership, registry: NodeRegistry) -> None:
        self.store = Store()
        self.runs: dict[str, Run] = {}
        self.stuck: dict[str, str] = {}
        """For each run whose commit is stuck, the token of the launch that made it."""
        self.location: tuple[str, ...] = ()
        """Where the catalog is. The nodes learn it from the store's record, and repeat it to every coordinator."""
        self.stored = StoredRecords(leadership)
        self._leadership = leadership
        self._registry = registry
        self._store_held_at = math.inf
        """When the store's record was first seen to be on enough nodes of its former quorum."""
        self._record_copies: dict[str, RecordCopy] = {}
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._admission = registry.admission
        self._term = Term(0, 0)
        self._newest_store = self.store
        """The newest store record that we have tried to write.

        The catalog may hold it before `self.store` is updated, so a commit must already satisfy its quorums.
        """

    @property
    def is_blank(self) -> bool:
        return STORE_KEY not in self._record_copies

    @property
    def _nodes(self) -> Collection[NodeState]:
        return self._registry.nodes.values()

    def run(self, name: str) -> Run:
        return self.runs.get(name) or Run(name)

    async def load(self) -> None:
        for record_copy in await self.stored.load():
            self._apply(record_copy)
        self._admission.inherited = self._record_copies
        self._registry.term = self._next_term_number()

    def _next_term_number(self) -> int:
        return max((record_copy.term.number for record_copy in self._record_copies.values()), default=0) + 1

    @property
    def term(self) -> int:
        return self._term.number

    def commit_term(self, name: str) -> int:
        """The term that last changed which checkpoint restores get as the run's latest."""
        record_copy = self._record_copies.get(RUN_KEY_PREFIX + name)
        if record_copy and name in self.stuck and record_copy.commit_term != self._term:
            return self.term  # an earlier term may have settled it, in a write that a rollback has undone
        return max(record_copy.commit_term.number, record_copy.settling_term) if record_copy else 0

    def commit_bytes(self, name: str) -> int:
        """About how large the write of the run's next commit is. It holds the run twice, unlike other writes."""
        return 2 * len(self._record_copies[RUN_KEY_PREFIX + name].body)

    def is_behind(self, node: NodeState) -> bool:
        known = self._record_copies
        if node.node_report and self._admission.unknown_terms(node.node_report.origin):
            return True
        # Our versions only rise, so a copy that is not ahead of ours need not be looked at until it changes.
        theirs = ((key, node.record_versions[key]) for key in node.keys_maybe_ahead if key in node.record_versions)
        node.keys_maybe_ahead = {key for key, version in theirs if key not in known or known[key].version < version}
        return bool(node.keys_maybe_ahead)

    def is_foreign(self) -> bool:
        """Whether the catalog is from a cloned store: it says that most nodes know some term, and none of ours does.

        If we sent them its records, they would delete what the clone has retired, and forget their own later commits.
        """
        last_known = max(
            (record_copy.term.number for record_copy in self._record_copies.values() if record_copy.is_term_known),
            default=0,
        )
        heard = [node for node in self._registry.nodes.values() if node.node_report and node.name in self.store.nodes]
        terms = [node.record_versions[STORE_KEY] >> TERM_SHIFT for node in heard if STORE_KEY in node.record_versions]
        voters = self.store.quorum.witnesses
        votes = len(voters) - len(quorum.unheard(self.store, heard))
        is_unknown = lineage.is_majority(votes, len(voters)) and max(terms) < last_known
        return is_unknown and quorum.meets_every_witness(self.store, heard)

    def could_vouch_for_catalog(self) -> list[str]:
        """If the catalog only seems to be a clone's, name the silent witnesses that may yet show it to be our own.

        The nodes that have answered may have missed its last term, or have come back with old disks.
        """
        heard = {node.name for node in self._nodes if node.node_report}
        silent = sorted(self.store.quorum.witnesses.keys() - heard)
        return silent if silent and self.is_foreign() and not any(map(self.is_behind, self._nodes)) else []

    def has_heard_enough(self, nodes_expected: int) -> bool:
        """Whether the nodes that have answered must include a witness of every acknowledged commit."""
        heard = [node for node in self._registry.nodes.values() if node.node_report]
        if self.is_blank:
            return len(heard) >= nodes_expected
        # A node that we have lost since will not learn our term, and may be serving the last leader again.
        heard = [node for node in heard if node.has_fresh_report]
        return quorum.meets_every_witness(self.store, heard) and not self.could_vouch_for_catalog()

    def unsettled_commits(self) -> list[RecordCopy]:
        return [
            record_copy
            for record_copy in self._record_copies.values()
            if record_copy.key != STORE_KEY and not record_copy.is_settled
        ]

    async def witness_inherited_commits(self, seconds: float, is_overdue: bool) -> bool:
        """Replicate the commits that the last leader may have left unfinished. Return whether the term may begin.

        It may if all have a quorum. Once that `is_overdue`, the commits of saves may be left stuck.
        """

        def unwitnessed() -> list[RecordCopy]:
            is_witnessed = quorum.is_inherited_commit_witnessed
            return [each for each in self.unsettled_commits() if not is_witnessed(each, self.store, self._nodes)]

        for record_copy in self._record_copies.values():
            self._registry.replicate(record_copy)
        if await self._registry.changed.until(lambda: not unwitnessed(), seconds):
            return True
        if may_begin := is_overdue and all(each.settled_body for each in unwitnessed()):
            for record_copy in unwitnessed():
                self._note_stuck(record_copy)
        return may_begin

    def why_no_commit(self, soon: bool = False) -> Problem | None:
        """Say why no commit is possible now. With `soon`, record copies that are on their way count as delivered."""
        store, nodes = self._newest_store, self._nodes
        if not quorum.can_witness(store, nodes):
            return problems.too_few_witnesses(max(each.needed for each in store.quorums), quorum.unable(store, nodes))
        if quorum.may_have_a_rival(store, nodes):
            return problems.may_have_a_rival(quorum.unable(store, nodes))
        unaware = quorum.could_outvote(store, self._term, nodes, soon)
        return problems.term_unknown(unaware) if unaware else None

    def excludes_a_rival(self, agreeing: Collection[NodeState], undisturbed: Collection[NodeState]) -> bool:
        is_ahead = not any(map(self.is_behind, agreeing))
        return is_ahead and quorum.excludes_a_rival(self._newest_store, agreeing, undisturbed, self._nodes)

    def renew_tenures(self) -> None:
        """Let nodes count as undisturbed again that have restarted or joined, or that a deposed leader has polled."""
        self._note_displacement()
        if nodes := quorum.with_harmless_tenures(self._newest_store, self._term, self._nodes):
            self._registry.trust_tenures(nodes)

    async def displace_last_leader(self) -> None:
        """Try to have that done before the term serves, since nodes that fail first could be serving that leader."""
        if not self._note_displacement():
            await self._registry.until_all_hold(self._record_copies[STORE_KEY], _LAST_WITNESS_SECONDS)
            await self._registry.refresh()

    def _note_displacement(self) -> bool:
        if is_final := quorum.has_displaced(self._newest_store, (), self._nodes):
            for node in self._nodes:
                node.may_serve_last_leader = False
        return is_final

    def would_hear_enough(self, names: Collection[str], nodes_expected: int) -> bool:
        """`has_heard_enough` for a leader that reaches only these nodes.

        A node that we have not heard counts as not empty.
        """
        if self.is_blank:
            return len(names) >= nodes_expected
        known = {name: node for name, node in self._registry.nodes.copy().items() if node.node_report}
        heard = [known.get(name) or NodeState(name, "", record_versions={STORE_KEY: 0}) for name in names]
        return quorum.meets_every_witness(self.store, heard)

    async def begin_term(self) -> None:
        self._term = Term(self._next_term_number(), clock.new_id() | 1)
        self._registry.trust_tenures(self._nodes)  # until now, the last leader may still have been polling
        for node in self._nodes:
            node.may_serve_last_leader = True
        self._admission.inherited = None
        self._admission.lineage = lineage.extend(self._admission.lineage, self._term)
        self._admission.store_id = self._admission.store_id or clock.new_name(8)
        for record_copy in self._record_copies.values():
            self._registry.replicate(record_copy)
        await self.add_nodes(node for node in self._registry.nodes.values() if node.up)
        for record_copy in self.unsettled_commits():
            if record_copy.key.removeprefix(RUN_KEY_PREFIX) not in self.stuck:
                self._apply(await self._allow_deletions(record_copy))

    def is_store_outdated(self) -> bool:
        self._follow_nodes(store := msgspec.structs.replace(self.store))
        return store != self.store

    async def add_nodes(self, nodes: Iterable[NodeState]) -> None:
        def add(store: Store) -> None:
            store.nodes |= {node.name: node.address for node in nodes if node.name not in store.drained}
            self._follow_nodes(store)

        await self.update_store(add, even_if_unchanged=True)

    def release_witness(self, node: NodeState) -> bool:
        """Have a draining node taken out of the quorum, and return whether that is done."""
        node.is_leaving = True
        return not self.store.is_witness(node.name)

    async def force_quorum(self) -> None:
        """Replace the quorum by force, when too many of its witnesses are lost to replace it safely."""

        def force(store: Store) -> None:
            if forced := quorum.forced_quorum(store, self._record_copies[STORE_KEY], self._nodes):
                store.quorum, store.former_quorum = forced, None

        await self.update_store(force)

    async def update_store(self, change: Callable[[Store], None], even_if_unchanged: bool = False) -> None:
        async with self._locks[STORE_KEY]:
            change(store := copy_of(self.store))
            if store != self.store or even_if_unchanged:
                if (names := store.quorum.witnesses.keys()) != self.store.quorum.witnesses.keys():
                    others = ", ".join(sorted(store.nodes.keys() - names)) or "none"
                    log.info("%d nodes are witnesses now. Left out: %s", len(names), others)
                self._newest_store = store
                await self._record(self._next_record_copy(STORE_KEY, msgspec.msgpack.encode(store)))

    async def update(self, name: str, change: Callable[[Run], T], is_for_operator: bool = False) -> T:
        """Apply one of the `rules` to a run, durably. Whatever changes its latest checkpoint counts as a commit."""
        key = RUN_KEY_PREFIX + name
        while True:
            async with self._locks[key]:
                before = self.run(name)
                run = copy_of(before)
                result = change(run)
                if run == before:
                    return result
                if name not in self.stuck:
                    await self._record_change(key, before, run, is_for_operator)
                    break
                if combined := rules.beside_commit(before, run, _run_in(self._record_copies[key].body)):
                    with contextlib.suppress(RefusedError):  # it is too large, and the settled record is half of that
                        await self._record(self._next_unsettled_copy(key, combined, run))
                        return result
            if is_for_operator:  # the command asks again for as long as it is willing to wait
                raise UnavailableError(f"nothing was changed, since {STUCK}")
            await self._registry.changed.until(lambda: name not in self.stuck, None)
        await self.settle_if_stuck(name)
        return result

    async def settle_if_stuck(self, name: str) -> None:
        """Wait for the witnesses however long that takes, but without the run's lock, so that restores can go on."""
        key = RUN_KEY_PREFIX + name

        def is_witnessed() -> bool:
            is_held = quorum.is_commit_witnessed(self._record_copies[key], self._newest_store, self._nodes)
            return is_held and not quorum.could_outvote(self._newest_store, self._term, self._nodes)

        while name in self.stuck:
            await self._until_safe(is_witnessed, None)
            async with self._locks[key]:
                if is_witnessed():  # a restore may have written a newer version meanwhile
                    with self._ending_on_error():
                        await self._settle(self._record_copies[key])
                    del self.stuck[name]
                    self._registry.changed.fire()

    async def require_witnessed(self, name: str, frees_space: bool = False) -> None:
        """Call this before telling an operator that a change to the run is done.

        A node that cannot store a record still deletes the saves that it declares dead. That is enough for
        `frees_space`.
        """

        def is_witnessed() -> bool:
            store, nodes = self._newest_store, self._nodes
            holders = [
                node for node in nodes if node.holds(record_copy) or (frees_space and node.has_refused(record_copy))
            ]
            may_be_lost = quorum.could_outvote(store, self._term, nodes) or quorum.may_have_a_rival(store, nodes)
            return (frees_space or not may_be_lost) and quorum.is_enough(store, holders, nodes)

        if (key := RUN_KEY_PREFIX + name) in self._record_copies:
            record_copy = self._record_copies[key]
            is_held = await self._registry.changed.until(is_witnessed, _OPERATOR_PATIENCE_SECONDS)
            # The poll that counts may have to wait for one that is under way.
            if not (is_held and (frees_space or await self._until_safe(is_witnessed, 2 * CONTROL_SECONDS))):
                raise UnavailableError(  # not a refusal, since the change is in force unless the catalog is lost
                    "The catalog has the change, but too few storage nodes have a record copy, so it would be lost "
                    f"with the catalog. {self.why_no_commit() or 'Some are slow. Try again.'}"
                )

    def plan_recovery(
        self, holders: Sequence[recovery.RecordHolder], force: bool, nodes_expected: int
    ) -> recovery.RecoveryPlan:
        if silent := self.could_vouch_for_catalog():
            raise UnavailableError(
                f"no word from {', '.join(silent)}, and the other nodes know less than the catalog, so they may have "
                "old disks. Start the silent nodes. To give up the catalog's later commits, recover into an empty one"
            )
        plan = recovery.plan(self._record_copies, holders, self.is_foreign(), force)
        heard = list(map(_as_node, plan.heard))
        if force and not plan.believed:
            raise UnavailableError("no storage node answers, so there is none to go on with")
        stores = [plan.store] if plan.store else []
        if (store := plan.store) and (marked := plan.marked_quorum):
            # Any node may be a witness by now, and the mark may name some that the catalog has never heard of.
            nodes = [NodeState(name, address, domain=store.domain_of(name)) for name, address in store.nodes.items()]
            known = dict.fromkeys(marked.witnesses, "") | store.nodes
            stores = [Store(store.nodes, quorum=quorum.quorum_of(nodes)), Store(known, quorum=marked)]
        if not (stores and all(quorum.meets_every_witness(each, heard) for each in stores)) and not force:
            names = sorted(stores[-1].nodes.keys() - {node.name for node in heard}) if stores else ["most nodes"]
            strays = ", ".join(f"{each.name} at {each.address}" for each in plan.left_out if each.name in names)
            raise UnavailableError(
                f"no word from {', '.join(names)}, so the last commits may be unknown. "
                + (f"What answers as {strays} has a history that most nodes do not share. " if strays else "")
                + "Start them, or give them up with --force"
            )
        if self.is_blank:
            self._require_most_nodes(plan, nodes_expected, force)
        if not force and (rivals := plan.rivals()):
            raise RefusedError(
                f"Nothing was changed. {', '.join(f'{each.name} at {each.address}' for each in rivals)} may have the "
                "only record of a commit, and the other nodes are too few to outvote that, so the store would stay "
                "stopped. Stop a node that comes from a clone. Otherwise stop the other nodes, start an empty catalog, "
                "and run `shardline recover` again."
            )
        return plan

    async def recover(self, plan: recovery.RecoveryPlan, force: bool) -> None:
        for node in plan.left_out:
            if node.name in self._registry.nodes and self._registry.nodes[node.name].address == node.address:
                self._registry.remove_node(node.name)  # or the new term would send it record copies
        for record_copy in plan.changes:
            await self._write(record_copy)
            self._apply(record_copy)
        if force:
            drained = self.store.drained
            nodes = {node.name: node.address for node in plan.believed if node.name not in drained}
            vouching = {node.name for node in plan.believed if STORE_KEY in node.record_copies}
            domains = self.store.domains | {node.name: node.domain for node in self._nodes if node.node_report}
            names = [name for name in nodes if name in vouching] or nodes
            witnesses = [NodeState(name, nodes[name], domain=domains.get(name, name)) for name in names]
            # The others are witnesses no longer. They stay nodes, or what they hold would be reported as lost.
            self.store = self._newest_store = msgspec.structs.replace(
                self.store,
                nodes=self.store.nodes | nodes,
                domains=domains,
                quorum=quorum.quorum_of(witnesses),
                former_quorum=None,
                maintenance=None,
            )
            await self.begin_term()
            # A node that was given up may return with a newer mark. That matters only if another leader can use it.
            if all(node.calls_only_us for node in self._nodes if node.node_report):
                await self._record(self._next_mark())

    def _require_most_nodes(self, plan: recovery.RecoveryPlan, nodes_expected: int, force: bool) -> None:
        """A blank catalog does not say which store this is, and another store's disk would vouch for that store.

        So the plan needs most of the nodes that the leader expects or has heard of, not counting emptied ones.
        One of two will do if the other has not disagreed, or such a store could not recover with a node down.
        `force` gives up silent nodes, but does not choose between two stores.
        """
        store_ids = {node.name: node.node_report.origin.store_id for node in self._nodes if node.node_report}
        ours = {record_copy.store_id for node in plan.believed for record_copy in node.record_copies.values()}
        others = sorted(name for name, store_id in store_ids.items() if store_id and store_id not in ours)
        others = [name for name in others if not force or self._registry.nodes[name].up]
        others += [  # the registry has only one node of each name
            f"{each.name} at {each.address}"
            for each in plan.left_out
            if each.name not in others and any(copy.store_id not in ours for copy in each.record_copies.values())
        ]
        backers = {node.name for node in plan.heard if node.record_copies}
        emptied = {node.name for node in plan.heard} - backers
        count = max(nodes_expected, len(store_ids.keys() | backers | emptied))
        if not (lineage.is_majority(len(backers), count - len(emptied)) or ((count == 2 or force) and not others)):
            raise UnavailableError(
                f"only {', '.join(sorted(backers))} of {count} nodes vouch for the records that were found, which may "
                "be those of another store. "
                + (
                    f"The disks of {', '.join(others)} are of a different store than theirs. Stop the wrong ones. "
                    if others
                    else ""
                )
                + "Start the other nodes. Give them up with --force only if the nodes that vouch have the right disks"
            )

    def _follow_nodes(self, store: Store) -> None:
        store.domains = {node.name: node.domain for node in self._nodes if node.name in store.nodes}
        if not self.is_blank and quorum.is_change_held(store, self._record_copies[STORE_KEY], self._nodes):
            self._store_held_at = min(self._store_held_at, clock.now())
        hesitant = {node for node in self._nodes if node.is_hesitant}
        store.quorum, store.former_quorum = quorum.next_quorums(
            store, self._record_copies, self._nodes, self._store_held_at, hesitant
        )

    async def require_witnesses_at_hand(self, seconds: float = _COMMIT_PATIENCE_SECONDS) -> None:
        """Fail a commit before it is written if no quorum is in reach.

        Once written, it blocks the run's saves until replicated.
        """
        if not await self._registry.changed.until(lambda: not self.why_no_commit(), seconds):
            raise RefusedError(str(self.why_no_commit()))

    def _next_record_copy(self, key: str, body: bytes, run: Run | None = None, is_commit: bool = False) -> RecordCopy:
        assert self._admission.store_id
        old = self._record_copies.get(key)
        version = max(old.version + 1 if old else 0, self._term.number << TERM_SHIFT)
        record_copy = RecordCopy(self._admission.store_id, key, version, body, term_id=self._term.id)
        if run is None:
            return msgspec.structs.replace(record_copy, lineage=self._admission.lineage, catalog=self.location)
        old = old or record_copy
        live, committed = rules.live_serials(run), tuple(rules.readable(run))
        if is_commit:  # keep what it retires, in case the catalog is lost before the commit is replicated
            live = tuple(sorted({*live, *old.live_serials}))
            committed = tuple(sorted({*committed, *old.committed_serials}))
        return msgspec.structs.replace(
            record_copy,
            next_serial=run.next_serial,
            live_serials=live,
            committed_serials=committed,
            commit_term=self._term if is_commit else old.commit_term,
            settling_term=old.settling_term,
            is_term_known=quorum.is_known_to_most(self._newest_store, self._term, self._nodes),
            is_settled=not is_commit,
        )

    def _next_unsettled_copy(self, key: str, committed: Run, settled: Run) -> RecordCopy:
        """Return another version of a commit that is stuck. It still belongs to the term that made it."""
        record_copy = self._next_record_copy(key, msgspec.msgpack.encode(committed), committed, is_commit=True)
        removed = {each.serial for each in self.run(settled.name).checkpoints} - rules.readable(settled).keys()
        return msgspec.structs.replace(
            record_copy,
            live_serials=tuple(each for each in record_copy.live_serials if each not in removed),
            committed_serials=tuple(each for each in record_copy.committed_serials if each not in removed),
            commit_term=self._record_copies[key].commit_term,
            settled_body=msgspec.msgpack.encode(settled),
        )

    async def _record_change(self, key: str, before: Run, run: Run, is_for_operator: bool) -> None:
        is_commit = run.checkpoints[-1:] != before.checkpoints[-1:] or rules.is_fenced_by_a_rewind(before, run)
        is_save = is_commit and bool(run.checkpoints) and run.checkpoints[-1] not in before.checkpoints
        if is_commit and not is_save:
            # A disk is known to be full only once it has refused a record copy. So try one that changes nothing.
            await self._record(self._next_record_copy(key, msgspec.msgpack.encode(before), before))
        if is_commit:
            # A command that got no answer would ask again, and its requests would queue for the run's lock.
            await self.require_witnesses_at_hand(
                _OPERATOR_PATIENCE_SECONDS if is_for_operator else _COMMIT_PATIENCE_SECONDS
            )
        record_copy = self._next_record_copy(key, msgspec.msgpack.encode(run), run, is_commit)
        # Restores wait for a rewind or a removal however long it takes, or they would resume from a step that it drops.
        if is_save:
            record_copy = msgspec.structs.replace(record_copy, settled_body=msgspec.msgpack.encode(before))
        await self._record(record_copy, is_commit)

    async def _record(self, record_copy: RecordCopy, is_commit: bool = False) -> None:
        with self._ending_on_error():
            try:
                await self._write(record_copy)  # if `is_commit`, this is the commit point
            except TooLargeError as error:
                log.warning("The catalog has refused the record %r: %s", record_copy.key, error)
            else:
                return await self._witness(record_copy, is_commit)
        raise RefusedError(str(problems.record_full(record_copy.key.removeprefix(RUN_KEY_PREFIX))))

    @contextlib.contextmanager
    def _ending_on_error(self) -> Iterator[None]:
        try:
            yield
        except Exception:
            # The catalog may hold a change that we have not applied. If we went on, we could abort a committed save.
            self._leadership.end()
            raise

    async def _witness(self, record_copy: RecordCopy, is_commit: bool) -> None:
        if record_copy.key == STORE_KEY and (mark := self._record_copies.get(CHANGE_MARK_KEY)):
            self._registry.replicate(mark)
        self._registry.replicate(record_copy)
        patience = STUCK_SECONDS if record_copy.settled_body else None
        rule = quorum.is_commit_witnessed if is_commit else quorum.is_witnessed_as_far_as_possible

        def is_witnessed() -> bool:
            return rule(record_copy, self._newest_store, self._nodes)

        if not is_commit:  # restores must work with fewer nodes than commits
            await self._registry.changed.until(is_witnessed, CONTROL_SECONDS)
            self._apply(record_copy)
        elif await self._until_safe(is_witnessed, patience):
            await self._settle(record_copy)
        else:
            self._note_stuck(record_copy)

    async def _until_safe(self, is_witnessed: Callable[[], bool], seconds: float | None) -> bool:
        """Wait until a change is witnessed, and polls made after that rule out a rival.

        A successor that those polls do not show has yet to poll the nodes, and will then find the change.
        """

        def has_no_rival() -> bool:
            asked = [node for node in self._nodes if node.up and node.asked_at >= witnessed_at]
            return self.excludes_a_rival(asked, [node for node in asked if node.is_undisturbed])

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await self._registry.changed.until(is_witnessed, None)
                witnessed_at = clock.now()
                if not has_no_rival():
                    self._registry.poll_soon()
                return await self._registry.changed.until(lambda: has_no_rival() and is_witnessed(), None)
        return False

    def _note_stuck(self, commit: RecordCopy) -> None:
        run = _run_in(commit.body)
        self.stuck[run.name] = rules.writer_of(run).token
        log.warning("The commit of step %d of run %r waits for witnesses", run.checkpoints[-1].step, run.name)

    async def _settle(self, commit: RecordCopy) -> None:
        record_copy = await self._allow_deletions(commit)
        await self._registry.until_all_hold(record_copy, _LAST_WITNESS_SECONDS)
        self._apply(record_copy)

    async def _allow_deletions(self, commit: RecordCopy) -> RecordCopy:
        """Record that a quorum holds the commit. Nodes may then delete what it retired, and no leader waits for it."""
        record_copy = self._next_record_copy(commit.key, commit.body, _run_in(commit.body))
        if commit.commit_term != self._term:
            record_copy = msgspec.structs.replace(record_copy, settling_term=self._term.number)
        await self._write(record_copy)
        self._registry.replicate(record_copy)
        return record_copy

    async def _write(self, record_copy: RecordCopy) -> None:
        if record_copy.key == STORE_KEY and self._needs_a_mark():
            # A successor on a copy of the catalog overwrites the store's record with that of its own term. It leaves
            # the mark alone, so any node that has had the new witnesses still shows it that its catalog is behind.
            await self.stored.write_both(record_copy, mark := self._next_mark())
            self._apply(mark)
        else:
            await self.stored.write(record_copy)
        if record_copy.key == STORE_KEY:
            self._store_held_at = math.inf
        self._record_copies[record_copy.key] = record_copy

    def _next_mark(self) -> RecordCopy:
        mark = recovery.ChangeMark(CHANGE_MARK_KEY.removeprefix(RUN_KEY_PREFIX), quorum=self._newest_store.quorum)
        return self._next_record_copy(CHANGE_MARK_KEY, msgspec.msgpack.encode(mark), mark)

    def _needs_a_mark(self) -> bool:
        """Whether the witnesses change. A forced change gets no mark if that could hide those of the last leader."""
        if not self.store.quorum.witnesses or self._newest_store.quorum == self.store.quorum:
            return False
        is_forced = self._newest_store.former_quorum is None
        return not (is_forced and any(node.may_serve_last_leader for node in self._nodes))

    def _apply(self, record_copy: RecordCopy) -> None:
        if record_copy.format not in READABLE_RECORD_FORMATS:
            raise VersionError(
                f"The catalog has format {record_copy.format}, and this release reads up to {RECORD_FORMAT}."
            )
        self._record_copies[record_copy.key] = record_copy
        if record_copy.key == STORE_KEY:
            self.store = self._newest_store = msgspec.msgpack.decode(record_copy.body, type=Store)
            self._admission.store_id, self._admission.lineage = record_copy.store_id, record_copy.lineage
            self._admission.members, self._admission.nodes = self.store.quorum.witnesses.keys(), self.store.nodes.keys()
            for name, address in self.store.nodes.items():
                if name not in self._registry.nodes:
                    self._registry.add(name, address)
            for name in self.store.drained:
                self._registry.remove_node(name)
            for node in self._registry.nodes.values():
                node.is_draining = node.name in self.store.draining
                node.is_leaving &= node.is_draining
                if not node.node_report:
                    node.domain = self.store.domain_of(node.name)
        elif record_copy.key != CHANGE_MARK_KEY:
            run = _run_in(record_copy.body)
            self.runs[run.name] = _run_in(record_copy.settled_body) if record_copy.settled_body else run
            self._registry.set_open_saves(run.name, rules.open_serials(run))
