"""The one place in which a host learns which kind of tier its store has."""

from shardline.objects.address import has_servers
from shardline.objects.opening import open_objects
from shardline.rpc.client import Client
from shardline.tiers.interface import Tier
from shardline.tiers.nodes.tier import NodeTier
from shardline.tiers.objects.tier import ObjectTier


def open_tier(store: str, client: Client) -> Tier:
    """`store` is canonical."""
    return NodeTier(client) if has_servers(store) else ObjectTier(open_objects(store))
