"""The storage nodes, and what each holds.

Where fragments are is never recorded. The nodes are asked what has changed, twice a second, so an emptied disk or a
repair needs no bookkeeping, and the answer cannot disagree with the disks for long.

After a restart the nodes list their saves in pages, and the store serves meanwhile. Until a save `is_listed`, the
leader must not take it for lost or for safe. Code that cannot wait for that calls `learn`.
"""

import asyncio
import logging
from collections.abc import Callable, Coroutine, Iterable, Iterator, Sequence
from functools import partial
from itertools import count
from typing import Any, TypeVar

from shardline.coordinator.nodes.admission import Admission
from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.health import (
    HEALTHY,
    NodeHealth,
    NodeState,
    conclude_health,
    count_domains,
    takes_smaller_fragments,
)
from shardline.coordinator.nodes.suspects import Suspects
from shardline.coordinator.status import problems
from shardline.errors import (
    AuthenticationError,
    DiskError,
    RefusedError,
    ShardlineError,
    UnavailableError,
    VersionError,
)
from shardline.format.records import SaveId
from shardline.format.segments import Segment
from shardline.format.store import RecordCopy, Serials, Store, Term
from shardline.limits import NODE_POLL_SECONDS
from shardline.protocol.coordinator_api import NodeRow, NodeSet, Use
from shardline.protocol.election_api import NodeHeartbeat
from shardline.protocol.node_api import (
    DiskFault,
    NodeReport,
    Page,
    PollNode,
)
from shardline.protocol.restore_api import Placement
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier, TaskScope, in_thread

T = TypeVar("T")

log = logging.getLogger(__name__)

_STRAGGLER_SECONDS = 0.1
_LEARN_SECONDS = 1.0
_LARGE_NODES, _POLL_SECONDS_LARGE = 256, 1.0
"""With more nodes than this, the leader polls them less often, and does not poll them again for `ls`."""
_SEGMENTS_ON_THE_LOOP_MAX = 8192
_PAGES_AT_ONCE = 4
"""At most this many nodes are polled for their next page without a pause, so that the leader can do other work."""


class NodeRegistry:
    def __init__(self, client: Client, background: TaskScope) -> None:
        self.nodes: dict[str, NodeState] = {}
        self.changed = Notifier()
        self.admission = Admission()
        self.term = Term()
        """The one that the nodes are asked to take. Its number is 0 until the leader has looked at their records."""
        self.keep_informed: Callable[[NodeState], Coroutine[Any, Any, None]] = lambda _: asyncio.sleep(0)
        """Runs for each node, and anew when the node restarts."""
        self.stalled_saves: set[SaveId] = set()
        """The open saves that have long been waiting for silent hosts. Upkeep does not wait for those."""
        self.is_store_busy = False
        self.is_repairing = False
        """Whether some fragment is lacking that has a node to go to."""
        self.headroom = 0.0
        """The fraction of each disk that is kept for the next saves."""
        self.suspects = Suspects(self.nodes)
        self._client = client
        self._background = background
        self.serials: dict[str, Serials] = {}
        """By run, what its last durable record says of its saves."""
        self._removed: set[str] = set()
        self._is_uploading: dict[SaveId, bool] = {}
        """For each open save, True until the leader begins to `confirm` it."""
        self._paging = asyncio.Semaphore(_PAGES_AT_ONCE)
        self._learning: dict[SaveId, asyncio.Task[None]] = {}
        self._versions: dict[SaveId, int] = {}
        self._next_version = count(1)
        self._node_looks: object = None
        self._nodes_version = 0

    @property
    def _is_large(self) -> bool:
        return len(self.nodes) > _LARGE_NODES

    def add(self, name: str, address: str) -> None:
        if name in self.nodes:
            self.nodes[name].address = address
        elif name not in self._removed:
            self.nodes[name] = node = NodeState(name, address)
            jobs = self._keep_surveying, self.keep_informed
            node.tasks = [self._background.keep_running(partial(job, node)) for job in jobs]

    async def hear(self, announce: NodeHeartbeat) -> None:
        """Accept the node that sent this heartbeat, or raise `RefusedError`."""
        name, address = announce.name, announce.address
        if not (name in self.nodes and self.nodes[name].is_up_as(address, announce.process_id)):
            await self._require_own_address(announce)
        self.admission.check(name, address, announce.origin)
        known = self.nodes.get(name)
        if known and known.address != address and known.up:
            await self.poll(known)  # it may have been stopped just now, and started at the new address
        if known and known.address != address:
            if known.keeps_its_name:
                reason = (
                    f"the node at {known.address} has that name. Stop one of the two, or give it another --name "
                    "and an empty folder."
                )
                raise self.admission.refuse(name, address, reason)
            known.up, known.why_down = False, ""
        self.admission.accept(name, address)
        self.add(name, address)
        if (node := self.nodes.get(name)) and node.is_up_as(address, announce.process_id):
            node.heartbeats += 1

    async def _require_own_address(self, announce: NodeHeartbeat) -> None:
        """Refuse a node if another process answers at its address, as when its host name went to a replacement."""

        def is_taken_by(node: NodeState) -> bool:
            is_other = node.node_report is not None and node.node_report.process_id != announce.process_id
            return node.address == announce.address and node.up and is_other

        for node in list(filter(is_taken_by, self.nodes.values())):
            await self.poll(node)  # as a rule, the node has just been started again
            if is_taken_by(node):
                reason = (
                    f"another process answers at that address, as {node.name} in domain {node.domain}. Stop this "
                    "one, or give it its own --advertise, --name and an empty folder."
                )
                name = f"{announce.name} in domain {announce.domain}"
                raise self.admission.refuse(name, announce.address, reason)

    def remove_node(self, name: str) -> None:
        self._removed.add(name)
        self._forget(name)

    def _forget(self, name: str) -> None:
        for task in self.nodes.pop(name).tasks if name in self.nodes else ():
            task.cancel()

    def follow(self, store: Store) -> None:
        """Take in what the store's record says of the nodes."""
        self.admission.addresses = store.nodes
        for name, address in store.nodes.items():
            if name not in self.nodes:
                self.add(name, address)
        for name in store.drained:
            self.remove_node(name)
        for node in self.nodes.values():
            node.is_draining = node.name in store.draining
            if not node.node_report:
                node.domain = store.domain_of(node.name)

    def note_nodes_in(self, store: Store) -> None:
        """Put the addresses and domains of the nodes that are up in the store's record."""
        nodes = [node for node in self.up() if node.name not in store.drained]
        store.nodes = store.nodes | {node.name: node.address for node in nodes}
        store.domains = store.domains | {node.name: node.domain for node in nodes}

    def dismiss_strangers(self, store: Store) -> None:
        """Forget the nodes that were admitted only because the leader did not know its store yet."""
        for node in list(self.nodes.values()):
            is_refused = self.admission.why_refused(node.name, node.address, node.origin)
            if is_refused or not (node.up or node.name in store.nodes):
                self._forget(node.name)
        self.follow(store)

    def note_saves(self, record_copy: RecordCopy) -> bool:
        """Take in a run's durable record. Return whether a save may have been committed or have died."""
        run, old = record_copy.run, self.serials.get(record_copy.run)
        self.serials[run], live = record_copy.serials, set(record_copy.live_serials)
        saves = [SaveId(run, serial) for serial in sorted(live.difference(record_copy.committed_serials))]
        ended = [save for save in self._is_uploading if save.run == run and save not in saves]
        for save in ended:
            del self._is_uploading[save]
        for save in saves:
            self._is_uploading.setdefault(save, True)
        return old is None or bool(ended) or not live.issuperset(old.live)

    def up(self) -> list[NodeState]:
        return [node for _, node in sorted(self.nodes.items()) if node.up]

    def staying(self) -> list[NodeState]:
        return [node for node in self.up() if not node.is_draining]

    def in_service(self) -> list[NodeState]:
        return [node for node in self.nodes.values() if not node.is_draining]

    def health(self) -> dict[NodeState, NodeHealth]:
        """Gather the evidence on every node, and return the conclusions."""
        nodes, suspicions = self.nodes.values(), self.suspects.all()
        seen = {node: node.evidence for node in nodes if node.shows_trouble or node.name in suspicions}

        def most_are_not(odd: set[NodeState]) -> bool:
            peers = [node for node in self.staying() if not node.has_hung] if odd else []
            others = [node for node in peers if node not in odd]
            return 2 * len(others) > len(peers) and count_domains(others) >= 2

        most_keep_answering = most_are_not({node for node in seen if node.up and seen[node].has_missed_polls})
        most_answer_promptly = most_are_not({node for node in seen if node.up and seen[node].answers_late})
        health = dict.fromkeys(nodes, HEALTHY)
        for node, own in seen.items():
            evidence = own._replace(most_keep_answering=most_keep_answering, most_answer_promptly=most_answer_promptly)
            if suspicion := suspicions.get(node.name):
                evidence = evidence._replace(blame=suspicion.reason, saves_to_sit_out=suspicion.saves_left)
            evidence = evidence._replace(
                takes_smaller_fragments=takes_smaller_fragments(node, (each for each in nodes if each.up))
            )
            health[node] = conclude_health(evidence)
        return health

    def read_last(self) -> frozenset[NodeState]:
        return frozenset(node for node, health in self.health().items() if health.reads == Use.LAST)

    def repair_avoids(self) -> set[str]:
        """The addresses of the nodes that are up, but that repair should use only if no other will do."""
        return {node.address for node, health in self.health().items() if node.up and health.repair != Use.YES}

    def node_set(self, total: int) -> NodeSet:
        health = self.health()
        offered = [node for node in self.staying() if health[node].saves != Use.NO]
        sizes = {node: max(node.node_report.total_bytes, 1) for node in offered if node.node_report}
        largest, rows = max(sizes.values(), default=1), dict[str, NodeRow]()
        for node in (*offered, *(node for node in self.in_service() if health[node].disk_trouble)):
            # A disk that is nearly full gets less. Once a few were full, stripes would narrow and need still more room.
            weight = max(1, round(100 * node.room(self.headroom) * sizes.get(node, 0) / largest))
            row = NodeRow(node.domain, weight, health[node].saves, health[node].disk_trouble)
            rows.setdefault(node.named_address, row)
        return NodeSet(rows, total, tuple(node.named_address for node in offered if node.room(self.headroom) < 1))

    def why_saves_are_refused(self) -> str:
        """Return a reason if all nodes are in one domain. Nodes that are down count, since a save waits for them."""
        if count_domains(nodes := self.in_service()) != 1:
            return ""
        return str(problems.one_domain(nodes[0].domain))

    def version_of(self, save: SaveId) -> int:
        """While this and `nodes_version` stay equal, so does all that can be concluded about the save."""
        return self._versions.get(save, 0)

    def nodes_version(self) -> int:
        """This looks at every node, so a loop over the checkpoints calls it only after it has waited for something."""
        looks = [
            (node, node.address, node.domain, node.up, node.is_writable, node.is_draining, node.listed_so_far is None)
            for node in self.nodes.values()
        ]
        if looks != self._node_looks:
            self._node_looks, self._nodes_version = looks, next(self._next_version)
        return self._nodes_version

    def yet_to_list(self, save: SaveId) -> Iterator[NodeState]:
        """The nodes that are up, and have not said what they hold of the save."""
        paging = (node for node in self.nodes.values() if node.listed_so_far is not None)
        return (node for node in paging if node.up and not node.has_listed(save))

    def is_listed(self, save: SaveId) -> bool:
        return not any(self.yet_to_list(save))

    def is_complete(self, save: SaveId) -> bool:
        """Whether no node can hold more of the save than is known."""
        return all(node.up for node in self.nodes.values()) and self.is_listed(save)

    def is_dead(self, save: SaveId) -> bool:
        """Whether a record tells the nodes to delete this save. That can be so just before `Records` shows it."""
        return save.run in self.serials and self.serials[save.run].declares_dead(save.serial)

    async def learn(self, save: SaveId) -> None:
        """Have the nodes list this save out of turn, without waiting long for any. Many may call this at once."""
        if save not in self._learning and not self.is_listed(save):
            self._learning[save] = self._background.spawn(self._learn(save))
        if save in self._learning:
            await asyncio.wait([self._learning[save]])

    async def _learn(self, save: SaveId) -> None:
        try:
            lacking = [node for node in self.yet_to_list(save) if not node.is_hesitant]
            if polls := [self._background.spawn(self.poll(node, [save])) for node in lacking]:
                await asyncio.wait(polls, timeout=_LEARN_SECONDS)
        finally:
            del self._learning[save]

    async def placements(self, save: SaveId, segments: Sequence[Segment]) -> list[Placement]:
        await self.learn(save)
        is_complete = self.is_complete(save)
        copies = await consult(self.nodes.values(), save, segments, partial(FragmentMap.copies, slow=self.read_last()))
        pairs = zip(segments, self.name_holders(copies), strict=True)
        return [Placement(segment, each, "", is_complete) for segment, each in pairs]

    def named(self, address: str) -> str:
        """Return the address with the name of the node that has it, for a call to that node."""
        return self._named_addresses().get(address, address)

    def name_holders(self, holders: Iterable[Iterable[tuple[int, str]]]) -> list[list[tuple[int, str]]]:
        """Name the address in each pair of index and address."""
        names = self._named_addresses()
        return [[(index, names.get(address, address)) for index, address in each] for each in holders]

    def _named_addresses(self) -> dict[str, str]:
        """A node that is down may have left its address to another, so those that are up come last, and win."""
        return {node.address: node.named_address for node in sorted(self.nodes.values(), key=lambda each: each.up)}

    def set_holding(self, node: NodeState, save: SaveId, holding: bytes | None) -> None:
        if holding == node.holdings.get(save):
            return
        self._versions[save] = next(self._next_version)
        if holding is not None:
            node.holdings[save] = holding
            return
        del node.holdings[save]
        if self.is_dead(save):
            del self._versions[save]

    async def refresh(self) -> None:
        """Ask the nodes now, without waiting long for any."""
        idle = [node for node in self.nodes.values() if not (node.surveying.locked() or self._is_large)]
        if polls := [self._background.spawn(self.poll(node)) for node in idle]:
            await asyncio.wait(polls, timeout=NODE_POLL_SECONDS)

    async def confirm(self, save: SaveId, segments: Sequence[Segment]) -> bool:
        """Ask the nodes anew whether every segment would survive the loss of one of their domains.

        Nodes that are down are not waited for. A machine that is off refuses nothing, so each poll would time out.
        """
        self._is_uploading[save] = False
        polls = {self._background.spawn(self.poll(node, [save])): node for node in self.up()}
        pending = set(polls)
        while any(polls[job].up for job in pending):
            done, pending = await asyncio.wait(pending, timeout=_STRAGGLER_SECONDS)
            sound = ((job, node) for job, node in polls.items() if not (job.done() and job.exception()))
            answered = [node for job, node in sound if job.done() and node.up and node.name in self.nodes]
            if done and await consult(answered, save, segments, FragmentMap.tolerance) >= 1:
                return True
        return False

    async def poll(self, node: NodeState, wanted: Sequence[SaveId] = ()) -> None:
        async with node.surveying:
            process_id = node.process_id
            uploading = [save for save, is_so in self._is_uploading.items() if is_so and save not in wanted]
            confirming = [save for save, is_so in self._is_uploading.items() if not is_so and save not in wanted]
            saves = [*wanted, *confirming]
            request = PollNode(node.cursor, uploading, saves, self.is_store_busy)
            try:
                asked = clock.now()
                node_report = await self._call_for_report(node, request)
                node.answer_seconds.append(clock.now() - asked)
                if await self.admission.await_first_call(node_report):
                    node_report = await self._call_for_report(node, request)
                self._vet(node, node_report)
            except (AuthenticationError, VersionError) as error:
                reason = f"{error} Start the node as the others are started."
                node.disk_fault = None
                node.up, node.why_down = False, str(self.admission.refuse(node.name, node.address, reason))
            except ShardlineError as error:
                node.disk_fault = DiskFault("unreadable", str(error)) if isinstance(error, DiskError) else None
                reason = f"its disk {error}" if node.disk_fault else str(error)
                if (node.up or node.why_down != reason) and not isinstance(error, RefusedError):
                    log.warning("%s is down: %s", node.name, reason)
                node.up, node.why_down = False, reason
            else:
                node.asked_at = asked
                self._take_in(node, node_report)
                self._take_page(node, node_report.page, request.wanted)
            if not node.up or node.disk_fault or process_id not in (None, node.process_id):
                node.troubled_at = clock.now()
        self.changed.fire()

    async def _call_for_report(self, node: NodeState, request: PollNode) -> NodeReport:
        """Ask once more if the node was silent on this connection but kept sending heartbeats on its own.

        A node sends a heartbeat only once the last was answered or timed out. So two show that packets pass both ways,
        and a node that is dead or cut off one way gets no second chance.
        """
        heartbeats = node.heartbeats
        try:
            return await self._client.call(node.named_address, request, NodeReport)
        except UnavailableError as error:
            if not isinstance(error.__cause__, TimeoutError) or node.heartbeats < heartbeats + 2:
                raise
        log.info("%s missed a poll, but has sent heartbeats meanwhile", node.name)
        return await self._client.call(node.named_address, request, NodeReport)

    def _vet(self, node: NodeState, node_report: NodeReport) -> None:
        self.admission.require_own_node(node_report)
        self.admission.check(node.name, node.address, node_report.origin)
        self.admission.accept(node.name, node.address)

    def _take_in(self, node: NodeState, node_report: NodeReport) -> None:
        if not node.up:
            log.info("%s is up, in failure domain %s", node.name, node_report.domain)
        if node.node_report and node.domain != node_report.domain:
            log.warning("%s has moved from failure domain %s to %s", node.name, node.domain, node_report.domain)
        if node.node_report and node.node_report.process_id != node_report.process_id and node.name in self.nodes:
            # The node has restarted. A call still waiting on its old process would delay new record copies for 30 s.
            node.tasks.pop().cancel()
            node.tasks.append(self._background.keep_running(partial(self.keep_informed, node)))
        if (fault := node_report.disk_fault) != node.disk_fault:
            log.warning("%s", fault.describe(node.name) if fault else f"The disk of {node.name} is well again")
        node.up, node.last_seen, node.node_report, node.disk_fault = True, clock.now(), node_report, fault
        node.domain = node_report.domain
        node.has_news.set()

    def _take_page(self, node: NodeState, page: Page, wanted: Sequence[SaveId]) -> None:
        holdings = {save_listing.save: save_listing.holding for save_listing in page.save_listings}
        if page.is_first:  # the node may have a new disk, so forget what it held
            node.listed_so_far, holdings = set(), dict.fromkeys(node.holdings) | holdings
        for save, holding in holdings.items():
            self.set_holding(node, save, holding)
        if page.is_last:
            node.listed_so_far = None
        elif node.listed_so_far is not None:
            # A node lists a save as empty if it first saw it during the upload and has not looked again. So an empty
            # listing counts only if we asked for that save by name.
            for save in (*wanted, *(save for save, holding in holdings.items() if holding)):
                node.listed_so_far.add(save)
                self._versions[save] = next(self._next_version)
        node.cursor, page.save_listings = page.cursor, []

    async def _keep_surveying(self, node: NodeState) -> None:
        while True:
            await self.poll(node)
            while _has_more(node) and not self._paging.locked():
                async with self._paging:
                    await self.poll(node)
            if self._is_large:  # vary the pause, or all answers would come together and delay other requests
                node.poll_seconds = _POLL_SECONDS_LARGE
                await asyncio.sleep(_POLL_SECONDS_LARGE * clock.random().uniform(0.75, 1.25))
            else:
                await asyncio.sleep(NODE_POLL_SECONDS)


async def consult(
    nodes: Iterable[NodeState], save: SaveId, segments: Sequence[Segment], question: Callable[[FragmentMap], T]
) -> T:
    listed = list(nodes)
    return await _work_on(segments, lambda: question(FragmentMap.take(listed, save, segments)))


async def ask(fragment_map: FragmentMap, question: Callable[[FragmentMap], T]) -> T:
    return await _work_on(fragment_map.segments, lambda: question(fragment_map))


async def _work_on(segments: Sequence[Segment], work: Callable[[], T]) -> T:
    """Do large work on a thread. Format 1 can take most of a second, and the leader must keep answering standbys."""
    return work() if len(segments) <= _SEGMENTS_ON_THE_LOOP_MAX else await in_thread(work)


def _has_more(node: NodeState) -> bool:
    return node.up and node.node_report is not None and not node.node_report.page.is_last
