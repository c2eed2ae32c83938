"""Asks the voters which term they have taken. That needs no disk, so a sick one delays no answer."""

import contextlib
from collections.abc import Callable, Iterable, Mapping

from shardline.coordinator.nodes.health import NodeState
from shardline.errors import ShardlineError
from shardline.protocol.node_api import GetOrigin, Origin, OriginReply
from shardline.rpc.client import Client
from shardline.runtime.tasks import Notifier, TaskScope

Answers = Mapping[str, Origin]


class RollCall:
    def __init__(self, client: Client, background: TaskScope) -> None:
        self._client = client
        self._background = background
        self._changed = Notifier()
        self._unanswered: set[NodeState] = set()
        self._answers: dict[str, Origin] = {}
        self._being_asked: set[NodeState] = set()
        """One question at a time, or many quick roll calls would each leave a connection waiting at a silent node."""

    async def __call__(self, nodes: Iterable[NodeState], are_enough: Callable[[Answers], bool]) -> bool:
        """Return as soon as the answers are enough, or no more can come. Make one call at a time."""
        self._unanswered, self._answers = set(), {}
        for node in nodes:
            self._unanswered.add(node)
            if node not in self._being_asked:
                self._being_asked.add(node)
                self._background.spawn(self._ask(node))
        await self._changed.until(lambda: not self._unanswered or are_enough(self._answers), None)
        return are_enough(self._answers)

    async def _ask(self, node: NodeState) -> None:
        """An answer counts only for the roll call during which it was asked for."""
        try:
            answers = None
            while node in self._unanswered and answers is not self._answers:
                answers = self._answers
                with contextlib.suppress(ShardlineError):
                    answers[node.name] = (await self._client.call(node.named_address, GetOrigin(), OriginReply)).origin
        finally:
            self._being_asked.remove(node)
            self._unanswered.discard(node)
            self._changed.fire()
