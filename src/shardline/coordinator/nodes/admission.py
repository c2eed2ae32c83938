"""Decides which nodes belong to this store, and remembers who was refused and why. It does no I/O.

A refused node counts as silent. The leader sends it no record copies or fragments, and believes nothing that it says.
"""

import asyncio
import logging
from collections.abc import Callable
from typing import NamedTuple

from shardline.coordinator.records import lineage
from shardline.errors import RefusedError, UnavailableError
from shardline.format.store import Term
from shardline.limits import NODE_HEARTBEAT_SECONDS_MAX
from shardline.protocol.node_api import NodeReport, Origin
from shardline.protocol.operator_api import RefusedInfo
from shardline.runtime import clock

log = logging.getLogger(__name__)

_FORGET_SECONDS = 8.0
"""A refused process is heard of every few seconds at least. One that has not been for this long has been stopped."""
_OTHER_LEADER = (
    "its disk has the records of a leader that this catalog does not know. Either it comes from a clone of this store, "
    "or a coordinator is on another catalog. Check its --store and --dir, and the coordinators' --etcd."
)


class _Refusal(NamedTuple):
    reason: str
    last_at: float


class Admission:
    def __init__(self) -> None:
        self.is_listed_by: Callable[[NodeReport], bool] = lambda _: True
        """Whether a node has this coordinator in its `--store`. Only a call shows that, since an address such as
        127.0.0.1 means another machine to each."""
        self._awaited_callers: set[int] = set()
        self.store_id: str | None = None
        self.former_ids: list[str] = []
        self.term: Term | None = None
        """The leader's, once it is confirmed. Until then, a node that knows more shows that the catalog is behind."""
        self.lineage: tuple[Term, ...] = ()
        self.addresses: dict[str, str] = {}
        """Of the store's nodes, by name."""
        self._refusals: dict[tuple[str, str], _Refusal] = {}

    def refused(self) -> list[RefusedInfo]:
        self._forget_stopped()
        return [RefusedInfo(*who, refusal.reason) for who, refusal in sorted(self._refusals.items())]

    def with_another_leader(self) -> list[str]:
        return [each.name for each in self.refused() if each.reason == _OTHER_LEADER]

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

    def why_refused(self, name: str, address: str, origin: Origin) -> str:
        if not (self.store_id and origin.store_id):
            return ""
        if lineage.first_id(origin.store_id) != lineage.first_id(self.store_id):
            return "its disk belongs to another store. Check its --dir and its --store."
        if self.term is None:
            return ""
        is_former = origin.store_id in self.former_ids
        if origin.store_id != self.store_id and not is_former:
            return _OTHER_LEADER
        if (theirs := origin.written_in) is None or theirs == self.term or lineage.includes(self.lineage, theirs):
            return ""
        # This leader began without an older term, so one of its own nodes may set that term's records aside.
        is_older = is_former or theirs.number < self.term.number
        return "" if is_older and self.addresses.get(name) == address else _OTHER_LEADER

    def check(self, name: str, address: str, origin: Origin) -> None:
        if reason := self.why_refused(name, address, origin):
            raise self.refuse(name, address, reason)

    def refuse(self, name: str, address: str, reason: str) -> RefusedError:
        """Log the refusal if it is news, list it for `shardline status`, and return the error to raise."""
        self._forget_stopped()
        now, known = clock.now(), self._refusals.get((name, address))
        error = RefusedError(f"{name} at {address} is refused: {reason}")
        if known is None or known.reason != reason:
            log.warning("%s", error)
        self._refusals[name, address] = _Refusal(reason, now)
        return error

    def accept(self, name: str, address: str) -> None:
        self._refusals.pop((name, address), None)

    def _forget_stopped(self) -> None:
        oldest = clock.now() - _FORGET_SECONDS
        self._refusals = {who: refusal for who, refusal in self._refusals.items() if refusal.last_at > oldest}
