"""Answers what only a store with servers can be asked, and what it answers in its own way."""

from functools import partial

from shardline.coordinator import handlers
from shardline.coordinator.nodes.context import NodeContext
from shardline.coordinator.status.overview import Overview
from shardline.coordinator.upkeep.drain import set_draining
from shardline.coordinator.upkeep.losses import require_lost
from shardline.coordinator.upkeep.repair import Repair
from shardline.errors import RefusedError
from shardline.format.records import Checkpoint
from shardline.protocol import operator_api, query_api
from shardline.protocol.messages import Done, Message

_OfNodes = operator_api.GetStatus | operator_api.Drain | operator_api.AnnounceMaintenance
Request = handlers.Request | _OfNodes


class NodeHandlers(handlers.Handlers):
    _context: NodeContext

    def __init__(self, context: NodeContext, repair: Repair, address: str, pin_seconds: float) -> None:
        super().__init__(context, pin_seconds)
        self.overview = Overview(context, repair, self._launch_states, address)

    async def serve(self, request: Request) -> Message:
        context = self._context
        match request:
            case operator_api.GetStatus():  # it must answer at once, whatever the nodes do
                await context.leadership.confirm()
                return self.overview.status()
            case operator_api.Drain(node, is_draining):
                await self._confirm()
                if is_draining and (reason := context.registry.why_saves_are_refused()):
                    raise RefusedError(f"No node can be drained yet. {reason}")
                nodes = context.registry.nodes.values()
                drain = partial(set_draining, name=node, is_draining=is_draining, nodes=nodes)
                await context.records.update_store(self._guarded(request, None, drain), caller_repeats=True)
            case operator_api.AnnounceMaintenance(domain, seconds):
                await self._confirm()
                await context.maintenance.announce(domain, seconds, partial(self._guarded, request, None))
            case _:
                return await super().serve(request)
        return Done()

    async def _describe_all(self) -> list[query_api.CheckpointInfo]:
        return await self._context.tolerances.describe_all()

    async def _require_lost(self, run: str, checkpoint: Checkpoint) -> None:
        context = self._context
        await require_lost(context.registry, context.manifest_store, context.keeper, run, checkpoint)
