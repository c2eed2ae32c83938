"""The one place in which a host learns which kind of tier its store has."""

from shardline.rpc.client import Client
from shardline.tiers.interface import Tier
from shardline.tiers.nodes.tier import NodeTier


def open_tier(client: Client) -> Tier:
    return NodeTier(client)
