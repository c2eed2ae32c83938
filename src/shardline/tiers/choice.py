"""The one place in which a host learns which kind of tier its store has."""

from shardline.objects.interface import Objects
from shardline.rpc.client import Client
from shardline.tiers.interface import Tier
from shardline.tiers.objects.tier import ObjectTier


def open_tier(client: Client, objects: Objects | None = None) -> Tier:
    """`objects` is None for a store of servers."""
    if objects:
        return ObjectTier(objects)
    from shardline.tiers.nodes.tier import NodeTier  # the agent of a folder starts sooner without it

    return NodeTier(client)
