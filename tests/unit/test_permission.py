"""What a run token may ask, for every request that a job may make."""

from typing import get_args

import msgspec
import pytest
from intruder import REQUESTS, example_of

from shardline.coordinator.handlers import JobRequest
from shardline.errors import AuthenticationError
from shardline.format.records import SaveId
from shardline.protocol.archive_api import BeginRound, Round
from shardline.protocol.coordinator_api import HostStatus, LaunchId, LaunchMember, NodeSet
from shardline.protocol.node_api import GetRecords, Inspect, PutFragment
from shardline.protocol.query_api import ListCheckpoints
from shardline.protocol.scope import Scope
from shardline.rpc.auth.permission import require_permission
from shardline.rpc.auth.run_tokens import check_credential, credential, run_token

KINDS = {*get_args(JobRequest), *REQUESTS["agent"], GetRecords, Inspect, PutFragment} - {ListCheckpoints}
READER = Scope(reads=("example",))


def allows(scope, request):
    try:
        require_permission(scope, request)
    except AuthenticationError:
        return False
    return True


def allowed(scope):
    return {kind.__name__ for kind in KINDS if allows(scope, example_of(kind))}


def test_every_request_is_allowed_for_its_own_run_alone():
    assert allowed(Scope(("ex*",))) == {kind.__name__ for kind in KINDS}
    assert allowed(Scope(("Example", "exam", "example-*"))) == set()
    assert allowed(READER) == {
        "ListSteps", "ListHeld", "Find", "GetTrace", "AwaitRescue", "GetHistory", "GetManifestHeader", "GetPages",
        "Locate", "Describe", "LocateManifest", "GetRecords", "Inspect", "GetBlocks", "IsWarm",
    }  # fmt: skip


def test_a_reader_speaks_only_for_its_own_read_only_launches():
    def status(name, read_only=True, **more):
        return HostStatus(LaunchId("example", name), 0, [LaunchMember(1, 0, 1, read_only)], **more)

    own, anothers = (scope.own_launch("example", "eval") for scope in (READER, Scope(reads=("*",))))
    assert allows(READER, status(own))
    for request in status("eval"), status(anothers), status(own, read_only=False), status(own, rewinds={0}):
        assert not allows(READER, request)


def test_a_run_that_is_named_deep_in_a_request_counts():
    def request(source):
        return BeginRound(
            LaunchId("ours", "a"), 1, Round(1, "", SaveId(source, 1), SaveId("ours", 1)), {}, NodeSet({}, 0)
        )

    assert [allows(Scope(("ours",)), request(source)) for source in ("ours", "theirs")] == [True, False]


def test_a_credential_holds_for_one_scope_one_handshake_and_one_store():
    shown, server = credential(run_token("operator", READER), b"handshake"), run_token("operator", Scope(("other",)))
    assert check_credential(shown, b"handshake", server) == READER
    for wrong in [
        (msgspec.structs.replace(shown, scope=Scope(("*",))), b"handshake", server),
        (msgspec.structs.replace(shown, proof=credential(server, b"handshake").proof), b"handshake", server),
        (shown, b"another handshake", server),
        (shown, b"handshake", "another operator"),
    ]:
        with pytest.raises(ConnectionRefusedError):
            check_credential(*wrong)
