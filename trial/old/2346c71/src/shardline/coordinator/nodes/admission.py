"""Decides which nodes belong to this store, and remembers who was refused and why. It does no I/O.

A refused node counts as silent. The leader sends it no record copies or fragments, and believes nothing that it says.
"""

import asyncio
import logging
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from typing import NamedTuple

from shardline.coordinator.records import lineage, recovery
from shardline.errors import RefusedError, UnavailableError
from shardline.format.records import RecordCopy, Term
from shardline.limits import NODE_HEARTBEAT_SECONDS_MAX
from shardline.protocol.node_api import NodeReport, Origin
from shardline.protocol.operator_api import RefusedInfo
from shardline.runtime import clock

log = logging.getLogger(__name__)

_FORGET_SECONDS = 8.0
"""A refused process is heard of every few seconds at least. One that has not been for this long has been stopped."""


@dataclass
class _Refusal:
    reason: str
    first_at: float
    last_at: float
    is_outvoted: bool
    has_record_copies: bool
    knows_more: bool = False


class _Vote(NamedTuple):
    at: float
    agrees: bool
    """Whether the node has caught up with this store, and knows of no term that the catalog does not."""
    knows_more: bool
    """Whether the node is of this store, and knows of a term that the catalog does not."""


class Admission:
    def __init__(self) -> None:
        self.is_listed_by: Callable[[NodeReport], bool] = lambda _: True
        """Whether a node has this coordinator in its `--store`. Only a call shows that, since an address such as
        127.0.0.1 means another machine to each."""
        self._awaited_callers: set[int] = set()
        self.store_id: str | None = None
        self.lineage: tuple[Term, ...] = ()
        self.members: Collection[str] = ()
        """The names of the nodes that vote: the witnesses, as the catalog lists them."""
        self.nodes: Collection[str] = ()
        """The names of all nodes that the catalog lists, witnesses or not."""
        self.inherited: recovery.CopiesByKey | None = {}
        """The catalog's records. This is None once the leader has heard a witness of every commit and begun."""
        self._votes: dict[str, _Vote] = {}
        self._refusals: dict[tuple[str, str], _Refusal] = {}

    def refused(self) -> list[RefusedInfo]:
        self._forget_stopped()
        return [RefusedInfo(*who, refusal.reason) for who, refusal in sorted(self._refusals.items())]

    def refused_with_record_copies(self) -> list[RefusedInfo]:
        """The refused nodes that can be asked for their record copies at the address that they give."""
        return [each for each in self.refused() if self._refusals[each.name, each.address].has_record_copies]

    async def await_first_call(self, node_report: NodeReport) -> bool:
        """Give a node's process one chance to call, if it or this one has only just started. Return whether it has."""
        if self.is_listed_by(node_report) or node_report.process_id in self._awaited_callers:
            return False
        self._awaited_callers.add(node_report.process_id)
        deadline = clock.now() + NODE_HEARTBEAT_SECONDS_MAX
        while not self.is_listed_by(node_report) and clock.now() < deadline:
            await asyncio.sleep(0.02)
        return self.is_listed_by(node_report)

    def require_own_node(self, node_report: NodeReport) -> None:
        """The catalog of a copy of a store has the addresses of the real nodes, which must never get its records.

        Such a node counts as down and is not refused, since one of ours may yet call.
        """
        if not self.is_listed_by(node_report):
            raise UnavailableError(
                f"it has not called this coordinator, and its --store is {','.join(node_report.coordinators)}"
            )

    def count_vote(self, name: str, origin: Origin, has_caught_up: bool) -> None:
        is_ours = origin.store_id == self.store_id
        knows_more = is_ours and bool(self.unknown_terms(origin))
        self._votes[name] = _Vote(clock.now(), is_ours and has_caught_up and not knows_more, knows_more)

    def unknown_terms(self, origin: Origin) -> list[Term]:
        return lineage.outside(self.lineage, origin.terms)

    def check(self, name: str, address: str, origin: Origin) -> None:
        """Raise `RefusedError` unless the node's disk is of this store, or may show that the catalog is behind."""
        if None not in (self.store_id, origin.store_id) and origin.store_id != self.store_id:
            raise self.refuse(name, address, "its disk belongs to another store. Check its --dir and its --store.")
        if not self.unknown_terms(origin):
            return
        self._forget_stopped()
        # Only votes since the node's first refusal count. This leader may have been paused for a whole term of another,
        # and the voters may have learnt of that term since their older votes.
        since = self._refusals[name, address].first_at if (name, address) in self._refusals else clock.now()
        votes = [self._votes.get(member) for member in self.members]
        against = sum(vote is not None and vote.agrees and vote.at > since for vote in votes)
        # Witnesses that have lost their record copies are no evidence against the catalog, and there may be only three.
        # So unless half of them know more than the catalog, the other nodes may also vouch for it. This node then
        # counts as silent, which is safe: a leader begins only if it hears a witness of every commit.
        is_uncontested = lineage.is_majority(sum(vote is None or not vote.knows_more for vote in votes), len(votes))
        is_vouched_for = is_uncontested and self._most_may_agree(self.nodes)
        # No further vote can come once every node has answered, and a leader that has yet to begin would wait for ever.
        have_all_voted = all(each in self._votes and self._votes[each].at > since for each in self.nodes)
        is_final = self.inherited is not None and have_all_voted
        if lineage.is_majority(against, len(votes)) or (is_vouched_for and is_final):
            reason = (
                "its disk has a history that most nodes do not share, so it comes from a clone of this store. "
                "Check its --store, or start it on an empty folder."
            )
            if self.inherited is not None:
                reason += (
                    " But if the catalog was rolled back, keep the folder: "
                    "it may have the only record copies of a commit."
                )
            raise self.refuse(name, address, reason, is_outvoted=True)
        if self._most_may_agree(self.members) or is_vouched_for:
            reason = "its disk has a history that the catalog does not know. It waits until more nodes have answered."
            error = self.refuse(name, address, reason)
            self._refusals[name, address].knows_more = True
            raise error

    def waiting_with_more(self) -> list[tuple[str, str]]:
        """The names and addresses of the nodes that know more than the catalog, and wait for the others' votes."""
        self._forget_stopped()
        return [who for who, refusal in self._refusals.items() if refusal.knows_more]

    def is_in_dispute(self, name: str, address: str) -> bool:
        """Whether a node is refused, and the others have not outvoted it."""
        return (name, address) in self._refusals and not self._refusals[name, address].is_outvoted

    def may_start_over(self, name: str, address: str, origin: Origin) -> bool:
        """Whether a node was outvoted only for terms that committed nothing, so that it may drop their records.

        Rolling the catalog back just after a change of leader can leave a node like that. See also `can_spare`.
        """
        refusal = self._refusals.get((name, address))
        return bool(refusal and refusal.is_outvoted) and not lineage.outside(self.lineage, origin.commit_terms)

    def can_spare(self, record_copies: Iterable[RecordCopy]) -> bool:
        """Whether a node that `may_start_over` can drop these record copies without losing an acknowledged commit.

        A term that committed nothing still rewrites the runs' records, and so passes on the commits of earlier terms.
        The catalog may have lost those too, or the addition of the nodes that witnessed them. Once a leader has begun
        without this node, it knows that none was lost.
        """
        if self.inherited is None:
            return True
        doomed = (record_copy for record_copy in record_copies if not lineage.includes(self.lineage, record_copy.term))
        return all(
            recovery.lists_nothing_new(each, self.inherited) and recovery.witnesses_in(each) <= set(self.nodes)
            for each in doomed
        )

    def refuse(
        self, name: str, address: str, reason: str, *, is_outvoted: bool = False, has_record_copies: bool = True
    ) -> RefusedError:
        """Log the refusal if it is news, list it for `shardline status`, and return the error to raise."""
        self._forget_stopped()
        now, known = clock.now(), self._refusals.get((name, address))
        error = RefusedError(f"{name} at {address} is refused: {reason}")
        if known is None or known.reason != reason:
            log.warning("%s", error)
        self._refusals[name, address] = _Refusal(
            reason, known.first_at if known else now, now, is_outvoted, has_record_copies
        )
        return error

    def accept(self, name: str, address: str) -> None:
        self._refusals.pop((name, address), None)

    def _most_may_agree(self, names: Collection[str]) -> bool:
        """Whether most of these nodes agree with the catalog, or have yet to answer."""
        return lineage.is_majority(sum(vote is None or vote.agrees for vote in map(self._votes.get, names)), len(names))

    def _forget_stopped(self) -> None:
        oldest = clock.now() - _FORGET_SECONDS
        self._refusals = {who: refusal for who, refusal in self._refusals.items() if refusal.last_at > oldest}
