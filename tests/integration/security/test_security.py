"""Who may do what: the two tokens, other users of a host, and what is listening."""

import contextlib
import inspect
import json
import os
import secrets
import socket
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import pytest
from commands import shardline
from harness import PATIENCE, Cluster, eventually
from intruder import (
    REQUESTS,
    authenticated,
    call,
    everything_from,
    example_of,
    listeners,
    server_of,
)
from proxy import Proxy, before_nodes, tap
from secured import GREETING_BYTES, PROOF_BYTES, Secured, frame

from shardline import AuthenticationError
from shardline.cli.coordinator import coordinator
from shardline.cli.node import node
from shardline.format.records import SaveId
from shardline.format.segments import Segment, encode, spans_of
from shardline.format.store import RecordCopy
from shardline.protocol.agent_api import GetTraffic
from shardline.protocol.messages import Done
from shardline.protocol.node_api import Fragment, PutFragment, segment_id_for
from shardline.rpc.auth import handshake
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.host_channel import agent_address, unix_socket

FOR_JOBS = {
    "coordinator": {
        "HostStatus", "Watch", "GetUploadAssignment", "Demand", "GetPages", "Locate", "ListSteps", "Find",
        "ListCheckpoints", "WhichStore", "PutTrace", "GetTrace", "Describe", "GetManifestHeader", "GetOwners",
        "Heartbeat", "Relay", "Progress", "AwaitRescue", "ListHeld", "KeepStep", "StartFrom", "Batch", "FindCombiner",
        "CheckImport", "FindRelay", "Watches", "Summary", "AwaitWatermark",
        # A job with an archive copies its own checkpoints.
        "GetHistory", "LocateManifest", "OpenCopy", "CommitCopy", "NoteCopy",
        "AskEarlier", "BeginRound", "FollowRound", "NoteOffer", "ReportArchive", "ReportEarlier", "TakeShare",
    },
    "node": {"PutFragment", "GetRecords", "Inspect", "Ping"},
    "agent": {
        "GetBlocks", "IsWarm", "BeginMirror", "PutMirror", "AskHolding", "PassOn", "WhoCombines", "AskTheLeader",
        "LendPages", "Invite", "PutSegment", "GetPiece",
    },
}  # fmt: skip
NOBODY = 65534

every_request = pytest.mark.parametrize(
    ("role", "kind"),
    [pytest.param(role, kind, id=f"{role}-{kind.__name__}") for role, kinds in REQUESTS.items() for kind in kinds],
)


@pytest.fixture
def run(healthy: Cluster) -> Iterator[str]:
    """A run with one checkpoint, whose agents are up."""
    with healthy.launch(name := secrets.token_hex(8), 2) as job:
        job.commit(1)
        yield name


@every_request
def test_nothing_is_served_without_the_right_token(healthy: Cluster, run: str, role: str, kind: Any) -> None:
    _, port = server_of(healthy, role)
    request = example_of(kind)
    for wrong in ("wrong", job_token("wrong")):
        with pytest.raises(AuthenticationError, match="another token"):
            call(port, wrong, request, Done)
    # A stranger need not be as polite as our client, which stops when the server's proof fails.
    for instead_of_proof in (b"", bytes(1 + PROOF_BYTES)):
        with socket.create_connection(("127.0.0.1", port), PATIENCE) as sock:
            sock.recv(GREETING_BYTES, socket.MSG_WAITALL)
            stranger = Secured.after_greeting(sock, is_server=False)
            stranger.sendall(instead_of_proof + frame(msgspec.msgpack.encode(request)))
            assert everything_from(stranger) in (b"", bytes(PROOF_BYTES))


@every_request
def test_a_job_may_ask_only_what_is_listed(healthy: Cluster, run: str, role: str, kind: Any) -> None:
    with authenticated(server_of(healthy, role)[1], job_token(healthy.token)) as sock:
        sock.sendall(frame(msgspec.msgpack.encode(example_of(kind))))
        reply = sock.recv(1 << 16)
    assert reply
    assert (b"operator's token" not in reply) == (kind.__name__ in FOR_JOBS[role])


def test_a_job_cannot_claim_to_be_the_operator(healthy: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(handshake, "is_job_token", lambda _: False)
    with pytest.raises(AuthenticationError), authenticated(server_of(healthy, "node")[1], job_token(healthy.token)):
        pass


def test_a_proof_cannot_be_replayed(healthy: Cluster) -> None:
    address = "127.0.0.1", server_of(healthy, "node")[1]
    with socket.create_connection(address) as first, socket.create_connection(address) as second:
        (greeting,) = {sock.recv(GREETING_BYTES, socket.MSG_WAITALL) for sock in (first, second)}
        ends = [Secured.after_greeting(sock, is_server=False) for sock in (first, second)]
        for end in ends:
            end.sendall(b"\0" + handshake._prove(healthy.token, b"client", greeting + b"\0" + ends[0].binding))
        assert any(everything_from(ends[0]))
        assert everything_from(ends[1]) == bytes(PROOF_BYTES)


def test_the_job_token_is_enough_to_train_and_no_more(healthy: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    printed = subprocess.check_output([sys.executable, "-m", "shardline", "token"], text=True).strip()
    assert printed == json.loads(healthy.local.cluster_file.read_text())["job_token"] != healthy.token
    monkeypatch.setenv("SHARDLINE_TOKEN", printed)
    with healthy.launch(run := secrets.token_hex(8), 2, site="job") as job:
        job.commit(1)
    healthy.assert_restores(run, 1)
    assert run in shardline(healthy, "ls", "--json")
    assert "int32" in shardline(healthy, "show", run)
    for words in (["status"], ["verify", run], ["rm", run, "1"], ["keep", run, "1"], ["drain", "node-0"], ["recover"]):
        assert "operator's token" in shardline(healthy, *words, exits=4)
    assert "operator's token" in shardline(healthy, "maintenance", "domain-0", "--for", "1m", exits=4)


@pytest.mark.parametrize("role", ["node", "coordinator"])
def test_a_server_does_not_start_on_a_job_token(healthy: Cluster, role: str) -> None:
    env = os.environ | {"SHARDLINE_TOKEN": job_token(healthy.token)}
    done = subprocess.run(healthy.processes(role)[0].argv, env=env, capture_output=True, timeout=PATIENCE)
    assert done.returncode and b"needs the operator's" in done.stderr


def test_a_job_can_neither_replace_nor_add_to_what_is_committed(healthy: Cluster, run: str) -> None:
    zeros = bytes(1000)

    def put(save: SaveId, index: int) -> None:
        segment = Segment(segment_id_for(save, 7), len(zeros), 4, 2)
        forged = [memoryview(bytearray(segment.fragment_size)) for _ in range(segment.width)]
        encode(segment, spans_of(zeros), forged)
        request = PutFragment(Fragment(save, segment, index), write_key=7)
        call(healthy.local.process("node-0").port, job_token(healthy.token), request, Done, payload=forged[index])

    def has_heard_of_the_commit() -> bool:
        return b"committed_serials\x91" in (healthy.folder("node-0") / "notes" / f"run.{run}").read_bytes()

    eventually(has_heard_of_the_commit)
    (serial,) = healthy.stored_serials(run)
    with pytest.raises(AuthenticationError, match="committed"):
        put(SaveId(run, serial), 0)
    put(SaveId(run, serial + 1), 0)
    with pytest.raises(AuthenticationError, match="replace"):  # as on a node that has missed the commit
        put(SaveId(run, serial + 1), 0)
    healthy.assert_restores(run, 1)


def test_a_note_from_before_there_were_two_tokens_is_readable() -> None:
    old = {"store_id": "s", "key": "run.r", "version": 1, "body": b"", "next_serial": 2, "live_serials": [1]}
    assert msgspec.convert(old, RecordCopy).committed_serials == ()


def test_tokens_are_not_on_the_wire_nor_in_command_lines_or_logs(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    seen = tap(monkeypatch)
    before_nodes(cluster)
    cluster.store = f"shardline://{cluster.closing(Proxy(server_of(cluster, 'coordinator')[1], cluster.token)).address}"
    with cluster.launch("run", 2) as job:
        job.commit(1)
    cluster.assert_restores("run", 1)

    agent = cluster.agent("host-0")
    commands = [Path(f"/proc/{pid}/cmdline").read_bytes() for pid in (agent, *(p.pid for p in cluster.local.processes))]
    logs = [path.read_bytes() for path in (cluster.local.dir / "logs").iterdir()]
    exposed = b"".join([*seen, *commands, *logs])
    assert all(word in exposed for word in (b"PutFragment", b"HostStatus", b"PollNode", b"--host", b"committed step"))
    for digits in (cluster.token, job_token(cluster.token).removeprefix("job-")):
        assert digits.encode() not in exposed and bytes.fromhex(digits) not in exposed
    assert cluster.token.encode() not in Path(f"/proc/{agent}/environ").read_bytes()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
def test_another_user_reaches_neither_an_agent_nor_its_memory(healthy: Cluster, run: str) -> None:
    agent, address = healthy.agent("host-0"), agent_address(healthy.store, "host-0", healthy.token)
    paths = [f"/proc/{agent}/mem", f"/proc/{agent}/environ"]
    for fd in Path(f"/proc/{agent}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            paths += [str(fd)] * ("memfd:shardline" in os.readlink(fd))
    assert len(paths) > 2

    def reached_by(user: int) -> int:
        """The socket and the paths are tried in a child, which exits with how many it has got into."""
        if child := os.fork():
            return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        reached = 255
        try:
            os.setuid(user)
            with unix_socket() as sock:
                sock.connect(address)
                reached = 0
                with contextlib.suppress(ConnectionError):
                    sock.send(msgspec.msgpack.encode(GetTraffic()))
                    reached += bool(sock.recv(1024))
            for path in paths:
                with contextlib.suppress(PermissionError), open(path, "rb"):
                    reached += 1
        finally:
            os._exit(reached)

    assert (reached_by(0), reached_by(NOBODY)) == (1 + len(paths), 0)


def test_everything_listens_on_loopback_unless_told_otherwise(healthy: Cluster, run: str) -> None:
    for verb in (node, coordinator):
        assert inspect.signature(verb).parameters["listen"].default.startswith("127.0.0.1:")
    for pid in (healthy.agent("host-0"), *(process.pid for process in healthy.local.processes)):
        assert {host for host, _ in listeners(pid)} == {"127.0.0.1"}
