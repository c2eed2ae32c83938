from typing import Any

from shardline.coordinator.voters.majority import has_majority


def is_enough(store: Any, up: Any, nodes: Any) -> bool:
    return has_majority(store.voters, [node.name for node in up])
