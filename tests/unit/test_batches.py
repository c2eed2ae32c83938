"""A batch gives each host the answer that it would have had alone, and a status is abridged only when that is safe."""

import asyncio

import msgspec
import pytest

from shardline.agent.abridging import Abridger
from shardline.agent.group.batching import ask_together
from shardline.agent.group.pages import Shelves
from shardline.coordinator.batches import serve_each
from shardline.errors import AuthenticationError, NotFoundError
from shardline.format.manifest import Manifest
from shardline.format.records import Attempt, SaveId
from shardline.format.segments import Segment
from shardline.limits import MIB, SECTION_BYTES
from shardline.protocol import coordinator_api as api
from shardline.protocol.combiner_api import PassOn
from shardline.protocol.group_api import Batch
from shardline.protocol.restore_api import (
    AwaitWatermark,
    GetPages,
    Locate,
    Pages,
    Placement,
    Placements,
    Progress,
    Watermark,
)
from shardline.protocol.scope import Scope
from shardline.rpc.auth.permission import require_permission
from shardline.rpc.client import Client

LAUNCH = api.LaunchId("run", "launch")
ATTEMPT = Attempt(1, 0, is_snapshot=True)
MANIFEST = Manifest([Segment(number, 3 * SECTION_BYTES, 1, 1) for number in range(6)], None)


class Leader:
    """Its assignment is the request's digest, so many times over."""

    client = Client("")

    def __init__(self, times=1):
        self.times, self.heard = times, []

    async def call(self, request, reply_type, held_seconds=0):
        self.heard.append(request)
        if isinstance(request, GetPages):
            return Pages([b"page %d" % each for each in request.numbers])
        if isinstance(request, Progress | AwaitWatermark):
            return Watermark(5)
        if isinstance(request, Locate):
            if request.save.serial != 1:
                raise NotFoundError("no such save")
            rows = MANIFEST.segments_with(request.sections)
            return Placements([Placement(MANIFEST.segments[row], []) for row in rows], [3 * row for row in rows])
        return await serve_each(request.requests, self.serve)

    async def serve(self, request):
        if not request.layout_digest:
            raise NotFoundError("no such layout")
        return api.UploadAssignmentReply(request.layout_digest * self.times, b"", 0)

    def ask(self, digests):
        requests = [api.GetUploadAssignment(LAUNCH, b"", each) for each in digests]
        replies = [each.reply for each in asyncio.run(ask_together(self, requests, 0))]
        return [msgspec.msgpack.decode(each)["uploads"] if isinstance(each, bytes) else each.kind for each in replies]


def test_equal_requests_are_sent_once_and_one_that_fails_spoils_no_other():
    assert (leader := Leader()).ask([b"a", b"", b"b", b"a"]) == [b"a", "NotFoundError", b"b", b"a"]
    assert [len(each.requests) for each in leader.heard] == [3]


@pytest.mark.parametrize(
    ("size", "times", "batches"), [(MIB // 3, 1, [2, 2]), (2 * MIB, 1, [1] * 4), (1, 9 * MIB, [4, 2])]
)
def test_large_requests_or_replies_take_several_batches(size, times, batches):
    digests = [bytes([each]) * size for each in range(4)]
    assert (leader := Leader(times)).ask(digests) == [each * times for each in digests]
    assert [len(each.requests) for each in leader.heard] == batches


def test_each_page_is_fetched_once_for_the_hosts_of_one_session():
    async def nobody():
        return [""]

    async def ask(numbers, session=1):
        return msgspec.msgpack.decode(await shelves.answer(GetPages(SaveId("run", 1), numbers), session)).pop("pages")

    async def ask_all():
        return [await ask([3, 1]), await ask([1, 2]), await ask([]), await ask([1], session=2)]

    shelves = Shelves(LAUNCH, leader := Leader(), lambda: "here", nobody)
    assert asyncio.run(ask_all()) == [[b"page 3", b"page 1"], [b"page 1", b"page 2"], [], [b"page 1"]]
    assert [each.numbers for each in leader.heard] == [[1, 3], [2], [1]]


def test_a_group_reports_its_progress_and_awaits_the_watermark_in_one_request_each():
    restore, leader = api.RestoreId(LAUNCH, 0, 3), Leader()
    reports = [Progress(restore, {0: 5, 1: 5}), Progress(restore, {2: 9})]
    for requests in reports, [AwaitWatermark(restore, 8, 1), AwaitWatermark(restore, 6, 1)]:
        answers = asyncio.run(ask_together(leader, requests, 0))
        assert [msgspec.msgpack.decode(each.reply, type=Watermark) for each in answers] == [Watermark(5)] * 2
    assert leader.heard == [Progress(restore, {0: 5, 1: 5, 2: 9}), AwaitWatermark(restore, 6, 1)]


def test_each_segment_is_located_once():
    wanted = [(0, 1), (2, 4), (16, 17)], [(1, 3)], [(5, 6), (12, 18)], []
    requests = [Locate(SaveId("run", 1), sections) for sections in wanted]
    *answers, refused = asyncio.run(ask_together(leader := Leader(), [*requests, Locate(SaveId("run", 2), [])], 0))
    assert [each.sections for each in leader.heard] == [[(0, 4), (5, 6), (12, 18)], []]
    located = [msgspec.msgpack.decode(each.reply, type=Placements) for each in answers]
    assert [each.first_sections for each in located] == [[0, 3, 15], [0], [3, 12, 15], []]
    assert located == [asyncio.run(leader.call(each, Placements)) for each in requests]
    assert refused.reply.kind == "NotFoundError"


@pytest.mark.parametrize("wrap", [lambda each: Batch([each]), lambda each: PassOn(each.launch, 1, "", each)])
def test_a_token_that_only_reads_gains_nothing_by_a_combiner(wrap):
    scope = Scope(reads=("run",))
    launch = api.LaunchId("run", scope.own_launch("run", "launch"))
    require_permission(scope, wrap(api.HostStatus(launch, 0, [api.LaunchMember(1, 0, 1, read_only=True)])))
    with pytest.raises(AuthenticationError):
        require_permission(scope, wrap(api.HostStatus(launch, 0, [api.LaunchMember(1, 0, 1, read_only=False)])))


def status(outcome="held", left=False, **save):
    whole = api.HostSave(ATTEMPT, [0], 9, 0, [()], status=api.SnapshotStatus(ATTEMPT, 1, outcome), **save)
    return api.HostStatus(LAUNCH, 1, [api.LaunchMember(1, 0, 1, False, epoch=1, left=left)], [whole])


def view(session=7, outcome="held", fenced=""):
    snapshots = [api.SnapshotStatus(ATTEMPT, 1, outcome)]
    return api.LaunchView(session, 1, True, fenced, None, api.NodeSet({}, 0), [], 0, [], False, snapshots)


@pytest.mark.parametrize(
    ("reply", "second", "seen", "members_and_saves"),
    [
        ({}, status(), view(), (0, 0)),
        ({}, status(seal=5), view(), (0, 1)),
        ({}, status(), view(outcome=None), (0, 1)),
        ({}, status(left=True), view(), (1, 1)),
        ({}, status(), view(session=8), (1, 1)),
        ({}, status(), view(fenced="fenced"), (1, 1)),
        ({"wants_whole": True}, status(), view(), (1, 1)),
        ({"unknown_layouts": [b"a"]}, status(), view(), (1, 1)),
        (None, status(), view(), (1, 1)),
    ],
)
def test_a_status_lacks_only_what_this_leader_has_acknowledged(reply, second, seen, members_and_saves):
    abridger = Abridger()
    assert abridger.abridge(status(), view()) == status()
    if reply is not None:
        abridger.hear(api.HostStatusReply(7, 1, **reply))
    sent = abridger.abridge(second, seen)
    assert (len(sent.members), len(sent.saves)) == members_and_saves
