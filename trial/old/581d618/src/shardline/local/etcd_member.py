"""Become an etcd member, safely whatever has happened to its directory. `etcd_rules` says when and why."""

import ctypes
import json
import logging
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, NoReturn, Self

from shardline.catalog.gateway import Gateway, encode, require_safe_version, split_url
from shardline.catalog.sqlite import sync_directory
from shardline.errors import InvalidInputError, UnavailableError
from shardline.local.etcd_rules import Running, Sighting, Verdict, decide
from shardline.local.etcd_wal import Position, read_position

POLL_SECONDS = 0.05
CATCH_UP_SECONDS = 300.0
PR_SET_PDEATHSIG = 1

STATUS_SECONDS = 0.25
"""Short, because an etcd that has had no quorum since it started never answers clients."""

ETCD_OPTIONS = (
    "--pre-vote=true",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=1h",
    "--snapshot-count=10000",  # bounds the log that a new member replays
    "--strict-reconfig-check=false",  # it bars new members for 5 s after a start; we prove a quorum
    "--logger=zap",
)

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Member:
    name: str
    client_url: str
    peer_url: str

    @classmethod
    def parse(cls, text: str) -> Self:
        name, *urls = text.split(",")
        if len(urls) != 2 or any(split_url(url)[0] != "http" for url in urls):
            raise InvalidInputError(f"{text!r} is not of the form NAME,http://IP:CLIENT_PORT,http://IP:PEER_PORT.")
        return cls(name, *urls)


def find_etcd(configured: Path | None = None) -> Path:
    """Return a safe etcd: the one configured, SHARDLINE_ETCD, the one on PATH, or the one beside Python."""
    search_path = os.pathsep.join([*os.get_exec_path(), str(Path(sys.executable).parent)])
    wanted = configured or os.environ.get("SHARDLINE_ETCD") or "etcd"
    found = shutil.which(wanted, path=search_path)
    if not found:
        raise InvalidInputError(f"Cannot find {wanted}. Put etcd on PATH, or name it in SHARDLINE_ETCD.")
    banner = subprocess.run([found, "--version"], capture_output=True, text=True, check=True).stdout
    require_safe_version(banner.splitlines()[0].split()[-1])
    return Path(found).absolute()


def is_serving(client_url: str) -> bool:
    """Whether the member answers a linearizable read, which takes a vote of its own and a quorum."""
    with suppress(UnavailableError), Gateway(client_url) as gateway:
        gateway.call("kv/range", {"key": encode(b"shardline-members")})
        return True
    return False


def become_member(binary: Path, data_dir: Path, name: str, members: Sequence[Member]) -> NoReturn:
    """Wait until it is safe, then replace this process with etcd, so that signals to our pid reach it."""
    others = [member for member in members if member.name != name]
    if len({member.name for member in members}) != len(members) or len(others) == len(members):
        raise InvalidInputError(f"The members must have distinct names, and {name!r} must be one of them.")
    me = next(member for member in members if member.name == name)

    data_dir.mkdir(mode=0o700, parents=True, exist_ok=True)
    data_dir.chmod(0o700)  # etcd insists
    while True:
        verdict, cluster = _await_turn(data_dir, me, others)
        argv = _etcd_argv(binary, me, cluster, founding=verdict is Verdict.FOUND)
        if verdict is not Verdict.REJOIN or _earn_vote(argv, data_dir, me, others):
            os.execv(binary, [*argv, f"--data-dir={data_dir}"])


def _etcd_argv(binary: Path, me: Member, cluster: Sequence[Member], *, founding: bool) -> list[str]:
    return [
        str(binary),
        f"--name={me.name}",
        f"--listen-client-urls={me.client_url}",
        f"--advertise-client-urls={me.client_url}",
        f"--listen-peer-urls={me.peer_url}",
        f"--initial-advertise-peer-urls={me.peer_url}",
        f"--initial-cluster={','.join(f'{member.name}={member.peer_url}' for member in cluster)}",
        f"--initial-cluster-state={'new' if founding else 'existing'}",
        *ETCD_OPTIONS,
    ]


def _await_turn(data_dir: Path, me: Member, others: Sequence[Member]) -> tuple[Verdict, list[Member]]:
    """Return how to start and with whom. To rejoin, we are by then enrolled as a learner with no data."""
    everyone = [me, *others]
    said = ""
    with _beacon(me, read_position(data_dir)) as beacon:
        while True:
            verdict = decide(me.name, beacon.position, {other.name: _sight(other) for other in others})
            if verdict.value != said:
                log.info("%s, at %s: %s", me.name, beacon.position, said := verdict.value)
            if verdict in (Verdict.FOUND, Verdict.RESUME):
                return verdict, everyone
            if verdict is Verdict.REJOIN:
                for other in others:
                    with suppress(UnavailableError), Gateway(other.client_url) as gateway:
                        _resign(gateway, me)
                        _discard(data_dir)
                        beacon.position = read_position(data_dir)
                        peer_urls = _enrol_as_learner(gateway, me, others)
                        return verdict, [member for member in everyone if member.peer_url in peer_urls]
            time.sleep(POLL_SECONDS)


def _sight(member: Member) -> Sighting:
    try:
        with Gateway(member.peer_url) as gateway:
            reply = gateway.get("/members")
    except UnavailableError:
        return None
    if isinstance(reply, dict):
        return Position(**reply)
    status = _status(member)
    return Running(
        # A member publishes its client URLs through Raft before it opens to clients.
        has_served=any(entry.get("clientURLs") for entry in reply or ()),
        leads=status is not None and status.get("leader") == status["header"]["member_id"],
    )


def _status(member: Member) -> Any | None:
    with suppress(UnavailableError), Gateway(member.client_url, STATUS_SECONDS) as gateway:
        return gateway.call("maintenance/status", {})
    return None


def _resign(gateway: Gateway, me: Member) -> None:
    """Give up the member ID under which we may have acknowledged more than we now hold."""
    # A write that commits without us proves that a majority has all we ever had, and leaves their logs
    # fresher than ours: if we are interrupted below, our directory will not be the one to start.
    gateway.call("kv/put", {"key": encode(b"shardline-members"), "value": encode(me.name.encode())})
    for entry in gateway.call("cluster/member/list", {})["members"]:
        if me.peer_url in entry["peerURLs"]:
            gateway.call("cluster/member/remove", {"ID": entry["ID"]})


def _discard(data_dir: Path) -> None:
    scratch = data_dir / "learner"
    shutil.rmtree(scratch, ignore_errors=True)
    with suppress(FileNotFoundError):
        (data_dir / "member").rename(scratch)  # in one step: half of the files must never pass for a member
        shutil.rmtree(scratch)


def _enrol_as_learner(gateway: Gateway, me: Member, others: Sequence[Member]) -> set[str]:
    """Return the peer URLs of the cluster that now expects us."""
    reply = gateway.call("cluster/member/add", {"peerURLs": [me.peer_url], "isLearner": True})
    # etcd will ask any one of them for its new ID. A linearizable read makes each apply the change first.
    for other in others:
        is_serving(other.client_url)
    return {entry["peerURLs"][0] for entry in reply["members"]}


def _earn_vote(argv: Sequence[str], data_dir: Path, me: Member, others: Sequence[Member]) -> bool:
    """Catch up as a learner and get promoted. Until both are done, our directory counts as empty."""
    scratch = data_dir / "learner"
    with _child([*argv, f"--data-dir={scratch}"]) as learner:
        deadline = time.monotonic() + CATCH_UP_SECONDS
        # etcd answers clients only once it has applied the log up to its own arrival.
        while not (status := _status(me)):
            # Without a quorum we must step aside, or the others would count on a vote that we do not have.
            has_quorum = any(is_serving(other.client_url) for other in others)
            if not has_quorum or learner.poll() is not None or time.monotonic() > deadline:
                return False
            time.sleep(POLL_SECONDS)
    for other in others:
        with suppress(UnavailableError), Gateway(other.client_url) as gateway:
            gateway.call("cluster/member/promote", {"ID": status["header"]["member_id"]})
            (scratch / "member").rename(data_dir / "member")
            scratch.rmdir()
            sync_directory(data_dir)
            log.info("%s has caught up, and now votes", me.name)
            return True
    return False


@contextmanager
def _child(argv: Sequence[str]) -> Iterator[subprocess.Popen[bytes]]:
    """Run a process that is killed on leaving the block, or when we are."""
    prctl, parent = ctypes.CDLL(None).prctl, os.getpid()

    def die_with_parent() -> None:
        prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
        if os.getppid() != parent:
            os._exit(1)

    with subprocess.Popen(argv, preexec_fn=die_with_parent) as child:
        try:
            yield child
        finally:
            child.kill()


class _Beacon(ThreadingHTTPServer):
    """Stands in for etcd on its peer port, and tells the other members how far our log goes."""

    position: Position

    def handle_error(self, *_: Any) -> None:
        """Say nothing of a peer that hung up."""


class _BeaconHandler(BaseHTTPRequestHandler):
    server: _Beacon

    def do_GET(self) -> None:
        if self.path != "/members":
            self.send_error(503)
            return
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(self.server.position._asdict()).encode())

    def log_message(self, *_: Any) -> None:
        """Say nothing of each request."""


@contextmanager
def _beacon(me: Member, position: Position) -> Iterator[_Beacon]:
    host, _, port = split_url(me.peer_url)[1].rpartition(":")
    try:
        beacon = _Beacon((host, int(port)), _BeaconHandler)
    except OSError as error:
        raise UnavailableError(f"Cannot listen on {me.peer_url}: {error}. Is {me.name} still running?") from error
    beacon.position = position
    threading.Thread(target=beacon.serve_forever, args=(POLL_SECONDS,), daemon=True).start()
    with beacon:
        try:
            yield beacon
        finally:
            beacon.shutdown()
