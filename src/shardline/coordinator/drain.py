"""Takes a node out of the store. Repair moves what it holds; this decides when it may go.

    in service -> draining -> drained
               <-

A drained name never comes back, so whoever tells the node to empty itself cannot be out of date.
"""

import logging

from shardline.coordinator import rules
from shardline.coordinator.census import Census
from shardline.coordinator.fleet import Fleet, consult
from shardline.coordinator.ledger import WITNESSES_MIN, Ledger
from shardline.coordinator.library import Library
from shardline.coordinator.node_state import NodeState
from shardline.errors import NotFoundError, RefusedError
from shardline.format.records import SaveId, Store
from shardline.storage.placement import choose_code

log = logging.getLogger(__name__)


def set_draining(store: Store, name: str, is_draining: bool) -> None:
    if name in store.drained and not is_draining:
        raise RefusedError(f"{name} is drained already. To bring it back, start it with another --name.")
    if name in store.drained or (name in store.nodes and (name in store.draining) == is_draining):
        return
    if name not in store.nodes:
        raise NotFoundError(f"The store has no node named {name!r}. `shardline status` lists them.")
    if not is_draining:
        store.draining.remove(name)
        return
    now = len(store.nodes) - len(store.draining)
    if now <= WITNESSES_MIN or choose_code(now - 1, now - 1)[1] < choose_code(now, now)[1]:
        raise RefusedError(f"With {now - 1} nodes, new saves would have less redundancy. Add a node first.")
    store.draining.append(name)


async def release_drained(ledger: Ledger, fleet: Fleet, library: Library) -> None:
    whole: dict[SaveId, object] = {}
    """How the nodes that stay looked when they had all of a checkpoint."""
    for save, _ in list(library.checkpoints()):
        segments = await library.segments(save)
        looks = _looks(fleet, save)
        if not (await consult(fleet.staying(), save, segments, Census.lacking) > 0).any():
            whole[save] = looks

    def release(store: Store) -> None:
        # Nothing is awaited from the check until the node has left the fleet, so no commit can count on it between.
        if all(whole.get(save) == _looks(fleet, save) for save, _ in library.checkpoints()) and _are_witnessed(fleet):
            for name in [name for name in store.draining if not _holds_open_save(ledger, fleet.nodes[name])]:
                fleet.dismiss(name)
                del store.nodes[name]
                store.draining.remove(name)
                store.drained.append(name)
                log.info("%s is drained", name)

    await ledger.update_store(release)


def _looks(fleet: Fleet, save: SaveId) -> object:
    return [node.looks(save) for node in fleet.staying()]


def _are_witnessed(fleet: Fleet) -> bool:
    return all(sum(node.holds(note) for node in fleet.staying()) >= WITNESSES_MIN for note in fleet.notes.values())


def _holds_open_save(ledger: Ledger, node: NodeState) -> bool:
    return any(save.serial in rules.open_serials(ledger.run(save.run)) for save in node.holdings)
