"""Whether a run token allows a request. Leaders, nodes and agents all ask this, before they look at it.

Every run that a request names counts, however deep, since a server may act on any of them with its own wider token.
A request takes the right to write unless it is listed here, and one that names no run is refused unless it is.
"""

from collections.abc import Iterator, Sequence
from functools import cache

import msgspec

from shardline.errors import AuthenticationError
from shardline.format.records import SaveId
from shardline.protocol import (
    combiner_api,
    copy_api,
    election_api,
    group_api,
    node_api,
    operator_api,
    peer_api,
    query_api,
    restore_api,
    summaries,
)
from shardline.protocol import coordinator_api as api
from shardline.protocol.messages import Message
from shardline.protocol.scope import Scope

_OF_NO_RUN = (
    election_api.WhichStore | election_api.Heartbeat | election_api.Relay | query_api.ListCheckpoints | node_api.Ping
)
"""The coordinator checks what a `Relay` carries, and filters the answer to `ListCheckpoints`."""
_LISTINGS = query_api.ListSteps | query_api.ListHeld | query_api.Find | query_api.GetTrace | operator_api.AwaitRescue
_OF_MANIFESTS = (
    restore_api.GetManifestHeader
    | restore_api.GetPages
    | restore_api.Locate
    | query_api.Describe
    | copy_api.LocateManifest
)
_OF_SHARING = restore_api.Demand | restore_api.GetOwners | restore_api.Progress | restore_api.AwaitWatermark
_OF_RESTORES = api.Watch | _OF_SHARING | api.PutTrace
_OF_BYTES = node_api.GetRecords | node_api.Inspect | peer_api.GetBlocks | peer_api.IsWarm
_OF_GROUPS = group_api.Batch | group_api.FindCombiner | summaries.Watches | combiner_api.Request
_READS = _OF_GROUPS | _LISTINGS | _OF_MANIFESTS | _OF_RESTORES | _OF_BYTES


def require_permission(scope: Scope | None, request: Message) -> None:
    if scope is None or isinstance(request, _OF_NO_RUN):
        return
    for carried in _carried_by(request):
        require_permission(scope, carried)
    if not (named := list(_named_in(request))):
        raise AuthenticationError("This takes a token for all runs.")
    if isinstance(request, api.StartFrom):
        scope.require(request.parent.run, writes=False)
    for run, launch in named:
        scope.require(run, writes=not _only_reads(request))
        if launch is not None and scope.own_launch(run, launch) != launch:
            raise AuthenticationError(
                f"This token may only read run {run!r}, and launch {launch!r} is another token's."
            )


def visible(scope: Scope | None, reply: Message) -> Message:
    if scope is None or not isinstance(reply, query_api.Checkpoints):
        return reply
    listed = [each for each in reply.checkpoints if scope.may_read(each.run)]
    for each in listed:
        each.branches = list(filter(scope.may_read, each.branches))
    return query_api.Checkpoints(listed)


def _carried_by(request: Message) -> Sequence[Message]:
    if isinstance(request, combiner_api.PassOn):
        return [request.request]
    return request.requests if isinstance(request, group_api.Batch) else []


def _only_reads(request: Message) -> bool:
    if isinstance(request, api.HostStatus):
        writes = request.saves or request.refusals or request.past or request.rewinds or request.has_archive
        return not writes and all(each.read_only for each in request.members)
    if isinstance(request, summaries.Summary):
        return not request.saves
    if isinstance(request, copy_api.GetHistory):
        return not request.will_write
    return isinstance(request, _READS)


def _named_in(value: object) -> Iterator[tuple[str, str | None]]:
    """Yield each run, with the launch if it names one."""
    if isinstance(value, msgspec.Struct):
        if isinstance(value, Message | SaveId | api.LaunchId) and (run := getattr(value, "run", None)) is not None:
            yield run, value.token if isinstance(value, api.LaunchId) else None
        for name in _fields_with_runs(type(value)):
            yield from _named_in(getattr(value, name))
    elif isinstance(value, list | tuple | set | dict):
        for each in value.items() if isinstance(value, dict) else value:
            yield from _named_in(each)


@cache
def _fields_with_runs(kind: type[msgspec.Struct]) -> list[str]:
    return [each.name for each in msgspec.structs.fields(kind) if _has_run(msgspec.inspect.type_info(each.type))]


def _has_run(info: object) -> bool:
    if isinstance(info, msgspec.inspect.Field) and info.name == "run":
        return True
    parts = msgspec.structs.astuple(info) if isinstance(info, msgspec.Struct) else info
    return isinstance(parts, tuple) and any(map(_has_run, parts))
