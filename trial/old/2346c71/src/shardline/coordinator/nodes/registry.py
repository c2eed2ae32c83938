"""The storage nodes, and what each holds.

Where fragments are is never recorded. The nodes are asked what has changed, twice a second, so an emptied disk or a
repair needs no bookkeeping, and the answer cannot disagree with the disks for long.

After a restart the nodes list their saves in pages, and the store serves meanwhile. Until a save `is_listed`, the
leader must not take it for lost or for safe. Code that cannot wait for that calls `learn`.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import count
from typing import TypeVar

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
from shardline.format.records import RUN_KEY_PREFIX, STORE_KEY, TERM_SHIFT, RecordCopy, SaveId
from shardline.format.segments import Segment
from shardline.limits import CONTROL_SECONDS, NODE_POLL_SECONDS, TRANSFER_SECONDS
from shardline.protocol.coordinator_api import NodeHeartbeat, NodeRow, NodeSet, Placement, Use
from shardline.protocol.messages import Done
from shardline.protocol.node_api import (
    DiskFault,
    DropRecordCopies,
    GetRecordCopies,
    NodeReport,
    Page,
    PollNode,
    PutRecordCopies,
    RecordCopies,
    in_batches,
)
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier, TaskScope, in_thread, wait_for_event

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
        self.claim = b""
        """Tells this leader's polls from another's."""
        self.term = 0
        """The number that this leader's term has, or will have."""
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
        self.record_copies: dict[str, RecordCopy] = {}
        self._removed: set[str] = set()
        self._is_uploading: dict[SaveId, bool] = {}
        """For each open save, True until the leader begins to `confirm` it."""
        self._polls_due: set[NodeState] = set()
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
            self.nodes[name] = node = NodeState(name, address, keys_maybe_lacking=set(self.record_copies))
            jobs = self._keep_surveying, self._keep_informed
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
                raise self.admission.refuse(name, announce.address, reason, has_record_copies=False)

    def remove_node(self, name: str) -> None:
        self._removed.add(name)
        for task in self.nodes.pop(name).tasks if name in self.nodes else ():
            task.cancel()

    def trust_tenures(self, nodes: Iterable[NodeState]) -> None:
        """Whoever else has polled these nodes so far was not our successor."""
        for node in nodes:
            if node.node_report:
                node.safe_tenure, node.is_undisturbed = node.node_report.tenure, True
        self.changed.fire()

    def set_open_saves(self, run: str, serials: Iterable[int]) -> None:
        others = {save: each for save, each in self._is_uploading.items() if save.run != run}
        saves = (SaveId(run, serial) for serial in serials)
        self._is_uploading = others | {save: self._is_uploading.get(save, True) for save in saves}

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

    def replicate(self, record_copy: RecordCopy) -> None:
        self.record_copies[record_copy.key] = record_copy
        for node in self.nodes.values():
            node.keys_maybe_lacking.add(record_copy.key)
            node.has_news.set()

    async def until_all_hold(self, record_copy: RecordCopy, seconds: float) -> None:
        def is_nobody_worth_waiting_for() -> bool:
            prompt = (node for node in self.up() if node.takes_record_copies and node.own_health.is_worth_waiting_for)
            return all(node.holds(record_copy) for node in prompt)

        await self.changed.until(is_nobody_worth_waiting_for, seconds)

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
        record_copy = self.record_copies.get(RUN_KEY_PREFIX + save.run)
        return record_copy is not None and record_copy.declares_dead(save.serial)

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

    def poll_soon(self) -> None:
        """Have a poll of each node begin after this call. Callers share one that has yet to begin."""
        for node in self.up():
            if not (node.is_hesitant or node in self._polls_due):
                self._polls_due.add(node)
                self._background.spawn(self.poll(node))

    async def confirm(self, save: SaveId, segments: Sequence[Segment]) -> bool:
        """Ask the nodes anew whether every segment would survive the loss of one of their domains.

        Nodes that are down are not waited for. A machine that is off refuses nothing, so each poll would time out.
        """
        self._is_uploading[save] = False
        polls = {self._background.spawn(self.poll(node, [save])): node for node in self.up()}
        pending = set(polls)
        while any(polls[job].up for job in pending):
            _, pending = await asyncio.wait(pending, timeout=_STRAGGLER_SECONDS)
            sound = ((job, node) for job, node in polls.items() if not (job.done() and job.exception()))
            answered = [node for job, node in sound if job.done() and node.up and node.name in self.nodes]
            if await consult(answered, save, segments, FragmentMap.tolerance) >= 1:
                return True
        return False

    async def poll(self, node: NodeState, wanted: Sequence[SaveId] = ()) -> None:
        async with node.surveying:
            self._polls_due.discard(node)
            process_id = node.process_id
            uploading = [save for save, is_so in self._is_uploading.items() if is_so and save not in wanted]
            confirming = [save for save, is_so in self._is_uploading.items() if not is_so and save not in wanted]
            saves = [*wanted, *confirming]
            request = PollNode(node.cursor, uploading, saves, self.is_store_busy, self.claim, node.versions_mark)
            try:
                asked = clock.now()
                node_report = await self._call_for_report(node, request)
                node.answer_seconds.append(clock.now() - asked)
                if await self.admission.await_first_call(node_report):
                    node_report = await self._call_for_report(node, request)
                await self._vet(node, node_report)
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

    async def _vet(self, node: NodeState, node_report: NodeReport) -> None:
        admission, origin = self.admission, node_report.origin
        admission.require_own_node(node_report)
        admission.count_vote(node.name, origin, STORE_KEY in node_report.record_versions)
        try:
            admission.check(node.name, node.address, origin)
        except RefusedError:
            if admission.may_start_over(node.name, node.address, origin):
                with contextlib.suppress(DiskError):  # it stays refused, and the next poll tries again
                    if admission.can_spare(await fetch_record_copies(self._client, node.named_address)):
                        await self._client.call(
                            node.named_address, DropRecordCopies(admission.unknown_terms(origin)), Done
                        )
            raise
        admission.accept(node.name, node.address)

    def _take_in(self, node: NodeState, node_report: NodeReport) -> None:
        if not node.up:
            log.info("%s is up, in failure domain %s", node.name, node_report.domain)
        if node.node_report and node.domain != node_report.domain:
            log.warning("%s has moved from failure domain %s to %s", node.name, node.domain, node_report.domain)
        if node.node_report and node.node_report.process_id != node_report.process_id and node.name in self.nodes:
            # The node has restarted. A call still waiting on its old process would delay new record copies for 30 s.
            node.tasks.pop().cancel()
            node.tasks.append(self._background.keep_running(partial(self._keep_informed, node)))
        if (fault := node_report.disk_fault) != node.disk_fault:
            log.warning("%s", fault.describe(node.name) if fault else f"The disk of {node.name} is well again")
        has_stored_term = node_report.record_versions.get(STORE_KEY, 0) >> TERM_SHIFT == self.term
        if not node.node_report or node.node_report.tenure != node_report.tenure:
            node.tenure_since = clock.now()
            if not (node.has_stored_term and has_stored_term):
                node.held_since = node.tenure_since
        node.has_stored_term = has_stored_term
        node.up, node.last_seen, node.node_report, node.disk_fault = True, clock.now(), node_report, fault
        node.takes_record_copies &= not node.has_hung  # don't wait for a call to the hung disk to time out
        node.domain = node_report.domain
        node.take_versions(node_report)
        node.is_undisturbed = node_report.tenure == node.safe_tenure
        node.calls_only_us = len(node_report.coordinators) == 1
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
            slept_at = clock.now()
            if self._is_large:  # vary the pause, or all answers would come together and delay other requests
                node.poll_seconds = _POLL_SECONDS_LARGE
                await asyncio.sleep(_POLL_SECONDS_LARGE * clock.random().uniform(0.75, 1.25))
            else:
                await asyncio.sleep(NODE_POLL_SECONDS)
            if clock.now() - slept_at > CONTROL_SECONDS:  # we were paused, and must not disturb a successor's nodes
                await asyncio.sleep(2 * NODE_POLL_SECONDS)  # meanwhile the catalog shows whether there is one

    async def _keep_informed(self, node: NodeState) -> None:
        while True:
            await wait_for_event(node.has_news, None)
            node.has_news.clear()
            # The store's record goes last, because the leader takes a node that has it to have caught up.
            candidates = filter(None, map(self.record_copies.get, sorted(node.keys_maybe_lacking)))
            lacking = sorted((each for each in candidates if not node.holds(each)), key=_is_store_copy)
            node.keys_maybe_lacking = {record_copy.key for record_copy in lacking}
            if not lacking:
                node.takes_record_copies, node.refused_versions = True, {}
            # A node with a term that we do not know shows that the catalog was lost, or that its disk is from a copy of
            # the store. We must not overwrite its record copies, which a recovery may need.
            if (
                not lacking
                or not (node.up and node.node_report)
                or self.admission.unknown_terms(node.node_report.origin)
            ):
                continue
            versions = {record_copy.key: record_copy.version for record_copy in lacking}
            run_keys = [key for key in self.record_copies if key != STORE_KEY] if STORE_KEY in versions else []
            try:
                await self._put_record_copies(node, lacking, run_keys)
            except ShardlineError as error:
                if node.takes_record_copies:
                    log.warning("%s did not take a record copy: %s", node.name, error)
                node.takes_record_copies, node.refused_versions = (
                    False,
                    versions if isinstance(error, DiskError) else {},
                )
            else:
                node.takes_record_copies, node.refused_versions = True, {}
                node.record_versions.update(versions)
                node.acknowledged_keys.update(versions)
            self.changed.fire()

    async def _put_record_copies(self, node: NodeState, record_copies: list[RecordCopy], run_keys: list[str]) -> None:
        async def put(batch: list[RecordCopy]) -> None:
            request = PutRecordCopies(batch, run_keys)
            await self._client.call(node.named_address, request, Done, silence_seconds=TRANSFER_SECONDS)

        batches = iter(in_batches(record_copies))
        try:
            for batch in batches:
                await put(batch)
        except DiskError:
            # A later record may declare saves dead, and so make room. The store's must still wait for all the others.
            for batch in batches:
                if untried := [each for each in batch if not (_is_store_copy(each) or node.has_refused(each))]:
                    with contextlib.suppress(DiskError):
                        await put(untried)
            raise


async def fetch_record_copies(client: Client, address: str) -> list[RecordCopy]:
    """Return all that the node held at one moment."""
    first = await client.call(address, GetRecordCopies(), RecordCopies)
    for batch in range(1, first.batches):
        reply = await client.call(address, GetRecordCopies(batch), RecordCopies)
        if reply.digest != first.digest:
            raise UnavailableError(f"the record copies of {address} changed while they were read")
        first.record_copies += reply.record_copies
    return first.record_copies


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


def _is_store_copy(record_copy: RecordCopy) -> bool:
    return record_copy.key == STORE_KEY
