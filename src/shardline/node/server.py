"""The storage node's process."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import Iterable, Iterator
from pathlib import Path

from shardline.errors import (
    AuthenticationError,
    DiskError,
    InvalidInputError,
    RefusedError,
    ShardlineError,
    UnavailableError,
)
from shardline.format.segments import RECORDS_BYTES_MAX, Blocks
from shardline.limits import NODE_HEARTBEAT_SECONDS_MAX, TRANSFER_SECONDS
from shardline.native.direct_io import ALIGNMENT, round_up
from shardline.node import rebuild
from shardline.node.admission import AdmissionControl
from shardline.node.disk import Disk, PartialFragment
from shardline.node.disk_health import DiskMonitor
from shardline.node.drop_ticket import DropTicket
from shardline.node.filesystem import FileSystem
from shardline.node.index import PAGE_SAVES
from shardline.node.scrub import Scrub
from shardline.protocol import node_api as api
from shardline.protocol.election_api import NodeHeartbeat, NodeHeartbeatReply
from shardline.protocol.messages import Done, Message
from shardline.protocol.restore_api import Placement
from shardline.rpc.client import Client
from shardline.rpc.config import parse_store
from shardline.rpc.connection import Connection
from shardline.rpc.metrics import Metric
from shardline.rpc.server import sending_keepalives, serve
from shardline.runtime import clock
from shardline.runtime.buffers import Buffers
from shardline.runtime.tasks import in_thread, wait_for_event

log = logging.getLogger(__name__)

JobRequest = api.PutFragment | api.GetRecords | api.Inspect | api.Ping
_RecordRequest = (
    api.GetOrigin | api.ListRecords | api.GetRecordCopies | api.TakeTerm | api.SetRecordAside | api.PutRecordCopies
)
_DeletionRequest = api.DeleteDead | api.DropOrphans | api.DropDuplicates | api.CancelDrops
Request = JobRequest | _RecordRequest | _DeletionRequest | api.Rebuild | api.PollNode

_PUTS_AT_ONCE, _GETS_AT_ONCE = 64, 64
_STREAM_IDLE_SECONDS = 600.0
"""The longest wait between two sections. The writer may be queued at another node, or may have lost power."""
_HEARTBEAT_SECONDS = 0.5
_ANNOUNCEMENTS_PER_SECOND = 256
"""The rate of heartbeats that all nodes together aim for, once the leader knows them."""
_SWEEP_SECONDS = 2.0
_RECORD_SCRUB_SECONDS = 3.0
_PROBE_SECONDS_WELL, _PROBE_SECONDS_SICK = 10, 1


class Node:
    def __init__(
        self,
        name: str,
        folder: Path,
        token: str,
        *,
        domain: str = "",
        files: FileSystem | None = None,
        page_saves: int = PAGE_SAVES,
    ) -> None:
        self._name = name
        self._domain = domain or name
        self._address = ""
        self._coordinators: list[str] = []
        self._process_id = clock.new_id()
        self._token = token
        self._client = Client(token)
        self._heartbeat_client = Client(token)
        """Its connections stay open. In a large store the other's would be closed between two heartbeats."""
        self._disk = Disk(folder, files, page_saves)
        self._monitor = DiskMonitor()
        self._rebuilder = rebuild.Rebuilder(self._client, self._disk, self._monitor)
        self._usage = self._disk.usage()
        """As last measured. Asking the disk from the event loop could hang the whole node."""
        self._read_buffers = Buffers(_GETS_AT_ONCE, round_up(RECORDS_BYTES_MAX))
        self._inbound = AdmissionControl(
            Buffers(_PUTS_AT_ONCE, round_up(RECORDS_BYTES_MAX)), lambda: self._monitor.is_stuck("write")
        )
        self._outbound = AdmissionControl(self._read_buffers, lambda: self._monitor.is_stuck("read"))
        self._traffic = api.Traffic()
        self._dropping: set[api.Fragment] = set()
        self._drop_ticket = DropTicket(self._process_id)
        self._has_served = False
        self._has_trash = asyncio.Event()

    async def run(self, listener: socket.socket, address: str, store: str) -> None:
        self._address = address
        self._coordinators = coordinators = parse_store(store)
        announcements = (self._send_heartbeats(coordinator, coordinators, address) for coordinator in coordinators)
        serving = serve(listener, self._token, Request, self._handle, JobRequest, role="node", name=self._name)
        chores = self._sweep(), self._scrub(), self._scrub_records(), self._monitor.run(), self._probe()
        await asyncio.gather(serving, *chores, *announcements)

    def metrics(self) -> Iterator[Metric]:
        traffic, usage = self._traffic, self._usage
        yield Metric("node_free_bytes", "On the node's file system.", usage.free)
        yield Metric("node_size_bytes", "Of the node's file system.", usage.total)
        yield Metric("node_requests_total", "Puts and gets of fragments.", traffic.data_requests)
        yield Metric("node_received_bytes_total", "Of fragments.", traffic.bytes_in)
        yield Metric("node_sent_bytes_total", "Of fragments.", traffic.bytes_out)
        yield Metric("node_damaged_fragments", "Found rotten, and not yet rewritten.", self._disk.count_damaged())
        yield Metric("node_disk_wait_seconds", "Of the oldest call that is under way.", self._monitor.longest_wait())

    async def _handle(self, request: Request, connection: Connection) -> Message | None:
        if isinstance(request, _RecordRequest):
            return await self._handle_records(request)
        match request:
            case api.PutFragment(fragment, write_key):
                if not connection.is_operator and api.segment_id_for(fragment.save, write_key) != fragment.segment.id:
                    raise AuthenticationError("A job can add a fragment only to a segment that it is writing itself.")
                await self._put(fragment, connection, request.is_urgent)
            case api.GetRecords(fragment, blocks):
                await self._get(fragment, blocks, connection)
                return None
            case api.Inspect(fragment, section):
                if request.is_for_a_drop:
                    self._require_not_dropping(fragment)
                    self._disk.require_durable(fragment)
                sections = range(fragment.segment.sections) if section is None else [section]
                task = asyncio.current_task()
                async with sending_keepalives(connection, is_stuck=lambda: self._monitor.is_stuck("read", task)):
                    is_intact = await self._inspect(fragment, sections)
                    is_gone = not is_intact and await self._monitor.call("read", self._disk.lacks, fragment)
                    return api.Inspected(is_intact, is_gone)
            case api.Rebuild(fragment, holders, term):
                self._disk.records.require_term(term)
                self._monitor.require("write")
                self._require_not_dropping(fragment)  # a deletion that waits for the disk would take the new file
                async with sending_keepalives(connection, is_stuck=self._monitor.has_stuck_write):
                    await self._monitor.call("write", self._disk.require_sound_path, fragment)
                    with self._writing_partial(fragment, is_from_job=False) as partial:
                        await self._rebuilder.rebuild(partial, Placement(fragment.segment, holders), request.is_urgent)
            case api.DeleteDead(term, runs):
                await self._monitor.call("write", self._disk.delete_dead, term, runs)
                self._has_trash.set()
            case api.DropOrphans():
                await self._monitor.call("write", self._disk.drop_orphans, request)
            case api.DropDuplicates():
                async with sending_keepalives(connection, is_stuck=self._monitor.has_stuck_write):
                    await self._drop_duplicates(request)
            case api.CancelDrops():
                self._drop_ticket.cancel()
            case api.Ping(padding) if padding:
                await connection.send(Done(), memoryview(padding))
                return None
            case api.PollNode():
                self._rebuilder.throttle.set_busy(request.is_store_busy)
                return await self._poll(request)
        return Done()

    async def _handle_records(self, request: _RecordRequest) -> Message:
        records = self._disk.records
        match request:
            case api.GetOrigin():
                return api.OriginReply(records.origin())
            case api.ListRecords():
                return records.listing()
            case api.GetRecordCopies(batch):
                return api.batch_of(list(records.copies.values()), batch)
            case api.TakeTerm(lead, former_ids):
                return await self._monitor.call("write", records.take_term, lead, former_ids)
            case api.SetRecordAside(lead, key, stamp, is_replaced):
                await self._monitor.call("write", records.set_aside, lead, key, stamp, is_replaced)
            case api.PutRecordCopies(lead, record_copies):
                for record_copy in record_copies:
                    await self._monitor.call("write", records.keep, lead, record_copy)
        return Done()

    async def _put(self, fragment: api.Fragment, connection: Connection, is_urgent: bool) -> None:
        """Each section takes its own permit, so a stream that waits for other nodes blocks nobody here."""
        if fragment.index >= fragment.segment.width:
            raise InvalidInputError("A fragment does not fit its segment.")
        self._traffic.data_requests += 1
        with self._writing_partial(fragment, is_from_job=not connection.is_operator) as partial:
            await self._take_section(partial, connection, is_urgent)
            while partial.next_blocks:
                if not await connection.has_more_payload(_STREAM_IDLE_SECONDS):
                    return await self._monitor.call("write", self._disk.finish, partial)
                await self._take_section(partial, connection, is_urgent)
        return None

    async def _take_section(self, partial: PartialFragment, connection: Connection, is_urgent: bool) -> None:
        self._monitor.require("write")
        size = partial.fragment.segment.records_size(partial.next_blocks)
        async with self._inbound.enter(connection, is_urgent, size) as (buffer, release_permit):
            arriving = partial.expect(records := buffer[partial.size % ALIGNMENT :][:size])
            await connection.fetch_payload(records, arriving.advance)
            release_permit(size)
            self._traffic.bytes_in += size
            await self._monitor.call("write", self._disk.append, partial, records, arriving)

    @contextlib.contextmanager
    def _writing_partial(self, fragment: api.Fragment, is_from_job: bool) -> Iterator[PartialFragment]:
        partial = PartialFragment(fragment, is_from_job)
        try:
            yield partial
        except BaseException:
            partial.is_abandoned = True
            self._has_trash.set()
            raise

    async def _get(self, fragment: api.Fragment, blocks: Blocks, connection: Connection) -> None:
        if not fragment.segment.has(blocks):
            raise InvalidInputError("The segment has no such extent.")
        self._monitor.require("read")
        self._traffic.data_requests += 1
        size = fragment.segment.records_size(blocks)
        async with self._outbound.enter(connection, disk_bytes=size) as (buffer, release_permit):
            records = await self._monitor.call("read", self._disk.read_records, fragment, blocks, buffer)
            await connection.send(Done(), *records)
            self._traffic.bytes_out += size
            await connection.until_delivered(lambda: self._outbound.is_link_scarce)
            release_permit(size)

    async def _inspect(self, fragment: api.Fragment, sections: Iterable[int]) -> bool:
        for section in sections:
            if section >= fragment.segment.sections:
                raise InvalidInputError("The segment has no such section.")
            self._monitor.require("read")
            async with self._read_buffers.borrow() as buffer:
                if not await self._monitor.call("read", self._disk.inspect, fragment, section, buffer):
                    return False
        return True

    async def _drop_duplicates(self, request: api.DropDuplicates) -> None:
        """Delete a duplicate fragment, but never the last copy, however late the request comes and whoever else leads.

        A node marks its copy before it asks the other node, and vouches for no copy that it has marked. So of two nodes
        that are each asked to rely on the other, at least one is refused.
        """
        self._require_not_dropping(fragment := request.fragment)
        self._dropping.add(fragment)
        try:
            inspect = api.Inspect(fragment, is_for_a_drop=True)
            other_copy = await self._client.call(
                request.other_copy, inspect, api.Inspected, silence_seconds=TRANSFER_SECONDS
            )
            if not other_copy.is_intact:
                raise RefusedError("A node keeps its copy of a fragment, since the other is damaged or gone.")
            await self._monitor.call("write", self._disk.drop_duplicates, request, self._drop_ticket)
        finally:
            self._dropping.remove(fragment)

    def _require_not_dropping(self, fragment: api.Fragment) -> None:
        if fragment in self._dropping:
            raise RefusedError("A node is already about to delete its copy of the fragment.")

    async def _scrub(self) -> None:
        await Scrub(self._disk, self._traffic, self._inspect).run()

    async def _scrub_records(self) -> None:
        while True:
            for path in self._disk.records.files():
                await asyncio.sleep(_RECORD_SCRUB_SECONDS)
                with contextlib.suppress(ShardlineError):
                    await in_thread(self._disk.records.mend, path)

    async def _probe(self) -> None:
        """Find a sick disk before the next save does, and find out when it is well again."""
        while True:
            for _ in range(_PROBE_SECONDS_WELL // _PROBE_SECONDS_SICK):
                await asyncio.sleep(_PROBE_SECONDS_SICK)
                if self._monitor.fault():
                    break
            with contextlib.suppress(ShardlineError):
                await self._monitor.probe(self._disk.probe)

    async def _poll(self, poll: api.PollNode) -> api.NodeReport:
        """Raise `DiskError` if the disk is unreadable, so that the leader counts on none of its fragments."""
        if (fault := self._monitor.fault()) and fault.kind == "unreadable":
            raise DiskError(fault.detail)
        try:
            node_report = await self._monitor.call("listing", self._node_report, poll)
        except OSError as error:
            raise DiskError(f"cannot be listed ({error.strerror})") from error
        node_report.disk_fault = self._monitor.fault()
        return node_report

    def _node_report(self, poll: api.PollNode) -> api.NodeReport:
        disk = self._disk
        disk.records.check_files()
        page = disk.page(poll.cursor, poll.uploading, poll.wanted)
        self._usage = usage = disk.usage()
        return api.NodeReport(
            self._name,
            disk.records.origin(),
            page,
            self._traffic,
            usage.free,
            usage.total,
            self._domain,
            self._address,
            self._process_id,
            unissued_bytes=disk.unissued_bytes(),
            coordinators=self._coordinators,
            set_aside=disk.records.all_set_aside(),
            drop_ticket=self._drop_ticket.number,
        )

    async def _send_heartbeats(self, coordinator: str, coordinators: list[str], address: str) -> None:
        """Send heartbeats even after the leader has answered, since one that has lost its catalog knows of no nodes."""
        said = ""
        while True:
            pause = _HEARTBEAT_SECONDS
            try:
                origin = self._disk.records.origin()
                request = NodeHeartbeat(self._name, address, origin, coordinators, self._domain, self._process_id)
                reply = await self._heartbeat_client.call(coordinator, request, NodeHeartbeatReply)
            except ShardlineError as error:  # a standby is unavailable too, and that is no trouble
                level, news = logging.INFO if isinstance(error, UnavailableError) else logging.WARNING, str(error)
            else:
                level, news = logging.INFO, f"{coordinator} leads, and has heard of {self._name} at {address}"
                pause = min(max(pause, reply.nodes / _ANNOUNCEMENTS_PER_SECOND), NODE_HEARTBEAT_SECONDS_MAX)
                self._has_served |= reply.is_drained is False
                if reply.is_drained:
                    return await self._retire(reply.was_down)
            if news != said:
                log.log(level, "%s", said := news)
            await asyncio.sleep(pause)

    async def _retire(self, was_down: bool) -> None:
        # A process that has never served may have another node's disk, under a name that was drained.
        if self._has_served and not was_down and (unissued := await in_thread(self._disk.discard_all)):
            log.warning("The folders of %d saves that this store has never issued stay on the disk.", len(unissued))
        log.warning("%s is drained. Stop it, or start it again with another --name.", self._name)

    async def _sweep(self) -> None:
        while True:
            self._has_trash.clear()
            with contextlib.suppress(OSError):
                await in_thread(self._disk.sweep)
            self._client.close_unused(rebuild.IDLE_SECONDS)
            await wait_for_event(self._has_trash, _SWEEP_SECONDS)
