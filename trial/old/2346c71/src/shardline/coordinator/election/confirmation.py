"""Shows that no other leader had committed anything when a request arrived, so that its answer is not out of date.

The catalog alone cannot show that, since another leader may be on a copy of it. But no leader commits until half of the
witnesses know its term. So the nodes are asked too, and most of the witnesses are enough. Fewer will do if no other
leader has polled them lately, and none could have begun without them (`quorum.excludes_a_rival`).
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.nodes.registry import NodeRegistry
from shardline.coordinator.records.lineage import is_majority
from shardline.coordinator.records.store import Records
from shardline.errors import ShardlineError, UnavailableError
from shardline.protocol.node_api import GetOrigin, Origin, OriginReply
from shardline.rpc.client import Client
from shardline.runtime.tasks import Notifier, TaskScope


class SharedCheck:
    """Callers share the first check that begins after they came, so thousands of them cost no more than two."""

    def __init__(self, check: Callable[[], Awaitable[None]], background: TaskScope) -> None:
        self._check = check
        self._background = background
        self._one_at_a_time = asyncio.Lock()
        self._next: asyncio.Task[str] | None = None

    async def __call__(self) -> None:
        """Raise `UnavailableError` if the check fails."""
        task = self._next = self._next or self._background.spawn(self._run())
        await asyncio.wait([task])
        if trouble := "this coordinator no longer leads" if task.cancelled() else task.result():
            raise UnavailableError(trouble)

    async def _run(self) -> str:
        async with self._one_at_a_time:
            self._next = None
            try:
                await self._check()
            except UnavailableError as error:
                return str(error)
        return ""


class RollCall:
    """Asks the nodes which terms they know. That needs no disk, and so a sick one delays no answer."""

    def __init__(self, client: Client, registry: NodeRegistry, records: Records, background: TaskScope) -> None:
        self._client = client
        self._records = records
        self._registry, self._admission = registry, registry.admission
        self._background = background
        self._changed = Notifier()
        self._begun = 0
        self._unanswered: set[NodeState] = set()
        self._replies: dict[NodeState, OriginReply] = {}
        self._being_asked: set[NodeState] = set()
        """One question at a time, or many quick roll calls would each leave a connection waiting at a silent node."""

    async def __call__(self) -> None:
        """Raise `UnavailableError` if another leader may have followed this one. Make one call at a time."""
        admission, nodes = self._admission, self._registry.nodes.values()
        # A node that waits to be outvoted counts as down, and may be the only one in reach that knows of that leader.
        wanted = {node for node in nodes if node.up or admission.is_in_dispute(node.name, node.address)}
        self._begun, self._unanswered, self._replies = self._begun + 1, wanted, {}
        for node in nodes:
            if node in wanted and node not in self._being_asked:
                self._being_asked.add(node)
                self._background.spawn(self._ask(node))

        def do_most_agree() -> bool:
            agreeing = self._agreeing()
            votes = sum(node.name in admission.members for node in agreeing)
            return is_majority(votes, len(admission.members)) and self._records.excludes_a_rival(agreeing, ())

        await self._changed.until(lambda: not self._unanswered or do_most_agree(), None)
        if do_most_agree():
            return
        ours = {
            node: each for node, each in self._replies.items() if each.origin.store_id in (None, admission.store_id)
        }
        if not ours or any(admission.unknown_terms(each.origin) for each in ours.values()):
            raise UnavailableError("the storage nodes have not confirmed that this coordinator still leads")
        undisturbed = [node for node, each in ours.items() if node.up and each.tenure == node.safe_tenure]
        if not self._records.excludes_a_rival(self._agreeing(), undisturbed):
            raise UnavailableError(
                "too few storage nodes answer to confirm that this coordinator still leads. Start the others. If they "
                "are gone for good, run `shardline recover --force`"
            )

    def _agreeing(self) -> list[NodeState]:
        return [node for node, reply in self._replies.items() if node.up and self._agrees(reply.origin)]

    def _agrees(self, origin: Origin) -> bool:
        return origin.store_id == self._admission.store_id and not self._admission.unknown_terms(origin)

    async def _ask(self, node: NodeState) -> None:
        """An answer counts only for the roll call during which it was asked for."""
        try:
            while node in self._unanswered:
                number, replies = self._begun, self._replies
                with contextlib.suppress(ShardlineError):
                    reply = await self._client.call(node.named_address, GetOrigin(), OriginReply)
                    if node.may_serve_last_leader and node.node_report and reply.tenure != node.node_report.tenure:
                        await self._registry.poll(node)  # that leader may have committed since our last poll
                    replies[node] = reply
                if number == self._begun:
                    break
        finally:
            self._being_asked.remove(node)
            self._unanswered.discard(node)
            self._changed.fire()
