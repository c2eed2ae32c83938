"""Takes a node out of the store. Repair moves what it holds; this decides when it may go.

    in service -> draining -> drained
               <-

A drained name never comes back, so whoever tells the node to empty itself cannot be out of date.
"""

import logging

from shardline.coordinator import rules
from shardline.coordinator.fleet import Fleet
from shardline.coordinator.ledger import Ledger
from shardline.coordinator.library import Library
from shardline.coordinator.node_state import NodeState
from shardline.coordinator.tolerance import Reconciler
from shardline.coordinator.witnesses import WITNESSES_MIN
from shardline.errors import NotFoundError, RefusedError
from shardline.format.records import Store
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
    in_service = store.nodes.keys() - store.draining
    now, then = (len(set(map(store.domain_of, names))) for names in (in_service, in_service - {name}))
    if then < WITNESSES_MIN or choose_code(then, then)[1] < choose_code(now, now)[1]:
        raise RefusedError(
            f"With {then} failure domains, new saves would have less redundancy. Add a node in a new domain first."
        )
    store.draining.append(name)


class Drain:
    def __init__(self, ledger: Ledger, fleet: Fleet, library: Library, reconciler: Reconciler) -> None:
        self._ledger = ledger
        self._fleet = fleet
        self._library = library
        self._reconciler = reconciler

    async def release(self) -> None:
        if self._ledger.store.draining and self._nothing_lacks():
            await self._ledger.update_store(self._let_go)

    def _let_go(self, store: Store) -> None:
        # Nothing is awaited from the check until the node has left the fleet, so no commit can count on it between.
        if self._nothing_lacks():
            idle = [node for name in store.draining if not self._holds_open_save(node := self._fleet.nodes[name])]
            for name in [node.name for node in idle if self._ledger.release_witness(node)]:
                self._fleet.dismiss(name)
                del store.nodes[name]
                store.domains.pop(name, None)
                store.draining.remove(name)
                store.drained.append(name)
                log.info("%s is drained", name)

    def _nothing_lacks(self) -> bool:
        """Whether the nodes that stay are known, at this moment, to hold every checkpoint at its full width."""
        saves = [save for save, _ in self._library.checkpoints()]
        statuses = self._reconciler.current(saves)
        return all(save in statuses and not statuses[save].health.lacking for save in saves)

    def _holds_open_save(self, node: NodeState) -> bool:
        return any(save.serial in rules.open_serials(self._ledger.run(save.run)) for save in node.holdings)
